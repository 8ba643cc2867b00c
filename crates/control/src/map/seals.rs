//! When a partition's last record was sealed in. Retention and compaction count its age from then.
//!
//! A partition that absorbs others takes the last one's dates, and its place in the order of seals. Below
//! [`Version::FIFTH`](tidelog_protocol::Version::FIFTH) it keeps its own, so its children have to date it.

use std::time::Duration;

use tidelog_protocol::{PartitionId, StreamId, Timestamp};

use super::pages::PageSummary;
use super::{Entry, Map};

/// The dates of one seal.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seal {
    /// By the time of day.
    pub at: Timestamp,
    /// By the [steady time](Map::steady_time), at the latest. It has none until the next reading.
    pub steady: Option<Timestamp>,
}

impl Map {
    /// The seal of a partition, or of the last one that it has absorbed.
    pub(crate) fn last_seal(&self, entry: &Entry) -> Seal {
        match self.later_children(entry).next() {
            None => Seal { at: entry.sealed_at, steady: self.steady_date(entry.partition.id) },
            Some(child) => {
                let dates = entry.partition.children.iter().filter_map(|id| self.steady_date(*id));
                Seal { at: child.opened_at, steady: dates.min() }
            }
        }
    }

    /// The same for a page. One of its partitions may have absorbed records that are later than its last seal.
    pub(crate) fn last_seal_in(&self, stream: StreamId, page: &PageSummary) -> Seal {
        let latest = self.clean_below(stream).and(self.page_dates.get(&page.attempt));
        let at = page.last_sealed_at.max(latest.copied().unwrap_or_default());
        Seal { at, steady: self.steady_date(page.last) }
    }

    /// How long ago that was at least. Below the version that counts it, the time of day has to do.
    pub(crate) fn steady_age(&self, seal: Seal) -> Duration {
        match self.steady_time().zip(seal.steady) {
            Some((now, sealed_at)) => now - sealed_at,
            None if self.has_safeguards() => Duration::ZERO,
            None => Duration::MAX,
        }
    }

    /// Whether a parent of this open partition has no steady date until this one is sealed.
    pub(crate) fn holds_back_a_date(&self, open: &Entry) -> bool {
        let mut parents = open.partition.parents.iter().filter_map(|id| self.entry(*id));
        parents.any(|it| self.later_children(it).next().is_some() && self.last_seal(it).steady.is_none())
    }

    /// A seal opens its children at the same time, so any that opened at another followed a partition that has been absorbed.
    fn later_children(&self, entry: &Entry) -> impl Iterator<Item = &Entry> {
        let children = entry.partition.children.iter().filter_map(|id| self.entry(*id));
        children.filter(|child| child.opened_at != entry.sealed_at)
    }

    /// `first` is about to absorb all up to `last`.
    pub(super) fn take_seal(&mut self, first: PartitionId, last: PartitionId) {
        if let Some(seal) = self.entry(last).map(|it| self.last_seal(it)) {
            self.reseal(first, seal, &[last]);
        }
    }

    /// Gives their true dates to the partitions that an earlier version has let absorb others.
    pub(super) fn date_absorbers(&mut self) {
        let absorbers = self.partitions.values().filter(|it| self.later_children(it).next().is_some());
        let dates = absorbers.map(|it| (it.partition.id, self.last_seal(it), it.partition.children.clone()));
        for (id, seal, children) in Vec::from_iter(dates) {
            self.reseal(id, seal, &children);
        }
    }

    /// Dates a partition anew, and puts it just before the first of `next` that is sealed, or else last.
    fn reseal(&mut self, id: PartitionId, seal: Seal, next: &[PartitionId]) {
        let Some(entry) = self.partitions.get_mut(&id) else { return };
        self.archive.redate(entry, seal.at);
        self.ages.set(id, seal.steady);
        self.streams.entry(entry.partition.stream).and_modify(|lineage| lineage.put_before(id, next));
    }
}
