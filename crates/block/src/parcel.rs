//! The bytes of a [`Parcel`](tidelog_protocol::wire::Parcel): a reader's share of some blocks, in the form that the blocks already have.
//!
//! ```text
//! part = count of runs | each run's base and count of records | unpacked size, or 0 if it is plain | length | bytes
//! ```
//!
//! A part is a stored frame, or a slice of an unpacked one. So a node encodes no record, and need not unpack a frame for a reader
//! that wants most of it. A part may hold records that were not asked for: the reader drops those, and sorts the rest.

use std::cell::OnceCell;
use std::ops::Range;

use smallvec::SmallVec;
use tidelog_protocol::codec::{self, Malformed, put_varint};
use tidelog_protocol::{HashRange, KeyHash, warm};

use crate::{Block, Codec, Frame, Header};

/// About what a page has for each record and a frame does not: its hash, and a step in time.
pub(crate) const PAGE_BYTES_A_RECORD: usize = 9;

/// Cuts a packed block up for its readers. A frame is unpacked and walked at most once, and only if a reader needs a slice of it.
pub struct Slicer<'a> {
    block: &'a Block,
    header: &'a Header,
    /// For each frame, its records' hashes and where each record ends.
    indexes: SmallVec<[OnceCell<Index>; 4]>,
}

type Index = Vec<(KeyHash, usize)>;

/// One reader's share of one block.
pub struct Share<'a> {
    header: &'a Header,
    parts: SmallVec<[Part<'a>; 4]>,
    /// How many hashes were looked at to find it.
    pub scanned: usize,
}

struct Part<'a> {
    frame: &'a Frame,
    /// Which of the frame's records.
    records: Range<usize>,
    bytes: &'a [u8],
    is_packed: bool,
}

impl<'a> Slicer<'a> {
    /// `None` if the block is flat.
    pub fn new(block: &'a Block) -> Option<Self> {
        let header = block.header()?;
        Some(Self { block, header, indexes: header.frames.iter().map(|_| OnceCell::new()).collect() })
    }

    /// Parts that hold every record of `hashes`.
    pub fn share(&self, hashes: HashRange) -> Result<Share<'a>, Malformed> {
        let mut share = Share { header: self.header, parts: SmallVec::new(), scanned: 0 };
        for (place, frame) in self.header.frames.iter().enumerate() {
            let Some(wanted) = frame.hashes.intersection(hashes) else { continue };
            if goes_as_stored(frame, wanted) {
                share.parts.push(Part::stored(self.block.bytes(), self.header, frame).ok_or(Malformed)?);
                continue;
            }
            let index = self.index(place)?;
            let (first, last) = if self.header.slots.is_some() {
                // A topic's records are grouped only by slot, so all are looked at.
                let is_wanted = |(hash, _): &(KeyHash, usize)| hashes.contains(*hash);
                share.scanned += index.len();
                let Some(first) = index.iter().position(is_wanted) else { continue };
                (first, index.iter().rposition(is_wanted).unwrap_or(first))
            } else {
                share.scanned += 2 * index.len().ilog2() as usize + 2;
                let first = index.partition_point(|(hash, _)| *hash < hashes.first());
                let end = index.partition_point(|(hash, _)| *hash <= hashes.last());
                if end <= first {
                    continue;
                }
                (first, end - 1)
            };
            let start = index[..first].last().map_or(0, |(_, end)| *end);
            let bytes = &self.block.plain(place)?[start..index[last].1];
            share.parts.push(Part { frame, records: first..last + 1, bytes, is_packed: false });
        }
        Ok(share)
    }

    fn index(&self, place: usize) -> Result<&Index, Malformed> {
        if let Some(index) = self.indexes[place].get() {
            return Ok(index);
        }
        let frame = &self.header.frames[place];
        let (mut index, mut end) = (Vec::with_capacity(frame.count), 0);
        let plain = self.block.plain(place)?;
        // A leader made the frame a round trip ago, and perhaps on another core.
        warm(plain);
        for found in self.header.records(frame, plain) {
            let (saved, bytes) = found?;
            end += bytes.len();
            index.push((saved.record.hash, end));
        }
        Ok(self.indexes[place].get_or_init(|| index))
    }
}

/// A compressed frame is seldom larger than half of its records, so a reader of that half gets fewer bytes from all of it.
fn goes_as_stored(frame: &Frame, wanted: HashRange) -> bool {
    let width = |range: HashRange| range.last().0 - range.first().0;
    match frame.codec {
        Codec::Plain => wanted == frame.hashes,
        Codec::Zstd => width(wanted) >= width(frame.hashes) / 2,
        Codec::Verbatim | Codec::Rows | Codec::ZstdRows => false,
    }
}

impl<'a> Part<'a> {
    fn stored(block: &'a [u8], header: &Header, frame: &'a Frame) -> Option<Self> {
        let bytes = block.get(header.place(frame))?;
        Some(Self { frame, records: 0..frame.count, bytes, is_packed: frame.codec == Codec::Zstd })
    }
}

impl<'a> Share<'a> {
    /// All of a packed block's frames as they are stored.
    pub fn whole(block: &'a Block<&[u8]>) -> Option<Self> {
        let header = block.header()?;
        let part = |frame: &'a Frame| {
            Part::stored(block.bytes(), header, frame)
                .filter(|_| matches!(frame.codec, Codec::Plain | Codec::Zstd))
        };
        Some(Self { header, parts: header.frames.iter().map(part).collect::<Option<_>>()?, scanned: 0 })
    }

    /// The credit that it uses up, which is about its size as a page. It is zero if there is nothing to send.
    pub fn credit(&self) -> usize {
        let plain_bytes =
            |part: &Part| if part.is_packed { part.frame.plain_bytes } else { part.bytes.len() };
        self.parts.iter().map(|part| plain_bytes(part) + part.records.len() * PAGE_BYTES_A_RECORD).sum()
    }

    /// Appends it to a parcel's bytes.
    pub fn put(&self, out: &mut Vec<u8>) {
        for part in &self.parts {
            let (mut runs, mut start) = (SmallVec::<[_; 4]>::new(), 0);
            for (base, count) in self.header.bases(part.frame) {
                let common = start.max(part.records.start)..part.records.end.min(start + count);
                runs.extend((!common.is_empty()).then(|| (base, common.len())));
                start += count;
                if start >= part.records.end {
                    break;
                }
            }
            codec::encode_into(&runs[..], out);
            put_varint(if part.is_packed { part.frame.plain_bytes as u64 } else { 0 }, out);
            put_varint(part.bytes.len() as u64, out);
            out.extend_from_slice(part.bytes);
        }
    }
}
