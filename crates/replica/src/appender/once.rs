//! Storing a record once, whichever producer sends it: by its receipt, or by its `key_seq`.

use tidelog_consensus::Surroundings;
use tidelog_protocol::wire::{AckStatus, Batch, Skip};
use tidelog_protocol::{Record, Records, UNTRUE_KEY_SEQ_HEADER, marks};

use super::{Appender, Draft};
use crate::keys::Span;
use crate::slots::refuse_keys;
use crate::state::State;
use crate::{Spec, receipts};

/// Refuses a native batch's new records whose `key_seq` header is not their `key_seq`. Kafka's consumers would take it for a
/// number that the key table had checked.
pub(super) fn check_headers(batch: &Batch<'_>, first_new_seq: u64) -> Result<(), AckStatus> {
    let new =
        (batch.first_seq..).zip(Records(batch.records).flatten()).filter(|(seq, _)| *seq >= first_new_seq);
    let refused =
        new.map(|(_, (record, _))| record).filter(|it| !it.filler && !it.headers.agree_with(it.key_seq));
    refuse_keys(refused.map(|it| it.hash), UNTRUE_KEY_SEQ_HEADER)
}

impl Appender {
    /// Appends a record that came with a receipt, unless another attempt has, or may have. A filler only asks where that is.
    #[inline(never)]
    pub(super) fn push_once<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        (record, sent_bytes, receipt): (&Record<'a>, usize, u64),
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> Result<(), Skip> {
        let check = receipts::Row::check_of(record);
        let known = self.receipts_ahead.get(&receipt).copied().or_else(|| state.receipts.get(receipt));
        if let Some(row) = known.filter(|row| record.filler || row.check == check) {
            marks::reached("receipt was recognised");
            return Err(Skip::SavedAt { partition: row.partition, offset: row.offset });
        }
        let (call, calls, is_retry) =
            (receipts::Call::of(receipt), &state.receipts.calls, record.may_be_stored);
        let was_retried = calls.was_stored_by_a_retry(call) || self.retried_ahead.contains_key(&call);
        let may_be_forgotten =
            (is_retry || was_retried) && (calls.may_have_lost_a_row(call) || calls.may_have_stored(check));
        // Its first attempt may yet come, however late, and must then be known for what it is.
        let needs_note = is_retry && !was_retried;
        if record.filler
            || may_be_forgotten
            || needs_note && self.retried_ahead.len() >= calls.room_for_retries()
        {
            if may_be_forgotten {
                marks::reached("receipt may have made way");
            }
            return Err(Skip::MayBeForgotten);
        }
        let row = receipts::Row { receipt, check, partition: spec.id, offset: draft.block.next_offset() };
        row.write(&mut draft.receipts);
        self.receipts_ahead.insert(receipt, row);
        if needs_note {
            receipts::Row::stored_by_a_retry(receipt).write(&mut draft.receipts);
            self.retried_ahead.insert(call, row.offset);
        }
        self.push(draft, (record, sent_bytes), (spec, state), around);
        Ok(())
    }

    /// Judges a `key_seq` that would be the draft's next record. If it is admitted, says whether it is stored as one that jumps.
    pub(super) fn admit(
        &mut self,
        (&Record { hash, key, may_be_stored, jumps, .. }, key_seq): (&Record<'_>, u64),
        follows_hole: bool,
        draft: &mut Draft<'_>,
        state: &State,
    ) -> Result<bool, Skip> {
        let known = self.keys_ahead.get(key, &state.keys).map(|it| it.before(jumps));
        let status = Span::admit(known, key_seq);
        if may_be_stored && status == Err(Skip::MayBeForgotten) && state.keys.has_had(key, key_seq) {
            return Err(Skip::AlreadySaved);
        }
        // However long ago it was first sent, it must not be stored twice, nor called refused.
        if may_be_stored && draft.may_forget_keys && status != Err(Skip::AlreadySaved) {
            return Err(Skip::MayBeForgotten);
        }
        // Readers may have had it from a log that is lost, and would count it again at a new offset.
        let may_be_lost = may_be_stored && draft.lossy_hashes.as_ref().is_some_and(|lossy| *lossy.get(hash));
        if may_be_lost && status != Err(Skip::AlreadySaved) {
            marks::reached("unsettled record may have been lost");
            return Err(Skip::MayBeForgotten);
        }
        if known.is_none() && draft.refuses_new_keys {
            marks::reached("new key refused for want of memory");
            self.load.has_refused_keys = true;
            return Err(Skip::NoRoomForKey);
        }
        if known.is_none() && follows_hole {
            marks::reached("record was kept from being its key's first");
            return Err(Skip::NoRoomForKey);
        }
        self.keys_ahead.set((self.drafts, draft.likely_records), key, status?);
        Ok(draft.is_a_jump(known, key_seq))
    }
}
