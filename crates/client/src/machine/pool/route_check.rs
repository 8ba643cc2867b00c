//! One question for all the queues of a pool that returns from an outage.
//!
//! A producer that has had no news for a while [doubts its routes](super::pushed), and each of its queues asks its own leader before
//! it numbers a record. A gateway's backlog has about a queue for each record, and the answers would come and be acted on one by one.
//! So the pool first asks its new entry node which of those partitions are open, and then sends the whole backlog in one frame.
//! That node's map is as good as the one that a new producer gets. A queue that it does not vouch for asks as usual.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::timing::{REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::wire::{CallId, Request, Response};
use tidelog_protocol::{Instant, PartitionId, StreamId, marks};

use super::Pool;
use super::pushed::KEPT_FOR;

/// So many always fit in a call.
const MOST_PARTITIONS: usize = 4096;

/// The questions that are open, one for each stream.
#[derive(Debug, Default)]
pub(super) struct RouteCheck {
    calls: Vec<CallId>,
    asked_at: Instant,
}

impl RouteCheck {
    pub fn is_open(&self) -> bool {
        !self.calls.is_empty()
    }
}

impl<T> Pool<T> {
    /// The pool has a new connection.
    pub(super) fn check_routes_if_rested(&mut self, now: Instant) {
        if self.route_check.is_open() || !self.leases.has_rested_for(now, KEPT_FOR) {
            return;
        }
        let mut doubted = BTreeMap::<StreamId, BTreeSet<PartitionId>>::new();
        for queue in self.queues.iter_mut().filter(|queue| !queue.has_unconfirmed()) {
            let producer = &self.producers[queue.owner];
            if let Some(target) = producer.target().filter(|_| now - producer.heard_at >= KEPT_FOR) {
                doubted.entry(target.stream).or_default().insert(queue.partition);
            }
        }
        for (stream, partitions) in doubted.into_iter().filter(|(_, partitions)| partitions.len() > 1) {
            marks::reached("pool asked once which of its partitions were open");
            let partitions = partitions.into_iter().take(MOST_PARTITIONS).collect();
            self.route_check.calls.push(self.endpoints.call(Request::OpenAmong(stream, partitions)));
        }
        self.route_check.asked_at = now;
    }

    /// Until when the pool should send nothing, while the answers have neither come nor are late.
    pub(super) fn awaits_route_check(&mut self, now: Instant) -> Option<Instant> {
        let until = (self.route_check.asked_at + REQUEST_TIMEOUT).max(self.endpoints.busy_until() + RETRY);
        if now >= until {
            self.route_check.calls.drain(..).for_each(|call| self.endpoints.cancel(call));
        }
        self.route_check.is_open().then_some(until)
    }

    /// The call may be another part's.
    pub(super) fn on_routes_checked(&mut self, call: CallId, answer: &crate::machine::Answer) {
        let is_ours = self.route_check.calls.extract_if(.., |it| *it == call).count() > 0;
        if let (true, Ok(Response::OpenAmong(open))) = (is_ours, answer) {
            let queues = self.queues.iter_mut();
            queues.filter(|it| open.binary_search(&it.partition).is_ok()).for_each(|it| it.trust_its_route());
        }
    }
}
