//! Records that have no outcome yet, and the memory that they may take.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::wire::{BatchRecords, Cut, Cutters};
use tidelog_protocol::{HashFunction, Instant, KeyHash, Numbering, Record};

use super::ProducerHandle;
use super::lots::{Encoded, Lots};
use crate::machine::unsaved::{KeyId, Unsaved};
use crate::{Outcome, Reason, Receipt, Write};

/// What a record costs beyond its key and value: its bookkeeping, and often a queue of its own.
const OVERHEAD_BYTES: usize = 128;
/// The most that encoding adds to a key and a value.
const ENCODING_BYTES: usize = 40;

/// Lots may hold this much beyond what their records count for, or else a quarter of the limit.
const LEAST_SLACK_BYTES: usize = 64 << 10;

/// A record that the producer is responsible for. It is moved several times, which above 128 bytes takes a call each.
#[derive(Debug)]
pub(super) struct Pending<T> {
    /// `None` once it has been answered, after which it lives on only as a filler.
    token: Option<T>,
    pub encoded: Encoded,
    /// Its value is a row.
    cut: Option<Cut>,
    pub owner: ProducerHandle,
    /// The order of submission.
    pub serial: u64,
    pub hash: KeyHash,
    pub deadline: Instant,
    grace_seconds: u16,
    /// What it counts for against the buffer and the window.
    pub weight: usize,
    pub has_key_seq: bool,
    pub flags_stray: bool,
    /// It has a `key_seq` and names no predecessor, and then this is its [`KeyId::hash`].
    is_silent: bool,
    silent_hash: u64,
    /// It has a `key_seq`, and an earlier attempt got a status that we never heard.
    may_be_stored: bool,
    /// That attempt was in a partition which has expired, or has been lost.
    pub was_forgotten: bool,
    /// It was sent to an earlier stream of the name, and may have been read there.
    pub was_in_a_deleted_stream: bool,
}

impl<T> Pending<T> {
    /// Its encoding, or a filler's if it has been given up.
    pub fn encoded(&self) -> &[u8] {
        self.encoded.bytes()
    }

    /// Adds it to a batch.
    pub fn load_into(&self, batch: &mut BatchRecords<'_>) {
        batch.push(self.encoded(), self.cut.as_ref());
    }

    /// Its value may be a row.
    pub fn record(&self) -> Record<'_> {
        Record::take(&mut self.encoded()).expect("we encoded it, within the limits").0
    }

    pub fn is_answered(&self) -> bool {
        self.token.is_none()
    }

    /// Its hash was chosen for one stream's partitions, or it is known there by its receipt or by an earlier attempt.
    pub fn is_for_one_stream(&self) -> bool {
        let record = self.record();
        !self.is_answered() && (record.explicit_hash || record.slot_offset.is_some() || self.may_be_stored)
    }

    /// Call this once its stream's hash function is known, and before it is placed. `open` is the lot that is being filled.
    pub fn set_hash(&mut self, function: HashFunction, open: &mut [u8]) {
        let encoded = self.encoded.bytes_mut(open);
        let (record, _) = Record::take(&mut &*encoded).expect("we encoded it, within the limits");
        if !record.explicit_hash {
            self.hash = function.hash(record.key);
            Record::set_hash(encoded, self.hash);
        }
    }

    pub fn on_sent(&mut self) {
        if self.grace_seconds > 0 {
            self.deadline =
                self.deadline + Duration::from_secs(std::mem::take(&mut self.grace_seconds).into());
        }
    }

    /// Its status is lost. If it is sent again, the partition must know that it may have been stored.
    pub fn lose_status(&mut self) {
        let mut encoded = Vec::with_capacity(self.encoded().len());
        Record { may_be_stored: true, ..self.record() }.encode_into(&mut encoded);
        (self.may_be_stored, self.encoded) = (true, Encoded::Own(encoded.into()));
    }

    /// It keeps its hash, because the original may yet be stored and its key must wait for that.
    pub fn become_filler(&mut self) {
        let mut encoded = Vec::new();
        Record::FILLER.encode_into(&mut encoded);
        (self.encoded, self.cut) = (Encoded::Own(encoded.into()), None);
    }
}

/// Where records enter the pool and outcomes leave it. Both count against one limit.
#[derive(Debug)]
pub(super) struct Buffer<T> {
    limit_bytes: usize,
    pending_bytes: usize,
    next_serial: u64,
    outcomes: VecDeque<(T, Outcome)>,
    pub lots: Lots,
    /// Values are cut as they are submitted: then they are in the cache, and no send is waiting for them.
    cutters: Cutters,
    pub unsaved: Unsaved,
}

