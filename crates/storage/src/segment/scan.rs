//! Finding the chunks of a file that nothing describes. A chunk's table or index, and a stub, each have a checksum that holds only
//! at their own place, so every place is tried.

use std::ops::Range;

use bytes::Bytes;
use tidelog_protocol::{Digest, HashRange, PartitionId, codec};

use super::mending::blocks_left;
use super::order::{Stored, by_offset};
use super::sorted::Row;
use super::{Effort, Index, Pieces, SegmentFile, Stub};
use crate::object::PackedIndex;
use crate::piece::{self, CHECKSUM_BYTES};
use crate::region::{Chunk, Head, Region};
use crate::table::Table;
use crate::{Entry, Fatal, FileName};

const READ_BYTES: usize = 1 << 20;
/// No table, index or stub is larger.
const HEAD_BYTES: usize = 256 << 10;
/// None begins with so many.
const ZEROS: [u8; 16] = [0; 16];

/// One chunk.
pub enum Found<'a> {
    /// Its blocks, or [what is left](blocks_left) of them.
    Blocks(Vec<Bytes>),
    /// Those of a sorted chunk's records that are intact, in order.
    Records(Vec<Stored<'a>>),
    Stub(Stub),
}

/// Hands `take` each chunk from `at` on, and where it lies. `read` gives fewer bytes only where the file ends.
pub fn scan<E>(
    partition: PartitionId,
    mut at: u64,
    read: impl Fn(u64, usize) -> Result<Vec<u8>, E>,
    mut take: impl FnMut(Range<u64>, Found<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let (mut window_at, mut window) = (at, read(at, READ_BYTES)?);
    // Where the last that was found ends.
    let mut taken = at;
    loop {
        if window.len() == READ_BYTES && at + HEAD_BYTES as u64 > window_at + READ_BYTES as u64 {
            (window_at, window) = (at, read(at, READ_BYTES)?);
        }
        let Some(head) = window.get((at - window_at) as usize..).filter(|it| !it.is_empty()) else {
            return Ok(());
        };
        if head.starts_with(&ZEROS) {
            at += (head.iter().take_while(|byte| **byte == 0).count() - ZEROS.len()) as u64 + 1;
        } else if let Some((table, region)) =
            Table::find(head, at, |at| partition.seed(at)).filter(|(_, region)| region.at >= taken.min(at))
        {
            let chunk = read(region.at, region.bytes as usize)?.into();
            take(region.at..region.end(), Found::Blocks(blocks_left(&table, &chunk)))?;
            (at, taken) = (region.end(), region.end());
        } else if let Some((index, index_bytes)) = PackedIndex::at(head, partition.seed(at)) {
            let rest = read(at + index_bytes as u64, index.bytes_after() as usize)?;
            let runs = index.unpack_intact(&rest);
            let records = runs.iter().flat_map(|run| run.records(HashRange::ALL)).collect();
            // If it is cut short, the file must be seen to end in bytes that are of no whole chunk.
            let is_whole = rest.len() as u64 == index.bytes_after();
            taken = at + (index_bytes + if is_whole { rest.len() } else { 0 }) as u64;
            take(std::mem::replace(&mut at, taken)..taken, Found::Records(by_offset(records)))?;
        } else if let Some((index, index_bytes)) = index_at(head, partition.seed(at)) {
            let start = at;
            at += index_bytes as u64;
            let bytes = index.bytes(0..index.buckets.len()) as usize;
            let rest = read(at, bytes + HEAD_BYTES)?;
            let (mut left, mut records) = (&rest[..], Vec::new());
            for (bucket, (_, size)) in index.buckets.iter().enumerate() {
                let Some(piece) = left.split_off(..*size as usize) else { break };
                records
                    .extend(index.records(&partition, at, bucket..bucket + 1, piece).into_iter().flatten());
                at += u64::from(*size);
            }
            at += table_bytes(left, partition.seed(at), &index).unwrap_or(0) as u64;
            take(start..at, Found::Records(by_offset(records)))?;
            taken = at;
        } else {
            if let Some((start, stub)) = Stub::find(&partition, taken, at, head) {
                taken = start + stub.bytes();
                take(start..taken, Found::Stub(stub))?;
            }
            at += 1;
        }
    }
}

/// The records that are left of a damaged chunk, in order. The blocks need not be those that it was made of.
pub fn intact_blocks(file: &SegmentFile, Chunk { region, .. }: &Chunk) -> Result<Vec<Bytes>, Fatal> {
    if let Some(stub) = Stub::read(file, *region, Effort::Recover)? {
        return blocks_of(&stub, file);
    }
    let mut blocks = Vec::new();
    let read = |at, bytes: usize| file.read(at, bytes.min(region.end().saturating_sub(at) as usize));
    scan(file.partition, region.at, read, |place, found| {
        // Any that begins further on is left over from before the chunk.
        match found {
            _ if place.start != region.at => {}
            Found::Blocks(found) => blocks = found,
            Found::Records(records) => blocks.extend(records.iter().map(Stored::block)),
            Found::Stub(_) => {}
        }
        Ok(())
    })?;
    Ok(blocks)
}

/// The digest of all the blocks that can be found in a file, unless some are in a damaged chunk.
pub fn digest_without_footer(file: &SegmentFile) -> Result<Option<Digest>, Fatal> {
    let (mut digest, mut is_intact) = (Digest::default(), true);
    let take = |Range { start: at, end }: Range<u64>, found: Found<'_>| {
        let blocks = match found {
            Found::Stub(stub) => blocks_of(&stub, file)?,
            Found::Blocks(_) | Found::Records(_) => {
                let entries = entries_between(file, at, end)?;
                is_intact &= entries.is_some();
                entries.unwrap_or_default().into_iter().map(|it| it.block).collect()
            }
        };
        digest = blocks.iter().filter(|it| !it.is_empty()).fold(digest, |digest, it| digest.then(it));
        Ok(())
    };
    scan(file.partition, 0, |at, bytes| file.read(at, bytes), take)?;
    Ok(is_intact.then_some(digest))
}

