//! The first and last `key_seq` delivered for each key, by which the [rule] judges its readings.
//!
//! A fleet has millions of keys and every replica holds its share, so the rows lie end to end in [pages], and the
//! [index] holds only their places. A key costs its own length and at most 24 bytes, or 30 if its numbers need over 32 bits.

mod ahead;
mod delivery;
mod index;
mod pages;
mod row;
mod rule;
mod stored;
#[cfg(test)]
mod tests;
mod verdicts;

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;
use tidelog_block::Block;
use tidelog_protocol::{Offset, Records, SavedOf, Timestamp};

pub(crate) use self::ahead::KeysAhead;
pub(crate) use self::delivery::{AfterALoss, Delivery};
use self::index::{Hash, Index};
use self::pages::Pages;
use self::row::rows;
pub(crate) use self::row::{Row, Span, second_of};
pub(crate) use self::rule::Terms;
pub use self::rule::Verdict;
pub use self::verdicts::Verdicts;
use crate::places::LOOKUPS_AT_ONCE;

#[derive(Debug, Default)]
pub(crate) struct KeyTable {
    pages: Pages,
    index: Index,
    /// The latest second in any row. It never goes back, so a key that expired and began again outranks its old self.
    clock: u32,
    /// While a leader is copying the table to children, the place of each row that has changed since.
    changes: Option<Vec<u32>>,
    /// How many records it has taken in since it was loaded.
    saved_count: u64,
}

impl KeyTable {
    fn with_room_for(keys: usize) -> Self {
        let mut table = Self { pages: Pages::with_room_for(keys), ..Self::default() };
        table.index.rebuild(&table.pages, keys);
        table
    }

    pub fn get(&self, key: &[u8]) -> Option<Span> {
        Some(self.find(self.index.hash(key), key)?.1.span)
    }

