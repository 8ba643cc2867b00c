//! Carrying out the [verdicts](Verdict) on numbered readings.

use tidelog_consensus::Surroundings;
use tidelog_protocol::wire::Skip;
use tidelog_protocol::{Numbering, PackedRecord, marks};

use super::{Appender, Draft};
use crate::keys::{Delivery, Span};
use crate::state::State;
use crate::{Spec, Verdict};

impl Appender {
    /// The verdict on a reading that would be the draft's next record, and the numbers that its key has before it.
    #[inline]
    pub(super) fn judge(
        &self,
        record: &PackedRecord<'_>,
        key_seq: u64,
        draft: &Draft<'_>,
        state: &State,
    ) -> (Verdict, Option<Span>) {
        let known = self.keys_ahead.get(state.keys.key_with_hash(record.key, record.hash), &state.keys);
        (Verdict::of(record, key_seq, known, draft.terms), known)
    }

    /// Takes note of a verdict, and gives the record that must be appended next, if there is one.
    #[inline]
    pub(super) fn settle<'a>(
        &mut self,
        (record, key_seq): (&PackedRecord<'a>, u64),
        (verdict, known): (Verdict, Option<Span>),
        (draft, state): (&mut Draft<'_>, &State),
    ) -> Option<PackedRecord<'a>> {
        self.verdicts.add(record.key, verdict);
        match verdict {
            Verdict::First | Verdict::Next | Verdict::AfterAGap => {
                let reading = Delivery::of(record, key_seq, draft.terms);
                let span = Span::after(known, reading);
                if span.precedes_a_loss() {
                    draft.after_a_loss.note(draft.block.next_record(), reading);
                }
                let key = state.keys.key_with_hash(record.key, record.hash);
                self.keys_ahead.set((self.drafts, draft.likely_records), (key, span), &state.keys);
                Some(PackedRecord {
                    jumps: verdict == Verdict::AfterAGap,
                    numbering: Numbering::PLAIN,
                    ..*record
                })
            }
            Verdict::Early | Verdict::Repeat => None,
            Verdict::Copy | Verdict::Stray | Verdict::Passed => {
                marks::reached("a reading was kept");
                Some(PackedRecord { jumps: false, numbering: Numbering::KEPT, ..*record })
            }
        }
    }

    /// Appends a native producer's reading, if it is delivered or kept. Gives what its ack must say of it, unless it is delivered.
    pub(super) fn push_native_reading<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        (record, key_seq, sent_bytes): (&PackedRecord<'a>, u64, usize),
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> Option<Skip> {
        let (verdict, known) = self.judge(record, key_seq, draft, state);
        let may_be_doubled = record.may_be_stored && draft.may_have_forgotten(record);
        // Its first attempt may be in a log that is lost, or its key may have expired since. So it must not be delivered again,
        // nor called refused.
        if may_be_doubled && (verdict.is_delivered() || verdict == Verdict::Early) {
            marks::reached("unsettled record may have been lost");
            return Some(Skip::MayBeForgotten);
        }
        if verdict == Verdict::First && draft.refuses_new_keys {
            marks::reached("new key refused for want of memory");
            self.load.has_refused_keys = true;
            return Some(Skip::NoRoomForKey);
        }
        if let Some(stored) = self.settle((record, key_seq), (verdict, known), (draft, state)) {
            self.push(draft, (&stored, sent_bytes), (spec, state), around);
        }
        if verdict == Verdict::Early && known.is_none() {
            marks::reached("record was kept from being its key's first");
        }
        let skip = match verdict {
            Verdict::First | Verdict::Next | Verdict::AfterAGap => return None,
            Verdict::Early => {
                known.map_or(Skip::NotFirst, |it| Skip::OutOfSequence { expected: it.last + 1 })
            }
            Verdict::Repeat => Skip::AlreadySaved,
            Verdict::Copy => Skip::Copy,
            Verdict::Passed if may_be_doubled || !draft.terms.acknowledges_passed(record) => Skip::Passed,
            Verdict::Stray | Verdict::Passed => Skip::Stray,
        };
        marks::reached("key table turned a record away");
        Some(skip)
    }
}

impl Draft<'_> {
    /// Whether the key table may lack a number of this record's key that readers have had.
    fn may_have_forgotten(&self, record: &PackedRecord<'_>) -> bool {
        self.may_forget_keys || self.lossy_hashes.as_ref().is_some_and(|lossy| *lossy.get(record.hash))
    }
}