/// Hands `take` the entries of each chunk from the start of the file, until one is missing or damaged, or `take` returns `false`.
pub fn start_without_footer<E: From<Fatal>>(
    file: &SegmentFile,
    mut take: impl FnMut(Vec<Entry>) -> Result<bool, E>,
) -> Result<(), E> {
    let (next_at, mut last_index) = (std::cell::Cell::new(Some(0)), 0);
    // The scan ends where the file seems to.
    let read = |at, bytes| Ok(file.read(at, if next_at.get().is_some() { bytes } else { 0 })?);
    scan(file.partition, 0, read, |place, found| {
        let entries = match found {
            _ if next_at.take() != Some(place.start) => None,
            Found::Blocks(_) | Found::Records(_) => entries_between(file, place.start, place.end)?,
            Found::Stub(stub) => choices_of(&stub, file)?
                .into_iter()
                .map(|mut it| it.pop().filter(|_| it.is_empty()))
                .collect(),
        };
        if let Some(mut entries) = entries {
            for entry in &mut entries {
                last_index += 1;
                entry.index = last_index;
            }
            next_at.set(take(entries)?.then_some(place.end));
        }
        Ok(())
    })
}

/// The entries of the chunk that lies there, if it is intact. A sorted one's indexes are not known.
fn entries_between(file: &SegmentFile, at: u64, end: u64) -> Result<Option<Vec<Entry>>, Fatal> {
    let bytes = file.read(at, (end - at) as usize)?;
    if let Some((table, _)) = Table::find(&bytes, at, |at| file.seed(at)) {
        let entries = || table.rows.iter().map(|row| codec::decode(&bytes[row.entry.clone()]).ok()).collect();
        return Ok(table.holds(&bytes).then(entries).flatten());
    }
    let head = Head::Index(index_at(&bytes, file.seed(at)).map_or(0, |(_, bytes)| bytes as u32));
    let chunk = Chunk { region: Region::of(at, &bytes), head, last_index: u64::MAX, end_offset: 0 };
    Ok(chunk.decode(file, &bytes).ok())
}

fn blocks_of(stub: &Stub, file: &SegmentFile) -> Result<Vec<Bytes>, Fatal> {
    let (names, read) =
        (|it| Ok(vec![FileName::Shared(it)]), |name, at, bytes| file.disk.read(name, at, bytes));
    let mut blocks = Vec::new();
    for (place, choices) in choices_of(stub, file)?.into_iter().enumerate() {
        if choices.is_empty() {
            blocks.extend(stub.block_left(place, names, read)?);
        }
        blocks.extend(choices.into_iter().map(|it| it.block));
    }
    Ok(blocks)
}

fn choices_of(stub: &Stub, file: &SegmentFile) -> Result<Vec<Vec<Entry>>, Fatal> {
    let (names, read) =
        (|it| Ok(vec![FileName::Shared(it)]), |name, at, bytes| file.disk.read(name, at, bytes));
    stub.choices(file.partition, names, read)
}

fn index_at(head: &[u8], seed: u64) -> Option<(Index, usize)> {
    let mut rest = head;
    let index = codec::take(&mut rest).ok()?;
    let bytes = head.len() - rest.len() + CHECKSUM_BYTES;
    piece::open(head.get(..bytes)?, seed).ok().map(|_| (index, bytes))
}

/// The size of the entry table that `bytes` begin with, if it is intact. Its checksum may itself begin with zeros.
fn table_bytes(bytes: &[u8], seed: u64, index: &Index) -> Option<usize> {
    let mut rest = bytes;
    codec::take::<Vec<Row>>(&mut rest).ok()?;
    let padded = bytes.len() - rest.len() + rest.iter().take_while(|byte| **byte == 0).count();
    let is_end = |end: &usize| bytes.get(..*end).is_some_and(|table| piece::open(table, seed).is_ok());
    let with_ties = bytes.len() - rest.len() + index.ties_bytes() + CHECKSUM_BYTES;
    (padded..=padded + CHECKSUM_BYTES).rev().chain([with_ties]).find(is_end)
}
