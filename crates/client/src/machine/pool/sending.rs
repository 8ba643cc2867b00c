//! Putting what is waiting on the wire: one frame for all the producers of a pool.

use std::time::Duration;

use bytes::BytesMut;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{Batch, ClientFrame, Session};
use tidelog_protocol::{FastMap, Instant};

use super::Pool;
use super::lane::{Cargo, Tag};

/// A frame is sent once it is this big. One more batch still leaves it well under a node's limit.
const FRAME_BYTES: usize = 256 << 10;
/// About what a batch takes beside its records.
const BATCH_HEADER_BYTES: usize = 32;
/// Behind more than this, records wait in their lanes, where they can still be rerouted or refused.
const MAX_BACKLOG_BYTES: usize = 1 << 20;
/// How soon to look again at a connection that was too far behind to be written to.
const BACKLOG_POLL: Duration = Duration::from_millis(5);

/// A pool that lingers this long has one frame in flight at a time, and can wait for all of its acks.
const LONG_LINGER: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Frame {
    batches: Vec<Batch>,
    bytes: usize,
}

impl Frame {
    fn send(&mut self, conn: ConnId, net: &mut dyn Network) {
        let Self { batches, .. } = std::mem::take(self);
        if !batches.is_empty() {
            net.send(conn, &ClientFrame::Produce(batches));
        }
    }
}

impl<T> Pool<T> {
    /// Sends what is ready, unless the pool is lingering, and says when to try again.
    pub(super) fn send_when_due(
        &mut self,
        now: Instant,
        entry_node: ConnId,
        net: &mut dyn Network,
    ) -> Instant {
        if !self.lanes.any_ready() {
            return Instant::NEVER;
        }
        if now < self.send_at {
            return self.send_at;
        }
        if !self.send_ready(now, entry_node, net) {
            return now + BACKLOG_POLL;
        }
        // Any that are left wait for the window, which opens only with an ack or a timeout.
        if !self.lanes.any_ready() {
            self.send_at = now + self.linger;
        }
        Instant::NEVER
    }

    /// Says whether the connections had room for all that could be sent.
    fn send_ready(&mut self, now: Instant, entry_node: ConnId, net: &mut dyn Network) -> bool {
        let mut frames = FastMap::<ConnId, Frame>::default();
        let mut scratch = BytesMut::new();
        let mut has_room = net.backlog(entry_node) < MAX_BACKLOG_BYTES;
        while has_room && let Some(tag) = self.lanes.next_ready(self.window_bytes, self.throttle.lanes()) {
            let batch = self.next_batch(now, tag, &mut scratch);
            let partition = batch.session.partition;
            let conn =
                self.direct.conn(partition).or_else(|| self.bypasses.conn(partition)).unwrap_or(entry_node);
            let frame = frames.entry(conn).or_default();
            frame.bytes += BATCH_HEADER_BYTES + batch.records.len();
            frame.batches.push(batch);
            if frame.bytes >= FRAME_BYTES {
                frame.send(conn, net);
                has_room = net.backlog(conn) < MAX_BACKLOG_BYTES;
            }
        }
        for (conn, frame) in &mut frames {
            if let Ok(count @ 2..) = frame.batches.len().try_into()
                && self.linger >= LONG_LINGER
            {
                net.send(*conn, &ClientFrame::Gather(count));
            }
            frame.send(*conn, net);
        }
        has_room
    }

    fn next_batch(&mut self, now: Instant, tag: Tag, scratch: &mut BytesMut) -> Batch {
        let lane = &mut self.lanes[tag];
        let target = self.producers[lane.owner].target().expect("only a producer with a stream has lanes");
        let session = Session { tag, partition: lane.partition, producer: lane.id };
        let Cargo { first_seq, fresh, records } = lane.next_batch(now, scratch, self.entry_node.random());
        let batch = Batch { session, stream: target.stream, epoch: target.epoch, first_seq, fresh, records };
        self.lanes.schedule(tag);
        batch
    }

    /// Has every lane whose ack is overdue, or whose pause is over, send a probe.
    pub(super) fn time_out_lanes(&mut self, now: Instant, net: &mut dyn Network) {
        while let Some(tag) = self.lanes.next_due(now) {
            let lane = &mut self.lanes[tag];
            if lane.waited(now).is_some_and(|waited| self.throttle.excuses(now, waited)) {
                lane.wait_on(now);
                if self.throttle.has_time_to_spare(now) {
                    lane.stop_gathering();
                }
                self.lanes.schedule(tag);
                continue;
            }
            if lane.time_out(self.entry_node.random()) {
                self.stats.timeouts += 1;
                if let Some(conn) = self.direct.conn(lane.partition) {
                    self.direct.quarantine(now, conn, net);
                }
            }
            self.send_at = now;
            self.bypasses.complain(now, lane.partition, lane.stalled_since());
            self.entry_node.complain(now, lane.stalled_since(), net);
            self.lanes.hold_up(tag);
            self.lanes.schedule(tag);
        }
    }
}
