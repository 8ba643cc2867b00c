//! The replicated state of a partition's slots. In a stream that is not a topic it stays empty.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{Sequence, SlotEnds};
use tidelog_protocol::{Offset, Timestamp, marks};

use super::checks::Check;
use super::placer::Placer;
use super::row::{Placed, Row, RowKey};
use super::rows::Rows;
use crate::keys::second_of;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SlotTable {
    first_slot: u32,
    slots: Vec<Slot>,
    rows: Rows,
    /// While a leader is copying the table to children, the place of each row that has changed since.
    #[serde(skip)]
    changes: Option<Vec<u32>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "stored::Slot", into = "stored::Slot")]
pub(super) struct Slot {
    /// The next slot offset. It is never above the partition's next offset.
    pub next: u64,
    /// The highest issued id whose row has expired.
    pub forgotten: u64,
    pub placer: Placer,
}

/// Neither of a slot's numbers reaches its top bit, so those two bits hold its placer.
mod stored {
    use super::{Deserialize, Placer, Serialize};

    const TOP: u64 = 1 << 63;

    #[derive(Serialize, Deserialize)]
    pub(super) struct Slot {
        next: u64,
        forgotten: u64,
    }

    impl From<super::Slot> for Slot {
        fn from(super::Slot { next, forgotten, placer }: super::Slot) -> Self {
            match placer {
                Placer::Undecided => Self { next, forgotten },
                Placer::Partitioner => Self { next: next | TOP, forgotten },
                Placer::Producers => Self { next, forgotten: forgotten | TOP },
                Placer::ProducersEverywhere => Self { next: next | TOP, forgotten: forgotten | TOP },
            }
        }
    }

    impl From<Slot> for super::Slot {
        fn from(Slot { next, forgotten }: Slot) -> Self {
            let placer = match (next & TOP, forgotten & TOP) {
                (0, 0) => Placer::Undecided,
                (_, 0) => Placer::Partitioner,
                (0, _) => Placer::Producers,
                _ => Placer::ProducersEverywhere,
            };
            Self { next: next & !TOP, forgotten: forgotten & !TOP, placer }
        }
    }
}

/// What one entry does to the table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SlotAdvances {
    /// The next offset of each slot that has records in it.
    pub(super) ends: Vec<(u32, u64)>,
    pub(super) batches: Vec<Placed>,
}

/// What else it does, once the cluster has its safeguards.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SlotChecks {
    /// One for each of its batches.
    pub(super) batches: Vec<Option<Check>>,
    /// For every slot of the partition whose own it [replaces](Placer::replaces).
    pub(super) placer: Placer,
}

/// Part of a table, on its way to a child: all the child's slots, and some of their rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SlotRows {
    slots: Vec<(u32, Slot)>,
    rows: Vec<Row>,
}

impl SlotAdvances {
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }
}

impl SlotChecks {
    pub fn is_empty(&self) -> bool {
        self.placer == Placer::Undecided && self.batches.iter().all(Option::is_none)
    }
}

impl SlotTable {
    /// What a row weighs in memory. In a snapshot or a piece it is nearly always less.
    pub const ROW_BYTES: usize = size_of::<Row>();

    /// A partition that has no parent to ask starts every slot at its own `start`, which no slot offset has reached.
    pub fn new(slots: Range<u32>, start: Offset) -> Self {
        let slot = Slot { next: start, forgotten: 0, placer: Placer::Undecided };
        Self { first_slot: slots.start, slots: vec![slot; slots.len()], ..Self::default() }
    }

    pub(super) fn numbers(&self) -> Range<u32> {
        self.first_slot..self.first_slot + self.slots.len() as u32
    }

    pub(super) fn slot(&self, slot: u32) -> Slot {
        self.slots[(slot - self.first_slot) as usize]
    }

    fn slot_mut(&mut self, slot: u32) -> &mut Slot {
        &mut self.slots[(slot - self.first_slot) as usize]
    }

