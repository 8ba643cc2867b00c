//! Some [rows](super::rows), and an index from a key to its row's place that takes 5 to 7 bytes a key.
//!
//! The index is a hash table, a fifth of whose slots are free. A slot is 32 bits. The place takes as many as the rows call for,
//! and the rest hold part of the hash, so that a lookup seldom reads another key's row. Producers choose their keys, so that
//! hash is the node's secret, and the index is neither stored nor sent.

use std::hash::BuildHasher;

use tidelog_protocol::{KeyHash, KeyedHasher, prefetch};

use super::Row;
use super::rows::Rows;

const SLOTS: usize = 8;
const FREE: u32 = u32::MAX;
/// No bucket of the usual size is indexed again for its places' sake.
const LEAST_PLACES: usize = 1 << 17;

/// A key, as one table looks it up.
#[derive(Clone, Copy)]
pub(crate) struct Key<'a> {
    pub(super) bytes: &'a [u8],
    /// Its stream's, which chooses the bucket.
    pub(super) hash: KeyHash,
    secret: Secret,
}

impl<'a> Key<'a> {
    #[inline]
    pub(super) fn new(bytes: &'a [u8], hash: KeyHash, hasher: &KeyedHasher) -> Self {
        Self { bytes, hash, secret: Secret::of(bytes, hasher) }
    }
}

#[derive(Clone, Copy)]
struct Secret(u64);

impl Secret {
    #[inline]
    fn of(key: &[u8], hasher: &KeyedHasher) -> Self {
        // Every bit of the hash must have a say in the top ones, which choose the group.
        let hash = hasher.hash_one(key);
        Self((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }
}

/// Slots that are compared at once, with no branch for each. They fill from the first, and then overflow to the next group.
#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
struct Group([u32; SLOTS]);

impl Group {
    /// A bit for each slot that is `wanted`.
    #[inline(always)]
    fn positions(&self, wanted: impl Fn(u32) -> bool) -> u32 {
        self.0.iter().zip(0..).fold(0, |bits, (slot, at)| bits | u32::from(wanted(*slot)) << at)
    }
}

#[derive(Debug, Default)]
pub(super) struct Bucket {
    groups: Box<[Group]>,
    /// Every place is below this, so no slot that is in use looks free.
    place_mask: u32,
    /// No other of its table has had this. A row keeps its place for as long as its bucket keeps its serial.
    pub serial: u32,
    pub rows: Rows,
}

impl Bucket {
    /// With room in its index for so many `more` keys.
    pub fn new(rows: Rows, more: usize, hasher: &KeyedHasher) -> Self {
        let mut bucket = Self { rows, ..Self::default() };
        bucket.index(more, hasher);
        bucket
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.groups) + self.rows.memory_bytes()
    }

    #[inline]
    pub fn warm_index(&self, key: Key<'_>) {
        self.groups.get(self.home(key.secret)).into_iter().for_each(|group| prefetch(&group.0[0]));
    }

    /// Gives the place of the row that is most likely the key's.
    #[inline(always)]
    pub fn warm_row(&self, key: Key<'_>) -> Option<u32> {
        self.first_place(key.secret, |_| true).inspect(|place| self.rows.warm(*place))
    }

    /// The place of its row.
    #[inline(always)]
    pub fn find(&self, key: Key<'_>) -> Option<u32> {
        self.first_place(key.secret, |place| self.has_at(place, key))
    }

    /// Whether the row at `place` is this key's.
    #[inline(always)]
    pub fn has_at(&self, place: u32, key: Key<'_>) -> bool {
        self.rows.key_at(place as usize).is_some_and(|it| is_same(it.0, key.bytes))
    }

    /// As [`Rows::put`].
    #[inline]
    pub fn put(
        &mut self,
        key: Key<'_>,
        old_place: Option<u32>,
        row: Row<'_>,
        hasher: &KeyedHasher,
    ) -> Option<u32> {
        let place = self.rows.put(old_place, row)?;
        if old_place.is_some() {
        } else if self.groups.len() < groups_for(self.rows.count()) || place >= self.place_mask {
            self.index(self.rows.count() * 3 / 10 + (self.rows.count() / 4).min(16), hasher);
        } else {
            self.point(key.secret, place);
        }
        Some(place)
    }

    /// The first that may have this secret, and that `is_right`.
    #[inline(always)]
    fn first_place(&self, secret: Secret, is_right: impl Fn(u32) -> bool) -> Option<u32> {
        let mut at = self.home(secret);
        loop {
            let group = self.groups.get(at)?;
            let mut matches = group.positions(|slot| slot ^ self.tag(secret) < self.place_mask);
            while matches != 0 {
                let place = group.0[matches.trailing_zeros() as usize] & self.place_mask;
                if is_right(place) {
                    return Some(place);
                }
                matches &= matches - 1;
            }
            if group.0[SLOTS - 1] == FREE {
                return None;
            }
            at = self.after(at);
        }
    }

    /// A bucket of the usual size stays in the cache meanwhile, so this takes nanoseconds for each row.
    fn index(&mut self, more: usize, hasher: &KeyedHasher) {
        let rows = std::mem::take(&mut self.rows);
        self.groups = Box::default();
        self.groups = vec![Group([FREE; SLOTS]); groups_for(rows.count() + more)].into();
        let places = (2 * rows.end()).max(LEAST_PLACES).next_power_of_two();
        self.place_mask = u32::try_from(places - 1).unwrap_or(u32::MAX);
        for (place, key) in rows.keys_from(0).take(rows.count()) {
            self.point(Secret::of(key, hasher), place);
        }
        self.rows = rows;
    }

    #[inline]
    fn point(&mut self, secret: Secret, place: u32) {
        let mut at = self.home(secret);
        loop {
            let free = self.groups[at].positions(|slot| slot == FREE);
            if free != 0 {
                return self.groups[at].0[free.trailing_zeros() as usize] = self.tag(secret) | place;
            }
            at = self.after(at);
        }
    }

    #[inline]
    fn tag(&self, secret: Secret) -> u32 {
        secret.0 as u32 & !self.place_mask
    }

    #[inline]
    fn home(&self, secret: Secret) -> usize {
        (((secret.0 >> 32) * self.groups.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 < self.groups.len() { at + 1 } else { 0 }
    }
}

fn groups_for(count: usize) -> usize {
    (count + count.div_ceil(4)).div_ceil(SLOTS)
}

/// A usual key is two words, which are compared in less time than a call takes.
#[inline(always)]
fn is_same(a: &[u8], b: &[u8]) -> bool {
    match a.len() {
        length if length != b.len() => false,
        8..=16 => a.first_chunk::<8>() == b.first_chunk() && a.last_chunk::<8>() == b.last_chunk(),
        _ => a == b,
    }
}

#[test]
fn keys_differ_by_any_byte() {
    for length in 0..40 {
        let key = vec![7; length];
        let other = |at| [&key[..at], &[8], &key[at + 1..]].concat();
        assert!(is_same(&key, &key.clone()) && !is_same(&key, &vec![7; length + 1]));
        assert!((0..length).all(|at| !is_same(&key, &other(at))));
    }
}
