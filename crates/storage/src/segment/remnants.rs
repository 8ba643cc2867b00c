//! Making what can be made of a chunk that is written out and damaged. Nothing here is checked, so only a checksum of
//! the whole chunk can say whether it is right.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidelog_protocol::{Block, HashRange, Record, Timestamp, codec};

use super::chunk::{Row, Shape};
use super::order::Stored;
use super::patchwork::Remaining;
use super::{Chunk, Index, Pieces};
use crate::Entry;
use crate::piece::{self, CHECKSUM_BYTES};

/// The entries that `bytes` seem to hold. Those that are `known` stand in for an index that is damaged.
pub fn guess_entries(
    file: &impl Pieces,
    chunk: &Chunk,
    bytes: &[u8],
    known: &Remaining,
) -> Option<Remaining> {
    let (index, mut rest) = bytes.split_at_checked(chunk.index_bytes as usize)?;
    let index = piece::open(index, file.seed(chunk.region.at)).and_then(codec::decode::<Index>).ok();
    let mut buckets = Vec::new();
    loop {
        let at = chunk.region.at + (bytes.len() - rest.len()) as u64;
        let size = match &index {
            Some(index) => index.buckets.get(buckets.len()).map(|(_, size)| *size as usize),
            None => size_of_bucket(rest, file.seed(at)),
        };
        let Some(size) = size else { break };
        buckets.push((at, rest.split_off(..size)?));
    }
    // Their count is known, whatever has become of it here.
    rest.split_off(..codec::encoded_bytes(&known.len()))?;
    let rows: Vec<Row> = known.iter().map_while(|_| codec::take(&mut rest).ok()).collect();
    let index =
        index.or_else(|| rows.iter().zip(known).find_map(|(row, entry)| index_of(row, entry.as_ref()?)))?;

    let (mut records, mut damaged) = (BTreeMap::new(), Vec::new());
    for (number, (at, bucket)) in buckets.into_iter().enumerate() {
        let Ok(mut body) = piece::open(bucket, file.seed(at)) else {
            damaged.push((number, bucket));
            continue;
        };
        while let Ok(record) = index.take_record(&mut body) {
            records.insert((record.saved_at, record.offset), record);
        }
    }
    // A record may begin anywhere after the damage. Little else has a hash of the bucket's, and an entry's time and offset.
    for (number, bucket) in damaged {
        let found = (0..bucket.len()).filter_map(|at| index.take_record(&mut &bucket[at..]).ok());
        for record in found.filter(|it| index.overlapping(HashRange::only(it.hash)).contains(&number)) {
            records.entry((record.saved_at, record.offset)).or_insert(record);
        }
    }
    let entry = |Row { term, command, block }: Row| {
        let own: Vec<Stored> = match block {
            Shape::Sorted { place, count } => {
                let (first, time) = index.absolute(place);
                records
                    .range((time, first)..(time, first.checked_add(count.into())?))
                    .map(|(_, it)| *it)
                    .collect()
            }
            Shape::Verbatim(_) => Vec::new(),
        };
        let block = index.block(block, &mut &own[..]).ok()?;
        Some(Entry { index: 0, term, command: Bytes::copy_from_slice(command), block })
    };
    Some(rows.into_iter().map(entry).collect())
}

/// Where the first record ends that is followed by the checksum of all before it.
fn size_of_bucket(bytes: &[u8], seed: u64) -> Option<usize> {
    let mut rest = bytes;
    loop {
        codec::take_steps(&mut rest).ok()?;
        Record::take(&mut rest).ok()?;
        let size = bytes.len() - rest.len() + CHECKSUM_BYTES;
        if piece::open(bytes.get(..size)?, seed).is_ok() {
            return Some(size);
        }
    }
}

/// An index without buckets, from an entry and its line in the table.
fn index_of(row: &Row, entry: &Entry) -> Option<Index> {
    let (Shape::Sorted { place: (offset, time), .. }, block) = (&row.block, Block::parse(&entry.block).ok()?)
    else {
        return None;
    };
    let base =
        (block.first_offset.wrapping_sub(*offset), Timestamp(block.saved_at.0.wrapping_sub(*time as u64)));
    Some(Index { base, buckets: Vec::new() })
}
