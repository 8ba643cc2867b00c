//! Putting a Kafka producer's batch in the draft, where its slot's stamper places it.

use tidelog_consensus::Surroundings;
use tidelog_protocol::wire::{AckStatus, Batch};
use tidelog_protocol::{PackedRecord, Record, marks};

use super::{Appender, Draft, FITS};
use crate::slots::Placement;
use crate::state::State;
use crate::{Spec, Verdict};

impl Appender {
    /// Appends whatever the `placement` of a batch for a slot calls new, and gives its ack.
    #[inline(never)]
    pub(super) fn append_to_slot<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        batch: &Batch<'a>,
        placement: Placement,
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> AckStatus {
        if placement.is_new && placement.batch.span > 0 {
            let mut records = batch.packed_records().sound().skip(placement.left_out as usize).peekable();
            let is_a_repeat = |(record, _): &(PackedRecord<'_>, _)| {
                record.key_seq.is_some_and(|it| self.judge(record, it, draft, state).0 == Verdict::Repeat)
            };
            let (mut placed, begins_with_a_repeat) =
                (placement.batch, records.peek().is_some_and(is_a_repeat));
            if self.stamper.may_begin_slot(placed.slot, &state.slots)
                && let Some((repeat, sent_bytes)) = records.next_if(|_| begins_with_a_repeat)
            {
                self.verdicts.add(repeat.key, Verdict::Repeat);
                marks::reached("a repeat began its slot, and left a placeholder");
                let placeholder = Record::placeholder(spec.hash.slots().expect("it is a topic"), placed.slot);
                self.push(draft, (&placeholder.as_packed(), sent_bytes), (spec, state), around);
                placed = placement.after_its_first();
            }
            if placed.span > 0 {
                let offset = draft.block.next_offset();
                draft.block.begin_batch(tidelog_block::Batch { offset, ..placed }).expect(FITS);
            }
            for (mut record, sent_bytes) in records {
                if let Some(key_seq) = record.key_seq {
                    let judged = self.judge(&record, key_seq, draft, state);
                    assert!(judged.0 != Verdict::Early, "the stamper refuses such a batch");
                    let Some(stored) = self.settle((&record, key_seq), judged, (draft, state)) else {
                        marks::reached("a repeated key_seq left a hole");
                        self.stamper.stamp(placement.batch.slot, &state.slots);
                        draft.block.skip_to(draft.block.next_record() + 1);
                        draft.sent_bytes += sent_bytes;
                        continue;
                    };
                    record = stored;
                } else if !draft.has_key_seq_header && !record.headers.is_empty() {
                    self.load.has_ignored_key_seqs |= record.headers.key_seq() != Ok(None);
                }
                self.push_as(draft, (&record, sent_bytes, placed.transaction()), (spec, state), around);
            }
        }
        if let AckStatus::Misnumbered { record, expected: Some(expected) } = placement.status
            && let Some((refused, _)) = batch.packed_records().sound().nth(record as usize)
        {
            match refused.key_seq > Some(expected) {
                true => self.verdicts.add(refused.key, Verdict::Early),
                false => self.keep_passed_readings(draft, batch, (spec, state), around),
            }
        }
        placement.status
    }

    /// A refused batch's readings can be sent again, except those that their keys have passed. So those are kept now.
    fn keep_passed_readings<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        batch: &Batch<'a>,
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) {
        for (record, sent_bytes) in batch.packed_records().sound() {
            let Some(key_seq) = record.key_seq else { continue };
            let judged @ (Verdict::Passed, _) = self.judge(&record, key_seq, draft, state) else { continue };
            if !draft.terms.acknowledges_passed(&record)
                && let Some(kept) = self.settle((&record, key_seq), judged, (draft, state))
            {
                self.push(draft, (&kept, sent_bytes), (spec, state), around);
            }
        }
    }
}
