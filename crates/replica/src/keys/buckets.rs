//! Which hashes each of a table's buckets has: splitting one that has grown, joining small ones, and taking in a parent's.
//!
//! A sealed file has the rows bucket by bucket, and every replica's must be the same. So all this follows from the log alone.

use std::ops::Range;

use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::{HashRange, KeyHash, marks};

use super::bucket::Bucket;
use super::rows::Rows;
use super::{KeyTable, Place};

/// A bucket is split once its rows would take this much of a sealed file. That takes about a tenth of a millisecond.
pub(super) const FULL_BUCKET_BYTES: Threshold = Threshold::new("a full bucket", 256, 64 << 10);

impl KeyTable {
    /// The position of the bucket that has this hash.
    #[inline]
    pub(super) fn position(&self, hash: KeyHash) -> usize {
        self.cuts.partition_point(|cut| *cut <= hash)
    }

    pub(super) fn hashes_of(&self, position: usize) -> HashRange {
        let first = position.checked_sub(1).map_or(KeyHash(0), |before| self.cuts[before]);
        let last = self.cuts.get(position).map_or(u64::MAX, |next| next.0 - 1);
        HashRange::new(first, KeyHash(last)).expect("the cuts ascend")
    }

    /// Puts buckets of these `parts` in place of others. The `cuts` lie between them.
    pub(super) fn replace_buckets(
        &mut self,
        old: Range<usize>,
        parts: impl IntoIterator<Item = Rows>,
        cuts: &[KeyHash],
    ) {
        let mut new = Vec::new();
        for rows in parts {
            let more = rows.count() / 8;
            self.last_serial = self.last_serial.wrapping_add(1);
            let mut bucket = Bucket::new(rows, more, &self.hasher);
            bucket.serial = self.last_serial;
            self.size.add(&bucket);
            if let Some(changes) = &mut self.changes {
                let place = |(at, key)| Place { hash: self.hash.hash(key), serial: bucket.serial, at };
                changes.extend(bucket.rows.keys_from(0).map(place));
            }
            new.push(bucket);
        }
        assert_eq!(new.len(), cuts.len() + 1, "there is a cut between any two buckets");
        self.cuts.reserve_exact(new.len().saturating_sub(old.len()));
        self.buckets.reserve_exact(new.len().saturating_sub(old.len()));
        self.cuts.splice(old.start..old.end - 1, cuts.iter().copied());
        self.buckets.splice(old, new).for_each(|bucket| self.size.remove(&bucket));
    }

    /// Splits a bucket in the middle of its keys, if it has just become full.
    ///
    /// Keys that have the same hash cannot be parted. So a bucket that is still full is tried again only once it has doubled.
    pub(super) fn split_if_full(&mut self, position: usize, bytes_before: usize) {
        let doublings = |bytes: usize| (bytes / FULL_BUCKET_BYTES.get()).checked_ilog2();
        if doublings(self.buckets[position].rows.encoded_bytes()) == doublings(bytes_before) {
            return;
        }
        let hashes = self.hashes_in(position);
        let mut sorted = hashes.clone();
        let (lower, &mut middle, higher) = sorted.select_nth_unstable(hashes.len() / 2);
        let cut = match lower.iter().any(|it| *it < middle) {
            true => Some(middle),
            false => higher.iter().copied().filter(|it| *it > middle).min(),
        };
        if let Some(cut) = cut.filter(|cut| self.hashes_of(position).split_at(*cut).is_some()) {
            marks::reached("a key table's bucket was split");
            self.split(position, cut, &hashes);
        }
    }

    fn hashes_in(&self, position: usize) -> Vec<KeyHash> {
        self.buckets[position].rows.keys_from(0).map(|(_, key)| self.hash.hash(key)).collect()
    }

    fn split(&mut self, position: usize, cut: KeyHash, hashes: &[KeyHash]) {
        let rows = &self.buckets[position].rows;
        let side = |is_right| {
            rows.iter()
                .zip(hashes)
                .filter(|(_, hash)| (**hash >= cut) == is_right)
                .map(|((_, row), _)| row)
                .collect()
        };
        self.replace_buckets(position..position + 1, [false, true].map(side), &[cut]);
    }

    /// Has a bucket begin at this hash, and gives its position.
    fn cut_at(&mut self, hash: KeyHash) -> usize {
        let position = self.position(hash);
        if self.hashes_of(position).first() == hash {
            return position;
        }
        self.split(position, hash, &self.hashes_in(position));
        position + 1
    }

    /// Takes in a parent's bucket. That is kept as it is, unless some rows of those hashes have come before it.
    pub(super) fn inherit_bucket(&mut self, hashes: HashRange, rows: Rows) {
        let start = self.cut_at(hashes.first());
        let end = hashes.last().0.checked_add(1).map(|next| self.cut_at(KeyHash(next)));
        let own = start..end.unwrap_or(self.buckets.len());
        if self.buckets[own.clone()].iter().all(|it| it.rows.count() == 0) {
            marks::reached("a child took a bucket of keys whole");
            self.clock = self.clock.max(rows.latest_second());
            self.replace_buckets(own, [rows], &[]);
        } else {
            marks::reached("a child had some of a bucket's keys already");
            self.inherit_rows(rows.iter().map(|(_, row)| row), super::Layout::InBuckets);
        }
    }

    /// Joins the small buckets that a reshard or a sweep has left.
    pub fn join_small_buckets(&mut self) {
        let mut right = 1;
        while let Some([a, b]) = self.buckets.get(right - 1..=right) {
            if a.rows.count() == 0 || b.rows.count() == 0 {
                self.size.remove(&self.buckets.remove(right - usize::from(a.rows.count() == 0)));
                self.cuts.remove(right - 1);
            } else if a.rows.encoded_bytes() + b.rows.encoded_bytes() <= FULL_BUCKET_BYTES.get() / 2 {
                let rows = a.rows.iter().chain(b.rows.iter()).map(|(_, row)| row).collect();
                self.replace_buckets(right - 1..right + 1, [rows], &[]);
            } else {
                right += 1;
            }
        }
        self.buckets.shrink_to_fit();
        self.cuts.shrink_to_fit();
    }
}

/// That of all of a table's buckets.
#[derive(Debug, Default)]
pub(super) struct Size {
    pub count: usize,
    pub encoded_bytes: usize,
    pub memory_bytes: usize,
}

impl Size {
    #[inline]
    pub fn add(&mut self, bucket: &Bucket) {
        self.count += bucket.rows.count();
        self.encoded_bytes += bucket.rows.encoded_bytes();
        self.memory_bytes += bucket.memory_bytes();
    }

    #[inline]
    pub fn remove(&mut self, bucket: &Bucket) {
        self.count -= bucket.rows.count();
        self.encoded_bytes -= bucket.rows.encoded_bytes();
        self.memory_bytes -= bucket.memory_bytes();
    }
}
