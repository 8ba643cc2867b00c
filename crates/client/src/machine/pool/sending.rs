//! Putting what is waiting on the wire: one frame for all the producers of a pool.

use bytes::BytesMut;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::{POLL, RETRY};
use tidelog_protocol::wire::{Batch, ClientFrame, Session};
use tidelog_protocol::{FastMap, Instant};

use super::Pool;
use super::queue::{Cargo, Slot};

/// A frame is sent once it is this big. One more batch still leaves it well under a node's limit.
const FRAME_BYTES: usize = 256 << 10;
/// About what a batch takes beside its records.
const BATCH_HEADER_BYTES: usize = 32;
/// Behind more than this, records wait in their queues, where they can still be rerouted or refused.
const MAX_BACKLOG_BYTES: usize = 1 << 20;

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
    pub(super) fn send_when_due(&mut self, now: Instant, entry: ConnId, net: &mut dyn Network) -> Instant {
        if !self.queues.any_ready() {
            return Instant::NEVER;
        }
        // With nothing in flight there is nothing to pace.
        let send_at =
            if self.queues.flowing_bytes() > 0 { self.send_at.max(self.paced_at) } else { self.send_at };
        if now < send_at {
            return send_at;
        }
        if !self.send_ready(now, entry, net) {
            return now + POLL;
        }
        // Any that are left wait for the window, which opens only with an ack or a timeout.
        if !self.queues.any_ready() {
            (self.send_at, self.paced_at) = (now + self.linger, now + self.flow.pacing());
        }
        Instant::NEVER
    }

    /// What is ready has waited once already, so it goes without lingering or pacing.
    pub(super) fn hurry(&mut self, now: Instant) {
        (self.send_at, self.paced_at) = (now, now);
    }

    /// Says whether the connections had room for all that could be sent.
    fn send_ready(&mut self, now: Instant, entry: ConnId, net: &mut dyn Network) -> bool {
        let mut frames = FastMap::<ConnId, Frame>::default();
        let mut scratch = BytesMut::new();
        let mut has_room = net.backlog(entry) < MAX_BACKLOG_BYTES;
        while has_room && let Some(slot) = self.queues.next_ready(self.flow.window_bytes()) {
            let batch = self.next_batch(now, slot, &mut scratch);
            let partition = batch.session.partition;
            let conn = self.endpoints.detour(partition).unwrap_or(entry);
            let frame = frames.entry(conn).or_default();
            frame.bytes += BATCH_HEADER_BYTES + batch.records.len();
            frame.batches.push(batch);
            if frame.bytes >= FRAME_BYTES {
                frame.send(conn, net);
                has_room = net.backlog(conn) < MAX_BACKLOG_BYTES;
            }
        }
        for (conn, frame) in &mut frames {
            // With so long a linger it has one frame in flight at a time, and can wait for all of its acks.
            if let Ok(count @ 2..) = frame.batches.len().try_into()
                && self.linger >= RETRY
            {
                net.send(*conn, &ClientFrame::Gather(count));
            }
            frame.send(*conn, net);
        }
        has_room
    }

    fn next_batch(&mut self, now: Instant, slot: Slot, scratch: &mut BytesMut) -> Batch {
        let queue = &mut self.queues[slot];
        let target = self.producers[queue.owner].target().expect("only a producer with a stream has queues");
        let session = Session { tag: slot, partition: queue.partition, producer: queue.id };
        let Cargo { first_seq, unsettled, fresh, records } =
            queue.next_batch(now, scratch, self.endpoints.random());
        let batch = Batch {
            session,
            stream: target.stream,
            epoch: target.epoch,
            first_seq,
            unsettled,
            fresh,
            records,
        };
        self.queues.schedule(slot);
        batch
    }

    /// Has every queue whose ack is overdue, or whose pause is over, send a probe.
    pub(super) fn time_out_queues(&mut self, now: Instant, net: &mut dyn Network) {
        for slot in self.queues.take_due(now) {
            let queue = &mut self.queues[slot];
            if queue.waited(now).is_some_and(|waited| waited < self.flow.ack_timeout(now)) {
                queue.wait_on(now);
                self.queues.schedule(slot);
                continue;
            }
            if queue.time_out(self.endpoints.random()) {
                self.stats.timeouts += 1;
            }
            self.endpoints.on_stall(now, queue.partition, queue.stalled_since(), net);
            self.hurry(now);
            self.queues.open_breaker(slot);
            self.queues.schedule(slot);
        }
    }
}
