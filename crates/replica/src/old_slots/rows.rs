//! A partition's rows, end to end, and an index of their places. A row costs about 500 bytes.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use serde::{Deserialize, Serialize, Serializer};
use tidelog_protocol::KeyedHasher;

use super::row::{Row, RowKey};

/// A row keeps its place for as long as none is removed.
#[derive(Debug, Default, Deserialize)]
#[serde(from = "Vec<Row>")]
pub(super) struct Rows {
    rows: Vec<Row>,
    index: HashTable<u32>,
    hasher: KeyedHasher,
    /// What the rows hold elsewhere.
    extra_bytes: usize,
}

impl Rows {
    pub fn all(&self) -> &[Row] {
        &self.rows
    }

    pub fn get(&self, key: RowKey) -> Option<&Row> {
        let row_at = |place: &u32| &self.rows[*place as usize];
        self.index.find(self.hasher.hash_one(key), |place| row_at(place).key() == key).map(row_at)
    }

    /// Puts what `change` makes of the row for `key`, if there is one, in its place. Returns that place.
    pub fn update(&mut self, key: RowKey, change: impl FnOnce(Option<&Row>) -> Row) -> u32 {
        let Self { rows, index, hasher, extra_bytes } = self;
        let key_at = |place: &u32| rows[*place as usize].key();
        let place =
            match index.entry(hasher.hash_one(key), |it| key_at(it) == key, |it| hasher.hash_one(key_at(it)))
            {
                Entry::Occupied(place) => {
                    let row = &mut rows[*place.get() as usize];
                    *extra_bytes -= row.extra_bytes();
                    *row = change(Some(row));
                    *place.get()
                }
                Entry::Vacant(place) => {
                    // Doubling would waste up to half of what is often a node's largest allocation.
                    if rows.len() == rows.capacity() {
                        rows.reserve_exact(rows.len() / 8 + 16);
                    }
                    rows.push(change(None));
                    *place.insert(rows.len() as u32 - 1).get()
                }
            };
        *extra_bytes += rows[place as usize].extra_bytes();
        place
    }

    /// Keeps the rows that `is_kept` likes, which may change anything of them but their keys.
    pub fn retain(&mut self, is_kept: impl FnMut(&mut Row) -> bool) {
        self.rows.retain_mut(is_kept);
        if self.rows.len() < self.index.len() {
            *self = std::mem::take(&mut self.rows).into();
        }
    }

    /// Whether that has made them a quarter larger. A few rows may always set some batches aside.
    pub fn have_set_much_aside(&self) -> bool {
        size_of_val(&self.rows[..]) + self.extra_bytes > self.rows.len() * Row::BYTES / 4 * 5 + (8 << 10)
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<Row>() + self.index.allocation_size() + self.extra_bytes
    }
}

impl From<Vec<Row>> for Rows {
    fn from(mut rows: Vec<Row>) -> Self {
        rows.shrink_to_fit();
        let (mut index, hasher) = (HashTable::with_capacity(rows.len()), KeyedHasher::default());
        let hash = |place: &u32| hasher.hash_one(rows[*place as usize].key());
        (0..rows.len() as u32).for_each(|place| _ = index.insert_unique(hash(&place), place, hash));
        let extra_bytes = rows.iter().map(|row| row.extra_bytes()).sum();
        Self { rows, index, hasher, extra_bytes }
    }
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.rows.serialize(serializer)
    }
}
