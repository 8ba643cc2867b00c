//! Where things are in an object, and what its bytes mean. Chunks are named by their number.

use std::ops::Range;

use bytes::Bytes;
use tidelog_block::{RowPage, RowPageWriter};
use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{Digest, Ending, HashRange, Offset, PartitionId, ProducerId, Sieve, prefetch};

use super::packed::{self, PackedIndex};
use super::summary::{Contents, Summary};
use super::ties::Ties;
use crate::piece::{self, CHECKSUM_BYTES};
use crate::region::Region;
use crate::run::Run;
use crate::segment::{Footer, Index, Pieces, Stored, TableKind, by_offset};
use crate::store::count_in;

/// Neighbours by offset lie anywhere in a chunk, so each is asked of memory this many records before it is copied.
const PREFETCH_AHEAD: usize = 8;
/// About the most that a record's offset and time take in a page.
const STEPS_BYTES: usize = 6;
/// Four megabytes.
const KEY_PIECES_A_RUN: usize = 64;

/// An object's footer.
#[derive(Debug)]
pub struct Layout {
    footer: Footer,
    /// One for each chunk, or none in an object of an [old form](super::OldForm).
    summaries: Vec<Summary>,
}

/// The part of one chunk that has the records of a hash range: some frames, or in an old object some buckets.
#[derive(Debug)]
pub struct Selection {
    partition: PartitionId,
    index: AnyIndex,
    numbers: Range<usize>,
    range: HashRange,
    offsets: Range<Offset>,
    /// Where they are in the object.
    pub span: Range<u64>,
    /// About what they unpack to.
    pub plain_bytes: usize,
}

#[derive(Debug)]
enum AnyIndex {
    Packed(PackedIndex),
    Old(Index),
}

impl Layout {
    /// The footer that `end` ends with.
    pub fn parse(partition: PartitionId, end: &[u8]) -> Result<Self, Malformed> {
        let footer = Footer::parse(&partition, end)?;
        let is_packed = footer.chunks.first().is_some_and(packed::is_packed);
        let summaries = if is_packed { Summary::parse_all(&footer, end)? } else { Vec::new() };
        Ok(Self { footer, summaries })
    }

    pub(crate) fn footer(&self) -> &Footer {
        &self.footer
    }

    /// The partition's hashes.
    pub fn range(&self) -> HashRange {
        self.footer.range
    }

    /// How the partition ended.
    pub fn ending(&self) -> Ending {
        self.footer.ending
    }

    /// What it takes up in memory.
    pub fn memory_bytes(&self) -> usize {
        self.footer.memory_bytes() + size_of_val(&*self.summaries)
    }

    /// The chunks that have records from this offset on.
    pub fn chunks_from(&self, from: Offset) -> Range<usize> {
        self.footer.chunks.partition_point(|chunk| chunk.end_offset <= from)..self.footer.chunks.len()
    }

    /// The same, but only those that may have records of `range` which pass the sieve, each with the hashes to read in it.
    pub fn sift(
        &self,
        from: Offset,
        range: HashRange,
        sieve: Sieve,
    ) -> impl Iterator<Item = (usize, HashRange)> {
        self.chunks_from(from).filter_map(move |chunk| {
            let range = range.intersection(self.range())?;
            Some((chunk, self.summaries.get(chunk).map_or(Some(range), |it| it.sift(range, sieve))?))
        })
    }

    /// The offsets that a chunk covers.
    pub fn offsets(&self, chunk: usize) -> Range<Offset> {
        let Footer { start, chunks, .. } = &self.footer;
        chunks[..chunk].last().map_or(*start, |it| it.end_offset)..chunks[chunk].end_offset
    }

    /// Where a chunk is.
    pub fn chunk_span(&self, chunk: usize) -> Range<u64> {
        span(self.footer.chunks[chunk].region)
    }

    /// About what a chunk unpacks to.
    pub fn plain_bytes(&self, chunk: usize) -> u64 {
        let stored = self.footer.chunks[chunk].region.bytes.into();
        self.summaries.get(chunk).map_or(stored, |it| it.contents.plain_bytes.max(stored))
    }

    /// Whether these are a chunk's bytes. Its pieces' own checksums would fit another cluster's object too.
    pub fn is_chunk(&self, chunk: usize, bytes: &[u8]) -> bool {
        self.footer.chunks[chunk].region.holds(bytes)
    }

    /// Where a chunk's index is.
    pub fn index_span(&self, chunk: usize) -> Range<u64> {
        let chunk = &self.footer.chunks[chunk];
        chunk.region.at..chunk.region.at + u64::from(chunk.head.bytes())
    }

