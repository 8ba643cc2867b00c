//! Where things are in an object, and what its bytes mean. Chunks are named by their number.

use std::ops::Range;

use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{
    Digest, Ending, HashRange, Offset, Page, PageWriter, PartitionId, ProducerId, prefetch,
};

use super::ties::Ties;
use crate::piece::{self, CHECKSUM_BYTES};
use crate::region::{Chunk, Region};
use crate::segment::{Footer, Index, Pieces, by_offset};
use crate::store::count_in;

/// Neighbours by offset lie anywhere in a chunk, so each is asked of memory this many records before it is copied.
const PREFETCH_AHEAD: usize = 8;
/// Four megabytes.
const KEY_PIECES_A_RUN: usize = 64;

/// An object's footer.
#[derive(Debug)]
pub struct Layout(Footer);

/// The part of one chunk that has the records of a hash range.
#[derive(Debug)]
pub struct Buckets {
    partition: PartitionId,
    index: Index,
    numbers: Range<usize>,
    range: HashRange,
    offsets: Range<Offset>,
    /// Where they are in the object.
    pub span: Range<u64>,
}

impl Layout {
    /// The footer that `end` ends with.
    pub fn parse(partition: PartitionId, end: &[u8]) -> Result<Self, Malformed> {
        Footer::parse(&partition, end).map(Self)
    }

    /// The partition's hashes.
    pub fn range(&self) -> HashRange {
        self.0.range
    }

    /// How the partition ended.
    pub fn ending(&self) -> Ending {
        self.0.ending
    }

    /// What it takes up in memory.
    pub fn memory_bytes(&self) -> usize {
        self.0.memory_bytes()
    }

    /// The chunks that have records from this offset on.
    pub fn chunks_from(&self, from: Offset) -> Range<usize> {
        self.0.chunks.partition_point(|chunk| chunk.end_offset <= from)..self.0.chunks.len()
    }

    /// Where a chunk is.
    pub fn chunk_span(&self, chunk: usize) -> Range<u64> {
        span(self.0.chunks[chunk].region)
    }

    /// Whether these are a chunk's bytes. Its pieces' own checksums would fit another cluster's object too.
    pub fn is_chunk(&self, chunk: usize, bytes: &[u8]) -> bool {
        self.0.chunks[chunk].region.holds(bytes)
    }

    /// Where a chunk's index is.
    pub fn index_span(&self, chunk: usize) -> Range<u64> {
        let chunk = &self.0.chunks[chunk];
        chunk.region.at..chunk.region.at + u64::from(chunk.index_bytes)
    }

    /// Looks `range` up in the bytes of a chunk's index.
    pub fn buckets(&self, chunk: usize, index: &[u8], range: HashRange) -> Result<Buckets, Malformed> {
        let (Footer { id, start, chunks, .. }, index_span) = (&self.0, self.index_span(chunk));
        let index: Index = codec::decode(piece::open(index, id.seed(index_span.start))?)?;
        let numbers = index.overlapping(range);
        let at = index_span.end + index.bytes(0..numbers.start);
        let span = at..at + index.bytes(numbers.clone());
        let offsets = chunks[..chunk].last().map_or(*start, |it| it.end_offset)..chunks[chunk].end_offset;
        Ok(Buckets { partition: *id, index, numbers, range, offsets, span })
    }

    /// Where the ties of the index are, and of a chunk's buckets up to the last of these, if the object has any.
    pub fn ties_span(&self, chunk: usize, buckets: &Buckets) -> Range<u64> {
        let all = (buckets.index.ties_bytes() + CHECKSUM_BYTES) as u64;
        let start = self.chunk_span(chunk).end.saturating_sub(all);
        start..start + ((1 + buckets.numbers.end) * CHECKSUM_BYTES) as u64
    }

    /// Whether the bytes of that span show a chunk's index to be of these very records. They never do in an object from
    /// before version 3.
    pub fn is_index(&self, chunk: usize, index: &[u8], ties: &[u8]) -> bool {
        let Chunk { region, index_bytes, .. } = self.0.chunks[chunk];
        ties.starts_with(&Ties::of(&self.0).make(region.at, [index_bytes], index))
    }

