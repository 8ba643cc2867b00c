//! The leader's write path: many producers' batches in, one log entry out, acks once it commits.
//!
//! Each session's numbers are appended once and in order. That is decided here, against the committed
//! state plus this leader's own entries, and it holds because a log commits as a prefix: if an entry
//! commits, so has everything that it was judged against.

mod notices;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use smallvec::SmallVec;
use tidelog_block::{Block, Sampling};
use tidelog_consensus::{Group, Surroundings};
use tidelog_protocol::wire::{AckStatus, Batch, Caller, LeaderTime, Skip, WriteAcks, Writers, Writes};
use tidelog_protocol::work::Task;
use tidelog_protocol::{
    FastMap, Instant, LogPosition, Offset, ProducerId, RangeMap, Record, Records, SavedRecord, Timestamp,
    Version, codec, marks,
};

use crate::Outlook;
use crate::keys::{KeysAhead, Span};
use crate::packing::{OwnedDraft, Packed};
use crate::places::LOOKUPS_AT_ONCE;
use crate::producers::Advances;
use crate::receipts;
use crate::slots::{Drafting, Stamper};
use crate::state::{Command, Phase, State};
use crate::{Effect, Load, PartitionRequest, Spec, Tuning};

/// A producer chooses where its numbers start, and they must not wrap.
const MAX_SEQ: u64 = u64::MAX / 2;

/// Of receipts or producers with records in flight.
const USUAL_ROWS_AHEAD: usize = 1024;

/// A draft's room for records is reckoned by these.
const USUAL_RECORD_BYTES: usize = 192;
const MAX_LIKELY_RECORDS: usize = 2048;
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
    /// The next number of each producer that has entries in flight, and the last draft that it is in.
    ahead: FastMap<ProducerId, (u64, u64)>,
    /// How many drafts have been proposed.
    drafts: u64,
    keys_ahead: KeysAhead,
    /// The rows of the records in flight that came with a receipt.
    receipts_ahead: FastMap<u64, receipts::Row>,
    /// The calls that a retry in flight is the first to store, and the offset of its first record.
    retried_ahead: BTreeMap<receipts::Call, Offset>,
    /// The last number of each producer that was refused for want of memory, or may have been by an earlier leader.
    last_refusals: FastMap<ProducerId, u64>,
    /// For each row that earlier leaders made, whether its producer has yet to send this one a batch.
    unmet: Vec<bool>,
    pub stamper: Stamper,
    /// One past the last record in flight.
    next_offset: Offset,
    in_flight: VecDeque<InFlight>,
    /// The drafts after those, while their blocks are packed. Nothing may be proposed or applied until they are in the log.
    finished: Vec<Finished>,
    pub load: Load,
    sampling: Sampling,
    writes_flat_blocks: bool,
}

/// The acks that wait for an entry.
struct InFlight {
    index: u64,
    draft: u64,
    since: Instant,
    /// Until it is applied. It has its frames as they were before compression, so the leader unpacks nothing.
    block: Option<Box<Block>>,
    acks: Vec<(Caller, WriteAcks)>,
}

/// A draft that has yet to be proposed.
struct Finished {
    /// There is none if it holds only repeats.
    command: Option<Vec<u8>>,
    block: Option<Task<Packed>>,
    entry: InFlight,
}

/// An entry in the making. Its values stay in the requests until it is packed.
pub(crate) struct Draft<'a> {
    term_start: LeaderTime,
    block: tidelog_block::Draft<'a>,
    sent_bytes: usize,
    likely_records: usize,
    advances: Advances,
    refuses_new_keys: bool,
    room_for_producers: usize,
    may_forget_keys: bool,
    lossy_hashes: Option<RangeMap<bool>>,
    forgotten_writers: Writers,
    is_unread: bool,
    awaits_migration: bool,
    epoch: u64,
    /// Written rows.
    receipts: Vec<u8>,
    acks: Vec<(Caller, WriteAcks)>,
}

