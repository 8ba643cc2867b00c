//! The records that a partition has just committed, and each reader's part of them.
//!
//! It is the records that are indexed, and not the readers, who may ask for any number of overlapping ranges. So a
//! reader costs the records in its range, and one that can take nothing costs nothing.

use std::cell::{Cell, OnceCell};
use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;
use tidelog_protocol::net::Pressure;
use tidelog_protocol::{Block, HashRange, KeyHash, Offset, Page, Timestamp, marks};

use super::subscriber::Subscriber;

/// For one reader in one batch interval.
const USUAL_RECORDS: usize = 128;

pub(super) struct Fresh<'a> {
    pub offsets: Range<Offset>,
    /// One for each of those offsets.
    records: Vec<(KeyHash, Timestamp, &'a [u8])>,
    /// From the lowest of their hashes to the highest.
    hashes: HashRange,
    /// Their hashes and offsets, in hash order. Only a reader that wants some and not others needs it.
    by_hash: OnceCell<Vec<(KeyHash, Offset)>>,
    /// How many records have been picked out for such readers, whether or not they could take them.
    pub picked: Cell<usize>,
}

impl<'a> Fresh<'a> {
    /// `None` unless the blocks follow each other. A replica that starts over replays those that it has given before.
    pub fn parse(blocks: &'a [Bytes]) -> Option<Self> {
        let blocks: Vec<_> = blocks.iter().filter_map(|block| Block::parse(block).ok()).collect();
        let offsets = blocks.first()?.first_offset..blocks.last()?.end_offset();
        if !blocks.is_sorted_by(|a, b| a.end_offset() == b.first_offset) {
            return None;
        }
        let mut records = Vec::with_capacity((offsets.end - offsets.start) as usize);
        for block in &blocks {
            records.extend(block.iter().map(|(_, record, encoded)| (record.hash, block.saved_at, encoded)));
        }
        let hashes = || records.iter().map(|(hash, ..)| *hash);
        let hashes = HashRange::new(hashes().min()?, hashes().max()?)?;
        Some(Self { offsets, records, hashes, by_hash: OnceCell::new(), picked: Cell::new(0) })
    }

    /// The next page of a subscriber that has reached these records, if any of them are for it. It is made in `scratch`.
    pub fn page_for(
        &self,
        subscriber: &Subscriber,
        pressure: Pressure,
        scratch: &mut Vec<u8>,
    ) -> Option<Page> {
        if subscriber.range.covers(self.hashes) {
            return self.page_of(subscriber.next..self.offsets.end, subscriber, pressure, scratch);
        }
        let by_hash = self.by_hash.get_or_init(|| {
            let mut all: Vec<_> =
                self.records.iter().map(|(hash, ..)| *hash).zip(self.offsets.clone()).collect();
            all.sort_unstable();
            all
        });
        let first = by_hash.partition_point(|(hash, _)| *hash < subscriber.range.first());
        let inside = by_hash[first..].iter().take_while(|(hash, _)| *hash <= subscriber.range.last());
        let mut wanted: SmallVec<[_; USUAL_RECORDS]> = inside.map(|(_, offset)| *offset).collect();
        self.picked.set(self.picked.get() + wanted.len());
        wanted.retain(|it| *it >= subscriber.next);
        wanted.sort_unstable();
        self.page_of(wanted.iter().copied(), subscriber, pressure, scratch)
    }

    fn page_of(
        &self,
        wanted: impl Iterator<Item = Offset>,
        subscriber: &Subscriber,
        pressure: Pressure,
        scratch: &mut Vec<u8>,
    ) -> Option<Page> {
        let (mut page, mut next) = (None, self.offsets.end);
        for offset in wanted {
            let (_, saved_at, encoded) = self.records[(offset - self.offsets.start) as usize];
            let page = page.get_or_insert_with(|| subscriber.begin_page(std::mem::take(scratch)));
            page.push(offset, saved_at, encoded);
            if page.bytes() >= subscriber.allowance(pressure) {
                marks::reached("reader ran out of credit");
                next = offset + 1;
                break;
            }
        }
        Some(page?.finish(next))
    }
}
