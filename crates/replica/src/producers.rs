//! The producer table: how far each producer's numbers have got in one partition.
//!
//! A gateway's batch is often one record, so the table is touched once for each record on every replica, and seldom
//! in the cache. Only the leader looks producers up. The log names them by their rows, which is shorter than their
//! ids, and lets the followers go straight there.

use serde::de::{MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use tidelog_protocol::wire::Decided;
use tidelog_protocol::{ProducerId, prefetch};

use crate::places::{LOOKUPS_AT_ONCE, Places};
use crate::unsaved::Unsaved;

/// A table of this size may always grow, so a quiet partition and a new one never keep a producer waiting.
const SMALL_BYTES: usize = 16 << 10;

/// Nothing is ever removed, so a row keeps its place: the partition rolls instead.
#[derive(Debug, Default)]
pub(crate) struct ProducerTable {
    /// An id is kept as bytes, since its alignment would make a row a third larger.
    rows: Vec<([u8; 16], u64)>,
    index: Places,
    pub unsaved: Unsaved,
}

/// What the table holds for one producer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Row {
    pub place: u32,
    pub next_seq: u64,
}

/// A search of the table that is under way.
#[derive(Clone, Copy)]
pub(crate) struct Lookup {
    hash: u32,
    /// The first row that has this hash.
    likely: Option<u32>,
}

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
        let is_its_row = |place| self.rows[place as usize].0 == producer.0.to_le_bytes();
        let place = self.index.find(self.index.hash(producer), is_its_row)?;
        Some(Row { place, next_seq: self.rows[place as usize].1 })
    }

    /// The first step of a lookup. Take each step for many producers before the next, and their misses of the cache overlap.
    #[inline]
    pub fn begin_lookup(&self, producer: ProducerId) -> Lookup {
        let hash = self.index.hash(producer);
        self.index.warm_slot(hash);
        Lookup { hash, likely: None }
    }

    #[inline]
    pub fn go_on_with(&self, lookup: &mut Lookup) {
        lookup.likely = self.index.find(lookup.hash, |_| true);
        lookup.likely.inspect(|place| prefetch(&self.rows[*place as usize]));
    }

    /// The last step. The table must not have changed since the second.
    #[inline]
    pub fn finish_lookup(&self, producer: ProducerId, lookup: Lookup) -> Option<Row> {
        let place = lookup.likely?;
        let (id, next_seq) = self.rows[place as usize];
        if id == producer.0.to_le_bytes() { Some(Row { place, next_seq }) } else { self.get(producer) }
    }

    /// Starts loading the rows of a few producers that are about to be looked up.
    #[inline]
    fn warm(&self, producers: impl Iterator<Item = ProducerId>) {
        let hashes = SmallVec::<[_; LOOKUPS_AT_ONCE]>::from_iter(producers.map(|it| self.index.hash(it)));
        self.index.warm(&hashes, |place| prefetch(&self.rows[place as usize]));
    }

    pub fn apply(&mut self, Advances { known, new }: Advances) {
        known.iter().for_each(|(place, _)| prefetch(&self.rows[*place as usize].1));
        known.into_iter().for_each(|(place, next_seq)| self.raise(place, next_seq));
        for new in new.chunks(LOOKUPS_AT_ONCE) {
            self.warm(new.iter().map(|(producer, _)| *producer));
            for &(producer, next_seq) in new {
                let place = self.get(producer).map_or_else(|| self.insert(producer, 0), |row| row.place);
                self.raise(place, next_seq);
            }
        }
    }

    fn raise(&mut self, place: u32, next_seq: u64) {
        let old = std::mem::replace(&mut self.rows[place as usize].1, next_seq);
        assert!(old < next_seq, "a producer's numbers only rise");
    }

    fn insert(&mut self, producer: ProducerId, next_seq: u64) -> u32 {
        let place = self.rows.len() as u32;
        if self.rows.len() == self.rows.capacity() {
            self.rows.reserve(1);
            self.index.reserve(self.rows.capacity());
        }
        self.rows.push((producer.0.to_le_bytes(), next_seq));
        self.index.insert(self.index.hash(producer), place);
        place
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn decided(&self, producer: ProducerId) -> Decided {
        let next_seq = self.get(producer).map_or(0, |row| row.next_seq);
        Decided { next_seq, unsaved: self.unsaved.of(producer).to_vec() }
    }

    /// Its [rows](Decided::to_rows) in a snapshot or a file.
    pub fn iter(&self) -> impl Iterator<Item = (ProducerId, u64)> {
        self.rows.iter().flat_map(|(id, next_seq)| {
            let producer = ProducerId(u128::from_le_bytes(*id));
            Decided::to_rows(self.unsaved.of(producer), *next_seq).map(move |number| (producer, number))
        })
    }

    /// Whether a newcomer, after so many others, would make it grow by more than `room_bytes`. It grows by doubling.
    pub fn would_outgrow(&self, others: usize, room_bytes: usize) -> bool {
        self.len() + others >= self.rows.capacity() && self.memory_bytes() > room_bytes.max(SMALL_BYTES)
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<([u8; 16], u64)>()
            + self.index.memory_bytes()
            + self.unsaved.memory_bytes()
    }
}

/// As a map from ids to numbers, in the order of the rows.
impl Serialize for ProducerTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len() + 2 * self.unsaved.stretches()))?;
        self.iter().try_for_each(|(producer, number)| map.serialize_entry(&producer, &number))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for ProducerTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_newtype_struct("ProducerTable", Self::default())
    }
}

impl<'de> Visitor<'de> for ProducerTable {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("producers and their next numbers")
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(self)
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut rows: A) -> Result<Self, A::Error> {
        let mut all = Vec::<(ProducerId, u64)>::new();
        while let Some(row) = rows.next_entry()? {
            all.push(row);
        }
        for rows in all.chunk_by(|a, b| a.0 == b.0) {
            let Decided { next_seq, unsaved } = Decided::from_rows(rows.iter().map(|(_, number)| *number));
            self.insert(rows[0].0, next_seq);
            self.unsaved.insert(rows[0].0, unsaved);
        }
        Ok(self)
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

#[test]
fn a_lookup_that_meets_another_producers_row_first_finds_its_own() {
    let mut table = ProducerTable::default();
    table.apply(Advances { known: Vec::new(), new: vec![(ProducerId(1), 10), (ProducerId(2), 20)] });
    let mut of_the_first = table.begin_lookup(ProducerId(1));
    table.go_on_with(&mut of_the_first);
    let found = [1, 2, 3].map(|id| table.finish_lookup(ProducerId(id), of_the_first).map(|row| row.next_seq));
    assert_eq!(found, [Some(10), Some(20), None]);
}
