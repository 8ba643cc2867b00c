//! The table that a chunk begins and ends with. It says where each entry is, and has the checksums that lead to the rest.
//!
//! ```text
//! chunk: table | entry | entry | ... | zeros | the table again
//! table: "rows" | the chunk's size: 4 | for each entry: its offsets, three sizes, two checksums | checksum
//! entry: front: index, term, command, the block's length | the block's header | its frames
//! ```
//!
//! A chunk's checksum is that of its table. The table checks each entry's front and header, and a header checks its frames.
//! So a chunk's size and checksum are known without reading a frame, and any frame can be checked without the others.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_block::{Header, Outline};
use tidelog_protocol::Offset;
use tidelog_protocol::codec::{self, Malformed};
use twox_hash::XxHash3_64;

use crate::Entry;
use crate::piece::{self, CHECKSUM_BYTES};
use crate::region::Region;

/// No stub begins so: as a length, it is more than a sector.
const MARK: &[u8; 4] = b"rows";

type Checksum = [u8; CHECKSUM_BYTES];

/// A table whose rows lie within its chunk.
#[derive(Debug)]
pub struct Table {
    pub rows: Vec<Row>,
    /// Its own size.
    pub bytes: usize,
    pub chunk_bytes: usize,
}

/// One entry. Places count from the start of the chunk.
#[derive(Debug)]
pub struct Row {
    /// The offsets that its block uses up. Without a block it is empty, and ends where the row before does, or at zero.
    pub offsets: Range<Offset>,
    /// Its encoding, which is the same as in the write-ahead log.
    pub entry: Range<usize>,
    /// Its block's header, or all of a block that has none.
    pub header: Range<usize>,
    front_checksum: Checksum,
    header_checksum: Checksum,
}

/// A row as it is stored.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredRow {
    /// From the end of the row before, wrapping.
    skipped_offsets: u64,
    offsets: u64,
    front_bytes: u32,
    header_bytes: u32,
    frames_bytes: u32,
    front_checksum: Checksum,
    header_checksum: Checksum,
}

fn checksum(bytes: &[u8]) -> Checksum {
    piece::checksum(bytes, 0)
}

impl Table {
    /// The table of the chunk of `entries` that begins `at` that place, and the chunk's region. `padded` is given where the
    /// chunk would end, and says where it does.
    pub fn encode(
        entries: &[Entry],
        at: u64,
        seed: u64,
        padded: impl FnOnce(u64) -> u64,
    ) -> (Vec<u8>, Region) {
        let mut table = Vec::with_capacity(32 + 20 * entries.len());
        codec::encode_into(&(MARK, [0u8; 4], entries.len()), &mut table);
        let (mut front, mut end_offset, mut entry_bytes) = (Vec::new(), 0, 0);
        for Entry { index, term, command, block } in entries {
            front.clear();
            codec::encode_into(&(index, term, command, block.len()), &mut front);
            let header = Header::parse(block).ok().filter(|it| it.block_bytes() == block.len());
            let header_bytes = header.and_then(|_| Header::length(block).ok()).unwrap_or(block.len());
            let offsets = Outline::of(block).map_or(end_offset..end_offset, |it| it.offsets);
            let row = StoredRow {
                skipped_offsets: offsets.start.wrapping_sub(end_offset),
                offsets: offsets.end - offsets.start,
                front_bytes: front.len() as u32,
                header_bytes: header_bytes as u32,
                frames_bytes: (block.len() - header_bytes) as u32,
                front_checksum: checksum(&front),
                header_checksum: checksum(&block[..header_bytes]),
            };
            codec::encode_into(&row, &mut table);
            end_offset = offsets.end;
            entry_bytes += front.len() + block.len();
        }
        let end = padded(at + (2 * (table.len() + CHECKSUM_BYTES) + entry_bytes) as u64);
        let bytes = u32::try_from(end - at).expect("a chunk is under 4 GiB");
        table[MARK.len()..][..4].copy_from_slice(&bytes.to_le_bytes());
        piece::close(&mut table, 0, seed);
        let checksum = XxHash3_64::oneshot(&table);
        (table, Region { at, bytes, checksum })
    }

