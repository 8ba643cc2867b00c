//! What clients sent and what they got back. The checks read nothing else of theirs.

use std::cell::RefCell;
use std::fmt;
use std::time::Duration;

use tidelog_client::Reason;
use tidelog_protocol::{FastMap, HashFunction, Instant, KeyHash, Offset, PartitionId, Record};

/// A van, whose name is the key of its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Van(pub u32);

impl Van {
    pub(crate) fn key(self) -> Vec<u8> {
        self.to_string().into_bytes()
    }

    /// Where its records fall.
    pub fn hash(self) -> KeyHash {
        // The checks ask this of every write, again and again.
        thread_local!(static KNOWN: RefCell<FastMap<Van, KeyHash>> = RefCell::default());
        KNOWN.with_borrow_mut(|known| {
            *known.entry(self).or_insert_with(|| HashFunction::Xxh3.hash(&self.key()))
        })
    }
}

impl fmt::Display for Van {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "van-{}", self.0)
    }
}

/// Writes are numbered in the order in which they start. Each value begins with its write's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub(crate) usize);

impl WriteId {
    pub(crate) fn value(self, padding_bytes: usize) -> Vec<u8> {
        let padding = (0..padding_bytes).map(|at| (at * 31 + self.0) as u8);
        (self.0 as u32).to_le_bytes().into_iter().chain(padding).collect()
    }

    pub(crate) fn of(record: &Record<'_>) -> Option<Self> {
        record.value.first_chunk().map(|number| Self(u32::from_le_bytes(*number) as usize))
    }
}

impl fmt::Display for WriteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "write {}", self.0)
    }
}

/// Where a record is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Place {
    /// Its partition.
    pub partition: PartitionId,
    /// Its offset.
    pub offset: Offset,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p{} offset {}", self.partition, self.offset)
    }
}

/// What a producer said of a write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// It is in this partition, or with a `key_seq`, some copy of it is in the stream.
    Saved(PartitionId, Option<Offset>),
    /// It is not stored, and never will be.
    Refused(Reason),
    /// It may be stored or not.
    Unknown(Reason),
}

/// A record that a van hands to a producer.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Whose it is.
    pub van: Van,
    /// The van's own number for it.
    pub key_seq: Option<u64>,
    /// What makes it longer than it need be.
    pub padding_bytes: usize,
}

impl From<Van> for Reading {
    fn from(van: Van) -> Self {
        Self { van, key_seq: None, padding_bytes: 0 }
    }
}

/// One attempt to save a reading, and all that has been learned of it.
#[derive(Clone, Debug)]
pub(crate) struct Write {
    pub reading: Reading,
    /// Unique to one life of one producer.
    pub producer: usize,
    pub sent_at: Instant,
    pub deadline: Option<Duration>,
    pub answer: Option<Answer>,
    pub answered_at: Instant,
    /// Writes from this one on started after the answer.
    pub answered_before: WriteId,
    pub place: Option<Place>,
}

impl Write {
    /// The partition that a producer said it is in.
    pub fn saved_in(&self) -> Option<PartitionId> {
        match self.answer {
            Some(Answer::Saved(partition, _)) => Some(partition),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct History {
    pub writes: Vec<Write>,
    pub places: FastMap<Place, WriteId>,
    pub producers: usize,
}

impl History {
    pub fn new_producer(&mut self) -> usize {
        self.producers += 1;
        self.producers
    }

    pub fn next_id(&self) -> WriteId {
        WriteId(self.writes.len())
    }

    pub fn start(&mut self, now: Instant, producer: usize, reading: Reading, deadline: Option<Duration>) {
        self.writes.push(Write {
            reading,
            producer,
            sent_at: now,
            deadline,
            answer: None,
            answered_at: Instant::NEVER,
            answered_before: WriteId(usize::MAX),
            place: None,
        });
    }

    pub fn iter(&self) -> impl Iterator<Item = (WriteId, &Write)> {
        self.writes.iter().enumerate().map(|(id, write)| (WriteId(id), write))
    }

    /// The writes that are known to be stored.
    pub fn stored(&self) -> impl Iterator<Item = (WriteId, &Write, Place)> {
        self.iter().filter_map(|(id, write)| Some((id, write, write.place?)))
    }
}

impl std::ops::Index<WriteId> for History {
    type Output = Write;

    fn index(&self, id: WriteId) -> &Write {
        &self.writes[id.0]
    }
}