impl<T> Buffer<T> {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            limit_bytes,
            pending_bytes: 0,
            next_serial: 0,
            outcomes: VecDeque::new(),
            lots: Lots::default(),
            cutters: Cutters::default(),
            unsaved: Unsaved::beside(limit_bytes),
        }
    }

    pub fn last_serial(&self) -> u64 {
        self.next_serial
    }

    pub fn is_full(&self) -> bool {
        self.pending_bytes + self.outcomes.len() * size_of::<(T, Outcome)>() >= self.limit_bytes.max(1)
    }

    /// Whether a few records are keeping too much memory from being freed.
    pub fn are_lots_sparse(&self) -> bool {
        self.lots.held_bytes() > self.pending_bytes + LEAST_SLACK_BYTES.max(self.limit_bytes / 4)
    }

    pub fn has_outcomes(&self) -> bool {
        !self.outcomes.is_empty()
    }

    pub fn all_answered(&self) -> bool {
        self.pending_bytes == 0
    }

    pub fn admit(&mut self, now: Instant, owner: ProducerHandle, token: T, write: Write<'_>) -> Pending<T> {
        let Write {
            key, value, headers, key_seq, hash, deadline, grace_seconds, receipt, flags_stray, ..
        } = write;
        let (numbering, silent_key) = self.number(owner, &write);
        let (explicit_hash, hash) = (hash.is_some(), hash.unwrap_or(KeyHash(0)));
        let bytes = key.len() + value.len() + headers.encoded().len();
        let (slot_offset, filler, may_be_stored) = match receipt.filter(|_| key_seq.is_none()) {
            Some(Receipt::Keep(receipt) | Receipt::MissingBelow(receipt)) => (Some(receipt), false, false),
            Some(Receipt::Retry(receipt)) => (Some(receipt), false, true),
            Some(Receipt::Find(receipt)) => (Some(receipt), true, false),
            None => (None, false, false),
        };
        let record = Record {
            headers,
            key_seq,
            jumps: write.may_jump,
            numbering,
            explicit_hash,
            slot_offset,
            filler,
            may_be_stored,
            null_value: write.null_value && value.is_empty(),
            ..Record::new(hash, key, value)
        };
        let encode = |lot: &mut _| self.cutters.encode(owner.stream(), &record, lot);
        let (encoded, cut) = self.lots.add(ENCODING_BYTES + bytes, encode);
        let weight = OVERHEAD_BYTES + bytes;
        self.pending_bytes += weight;
        self.next_serial += 1;
        Pending {
            token: Some(token),
            encoded,
            cut,
            owner,
            serial: self.next_serial,
            hash,
            deadline: deadline.map_or(Instant::NEVER, |deadline| now + deadline),
            grace_seconds,
            weight,
            has_key_seq: key_seq.is_some(),
            flags_stray,
            is_silent: silent_key.is_some(),
            silent_hash: silent_key.map_or(0, KeyId::hash),
            may_be_stored: false,
            was_forgotten: false,
            was_in_a_deleted_stream: false,
        }
    }

    #[inline]
    fn number(&mut self, owner: ProducerHandle, write: &Write<'_>) -> (Numbering, Option<KeyId>) {
        let Some(key_seq) = write.key_seq else { return (Numbering::PLAIN, None) };
        if let Some(predecessor) = write.key_seq_after {
            return (Numbering::named(write.key_seq, predecessor).expect("it has been checked"), None);
        }
        let key = KeyId::new(owner.scope(), write.key);
        let numbering = self.unsaved.on_submitted(key, key_seq);
        // A wait takes it past a gap, but does not make it its key's first.
        let waited = numbering.waited().filter(|_| self.unsaved.is_at_a_gap(key, key_seq));
        let less_one = Numbering::silent(key_seq, key_seq.checked_sub(1), waited);
        (if write.may_be_first { numbering } else { less_one }, Some(key))
    }

    pub fn turn_away(&mut self, (owner, token): (ProducerHandle, T), write: &Write<'_>, reason: Reason) {
        if let Some(key_seq) = write.key_seq {
            self.unsaved.on_failed(KeyId::new(owner.scope(), write.key), key_seq);
        }
        self.outcomes.push_back((token, Outcome::Refused(reason)));
    }

    /// Only a record's first outcome counts.
    pub fn answer(&mut self, record: &mut Pending<T>, outcome: Outcome) {
        let Some(token) = record.token.take() else { return };
        if record.is_silent {
            let key = KeyId::of_hash(record.owner.scope(), record.silent_hash);
            self.unsaved.on_answered(key);
            if !outcome.is_saved() || self.unsaved.has_failures() {
                self.note(key, record.record().key_seq.expect("it is numbered"), &outcome);
            }
        }
        self.pending_bytes -= record.weight;
        self.outcomes.push_back((token, outcome));
    }

    fn note(&mut self, key: KeyId, key_seq: u64, outcome: &Outcome) {
        match outcome {
            Outcome::Saved { .. } | Outcome::Unknown(Reason::Stray { .. } | Reason::Passed) => {
                self.unsaved.on_reached(key, key_seq)
            }
            Outcome::Refused(Reason::OutOfSequence { expected }) => {
                self.unsaved.on_reached(key, expected.saturating_sub(1));
                self.unsaved.on_refused(key, key_seq, *expected);
            }
            Outcome::Refused(Reason::EarlierGivenUp) => self.unsaved.on_refused(key, key_seq, 0),
            _ => self.unsaved.on_failed(key, key_seq),
        }
    }

    /// The record is settled, and its memory can take another.
    pub fn recycle(&mut self, record: Pending<T>) {
        self.lots.release(record.encoded);
        if self.all_answered() {
            self.lots.drop_spares();
        }
    }

    /// Answers "refused" if the record certainly is not stored, and "unknown" otherwise.
    pub fn give_up(&mut self, record: &mut Pending<T>, was_sent: bool, reason: Reason) {
        let is_unknown = was_sent || record.may_be_stored || record.was_in_a_deleted_stream;
        self.answer(record, if is_unknown { Outcome::Unknown(reason) } else { Outcome::Refused(reason) });
    }

    pub fn next_outcome(&mut self) -> Option<(T, Outcome)> {
        self.outcomes.pop_front()
    }
}
