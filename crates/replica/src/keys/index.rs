//! From a key's hash to the place of its row, in 5 to 7 bytes a key.
//!
//! It is a hash table, a fifth of whose slots are free. A slot is 32 bits. The place takes as many as the table's size calls
//! for, and the rest hold part of the hash, so that a lookup seldom reads another key's row.

use std::hash::BuildHasher;

use tidelog_protocol::{KeyedHasher, prefetch};

use super::in_batches;
use super::pages::Pages;

const SLOTS: usize = 8;
const FREE: u32 = u32::MAX;
/// Small tables have bits to spare, and should not be rebuilt for a few long keys.
const LEAST_PLACES: usize = 1 << 20;

#[derive(Clone, Copy)]
pub(super) struct Hash(u64);

impl Hash {
    #[inline]
    fn of(key: &[u8], hasher: &KeyedHasher) -> Self {
        // Every bit of the hash must have a say in the top ones, which choose the bucket.
        let hash = hasher.hash_one(key);
        Self((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }
}

/// Slots that are compared at once, with no branch for each. They fill from the first, and then overflow to the next bucket.
#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
struct Bucket([u32; SLOTS]);

impl Bucket {
    /// A bit for each slot that is `wanted`.
    #[inline(always)]
    fn positions(&self, wanted: impl Fn(u32) -> bool) -> u32 {
        self.0.iter().zip(0..).fold(0, |bits, (slot, at)| bits | u32::from(wanted(*slot)) << at)
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.0[SLOTS - 1] != FREE
    }
}

#[derive(Debug, Default)]
pub(super) struct Index {
    buckets: Box<[Bucket]>,
    /// Every place is below this, so no slot that is in use looks free.
    place_mask: u32,
    hasher: KeyedHasher,
}

impl Index {
    #[inline]
    pub fn hash(&self, key: &[u8]) -> Hash {
        Hash::of(key, &self.hasher)
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    #[inline]
    pub fn warm(&self, hash: Hash) {
        self.buckets.get(self.home(hash)).into_iter().for_each(|bucket| prefetch(&bucket.0[0]));
    }

    /// The first answer that `check` gives for a place that may have this hash.
    #[inline]
    pub fn find<T>(&self, hash: Hash, check: impl Fn(u32) -> Option<T>) -> Option<T> {
        let mut at = self.home(hash);
        loop {
            let bucket = self.buckets.get(at)?;
            let mut matches = bucket.positions(|slot| slot ^ self.tag(hash) < self.place_mask);
            while matches != 0 {
                if let Some(found) = check(bucket.0[matches.trailing_zeros() as usize] & self.place_mask) {
                    return Some(found);
                }
                matches &= matches - 1;
            }
            if !bucket.is_full() {
                return None;
            }
            at = self.after(at);
        }
    }

    /// Notes the row that `pages` have just put at `place`, and that was at `old_place` if its key is not new.
    #[inline]
    pub fn point(&mut self, hash: Hash, old_place: Option<u32>, place: u32, pages: &Pages) {
        if self.buckets.len() < buckets_for(pages.count()) || place >= self.place_mask {
            return self.rebuild(pages, pages.count() * 2 / 5 + 16);
        }
        self.overwrite(hash, old_place.map_or(FREE, |it| self.tag(hash) | it), place);
    }

    /// Indexes all of `pages` afresh, with room for so many `more` keys, or for an eighth more.
    #[cold]
    pub fn rebuild(&mut self, pages: &Pages, more: usize) {
        let more = more.max(pages.count() / 8);
        // The old slots are freed first.
        self.buckets = Box::default();
        self.buckets = vec![Bucket([FREE; SLOTS]); buckets_for(pages.count() + more)].into();
        let places =
            (pages.end() + more * pages.end() / pages.count().max(1)).max(LEAST_PLACES).next_power_of_two();
        self.place_mask = u32::try_from(places - 1).unwrap_or(u32::MAX);
        let hasher = self.hasher.clone();
        in_batches(pages.rows().map(|(place, row)| (Hash::of(row.key, &hasher), place)), |batch| {
            batch.iter().for_each(|(hash, _)| self.warm(*hash));
            batch.iter().for_each(|(hash, place)| self.overwrite(*hash, FREE, *place));
        });
    }

    /// Puts `place` in the first slot from the hash's home on that holds `old`.
    #[inline]
    fn overwrite(&mut self, hash: Hash, old: u32, place: u32) {
        let mut at = self.home(hash);
        loop {
            let matches = self.buckets[at].positions(|slot| slot == old);
            if matches != 0 {
                return self.buckets[at].0[matches.trailing_zeros() as usize] = self.tag(hash) | place;
            }
            at = self.after(at);
        }
    }

    #[inline]
    fn tag(&self, hash: Hash) -> u32 {
        hash.0 as u32 & !self.place_mask
    }

    #[inline]
    fn home(&self, hash: Hash) -> usize {
        (((hash.0 >> 32) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 < self.buckets.len() { at + 1 } else { 0 }
    }
}

fn buckets_for(count: usize) -> usize {
    (count + count.div_ceil(4)).div_ceil(SLOTS)
}
