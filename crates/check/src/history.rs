//! What clients sent and what they got back.

use std::cell::RefCell;
use std::fmt;
use std::time::Duration;

use tidelog_protocol::{
    FastMap, FastSet, HashFunction, Instant, KeyHash, Offset, PartitionId, Predecessor, Record,
};

/// A van, whose name is the key of its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Van(pub u32);

impl Van {
    /// Its key.
    pub fn key(self) -> Vec<u8> {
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

/// Writes are numbered in the order in which they start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub(crate) usize);

impl WriteId {
    /// The value that the simulator sends for it.
    pub fn value(self, padding_bytes: usize) -> Vec<u8> {
        crate::value_of(&[self.0 as u32], padding_bytes)
    }

    /// The write that a record with such a value came from.
    pub fn of(record: &Record<'_>) -> Option<Self> {
        crate::numbers_of(record.value).map(|[number]| Self(number as usize))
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

/// What a producer said of a write, and `Why` if it failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer<Why> {
    /// It is in this partition, or with a `key_seq`, some copy of it is in the stream.
    Saved(PartitionId, Option<Offset>),
    /// It is not stored, and never will be.
    Refused(Why),
    /// It may be stored or not.
    Unknown(Why),
}

/// A record that a van hands to a producer.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Whose it is.
    pub van: Van,
    /// The van's own number for it.
    pub key_seq: Option<u64>,
    /// The reading that it follows, if the van names that.
    pub key_seq_after: Option<Predecessor>,
    /// What makes it longer than it need be.
    pub padding_bytes: usize,
}

impl From<Van> for Reading {
    fn from(van: Van) -> Self {
        Self { van, key_seq: None, key_seq_after: None, padding_bytes: 0 }
    }
}

/// One attempt to save a reading, and all that has been learned of it.
#[derive(Clone, Debug)]
pub struct Write<Why> {
    /// What was sent.
    pub reading: Reading,
    /// Unique to one life of one producer.
    pub producer: usize,
    /// When the producer was handed it.
    pub sent_at: Instant,
    /// How long the producer was to try.
    pub deadline: Option<Duration>,
    /// What the producer has said.
    pub answer: Option<Answer<Why>>,
    /// When it said so.
    pub answered_at: Instant,
    /// Writes from this one on started after the answer.
    pub(crate) answered_before: WriteId,
    /// Where the producer or a reader has said that it is.
    pub place: Option<Place>,
    pub(crate) is_delivered: bool,
    /// The log has it as a kept reading, perhaps as well.
    pub is_kept: bool,
}

impl<Why> Write<Why> {
    /// The partition that a producer said it is in.
    pub fn saved_in(&self) -> Option<PartitionId> {
        match self.answer {
            Some(Answer::Saved(partition, _)) => Some(partition),
            _ => None,
        }
    }
}

/// Every write, and all that has been learned of it.
#[derive(Debug)]
pub struct History<Why> {
    pub(crate) writes: Vec<Write<Why>>,
    pub(crate) places: FastMap<Place, WriteId>,
    /// Those of kept readings.
    pub(crate) kept: FastSet<Place>,
    producers: usize,
}

impl<Why> Default for History<Why> {
    fn default() -> Self {
        Self { writes: Vec::new(), places: FastMap::default(), kept: FastSet::default(), producers: 0 }
    }
}

impl<Why> History<Why> {
    /// A name for a producer that has just started.
    pub fn new_producer(&mut self) -> usize {
        self.producers += 1;
        self.producers
    }

    /// The id that the next write will have.
    pub fn next_id(&self) -> WriteId {
        WriteId(self.writes.len())
    }

    /// A producer has been handed a reading.
    pub fn start(
        &mut self,
        now: Instant,
        producer: usize,
        reading: Reading,
        deadline: Option<Duration>,
    ) -> WriteId {
        let id = self.next_id();
        self.writes.push(Write {
            reading,
            producer,
            sent_at: now,
            deadline,
            answer: None,
            answered_at: Instant::NEVER,
            answered_before: WriteId(usize::MAX),
            place: None,
            is_delivered: false,
            is_kept: false,
        });
        id
    }

    /// The writes, in the order in which they started.
    pub fn writes(&self) -> &[Write<Why>] {
        &self.writes
    }

    /// The same, with their ids.
    pub fn iter(&self) -> impl Iterator<Item = (WriteId, &Write<Why>)> {
        self.writes.iter().enumerate().map(|(id, write)| (WriteId(id), write))
    }

    /// The writes that are known to be stored.
    pub fn stored(&self) -> impl Iterator<Item = (WriteId, &Write<Why>, Place)> {
        self.iter().filter_map(|(id, write)| Some((id, write, write.place?)))
    }
}

impl<Why> std::ops::Index<WriteId> for History<Why> {
    type Output = Write<Why>;

    fn index(&self, id: WriteId) -> &Write<Why> {
        &self.writes[id.0]
    }
}
