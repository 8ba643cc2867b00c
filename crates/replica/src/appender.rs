//! The leader's write path: many producers' batches in, one log entry out, acks once it commits.
//!
//! Each session's numbers are appended once and in order. That is decided here, against the committed
//! state plus this leader's own entries, and it holds because a log commits as a prefix: if an entry
//! commits, so has everything that it was judged against.

mod dates;
mod draft;
mod in_flight;
mod judging;
mod notices;
mod once;
mod producers;
mod put_backs;
mod readings;
mod slot_batches;
mod walk;

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;
use tidelog_block::Sampling;
use tidelog_consensus::Surroundings;
use tidelog_protocol::wire::{AckStatus, Caller, EncodedBatch, LeaderTime, Skip, WriteAcks, Writes};
use tidelog_protocol::{
    FastMap, Offset, PackedRecord, PartitionId, Record, Records, SavedOf, SavedPackedRecord, Slots,
    Timestamp, TransactionPart, marks,
};

use self::draft::Draft;
use self::in_flight::{Finished, InFlight};
use self::judging::Session;
use self::producers::Ahead;
use self::put_backs::PutBacks;
use self::walk::Walk;
use crate::keys::KeysAhead;
use crate::places::LOOKUPS_AT_ONCE;
use crate::producers::Lookup;
use crate::receipts;
use crate::slots::{DraftPostdates, PartitionTail, Stamper, Tails};
use crate::state::State;
use crate::unsaved::Unsaved;
use crate::{Load, Spec};

/// The most that an entry takes of records as they are sent. That form is at least 11 bytes, and more than half as long as a
/// block's, so these always fit a block, even in one batch.
const MAX_SENT_BYTES: usize = tidelog_block::MAX_BATCH_BYTES / 2;
const _: () = assert!(MAX_SENT_BYTES / 11 < tidelog_block::MAX_RECORDS);
const _: () = assert!(MAX_SENT_BYTES > tidelog_protocol::frame::MAX_REQUEST_BYTES);
const FITS: &str = "an entry's records are in order, and fit a block";

/// Lives for one term of leadership.
#[derive(Default)]
pub(crate) struct Appender {
    /// Names its partition and its term.
    term_start: LeaderTime,
    ahead: Ahead,
    /// The committed table of unsaved numbers, and what this leader's entries have done to it. Its first batch makes it.
    unsaved: Option<Unsaved>,
    /// How many drafts have been proposed.
    drafts: u64,
    keys_ahead: KeysAhead,
    /// The rows of the records in flight that came with a receipt.
    receipts_ahead: FastMap<u64, receipts::Row>,
    /// The calls that a retry in flight is the first to store, and the offset of its first record.
    retried_ahead: BTreeMap<receipts::Call, Offset>,
    /// From its first draft on.
    put_backs: Option<PutBacks>,
    pub stamper: Stamper,
    tails: Tails,
    tail: PartitionTail,
    postdates: DraftPostdates,
    /// The date of its last draft that had records.
    dated_at: Timestamp,
    /// One past the last record in flight.
    next_offset: Offset,
    in_flight: VecDeque<InFlight>,
    /// The drafts after those, while their blocks are packed. Nothing may be proposed or applied until they are in the log.
    finished: Vec<Finished>,
    pub load: Load,
    /// Since the last acks.
    verdicts: crate::Verdicts,
    sampling: Sampling,
}

impl Appender {
    pub fn new(partition: PartitionId, term: u64) -> Self {
        Self { term_start: LeaderTime { partition, term, micros: 0 }, ..Self::default() }
    }

