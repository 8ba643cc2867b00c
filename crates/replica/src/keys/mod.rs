//! The first and last `key_seq` delivered for each key, by which the [rule] judges its readings.
//!
//! A fleet has millions of keys and every replica holds its share. They are kept in small [buckets], each for a range of
//! their stream's hashes. So a reshard [hands on](handover) whole buckets, and no insert works on more than one.
//! A key costs its own length and at most 24 bytes, or 31 if some numbers need over 32 bits. A follower takes up to a
//! sixteenth more, to [defer](deferred) readings.

mod ahead;
mod bucket;
mod buckets;
mod deferred;
mod delivery;
mod handover;
mod row;
mod rows;
mod rule;
mod stored;
#[cfg(test)]
mod tests;
mod verdicts;

use bytes::Bytes;
use smallvec::SmallVec;
use tidelog_block::Block;
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::{HashFunction, KeyHash, KeyedHasher, Offset, Records, SavedOf, Timestamp, prefetch};

pub(crate) use self::ahead::KeysAhead;
use self::bucket::Bucket;
pub(crate) use self::bucket::Key;
use self::buckets::Size;
pub(crate) use self::delivery::{AfterALoss, Delivery};
pub(crate) use self::handover::{Handover, piece_of};
pub(crate) use self::row::{Row, Span, second_of};
pub(crate) use self::rule::Terms;
pub use self::rule::Verdict;
pub use self::verdicts::Verdicts;
use crate::places::LOOKUPS_AT_ONCE;

/// So many are worth forgetting, while no child has been sent any row.
const MANY_CHANGES: Threshold = Threshold::new("changes that no child needs", 2, 1024);

#[derive(Debug)]
pub(crate) struct KeyTable {
    /// In the order of their hashes. Together they have all.
    buckets: Vec<Bucket>,
    /// The first hash of each bucket but the first.
    cuts: Vec<KeyHash>,
    hash: HashFunction,
    hasher: KeyedHasher,
    size: Size,
    last_serial: u32,
    /// The latest second in any row. It never goes back, so a key that expired and began again outranks its old self.
    clock: u32,
    /// While a leader is copying the table to children, the place of each row that has changed since.
    changes: Option<Vec<Place>>,
    /// How many records it has taken in since it was loaded.
    saved_count: u64,
    may_defer: bool,
    /// The latest readings, which no bucket and no size shows yet.
    deferred: Vec<u8>,
}

/// Where a row is, unless its bucket has been replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Place {
    hash: KeyHash,
    serial: u32,
    at: u32,
}

/// An older release's entries split no bucket, since its sealed files have all rows in the order in which their keys came.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Layout {
    InBuckets,
    InOneBucket,
}

impl Default for KeyTable {
    fn default() -> Self {
        let (cuts, hash, hasher, size, last_serial, clock, changes, saved_count) = Default::default();
        Self {
            buckets: vec![Bucket::default()],
            cuts,
            hash,
            hasher,
            size,
            last_serial,
            clock,
            changes,
            saved_count,
            may_defer: false,
            deferred: Vec::new(),
        }
    }
}

impl KeyTable {
    /// Tells a table that is new, or has just been loaded, how its stream places keys.
    pub fn hash_by(&mut self, hash: HashFunction) {
        self.hash = hash;
    }

    pub fn hash_function(&self) -> HashFunction {
        self.hash
    }

