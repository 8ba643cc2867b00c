//! The bytes of a [`Parcel`](tidelog_protocol::wire::Parcel): a reader's share of some blocks, in the form that the blocks already have.
//!
//! ```text
//! part = count of runs | each run's base and count of records | its shapes | unpacked size, or 0 if it is not compressed | length | bytes
//! ```
//!
//! A part is a stored frame, or a slice of an unpacked one. So a node encodes no record and prints no row, and need not unpack a frame
//! for a reader that wants most of it. A part may hold records that were not asked for: the reader drops those, and sorts the rest.
//! A shape can hold a name, so a part comes with [those](crate::remembered) of its own rows and no others.

use std::cell::OnceCell;
use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;
use tidelog_protocol::codec::{self, Malformed, put_varint};
use tidelog_protocol::{HashRange, KeyHash, warm};

use crate::remembered::Places;
use crate::{Block, Codec, Frame, Header, RememberedShapes};

/// About what a page has for each record and a frame does not: its hash, and a step in time.
pub(crate) const PAGE_BYTES_A_RECORD: usize = 9;

/// Cuts a packed block up for its readers. A frame is unpacked and walked at most once, and only if a reader needs a slice of it.
pub struct Slicer<'a, B = Bytes> {
    block: &'a Block<B>,
    header: &'a Header,
    indexes: SmallVec<[OnceCell<Vec<Indexed>>; 4]>,
}

/// One record of a frame.
#[derive(Clone, Copy)]
struct Indexed {
    hash: KeyHash,
    /// Where it ends, and where it would if the frame's values were plain.
    end: u32,
    plain_end: u32,
    /// Its shape's, if it has a row.
    place: Option<u8>,
}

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
    is_compressed: bool,
    plain_bytes: usize,
    shapes: Places,
}

impl<'a, B: AsRef<[u8]>> Slicer<'a, B> {
    /// `None` if the block is flat.
    pub fn new(block: &'a Block<B>) -> Option<Self> {
        let header = block.header()?;
        Some(Self { block, header, indexes: header.frames.iter().map(|_| OnceCell::new()).collect() })
    }

    /// Parts that hold every record of `hashes`.
    pub fn share(&self, hashes: HashRange) -> Result<Share<'a>, Malformed> {
        let mut share = Share { header: self.header, parts: SmallVec::new(), scanned: 0 };
        for (place, frame) in self.header.frames.iter().enumerate() {
            match frame.hashes.intersection(hashes) {
                Some(wanted) if goes_as_stored(frame, wanted) => {
                    share.parts.push(self.stored(place, hashes)?)
                }
                Some(_) => share.parts.extend(self.slice(place, hashes, &mut share.scanned)?),
                None => {}
            }
        }
        Ok(share)
    }

    fn stored(&self, place: usize, hashes: HashRange) -> Result<Part<'a>, Malformed> {
        let Header { frames, shapes, .. } = self.header;
        let frame = &frames[place];
        let takes_all =
            || [frames.first(), frames.last()].into_iter().flatten().all(|it| hashes.covers(it.hashes));
        let shapes = match frame.codec.has_rows() {
            false => Places::default(),
            true if shapes.len() == 1 || frames.len() == 1 || takes_all() => Places::all(shapes),
            true => places_of(self.index(place)?),
        };
        Ok(Part {
            frame,
            records: 0..frame.count,
            bytes: self.block.bytes().as_ref().get(self.header.place(frame)).ok_or(Malformed)?,
            is_compressed: matches!(frame.codec, Codec::Zstd | Codec::ZstdRows),
            plain_bytes: frame.plain_bytes,
            shapes,
        })
    }

    fn slice(
        &self,
        place: usize,
        hashes: HashRange,
        scanned: &mut usize,
    ) -> Result<Option<Part<'a>>, Malformed> {
        let (frame, index) = (&self.header.frames[place], self.index(place)?);
        let records = if self.header.slots.is_some() {
            // A topic's records are grouped only by slot, so all are looked at.
            let is_wanted = |it: &Indexed| hashes.contains(it.hash);
            *scanned += index.len();
            index.iter().position(is_wanted).unwrap_or(0)
                ..index.iter().rposition(is_wanted).map_or(0, |last| last + 1)
        } else {
            *scanned += 2 * index.len().ilog2() as usize + 2;
            index.partition_point(|it| it.hash < hashes.first())
                ..index.partition_point(|it| it.hash <= hashes.last())
        };
        let Some(own @ [.., last]) = index.get(records.clone()) else { return Ok(None) };
        let (start, plain_start) = index[..records.start].last().map_or((0, 0), |it| (it.end, it.plain_end));
        Ok(Some(Part {
            frame,
            records,
            bytes: &self.block.rows(place)?[start as usize..last.end as usize],
            is_compressed: false,
            plain_bytes: (last.plain_end - plain_start) as usize,
            shapes: if frame.codec.has_rows() { places_of(own) } else { Places::default() },
        }))
    }

    fn index(&self, place: usize) -> Result<&[Indexed], Malformed> {
        if let Some(index) = self.indexes[place].get() {
            return Ok(index);
        }
        let (frame, rows) = (&self.header.frames[place], self.block.rows(place)?);
        let (mut index, mut end, mut plain_end) = (Vec::with_capacity(frame.count), 0, 0u32);
        // A leader made the frame a round trip ago, and perhaps on another core.
        warm(rows);
        for found in self.header.packed_records(frame, rows) {
            let (saved, bytes) = found?;
            let record = saved.record;
            let plain_bytes = bytes.len() + record.value.saved_bytes(record.key_seq.is_some());
            (end, plain_end) = (end + bytes.len() as u32, plain_end.saturating_add(plain_bytes as u32));
            index.push(Indexed { hash: record.hash, end, plain_end, place: record.value.place() });
        }
        Ok(self.indexes[place].get_or_init(|| index))
    }
}

fn places_of(records: &[Indexed]) -> Places {
    Places(records.iter().filter_map(|it| it.place).fold(0, |all, place| all | 1 << place))
}

/// A compressed frame is seldom larger than half of its plain records, so a reader of that half gets fewer bytes from all of it.
/// Rows shrink less.
fn goes_as_stored(frame: &Frame, wanted: HashRange) -> bool {
    match frame.codec {
        Codec::Plain | Codec::Rows => wanted == frame.hashes,
        Codec::Zstd => wanted.width() >= frame.hashes.width() / 2,
        Codec::ZstdRows => {
            wanted.width() * frame.row_bytes as u128 >= frame.hashes.width() * frame.place.len() as u128
        }
        Codec::Verbatim => false,
    }
}

impl Share<'_> {
    /// The credit that it uses up, which is about its size as a page, with plain values. It is zero if there is nothing to send.
    pub fn credit(&self) -> usize {
        self.parts.iter().map(|part| part.plain_bytes + part.records.len() * PAGE_BYTES_A_RECORD).sum()
    }

    /// Appends it to the bytes of a parcel whose reader has these `shapes` so far.
    pub fn put(&self, shapes: &mut RememberedShapes, out: &mut Vec<u8>) {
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
            shapes.put(&self.header.shapes, part.shapes, out);
            put_varint(if part.is_compressed { part.frame.row_bytes as u64 } else { 0 }, out);
            put_varint(part.bytes.len() as u64, out);
            out.extend_from_slice(part.bytes);
        }
    }
}
