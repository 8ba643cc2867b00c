//! A leader's decisions on [who places keys](super::placer). It keeps a copy of the placers, with its entries in flight.

use std::collections::BTreeSet;

use tidelog_protocol::wire::{AckStatus, Batch, ClaimStep, SlotAppend, SlotCall};
use tidelog_protocol::{KeyHash, PackedRecord, Slots, marks};

use super::placer::{Change, MAY_BE_FORGOTTEN, NOT_FOR_NATIVE_PRODUCERS, Placer, Side, Stage};
use super::{Drafting, SlotTable};

/// The most that one ack names.
const MAX_REFUSED_KEYS: usize = 4096;

#[derive(Default)]
pub(crate) struct Claims {
    first_slot: u32,
    placers: Vec<Placer>,
    /// For the next entry.
    changes: Vec<Change>,
    /// A native write has been turned away until the partition has gathered its strays.
    pub wants_strays: bool,
}

/// Refuses a native batch for these keys, if there are any.
pub(crate) fn refuse_keys(keys: impl Iterator<Item = KeyHash>, why: &str) -> Result<(), AckStatus> {
    match Vec::from_iter(keys.take(MAX_REFUSED_KEYS)) {
        keys if keys.is_empty() => Ok(()),
        keys => Err(AckStatus::KeysRefused(keys, why.into())),
    }
}

impl Claims {
    /// Takes up the table.
    pub(super) fn begin(&mut self, table: &SlotTable) {
        if self.placers.is_empty() {
            self.first_slot = table.numbers().start;
            self.placers.extend(table.numbers().map(|slot| table.slot(slot).placer.clone()));
            if self.placers.iter().any(|it| it.stage == Stage::Unguarded) {
                self.change(Change::Reach(Stage::Undecided));
            }
        }
    }

