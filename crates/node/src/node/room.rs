//! Whether the node has room for more records, by its [budget](crate::budget).

use super::Node;
use crate::budget::SMALL_BATCH_BYTES;

impl Node {
    /// Leaders stop taking records well before followers must, so that what is under way can finish.
    ///
    /// With nothing to write, what fills the memory may be stuck for good, behind a cut link. A partition that
    /// `is_idle` then gets one batch at a time. There may be thousands of those, so in the end it must be a small one.
    pub(crate) fn has_room_to_lead(&self, batch_bytes: usize, is_idle: bool) -> bool {
        let (store, held_bytes) = (&self.base.store, self.buffered_bytes + self.partitions.waiting_bytes);
        let fits = held_bytes < self.budget.to_trickle() || batch_bytes <= SMALL_BATCH_BYTES;
        let may_trickle = || is_idle && fits && !store.is_writing();
        !store.is_full() && (held_bytes < self.budget.to_lead() || may_trickle())
    }

    /// A follower waits only for its own disk. Entries that are not committed leave memory when later ones
    /// arrive, and there are no more of them than their leaders had room for.
    pub(crate) fn has_room_to_follow(&self) -> bool {
        let store = &self.base.store;
        !store.is_full() && (self.stored_bytes() < self.budget.to_follow() || !store.is_writing())
    }

    /// The store's memory, as it counts against new records.
    pub(super) fn stored_bytes(&self) -> usize {
        self.held_by_store().saturating_sub(self.excused_bytes)
    }

    fn held_by_store(&self) -> usize {
        let store = &self.base.store;
        store.memory_bytes().min(store.backlog_bytes() + self.budget.for_half_filled_chunks())
    }

    /// A start may find the whole write-ahead log waiting to go to the partitions' files, which can take seconds.
    pub(super) fn excuse_replayed(&mut self) {
        let excess_bytes = self.held_by_store().saturating_sub(self.budget.for_replayed());
        self.excused_bytes = self.excused_bytes.min(excess_bytes);
    }
}