    /// Looks `range` up in the bytes of a chunk's index. In an old object, only ties or the whole chunk show whose those are.
    pub fn select(&self, chunk: usize, index: &[u8], range: HashRange) -> Result<Selection, Malformed> {
        let (Footer { id, .. }, index_span) = (&self.footer, self.index_span(chunk));
        let seed = id.seed(index_span.start);
        let (skipped, bytes, plain_bytes, numbers, index) = match self.summaries.get(chunk) {
            Some(summary) if !summary.has_index(index) => return Err(Malformed),
            Some(_) => {
                let (index, _) = PackedIndex::at(index, seed).ok_or(Malformed)?;
                let frames = index.overlapping(range);
                let (skipped, bytes) = (index.bytes(0..frames.start), index.bytes(frames.clone()));
                (skipped, bytes, index.plain_bytes(frames.clone()), frames, AnyIndex::Packed(index))
            }
            None => {
                let index: Index = codec::decode(piece::open(index, seed)?)?;
                let buckets = index.overlapping(range);
                let (skipped, bytes) = (index.bytes(0..buckets.start), index.bytes(buckets.clone()));
                (skipped, bytes, bytes as usize, buckets, AnyIndex::Old(index))
            }
        };
        let span = index_span.end + skipped..index_span.end + skipped + bytes;
        let offsets = self.offsets(chunk);
        Ok(Selection { partition: *id, index, numbers, range, offsets, span, plain_bytes })
    }

    /// In an old object, where the ties of the index would be, and of a chunk's buckets up to the last of these.
    pub fn ties_span(&self, chunk: usize, buckets: &Selection) -> Option<Range<u64>> {
        let AnyIndex::Old(index) = &buckets.index else { return None };
        let start = self.chunk_span(chunk).end.saturating_sub((index.ties_bytes() + CHECKSUM_BYTES) as u64);
        Some(start..start + ((1 + buckets.numbers.end) * CHECKSUM_BYTES) as u64)
    }

    /// Whether the bytes of that span show a chunk's index to be of these very records. They never do in an object from
    /// before version 3.
    pub fn is_index(&self, chunk: usize, index: &[u8], ties: &[u8]) -> bool {
        let Range { start, end } = self.index_span(chunk);
        ties.starts_with(&Ties::of(&self.footer).make(start, [(end - start) as u32], index))
    }

    /// The same for the bytes of some buckets.
    pub fn are_buckets(&self, buckets: &Selection, bytes: &[u8], ties: &[u8]) -> bool {
        let AnyIndex::Old(index) = &buckets.index else { return false };
        let sizes = index.buckets[buckets.numbers.clone()].iter().map(|(_, size)| *size);
        ties.ends_with(&Ties::of(&self.footer).make(buckets.span.start, sizes, bytes))
    }

    /// Checks every byte of a chunk, and that it gives the records that it was made of. Gives the digest that the chunks so
    /// far prove: an old object's blocks can be rebuilt, and a packed one's summaries are tied to the footer's digest.
    pub fn prove(&self, chunk: usize, bytes: &[u8], before: Digest) -> Result<Digest, Malformed> {
        let Some(summary) = self.summaries.get(chunk) else {
            let entries = self.footer.chunks[chunk].decode(&self.footer.id, bytes)?;
            return Ok(entries.iter().fold(before, |digest, entry| digest.then(&entry.block)));
        };
        let Range { start, end } = self.index_span(chunk);
        let (index, frames) = bytes.split_at_checked((end - start) as usize).ok_or(Malformed)?;
        let Selection { index: AnyIndex::Packed(index), offsets, .. } =
            self.select(chunk, index, HashRange::ALL)?
        else {
            return Err(Malformed);
        };
        let run = index.unpack(index.all(), frames, HashRange::ALL)?;
        let is_whole = self.is_chunk(chunk, bytes)
            && Contents::of(&run)? == summary.contents
            && run.places.iter().all(|it| offsets.contains(&it.offset))
            && index.leads_to_all_of(&run, frames);
        if is_whole { Ok(self.footer.ending.digest) } else { Err(Malformed) }
    }

    /// Where the producer table is.
    pub fn table_span(&self) -> Range<u64> {
        self.footer.chunks.last().map_or(0, |chunk| chunk.region.end())
            ..self.footer.keys.first().map_or(self.footer.at(), |it| it.at)
    }

