//! A run of entries, turned inside out so that a reader of a few hashes reads a few bytes.
//!
//! ```text
//! index | bucket | bucket | ... | entry table
//! ```
//!
//! Each of those is a piece. The buckets hold the records in hash order, and the index has each bucket's
//! first hash. The entry table holds all else, so that the entries can be put together again exactly.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{
    BlockWriter, FlatBlock, HashRange, KeyHash, Offset, Record, Records, Timestamp, warm,
};

use crate::error::ReadError;
use crate::region::{Chunk, Head, Region};
use crate::segment::order::{Stored, by_hash, by_offset};
use crate::segment::splice::splice;
use crate::segment::{Pieces, SegmentFile};
use crate::{Entry, piece};

/// About what a bucket adds to the index.
const INDEX_BYTES_A_BUCKET: usize = 10;

/// The first piece of a chunk.
#[derive(Debug, Serialize, Deserialize)]
pub struct Index {
    /// Records give their offsets and times relative to these.
    pub(super) base: (Offset, Timestamp),
    /// Each bucket's first hash and size.
    pub(crate) buckets: Vec<(KeyHash, u32)>,
}

/// A line of the entry table.
#[derive(Serialize, Deserialize)]
pub(crate) struct Row<'a> {
    pub(super) term: u64,
    #[serde(serialize_with = "as_bytes")]
    pub(super) command: &'a [u8],
    #[serde(borrow)]
    pub(super) block: Shape<'a>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Shape<'a> {
    /// The block's records are in the buckets.
    Sorted { place: (u64, i64), count: u32 },
    /// There is no block, or it is not one that a leader would make.
    Verbatim(#[serde(serialize_with = "as_bytes")] &'a [u8]),
}

fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Chunk {
    /// Encodes `entries` in place of `out`. `padded` is given where the chunk would end, and says where it does.
    pub fn encode_sorted(
        file: &impl Pieces,
        previous: Option<&Self>,
        entries: &[Entry],
        padded: impl FnOnce(u64) -> u64,
        out: &mut Vec<u8>,
    ) -> Self {
        let (at, mut end_offset) = previous.map_or((0, 0), |chunk| (chunk.region.end(), chunk.end_offset));
        let first_block = entries.iter().find_map(|entry| FlatBlock::parse(&entry.block).ok());
        let base = first_block.map(|block| (block.first_offset, block.saved_at)).unwrap_or_default();
        let mut index = Index { base, buckets: Vec::new() };
        let mut records = Vec::with_capacity(fetch(entries));
        let rows: Vec<_> =
            entries.iter().map(|entry| index.row(entry, &mut end_offset, &mut records)).collect();
        let records = by_hash(&records);

        let buckets = index.fill(&records);
        out.clear();
        codec::encode_into(&index, out);
        piece::close(out, 0, file.seed(at));
        let index_bytes = out.len() as u32;
        for bucket in buckets {
            let start = out.len();
            for record in bucket {
                codec::encode_into(&index.relative(record.offset, record.saved_at), out);
                out.extend_from_slice(record.encoded);
            }
            piece::close(out, start, file.seed(at + start as u64));
        }
        let start = out.len();
        codec::encode_into(&rows, out);
        let end = at + (out.len() + piece::CHECKSUM_BYTES) as u64;
        out.resize(out.len() + (padded(end) - end) as usize, 0);
        piece::close(out, start, file.seed(at + start as u64));
        let last_index = entries.last().map_or(0, |entry| entry.index);
        Self { region: Region::of(at, out), head: Head::Index(index_bytes), last_index, end_offset }
    }

    /// The entries, from the chunk's bytes.
    pub fn decode_sorted(&self, file: &impl Pieces, bytes: &[u8]) -> Result<Vec<Entry>, Malformed> {
        let (index, rest) = bytes.split_at_checked(self.head.bytes() as usize).ok_or(Malformed)?;
        let index: Index = codec::decode(piece::open(index, file.seed(self.region.at))?)?;
        let (buckets_at, all) = (self.region.at + u64::from(self.head.bytes()), 0..index.buckets.len());
        let (buckets, table) = rest.split_at_checked(index.bytes(all.clone()) as usize).ok_or(Malformed)?;
        let records = by_offset(index.records(file, buckets_at, all, buckets)?);
        let rows: Vec<Row> =
            codec::take(&mut piece::open(table, file.seed(buckets_at + buckets.len() as u64))?)?;

        let before = self.last_index.checked_sub(rows.len() as u64).ok_or(Malformed)?;
        let mut records = &records[..];
        let entry = |(before, row): (u64, Row)| {
            let (block, command) =
                (index.block(row.block, &mut records)?, Bytes::copy_from_slice(row.command));
            Ok(Entry { index: before + 1, term: row.term, command, block })
        };
        (before..self.last_index).zip(rows).map(entry).collect()
    }

    /// Takes from another replica's bytes of this chunk each piece that is damaged in ours.
    pub fn splice_sorted(&self, file: &SegmentFile, ours: &mut [u8], theirs: &[u8]) {
        let take = |ours: &mut [u8], within: Range<usize>| {
            let seed = file.seed(self.region.at + within.start as u64);
            let (ours, theirs) = (ours.get_mut(within.clone())?, theirs.get(within)?);
            if !splice(ours, theirs, |bytes| piece::open(bytes, seed).is_ok()) {
                // Ours may be missing altogether, and a third replica's may repair theirs.
                ours.copy_from_slice(theirs);
            }
            piece::open(ours, seed).ok().map(<[u8]>::to_vec)
        };
        let mut at = self.head.bytes() as usize;
        let index = take(ours, 0..at).and_then(|body| codec::decode::<Index>(&body).ok());
        for (_, bytes) in index.iter().flat_map(|index| &index.buckets) {
            take(ours, at..at + *bytes as usize);
            at += *bytes as usize;
        }
        take(ours, at..theirs.len());
    }

    pub fn read_index(&self, file: &SegmentFile) -> Result<Index, ReadError> {
        let Head::Index(bytes) = self.head else { return Err(ReadError::Damaged) };
        Ok(codec::decode(&file.read_piece(self.region.at, bytes)?)?)
    }
}

/// Warms the entries' blocks, which have gone cold since they were appended, and says about how many records they have.
fn fetch(entries: &[Entry]) -> usize {
    let blocks = entries.iter().filter_map(|entry| FlatBlock::parse(&entry.block).ok());
    let count = |block: FlatBlock| {
        warm(block.records);
        block.records.len().min(block.count as usize)
    };
    blocks.map(count).sum()
}

impl Index {
    /// The buckets that may have hashes of `range`. One hash may run on over several.
    pub fn overlapping(&self, range: HashRange) -> Range<usize> {
        let start = self.buckets.partition_point(|(first, _)| *first < range.first()).saturating_sub(1);
        start..self.buckets.partition_point(|(first, _)| *first <= range.last()).max(start)
    }

    /// The size of some buckets.
    pub fn bytes(&self, buckets: Range<usize>) -> u64 {
        self.buckets[buckets].iter().map(|(_, bytes)| u64::from(*bytes)).sum()
    }

    /// What its chunk's ties take, in an object that has them.
    pub fn ties_bytes(&self) -> usize {
        (1 + self.buckets.len()) * piece::CHECKSUM_BYTES
    }

    /// The records of some buckets, which were read from `at`.
    pub fn records<'a>(
        &self,
        file: &impl Pieces,
        mut at: u64,
        buckets: Range<usize>,
        mut read: &'a [u8],
    ) -> Result<Vec<Stored<'a>>, Malformed> {
        let mut records = Vec::new();
        for (_, bytes) in &self.buckets[buckets] {
            let mut body = piece::open(read.split_off(..*bytes as usize).ok_or(Malformed)?, file.seed(at))?;
            at += u64::from(*bytes);
            while !body.is_empty() {
                records.push(self.take_record(&mut body)?);
            }
        }
        Ok(records)
    }

    #[inline]
    pub(super) fn take_record<'a>(&self, bucket: &mut &'a [u8]) -> Result<Stored<'a>, Malformed> {
        let (offset, saved_at) = self.absolute(codec::take_steps(bucket)?);
        let (record, encoded) = Record::take(bucket)?;
        Ok(Stored { hash: record.hash, offset, saved_at, encoded })
    }

    /// An entry's line in the table. Its records are added to `records`.
    pub(super) fn row<'a>(
        &self,
        entry: &'a Entry,
        end_offset: &mut Offset,
        records: &mut Vec<Stored<'a>>,
    ) -> Row<'a> {
        let row = |block| Row { term: entry.term, command: &entry.command, block };
        let Some(block) =
            FlatBlock::parse(&entry.block).ok().filter(|block| block.first_offset >= *end_offset)
        else {
            return row(Shape::Verbatim(&entry.block));
        };
        let (before, saved_at, mut rest) = (records.len(), block.saved_at, Records(block.records));
        for (offset, (record, encoded)) in
            (block.first_offset..block.end_offset()).zip(rest.by_ref().flatten())
        {
            records.push(Stored { hash: record.hash, offset, saved_at, encoded });
        }
        if records.len() - before != block.count as usize || !rest.0.is_empty() {
            records.truncate(before);
            return row(Shape::Verbatim(&entry.block));
        }
        *end_offset = block.end_offset();
        row(Shape::Sorted { place: self.relative(block.first_offset, saved_at), count: block.count })
    }

    /// The inverse of [`row`](Self::row). It takes the block's records from the front of `records`.
    pub(super) fn block(&self, shape: Shape, records: &mut &[Stored]) -> Result<Bytes, Malformed> {
        match shape {
            Shape::Verbatim(bytes) => Ok(Bytes::copy_from_slice(bytes)),
            Shape::Sorted { place, count } => {
                let (first_offset, saved_at) = self.absolute(place);
                let own = records.split_off(..count as usize).ok_or(Malformed)?;
                let mut block =
                    BlockWriter::new(first_offset, own.iter().map(|record| record.encoded.len()).sum());
                own.iter().for_each(|record| block.push(record.encoded));
                Ok(block.finish(saved_at))
            }
        }
    }

    /// Deals sorted records into buckets. A narrow reader wastes the index and about one bucket, and the
    /// sum of those is least when they are the same size.
    fn fill<'a, 'b>(&mut self, mut records: &'a [Stored<'b>]) -> Vec<&'a [Stored<'b>]> {
        let total_bytes: usize = records.iter().map(|record| record.encoded.len()).sum();
        let target_bytes = (total_bytes * INDEX_BYTES_A_BUCKET).isqrt();
        let mut buckets = Vec::new();
        while let Some(first) = records.first() {
            let (mut count, mut bytes) = (0, 0);
            while let Some(record) = records.get(count).filter(|_| bytes < target_bytes) {
                let place = self.relative(record.offset, record.saved_at);
                bytes += codec::encoded_bytes(&place) + record.encoded.len();
                count += 1;
            }
            self.buckets.push((first.hash, (bytes + piece::CHECKSUM_BYTES) as u32));
            buckets.extend(records.split_off(..count));
        }
        buckets
    }

    pub(super) fn relative(&self, offset: Offset, saved_at: Timestamp) -> (u64, i64) {
        (offset.wrapping_sub(self.base.0), saved_at.0.wrapping_sub(self.base.1.0) as i64)
    }

    pub(super) fn absolute(&self, (offset, time): (u64, i64)) -> (Offset, Timestamp) {
        (self.base.0.wrapping_add(offset), Timestamp(self.base.1.0.wrapping_add_signed(time)))
    }
}
