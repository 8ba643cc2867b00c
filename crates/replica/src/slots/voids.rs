//! Which of a slot's offsets have nothing to deliver, where retention may later cut it.
//!
//! A consumer may rest just after its last record, before a resend or a marker. Once that partition is deleted, nothing else says
//! that it has missed no record. Retention cuts only between partitions, so a slot keeps each [`Void`] that a partition ended in.
//! One that is not known, or has been forgotten, only has such a consumer told that it is out of range.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{Lull, Void};
use tidelog_protocol::{Outcome, Slots, TransactionId, TransactionPart};

use super::placer::Change;
use super::table::{SlotAdvances, SlotChecks, SlotTable};

/// A topic's slots share room for this many, within these bounds for each.
const VOIDS: u32 = 1 << 13;
const LEAST_ROOM: u32 = 2;
const MOST_ROOM: u32 = 64;
/// If more transactions than this overlap in a slot, the records of the one that wrote first count as committed.
const MOST_OPEN: usize = 3;

/// One slot's, in the replicated table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Voids {
    /// The latest of those that ancestors ended in, in order.
    kept: Vec<Void>,
    room: u8,
    /// Records may have followed it.
    last: Tail,
    /// Where the slot began in this partition, if it had a void by then.
    began_at: u64,
    /// The latest that it was given in each partition, in order. They have as much room again.
    lulls: Vec<Lull>,
}

impl Voids {
    /// An entry has ended in `last`. Returns whether they may take more memory.
    pub(super) fn note(voids: &mut Option<Box<Self>>, last: Tail, room: u8) -> bool {
        let Some(this) = voids else {
            *voids = Some(Box::new(Self { kept: Vec::new(), room, last, began_at: 0, lulls: Vec::new() }));
            return true;
        };
        let inherited = this.inherited().inspect(|it| this.keep(*it));
        this.last = last;
        inherited.is_some()
    }

    /// Takes in those of a parent's copy of the slot, which ends at `end`. Order does not matter.
    pub(super) fn inherit(voids: &mut Option<Box<Self>>, theirs: &Self, end: u64) {
        let this = voids.get_or_insert_with(|| Box::new(theirs.clone()));
        theirs.kept.iter().copied().chain(theirs.inherited()).for_each(|void| this.keep(void));
        this.last = std::cmp::max_by_key(this.last, theirs.last, |it| it.to);
        this.began_at = this.began_at.max(end);
        theirs.lulls.iter().for_each(|lull| _ = this.note_lull(*lull));
    }

    /// Returns whether they may take more memory.
    pub(super) fn note_lull(&mut self, lull: Lull) -> bool {
        let place = self.lulls.binary_search_by_key(&lull.partition, |it| it.partition);
        match place {
            Ok(place) => self.lulls[place] = std::cmp::max_by_key(self.lulls[place], lull, |it| it.to),
            Err(place) => self.lulls.insert(place, lull),
        }
        self.lulls.drain(..self.lulls.len().saturating_sub(self.room.into()));
        place.is_err()
    }

    pub(super) fn lulls(&self) -> &[Lull] {
        &self.lulls
    }

    pub(super) fn all(&self) -> impl Iterator<Item = Void> {
        self.kept.iter().copied().chain(self.last.void())
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.kept[..]) + size_of_val(&self.lulls[..])
    }

    /// The last, if the parent ended in it.
    fn inherited(&self) -> Option<Void> {
        self.last.void().filter(|it| it.from < self.began_at && self.began_at <= it.to)
    }

    fn keep(&mut self, void: Void) {
        let start = |it: &Void| (it.from, it.uncommitted_from);
        match self.kept.binary_search_by_key(&start(&void), start) {
            Ok(place) => self.kept[place].to = self.kept[place].to.max(void.to),
            Err(place) => self.kept.insert(place, void),
        }
        self.kept.drain(..self.kept.len().saturating_sub(self.room.into()));
    }
}

/// Where each slot's last record ends, as a leader has seen it in one term.
#[derive(Default)]
pub(crate) struct Tails {
    /// `None` for a slot that it has not written.
    slots: Vec<Option<Tail>>,
    room: u8,
}

/// How a slot ends. The table has it too, so that the next leader can go on from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tail {
    /// The records from here on are aborted, or are of the `open` transactions.
    counted_to: u64,
    /// Each with where its records end, the latest first.
    open: [Option<(TransactionId, u64)>; MOST_OPEN],
    stored_to: u64,
    /// The slot's end, as of the entry that noted it.
    to: u64,
}

impl Tails {
    /// The draft has taken a record or a marker. A hole is neither.
    #[inline]
    pub fn on_stored(
        &mut self,
        (slots, slot): (Slots, u32),
        (slot_offset, part): (u64, Option<TransactionPart>),
        table: &SlotTable,
    ) {
        if self.slots.is_empty() {
            self.slots.resize(table.numbers().len(), None);
            self.room = (VOIDS / slots.count()).clamp(LEAST_ROOM, MOST_ROOM) as u8;
        }
        let tail = self.slots[(slot - table.numbers().start) as usize].get_or_insert_with(|| {
            let last = table.slot(slot).voids.as_ref().map(|it| it.last).filter(|it| it.to == slot_offset);
            last.unwrap_or(Tail::at(slot_offset))
        });
        tail.on_stored(slot_offset, part);
    }

    /// Has a finished draft say which of its slots it leaves in a void, or in what an abort would make one.
    pub fn note_voids(&self, advances: &SlotAdvances, checks: &mut SlotChecks, table: &SlotTable) {
        checks.placers.extend(advances.ends.iter().filter_map(|&(slot, to)| {
            let tail = (*self.slots.get((slot - table.numbers().start) as usize)?)?;
            (tail.counted_to < to).then_some(Change::Void(slot, Tail { to, ..tail }, self.room))
        }));
    }
}

impl Tail {
    /// Just after a record that counts.
    pub(super) fn at(end: u64) -> Self {
        Self { counted_to: end, open: [None; MOST_OPEN], stored_to: end, to: end }
    }

    #[inline]
    pub(super) fn on_stored(&mut self, offset: u64, part: Option<TransactionPart>) {
        match part.map(|it| (it.id(), it.outcome())) {
            None => *self = Self::at(offset + 1),
            Some((id, None)) => self.on_undecided(id, offset + 1),
            Some((id, Some(Outcome::Aborted))) => _ = self.take(id),
            Some((id, Some(Outcome::Committed))) => self.counted_to = self.counted_to.max(self.take(id)),
        }
    }

    /// Just after the last record that is committed, or may yet be.
    pub(super) fn may_count_to(&self) -> u64 {
        self.open[0].map_or(0, |(_, end)| end).max(self.counted_to)
    }

    fn void(&self) -> Option<Void> {
        let from = self.may_count_to();
        (from < self.to).then_some(Void { from, uncommitted_from: self.stored_to, to: self.to })
    }

    fn on_undecided(&mut self, id: TransactionId, end: u64) {
        self.take(id);
        self.open.rotate_right(1);
        if let Some((_, oldest_end)) = self.open[0].replace((id, end)) {
            self.counted_to = self.counted_to.max(oldest_end);
        }
        self.stored_to = end;
    }

    /// Forgets a transaction, and says where its records end, or else zero.
    fn take(&mut self, id: TransactionId) -> u64 {
        let place = self.open.iter().position(|it| it.is_some_and(|(its, _)| its == id));
        let Some(place) = place else { return 0 };
        self.open[place..].rotate_left(1);
        self.open[MOST_OPEN - 1].take().map_or(0, |(_, end)| end)
    }
}

#[cfg(test)]
mod tests;