impl Draft<'_> {
    /// How many requests have acks that wait for it.
    pub fn requests(&self) -> usize {
        self.acks.len()
    }

    /// Grants `credit` with the acks of the requests that were added after the first `requests`.
    pub fn grant(&mut self, requests: usize, credit: tidelog_protocol::wire::Credit) {
        self.acks[requests..].iter_mut().for_each(|(_, acks)| acks.credit = credit);
    }

    fn drafting<'a>(
        &self,
        number: u64,
        numbers_of: &'a dyn Fn(&[u8]) -> Option<Span>,
        around: &Surroundings<'_>,
    ) -> Drafting<'a> {
        Drafting {
            number,
            numbers_of,
            may_forget_keys: self.may_forget_keys,
            refuses_new_rows: self.refuses_new_keys,
            has_safeguards: around.store.version() >= Version::SAFEGUARDS,
            forgotten_writers: self.forgotten_writers,
            is_unread: self.is_unread,
            epoch: self.epoch,
            wall: around.now.wall,
            time: LeaderTime { micros: around.now.instant.0, ..self.term_start },
        }
    }
}

/// Whether it tells a slot what a read of its topic has found.
fn is_of_a_read(batch: &Batch<'_>) -> bool {
    use tidelog_protocol::wire::ClaimStep::{Leave, Recall, Reclaim};
    use tidelog_protocol::wire::{SlotCall, SlotTask};
    let Some(SlotTask::Call(_, call)) = batch.slot.map(|it| it.task) else { return false };
    matches!(call, SlotCall::Claim(Leave | Recall | Reclaim) | SlotCall::NoteEnd(_) | SlotCall::Revoke(_))
}

impl Appender {
    pub fn new(partition: tidelog_protocol::PartitionId, term: u64, tuning: &Tuning) -> Self {
        Self {
            term_start: LeaderTime { partition, term, micros: 0 },
            writes_flat_blocks: tuning.writes_flat_blocks,
            ..Self::default()
        }
    }

