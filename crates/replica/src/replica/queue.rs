//! The queue in which requests wait through an election, a reshard or a busy spell, and when they are turned away.
//!
//! A question that only reads joins it only if its leader cannot begin to confirm it at once.
//!
//! Requests are taken as they came while the partition keeps up. Once it is short of room they form a *backlog*, which is a
//! fair queue of callers. A caller is one connection to one entry node, and its own batches keep their order. No other order is
//! promised. While there is a backlog every request joins it, and `waiting` holds only those of the entry that is being made.

use tidelog_flow::FairQueue;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::{RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::{Instant, NodeId, marks};

use super::Replica;
use crate::{Effect, PartitionRequest, Task};

/// How much may wait for one partition.
pub const MAX_WAITING_BYTES: usize = 8 << 20;
/// What a question counts for against its caller's share.
const QUESTION_BYTES: usize = 32;

/// An entry node, a connection, and whether these are its questions, which need not wait for its writes.
type CallerKey = (NodeId, ConnId, bool);
/// A request, and since when it has waited.
type Waiting = (Instant, PartitionRequest);
type Requests = FairQueue<CallerKey, Waiting>;

/// Requests of one caller each.
#[derive(Default)]
pub(super) struct FairBacklog {
    requests: Requests,
    /// When a request last left it, or else since when the oldest has waited.
    moved_at: Instant,
}

impl FairBacklog {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// An entry node joins many callers' batches in one request, which is divided again here. Gives the memory of the parts.
    fn push(&mut self, since: Instant, request: PartitionRequest) -> usize {
        let PartitionRequest { caller, hops, task: Task::Write(writes) } = request else {
            let (key, bytes) = ((request.caller.node, request.caller.conn, true), request.bytes());
            self.requests.push(key, QUESTION_BYTES, (since, request));
            return bytes;
        };
        let push = |(conn, writes): (ConnId, tidelog_protocol::wire::Writes)| {
            let (sent_bytes, part) =
                (writes.weight(), PartitionRequest { caller, hops, task: Task::Write(writes) });
            let bytes = part.bytes();
            self.requests.push((caller.node, conn, false), sent_bytes, (since, part));
            bytes
        };
        writes.by_conn().into_iter().map(push).sum()
    }
}

impl Replica {
    /// Queues a request for the next [`advance`](Self::advance). Follow it with [`shed`](Self::shed).
    pub fn submit(&mut self, now: Instant, request: PartitionRequest) {
        let Some(mut request) = self.confirm_at_once(request) else { return };
        if !self.backlog.is_empty() {
            self.waiting_bytes += self.backlog.push(now, request);
            return;
        }
        if self.has_leftovers {
            request.unshare();
        }
        self.waiting_bytes += request.bytes();
        self.waiting.push_back((now, request));
    }

    /// If over `most_bytes` wait, gives up the newest request of the caller that has most there.
    #[inline]
    pub fn shed(&mut self, most_bytes: usize) -> Option<PartitionRequest> {
        if self.waiting_bytes <= most_bytes {
            return None;
        }
        marks::reached("partition's queue is full");
        self.begin_backlog();
        let (_, request) = self.backlog.requests.shed()?;
        self.waiting_bytes -= request.bytes();
        Some(request)
    }

    /// It has refused records for want of room, or has cut their credit.
    pub fn on_pushed_back(&mut self, now: Instant) {
        self.slows_producers_until = now + RECENT;
    }

    /// Whether it has lately done that, or been late with its acks, so that its load may be waiting in its producers.
    pub fn slows_producers(&mut self, now: Instant) -> bool {
        if self
            .lead
            .as_ref()
            .and_then(|it| it.appender.owes_since())
            .is_some_and(|since| now - since >= REQUEST_TIMEOUT)
        {
            self.on_pushed_back(now);
        }
        now < self.slows_producers_until
    }

    /// Has the callers of all that waits take turns, until none of it is left.
    pub(super) fn begin_backlog(&mut self) {
        if let Some((since, _)) = self.waiting.front() {
            self.backlog = FairBacklog { requests: FairQueue::default(), moved_at: *since };
            let parts = self.waiting.drain(..).map(|(since, request)| self.backlog.push(since, request));
            self.waiting_bytes = parts.sum();
        }
    }

    /// Moves requests from the backlog to `waiting`, until they make `enough_bytes` for an entry. Gives their size.
    pub(super) fn take_turns(&mut self, now: Instant, enough_bytes: usize) -> usize {
        self.take_from_backlog(
            now,
            |requests, bytes| if bytes < enough_bytes { requests.pop() } else { None },
        )
    }

    /// The same for requests that are small enough to make no more than `most_bytes`.
    pub(super) fn take_light_turns(&mut self, now: Instant, most_bytes: usize) -> usize {
        self.take_from_backlog(now, |requests, bytes| {
            requests.pop_fitting(|(_, it)| bytes + it.bytes() <= most_bytes)
        })
    }

    fn take_from_backlog(
        &mut self,
        now: Instant,
        next_after: impl Fn(&mut Requests, usize) -> Option<Waiting>,
    ) -> usize {
        let mut bytes = 0;
        while let Some((since, request)) = next_after(&mut self.backlog.requests, bytes) {
            (bytes, self.backlog.moved_at) = (bytes + request.bytes(), now);
            self.waiting.push_back((since, request));
        }
        bytes
    }

    /// Since when the queue has stood still, unless it is empty.
    pub(super) fn waiting_since(&self) -> Option<Instant> {
        let of_backlog = || (!self.backlog.is_empty()).then_some(self.backlog.moved_at);
        self.waiting.front().map(|(since, _)| *since).or_else(of_backlog)
    }

    /// A queue that moves is worth waiting in, since to refuse one batch has all later ones sent again.
    pub(super) fn refuse_overdue(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let hold_time = self.hold_time;
        let is_overdue = |since: Instant| since + hold_time <= now;
        if !self.waiting_since().is_some_and(is_overdue) {
            return;
        }
        let mut overdue = Vec::from_iter(self.backlog.requests.take_if(|(since, _)| is_overdue(*since)));
        self.backlog.moved_at = self.backlog.requests.iter().map(|(since, _)| *since).min().unwrap_or(now);
        overdue.extend(std::iter::from_fn(|| self.waiting.pop_front_if(|(since, _)| is_overdue(*since))));
        for (_, request) in overdue {
            marks::reached("request waited too long");
            self.waiting_bytes -= request.bytes();
            let answer = if self.takes_writes() { request.busy() } else { request.unavailable() };
            effects.push(Effect::Answer(request.caller, answer));
        }
    }

    /// No request shares its memory once it has missed a chance to be proposed, or has joined one that did.
    /// Nor does an empty backlog keep its callers' stamps, which nothing counts.
    pub(super) fn unshare_leftovers(&mut self) {
        self.backlog.requests.forget_if_empty();
        if !std::mem::replace(&mut self.has_leftovers, !self.waiting.is_empty()) {
            self.waiting.iter_mut().for_each(|(_, request)| request.unshare());
        }
    }

    /// Gives up every request that is waiting.
    pub fn take_waiting(&mut self) -> impl Iterator<Item = PartitionRequest> {
        self.take_turns(Instant(0), usize::MAX);
        self.waiting_bytes = 0;
        self.waiting.drain(..).map(|(_, request)| request)
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::{Caller, Writes};
    use tidelog_protocol::{BootId, PartitionId};

    use super::*;

    /// Its first number is a zero in two bytes.
    fn padded_batch(record_bytes: u8) -> Vec<u8> {
        [&[7; 16][..], &[0x80, 0], &[0, 1, 1, 0, 0, 0, 0, record_bytes], &vec![0; record_bytes.into()]]
            .concat()
    }

    /// A replica counts what waits, and stops if it takes out less than it put in.
    #[test]
    fn a_request_that_is_divided_keeps_its_bytes_and_each_callers_order() {
        let mut encoded = bytes::BytesMut::new();
        for (conn, record_bytes) in [(1, 100), (2, 5), (1, 3), (2, 4)] {
            Writes::append(ConnId(conn), &padded_batch(record_bytes), &mut encoded);
        }
        let (bytes, writes) = (encoded.len(), Writes::plain(PartitionId(1), encoded.into()));
        let caller = Caller { node: NodeId(1), boot: BootId(1), conn: ConnId::SEVERAL, relay: None };
        let mut backlog = FairBacklog::default();
        let counted_bytes =
            backlog.push(Instant(0), PartitionRequest { caller, hops: 0, task: Task::Write(writes) });
        assert_eq!(counted_bytes, bytes + 2 * size_of::<PartitionRequest>());
        let parts = backlog.requests.iter().filter_map(|(_, request)| match &request.task {
            Task::Write(writes) => Some(writes),
            Task::Ask(..) => None,
        });
        let sizes = parts.flat_map(Writes::iter).map(|(_, batch)| batch.records.len());
        assert_eq!(Vec::from_iter(sizes), [5, 4, 100, 3]);
    }
}
