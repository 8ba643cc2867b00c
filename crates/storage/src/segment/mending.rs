//! What can be made of a damaged chunk: a whole one, with another replica's bytes, or else its intact records.
//!
//! Every entry has the same place in the chunk on each replica, stub or not. So each piece is simply taken from whoever has it.

use std::ops::Range;

use bytes::Bytes;
use tidelog_block::{Block, Draft, Packer, Sampling};
use tidelog_protocol::{Offset, Record, SavedRecord, Timestamp, codec, marks};

use super::splice::splice;
use super::{Pieces, SegmentFile, Stub};
use crate::region::Chunk;
use crate::table::{Row, Table};
use crate::{Entry, Fatal};

/// So many zeros in a row are taken for bytes that a replica lacks.
const LEAST_BLANK_BYTES: usize = 8;

impl Chunk {
    /// Takes from another replica's bytes of this chunk each piece that is damaged in ours.
    pub fn splice_pieces(&self, file: &SegmentFile, ours: &mut [u8], theirs: &[u8]) {
        if self.is_sorted() {
            return self.splice_sorted(file, ours, theirs);
        }
        let Some((table, encoded)) = self.table_in(ours).or_else(|| self.table_in(theirs)) else {
            mend(ours, theirs, |bytes| self.remake(file, bytes).is_some());
            return self.remake(file, ours).map_or((), |whole| ours.copy_from_slice(&whole));
        };
        ours[..table.bytes].copy_from_slice(&encoded);
        ours[table.copy()].copy_from_slice(&encoded);
        ours[table.padding()].fill(0);
        for row in &table.rows {
            mend(&mut ours[row.front()], &theirs[row.front()], |it| row.has_front(it));
            mend(&mut ours[row.header.clone()], &theirs[row.header.clone()], |it| row.has_header(it));
            let (ours, theirs) = (&mut ours[row.block()], &theirs[row.block()]);
            let Some(header) = row.parse_header(ours).ok().filter(|it| it.block_bytes() == ours.len()) else {
                continue;
            };
            for frame in &header.frames {
                mend(&mut ours[header.place(frame)], &theirs[header.place(frame)], |it| {
                    frame.check(it).is_ok()
                });
            }
        }
    }

    /// Either copy of the table that is intact in the chunk's `bytes`.
    fn table_in(&self, bytes: &[u8]) -> Option<(Table, Vec<u8>)> {
        let size = self.head.bytes() as usize;
        [0, (self.region.bytes as usize).checked_sub(size)?].into_iter().find_map(|at| {
            let table = Table::parse(bytes.get(at..)?, self.region).ok()?;
            let encoded = bytes[at..][..table.bytes].to_vec();
            Some((table, encoded))
        })
    }

    /// The whole chunk, if all its entries are intact in `bytes`. The rest follows from those.
    pub fn remake(&self, file: &impl Pieces, bytes: &[u8]) -> Option<Vec<u8>> {
        let mut rest = bytes.get(self.head.bytes() as usize..).filter(|_| !self.is_sorted())?;
        let mut entries: Vec<Entry> = vec![codec::take(&mut rest).ok()?];
        for index in entries[0].index..self.last_index {
            entries.push(codec::take::<Entry>(&mut rest).ok().filter(|it| it.index == index + 1)?);
        }
        Self::assemble(file, self.region, &entries)
    }

    /// The chunk's bytes as far as its `stub` still leads to them, and otherwise zeros. A sorted chunk has none: each of its
    /// bytes depends on all its entries.
    pub fn remains(&self, file: &SegmentFile, stub: &Stub) -> Result<Option<Vec<u8>>, Fatal> {
        if self.is_sorted() {
            return Ok(None);
        }
        let (entries, scraps) = stub.remaining_entries(&*file.disk)?;
        let mut bytes = vec![0; self.head.bytes().min(self.region.bytes) as usize];
        for (place, entry) in entries.iter().enumerate() {
            match entry {
                Some(entry) => codec::encode_into(entry, &mut bytes),
                None => bytes.extend(scraps[&place].iter().map(|byte| byte.unwrap_or(0))),
            }
        }
        bytes.resize(self.region.bytes as usize, 0);
        Ok(Some(bytes))
    }
}

/// Makes `ours` pass `is_good` if the two copies allow. Otherwise it leaves what a third copy is the likeliest to complete.
fn mend(ours: &mut [u8], theirs: &[u8], is_good: impl Fn(&[u8]) -> bool) {
    if !splice(ours, theirs, &is_good) {
        let best =
            Some(filled(ours, theirs)).filter(|it| is_good(it)).unwrap_or_else(|| filled(theirs, ours));
        ours.copy_from_slice(&best);
    }
}

/// `bytes`, with those of `other` in their blanks.
fn filled(bytes: &[u8], other: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(bytes.len());
    for run in bytes.chunk_by(|a, b| (*a == 0) == (*b == 0)) {
        let is_blank = run[0] == 0 && run.len() >= LEAST_BLANK_BYTES.min(bytes.len());
        out.extend_from_slice(if is_blank { &other[out.len()..][..run.len()] } else { run });
    }
    out
}

/// A block for each entry of the `chunk` that had records, which may be damaged or cut short. Where one is not intact, a
/// new one [stands in](stand_in).
pub fn blocks_left(table: &Table, chunk: &Bytes) -> Vec<Bytes> {
    let left = |row: &Row| {
        let Range { start, end } = row.block();
        let block = chunk.slice(start.min(chunk.len())..end.min(chunk.len()));
        match row.has_block(&block) {
            true => block,
            false => {
                stand_in(row.offsets.clone(), if row.parse_header(&block).is_ok() { &block } else { &[] })
            }
        }
    };
    table.rows.iter().filter(|row| !row.offsets.is_empty()).map(left).collect()
}

/// A block with these offsets, and the records of any intact frames of the `damaged` one.
pub fn stand_in(offsets: Range<Offset>, damaged: &[u8]) -> Bytes {
    marks::reached("storage: a damaged block gave its intact frames");
    let block = Block::parse(damaged).ok();
    let mut records = Vec::new();
    if let Some((block, header)) = block.as_ref().and_then(|it| Some((it, it.header()?))) {
        for (index, frame) in header.frames.iter().enumerate() {
            let intact = block.plain(index).into_iter().flat_map(|plain| header.records(frame, plain));
            records.extend(intact.flatten().map(|(saved, _)| saved));
        }
    }
    records.sort_unstable_by_key(|saved| saved.offset);
    let saved_at = block.as_ref().map_or(Timestamp(0), |it| it.saved().0);
    let mut draft = Draft::new(offsets.start, saved_at, None);
    for saved in records {
        // Without its batches a topic's record has no slot offset. Only a forged block's records can be refused.
        _ = draft.push(&SavedRecord { record: Record { slot_offset: None, ..saved.record }, ..saved });
    }
    draft.skip_to(offsets.end);
    Packer::default().block(draft, &mut Sampling::default()).bytes().clone()
}
