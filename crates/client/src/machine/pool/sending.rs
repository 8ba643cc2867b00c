//! Putting what is waiting on the wire: one frame for all the producers of a pool.

use smallvec::SmallVec;
use tidelog_protocol::Instant;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::{POLL, RETRY};
use tidelog_protocol::wire::{Batch, BatchNumbering, BatchRecords, BatchesFrame, ClientFrame, Lease};

use super::Pool;
use super::pushed::KEPT_FOR;
use super::queue::{Numbering, Slot};
use crate::scratch;

/// Behind more than this, records wait in their queues, where they can still be rerouted or refused.
const MAX_BACKLOG_BYTES: usize = 1 << 20;

/// The batches for one connection.
struct Frame {
    conn: ConnId,
    batches: BatchesFrame,
}

impl<T> Pool<T> {
    /// Sends what is ready, unless the pool is lingering, and says when to try again.
    pub(super) fn send_when_due(&mut self, now: Instant, entry: ConnId, net: &mut dyn Network) -> Instant {
        if !self.queues.any_ready() {
            return Instant::NEVER;
        }
        if now < self.next_send() {
            return self.next_send();
        }
        if !self.send_ready(now, entry, net) {
            return now + POLL;
        }
        // Any that are left wait for the window, which opens only with an ack or a timeout.
        if !self.queues.any_ready() {
            (self.send_at, self.paced_at) = (now + self.linger, now + self.flow.pacing());
            self.timetable.on_sent(now);
        }
        Instant::NEVER
    }

    /// With nothing in flight there is nothing to pace.
    pub(super) fn next_send(&self) -> Instant {
        let paced_at = if self.queues.flowing_bytes() > 0 { self.paced_at } else { Instant(0) };
        self.send_at.max(self.timetable.send_at(paced_at))
    }

    /// What is ready has waited once already, so it goes without lingering or pacing.
    pub(super) fn hurry(&mut self, now: Instant) {
        (self.send_at, self.paced_at) = (now, now);
        self.timetable.hurry();
    }

    /// Says whether the connections had room for all that could be sent.
    fn send_ready(&mut self, now: Instant, entry: ConnId, net: &mut dyn Network) -> bool {
        let (mut frames, mut records) = (SmallVec::<[Frame; 1]>::new(), scratch::take());
        let mut has_room = net.backlog(entry) < MAX_BACKLOG_BYTES;
        while has_room && let Some(slot) = self.queues.next_ready(&self.flow) {
            if self.is_rerouted_by_pushed(slot) {
                continue;
            }
            let conn = self.endpoints.detour(self.queues[slot].partition).unwrap_or(entry);
            let at = frames.iter().position(|frame| frame.conn == conn).unwrap_or_else(|| {
                frames.push(Frame { conn, batches: BatchesFrame::over(scratch::take()) });
                frames.len() - 1
            });
            let frame = &mut frames[at];
            let mut records = frame.batches.begin_batch(&mut records);
            let batch = self.next_batch(now, slot, &mut records);
            if records.finish(&batch) >= self.flow.frame_bytes() {
                self.send_frame(frame, net);
                has_room = net.backlog(conn) < MAX_BACKLOG_BYTES;
            }
        }
        for frame in &mut frames {
            // With so long a linger a queue has one batch in flight, and the pool can wait for all of their acks.
            if self.linger >= RETRY
                && frame.conn == entry
                && let Some(count @ 2..) = self.queues.count_in_flight()
            {
                net.send(frame.conn, &ClientFrame::Gather(count));
            }
            self.send_frame(frame, net);
        }
        frames.into_iter().for_each(|frame| scratch::give_back(frame.batches.into_buffer()));
        scratch::give_back(records);
        has_room
    }

    /// A backlog's queue has waited while routes came. If its producer did not take them in, the queue would have to ask its leader first.
    fn is_rerouted_by_pushed(&mut self, slot: Slot) -> bool {
        if self.pushed.is_empty() {
            return false;
        }
        let (tag, producer) = (self.queues.tag(slot), &mut self.producers[self.queues[slot].owner]);
        producer.learn_pushed(&mut self.pushed, &mut self.latest_routes, &mut self.queues);
        self.queues.find(tag).is_none()
    }

    /// Within a zone bytes are free, and the entry node would only have to unpack them to sort them.
    fn send_frame(&mut self, Frame { conn, batches }: &mut Frame, net: &mut dyn Network) {
        if batches.is_empty() {
            return;
        }
        match net.outbox(*conn) {
            Some(outbox) => {
                batches.write(self.endpoints.is_entry_far().then_some(&mut self.sampling), outbox)
            }
            None => batches.clear(),
        }
    }

    /// Loads the queue's next `records`, and gives the rest of their batch.
    fn next_batch(&mut self, now: Instant, slot: Slot, records: &mut BatchRecords<'_>) -> Batch<'static> {
        let (tag, queue) = (self.queues.tag(slot), &mut self.queues[slot]);
        let target = self.producers[queue.owner].target().expect("only a producer with a stream has queues");
        let (producer, stream, partition, epoch) = (queue.id, target.stream, queue.partition, target.epoch);
        let may_lack_routes =
            now - self.producers[queue.owner].heard_at >= KEPT_FOR || self.pushed.has_left_behind(target);
        if may_lack_routes && !self.leases.is_known(now, partition) {
            queue.doubt_its_route(now);
        }
        let is_risky =
            !queue.doubts_its_route() && queue.needs_first_lease() && !self.leases.is_known(now, partition);
        let is_too_risky =
            is_risky && !self.leases.may_risk(now, partition, queue.records().map(|it| it.weight));
        let asks = queue.doubts_its_route()
            || is_too_risky && queue.may_ask_the_time(self.leases.are_acks_coming(now));
        let is_in_vain = is_risky && !self.leases.has_heard_from(partition);
        let batch_bytes = if is_in_vain && is_too_risky { 1 } else { self.flow.batch_bytes() };
        let Numbering { first_seq, unsettled, fresh, deadline } = if asks {
            queue.ask_the_time(now)
        } else {
            queue.next_batch(now, (records, batch_bytes), self.endpoints.random())
        };
        if is_in_vain || is_too_risky {
            queue.await_leader();
        }
        let lease = if asks { Lease::Wanted } else { self.leases.lease(partition, deadline) };
        self.queues.schedule(slot);
        Batch {
            tag,
            producer,
            stream,
            partition,
            epoch,
            first_seq,
            unsettled,
            numbering: BatchNumbering::Native { fresh, lease },
            records: &[],
            shapes: &[],
        }
    }

    /// Has every queue whose ack is overdue, or whose pause is over, send a probe.
    pub(super) fn time_out_queues(&mut self, now: Instant, net: &mut dyn Network) {
        for slot in self.queues.take_due(now) {
            let queue = &mut self.queues[slot];
            if queue.wait_on(now, self.endpoints.busy_until(), self.flow.ack_timeout(now)) {
                self.queues.schedule(slot);
                continue;
            }
            (self.probed_at, self.may_probe_at) = (now, self.endpoints.busy_until());
            if queue.time_out(self.endpoints.random()) {
                self.stats.timeouts += 1;
            }
            self.endpoints.on_stall(now, queue.partition, queue.stalled_since(), net);
            self.hurry(now);
            self.queues.open_breaker(slot);
            self.queues.schedule(slot);
            self.refresh_routes(now, self.queues[slot].partition);
        }
    }
}