    /// Starts loading the rows of those records that have a `key_seq`.
    pub fn warm<'a>(&self, batches: impl Iterator<Item = Records<'a>>) {
        if self.is_empty() {
            return;
        }
        let mut keys = Batch::new();
        for records in batches {
            for (record, _) in records.sound() {
                if record.key_seq.is_some() {
                    keys.push(record.key);
                }
                if keys.len() == LOOKUPS_AT_ONCE {
                    self.warm_batch(keys.drain(..));
                }
            }
        }
        self.warm_batch(keys.drain(..));
    }

    /// Nearly every lookup misses the cache twice. Begun together, the misses overlap.
    fn warm_batch<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) -> Batch<Hash> {
        let hashes =
            Batch::from_iter(keys.map(|key| self.index.hash(key)).inspect(|it| self.index.warm(*it)));
        hashes.iter().filter_map(|hash| self.index.find(*hash, Some)).for_each(|it| self.pages.warm(it));
        hashes
    }

    /// Takes in a committed block's delivered readings, which its leader has judged. Only their frames are read, and no row is printed.
    /// It gives the offsets of the kept ones, in any order.
    pub fn add(&mut self, block: &Block, after_a_loss: Option<&AfterALoss>) -> Vec<Offset> {
        let (mut numbered, mut kept) = (Vec::new(), Vec::new());
        let walked = block.walk_packed(
            |frame| frame.has_key_seqs,
            |saved @ SavedOf { offset, record, .. }| {
                if record.numbering.is_kept {
                    kept.push(offset);
                } else if let Some(key_seq) = record.key_seq {
                    if numbered.is_empty() {
                        numbered.reserve(block.count());
                    }
                    numbered.push((record.key, Delivery::in_log(&saved, key_seq, after_a_loss)));
                }
            },
        );
        walked.expect("a committed block is damaged");
        for numbered in numbered.chunks(LOOKUPS_AT_ONCE) {
            let hashes = self.warm_batch(numbered.iter().map(|(key, ..)| *key));
            numbered.iter().zip(&hashes).for_each(|(reading, hash)| self.save(*hash, *reading));
        }
        kept
    }

    #[inline]
    fn save(&mut self, hash: Hash, reading @ (key, Delivery { key_seq, digest, .. }): (&[u8], Delivery)) {
        self.saved_count += 1;
        match self.index.find(hash, Some).zip(digest) {
            Some((place, digest)) if self.pages.advance(place, (key, key_seq, digest), self.clock) => {
                self.changes.iter_mut().for_each(|changes| changes.push(place))
            }
            _ => self.rewrite(hash, reading),
        }
    }

    fn rewrite(&mut self, hash: Hash, (key, reading): (&[u8], Delivery)) {
        // The block's date is from its leader's clock, which may be wrong. So the row waits for the cluster's.
        let (saved_in_second, is_undated) = (self.clock, true);
        self.update(hash, key, |old| {
            let known = old.map(|row| row.span);
            debug_assert!(
                known.is_none_or(|known| known.last < reading.key_seq),
                "a key's delivered numbers rise"
            );
            Row { key, span: Span::after(known, reading), saved_in_second, is_undated }
                .unless_outranked_by(old)
        });
    }

    pub fn saved_count(&self) -> u64 {
        self.saved_count
    }

    /// Takes in rows from a parent. Of two rows for a key the later wins, so order does not matter.
    pub fn inherit(&mut self, encoded: &[u8]) {
        in_batches(rows(encoded), |rows| {
            for (row, hash) in rows.iter().zip(&self.warm_batch(rows.iter().map(|row| row.key))) {
                self.clock = self.clock.max(row.saved_in_second);
                self.update(*hash, row.key, |old| row.unless_outranked_by(old));
            }
        });
    }

    /// Gives a key these numbers, whatever it had, and a rank of at least this second.
    pub fn replace(&mut self, key: &[u8], span: Span, second: u32) {
        self.update(self.index.hash(key), key, |old| {
            let saved_in_second = old.map_or(second, |old| old.saved_in_second.max(second));
            Row { key, span, saved_in_second, is_undated: true }
        });
    }

    #[inline]
    fn update<'a>(&mut self, hash: Hash, key: &'a [u8], new: impl FnOnce(Option<Row<'_>>) -> Row<'a>) {
        let (old_place, old) = self.find(hash, key).unzip();
        let row = new(old);
        let place = self.pages.put(old_place, row);
        if old_place != Some(place) {
            self.index.point(hash, old_place, place, &self.pages);
        }
        self.changes.iter_mut().for_each(|changes| changes.push(place));
    }

    #[inline]
    fn find(&self, hash: Hash, key: &[u8]) -> Option<(u32, Row<'_>)> {
        self.index.find(hash, |place| Some((place, self.row_at(place).filter(|row| row.key == key)?)))
    }

    /// Dates the undated rows `now`, and forgets the keys that have been `silent_since` before then.
    pub fn sweep(&mut self, now: Timestamp, silent_since: Timestamp) {
        self.clock = self.clock.max(second_of(now));
        std::mem::take(&mut self.pages).drain(|row| {
            let saved_in_second = if row.is_undated { self.clock } else { row.saved_in_second };
            let row = Row { saved_in_second, is_undated: false, ..row };
            if !row.is_older_than(silent_since) {
                self.pages.put(None, row);
            }
        });
        self.pages.shrink_to_fit();
        self.index.rebuild(&self.pages, 0);
        self.changes = None;
    }

    /// Any of the numbers of the keys that are `affected` may be of a record that is lost.
    pub fn note_gap(&mut self, affected: impl Fn(&[u8]) -> bool) {
        let (mut place, end, mut key) = (0, self.end(), Vec::new());
        while place < end {
            let (row, length) = self.rows_in(place..end).next().expect("rows fill their places");
            if let Some(row) = row.filter(|row| affected(row.key)) {
                row.key.clone_into(&mut key);
                let row = row.after_a_gap().with_key(&key);
                self.update(self.index.hash(&key), &key, |_| row);
            }
            place += length;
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

    /// The places of the rows that have changed, in order, with repeats.
    pub fn changes(&self) -> &[u32] {
        self.changes.as_deref().unwrap_or_default()
    }

    /// `None` if that row has moved to a later place, which is then among the [changes](Self::changes).
    #[inline]
    pub fn row_at(&self, place: u32) -> Option<Row<'_>> {
        self.pages.row_at(place)
    }

    /// The rows between two places, as [`row_at`](Self::row_at) gives them, and how many places each takes.
    pub fn rows_in(&self, places: Range<usize>) -> impl Iterator<Item = (Option<Row<'_>>, usize)> {
        let mut reached = places.start;
        self.pages
            .walk(places)
            .map(move |(places, row)| (row, places.end - std::mem::replace(&mut reached, places.end)))
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.pages.rows().map(|(_, row)| row)
    }

    /// The place that follows its last row.
    pub fn end(&self) -> usize {
        self.pages.end()
    }

    pub fn len(&self) -> usize {
        self.pages.count()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The size of its rows in pieces or in a file.
    pub fn encoded_bytes(&self) -> usize {
        self.pages.encoded_bytes()
    }

    /// About the same for the rows in so many places.
    pub fn encoded_bytes_in(&self, places: usize) -> usize {
        (places * self.encoded_bytes()).div_ceil(self.end().max(1))
    }

    pub fn mean_row_bytes(&self) -> usize {
        self.encoded_bytes() / self.len().max(1)
    }

    #[cfg(test)]
    pub fn encoded(&self) -> Vec<u8> {
        let mut encoded = Vec::new();
        self.rows().for_each(|row| row.write(&mut encoded));
        encoded
    }

    pub fn into_encoded(self) -> Bytes {
        drop(self.index);
        let mut encoded = Vec::with_capacity(self.pages.encoded_bytes());
        self.pages.drain(|row| row.write(&mut encoded));
        encoded.into()
    }

    pub fn memory_bytes(&self) -> usize {
        self.pages.memory_bytes() + self.index.memory_bytes() + size_of_val(self.changes())
    }
}

type Batch<T> = SmallVec<[T; LOOKUPS_AT_ONCE]>;

#[inline]
fn in_batches<T>(items: impl Iterator<Item = T>, mut take: impl FnMut(&[T])) {
    let mut batch = Batch::new();
    for item in items {
        batch.push(item);
        if batch.len() == LOOKUPS_AT_ONCE {
            take(&batch);
            batch.clear();
        }
    }
    take(&batch);
}