    /// The table that `bytes` begin with, if it is that of the chunk in `region`.
    pub fn parse(bytes: &[u8], region: Region) -> Result<Self, Malformed> {
        Self::take(bytes).filter(|table| table.region(region.at, bytes) == region).ok_or(Malformed)
    }

    /// The table that `bytes`, read from `at`, begin with, and the region of the chunk that it begins or ends.
    pub fn find(bytes: &[u8], at: u64, seed: impl Fn(u64) -> u64) -> Option<(Self, Region)> {
        let table = Self::take(bytes)?;
        let starts = [Some(at), at.checked_sub(table.copy().start as u64)];
        let start =
            starts.into_iter().flatten().find(|at| piece::open(&bytes[..table.bytes], seed(*at)).is_ok())?;
        let region = table.region(start, bytes);
        Some((table, region))
    }

    /// It checks no checksum.
    fn take(bytes: &[u8]) -> Option<Self> {
        let mut rest = bytes.strip_prefix(MARK)?;
        let (chunk_bytes, stored): (_, Vec<StoredRow>) = codec::take(&mut rest).ok()?;
        let bytes = bytes.len() - rest.len().checked_sub(CHECKSUM_BYTES)?;
        let (mut rows, mut at, mut end_offset) = (Vec::with_capacity(stored.len()), bytes, 0u64);
        for row @ StoredRow { front_checksum, header_checksum, .. } in stored {
            let (first_offset, header_at) =
                (end_offset.wrapping_add(row.skipped_offsets), at + row.front_bytes as usize);
            let header = header_at..header_at + row.header_bytes as usize;
            let entry = at..header.end + row.frames_bytes as usize;
            (at, end_offset) = (entry.end, first_offset.checked_add(row.offsets)?);
            rows.push(Row {
                offsets: first_offset..end_offset,
                entry,
                header,
                front_checksum,
                header_checksum,
            });
        }
        let chunk_bytes = u32::from_le_bytes(chunk_bytes) as usize;
        (at + bytes <= chunk_bytes).then_some(Self { rows, bytes, chunk_bytes })
    }

    fn region(&self, at: u64, encoded: &[u8]) -> Region {
        Region { at, bytes: self.chunk_bytes as u32, checksum: XxHash3_64::oneshot(&encoded[..self.bytes]) }
    }

    /// Where the chunk has zeros.
    pub fn padding(&self) -> Range<usize> {
        self.rows.last().map_or(self.bytes, |row| row.entry.end)..self.copy().start
    }

    /// Where the chunk has the table again.
    pub fn copy(&self) -> Range<usize> {
        self.chunk_bytes - self.bytes..self.chunk_bytes
    }

    /// Whether every byte is right of the `chunk` that it was parsed from.
    pub fn holds(&self, chunk: &[u8]) -> bool {
        let has_entry = |row: &Row| row.has_front(&chunk[row.front()]) && row.has_block(&chunk[row.block()]);
        chunk.len() == self.chunk_bytes
            && chunk[self.copy()] == chunk[..self.bytes]
            && chunk[self.padding()].iter().all(|byte| *byte == 0)
            && self.rows.iter().all(has_entry)
    }
}

impl Row {
    /// All of the entry that comes before its block.
    pub fn front(&self) -> Range<usize> {
        self.entry.start..self.header.start
    }

    pub fn block(&self) -> Range<usize> {
        self.header.start..self.entry.end
    }

    pub fn has_front(&self, front: &[u8]) -> bool {
        checksum(front) == self.front_checksum
    }

    pub fn has_header(&self, header: &[u8]) -> bool {
        checksum(header) == self.header_checksum
    }

    /// The header that `block` begins with, if it is this entry's. The frames need not be there.
    pub fn parse_header(&self, block: &[u8]) -> Result<Header, Malformed> {
        Header::parse(block.get(..self.header.len()).filter(|it| self.has_header(it)).ok_or(Malformed)?)
    }

    pub fn has_block(&self, block: &[u8]) -> bool {
        block.len() == self.block().len()
            && self.has_header(&block[..self.header.len()])
            && (self.header == self.block() || Header::verify(block).is_ok())
    }
}
