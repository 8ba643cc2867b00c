//! Asks a topic's leaders whether the offsets that a native reader has lost to retention had any record for it.

use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::{CallId, Lull, Request, Response};
use tidelog_protocol::{HashRange, Instant, Offset, Slots, Stream, Version};

use super::ends::Ends;
use crate::machine::Endpoints;

#[derive(Debug)]
pub(crate) struct Lulls {
    slots: Slots,
    /// A node of release 0.3 must not be asked, so it first learns what its own node is.
    identifying: Option<CallId>,
    ends: Ends,
    /// What is not known by then counts as missed.
    deadline: Instant,
}

impl Lulls {
    pub fn ask(now: Instant, (stream, slots): (&Stream, Slots), endpoints: &mut Endpoints) -> Self {
        let mut ends = Ends::new(stream, slots);
        ends.lulls = Some(Vec::new());
        // Any slot of a partition may have kept its lull.
        (0..slots.count()).for_each(|slot| ends.want_voids(slot));
        ends.want_all(0..slots.count());
        Self { slots, identifying: Some(endpoints.call(Request::Identify)), ends, deadline: now + RECENT }
    }

    /// Says when it next needs a turn, unless it has learnt all that it will.
    pub fn turn(&mut self, now: Instant, endpoints: &mut Endpoints) -> Option<Instant> {
        (now < self.deadline).then_some(())?;
        if let Some(call) = self.identifying {
            let Some(answer) = endpoints.take_answer(call) else { return Some(self.deadline) };
            self.identifying = None;
            matches!(answer, Ok(Response::Identify(it)) if it.versions.newest >= Version::FIFTH)
                .then_some(())?;
        }
        let due = self.ends.advance(now, endpoints).ok()?;
        (0..self.slots.count()).any(|slot| self.ends.latest(slot).is_none()).then_some(due.min(self.deadline))
    }

    /// Ends its calls, and gives each lull's hashes and offsets, the earliest first.
    pub fn end(mut self, endpoints: &mut Endpoints) -> Vec<(HashRange, std::ops::Range<Offset>)> {
        self.identifying.into_iter().for_each(|call| endpoints.cancel(call));
        self.ends.cancel(endpoints);
        let mut lulls = self.ends.lulls.unwrap_or_default();
        lulls.sort_unstable_by_key(|it| it.from);
        let range_of = |slot| (slot < self.slots.count()).then(|| self.slots.range(slot));
        let placed = |Lull { slots: (first, last), from, to, .. }| {
            Some((HashRange::new(range_of(first)?.first(), range_of(last)?.last())?, from..to))
        };
        lulls.into_iter().filter_map(placed).collect()
    }
}
