//! Reading the records of a hash range from chunks.

use tidelog_protocol::{HashRange, Offset, Page, PageWriter};

use super::{Chunk, SegmentFile};
use crate::error::ReadError;

/// Bounds the time for which a reader that finds little holds a thread.
pub const MAX_CHUNKS_A_READ: usize = 64;

/// What a reader wants.
#[derive(Clone, Copy, Debug)]
pub struct Query {
    pub range: HashRange,
    pub from: Offset,
    /// The record that reaches this is the page's last.
    pub max_bytes: usize,
}

/// A page, and how many bytes were read to make it.
pub struct Scanned {
    pub page: Page,
    pub bytes: u64,
}

impl Query {
    /// The chunks that have records from the wanted offset on.
    pub fn remaining<'a>(&self, chunks: &'a [Chunk]) -> &'a [Chunk] {
        &chunks[chunks.partition_point(|chunk| chunk.end_offset <= self.from)..]
    }
}

/// Reads from the first few of `chunks`. There are no records between the last of them and `end`.
pub fn read_page(
    file: &SegmentFile,
    chunks: &[Chunk],
    end: Offset,
    query: Query,
) -> Result<Scanned, ReadError> {
    let chunks = query.remaining(chunks);
    let mut reading =
        Reading { query, page: PageWriter::new(query.from, 0), next: query.from, scanned_bytes: 0 };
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
        if 2 * reading.page.bytes() - before >= query.max_bytes {
            break;
        }
    }
    let next = if finished == chunks.len() { reading.next.max(end) } else { reading.next };
    Ok(Scanned { page: reading.page.finish(next), bytes: reading.scanned_bytes })
}

struct Reading {
    query: Query,
    page: PageWriter,
    next: Offset,
    scanned_bytes: u64,
}

impl Reading {
    fn add(&mut self, file: &SegmentFile, chunk: &Chunk) -> Result<(), ReadError> {
        let index = chunk.read_index(file)?;
        let buckets = index.overlapping(self.query.range);
        let (skipped, wanted) = (index.bytes(0..buckets.start), index.bytes(buckets.clone()));
        let at = chunk.region.at + u64::from(chunk.index_bytes) + skipped;
        let read = file.read(at, wanted.min(chunk.region.bytes.into()) as usize)?;
        self.scanned_bytes += u64::from(chunk.index_bytes) + wanted;

        let mut records = index.records(file, at, buckets, &read)?;
        let offsets = self.next..chunk.end_offset;
        records.retain(|record| offsets.contains(&record.offset) && self.query.range.contains(record.hash));
        records.sort_unstable_by_key(|record| record.offset);
        for record in records {
            self.page.push(record.offset, record.saved_at, record.encoded);
            if self.page.bytes() >= self.query.max_bytes {
                self.next = record.offset + 1;
                return Ok(());
            }
        }
        self.next = self.next.max(chunk.end_offset);
        Ok(())
    }
}