    #[inline]
    pub fn key<'a>(&self, key: &'a [u8]) -> Key<'a> {
        self.key_with_hash(key, self.hash.hash(key))
    }

    /// A record that has a `key_seq` has its key's own hash.
    #[inline]
    pub fn key_with_hash<'a>(&self, key: &'a [u8], hash: KeyHash) -> Key<'a> {
        Key::new(key, hash, &self.hasher)
    }

    pub fn get(&self, key: &[u8]) -> Option<Span> {
        self.numbers_of(self.key(key))
    }

    #[inline]
    fn numbers_of(&self, key: Key<'_>) -> Option<Span> {
        self.assert_caught_up();
        let bucket = &self.buckets[self.position(key.hash)];
        Some(bucket.rows.row_at(bucket.find(key)?).span)
    }

    /// Starts loading the rows of those records that have a `key_seq`.
    pub fn warm<'a>(&self, batches: impl Iterator<Item = Records<'a>>) {
        if !self.is_empty() {
            let records = batches.flat_map(Records::sound).filter(|(record, _)| record.key_seq.is_some());
            let keys = records.map(|(record, _)| self.key_with_hash(record.key, record.hash));
            in_batches(keys, |keys| _ = self.warm_batch(keys.iter().copied()));
        }
    }

    /// Nearly every lookup misses the cache twice. Begun together, the misses overlap.
    ///
    /// It gives the position of each key's bucket, and the place of the row there that is most likely its own.
    #[inline]
    fn warm_batch<'a>(
        &self,
        keys: impl Iterator<Item = Key<'a>> + Clone,
    ) -> [(usize, Option<u32>); LOOKUPS_AT_ONCE] {
        let mut likely = [(0, None); LOOKUPS_AT_ONCE];
        for (key, (position, _)) in keys.clone().zip(&mut likely) {
            *position = self.position(key.hash);
            prefetch(&self.buckets[*position]);
        }
        keys.clone().zip(&likely).for_each(|(key, (position, _))| self.buckets[*position].warm_index(key));
        keys.zip(&mut likely).for_each(|(key, (position, at))| *at = self.buckets[*position].warm_row(key));
        likely
    }

    /// Takes in a committed block's delivered readings, which its leader has judged. Only their frames are read, and no row is printed.
    /// It gives the offsets of the kept ones, in any order.
    pub fn add(&mut self, block: &Block, after_a_loss: Option<&AfterALoss>) -> Vec<Offset> {
        let (mut numbered, mut kept) = (Vec::new(), Vec::new());
        let is_deferred = after_a_loss.is_some_and(AfterALoss::is_empty) && self.prepare_to_defer();
        if !is_deferred {
            self.catch_up();
        }
        let walked = block.walk_packed(
            |frame| frame.has_key_seqs,
            |saved @ SavedOf { offset, record, .. }| {
                if record.numbering.is_kept {
                    kept.push(offset);
                } else if let Some(key_seq) = record.key_seq {
                    self.saved_count += 1;
                    if is_deferred {
                        return self.defer((record.key, record.hash), key_seq, record.value_digest());
                    }
                    if numbered.is_empty() {
                        numbered.reserve(block.count());
                    }
                    let key = self.key_with_hash(record.key, record.hash);
                    numbered.push((key, Delivery::in_log(&saved, key_seq, after_a_loss)));
                }
            },
        );
        walked.expect("a committed block is damaged");
        let layout = if after_a_loss.is_some() { Layout::InBuckets } else { Layout::InOneBucket };
        numbered.chunks(LOOKUPS_AT_ONCE).for_each(|readings| self.save_batch(readings, layout));
        kept
    }

    fn save_batch(&mut self, readings: &[(Key<'_>, Delivery)], layout: Layout) {
        let (likely, serial) = (self.warm_batch(readings.iter().map(|(key, _)| *key)), self.last_serial);
        for (&(key, reading), (position, at)) in readings.iter().zip(likely) {
            // Rows move only when a bucket is replaced.
            let at = at.filter(|_| self.last_serial == serial);
            if !at.is_some_and(|at| self.advance((position, at), key, reading)) {
                self.save(key, reading, layout);
            }
        }
    }

    /// Saves a reading, if that row is its key's and only needs its next number. Says whether it has.
    #[inline(always)]
    fn advance(&mut self, (position, at): (usize, u32), key: Key<'_>, reading: Delivery) -> bool {
        let bucket = &mut self.buckets[position];
        let has_advanced = bucket.has_at(at, key)
            && reading.digest.is_some_and(|it| bucket.rows.advance(at, (reading.key_seq, it), self.clock));
        if let Some(changes) = self.changes.as_mut().filter(|_| has_advanced) {
            changes.push(Place { hash: key.hash, serial: bucket.serial, at });
        }
        has_advanced
    }

    #[inline(never)]
    fn save(&mut self, key: Key<'_>, reading: Delivery, layout: Layout) {
        // The block's date is from its leader's clock, which may be wrong. So the row waits for the cluster's.
        let (saved_in_second, is_undated) = (self.clock, true);
        self.update(key, layout, |old| {
            let known = old.map(|row| row.span);
            debug_assert!(known.is_none_or(|it| it.last < reading.key_seq), "a key's delivered numbers rise");
            Row { key: key.bytes, span: Span::after(known, reading), saved_in_second, is_undated }
                .unless_outranked_by(old)
        });
    }

    pub fn saved_count(&self) -> u64 {
        self.saved_count
    }

    fn inherit_rows<'a>(&mut self, rows: impl Iterator<Item = Row<'a>>, layout: Layout) {
        in_batches(rows, |rows| {
            let keys = Batch::from_iter(rows.iter().map(|row| self.key(row.key)));
            self.warm_batch(keys.iter().copied());
            for (row, key) in rows.iter().zip(&keys) {
                self.clock = self.clock.max(row.saved_in_second);
                self.update(*key, layout, |old| row.unless_outranked_by(old));
            }
        });
    }

    /// Gives a key these numbers, whatever it had, and a rank of at least this second.
    pub fn replace(&mut self, key: &[u8], span: Span, second: u32) {
        self.catch_up();
        self.update(self.key(key), Layout::InBuckets, |old| {
            let saved_in_second = old.map_or(second, |old| old.saved_in_second.max(second));
            Row { key, span, saved_in_second, is_undated: true }
        });
    }

    #[inline]
    fn update<'a>(&mut self, key: Key<'a>, layout: Layout, new: impl FnOnce(Option<Row<'_>>) -> Row<'a>) {
        let position = self.position(key.hash);
        let bucket = &self.buckets[position];
        let (old_place, bytes_before) = (bucket.find(key), bucket.rows.encoded_bytes());
        let row = new(old_place.map(|place| bucket.rows.row_at(place)));
        if !self.put(position, key, old_place, row) {
            self.replace_buckets(position..position + 1, [self.buckets[position].rows.widened()], &[]);
            self.put(position, key, self.buckets[position].find(key), row);
        }
        if old_place.is_none() && layout == Layout::InBuckets {
            self.split_if_full(position, bytes_before);
        }
    }

    /// Says whether the row has fitted its bucket's form.
    #[inline]
    fn put(&mut self, position: usize, key: Key<'_>, old_place: Option<u32>, row: Row<'_>) -> bool {
        let bucket = &mut self.buckets[position];
        self.size.remove(bucket);
        let place = bucket.put(key, old_place, row, &self.hasher);
        self.size.add(bucket);
        if let Some((changes, at)) = self.changes.as_mut().zip(place) {
            changes.push(Place { hash: key.hash, serial: bucket.serial, at });
        }
        place.is_some()
    }

    /// Dates the undated rows `now`, and forgets the keys that have been `silent_since` before then.
    pub fn sweep(&mut self, now: Timestamp, silent_since: Timestamp) {
        self.catch_up();
        self.deferred = Vec::new();
        self.clock = self.clock.max(second_of(now));
        for position in 0..self.buckets.len() {
            let dated = self.buckets[position].rows.iter().map(|(_, row)| {
                let saved_in_second = if row.is_undated { self.clock } else { row.saved_in_second };
                Row { saved_in_second, is_undated: false, ..row }
            });
            let rows = dated.filter(|row| !row.is_older_than(silent_since)).collect();
            self.replace_buckets(position..position + 1, [rows], &[]);
        }
        self.join_small_buckets();
    }

    /// Any of the numbers of the keys that are `affected` may be of a record that is lost.
    pub fn note_gap(&mut self, affected: impl Fn(&[u8]) -> bool) {
        self.catch_up();
        for position in 0..self.buckets.len() {
            let rows = self.buckets[position].rows.clone();
            for (place, row) in rows.iter().filter(|(_, row)| affected(row.key)) {
                let has_fitted = self.put(position, self.key(row.key), Some(place), row.after_a_gap());
                assert!(has_fitted, "its last number and its date are as they were");
            }
        }
    }

    /// Whether it, or a table that it has rows from, may have forgotten a key.
    pub fn has_been_swept(&self) -> bool {
        self.clock > 0
    }

    pub fn needs_sweep(&self, silent_since: Timestamp) -> bool {
        self.rows().any(|row| row.is_undated || row.is_older_than(silent_since))
    }

    /// Starts or stops noting which rows change.
    pub fn note_changes(&mut self, wanted: bool) {
        self.changes = wanted.then(|| self.changes.take().unwrap_or_default());
    }

    /// Forgets the changes if they are many, and says whether it has. Every handover must then begin again.
    pub fn forget_many_changes(&mut self) -> bool {
        let many = self.changes.as_mut().filter(|it| it.len() >= MANY_CHANGES.get());
        many.map(Vec::clear).is_some()
    }

    /// The places of the rows that have changed, in order, with repeats.
    fn changes(&self) -> &[Place] {
        self.changes.as_deref().unwrap_or_default()
    }

    /// `None` if that row has a later place, which is then among the [changes](Self::changes).
    #[inline]
    fn row_at(&self, place: Place) -> Option<Row<'_>> {
        let bucket = &self.buckets[self.position(place.hash)];
        (bucket.serial == place.serial).then(|| bucket.rows.row_at(place.at))
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.assert_caught_up();
        self.buckets.iter().flat_map(|bucket| bucket.rows.iter()).map(|(_, row)| row)
    }

    pub fn len(&self) -> usize {
        self.size.count
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The size of its rows in a sealed file.
    pub fn encoded_bytes(&self) -> usize {
        self.size.encoded_bytes
    }

    pub fn mean_row_bytes(&self) -> usize {
        self.encoded_bytes() / self.len().max(1)
    }

    #[cfg(test)]
    pub fn encoded(&self) -> Vec<u8> {
        let mut encoded = Vec::new();
        self.buckets.iter().for_each(|bucket| bucket.rows.write(&mut encoded));
        encoded
    }

    /// It frees each bucket as it goes, since the table may be much of the node's memory.
    pub fn into_encoded(mut self) -> Bytes {
        self.catch_up();
        let mut encoded = Vec::with_capacity(self.encoded_bytes());
        self.buckets.into_iter().for_each(|bucket| bucket.rows.write(&mut encoded));
        encoded.into()
    }

    pub fn memory_bytes(&self) -> usize {
        let directory_bytes = self.cuts.capacity() * (size_of::<KeyHash>() + size_of::<Bucket>());
        self.size.memory_bytes + directory_bytes + size_of_val(self.changes()) + self.deferred.capacity()
    }
}

type Batch<T> = SmallVec<[T; LOOKUPS_AT_ONCE]>;

#[inline]
fn in_batches<T>(items: impl Iterator<Item = T>, mut take: impl FnMut(&[T])) {
    let mut batch = Batch::new();
    items.for_each(|item| {
        batch.push(item);
        if batch.len() == LOOKUPS_AT_ONCE {
            take(&batch);
            batch.clear();
        }
    });
    take(&batch);
}
