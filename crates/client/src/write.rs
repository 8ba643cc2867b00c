//! A record on its way in, and what became of it.

use std::time::Duration;

use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{
    Headers, KeyHash, MAX_KEY_BYTES, MAX_NUMBERED_KEY_BYTES, MAX_VALUE_BYTES, Numbering, Offset, PartitionId,
    Predecessor, max_key_bytes,
};

/// A record to be saved.
///
/// ```
/// use std::time::Duration;
/// use tidelog_client::Write;
/// use tidelog_client::protocol::HeaderBuf;
///
/// let reading = Write::new("van-7", "odometer=48211").key_seq(1042).deadline(Duration::from_secs(30));
///
/// let mut headers = HeaderBuf::default();
/// headers.push(b"firmware", Some(b"4.2"));
/// let labelled = reading.headers(headers.as_headers());
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write<'a> {
    /// A producer's records with one key are saved in the order that it was given them.
    pub key: &'a [u8],
    /// The payload.
    pub value: &'a [u8],
    /// Makes an empty payload what Kafka's clients call null. In a compacted topic that deletes its key.
    pub null_value: bool,
    /// Named values that travel with the payload, and count towards its limit.
    pub headers: Headers<'a>,
    /// The key's own sequence number. With it, the record is stored once whoever sends it again.
    pub key_seq: Option<u64>,
    /// The latest of the key's earlier records that its sender still holds, having had no ack for it. This record is delivered
    /// once that one is, whatever numbers are missing. Without it, a record waits for the number before its own.
    pub key_seq_after: Option<Predecessor>,
    /// Without a `key_seq_after`, clearing this has the record wait for the number before its own even where the key has none yet.
    pub may_be_first: bool,
    /// Without a `key_seq_after`, this lets the record skip numbers, except those that this producer has not saved. It is for the
    /// copy of a record that [jumps](tidelog_protocol::Record::jumps).
    pub may_jump: bool,
    /// Has a stray answered as [`Reason::Stray`]. Otherwise it is [`Saved`](Outcome::Saved), as any resend is.
    /// Neither makes a flush fail.
    pub flags_stray: bool,
    /// Places a record that has an empty key. One with a key is refused, since that key would be in two partitions.
    pub hash: Option<KeyHash>,
    /// Lets a record have both a key and a `hash`, which gives up that key's order. It is for a gateway from a
    /// protocol whose clients choose partitions themselves.
    pub may_split_key: bool,
    /// How long to keep trying. Without one, for ever.
    pub deadline: Option<Duration>,
    /// So many more seconds are added to that once it has been sent, when giving up could only leave it in doubt.
    pub grace_seconds: u16,
    /// For a gateway whose callers may try a record again at another gateway. It is ignored beside a `key_seq`.
    pub receipt: Option<Receipt>,
}

/// A number that every attempt at one record has, and that nobody else can guess. A partition and its children remember
/// their latest, with where each record is. Those of one call should be [alike](tidelog_protocol::RECEIPTS_PER_CALL).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Receipt {
    /// Store the record, unless an earlier attempt has.
    Keep(u64),
    /// The same, after an attempt that may have stored it. If the partition may have forgotten that, it stores nothing,
    /// and the outcome is unknown. No outcome says that it is saved unless it has an offset.
    Retry(u64),
    /// Store nothing, and only ask where the record is. No outcome says anything unless it has an offset.
    Find(u64),
    /// In place of a receipt, for a reading that is put back with a [`KEY_SEQ_WAS_HEADER`](tidelog_protocol::KEY_SEQ_WAS_HEADER):
    /// the log lacks it below this offset. It is [`Overtaken`](Reason::Overtaken) if another producer may have put any back
    /// since. No outcome says that it is saved unless it has an offset.
    MissingBelow(Offset),
}

impl<'a> Write<'a> {
    /// A record with no more than a key and a value.
    pub fn new(key: &'a (impl AsRef<[u8]> + ?Sized), value: &'a (impl AsRef<[u8]> + ?Sized)) -> Self {
        let (key, value) = (key.as_ref(), value.as_ref());
        Self {
            key,
            value,
            null_value: false,
            headers: Headers::NONE,
            key_seq: None,
            key_seq_after: None,
            may_be_first: true,
            may_jump: false,
            flags_stray: false,
            hash: None,
            may_split_key: false,
            deadline: None,
            grace_seconds: 0,
            receipt: None,
        }
    }

    /// Sets [`headers`](#structfield.headers).
    #[must_use]
    pub fn headers(self, headers: Headers<'a>) -> Self {
        Self { headers, ..self }
    }

    /// Sets [`key_seq`](#structfield.key_seq).
    #[must_use]
    pub fn key_seq(self, key_seq: u64) -> Self {
        Self { key_seq: Some(key_seq), ..self }
    }

    /// Sets [`key_seq_after`](#structfield.key_seq_after).
    #[must_use]
    pub fn key_seq_after(self, predecessor: Predecessor) -> Self {
        Self { key_seq_after: Some(predecessor), ..self }
    }

    /// Sets [`hash`](#structfield.hash).
    #[must_use]
    pub fn hash(self, hash: KeyHash) -> Self {
        Self { hash: Some(hash), ..self }
    }

