//! Where a slot has records whose timestamps lay in the future when they were saved.
//!
//! A search for a time begins where records were saved at that time, and would pass over those. A slot keeps one summary for each
//! order of magnitude. So a clock that is always a little fast does not send every search back to a record that was a year ahead.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::SavedOf;
use tidelog_protocol::wire::Postdated;

use super::placer::Change;
use super::table::SlotChecks;

/// A summary's bound is a power of this, in seconds. The last is unbounded, and begins at about half a year.
const BASE: u64 = 4;
const BOUNDS: u32 = 12;

/// One slot's, in the replicated table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Postdates(Vec<Postdated>);

impl Postdates {
    /// Order does not matter. Returns whether they take more memory.
    pub(super) fn note(&mut self, more: Postdated) -> bool {
        let place = self.0.binary_search_by_key(&more.by_ms, |it| it.by_ms);
        match place {
            Ok(place) => {
                let Postdated { latest, first, last, .. } = &mut self.0[place];
                (*latest, *first, *last) =
                    (more.latest.max(*latest), more.first.min(*first), more.last.max(*last));
            }
            Err(place) => self.0.insert(place, more),
        }
        place.is_err()
    }

    pub(super) fn all(&self) -> impl Iterator<Item = Postdated> {
        self.0.iter().copied()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.0.capacity() * size_of::<Postdated>()
    }
}

/// Those of one draft, by slot.
#[derive(Default)]
pub(crate) struct DraftPostdates(BTreeMap<u32, Postdates>);

impl DraftPostdates {
    #[inline]
    pub fn on_stored(&mut self, slot: u32, saved: &SavedOf<'_, impl Copy>) {
        let latest = saved.record.created_at.unwrap_or(saved.saved_at);
        let ahead_ms = latest.0.saturating_sub(saved.saved_at.0);
        if ahead_ms > Postdated::UNNOTED_MS {
            let mut bounds = (1..=BOUNDS).map(|power| Postdated::UNNOTED_MS * BASE.pow(power));
            let by_ms = bounds.find(|bound| ahead_ms <= *bound).unwrap_or(u64::MAX);
            let (first, last) = (saved.offset, saved.offset);
            self.0.entry(slot).or_default().note(Postdated { by_ms, latest, first, last });
        }
    }

    /// Has the finished draft tell the table.
    pub fn note(self, checks: &mut SlotChecks) {
        for (slot, postdates) in self.0 {
            checks.placers.extend(postdates.all().map(|it| Change::Postdated(slot, it)));
        }
    }
}
