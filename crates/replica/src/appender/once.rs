//! Storing a record once, whichever producer sends it, by its receipt.

use tidelog_consensus::Surroundings;
use tidelog_protocol::wire::{AckStatus, Batch, Skip};
use tidelog_protocol::{KEY_SEQ_WAS_HEADER, PackedRecord, ProducerId, UNTRUE_KEY_SEQ_HEADER, marks};

use super::{Appender, Draft};
use crate::slots::refuse_keys;
use crate::state::State;
use crate::{Spec, receipts};

/// Refuses a native batch's new records whose `key_seq` header is not their `key_seq`. Kafka's consumers would take it for a
/// number that the key table had checked.
pub(super) fn check_headers(batch: &Batch<'_>, first_new_seq: u64) -> Result<(), AckStatus> {
    let new =
        (batch.first_seq..).zip(batch.packed_records().sound()).filter(|(seq, _)| *seq >= first_new_seq);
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
        (record, sent_bytes): (&PackedRecord<'a>, usize),
        (producer, receipt): (ProducerId, u64),
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> Result<(), Skip> {
        if !record.filler && record.headers.iter().any(|it| it.name == KEY_SEQ_WAS_HEADER) {
            let put_backs = self.put_backs.as_mut().expect("a draft has begun");
            if !put_backs.admit(producer, receipt, draft.block.next_offset()) {
                return Err(Skip::Overtaken);
            }
            self.push(draft, (record, sent_bytes), (spec, state), around);
            return Ok(());
        }
        let check = record.with_plain(receipts::Row::check_of);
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
}
