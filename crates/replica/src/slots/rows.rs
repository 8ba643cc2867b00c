//! A partition's rows, end to end, and an index of their places. A row costs at most 200 bytes, unless it has set batches aside.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;
use tidelog_protocol::{KeyedHasher, prefetch};

use super::row::{PackedRow, RowKey};
use crate::places::LOOKUPS_AT_ONCE;

/// A row keeps its place for as long as none is removed.
#[derive(Debug, Default, Deserialize)]
#[serde(from = "Vec<PackedRow>")]
pub(super) struct Rows {
    rows: Vec<PackedRow>,
    index: HashTable<u32>,
    hasher: KeyedHasher,
    /// What the rows hold elsewhere.
    extra_bytes: usize,
}

/// It leaves the owner out, so that [namesakes](Rows::namesakes) can be found.
fn hash(hasher: &KeyedHasher, (slot, producer, _): RowKey) -> u64 {
    hasher.hash_one((slot, producer))
}

impl Rows {
    pub fn all(&self) -> &[PackedRow] {
        &self.rows
    }

    pub fn get(&self, key: RowKey) -> Option<&PackedRow> {
        let row_at = |place: &u32| &self.rows[*place as usize];
        self.index.find(hash(&self.hasher, key), |place| row_at(place).key() == key).map(row_at)
    }

    /// The keys of the rows that have this one's slot and producer, whoever owns them.
    pub fn namesakes(&self, key: RowKey) -> impl Iterator<Item = RowKey> {
        let keys =
            self.index.iter_hash(hash(&self.hasher, key)).map(|place| self.rows[*place as usize].key());
        keys.filter(move |it| (it.0, it.1) == (key.0, key.1))
    }

    /// Starts loading these rows. A lookup misses the cache three times in a row, but those of many keys can overlap.
    pub fn warm(&self, keys: impl Iterator<Item = RowKey>) {
        let hashes = SmallVec::<[_; LOOKUPS_AT_ONCE]>::from_iter(keys.map(|key| hash(&self.hasher, key)));
        for place in hashes.into_iter().filter_map(|hash| self.index.find(hash, |_| true)) {
            prefetch(&self.rows[*place as usize]);
        }
    }

    /// Adds a row, in place of any that has its key. Returns its place.
    pub fn put(&mut self, row: PackedRow) -> u32 {
        let Self { rows, index, hasher, extra_bytes } = self;
        let (key, key_at) = (row.key(), |place: &u32| rows[*place as usize].key());
        *extra_bytes += row.heap_bytes();
        match index.entry(hash(hasher, key), |it| key_at(it) == key, |it| hash(hasher, key_at(it))) {
            Entry::Occupied(place) => {
                *extra_bytes -= std::mem::replace(&mut rows[*place.get() as usize], row).heap_bytes();
                *place.get()
            }
            Entry::Vacant(place) => {
                // Doubling would waste up to half of what is often a node's largest allocation.
                if rows.len() == rows.capacity() {
                    rows.reserve_exact(rows.len() / 16 + 8);
                }
                rows.push(row);
                *place.insert(rows.len() as u32 - 1).get()
            }
        }
    }

    /// Keeps the rows that `is_kept` likes, which may change anything of them but their keys.
    pub fn retain(&mut self, is_kept: impl FnMut(&mut PackedRow) -> bool) {
        self.rows.retain_mut(is_kept);
        if self.rows.len() < self.index.len() {
            *self = std::mem::take(&mut self.rows).into();
        }
    }

    /// Whether that has made them a quarter larger. A few rows may always set some batches aside.
    pub fn have_set_much_aside(&self) -> bool {
        self.extra_bytes > size_of_val(&self.rows[..]) / 4 + (8 << 10)
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<PackedRow>() + self.index.allocation_size() + self.extra_bytes
    }
}

impl From<Vec<PackedRow>> for Rows {
    fn from(mut rows: Vec<PackedRow>) -> Self {
        rows.shrink_to_fit();
        let (mut index, hasher) = (HashTable::with_capacity(rows.len()), KeyedHasher::default());
        let hash = |place: &u32| hash(&hasher, rows[*place as usize].key());
        (0..rows.len() as u32).for_each(|place| _ = index.insert_unique(hash(&place), place, hash));
        let extra_bytes = rows.iter().map(PackedRow::heap_bytes).sum();
        Self { rows, index, hasher, extra_bytes }
    }
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.rows.serialize(serializer)
    }
}