    /// Answers a gateway.
    pub(super) fn claim(
        &mut self,
        (slot, call, batch): (u32, SlotCall, &Batch<'_>),
        (slots, table): (Slots, &SlotTable),
        drafting: Drafting<'_>,
    ) -> Result<Option<u64>, AckStatus> {
        let keys = batch.packed_records().sound().map(|(record, _)| (slot, record.hash));
        if !table.numbers().contains(&slot) || keys.clone().any(|(_, key)| slots.of_hash(key) != slot) {
            return Err(AckStatus::Invalid("the slot is not this partition's, or not its keys'".into()));
        }
        self.begin(table);
        let step = match call {
            SlotCall::Claim(step) => step,
            SlotCall::Look(..) => return Ok(Some(0)),
            SlotCall::Revoke(epoch) if epoch > drafting.epoch => return Err(AckStatus::Busy),
            SlotCall::Revoke(epoch) => {
                if self.placer(slot).last_loss < epoch {
                    self.change(Change::Loss(epoch));
                }
                return Ok(Some(ClaimStep::TAKEN));
            }
            SlotCall::NoteEnd(end) => {
                if table.slot(slot).vague_jump_after(end).is_some() {
                    self.change(Change::Ended(slot, end));
                }
                return Ok(Some(ClaimStep::TAKEN));
            }
        };
        let records = || batch.packed_records().sound().map(|(record, _)| record);
        if step == ClaimStep::Reclaim {
            let may_lack_strays = drafting.is_unread || drafting.forgotten_writers.has_strays;
            let is_free = |it: &PackedRecord<'_>| may_lack_strays && !drafting.has_key(it.key);
            records().filter(is_free).for_each(|it| self.take_back((slots, slot), Side::Kafka, it.hash));
            let placer = self.placer(slot);
            let is_theirs = |it: PackedRecord<'_>| is_free(&it) && placer.has(Side::Kafka, it.hash);
            return records().all(is_theirs).then_some(Some(ClaimStep::TAKEN)).ok_or(AckStatus::Behind);
        }
        if step == ClaimStep::Leave {
            // A read names only a list's worth. So it may spill only if the slot knows all the others anyway.
            let knows_all = !drafting.is_unread && !drafting.forgotten_writers.has_native;
            let may_spill = knows_all && self.placer(slot).has_spilled && !drafting.may_forget_keys;
            let keys = batch
                .packed_records()
                .sound()
                .map(|(it, _)| (it.hash, may_spill && drafting.has_key(it.key)));
            self.take_native(keys, slots, drafting)?;
            if knows_all || !self.placer(slot).gives_rest_to(Side::Kafka) {
                return Ok(Some(ClaimStep::TAKEN));
            }
            records().for_each(|it| self.take_back((slots, slot), Side::Native, it.hash));
            let may_have_taken_back = !batch.is_probe() || self.placer(slot).lists_any(Side::Native);
            return Ok(Some(if may_have_taken_back { ClaimStep::ALL_TAKEN } else { ClaimStep::TAKEN }));
        }
        if !batch.is_probe() {
            let placer = self.placer(slot);
            // A claim that gives only a hash cannot be looked up.
            let may_be_numbered = |(PackedRecord { hash, key, .. }, _): (PackedRecord<'_>, _)| {
                let is_named = slots.place(slot, key) == hash;
                let cannot_tell = placer.has_spilled && (drafting.may_forget_keys || !is_named);
                placer.goes_by_key_table(hash) && (cannot_tell || is_named && drafting.has_key(key))
            };
            // Kafka's producers must not shut out the new keys of so large a fleet.
            let hashes = keys.clone().map(|(_, key)| key);
            let is_full =
                placer.has_spilled && !placer.has_room_for(hashes, slots, drafting.refuses_new_rows);
            if keys.clone().any(|(_, key)| placer.refuses(Side::Kafka, key))
                || is_full
                || batch.packed_records().sound().any(may_be_numbered)
            {
                marks::reached("a native producer's key was kept out of a second slot");
                return Err(AckStatus::Behind);
            }
            let is_taken = keys.clone().all(|(_, key)| self.placer(slot).has(Side::Kafka, key));
            if !is_taken && drafting.forgotten_writers.has_native && step != ClaimStep::Recall {
                return Err(AckStatus::Behind);
            }
            if step == ClaimStep::Ask {
                return Ok(Some(if is_taken { ClaimStep::TAKEN } else { ClaimStep::FREE }));
            }
            keys.for_each(|(_, key)| self.give((slots, slot), Side::Kafka, key, drafting.refuses_new_rows));
            return Ok(Some(ClaimStep::TAKEN));
        }
        match (self.placer(slot).stage, step) {
            (Stage::Fenced | Stage::Native, _) => return Err(AckStatus::Behind),
            (Stage::TakenEverywhere, _) => return Ok(Some(ClaimStep::ALL_TAKEN)),
            (Stage::Taken, ClaimStep::Confirm) => self.change(Change::Reach(Stage::TakenEverywhere)),
            (Stage::Taken, _) => {}
            (_, ClaimStep::Ask) => return Ok(Some(ClaimStep::FREE)),
            _ => self.change(Change::Reach(Stage::Taken)),
        }
        Ok(Some(ClaimStep::TAKEN))
    }

    /// Lists the strays of a batch that is about to be stored in `slot`.
    pub(super) fn admit_strays(
        &mut self,
        (slot, batch, append): (u32, &Batch<'_>, SlotAppend),
        (slots, table): (Slots, &SlotTable),
        drafting: Drafting<'_>,
    ) -> Result<(), AckStatus> {
        let is_unclaimed = append.has_unclaimed_keys;
        self.begin(table);
        if append.claimed_in.is_some_and(|epoch| epoch < self.placer(slot).last_loss) {
            return Err(AckStatus::Unclaimed);
        }
        match self.placer(slot).stage {
            _ if !is_unclaimed => {}
            Stage::Fenced | Stage::Native => return Err(AckStatus::Unclaimed),
            Stage::Taken | Stage::TakenEverywhere => {}
            Stage::Unguarded | Stage::Undecided => self.change(Change::Reach(Stage::Taken)),
        }
        for (record, _) in batch.packed_records().sound().filter(|(it, _)| it.explicit_hash && !it.null_key) {
            let key = slots.place(slots.of_key(record.key), record.key);
            let Some(change) = self.placer(slot).landing((slots, slot), key, drafting.refuses_new_rows)
            else {
                continue;
            };
            self.change(change);
            // A gathering could only come to the same, and would end the gateways' hold on the whole topic.
            if is_unclaimed && change == Change::Overflow(slot) {
                self.change(Change::GiveRest(slot, Side::Kafka));
            }
        }
        Ok(())
    }

    /// Refuses a native batch if Kafka's producers may have put one of its keys in another slot.
    pub fn admit_native(
        &mut self,
        batch: &Batch<'_>,
        (slots, table): (Slots, &SlotTable),
        drafting: Drafting<'_>,
    ) -> Result<(), AckStatus> {
        if batch.is_probe() {
            return Ok(());
        }
        self.begin(table);
        if slots.count() == 1 {
            return Ok(());
        }
        let placer_of = |it: &PackedRecord<'_>| self.placer(slots.of_hash(it.hash));
        let is_numbered =
            |it: &PackedRecord<'_>| placer_of(it).goes_by_key_table(it.hash) && drafting.has_key(it.key);
        let is_known = |it: &PackedRecord<'_>| {
            placer_of(it).has(Side::Native, it.hash) || placer_of(it).has_spilled && is_numbered(it)
        };
        let records = batch.packed_records().sound().map(|(record, _)| record);
        let records = records.filter(|record| !record.filler && !record.explicit_hash);
        let new = Vec::from_iter(records.clone().filter(|it| !is_known(it)));
        let refuse = |is_refused: &dyn Fn(&Placer, KeyHash) -> bool, why: &str| {
            let refused = new.iter().filter(|it| is_refused(placer_of(it), it.hash) && !is_numbered(it));
            refuse_keys(refused.map(|it| it.hash), why)
        };
        refuse(&|placer, key| placer.refuses(Side::Native, key), NOT_FOR_NATIVE_PRODUCERS)?;
        if drafting.forgotten_writers.has_strays {
            refuse(&|_, _| true, MAY_BE_FORGOTTEN)?;
        }
        records.clone().try_for_each(|it| self.open_to_native(slots.of_hash(it.hash)))?;
        if drafting.forgotten_writers.has_strays {
            // The next read lists these. If they filled a list now, it could not give the old strays back.
            return Ok(());
        }
        let will_be_in_table = |it: &PackedRecord<'_>| it.key_seq.is_some() && !drafting.may_forget_keys;
        self.take_native(new.iter().map(|it| (it.hash, will_be_in_table(it))), slots, drafting)
    }

    fn open_to_native(&mut self, slot: u32) -> Result<(), AckStatus> {
        match self.placer(slot).stage {
            Stage::Native => {}
            Stage::Unguarded | Stage::Undecided => self.change(Change::Reach(Stage::Native)),
            Stage::Taken | Stage::TakenEverywhere | Stage::Fenced => {
                self.wants_strays = true;
                return Err(AckStatus::Busy);
            }
        }
        Ok(())
    }

    /// Gives native producers those of these keys that are not Kafka's. Each says whether it may spill.
    fn take_native(
        &mut self,
        keys: impl Iterator<Item = (KeyHash, bool)>,
        slots: Slots,
        drafting: Drafting<'_>,
    ) -> Result<(), AckStatus> {
        for (key, may_spill) in keys {
            let slot = slots.of_hash(key);
            self.open_to_native(slot)?;
            let placer = self.placer(slot);
            match placer.giving((slots, slot), Side::Native, key, drafting.refuses_new_rows) {
                _ if placer.refuses(Side::Native, key) => {}
                Some(Change::GiveRest(..)) if may_spill && placer.has_spilled => {}
                Some(Change::GiveRest(..)) if may_spill => self.change(Change::Spill(slot)),
                Some(change) => self.change(change),
                None => {}
            }
        }
        Ok(())
    }

    /// Takes no more strays that nobody has claimed, or that were claimed before the epoch of a `loss`.
    pub fn fence(&mut self, table: &SlotTable, loss: u64) {
        self.begin(table);
        if self.placers.iter().any(|it| it.stage < Stage::Fenced) {
            self.change(Change::Reach(Stage::Fenced));
        }
        if self.placers.iter().any(|it| it.last_loss < loss) {
            self.change(Change::Loss(loss));
        }
    }

    /// These are all the partition's keys that are in other slots, unless there are too many to say.
    pub fn on_gathered(&mut self, strays: Option<BTreeSet<KeyHash>>, (slots, table): (Slots, &SlotTable)) {
        marks::reached("a partition gathered its strays");
        self.begin(table);
        for slot in table.numbers().filter(|_| strays.is_none()) {
            if self.placer(slot).stage != Stage::Native {
                self.change(Change::GiveRest(slot, Side::Kafka));
            }
        }
        for key in strays.into_iter().flatten() {
            // Both sides may have written it before the upgrade had read the topic.
            if !self.placer(slots.of_hash(key)).refuses(Side::Kafka, key) {
                self.give((slots, slots.of_hash(key)), Side::Kafka, key, false);
            }
        }
        self.change(Change::Gathered);
    }

    /// Whether it needs an entry, even one without records.
    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub(super) fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    fn give(&mut self, place: (Slots, u32), side: Side, key: KeyHash, is_short: bool) {
        self.placer(place.1).giving(place, side, key, is_short).into_iter().for_each(|it| self.change(it));
    }

    fn take_back(&mut self, (slots, slot): (Slots, u32), side: Side, key: KeyHash) {
        if !self.placer(slot).has(side, key) && self.placer(slot).may_take_back(side, key, slots) {
            self.change(Change::List(slot, side, key));
        }
    }

    fn change(&mut self, change: Change) {
        match change.slot() {
            Some(slot) => self.placers[(slot - self.first_slot) as usize].apply(change),
            None => self.placers.iter_mut().for_each(|it| it.apply(change)),
        }
        self.changes.push(change);
    }

    fn placer(&self, slot: u32) -> &Placer {
        &self.placers[(slot - self.first_slot) as usize]
    }
}
