//! Records on their way into one slot, and why they may not get there.

use std::sync::Arc;
use std::time::Duration;

use tidelog_protocol::frame::MAX_REQUEST_BYTES;
use tidelog_protocol::wire::{Caution, Prints, SlotCall};
use tidelog_protocol::{Instant, KeyHash, PackedRecords, PartitionId, Record, Records, Slots};

/// With whatever else is in its frame, a batch must stay under a node's limit.
const MAX_BATCH_BYTES: usize = MAX_REQUEST_BYTES - (512 << 10);

/// Records for one slot of a topic. They are stored together or not at all, and take consecutive slot offsets.
/// One whose key has had its `key_seq` takes its offset too, and consumers find a hole there.
#[derive(Clone, Debug)]
pub struct SlotBatch {
    slots: Slots,
    pub(crate) slot: u32,
    pub(super) count: u32,
    strays: Vec<KeyHash>,
    pub(super) has_unclaimed_keys: bool,
    pub(super) claimed_in: Option<u64>,
    /// What its slot is asked, if it is not to be stored.
    pub(super) call: Option<SlotCall>,
    /// If it is a claim, no older partition's answer counts.
    pub(super) home: PartitionId,
    /// What its slot is not to guess, if it has a sequence.
    pub caution: Caution,
    /// How long it may outstay its timeout while its leader keeps answering, and so is only busy. Only a batch without a
    /// sequence has any, and it shares the longest with the others that wait for its slot.
    pub overtime: Duration,
    /// Who may [keep](crate::SlotWriter::keep) it in its queue beyond all that. Only a batch without a sequence can be kept.
    /// The second number is the keeper's own for this batch. Those rise.
    pub keeper: Option<(u64, u64)>,
    /// The client that a batch without a sequence came from. Soon after that client has gone, the batch can no longer be stored.
    pub sender: Option<Arc<dyn BatchSender>>,
    /// Without them, its writer or its leader works them out.
    pub(super) prints: Option<Prints>,
    /// When it was given to its writer.
    pub(crate) queued_at: Instant,
    pub(crate) encoded: Vec<u8>,
}

/// A gateway's client. Once it has hung up, it sends its unanswered batches elsewhere, and then newer ones.
pub trait BatchSender: std::fmt::Debug + Send + Sync {
    /// Whether it has hung up. The answer must be current even if this process has just been frozen, and never goes back to no.
    fn has_gone(&self) -> bool;

    /// Tells it from the other clients that there are now, so that the writer can count them.
    fn id(&self) -> u64 {
        0
    }
}

/// A record is over the limits, or would take its batch over them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a key is at most 64 KiB (1 KiB with a key_seq), a value with its headers 1 MiB, and a batch 3.5 MiB"
)]
pub struct TooLarge;

/// A record whose predecessor has yet to come, or whose key has gone past its `key_seq`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "key `{}` has key_seq {key_seq} where {expected} is expected, so none of its batch is stored. {}",
    key.escape_ascii(),
    match key_seq < expected {
        true => "Its key has gone past it, so it is kept as a stray: leave it out",
        false => "Send the missing records first, or if they are gone give this one the header key_seq_after=none",
    }
)]
pub struct Misnumbered {
    /// Its place in the batch.
    pub record: u32,
    /// Its key.
    pub key: Vec<u8>,
    /// Its number.
    pub key_seq: u64,
    /// The key's next. If the key has had no record, this is the record's predecessor.
    pub expected: u64,
}

/// Why a batch has no offset.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    /// The slot lacks earlier numbers of its producer. It can be sent again after those.
    #[error("the slot has yet to get this producer's earlier batches")]
    Gap,
    /// The slot has had later numbers of its producer, and does not remember these among the last five batches.
    #[error("the slot has had later batches of this producer, and does not remember this one")]
    Behind,
    /// It is saved, but so many later batches of its producer are too that the slot no longer knows where.
    #[error("the slot has this batch already")]
    AlreadyStored,
    /// The slot has had a later epoch of its producer.
    #[error("the slot has had a later epoch of this producer")]
    StaleEpoch,
    /// It is transactional, and its slot has no open transaction of its producer.
    #[error("the slot is not part of an open transaction of this producer")]
    NotInTransaction,
    /// None of it is stored, because of one record's `key_seq`.
    #[error(transparent)]
    Misnumbered(Box<Misnumbered>),
    /// The producer, or a key that has a `key_seq`, is new to the slot, and a node has no memory to remember another. Known ones go on.
    #[error("no room for another producer or key: raise --memory, or add nodes")]
    NoRoom,
    /// The same for a key, whose first record this would be.
    #[error("a node has no room for the new key `{}`, so none of its batch is stored", .0.key.escape_ascii())]
    NoRoomForKey(Box<Misnumbered>),
    /// It [relied on the whole topic](SlotBatch::leave_unclaimed), and native producers have come since. Or it
    /// relied on a partition whose claims may have been lost.
    #[error("its keys must be claimed anew: native producers have come, or a partition has been lost")]
    Unclaimed,
    /// It is not stored, and its [caution](SlotBatch::caution) kept the slot from guessing whether it is new.
    #[error("the slot has a batch with the same numbers or records: send this one again")]
    Contested,
    /// It is stored already, unless its producer has made the same records twice. Or a forced seal or a restore may have
    /// lost it after it was read.
    #[error(
        "these records may have been stored before, by a try that had no answer or before a forced seal or a restore, and are not stored again"
    )]
    MayBeStored,
    /// It had been sent when its writer lost the topic, as by a revocation. So this very try may have stored it.
    #[error("these records were on their way when the topic refused their writer, and may be stored")]
    Abandoned,
    /// It may or may not be stored. With a sequence, it is safe to send again.
    #[error("no answer came in time")]
    TimedOut,
    /// The topic has been deleted, though another may have its name by now.
    #[error("the stream was deleted")]
    StreamDeleted,
    /// The client's credentials do not allow it.
    #[error("{0}")]
    Denied(String),
    /// It makes no sense, and would make none later.
    #[error("{0}")]
    Invalid(String),
}

