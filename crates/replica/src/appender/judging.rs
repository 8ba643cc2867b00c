//! Whether a batch is taken, and which of its numbers are new. That goes by its header and the tables, and adds nothing to the block.

use tidelog_consensus::Surroundings;
use tidelog_protocol::marks;
use tidelog_protocol::wire::ClaimStep::{Leave, Recall, Reclaim};
use tidelog_protocol::wire::{AckStatus, Batch, EncodedBatch, SlotCall, SlotTask};

use super::walk::Walk;
use super::{Appender, Draft, MAX_SENT_BYTES, once};
use crate::Spec;
use crate::producers::Lookup;
use crate::slots::Placement;
use crate::state::State;

/// A producer chooses where its numbers start, and they must not wrap.
const MAX_SEQ: u64 = u64::MAX / 2;

/// Where a native producer has got to in this partition.
pub(super) struct Session {
    /// The batch's records below this number are repeats.
    pub expected_seq: u64,
    /// Its committed row, if it has one.
    pub row: Option<crate::producers::Row>,
}

impl Appender {
    /// A batch that is not refused must be the next to be appended.
    #[inline(always)]
    pub(super) fn judge_native<'a>(
        &mut self,
        draft: &Draft<'_>,
        (batch, records, lookup): (&EncodedBatch<'_>, impl Walk<'a>, Lookup),
        (spec, state): (&Spec, &State),
        around: &Surroundings<'_>,
    ) -> Result<Session, AckStatus> {
        admit(batch, spec, draft)?;
        let (producer, row) = (batch.producer, state.producers.finish_lookup(batch.producer, lookup));
        let known = self.ahead.get(producer).or(row.map(|row| row.next_seq));
        let expected_seq = batch.expected_seq(known.unwrap_or(0));
        // A repeat or a probe needs no lease. But a fresh probe has been sent just to learn the time.
        if let Some(time) = draft.time_beyond(batch.numbering.lease(), around)
            && (batch.numbering.is_fresh()
                || batch.first_seq.saturating_add(batch.packed_records().count() as u64) > expected_seq)
        {
            marks::reached("native batch had no lease");
            return Err(AckStatus::Unleased { expected_seq, time });
        }
        if batch.first_seq > expected_seq {
            marks::reached("batch came out of order");
            return Err(AckStatus::OutOfOrder { expected_seq });
        }
        if batch.first_seq > MAX_SEQ {
            return Err(AckStatus::Invalid("a batch's numbers are too high".into()));
        }
        check((batch, records), spec, draft)?;
        if known.is_none() && state.producers.would_outgrow(self.ahead.len(), draft.room_for_producers) {
            marks::reached("new producer waited for a roll");
            return Err(AckStatus::NoRoomForProducer);
        }
        if let Some(slots) = spec.hash.slots() {
            let batch = &batch.decoded();
            if draft.has_key_seq_header {
                once::check_headers(batch, expected_seq)?;
            }
            let numbers_of = |key: &[u8]| self.keys_ahead.get(state.keys.key(key), &state.keys);
            let drafting = draft.drafting(self.drafts, &numbers_of, around);
            self.stamper.claims.admit_native(batch, (slots, &state.slots), drafting)?;
        }
        Ok(Session { expected_seq, row })
    }

    /// The same for a slot's batch.
    pub(super) fn judge_for_slot(
        &mut self,
        draft: &Draft<'_>,
        (encoded, batch): (&EncodedBatch<'_>, &Batch<'_>),
        (spec, state): (&Spec, &State),
        around: &Surroundings<'_>,
    ) -> Result<Placement, AckStatus> {
        admit(encoded, spec, draft)?;
        check((encoded, encoded.packed_records()), spec, draft)?;
        let numbers_of = |key: &[u8]| self.keys_ahead.get(state.keys.key(key), &state.keys);
        let drafting = draft.drafting(self.drafts, &numbers_of, around);
        self.stamper.place(batch, (spec, &state.slots), drafting)
    }
}

/// The partition must take such a batch just now, whatever its numbers are.
#[inline(always)]
fn admit(batch: &EncodedBatch<'_>, spec: &Spec, draft: &Draft<'_>) -> Result<(), AckStatus> {
    // Its sender knows this id from a history that the cluster has lost.
    if batch.stream != spec.stream {
        return Err(AckStatus::Invalid("the partition is of another stream".into()));
    }
    if draft.awaits_migration && !is_of_a_read(batch) {
        marks::reached("a write waited for its topic's old keys");
        return Err(AckStatus::Busy);
    }
    if draft.sent_bytes + batch.records.len() > MAX_SENT_BYTES { Err(AckStatus::Busy) } else { Ok(()) }
}

/// Whether it tells a slot what a read of its topic has found, or is a probe, which such calls wait behind after any trouble.
#[cold]
fn is_of_a_read(batch: &EncodedBatch<'_>) -> bool {
    let Some(slot) = batch.decoded().slot() else { return false };
    let SlotTask::Call(_, call) = slot.task else { return batch.is_probe() };
    matches!(call, SlotCall::Claim(Leave | Recall | Reclaim) | SlotCall::NoteEnd(_) | SlotCall::Revoke(_))
}

/// Its records must be sound, and fit the entry with their plain values.
#[inline(always)]
fn check<'a>(
    batch: (&EncodedBatch<'_>, impl Walk<'a>),
    spec: &Spec,
    draft: &Draft<'_>,
) -> Result<(), AckStatus> {
    let sent_bytes = check_records(batch, spec).map_err(|why| AckStatus::Invalid(why.into()))?;
    if draft.sent_bytes + sent_bytes <= MAX_SENT_BYTES { Ok(()) } else { Err(AckStatus::Busy) }
}

/// Gives their size with plain values. Producers hash their own keys, and a wrong hash would put one key's records in two partitions.
#[inline(always)]
fn check_records<'a>(
    (batch, records): (&EncodedBatch<'_>, impl Walk<'a>),
    spec: &Spec,
) -> Result<usize, &'static str> {
    let mut all_bytes = 0;
    records.try_each(
        "a record is malformed or too large",
        #[inline(always)]
        |record, sent_bytes| {
            all_bytes += sent_bytes;
            if record.filler {
                return Ok(());
            }
            if !record.explicit_hash && record.hash != spec.hash.hash(record.key) {
                return Err("a record's hash is not the hash of its key");
            }
            // Anywhere else, that field has a receipt.
            if record.slot_offset.is_some() && (batch.numbering.is_for_a_slot() || record.key_seq.is_some()) {
                return Err("only the leader gives a record its slot offset");
            }
            if record.transaction.is_some() {
                return Err("only the leader gives a record its transaction");
            }
            if record.numbering.is_kept {
                return Err("only the leader keeps a reading");
            }
            if record.explicit_hash && record.key_seq.is_some() {
                return Err("a record with an explicit hash cannot have a key_seq");
            }
            if !spec.range.contains(record.hash) {
                return Err("a record's hash is outside the partition's range");
            }
            Ok(())
        },
    )?;
    Ok(all_bytes)
}
