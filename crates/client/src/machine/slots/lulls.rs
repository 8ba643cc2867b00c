//! Asks a topic's leaders whether the offsets that a native reader has lost to retention had any record for it.

use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::Lull;
use tidelog_protocol::{HashRange, Instant, Offset, Slots, Stream};

use super::ends::Ends;
use crate::machine::Endpoints;

#[derive(Debug)]
pub(crate) struct Lulls {
    slots: Slots,
    ends: Ends,
    /// What is not known by then counts as missed.
    deadline: Instant,
}

impl Lulls {
    pub fn ask(now: Instant, (stream, slots): (&Stream, Slots)) -> Self {
        let mut ends = Ends::new(stream, slots);
        ends.lulls = Some(Vec::new());
        // Any slot of a partition may have kept its lull.
        (0..slots.count()).for_each(|slot| ends.want_voids(slot));
        ends.want_all(0..slots.count());
        Self { slots, ends, deadline: now + RECENT }
    }

    /// Says when it next needs a turn, unless it has learnt all that it will.
    pub fn turn(&mut self, now: Instant, endpoints: &mut Endpoints) -> Option<Instant> {
        (now < self.deadline).then_some(())?;
        let due = self.ends.advance(now, endpoints).ok()?;
        (0..self.slots.count()).any(|slot| self.ends.latest(slot).is_none()).then_some(due.min(self.deadline))
    }

    /// Ends its calls, and gives each lull's hashes and offsets, the earliest first.
    pub fn end(mut self, endpoints: &mut Endpoints) -> Vec<(HashRange, std::ops::Range<Offset>)> {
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
