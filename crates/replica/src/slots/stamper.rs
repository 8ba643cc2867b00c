//! A leader's view of its slots: the committed table, and its own entries that are in flight.

use tidelog_protocol::wire::{AckStatus, Batch, Sequence};
use tidelog_protocol::{FastMap, Records, Slots, marks};

use super::row::{Claim, Decision, Placed, Row, RowKey};
use super::table::{SlotAdvances, SlotTable};
use crate::Spec;

/// Lives for one term of leadership.
#[derive(Default)]
pub(crate) struct Stamper {
    /// For each of the partition's slots, its next offset, and whether it has records in the draft.
    next: Vec<(u64, bool)>,
    /// The rows that entries in flight change, each with the last draft that does.
    ahead: FastMap<RowKey, (Row, u64)>,
    /// What the draft does to the table.
    draft: SlotAdvances,
}

/// Where a batch for a slot goes.
pub(crate) struct Placement {
    /// What to say once the draft has committed.
    pub status: AckStatus,
    /// Whether its records are to be appended. Otherwise they have been.
    pub is_new: bool,
}

impl Stamper {
    /// Gives out the next offset of `slot`.
    #[inline]
    pub fn stamp(&mut self, slot: u32, table: &SlotTable) -> u64 {
        let (next, is_in_draft) = self.next_of(slot, table);
        let (slot_offset, was_in_draft) = (*next, std::mem::replace(is_in_draft, true));
        *next += 1;
        self.draft.ends.extend((!was_in_draft).then_some((slot, 0)));
        slot_offset
    }

    fn next_of(&mut self, slot: u32, table: &SlotTable) -> &mut (u64, bool) {
        if self.next.is_empty() {
            self.next.extend(table.numbers().map(|slot| (table.slot(slot).next, false)));
        }
        &mut self.next[(slot - table.numbers().start) as usize]
    }

    /// Judges a well-formed batch for a slot, for the draft with this number. If it is new, the very next records to
    /// be stamped must be all of its own.
    pub fn place(
        &mut self,
        batch: &Batch<'_>,
        (spec, table): (&Spec, &SlotTable),
        (draft, refuses_new_rows): (u64, bool),
    ) -> Result<Placement, AckStatus> {
        let sequence = Sequence::of(batch);
        let committed = |first_offset, next: u32| AckStatus::Committed {
            first_seq: sequence.first.into(),
            next_seq: next.into(),
            first_offset,
            skipped: Vec::new(),
        };
        if batch.is_probe() {
            return Ok(Placement { status: committed(0, sequence.first), is_new: false });
        }
        let invalid = |why: &str| AckStatus::Invalid(why.into());
        let slots = spec.hash.slots().ok_or_else(|| invalid("the stream is not a topic"))?;
        let (slot, count) = measure(batch, slots).map_err(invalid)?;
        let key = (slot as u16, sequence.producer);
        let known = self.ahead.get(&key).map(|(row, _)| row).or_else(|| table.row(key)).copied();
        let forgotten = || table.slot(slot).forgotten.max(spec.forgotten_producers.lowest(slots.range(slot)));
        let claim = Claim { sequence, count, follows: batch.unsettled > 0 };
        let next = sequence.after(count).first;
        let decision = claim.judge(known.as_ref(), if known.is_none() { forgotten() } else { 0 })?;
        if let Decision::Repeat(slot_offset) = decision {
            return Ok(Placement { status: committed(slot_offset, next), is_new: false });
        }
        if known.is_none() && refuses_new_rows {
            marks::reached("new producer of a slot refused for want of memory");
            return Err(AckStatus::NoRoomForProducer);
        }
        let (slot_offset, _) = *self.next_of(slot, table);
        let placed = Placed { key, epoch: sequence.epoch, first: sequence.first, next, slot_offset };
        self.ahead.insert(key, (Row::with(known.as_ref(), placed), draft));
        self.draft.batches.push(placed);
        Ok(Placement { status: committed(slot_offset, next), is_new: true })
    }

    /// Ends the draft, and says what it does to the table.
    pub fn finish_draft(&mut self, table: &SlotTable) -> SlotAdvances {
        let mut advances = std::mem::take(&mut self.draft);
        for (slot, end) in &mut advances.ends {
            let (next, is_in_draft) = self.next_of(*slot, table);
            (*end, *is_in_draft) = (*next, false);
        }
        advances
    }

    /// The table has all the drafts up to this one.
    pub fn on_applied(&mut self, draft: u64) {
        self.ahead.retain(|_, (_, last)| *last > draft);
    }
}

/// The batch's slot, and how many records it has. Each must take the next offset, so none may be skipped.
fn measure(batch: &Batch<'_>, slots: Slots) -> Result<(u32, u32), &'static str> {
    let (mut slot, mut count) = (None, 0);
    for (record, _) in Records(batch.records).flatten() {
        let own = slots.of_hash(record.hash);
        if record.filler || record.key_seq.is_some() || *slot.get_or_insert(own) != own {
            return Err("a batch for a slot has records of that slot alone, with no fillers and no key_seq");
        }
        count += 1;
    }
    Ok((slot.ok_or("the batch has no records")?, count))
}