    /// Sets [`deadline`](#structfield.deadline).
    #[must_use]
    pub fn deadline(self, deadline: Duration) -> Self {
        Self { deadline: Some(deadline), ..self }
    }

    #[inline]
    pub(crate) fn check(&self) -> Result<(), Reason> {
        if self.key.len() > max_key_bytes(self.key_seq) {
            Err(Reason::KeyTooLong)
        } else if self.value.len() + self.headers.encoded().len() > MAX_VALUE_BYTES {
            Err(Reason::ValueTooLong)
        } else if self.key_seq.is_some() && self.hash.is_some() {
            Err(Reason::KeySeqWithHash)
        } else if self.key_seq_after.is_some_and(|it| Numbering::named(self.key_seq, it).is_err()) {
            Err(Reason::BadPredecessor)
        } else if self.hash.is_some() && !self.key.is_empty() && !self.may_split_key {
            Err(Reason::KeyWithHash)
        } else {
            Ok(())
        }
    }
}

/// What became of a record. Each gets exactly one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It is on a majority's disks, exactly once. If its key had its `key_seq` already, readers get only that earlier record.
    Saved {
        /// The partition that said so. A `key_seq` that was saved before may lie in an ancestor.
        partition: PartitionId,
        /// Its place, unless it took a retry to learn that it was saved.
        offset: Option<Offset>,
    },
    /// It is not stored, and never will be.
    Refused(Reason),
    /// It may or may not be stored. After a deadline, a stored one still comes before its key's later
    /// records.
    Unknown(Reason),
}

impl Outcome {
    /// Whether it is [`Saved`](Self::Saved).
    pub fn is_saved(&self) -> bool {
        matches!(self, Self::Saved { .. })
    }
}

/// Why a record is not known to be saved.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Reason {
    /// Its deadline passed.
    #[error("the deadline passed")]
    Deadline,
    /// Its predecessor has been given up, or is not saved and would be its key's first.
    #[error(
        "an earlier record with this key and a key_seq has failed or has yet to come: send that one first, or if it is gone \
         give this one key_seq_after=none"
    )]
    EarlierGivenUp,
    /// Its predecessor is above its key's last `key_seq`.
    #[error(
        "key_seq is out of sequence: expected {expected}. Send the missing records first, or if they are gone give this one \
         key_seq_after=none"
    )]
    OutOfSequence {
        /// The key's next `key_seq`.
        expected: u64,
    },
    /// Its key has no `key_seq` saved yet, and a node has no memory to remember another. Known keys go on.
    #[error(
        "no room for another key with a key_seq: split the partition if its key table is full, raise --memory, \
         add nodes, or let keys expire"
    )]
    NoRoomForKey,
    /// The answer to a record with a `key_seq` was lost, on a stream whose keys expire, and the key table does not
    /// show it as saved. Unless it waited for as long as a key lives, it is not stored, and can be sent again.
    /// Or a forced seal or a restore may have lost it after it was read.
    #[error("its key may have expired since its answer was lost, or a loss may have taken it")]
    KeyMayHaveExpired,
    /// Its key has gone past its `key_seq`, perhaps without it. It is kept as a stray, so it need not be sent again.
    #[error(
        "its key has gone past this key_seq, perhaps without it, so it is only kept: see `tidelog stream strays`"
    )]
    Passed,
    /// It [flags strays](Write::flags_stray), and is one. Its bytes are kept, and readers get it only if it is a resend of a
    /// record that was delivered.
    #[error("its key has had this key_seq already, so it is only kept: see `tidelog stream strays`")]
    Stray {
        /// The partition that keeps it.
        partition: PartitionId,
    },
    /// It was [missing below an offset](Receipt::MissingBelow), and the log must be compared from there on.
    #[error("another replay may have stored it since it was compared with the log")]
    Overtaken,
    /// Its `key_seq_after` is not below a `key_seq`.
    #[error("{}", tidelog_protocol::BadPredecessor)]
    BadPredecessor,
    /// The key is over the limit.
    #[error("the key is longer than {MAX_KEY_BYTES} bytes, or {MAX_NUMBERED_KEY_BYTES} with a key_seq")]
    KeyTooLong,
    /// The value, with its headers, is over the limit.
    #[error("the value, with any headers, is longer than 1 MiB ({MAX_VALUE_BYTES} bytes)")]
    ValueTooLong,
    /// A key's sequence is kept where the key's own hash falls.
    #[error("a record with an explicit hash cannot have a key_seq")]
    KeySeqWithHash,
    /// The key's other records would be in another partition, and in no order with this one.
    #[error(
        "an explicit hash would split this key between partitions: leave out the hash, or use an empty key"
    )]
    KeyWithHash,
    /// The stream was deleted. Later records go to whichever stream has its name by then.
    #[error("the stream was deleted")]
    StreamDeleted,
    /// The record was in doubt until its partition expired, was sealed by force, or was lost in a restore. In the last
    /// two cases readers may have had it, though the log does not.
    #[error(
        "the partition expired, or was sealed by force or lost, before it could say whether it has the record"
    )]
    Expired,
    /// The producer was reset, or its runtime has stopped.
    #[error("the producer was stopped")]
    Stopped,
    /// The cluster would not take it.
    #[error("{0}")]
    Cluster(Box<Refusal>),
}