    /// Begins an entry with room for `bytes` of records.
    pub fn draft<'a>(
        &mut self,
        (spec, state): (&Spec, &State),
        bytes: usize,
        outlook: &Outlook<'_>,
        saved_at: Timestamp,
    ) -> Draft<'a> {
        assert!(state.phase == Phase::Open, "only an open partition takes records");
        self.next_offset = self.next_offset.max(state.next_offset);
        if self.drafts == 0 {
            self.unmet = vec![true; state.producers.len()];
        }
        if self.unacknowledged() == 0 {
            assert_eq!(self.next_offset, state.next_offset, "offsets are taken only by entries in flight");
            assert!(self.ahead.is_empty() && self.keys_ahead.is_empty(), "only entries in flight are ahead");
        }
        let mut block = tidelog_block::Draft::new(self.next_offset, saved_at, spec.hash.slots());
        let likely_records = (bytes / USUAL_RECORD_BYTES).min(MAX_LIKELY_RECORDS);
        block.reserve(likely_records);
        Draft {
            term_start: self.term_start,
            block,
            sent_bytes: 0,
            likely_records,
            advances: Advances::with_capacity(likely_records.min(state.producers.len())),
            refuses_new_keys: outlook.refuses_new_keys,
            room_for_producers: outlook.room_for_producers.unwrap_or(usize::MAX),
            // The map may be older than the table.
            may_forget_keys: outlook.key_expiry.is_some()
                || outlook.had_key_expiry
                || state.keys.has_been_swept(),
            lossy_hashes: outlook.lossy_hashes.cloned(),
            forgotten_writers: outlook.forgotten_writers,
            is_unread: outlook.is_unread,
            awaits_migration: outlook.awaits_migration,
            epoch: outlook.epoch,
            receipts: Vec::new(),
            acks: Vec::new(),
        }
    }

    /// Adds whatever is new in `writes` to the draft. Any refusals are returned, as they need not wait.
    pub fn add<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        (caller, writes): (Caller, &'a Writes),
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> Option<WriteAcks> {
        tidelog_protocol::warm(&writes.encoded);
        let batches = SmallVec::<[_; LOOKUPS_AT_ONCE]>::from_iter(writes.iter());
        state.producers.warm(batches.iter().map(|(_, batch)| batch.producer));
        let records = batches.iter().flat_map(|(_, batch)| Records(batch.records).flatten());
        state.keys.warm(records.filter_map(|(record, _)| record.key_seq.and(Some(record.key))));
        let mut acks = WriteAcks::with_capacity(spec.id, batches.len());
        let mut refusals = WriteAcks::with_capacity(spec.id, 0);
        for (conn, batch) in &batches {
            match self.add_batch(draft, batch, (spec, state), around) {
                Ok(status) => acks.push(*conn, batch.tag, status),
                Err(status) => refusals.push(*conn, batch.tag, status),
            }
        }
        draft.acks.extend((!acks.is_empty()).then_some((caller, acks)));
        (!refusals.is_empty()).then_some(refusals)
    }

    /// Gives the status that the batch will have once the draft has committed, or else its refusal.
    fn add_batch<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        batch: &Batch<'a>,
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> Result<AckStatus, AckStatus> {
        // Its sender knows this id from a history that the cluster has lost.
        if batch.stream != spec.stream {
            return Err(AckStatus::Invalid("the partition is of another stream".into()));
        }
        if draft.awaits_migration && !is_of_a_read(batch) {
            marks::reached("a write waited for its topic's old keys");
            return Err(AckStatus::Busy);
        }
        if draft.sent_bytes + batch.records.len() > MAX_SENT_BYTES {
            return Err(AckStatus::Busy);
        }
        if batch.slot.is_some() {
            return self.add_slot_batch(draft, batch, (spec, state), around);
        }
        let (producer, row) = (batch.producer, state.producers.get(batch.producer));
        let known = self.ahead.get(&producer).map(|(next_seq, _)| *next_seq).or(row.map(|row| row.next_seq));
        let expected_seq = batch.expected_seq(known.unwrap_or(0));
        if batch.first_seq > expected_seq {
            marks::reached("batch came out of order");
            return Err(AckStatus::OutOfOrder { expected_seq });
        }
        if batch.first_seq > MAX_SEQ {
            return Err(AckStatus::Invalid("a batch's numbers are too high".into()));
        }
        check(batch, spec).map_err(|why| AckStatus::Invalid(why.into()))?;
        if known.is_none() && state.producers.would_outgrow(self.ahead.len(), draft.room_for_producers) {
            marks::reached("new producer waited for a roll");
            return Err(AckStatus::Busy);
        }
        if let Some(slots) = spec.hash.slots() {
            let numbers_of = |key: &[u8]| self.keys_ahead.get(key, &state.keys);
            let drafting = draft.drafting(self.drafts, &numbers_of, around);
            self.stamper.claims.admit_native(batch, (slots, &state.slots), drafting)?;
        }

        let (first_offset, mut next_seq, mut skipped) = (draft.block.next_offset(), expected_seq, Vec::new());
        let is_unmet = row.and_then(|row| self.unmet.get_mut(row.place as usize)).is_some_and(std::mem::take);
        if is_unmet && batch.expected_seq(0) < expected_seq {
            self.last_refusals.insert(producer, expected_seq - 1);
        }
        let is_unheard = |refused: &u64| *refused >= batch.expected_seq(0);
        let is_of_new_key = |(record, _): (Record<'_>, _)| {
            record.key_seq.is_some() && self.keys_ahead.get(record.key, &state.keys).is_none()
        };
        if !draft.refuses_new_keys
            && self.last_refusals.get(&producer).is_some_and(is_unheard)
            && Records(batch.records).flatten().any(is_of_new_key)
        {
            // One of its records might be stored as its key's first, ahead of the one that was refused. So it only
            // gets the ack of what came before, and is sent again.
            marks::reached("batch was sent before its producer heard of a refused key");
            return Ok(AckStatus::Committed { first_seq: expected_seq, next_seq, first_offset, skipped });
        }
        for (seq, (record, encoded)) in (batch.first_seq..).zip(Records(batch.records).flatten()) {
            if seq < expected_seq {
                marks::reached("repeated record skipped");
                continue;
            }
            next_seq = next_seq.max(seq + 1);
            if let Some(receipt) = record.slot_offset {
                let stored = self.push_once(draft, (&record, encoded.len(), receipt), (spec, state), around);
                skipped.extend(stored.err().map(|skip| (seq, skip)));
            } else if record.filler {
                marks::reached("filler took a number");
                skipped.push((seq, Skip::Filler));
            } else if let Some(key_seq) = record.key_seq
                && let Err(skip) = self.admit((&record, key_seq), batch.follows_holes, draft, state)
            {
                marks::reached("key table turned a record away");
                if skip == Skip::NoRoomForKey && !batch.follows_holes {
                    self.last_refusals.insert(producer, seq);
                }
                skipped.push((seq, skip));
            } else {
                self.push(draft, (&record, encoded.len()), (spec, state), around);
            }
        }
        if next_seq > expected_seq {
            self.ahead.insert(producer, (next_seq, self.drafts));
            draft.advances.push(producer, row, next_seq);
        }
        Ok(AckStatus::Committed { first_seq: expected_seq, next_seq, first_offset, skipped })
    }

    /// As [`add_batch`](Self::add_batch), for a batch that goes by Kafka's rules.
    #[inline(never)]
    fn add_slot_batch<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        batch: &Batch<'a>,
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> Result<AckStatus, AckStatus> {
        check(batch, spec).map_err(|why| AckStatus::Invalid(why.into()))?;
        let numbers_of = |key: &[u8]| self.keys_ahead.get(key, &state.keys);
        let drafting = draft.drafting(self.drafts, &numbers_of, around);
        let placement = self.stamper.place(batch, (spec, &state.slots), drafting)?;
        if placement.is_new && placement.batch.span > 0 {
            let mut records = Records(batch.records).flatten().skip(placement.left_out as usize).peekable();
            let is_a_repeat = |(record, _): &(Record<'_>, _)| {
                record.key_seq.is_some_and(|key_seq| Span::admit(numbers_of(record.key), key_seq).is_err())
            };
            let mut placed = placement.batch;
            if self.stamper.may_begin_slot(placed.slot, &state.slots)
                && let Some((_, encoded)) = records.next_if(is_a_repeat)
            {
                marks::reached("a repeat began its slot, and left a placeholder");
                let placeholder = Record::placeholder(spec.hash.slots().expect("it is a topic"), placed.slot);
                self.push(draft, (&placeholder, encoded.len()), (spec, state), around);
                placed = placement.after_its_first();
            }
            if placed.span > 0 {
                let offset = draft.block.next_offset();
                draft.block.begin_batch(tidelog_block::Batch { offset, ..placed }).expect(FITS);
            }
            for (record, encoded) in records {
                if let Some(key_seq) = record.key_seq {
                    // The stamper has refused any batch with a number that is neither a repeat nor the next.
                    let Ok(span) = Span::admit(self.keys_ahead.get(record.key, &state.keys), key_seq) else {
                        marks::reached("a repeated key_seq left a hole");
                        self.stamper.stamp(placement.batch.slot, &state.slots);
                        draft.block.skip_to(draft.block.next_record() + 1);
                        draft.sent_bytes += encoded.len();
                        continue;
                    };
                    self.keys_ahead.set((self.drafts, draft.likely_records), record.key, span);
                }
                self.push(draft, (&record, encoded.len()), (spec, state), around);
            }
        }
        Ok(placement.status)
    }

    /// Appends a record. In a topic, whoever wrote it, it gets its slot's next offset.
    #[inline(always)]
    fn push<'a>(
        &mut self,
        draft: &mut Draft<'a>,
        (record, sent_bytes): (&Record<'a>, usize),
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) {
        let slot = spec.hash.slots().map(|slots| slots.of_hash(record.hash));
        let slot_offset = slot.map(|slot| self.stamper.stamp(slot, &state.slots));
        let (offset, saved_at) = (draft.block.next_record(), around.now.wall);
        draft
            .block
            .push(&SavedRecord { offset, saved_at, record: Record { slot_offset, ..*record } })
            .expect(FITS);
        draft.sent_bytes += sent_bytes;
        self.load.add(record.hash, sent_bytes, around.random);
    }

    /// Appends a record that came with a receipt, unless another attempt has, or may have. A filler only asks where that is.
    #[inline(never)]
    fn push_once<'a>(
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
        let may_be_forgotten = (is_retry || was_retried) && calls.may_have_lost_a_row(call);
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

    /// Judges a `key_seq` that would be the draft's next record.
    fn admit(
        &mut self,
        (&Record { hash, key, may_be_stored, .. }, key_seq): (&Record<'_>, u64),
        follows_hole: bool,
        draft: &mut Draft<'_>,
        state: &State,
    ) -> Result<(), Skip> {
        let known = self.keys_ahead.get(key, &state.keys);
        let status = Span::admit(known, key_seq);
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
        Ok(())
    }

    /// Has `make` draft an entry of these requests, which have waited `since` then, and begins to pack its block.
    /// Follow this with [`propose`](Self::propose).
    pub fn finish(
        &mut self,
        (requests, since): (Vec<PartitionRequest>, Instant),
        state: &State,
        make: impl for<'a> FnOnce(&mut Self, &'a [PartitionRequest]) -> Draft<'a>,
    ) {
        let mut rest = None;
        let draft = OwnedDraft::new(requests, |requests| {
            let Draft { block, sent_bytes, advances, receipts, acks, .. } = make(self, requests);
            rest = Some((block.next_offset(), sent_bytes, advances, receipts, acks));
            block
        });
        let (next_offset, sent_bytes, advances, receipts, acks) = rest.expect("it has just been made");
        let has_records = next_offset > std::mem::replace(&mut self.next_offset, next_offset);
        let block = has_records.then(|| draft.pack(sent_bytes, self.sampling, self.writes_flat_blocks));
        let (slots, checks) = self.stamper.finish_draft(&state.slots);
        let command = (has_records || !advances.is_empty() || !checks.is_empty()).then(|| {
            let slots = (!slots.is_empty() || !checks.is_empty()).then_some((slots, checks));
            let mut command = Vec::with_capacity(advances.usual_bytes() + receipts.len());
            codec::encode_into(
                &Command::AppendBlock { advances, slots, receipts: receipts.into() },
                &mut command,
            );
            command
        });
        let entry = InFlight { index: 0, draft: self.drafts, since, block: None, acks };
        self.finished.push(Finished { command, block, entry });
        self.drafts += 1;
    }

    /// How many entries the next [`propose`](Self::propose) will add to the log.
    pub fn unproposed(&self) -> u64 {
        self.finished.iter().filter(|it| it.command.is_some()).count() as u64
    }

    /// Puts the finished drafts in the log. If one holds only repeats, its acks wait for the originals.
    pub fn propose(&mut self, group: &mut Group) {
        for Finished { command, block, entry } in self.finished.drain(..) {
            let (block, sampling) = block.map(Task::join).unzip();
            self.sampling = sampling.unwrap_or(self.sampling);
            let index = if let Some(command) = command {
                group.propose(&command, block.as_ref().map_or_else(Bytes::new, |block| block.bytes().clone()))
            } else {
                // A repeat is answered only when the original has committed.
                self.in_flight.back().map_or(0, |last| last.index)
            };
            assert!(
                self.in_flight.back().is_none_or(|last| last.index <= index),
                "acks wait in the log's order"
            );
            self.in_flight.push_back(InFlight { index, block, ..entry });
        }
    }

    /// The block of the committed entry at `position`, if this leader made it.
    pub fn take_block(&mut self, position: LogPosition) -> Option<Box<Block>> {
        let entry = self.in_flight.iter_mut().find(|entry| entry.index == position.index)?;
        entry.block.take().filter(|_| position.term == self.term_start.term)
    }

    /// The memory that the blocks in flight hold beside their stored bytes.
    pub fn unpacked_bytes(&self) -> usize {
        self.in_flight.iter().flat_map(|entry| &entry.block).map(|block| block.unpacked_bytes()).sum()
    }

    /// How many drafts have acks that wait.
    pub fn unacknowledged(&self) -> usize {
        self.in_flight.len() + self.finished.len()
    }

    /// Sends the acks of the entries up to `applied`.
    pub fn acknowledge(&mut self, now: Instant, applied: u64, state: &State, effects: &mut Vec<Effect>) {
        assert!(self.finished.is_empty(), "what is ahead is forgotten only by the entries in flight");
        while let Some(entry) = self.in_flight.pop_front_if(|entry| entry.index <= applied) {
            self.keys_ahead.on_applied(entry.draft);
            self.receipts_ahead.retain(|_, row| row.offset >= state.next_offset);
            self.retried_ahead.retain(|_, offset| *offset >= state.next_offset);
            effects.extend((!entry.acks.is_empty()).then(|| Effect::Waited(now - entry.since)));
            match self.in_flight.is_empty() {
                // This reads none of its rows, which have left the cache by now.
                true => self.ahead.clear(),
                false => self.ahead.retain(|_, (_, draft)| *draft > entry.draft),
            }
            self.stamper.on_applied(entry.draft);
            effects.extend(entry.acks.into_iter().map(|(caller, acks)| Effect::Answer(caller, acks.into())));
            // Nothing weighs these, so they must not stay as large as the largest batch has made them.
            self.receipts_ahead.shrink_to(USUAL_ROWS_AHEAD.max(4 * self.receipts_ahead.len()));
            self.ahead.shrink_to(USUAL_ROWS_AHEAD.max(4 * self.ahead.len()));
        }
    }

    /// The term is over. What was in flight may or may not commit, and its producers must ask.
    pub fn abandon(self, effects: &mut Vec<Effect>) {
        for (caller, acks) in self.in_flight.into_iter().flat_map(|entry| entry.acks) {
            marks::reached("write left unsettled by a deposed leader");
            effects.push(Effect::Answer(caller, acks.with_status(&AckStatus::Unavailable).into()));
        }
    }
}

