//! Reading the records of a hash range from chunks.

use tidelog_block::{Outline, RowTable};
use tidelog_protocol::Offset;

use super::{Effort, Index, Pieces, SegmentFile, Stub, by_offset};
use crate::Entry;
use crate::error::{ReadError, if_intact};
use crate::query::{Reading, Scanned};
use crate::region::Chunk;
use crate::table::Table;

/// Bounds the time for which a reader that finds little holds a thread.
pub const MAX_CHUNKS_A_READ: usize = 64;

/// Reads from the first few of `chunks`. There are no records between the last of them and `end`.
pub fn read_page(
    file: &SegmentFile,
    chunks: &[Chunk],
    end: Offset,
    mut reading: Reading,
) -> Result<Scanned, ReadError> {
    let chunks = reading.remaining(chunks);
    let (mut finished, mut bytes) = (0, 0);
    for chunk in chunks.iter().take(MAX_CHUNKS_A_READ) {
        let before = reading.bytes();
        match add(file, chunk, &mut reading) {
            // The next read will meet the damage, and this one can still give what came before it.
            Err(ReadError::Damaged) if finished > 0 => break,
            result => bytes += result?,
        }
        if reading.next < chunk.end_offset {
            break;
        }
        finished += 1;
        // A page that ended inside a chunk would have the next one scan that chunk again.
        if reading.is_over() || 2 * reading.bytes() - before >= reading.query.max_bytes {
            break;
        }
    }
    if finished == chunks.len() {
        reading.next = reading.next.max(end);
    }
    Ok(Scanned { page: reading.finish(), bytes })
}

/// Says how many bytes it has read.
fn add(file: &SegmentFile, chunk: &Chunk, reading: &mut Reading) -> Result<u64, ReadError> {
    if chunk.is_sorted()
        && let Some(index) = if_intact(chunk.read_index(file))?
    {
        return add_buckets(file, chunk, &index, reading);
    }
    let mut bytes = 0;
    let elsewhere = reading.add_chunk(&*file.disk, chunk, || {
        bytes += u64::from(chunk.region.bytes);
        let blocks = entries(file, chunk)?.into_iter().map(|entry| entry.block);
        Ok::<_, ReadError>(blocks.filter(|block| Outline::of(block).is_ok()).collect())
    })?;
    Ok(bytes + elsewhere)
}

/// As [`Chunk::read_entries`], but a stub's are not laid out as their chunk, and stay in the page cache for other readers.
fn entries(file: &SegmentFile, chunk: &Chunk) -> Result<Vec<Entry>, ReadError> {
    let region = chunk.region;
    let Some(stub) = Stub::read(file, region, Effort::Read)? else { return chunk.read_entries(file) };
    let checked = if_intact(stub.read_entries(&*file.disk, Effort::Read))?.and_then(|entries| {
        if chunk.is_sorted() {
            return stub.assemble(file, entries).map(|rebuilt| rebuilt.entries);
        }
        let (table, _) =
            Table::encode(&entries, region.at, file.seed(region.at), |end| end.max(region.end()));
        let rows = Table::parse(&table, region).ok()?.rows;
        rows.iter().zip(&entries).all(|(row, entry)| row.has_block(&entry.block)).then_some(entries)
    });
    // It may have just been written out.
    checked.map_or_else(|| chunk.read_entries(file), Ok)
}

/// An older release's chunk is sorted already, unless it is a stub.
fn add_buckets(
    file: &SegmentFile,
    chunk: &Chunk,
    index: &Index,
    reading: &mut Reading,
) -> Result<u64, ReadError> {
    let range = reading.query.range;
    let buckets = index.overlapping(range);
    let (skipped, wanted) = (index.bytes(0..buckets.start), index.bytes(buckets.clone()));
    let at = chunk.region.at + u64::from(chunk.head.bytes()) + skipped;
    let read = file.read(at, wanted.min(chunk.region.bytes.into()) as usize)?;
    let mut records = index.records(file, at, buckets, &read)?;
    records.retain(|record| record.offset < chunk.end_offset && range.contains(record.hash));
    reading.add_records((&by_offset(records), &RowTable::NONE), chunk.end_offset);
    Ok(u64::from(chunk.head.bytes()) + wanted)
}
