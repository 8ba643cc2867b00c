//! Reading the records of a hash range from chunks.

use tidelog_protocol::{Block, Offset, PageWriter};

use super::order::Stored;
use super::{Effort, SegmentFile, Stub};
use crate::error::{ReadError, if_intact};
use crate::query::{Query, Scanned};
use crate::region::Chunk;

/// Bounds the time for which a reader that finds little holds a thread.
pub const MAX_CHUNKS_A_READ: usize = 64;
/// A reader of less than a chunk divided by this is narrow, and is worth sorting it for.
const NARROW_DIVISOR: usize = 8;

/// Reads from the first few of `chunks`. There are no records between the last of them and `end`.
pub fn read_page(
    file: &SegmentFile,
    chunks: &[Chunk],
    end: Offset,
    query: Query,
) -> Result<Scanned, ReadError> {
    let chunks = query.remaining(chunks);
    let mut reading = Reading {
        query,
        page: PageWriter::new(query.from, 0),
        next: query.from,
        scanned_bytes: 0,
        wasted_at: None,
    };
    let mut finished = 0;
    for chunk in chunks.iter().take(MAX_CHUNKS_A_READ) {
        let before = reading.page.bytes();
        match reading.add(file, chunk) {
            // The next read will meet the damage, and this one can still give what came before it.
            Err(ReadError::Damaged) if finished > 0 => break,
            result => result?,
        }
        finished += usize::from(reading.next >= chunk.end_offset);
        // A page that ended inside a chunk would have the next one scan that chunk again.
        let is_full = 2 * reading.page.bytes() - before >= query.max_bytes;
        // Stubs are about to be written out for a narrow reader, and it should not rebuild them meanwhile.
        if is_full || reading.wasted_at.is_some() {
            break;
        }
    }
    let next = if finished == chunks.len() { reading.next.max(end) } else { reading.next };
    Ok(Scanned {
        page: reading.page.finish(next),
        bytes: reading.scanned_bytes,
        wasted_at: reading.wasted_at,
    })
}

struct Reading {
    query: Query,
    page: PageWriter,
    next: Offset,
    scanned_bytes: u64,
    wasted_at: Option<u64>,
}

impl Reading {
    fn add(&mut self, file: &SegmentFile, chunk: &Chunk) -> Result<(), ReadError> {
        let Some(index) = if_intact(chunk.read_index(file))? else { return self.add_whole(file, chunk) };
        let buckets = index.overlapping(self.query.range);
        let (skipped, wanted) = (index.bytes(0..buckets.start), index.bytes(buckets.clone()));
        let at = chunk.region.at + u64::from(chunk.index_bytes) + skipped;
        let read = file.read(at, wanted.min(chunk.region.bytes.into()) as usize)?;
        self.scanned_bytes += u64::from(chunk.index_bytes) + wanted;

        self.add_records(chunk, index.records(file, at, buckets, &read)?);
        Ok(())
    }

    /// Adds a chunk that has no index, which is a stub unless it is damaged or has just been written out.
    fn add_whole(&mut self, file: &SegmentFile, chunk: &Chunk) -> Result<(), ReadError> {
        let stub = Stub::read(file, chunk.region, Effort::Read)?;
        let rebuilt = stub.map(|stub| if_intact(stub.rebuild(file, Effort::Read))).transpose()?.flatten();
        let entries = rebuilt.map_or_else(|| chunk.read_entries(file), |rebuilt| Ok(rebuilt.entries))?;
        self.scanned_bytes += u64::from(chunk.region.bytes);
        let mut records = Vec::new();
        for block @ Block { saved_at, .. } in
            entries.iter().filter_map(|entry| Block::parse(&entry.block).ok())
        {
            records.extend(block.iter().map(|(offset, it, encoded)| Stored {
                hash: it.hash,
                offset,
                saved_at,
                encoded,
            }));
        }
        let wanted = records.iter().filter(|record| self.query.range.contains(record.hash)).count();
        self.wasted_at = (wanted * NARROW_DIVISOR < records.len()).then_some(chunk.region.at);
        self.add_records(chunk, records);
        Ok(())
    }

    fn add_records(&mut self, chunk: &Chunk, mut records: Vec<Stored<'_>>) {
        let offsets = self.next..chunk.end_offset;
        records.retain(|record| offsets.contains(&record.offset) && self.query.range.contains(record.hash));
        records.sort_unstable_by_key(|record| record.offset);
        for record in records {
            self.page.push(record.offset, record.saved_at, record.encoded);
            if self.page.bytes() >= self.query.max_bytes {
                self.next = record.offset + 1;
                return;
            }
        }
        self.next = self.next.max(chunk.end_offset);
    }
}
