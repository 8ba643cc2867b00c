//! An index from hashes to the places of rows, whose memory can be asked for before it is needed.
//!
//! Each of a fleet's records has another producer and another key, so nearly every lookup misses the cache. Here a lookup
//! reads one line of the index, whose address follows from the hash, and then the row. So the misses of many lookups can overlap.
//! The index keeps the hashes, and so reads no row when it grows.

use std::hash::{BuildHasher, Hash};

use tidelog_protocol::{KeyedHasher, prefetch};

/// So many lookups are begun before the first is finished.
pub(crate) const LOOKUPS_AT_ONCE: usize = 32;
const FREE: Slot = Slot { hash: 0, place: u32::MAX };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Slot {
    hash: u32,
    place: u32,
}

/// A hash table with linear probing. At least a fifth of its slots are free.
#[derive(Debug, Default)]
pub(crate) struct Places {
    slots: Box<[Slot]>,
    len: usize,
    hasher: KeyedHasher,
}

impl Places {
    #[inline]
    pub fn hash(&self, key: impl Hash) -> u32 {
        // Linear probing needs every bit of the hash to have a say in the top ones.
        let hash = self.hasher.hash_one(key);
        ((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }

    /// Starts loading what [`find`](Self::find) will read for each of these hashes, and has `warm_row` do so for its likely row.
    #[inline]
    pub fn warm(&self, hashes: &[u32], warm_row: impl Fn(u32)) {
        hashes.iter().for_each(|hash| self.warm_slot(*hash));
        hashes.iter().filter_map(|hash| self.find(*hash, |_| true)).for_each(warm_row);
    }

    /// Starts loading what [`find`](Self::find) will read first.
    #[inline]
    pub fn warm_slot(&self, hash: u32) {
        self.slots.get(self.home(hash)).inspect(|slot| prefetch(&slot.hash));
    }

    /// The place with this hash whose row `is_wanted`.
    #[inline]
    pub fn find(&self, hash: u32, is_wanted: impl Fn(u32) -> bool) -> Option<u32> {
        let mut at = self.home(hash);
        loop {
            let slot = self.slots.get(at).filter(|slot| **slot != FREE)?;
            if slot.hash == hash && is_wanted(slot.place) {
                return Some(slot.place);
            }
            at = self.after(at);
        }
    }

    /// Adds a place that it does not have.
    #[inline]
    pub fn insert(&mut self, hash: u32, place: u32) {
        if self.slots.len() < slots_for(self.len + 1) {
            self.reserve(self.len + self.len / 2 + 4);
        }
        self.put(Slot { hash, place });
        self.len += 1;
    }

    /// Gives it room for so many places in all, and no more.
    #[cold]
    pub fn reserve(&mut self, count: usize) {
        let old = std::mem::replace(&mut self.slots, vec![FREE; slots_for(count.max(self.len))].into());
        old.iter().filter(|slot| **slot != FREE).for_each(|slot| self.put(*slot));
    }

    #[inline]
    fn put(&mut self, slot: Slot) {
        let mut at = self.home(slot.hash);
        while self.slots[at] != FREE {
            at = self.after(at);
        }
        self.slots[at] = slot;
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 < self.slots.len() { at + 1 } else { 0 }
    }
}

fn slots_for(count: usize) -> usize {
    count + count.div_ceil(4)
}

#[test]
fn places_are_found_through_collisions_and_growth() {
    // The highest hashes' runs wrap around the table's end.
    for hash in [|n: u32| n.wrapping_mul(0x9e37_79b9), |n| u32::MAX - n % 3, |_| 0] {
        let mut places = Places::default();
        for n in 0..500 {
            assert_eq!(places.find(hash(n), |place| place == n), None);
            places.insert(hash(n), n);
        }
        assert!((0..500).all(|n| places.find(hash(n), |place| place == n) == Some(n)));
    }
}