    /// The same for the bytes of some buckets.
    pub fn are_buckets(&self, buckets: &Buckets, bytes: &[u8], ties: &[u8]) -> bool {
        let sizes = buckets.index.buckets[buckets.numbers.clone()].iter().map(|(_, size)| *size);
        ties.ends_with(&Ties::of(&self.0).make(buckets.span.start, sizes, bytes))
    }

    /// Checks every piece of a chunk, and carries the digest on over its blocks.
    pub fn digest(&self, chunk: usize, bytes: &[u8], before: Digest) -> Result<Digest, Malformed> {
        let entries = self.0.chunks[chunk].decode(&self.0.id, bytes)?;
        Ok(entries.iter().fold(before, |digest, entry| digest.then(&entry.block)))
    }

    /// Where the producer table is.
    pub fn table_span(&self) -> Range<u64> {
        self.0.chunks.last().map_or(0, |chunk| chunk.region.end())
            ..self.0.keys.first().map_or(self.0.at(), |it| it.at)
    }

    /// Where the key table is, in runs of whole pieces.
    pub fn key_spans(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.keys.chunks(KEY_PIECES_A_RUN).map(|run| run[0].at..run[run.len() - 1].end())
    }

    /// Adds to `keys` what the bytes of one of those runs hold.
    pub fn read_keys(&self, run: usize, mut bytes: &[u8], keys: &mut Vec<u8>) -> Result<(), Malformed> {
        for region in self.0.keys.iter().skip(run * KEY_PIECES_A_RUN).take(KEY_PIECES_A_RUN) {
            let piece =
                bytes.split_off(..region.bytes as usize).filter(|it| region.holds(it)).ok_or(Malformed)?;
            keys.extend_from_slice(piece::open(piece, self.0.id.seed(region.at))?);
        }
        Ok(())
    }

    /// Checks every piece of the producer table.
    pub fn check_table(&self, mut bytes: &[u8]) -> Result<(), Malformed> {
        let mut is_next =
            |piece: &Region| bytes.split_off(..piece.bytes as usize).is_some_and(|it| piece.holds(it));
        self.0.producers.iter().all(|(_, piece)| is_next(piece)).then_some(()).ok_or(Malformed)
    }

    /// Where the piece of the producer table is that would have `producer`.
    pub fn producer_span(&self, producer: ProducerId) -> Option<Range<u64>> {
        self.0.producer_piece(producer).map(span)
    }

    /// How many of a producer's numbers the partition decided, from the bytes of its piece.
    pub fn count_saved(&self, producer: ProducerId, piece: &[u8]) -> Result<u64, Malformed> {
        let at = self.0.producer_piece(producer).filter(|it| it.holds(piece)).ok_or(Malformed)?.at;
        Ok(count_in(&codec::decode(piece::open(piece, self.0.id.seed(at))?)?, producer))
    }
}

impl Buckets {
    /// Their records in offset order, in pages of about `page_bytes` that cover the whole chunk.
    pub fn pages(&self, bytes: &[u8], page_bytes: usize) -> Result<Vec<Page>, Malformed> {
        let mut records =
            self.index.records(&self.partition, self.span.start, self.numbers.clone(), bytes)?;
        records.retain(|record| self.range.contains(record.hash));
        let begin = |from| PageWriter::new(from, bytes.len().min(page_bytes + page_bytes / 32));
        let (mut pages, mut page) = (Vec::new(), begin(self.offsets.start));
        let records = by_offset(records);
        for (place, record) in records.iter().enumerate() {
            records.get(place + PREFETCH_AHEAD).inspect(|later| prefetch(later.encoded));
            if page.bytes() >= page_bytes {
                pages.push(std::mem::replace(&mut page, begin(record.offset)).finish(record.offset));
            }
            page.push(record.offset, record.saved_at, record.encoded);
        }
        pages.push(page.finish(self.offsets.end));
        Ok(pages)
    }
}

fn span(region: Region) -> Range<u64> {
    region.at..region.end()
}