    /// Adds whatever is new in `writes` to the draft. The refusals that need not wait are returned.
    pub fn add<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        (caller, writes): (Caller, &'a Writes),
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> Option<WriteAcks> {
        tidelog_protocol::warm(&writes.encoded);
        // It is filled in place, since moving it would copy several kilobytes.
        let mut batches = SmallVec::<[_; LOOKUPS_AT_ONCE]>::new();
        for (conn, batch) in writes.batches() {
            batches.push((conn, batch, state.producers.begin_lookup(batch.producer)));
        }
        state.keys.warm(batches.iter().map(|(_, batch, _)| Records(batch.records)));
        batches.iter_mut().for_each(|(.., lookup)| state.producers.go_on_with(lookup));
        if let Some(slots) = spec.hash.slots() {
            state.slots.warm(slots, batches.iter().map(|(_, batch, _)| batch.decoded()));
        }
        let mut acks = WriteAcks::with_capacity(spec.id, batches.len());
        let mut refusals = WriteAcks::with_capacity(spec.id, 0);
        for (conn, batch, lookup) in &batches {
            let added = if batch.numbering.is_for_a_slot() {
                self.add_for_slot(draft, batch, (spec, state), around)
            } else if let Some(record) = batch.packed_records().sole() {
                self.add_native(draft, (batch, record, *lookup), (spec, state), around)
            } else {
                self.add_native(draft, (batch, batch.packed_records(), *lookup), (spec, state), around)
            };
            match added {
                Ok(status) => acks.push(*conn, batch.tag, status),
                Err(status) if is_final(&status, batch) => {
                    self.stamper.needs_confirmation = true;
                    acks.push(*conn, batch.tag, status);
                }
                Err(status) => refusals.push(*conn, batch.tag, status),
            }
        }
        draft.acks.extend((!acks.is_empty()).then_some((caller, acks)));
        (!refusals.is_empty()).then_some(refusals)
    }

    /// Gives the status that a slot's batch will have once the draft has committed, or else its refusal.
    #[inline(never)]
    fn add_for_slot<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        encoded: &EncodedBatch<'a>,
        partition: (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> Result<AckStatus, AckStatus> {
        let batch = &encoded.decoded();
        let placement = self.judge_for_slot(draft, (encoded, batch), partition, around)?;
        self.stamper.needs_confirmation |= is_final(&placement.status, encoded);
        Ok(self.append_to_slot(draft, batch, placement, partition, around))
    }

    /// The same for a native batch.
    #[inline(always)]
    fn add_native<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        (batch, records, lookup): (&EncodedBatch<'a>, impl Walk<'a>, Lookup),
        partition: (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> Result<AckStatus, AckStatus> {
        let session = self.judge_native(draft, (batch, records.clone(), lookup), partition, around)?;
        Ok(self.append_native(draft, (batch, records), session, partition, around))
    }

    /// Appends the records of a native batch from its session's next number on, and gives its ack.
    #[inline(always)]
    fn append_native<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        (batch, records): (&EncodedBatch<'a>, impl Walk<'a>),
        Session { expected_seq, row }: Session,
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> AckStatus {
        let producer = batch.producer;
        let (first_offset, mut next_seq, mut skipped) = (draft.block.next_offset(), expected_seq, Vec::new());
        let mut following_seq = batch.first_seq;
        // What is not inlined is lent a copy, so that the record itself need not be in memory.
        let walked = records.try_each(
            (),
            #[inline(always)]
            |record, sent_bytes| {
                let seq = following_seq;
                following_seq += 1;
                if seq < expected_seq {
                    marks::reached("repeated record skipped");
                    return Ok(());
                }
                next_seq = next_seq.max(seq + 1);
                if let Some(receipt) = record.slot_offset {
                    let stored = self.push_once(
                        draft,
                        (&{ record }, sent_bytes),
                        (producer, receipt),
                        (spec, state),
                        around,
                    );
                    skipped.extend(stored.err().map(|skip| (seq, skip)));
                } else if record.filler {
                    marks::reached("filler took a number");
                    skipped.push((seq, Skip::Filler));
                } else if let Some(key_seq) = record.key_seq {
                    let skip = self.push_native_reading(
                        draft,
                        (&{ record }, key_seq, sent_bytes),
                        (spec, state),
                        around,
                    );
                    skipped.extend(skip.map(|skip| (seq, skip)));
                } else {
                    self.push(draft, (&record, sent_bytes), (spec, state), around);
                }
                Ok(())
            },
        );
        walked.expect("its records have been checked");
        let unsaved = self.unsaved.get_or_insert_with(|| state.producers.unsaved.clone());
        let answered_below = batch.expected_seq(0);
        let earlier = unsaved.skips(producer, answered_below);
        if next_seq > expected_seq {
            draft
                .unsaved
                .extend(unsaved.change(producer, answered_below, &skipped).inspect(|it| unsaved.apply(it)));
            self.ahead.set(self.drafts, producer, next_seq);
            draft.advances.push(producer, row, next_seq);
        }
        if !earlier.is_empty() {
            skipped.splice(..0, earlier);
        }
        AckStatus::Committed { first_seq: expected_seq, next_seq, first_offset, skipped }
    }

    /// Appends a record that says itself what it has to do with any transaction.
    #[inline(always)]
    fn push<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        (record, sent_bytes): (&PackedRecord<'a>, usize),
        partition: (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) {
        self.push_as(draft, (record, sent_bytes, record.transaction), partition, around);
    }

    /// Appends a record with this part in a transaction. In a topic, whoever wrote it, it gets its slot's next offset.
    #[inline(always)]
    fn push_as<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        (record, sent_bytes, part): (&PackedRecord<'a>, usize, Option<TransactionPart>),
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) {
        let (offset, saved_at) = (draft.block.next_record(), draft.saved_at);
        let saved = SavedOf { offset, saved_at, record: PackedRecord { slot_offset: None, ..*record } };
        match spec.hash.slots() {
            None => draft.block.push_without_slots(&saved).expect(FITS),
            Some(slots) => self.push_stamped(draft, (saved, part), (spec.id, slots, state)),
        }
        draft.sent_bytes += sent_bytes;
        self.load.add(record.hash, sent_bytes, around.random);
    }

    #[inline(never)]
    fn push_stamped<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        (mut saved, part): (SavedPackedRecord<'a>, Option<TransactionPart>),
        (partition, slots, state): (PartitionId, Slots, &State),
    ) {
        let record = &saved.record;
        let slot = slots.of_hash(record.hash);
        let slot_offset = self.stamper.stamp(slot, &state.slots);
        // To a consumer a kept reading is a placeholder: it may begin a void, and ends none.
        let part = if record.numbering.is_kept { Record::placeholder(slots, slot).transaction } else { part };
        self.tails.on_stored((slots, slot), (slot_offset, part), &state.slots);
        self.tail.on_stored(partition, (saved.offset, part), &state.slots);
        if !record.numbering.is_kept {
            self.postdates.on_stored(slot, &saved);
        }
        saved.record.slot_offset = Some(slot_offset);
        draft.block.push(&saved).expect(FITS);
    }
}

/// Whether a refusal rests on the tables, and goes on to an application or to a Kafka client. The tables of a leader that has been
/// deposed lack what is saved, and any leader's have what may never be. So it waits for those entries, and for a majority to confirm the leader.
fn is_final(status: &AckStatus, batch: &EncodedBatch<'_>) -> bool {
    match status {
        AckStatus::NotInTransaction
        | AckStatus::StaleEpoch
        | AckStatus::Behind
        | AckStatus::Contested
        | AckStatus::MayBeStored
        | AckStatus::Misnumbered { .. }
        | AckStatus::Unclaimed
        | AckStatus::KeysRefused(..) => true,
        // A native producer only waits.
        AckStatus::NoRoomForProducer => batch.numbering.is_for_a_slot(),
        _ => false,
    }
}
