//! The replicated state of a partition's slots. In a stream that is not a topic it stays empty.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{Batch, Jump, Lull, Postdated, Sequence, SlotEnds, SlotLedger, Void};
use tidelog_protocol::{HashRange, KeyHash, Offset, Records, Slots, Timestamp, marks};

use super::after_loss::Refused;
use super::checks::{Logged, Taken};
use super::placer::{Change, Stage};
use super::row::{PackedRow, Placed, Row, RowKey};
use super::rows::Rows;
use super::slot::Slot;
use super::voids::Voids;
use crate::Spec;
use crate::keys::second_of;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SlotTable {
    first_slot: u32,
    slots: Vec<Slot>,
    rows: Rows,
    /// While a leader is copying the table to children, the place of each row that has changed since.
    #[serde(skip)]
    changes: Option<Vec<u32>>,
    /// Unless they have changed since it was worked out.
    #[serde(skip)]
    summary: OnceCell<Summary>,
}

/// What its slots come to.
#[derive(Debug)]
struct Summary {
    listed_keys: usize,
    refused_bytes: usize,
    ledger_bytes: usize,
    void_bytes: usize,
    postdate_bytes: usize,
    is_guarded: bool,
}

/// What a listed key takes in memory.
const LISTED_KEY_BYTES: usize = 16;
/// However short of room a slot is, it remembers so many of the producers whose transactions have ended.
const KEPT_SPENT_ROWS: usize = 8;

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
    pub(super) batches: Vec<Logged>,
    pub(super) placers: Vec<Change>,
}

impl SlotChecks {
    /// The transactions that it begins or ends in some slot, each with whether it ends.
    pub fn transactions(&self) -> impl Iterator<Item = (tidelog_protocol::TransactionId, bool)> {
        self.placers.iter().filter_map(|change| match change {
            Change::Ledger(_, super::ledger::Event::Begin(id, _)) => Some((*id, false)),
            Change::Ledger(_, super::ledger::Event::End(id, _)) => Some((*id, true)),
            _ => None,
        })
    }
}

/// Part of a table, on its way to a child: all the child's slots, and some of their rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SlotRows {
    pub(super) slots: Vec<(u32, Slot)>,
    pub(super) rows: Vec<PackedRow>,
}

impl SlotRows {
    pub fn first_undecided(&self) -> impl Iterator<Item = (u32, u64)> {
        self.slots
            .iter()
            .filter_map(|(number, slot)| Some((*number, slot.ledger.as_ref()?.first_undecided()?)))
    }

    /// They say only where these slots ended, and where they had jumped. The slots are in order.
    pub fn of_ends(ends: impl Iterator<Item = (u32, u64, Vec<Jump>)>) -> Self {
        let slots = ends.map(|(number, next, jumps)| {
            let mut slot = Slot { next, ..Slot::default() };
            jumps.into_iter().for_each(|jump| slot.note(jump));
            (number, slot)
        });
        Self { slots: slots.collect(), rows: Vec::new() }
    }

    /// A slot's next offset, if they have it.
    pub fn end_of(&self, slot: u32) -> Option<u64> {
        self.slots.binary_search_by_key(&slot, |it| it.0).ok().map(|at| self.slots[at].1.next)
    }

    /// Whether the partition that they are from has noted a gap in this slot.
    pub fn has_noted_a_gap(&self, slot: u32) -> bool {
        self.slots.binary_search_by_key(&slot, |it| it.0).is_ok_and(|at| self.slots[at].1.has_noted_a_gap)
    }
}

impl SlotAdvances {
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }
}

impl SlotChecks {
    pub fn is_empty(&self) -> bool {
        self.placers.is_empty() && self.batches.iter().all(|it| matches!(it, Logged::Unchecked))
    }
}

impl SlotTable {
    /// What a row weighs in memory. In a snapshot or a piece it is nearly always less.
    pub const ROW_BYTES: usize = size_of::<PackedRow>();