    /// Where the key table is, in runs of whole pieces.
    pub fn key_spans(&self) -> impl Iterator<Item = Range<u64>> {
        self.footer.keys.chunks(KEY_PIECES_A_RUN).map(|run| run[0].at..run[run.len() - 1].end())
    }

    /// Adds to `keys` what the bytes of one of those runs hold.
    pub fn read_keys(&self, run: usize, mut bytes: &[u8], keys: &mut Vec<u8>) -> Result<(), Malformed> {
        for region in self.footer.keys.iter().skip(run * KEY_PIECES_A_RUN).take(KEY_PIECES_A_RUN) {
            let piece =
                bytes.split_off(..region.bytes as usize).filter(|it| region.holds(it)).ok_or(Malformed)?;
            keys.extend_from_slice(piece::open(piece, self.footer.id.seed(region.at))?);
        }
        Ok(())
    }

    /// Where a few of a table's pieces are, from the piece `first` on. It is empty beyond the table's end.
    pub fn pieces_span(&self, kind: TableKind, first: usize) -> Range<u64> {
        let pieces = self.footer.table_pieces(kind, first);
        pieces.first().zip(pieces.last()).map_or(0..0, |(first, last)| first.at..last.end())
    }

    /// Those pieces, from the bytes of that span.
    pub fn read_pieces(
        &self,
        kind: TableKind,
        first: usize,
        mut bytes: &[u8],
    ) -> Result<Vec<Bytes>, Malformed> {
        let read = |region: Region| {
            let piece = bytes.split_off(..region.bytes as usize).ok_or(Malformed)?;
            let body =
                piece::open(piece, self.footer.id.seed(region.at)).ok().filter(|_| region.holds(piece));
            body.map(Bytes::copy_from_slice).ok_or(Malformed)
        };
        self.footer.table_pieces(kind, first).into_iter().map(read).collect()
    }

    /// Checks every piece of the producer table.
    pub fn check_table(&self, mut bytes: &[u8]) -> Result<(), Malformed> {
        let mut is_next =
            |piece: &Region| bytes.split_off(..piece.bytes as usize).is_some_and(|it| piece.holds(it));
        self.footer.producers.iter().all(|(_, piece)| is_next(piece)).then_some(()).ok_or(Malformed)
    }

    /// Where the piece of the producer table is that would have `producer`.
    pub fn producer_span(&self, producer: ProducerId) -> Option<Range<u64>> {
        self.footer.producer_piece(producer).map(span)
    }

    /// How many of a producer's numbers the partition decided, from the bytes of its piece.
    pub fn count_saved(
        &self,
        producer: ProducerId,
        piece: &[u8],
    ) -> Result<tidelog_protocol::wire::Decided, Malformed> {
        let at = self.footer.producer_piece(producer).filter(|it| it.holds(piece)).ok_or(Malformed)?.at;
        Ok(count_in(&codec::decode(piece::open(piece, self.footer.id.seed(at))?)?, producer))
    }
}

impl Selection {
    /// Their records in offset order, in pages of about `page_bytes` with plain values, which cover the whole chunk.
    pub fn pages(&self, bytes: &[u8], page_bytes: usize) -> Result<Vec<RowPage>, Malformed> {
        let mut run = Run::keeping_rows();
        let records = match &self.index {
            AnyIndex::Packed(index) => {
                run = index.unpack_into(run, self.numbers.clone(), bytes, self.range)?;
                run.records(self.range)
            }
            AnyIndex::Old(index) => {
                let mut records =
                    index.records(&self.partition, self.span.start, self.numbers.clone(), bytes)?;
                records.retain(|record| self.range.contains(record.hash));
                by_offset(records)
            }
        };
        let wanted_bytes: usize = records.iter().map(|it: &Stored| it.encoded.len() + STEPS_BYTES).sum();
        let stored_bytes = page_bytes / (run.plain_bytes() / run.bytes.len().max(1)).max(1);
        let begin = |from| RowPageWriter::new(from, wanted_bytes.min(stored_bytes + stored_bytes / 32));
        let (mut pages, mut page) = (Vec::new(), begin(self.offsets.start));
        for (place, record) in records.iter().enumerate() {
            records.get(place + PREFETCH_AHEAD).inspect(|later| prefetch(later.encoded));
            if page.plain_bytes() >= page_bytes {
                pages.push(std::mem::replace(&mut page, begin(record.offset)).finish(record.offset));
            }
            page.push_encoded(record.offset, record.saved_at, (record.encoded, &run.table));
        }
        pages.push(page.finish(self.offsets.end));
        Ok(pages)
    }
}

fn span(region: Region) -> Range<u64> {
    region.at..region.end()
}
