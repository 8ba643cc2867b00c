//! A run of committed entries, as it lies in a partition's file: end to end, between two copies of a [`Table`].
//!
//! The flat blocks of earlier releases are in [sorted](super::sorted) chunks instead. Which kind a chunk is follows from the
//! log alone, so replicas agree on it whichever build wrote their files.

use bytes::Bytes;
use tidelog_block::{Outline, is_packed};
use tidelog_protocol::codec::{self, Malformed};

use super::stub::{self, Effort};
use super::{Pieces, SegmentFile};
use crate::error::{ReadError, if_intact};
use crate::region::{Chunk, Head, Region};
use crate::table::{Row, Table};
use crate::{Entry, Fatal};

impl Chunk {
    /// The chunk that [`encode`](Self::encode) would make and its table, unless it would be sorted. No frame is read.
    pub fn outline(
        file: &impl Pieces,
        previous: Option<&Self>,
        entries: &[Entry],
        alignment: u64,
    ) -> Option<(Self, Vec<u8>)> {
        if previous.is_none_or(Self::is_sorted) && !entries.iter().any(|entry| is_packed(&entry.block)) {
            return None;
        }
        let (at, before) = previous.map_or((0, 0), |chunk| (chunk.region.end(), chunk.end_offset));
        let (table, region) =
            Table::encode(entries, at, file.seed(at), |end| end.next_multiple_of(alignment));
        let last_block = entries.iter().rev().find_map(|entry| Outline::of(&entry.block).ok());
        let end_offset = last_block.map_or(before, |block| block.offsets.end.max(before));
        let last_index = entries.last().map_or(0, |entry| entry.index);
        Some((Self { region, head: Head::Table(table.len() as u32), last_index, end_offset }, table))
    }

    /// Encodes `entries`, of which there is at least one, as the chunk after `previous`. It is padded to end on
    /// a multiple of `alignment`. `out` is replaced.
    pub fn encode(
        file: &impl Pieces,
        previous: Option<&Self>,
        entries: &[Entry],
        alignment: u64,
        out: &mut Vec<u8>,
    ) -> Self {
        let Some((chunk, table)) = Self::outline(file, previous, entries, alignment) else {
            return Self::encode_sorted(file, previous, entries, |end| end.next_multiple_of(alignment), out);
        };
        lay_out(&table, entries, chunk.region, out);
        chunk
    }

    /// The bytes of the chunk in `region`, if it is not sorted and these are its entries.
    pub fn assemble(file: &impl Pieces, region: Region, entries: &[Entry]) -> Option<Vec<u8>> {
        let (table, theirs) =
            Table::encode(entries, region.at, file.seed(region.at), |end| end.max(region.end()));
        let mut bytes = Vec::new();
        (theirs == region).then(|| lay_out(&table, entries, region, &mut bytes))?;
        // Making the table has not checked the frames.
        region.holds(&bytes).then_some(bytes)
    }

    pub fn is_sorted(&self) -> bool {
        matches!(self.head, Head::Index(_))
    }

    /// Whether its first piece is in its place, so that it is no stub.
    pub fn is_written(&self, file: &SegmentFile) -> Result<bool, Fatal> {
        Ok(if_intact(file.read_piece(self.region.at, self.head.bytes()))?.is_some())
    }

    /// The entries that the chunk was made of, with all that this folder can put right by itself.
    pub fn recover_entries(&self, file: &SegmentFile) -> Result<Vec<Entry>, ReadError> {
        if let Some(entries) = if_intact(self.read_entries(file))? {
            return Ok(entries);
        }
        let bytes = match stub::rebuild(file, self.region, Effort::Recover)? {
            Some(rebuilt) => Some(rebuilt.bytes),
            None => self.remake(file, &file.read(self.region.at, self.region.bytes as usize)?),
        };
        Ok(self.decode_checked(file, bytes.ok_or(ReadError::Damaged)?)?)
    }

    /// The entries that the chunk was made of, if nothing is wrong with it.
    pub fn read_entries(&self, file: &SegmentFile) -> Result<Vec<Entry>, ReadError> {
        Ok(self.decode_checked(file, file.read_region(self.region)?)?)
    }

    /// The entries, from the chunk's bytes.
    pub fn decode(&self, file: &impl Pieces, bytes: &[u8]) -> Result<Vec<Entry>, Malformed> {
        match self.head {
            Head::Index(_) => self.decode_sorted(file, bytes),
            Head::Table(_) if self.region.holds(bytes) => self.decode_checked(file, bytes.to_vec()),
            Head::Table(_) => Err(Malformed),
        }
    }

    /// The same, from bytes that its region [holds](Region::holds). The entries share them.
    fn decode_checked(&self, file: &impl Pieces, bytes: Vec<u8>) -> Result<Vec<Entry>, Malformed> {
        if self.is_sorted() {
            return self.decode_sorted(file, &bytes);
        }
        let bytes = Bytes::from(bytes);
        let entry = |row: &Row| {
            let (index, term, command, _): (_, _, &[u8], usize) = codec::decode(&bytes[row.front()])?;
            Ok(Entry { index, term, command: bytes.slice_ref(command), block: bytes.slice(row.block()) })
        };
        let entries: Vec<_> =
            Table::parse(&bytes, self.region)?.rows.iter().map(entry).collect::<Result<_, _>>()?;
        let indexes = (1..=self.last_index).rev().take(entries.len().max(1));
        if entries.iter().rev().map(|it| it.index).eq(indexes) { Ok(entries) } else { Err(Malformed) }
    }
}

/// Replaces `out` by the chunk that has this table and these entries.
pub(super) fn lay_out(table: &[u8], entries: &[Entry], region: Region, out: &mut Vec<u8>) {
    out.clear();
    out.reserve(region.bytes as usize);
    out.extend_from_slice(table);
    entries.iter().for_each(|entry| codec::encode_into(entry, out));
    out.resize(region.bytes as usize - table.len(), 0);
    out.extend_from_slice(table);
}