/// Producers hash their own keys, and a wrong hash would put one key's records in two partitions.
fn check(batch: &Batch<'_>, spec: &Spec) -> Result<(), &'static str> {
    for record in Records(batch.records) {
        let (record, _) = record.map_err(|_| "a record is malformed or too large")?;
        if record.filler {
            continue;
        }
        if !record.explicit_hash && record.hash != spec.hash.hash(record.key) {
            return Err("a record's hash is not the hash of its key");
        }
        // Anywhere else, that field has a receipt.
        if record.slot_offset.is_some() && (batch.slot.is_some() || record.key_seq.is_some()) {
            return Err("only the leader gives a record its slot offset");
        }
        if record.transaction.is_some() {
            return Err("only the leader gives a record its transaction");
        }
        if record.explicit_hash && record.key_seq.is_some() {
            return Err("a record with an explicit hash cannot have a key_seq");
        }
        if !spec.range.contains(record.hash) {
            return Err("a record's hash is outside the partition's range");
        }
    }
    Ok(())
}

#[test]
fn a_large_batchs_receipts_take_no_memory_once_it_is_applied() {
    let mut appender = Appender::default();
    let row = |offset| receipts::Row {
        receipt: offset,
        check: 0,
        partition: tidelog_protocol::PartitionId(1),
        offset,
    };
    appender.receipts_ahead.extend((0..100_000).map(|it| (it, row(it))));
    appender.in_flight.push_back(InFlight {
        index: 1,
        draft: 0,
        since: Instant(0),
        block: None,
        acks: Vec::new(),
    });
    let mut state = State::default();
    state.next_offset = 100_000;
    appender.acknowledge(Instant(0), 1, &state, &mut Vec::new());
    assert!(appender.receipts_ahead.capacity() <= 2 * USUAL_ROWS_AHEAD);
}