    /// A partition that has no parent to ask starts every slot at its own `start`, which no slot offset has reached.
    pub fn new(slots: Range<u32>, start: Offset) -> Self {
        let slot = Slot { next: start, ..Slot::default() };
        Self { first_slot: slots.start, slots: vec![slot; slots.len()], ..Self::default() }
    }

    pub fn numbers(&self) -> Range<u32> {
        self.first_slot..self.first_slot + self.slots.len() as u32
    }

    pub(super) fn slot(&self, slot: u32) -> &Slot {
        &self.slots[(slot - self.first_slot) as usize]
    }

    fn slot_mut(&mut self, slot: u32) -> &mut Slot {
        &mut self.slots[(slot - self.first_slot) as usize]
    }

    pub(super) fn row(&self, key: RowKey) -> Option<Row> {
        self.rows.get(key).map(PackedRow::unpack)
    }

    pub(super) fn namesakes(&self, key: RowKey) -> impl Iterator<Item = RowKey> {
        self.rows.namesakes(key)
    }

    pub(super) fn amend_rows_without_checks(&mut self, mut amend: impl FnMut(&mut Row)) {
        let rows = self.rows.all().iter().map(PackedRow::unpack).filter(Row::lacks_checks);
        for mut row in Vec::from_iter(rows) {
            amend(&mut row);
            self.rows.put(row.pack());
        }
    }