impl SlotBatch {
    /// An empty batch, unless the topic has no such slot.
    pub fn new(slots: Slots, slot: u32) -> Option<Self> {
        (slot < slots.count()).then(|| Self {
            overtime: Duration::ZERO,
            keeper: None,
            sender: None,
            slots,
            slot,
            count: 0,
            strays: Vec::new(),
            has_unclaimed_keys: false,
            claimed_in: None,
            call: None,
            home: PartitionId(0),
            caution: Caution::default(),
            prints: None,
            queued_at: Instant(0),
            encoded: Vec::new(),
        })
    }

    /// Makes room for records of about this size in all.
    pub fn reserve(&mut self, bytes: usize) {
        self.encoded.reserve(bytes.min(MAX_BATCH_BYTES));
    }

    /// Adds a record's key, value, headers, time and null flags. It goes to this slot wherever its key belongs.
    /// Its `key_seq` and any predecessor are kept too, and one that has those must [belong here](Self::is_home_of).
    #[inline]
    pub fn push(&mut self, record: Record<'_>) -> Result<(), TooLarge> {
        let Record { key, value, key_seq, numbering, null_key, null_value, created_at, headers, .. } = record;
        // On its way to a leader, a null value that is not empty would be taken for a row.
        let value = if null_value { &[] } else { value };
        let bytes = key.len() + value.len() + headers.encoded().len();
        if !record.is_within_limits() || self.encoded.len() + bytes > MAX_BATCH_BYTES {
            return Err(TooLarge);
        }
        let home = (!null_key).then(|| self.slots.of_key(key));
        let explicit_hash = home != Some(self.slot);
        let plain = Record::new(self.slots.place(self.slot, key), key, value);
        // Or else a batch of one small record would grow several times.
        self.encoded.reserve(bytes + 32);
        Record { key_seq, numbering, explicit_hash, null_key, null_value, created_at, headers, ..plain }
            .encode_into(&mut self.encoded);
        self.count += 1;
        self.strays.extend(home.filter(|_| explicit_hash).map(|home| self.slots.place(home, key)));
        Ok(())
    }

    /// Whether the topic's partitioner puts this key in its slot. Only there can the key's numbers be kept.
    pub fn is_home_of(&self, key: &[u8]) -> bool {
        self.slots.of_key(key) == self.slot
    }

    /// Its records so far.
    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        Records(&self.encoded).sound().map(|(record, _)| record)
    }

    /// Its keys that belong in other slots by the topic's partitioner, by the hashes that they have there. A native
    /// producer sends such a key there, and the two would be in no order. So [claim](crate::SlotWriter::claim) them first.
    pub fn strays(&self) -> &[KeyHash] {
        &self.strays
    }

    /// The same, each with its key.
    pub fn stray_keys(&self) -> impl Iterator<Item = (KeyHash, &[u8])> {
        let records = Records(&self.encoded).flatten().filter(|(it, _)| it.explicit_hash && !it.null_key);
        self.strays.iter().copied().zip(records.map(|(record, _)| record.key))
    }

    /// Says that every slot of the topic has been claimed, and not these keys. Its own slot then lists them.
    pub fn leave_unclaimed(&mut self) {
        self.has_unclaimed_keys = true;
    }

    /// Whether that has been said.
    pub fn is_unclaimed(&self) -> bool {
        self.has_unclaimed_keys
    }

    /// Says that each of its strays has been claimed from its home in the routes of this `epoch`. Its slot then refuses it
    /// if a later forced seal may have lost those claims.
    pub fn date_claims(&mut self, epoch: u64) {
        self.claimed_in = Some(epoch);
    }

    /// That epoch, if it has been said.
    pub fn claimed_in(&self) -> Option<u64> {
        self.claimed_in
    }

    /// Works out what its slot will know its retries by. It must have all its records, and its caution.
    pub(crate) fn take_prints(&mut self) {
        self.prints = Some(Prints::of(PackedRecords::new(&self.encoded, &[]), self.caution));
    }

    /// What a claim of these keys sends. It counts as having no records.
    pub(super) fn naming(mut self, keys: &[(KeyHash, &[u8])], home: PartitionId) -> Self {
        self.home = home;
        for (hash, key) in keys {
            Record { explicit_hash: true, ..Record::new(*hash, key, &[]) }.encode_into(&mut self.encoded);
        }
        self
    }

    pub(super) fn is_for(&self, slots: Option<Slots>) -> bool {
        slots == Some(self.slots)
    }
}