    pub(super) fn row(&self, key: RowKey) -> Option<&Row> {
        self.rows.get(key)
    }

    /// The ends of its slots, when the partition ends at `offset`.
    pub fn ends(&self, offset: Offset) -> SlotEnds {
        SlotEnds { offset, first_slot: self.first_slot, next: self.slots.iter().map(|it| it.next).collect() }
    }

    pub fn apply(&mut self, SlotAdvances { ends, batches }: SlotAdvances, checks: SlotChecks) {
        for (slot, next) in ends {
            let slot = self.slot_mut(slot);
            assert!(slot.next < next, "a slot offset is given once");
            slot.next = next;
        }
        if checks.placer != Placer::Undecided {
            let replaced = self.slots.iter_mut().filter(|slot| checks.placer.replaces(slot.placer));
            replaced.for_each(|slot| slot.placer = checks.placer);
        }
        for (number, batch) in batches.into_iter().enumerate() {
            let ((slot, producer), check) = (batch.key, checks.batches.get(number).copied().flatten());
            let key = (slot, producer, check.map_or(0, |it| it.owner));
            let row = Row::with(self.row(key).or_else(|| self.row((slot, producer, 0))), batch, check);
            let place = self.rows.update(key, |_| row);
            self.changes.iter_mut().for_each(|changes| changes.push(place));
        }
    }

    /// The part of the table that a child with these `slots` needs, with only the rows at these `places`.
    pub fn rows_for(&self, slots: Range<u32>, places: impl Iterator<Item = usize>) -> SlotRows {
        let rows = places.filter_map(|place| self.rows.all().get(place));
        SlotRows {
            rows: rows.filter(|row| slots.contains(&row.key().0.into())).cloned().collect(),
            slots: self.numbers().filter(|it| slots.contains(it)).map(|it| (it, self.slot(it))).collect(),
        }
    }

    /// Takes in part of a parent's table. Everything in it only rises, so order does not matter.
    pub fn inherit(&mut self, SlotRows { slots, rows }: &SlotRows) {
        for (number, theirs) in slots {
            let slot = self.slot_mut(*number);
            (slot.next, slot.forgotten) = (slot.next.max(theirs.next), slot.forgotten.max(theirs.forgotten));
            slot.placer = slot.placer.max(theirs.placer);
        }
        for their_row in rows {
            self.rows.update(their_row.key(), |ours| {
                ours.filter(|it| it.rank() >= their_row.rank()).unwrap_or(their_row).clone()
            });
        }
    }

    /// Dates the undated rows `now`, and forgets the producers that have been `silent_since` before then.
    pub fn sweep(&mut self, now: Timestamp, silent_since: Timestamp) {
        let Self { first_slot, slots, rows, .. } = self;
        rows.retain(|row| {
            let (slot, producer, _) = row.key();
            if row.idle_since == 0 {
                row.idle_since = second_of(now);
            }
            let is_kept = row.idle_since >= second_of(silent_since);
            if !is_kept && producer < Sequence::SELF_CHOSEN {
                marks::reached("slot forgot an idle producer");
                let slot = &mut slots[(u32::from(slot) - *first_slot) as usize];
                slot.forgotten = slot.forgotten.max(producer);
            }
            is_kept
        });
    }

    pub fn needs_sweep(&self, silent_since: Timestamp) -> bool {
        self.rows.all().iter().any(|row| row.idle_since < second_of(silent_since).max(1))
    }

    /// Starts or stops noting which rows change.
    pub fn note_changes(&mut self, wanted: bool) {
        self.changes = wanted.then(|| self.changes.take().unwrap_or_default());
    }

    /// The places of the rows that have changed, in order, with repeats.
    pub fn changes(&self) -> &[u32] {
        self.changes.as_deref().unwrap_or_default()
    }

    pub fn row_count(&self) -> usize {
        self.rows.all().len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.memory_bytes() + size_of_val(&self.slots[..]) + size_of_val(self.changes())
    }
}
