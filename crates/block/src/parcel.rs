//! The bytes of a [`Parcel`]: a reader's share of some blocks, in the form that the blocks already have.
//!
//! ```text
//! part = count of runs | each run's base and count of records | unpacked size, or 0 if it is plain | length | bytes
//! ```
//!
//! A part is a stored frame, or a slice of an unpacked one. So a node encodes no record, and need not unpack a frame for a reader
//! that wants most of it. A part may hold records that were not asked for: the reader drops those, and sorts the rest.

use std::cell::OnceCell;
use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;
use tidelog_protocol::codec::{self, Malformed, put_varint, take_field};
use tidelog_protocol::wire::{Contents, Parcel};
use tidelog_protocol::{HashRange, KeyHash, Offset, Page, PageWriter, SavedRecord, compression};

use crate::record::Base;
use crate::unpack::decompress;
use crate::{Block, Codec, Frame, Header};

/// About what a page has for each record and a frame does not: its hash, and a step in time.
const PAGE_BYTES_A_RECORD: usize = 9;
/// For one of many readers, in one batch interval.
const USUAL_RECORDS: usize = 16;
/// Records that have at least one offset in so many are put in order by a table, and others by sorting.
const DENSE_SHARE: u64 = 8;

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
            // A scan assumes no order, so it serves a topic too, whose records are grouped only by slot.
            let (index, is_wanted) =
                (self.index(place)?, |(hash, _): &(KeyHash, usize)| hashes.contains(*hash));
            share.scanned += index.len();
            let Some(first) = index.iter().position(is_wanted) else { continue };
            let last = index.iter().rposition(is_wanted).unwrap_or(first);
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
        for found in self.header.records(frame, self.block.plain(place)?) {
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
        Codec::Verbatim => false,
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
            Part::stored(block.bytes(), header, frame).filter(|_| frame.codec != Codec::Verbatim)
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

/// A part as it has arrived.
struct Received<'a> {
    runs: usize,
    unpacked_bytes: usize,
    bytes: &'a [u8],
}

/// The page of the parcel's records of `hashes`. It is made in `buffer`, which `own` is then given.
///
/// No part is unpacked unless all of them fit the parcel's credit.
pub fn open_parcel(
    parcel: &Parcel,
    hashes: HashRange,
    mut buffer: Vec<u8>,
    own: impl FnOnce(Vec<u8>) -> Bytes,
) -> Result<Page, Malformed> {
    let Parcel { from, next, last_saved_at, .. } = *parcel;
    let credit = Some(parcel.credit as usize).filter(|it| *it <= Parcel::MAX_CREDIT).ok_or(Malformed)?;
    buffer.clear();
    if parcel.contents == Contents::PackedPage {
        compression::decompress(&parcel.bytes, credit, &mut buffer)?;
        return Ok(Page { from, next, last_saved_at, bytes: own(buffer) });
    }
    let (mut page, mut unpacked) = (PageWriter::over(from, buffer), Vec::new());
    let is_packed = parcel.contents == Contents::PackedParts;
    if is_packed {
        compression::decompress(&parcel.bytes, Parcel::MAX_CREDIT, &mut unpacked)?;
    }
    add_parts(if is_packed { &unpacked } else { &parcel.bytes }, credit, (hashes, from..next), &mut page)?;
    Ok(Page { last_saved_at, ..page.finish_with(next, own) })
}

fn add_parts(
    mut bytes: &[u8],
    mut room: usize,
    (hashes, offsets): (HashRange, Range<Offset>),
    page: &mut PageWriter,
) -> Result<(), Malformed> {
    let mut spend = |bytes: usize| room.checked_sub(bytes).map(|left| room = left).ok_or(Malformed);
    let (mut parts, mut runs) = (SmallVec::<[_; 8]>::new(), SmallVec::<[(Base, usize); 8]>::new());
    let rest = &mut bytes;
    while !rest.is_empty() {
        let count = codec::take(rest)?;
        for _ in 0..count {
            let (base, records @ 1..): (Base, usize) = codec::take(rest)? else { return Err(Malformed) };
            spend(records.saturating_mul(PAGE_BYTES_A_RECORD))?;
            runs.push((base.checked()?, records));
        }
        let part = Received { runs: count, unpacked_bytes: codec::take(rest)?, bytes: take_field(rest)? };
        spend(if part.unpacked_bytes > 0 { part.unpacked_bytes } else { part.bytes.len() })?;
        parts.push(part);
    }

    let mut unpacked = Vec::with_capacity(parts.iter().map(|part| part.unpacked_bytes).sum());
    for part in parts.iter().filter(|part| part.unpacked_bytes > 0) {
        decompress(part.bytes, part.unpacked_bytes, &mut unpacked)?;
    }

    let mut found = SmallVec::<[_; USUAL_RECORDS]>::with_capacity(runs.iter().map(|(_, count)| count).sum());
    let (mut unpacked, mut runs) = (&unpacked[..], runs.iter());
    for part in &parts {
        let mut plain = match part.unpacked_bytes {
            0 => part.bytes,
            bytes => unpacked.split_off(..bytes).ok_or(Malformed)?,
        };
        for (base, count) in runs.by_ref().take(part.runs) {
            for _ in 0..*count {
                let saved = base.take(&mut plain)?;
                if offsets.contains(&saved.offset) && hashes.contains(saved.record.hash) {
                    found.push(saved);
                }
            }
        }
        if !plain.is_empty() {
            return Err(Malformed);
        }
    }

    add_in_order(&found, page)
}

/// It fails if two have the same offset.
fn add_in_order(records: &[SavedRecord<'_>], page: &mut PageWriter) -> Result<(), Malformed> {
    const NONE: u32 = u32::MAX;
    let offsets = || records.iter().map(|saved| saved.offset);
    let (Some(first), Some(last)) = (offsets().min(), offsets().max()) else { return Ok(()) };
    let mut places = SmallVec::<[u32; 128]>::new();
    if last - first < DENSE_SHARE * records.len() as u64 {
        places.resize((last - first) as usize + 1, NONE);
        (0..).zip(offsets()).for_each(|(place, offset)| places[(offset - first) as usize] = place);
        places.retain(|place| *place != NONE);
    } else {
        places.extend(0..records.len() as u32);
        places.sort_unstable_by_key(|place| records[*place as usize].offset);
        places.dedup_by_key(|place| records[*place as usize].offset);
    }
    places.iter().for_each(|place| page.push_saved(&records[*place as usize]));
    if places.len() == records.len() { Ok(()) } else { Err(Malformed) }
}