    /// Starts loading the rows by which these batches will be judged.
    pub fn warm<'a>(&self, slots: Slots, batches: impl Iterator<Item = Batch<'a>>) {
        self.rows.warm(batches.filter_map(|batch| {
            let (owner, (first, _)) = (batch.slot()?.owner, Records(batch.records).next()?.ok()?);
            Some((slots.of_hash(first.hash) as u16, Sequence::of(batch.producer, 0, 0).producer, owner))
        }));
    }

    /// The ends of its slots, when the partition ends at `offset`.
    pub fn ends(&self, offset: Offset) -> SlotEnds {
        let undecided = |slot| Some((slot, self.slot(slot).ledger.as_ref()?.first_undecided()?));
        SlotEnds {
            offset,
            first_slot: self.first_slot,
            next: self.slots.iter().map(|it| it.next).collect(),
            undecided: self.numbers().filter_map(undecided).collect(),
            starts: self.numbers().map(|slot| (slot, self.slot(slot).start)).filter(|it| it.1 > 0).collect(),
        }
    }

    /// Those of a topic's `starts` that are of its slots, and higher than it has them.
    pub fn lacking_starts(&self, starts: &BTreeMap<u32, u64>) -> Vec<(u32, u64)> {
        let own = starts.range(self.numbers()).map(|(slot, start)| (*slot, *start));
        own.filter(|(slot, start)| self.slot(*slot).start < *start).collect()
    }

    pub fn raise_starts(&mut self, starts: &[(u32, u64)]) {
        for &(slot, start) in starts {
            let slot = self.slot_mut(slot);
            slot.start = slot.start.max(start);
        }
    }

    /// What its slots know of the transactions that have records from the offset `from` on, if that is anything.
    pub fn ledgers(&self, from: Offset, spec: &Spec) -> Vec<(u32, SlotLedger)> {
        let tell = |(number, slot): (u32, &Slot)| {
            let last_loss = spec.hash.slots().map(|it| spec.last_loss.get(it.range(number).first()).start);
            let told = slot.ledger.as_ref().zip(last_loss).map(|(it, loss)| it.tell_after_gaps(from, loss));
            let ledger = SlotLedger {
                jumped_to: slot.jumps.last().map_or(0, |jump| jump.to),
                lost_below: slot.lost_below,
                ..told.unwrap_or_default()
            };
            match last_loss.filter(|_| ledger.jumped_to > 0) {
                Some(loss) => ledger.with_its_last_loss(loss),
                None => ledger,
            }
        };
        self.numbers()
            .zip(self.numbers().zip(&self.slots).map(tell))
            .filter(|(_, it)| *it != SlotLedger::default())
            .collect()
    }

    pub fn apply(&mut self, SlotAdvances { ends, batches }: SlotAdvances, checks: SlotChecks) {
        for (slot, next) in ends {
            let slot = self.slot_mut(slot);
            assert!(slot.next < next, "a slot offset is given once");
            slot.next = next;
        }
        for &change in &checks.placers {
            match (change.slot(), change) {
                (Some(slot), Change::Refuse(refusal)) => self.slot_mut(slot).refused.note(refusal),
                (Some(slot), Change::Ended(_, end)) => self.slot_mut(slot).note_end(end),
                (Some(slot), Change::Ledger(_, event)) => {
                    self.slot_mut(slot).ledger.get_or_insert_default().apply(event)
                }
                (Some(slot), Change::Void(_, void, room)) => {
                    if !Voids::note(&mut self.slot_mut(slot).voids, void, room) {
                        continue;
                    }
                }
                (Some(slot), Change::Lull(_, lull)) => {
                    if !self.slot_mut(slot).voids.as_mut().is_some_and(|it| it.note_lull(lull)) {
                        continue;
                    }
                }
                (Some(slot), Change::Postdated(_, more)) => {
                    if !self.slot_mut(slot).postdates.get_or_insert_default().note(more) {
                        continue;
                    }
                }
                (Some(slot), _) => self.slot_mut(slot).placer.apply(change),
                (None, _) => self.slots.iter_mut().for_each(|slot| slot.placer.apply(change)),
            }
            self.summary.take();
        }
        let owner_of =
            |number| checks.batches.get(number).and_then(|it: &Logged| it.check()).map_or(0, |it| it.owner);
        self.rows.warm(batches.iter().enumerate().map(|(number, it)| (it.key.0, it.key.1, owner_of(number))));
        for (number, batch) in batches.into_iter().enumerate() {
            let ((slot, producer), check) = (batch.key, checks.batches.get(number).and_then(|it| it.check()));
            let key = (slot, producer, check.map_or(0, |it| it.owner));
            if check.is_some_and(|it| it.taken != Taken::Renumbered)
                && self.slot_mut(slot.into()).refused.on_stored(key)
            {
                self.summary.take();
            }
            let row =
                Row::with(self.row(key).or_else(|| self.row((slot, producer, 0))).as_ref(), batch, check);
            let place = self.rows.put(row.pack());
            self.changes.iter_mut().for_each(|changes| changes.push(place));
        }
        for change in checks.placers {
            if let Change::Accept(key @ (slot, producer, _), request) = change
                && let Some(known) = self.row(key).or_else(|| self.row((slot, producer, 0)))
                && let Some(row) = known.noting(request)
            {
                let place = self.rows.put(row.pack());
                self.changes.iter_mut().for_each(|changes| changes.push(place));
            } else if let Change::Begin(key, turn) = change {
                let place = self.rows.put(Row::of_turn(key, turn).pack());
                self.changes.iter_mut().for_each(|changes| changes.push(place));
            }
        }
    }

    /// The part of the table that a child with these `slots` needs, with only the rows at these `places`.
    pub fn rows_for(&self, slots: Range<u32>, places: impl Iterator<Item = usize>) -> SlotRows {
        let rows = places.filter_map(|place| self.rows.all().get(place));
        SlotRows {
            rows: rows.filter(|row| slots.contains(&row.key().0.into())).cloned().collect(),
            slots: self
                .numbers()
                .filter(|it| slots.contains(it))
                .map(|it| (it, self.slot(it).clone()))
                .collect(),
        }
    }

    /// Takes in part of a parent's table. Everything in it only rises, so order does not matter.
    pub fn inherit(&mut self, SlotRows { slots, rows }: &SlotRows) {
        for (number, theirs) in slots {
            self.slot_mut(*number).inherit(theirs);
            self.summary.take();
        }
        for their_row in rows {
            if self.row(their_row.key()).is_none_or(|ours| ours.rank() < their_row.unpack().rank()) {
                self.rows.put(their_row.clone());
            }
        }
    }

    /// Takes in part of an ancestor's table, in an heir that begins at `start`. A slot that no ancestor has told of by
    /// the last part may have ended anywhere, and none of its consumers is then told that it has missed records.
    pub fn adopt(&mut self, part: &SlotRows, start: Offset, is_last: bool) {
        self.inherit(part);
        for (number, theirs) in &part.slots {
            let slot = self.slot_mut(*number);
            slot.note(Jump { from: theirs.next, to: start });
            // What was refused after an earlier loss says nothing of what was in flight at this one.
            slot.refused = Refused::default();
        }
        for slot in self.slots.iter_mut().filter(|_| is_last) {
            slot.note(Jump { from: 0, to: start });
            slot.ledger.iter_mut().for_each(|ledger| ledger.fence_after_a_jump());
        }
        self.summary.take();
    }

    /// Any batch that the `affected` slots have had so far may have been in a partition that is given up.
    pub fn note_gap(&mut self, affected: impl Fn(u32) -> bool) {
        for slot in self.numbers().filter(|slot| affected(*slot)) {
            let slot = self.slot_mut(slot);
            (slot.lost_below, slot.has_noted_a_gap) = (slot.next, true);
        }
        self.rows.retain(|row| {
            if affected(row.key().0.into()) {
                let mut unpacked = row.unpack();
                unpacked.note_gap();
                *row = unpacked.pack();
            }
            true
        });
    }

    /// The `affected` slots may have gone further, so an heir that adopts them takes their jumps to begin at zero. A consumer
    /// in such a jump is stopped once retention has passed it, since it may have missed records.
    pub fn forget_ends(&mut self, affected: impl Fn(u32) -> bool) {
        for slot in self.numbers().filter(|slot| affected(*slot)) {
            self.slot_mut(slot).next = 0;
        }
    }

    /// Has its slots take no stray unclaimed, and no native write until they have gathered their strays again.
    /// Nor do they honour a claim from before the epoch of the `loss`, since what they had heard of others is lost too.
    pub fn revoke_claims_before(&mut self, loss: u64) {
        for Slot { placer, .. } in &mut self.slots {
            (placer.stage, placer.last_loss) = (Stage::Fenced, loss);
        }
        self.summary.take();
    }

    /// Each jump, after its slot.
    pub fn jumps(&self) -> Vec<(u32, Jump)> {
        self.numbers().flat_map(|slot| self.slot(slot).jumps.iter().map(move |it| (slot, *it))).collect()
    }

    /// Each void, after its slot.
    pub fn voids(&self) -> Vec<(u32, Void)> {
        let of = |slot| self.slot(slot).voids.iter().flat_map(|it| it.all()).map(move |it| (slot, it));
        self.numbers().flat_map(of).collect()
    }

    /// Its own and its ancestors', in no order.
    pub fn lulls(&self) -> impl Iterator<Item = Lull> {
        self.slots.iter().flat_map(|slot| &slot.voids).flat_map(|it| it.lulls()).copied()
    }

    /// Each summary of postdated records, after its slot.
    pub fn postdated(&self) -> Vec<(u32, Postdated)> {
        let of = |slot| self.slot(slot).postdates.iter().flat_map(|it| it.all()).map(move |it| (slot, it));
        self.numbers().flat_map(of).collect()
    }

    /// Whether it has had an entry since the cluster got its safeguards. Unlike the version, that is the same on every replica.
    pub fn is_guarded(&self) -> bool {
        self.summary().is_guarded
    }

    fn summary(&self) -> &Summary {
        self.summary.get_or_init(|| Summary {
            listed_keys: self.slots.iter().map(|it| it.placer.count_listed()).sum(),
            ledger_bytes: self.slots.iter().flat_map(|it| &it.ledger).map(|it| it.memory_bytes()).sum(),
            void_bytes: self.slots.iter().flat_map(|it| &it.voids).map(|it| it.memory_bytes()).sum(),
            postdate_bytes: self.slots.iter().flat_map(|it| &it.postdates).map(|it| it.memory_bytes()).sum(),
            refused_bytes: self.slots.iter().map(|it| it.refused.memory_bytes()).sum(),
            is_guarded: self
                .slots
                .iter()
                .any(|it| it.placer.stage > Stage::Unguarded || !it.jumps.is_empty()),
        })
    }

    /// Whether its [strays](Self::strays) are all that it will ever have without their homes' knowledge, even if those
    /// have forgotten the claims from before the epoch of a `loss`.
    pub fn is_fenced(&self, loss: u64) -> bool {
        self.slots.iter().all(|slot| slot.placer.stage >= Stage::Fenced && slot.placer.last_loss >= loss)
    }

    /// The epoch of the latest loss that any of its slots knows of, or zero.
    pub fn last_loss(&self) -> u64 {
        self.slots.iter().map(|slot| slot.placer.last_loss).max().unwrap_or(0)
    }

    /// Kafka's keys whose homes are in `range`, unless it has had too many to list.
    pub fn strays(&self, range: HashRange) -> Option<Vec<KeyHash>> {
        let lists = self.slots.iter().map(|slot| slot.placer.strays(range));
        Some(lists.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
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

    /// Forgets the producers whose transactions have ended, but for each slot's latest few. None of their batches is due to be retried.
    pub fn shed_rows(&mut self) {
        let (kept_from, Self { first_slot, slots, rows, .. }) = (self.rows_kept_from(), self);
        rows.retain(|row| {
            let place = (u32::from(row.key().0) - *first_slot) as usize;
            let slot = &mut slots[place];
            let is_shed = slot.end_of_spent(row).is_some_and(|latest| latest < kept_from[place]);
            if let Some(ledger) = slot.ledger.as_mut().filter(|_| is_shed) {
                ledger.note_shed_row(row.key().1);
            }
            !is_shed
        });
    }

    pub fn has_rows_to_shed(&self) -> bool {
        self.summary().ledger_bytes > 0 && self.rows_kept_from().iter().any(|it| *it > 0)
    }

    /// For each slot, the slot offset below which the rows of ended transactions can go, or zero if it has few.
    fn rows_kept_from(&self) -> Vec<u64> {
        let mut spent = vec![Vec::new(); self.slots.len()];
        for row in self.rows.all() {
            let place = (u32::from(row.key().0) - self.first_slot) as usize;
            spent[place].extend(self.slots[place].end_of_spent(row));
        }
        let kept_from = |mut ends: Vec<u64>| match ends.len().saturating_sub(KEPT_SPENT_ROWS) {
            0 => 0,
            excess => *ends.select_nth_unstable(excess).1,
        };
        spent.into_iter().map(kept_from).collect()
    }

    /// Starts or stops noting which rows change.
    pub fn note_changes(&mut self, wanted: bool) {
        self.changes = wanted.then(|| self.changes.take().unwrap_or_default());
    }

    /// The places of the rows that have changed, in order, with repeats.
    pub fn changes(&self) -> &[u32] {
        self.changes.as_deref().unwrap_or_default()
    }

    pub(super) fn has_set_much_aside(&self) -> bool {
        self.rows.have_set_much_aside()
    }

    pub fn row_count(&self) -> usize {
        self.rows.all().len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.memory_bytes()
            + size_of_val(&self.slots[..])
            + size_of_val(self.changes())
            + self.summary().listed_keys * LISTED_KEY_BYTES
            + self.summary().refused_bytes
            + self.summary().ledger_bytes
            + self.summary().void_bytes
            + self.summary().postdate_bytes
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{LastLoss, RangeMap};

    use super::*;
    use crate::slots::placer::tests::spec;

    #[test]
    fn a_ledger_tells_a_loss_from_a_later_move() {
        let (mut table, (lost, moved)) = (SlotTable::new(0..1, 0), (1 << 40, 1 << 41));
        table.adopt(&SlotRows::default(), moved, true);
        let last_loss = RangeMap::filled(LastLoss { start: lost, ..LastLoss::default() });
        let (_, ledger) = table.ledgers(0, &Spec { last_loss, ..spec() }).remove(0);
        assert_eq!((ledger.jumped_to, ledger.lost_below, ledger.names_every_loss()), (moved, lost, true));
    }
}
