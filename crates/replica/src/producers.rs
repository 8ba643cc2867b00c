//! The producer table: how far each producer's numbers have got in one partition.
//!
//! A gateway's batch is often one record, so the table is touched once for each record on every replica, and seldom
//! in the cache. Only the leader looks producers up. The log names them by their rows, which is shorter than their
//! ids, and lets the followers go straight there.

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidelog_protocol::{KeyedHasher, ProducerId, prefetch};

/// A table of this size may always grow, so a quiet partition and a new one never keep a producer waiting.
const SMALL_BYTES: usize = 16 << 10;

/// From one entry node, for one partition, in one batch interval.
pub(crate) const USUAL_BATCHES: usize = 32;

/// Nothing is ever removed, so a row keeps its place: the partition rolls instead.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ProducerTable(IndexMap<ProducerId, u64, KeyedHasher>);

/// What the table holds for one producer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Row {
    pub place: u32,
    pub next_seq: u64,
}

/// A leader's guesses at where producers' rows are, by the low bits of their ids.
///
/// A lookup in the table is three cache misses, each waiting for the last. This makes it two that can be prefetched. A
/// wrong guess costs only the lookup, so ids that are chosen to collide gain nothing.
#[derive(Default)]
pub(crate) struct RowCache(Vec<u32>);

/// The next numbers that one entry brings producers up to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Advances {
    /// For those that the leader's table had when it made the entry.
    known: Vec<(u32, u64)>,
    new: Vec<(ProducerId, u64)>,
}

impl ProducerTable {
    #[inline]
    pub fn get(&self, producer: ProducerId) -> Option<Row> {
        self.0
            .get_full(&producer)
            .map(|(place, _, next_seq)| Row { place: place as u32, next_seq: *next_seq })
    }

    pub fn apply(&mut self, Advances { known, new }: Advances) {
        let raise = |old: &mut u64, next_seq| {
            assert!(*old < next_seq, "a producer's numbers only rise");
            *old = next_seq;
        };
        known.into_iter().for_each(|(place, next_seq)| raise(&mut self.0[place as usize], next_seq));
        new.into_iter().for_each(|(producer, next_seq)| raise(self.0.entry(producer).or_default(), next_seq));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (ProducerId, u64)> {
        self.0.iter().map(|(producer, next_seq)| (*producer, *next_seq))
    }

    /// Whether a newcomer, after so many others, would make it grow by more than `room_bytes`. It grows by doubling.
    pub fn would_outgrow(&self, others: usize, room_bytes: usize) -> bool {
        self.0.len() + others >= self.0.capacity() && self.memory_bytes() > room_bytes.max(SMALL_BYTES)
    }

    /// Each row holds its hash too. The index has a byte beside each place, and keeps an eighth of them free.
    pub fn memory_bytes(&self) -> usize {
        self.0.capacity() * (size_of::<(u64, ProducerId, u64)>() + (size_of::<usize>() + 1) * 8 / 7)
    }
}

impl RowCache {
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// The rows of so many producers, looked up together.
    pub fn rows(
        &mut self,
        table: &ProducerTable,
        producers: impl Iterator<Item = ProducerId> + Clone,
    ) -> SmallVec<[Option<Row>; USUAL_BATCHES]> {
        let places = (table.len() * 4).next_power_of_two();
        if self.0.len() != places {
            self.0 = vec![0; places];
        }
        let at = |producer: ProducerId| producer.0 as usize & (places - 1);
        let guess = |cache: &Self, producer| table.0.get_index(cache.0[at(producer)] as usize);
        producers.clone().for_each(|producer| prefetch(&self.0[at(producer)]));
        producers.clone().filter_map(|producer| guess(self, producer)).for_each(|(id, _)| prefetch(id));
        let row = |producer| match guess(self, producer) {
            Some((id, next_seq)) if *id == producer => {
                Some(Row { place: self.0[at(producer)], next_seq: *next_seq })
            }
            _ => table.get(producer).inspect(|row| self.0[at(producer)] = row.place),
        };
        producers.map(row).collect()
    }
}

impl Advances {
    pub fn with_capacity(known: usize) -> Self {
        Self { known: Vec::with_capacity(known), new: Vec::new() }
    }

    /// About what a command with these takes.
    pub fn usual_bytes(&self) -> usize {
        16 + 6 * self.known.len() + 20 * self.new.len()
    }

    #[inline]
    pub fn push(&mut self, producer: ProducerId, row: Option<Row>, next_seq: u64) {
        match row {
            Some(row) => self.known.push((row.place, next_seq)),
            None => self.new.push((producer, next_seq)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.known.is_empty() && self.new.is_empty()
    }
}
