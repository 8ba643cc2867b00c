//! One reader for both kinds of block: the packed ones that leaders make, and the flat ones of older releases.

use std::cell::OnceCell;
use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::{
    FlatBlock, HashRange, Offset, SavedOf, SavedPackedRecord, SavedRecord, Timestamp, marks,
};

use crate::{Codec, Frame, Header, TimeSpan, Unpacker, is_packed, unpack};

/// A producer sends 8 bytes of hash with each record, where a frame has about 1 of offset.
const SENT_BEYOND_PLAIN_BYTES: usize = 7;

pub(crate) type Unpacked = SmallVec<[Forms; 4]>;

/// What has been made of one frame, once it has been checked. A form is empty if the block has those very bytes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Forms {
    pub plain: OnceCell<Vec<u8>>,
    /// Only of a frame that has rows.
    pub rows: OnceCell<Vec<u8>>,
}

/// Where a block of either kind lies in its partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outline {
    /// The offsets that it uses up.
    pub offsets: Range<Offset>,
    /// When its last record was saved.
    pub saved_at: Timestamp,
}

impl Outline {
    /// Reads a few bytes at the front of `block`, and checks nothing. It is for bytes that are known to be sound.
    pub fn of(block: &[u8]) -> Result<Self, Malformed> {
        if is_packed(block) {
            return Header::outline(block);
        }
        let flat = FlatBlock::parse(block)?;
        Ok(Self { offsets: flat.first_offset..flat.end_offset(), saved_at: flat.saved_at })
    }
}

/// A block of either kind. Each frame is checked and unpacked when it is first needed, and then kept.
#[derive(Clone, Debug)]
pub struct Block<B = Bytes> {
    bytes: B,
    outline: Outline,
    /// `None` if it is flat.
    header: Option<Header>,
    unpacked: Unpacked,
}

impl<B: AsRef<[u8]>> Block<B> {
    /// Reads the header. The records are not looked at.
    pub fn parse(bytes: B) -> Result<Self, Malformed> {
        if !is_packed(bytes.as_ref()) {
            let outline = Outline::of(bytes.as_ref())?;
            return Ok(Self { bytes, outline, header: None, unpacked: Unpacked::new() });
        }
        let header = Header::parse(bytes.as_ref())?;
        let unpacked = header.frames.iter().map(|_| Forms::default()).collect();
        Ok(Self::packed(bytes, header, unpacked))
    }

    pub(crate) fn packed(bytes: B, header: Header, unpacked: Unpacked) -> Self {
        let outline = Outline { offsets: header.offsets.clone(), saved_at: header.saved.1 };
        Self { bytes, outline, header: Some(header), unpacked }
    }

    /// The block as it is stored.
    pub fn bytes(&self) -> &B {
        &self.bytes
    }

    /// The header, unless the block is flat.
    pub fn header(&self) -> Option<&Header> {
        self.header.as_ref()
    }

    /// The offsets that it uses up.
    pub fn offsets(&self) -> Range<Offset> {
        self.outline.offsets.clone()
    }

    /// The first of its offsets.
    pub fn first_offset(&self) -> Offset {
        self.outline.offsets.start
    }

    /// One past the last of its offsets.
    pub fn end_offset(&self) -> Offset {
        self.outline.offsets.end
    }

    /// When its first and last records were saved. They differ only in a block that was packed from several.
    pub fn saved(&self) -> TimeSpan {
        self.header().map_or(TimeSpan(self.saved_at(), self.saved_at()), |header| header.saved)
    }

    /// When its last record was saved.
    pub fn saved_at(&self) -> Timestamp {
        self.outline.saved_at
    }

    /// How many records it has.
    pub fn count(&self) -> usize {
        self.header().map_or((self.end_offset() - self.first_offset()) as usize, Header::count)
    }

    /// The size of its records as producers send them, to within a few bytes each. Compression does not change it.
    pub fn record_bytes(&self) -> usize {
        match self.header() {
            Some(header) => header.plain_bytes() + SENT_BEYOND_PLAIN_BYTES * header.count(),
            None => self.bytes.as_ref().len() - FlatBlock::HEADER_BYTES,
        }
    }

    /// What it adds to its partition's [size](tidelog_protocol::Ending::bytes). Replicas must agree on that, so this rule
    /// is part of the format.
    pub fn counted_bytes(&self) -> u64 {
        (FlatBlock::HEADER_BYTES + self.record_bytes()) as u64
    }

    /// Checks its length and every frame's checksum, and unpacks nothing. A flat block has neither.
    pub fn verify(&self) -> Result<(), Malformed> {
        self.header().map_or(Ok(()), |header| header.check_frames(self.bytes.as_ref()))
    }

    /// The frame at this index of the header, unpacked and with plain values, for [`Header::records`].
    pub fn plain(&self, index: usize) -> Result<&[u8], Malformed> {
        let (header, frame, forms, stored) = self.frame(index)?;
        let unpacked = get_or_try(&forms.plain, || {
            if !frame.codec.has_rows() {
                return Unpacker::default().into_unpacked(header, frame, stored);
            }
            marks::reached("a frame's rows were printed");
            let mut plain = Vec::new();
            unpack::print(header, frame, self.rows(index)?, &mut plain).map(|()| plain)
        })?;
        Ok(if frame.codec == Codec::Plain { stored } else { unpacked })
    }

    /// The same while any rows stay rows, for [`Header::packed_records`]. They need the header's [shapes](Header::shapes).
    pub fn rows(&self, index: usize) -> Result<&[u8], Malformed> {
        let (_, frame, forms, stored) = self.frame(index)?;
        if !frame.codec.has_rows() {
            return self.plain(index);
        }
        let unpacked = get_or_try(&forms.rows, || {
            let mut rows = Vec::new();
            frame.check(stored)?;
            if frame.codec == Codec::ZstdRows {
                unpack::decompress(stored, frame.row_bytes, &mut rows)?;
            }
            Ok(rows)
        })?;
        Ok(if frame.codec == Codec::Rows { stored } else { unpacked })
    }

    fn frame(&self, index: usize) -> Result<(&Header, &Frame, &Forms, &[u8]), Malformed> {
        let header = self.header().ok_or(Malformed)?;
        let (frame, forms) = header.frames.get(index).zip(self.unpacked.get(index)).ok_or(Malformed)?;
        Ok((header, frame, forms, self.bytes.as_ref().get(header.place(frame)).ok_or(Malformed)?))
    }

    /// The memory that its unpacked frames hold.
    pub fn unpacked_bytes(&self) -> usize {
        self.unpacked.iter().flat_map(|it| [it.plain.get(), it.rows.get()]).flatten().map(Vec::capacity).sum()
    }

    /// Frees that memory. A frame that is needed again is unpacked again.
    pub fn forget_unpacked(&mut self) {
        self.unpacked.fill(Forms::default());
    }

    /// All its records, in the order of their offsets.
    pub fn records(&self) -> Result<Vec<SavedRecord<'_>>, Malformed> {
        self.read(HashRange::ALL, 0)
    }

    /// Its records of `hashes` from the offset `from` on, in the order of their offsets. It touches only their frames.
    pub fn read(&self, hashes: HashRange, from: Offset) -> Result<Vec<SavedRecord<'_>>, Malformed> {
        let mut records = Vec::new();
        self.walk(
            |frame| frame.may_have(hashes),
            |saved| {
                if saved.offset >= from && hashes.contains(saved.record.hash) {
                    records.push(saved);
                }
            },
        )?;
        self.in_order(records)
    }

    /// The same, but it prints no row.
    pub fn read_packed(
        &self,
        hashes: HashRange,
        from: Offset,
    ) -> Result<Vec<SavedPackedRecord<'_>>, Malformed> {
        let mut records = Vec::new();
        self.walk_packed(
            |frame| frame.may_have(hashes),
            |saved| {
                if saved.offset >= from && hashes.contains(saved.record.hash) {
                    records.push(saved);
                }
            },
        )?;
        self.in_order(records)
    }

    fn in_order<'a, V>(&self, mut records: Vec<SavedOf<'a, V>>) -> Result<Vec<SavedOf<'a, V>>, Malformed> {
        if self.header.is_some() {
            records.sort_by_cached_key(|saved| saved.offset);
        }
        if records.is_sorted_by(|a, b| a.offset < b.offset) { Ok(records) } else { Err(Malformed) }
    }

    /// Visits the records of the wanted frames, or all those of a flat block, as they are stored. That keeps each hash's order.
    #[inline]
    pub fn walk<'a>(
        &'a self,
        is_wanted: impl Fn(&Frame) -> bool,
        mut visit: impl FnMut(SavedRecord<'a>),
    ) -> Result<(), Malformed> {
        let Some(header) = self.header() else {
            let (flat, mut next) = (FlatBlock::parse(self.bytes.as_ref())?, self.first_offset());
            for (offset, record, _) in flat.iter() {
                visit(SavedRecord { offset, saved_at: flat.saved_at, record });
                next += 1;
            }
            return if next == self.end_offset() { Ok(()) } else { Err(Malformed) };
        };
        for (index, frame) in header.frames.iter().enumerate().filter(|(_, frame)| is_wanted(frame)) {
            for found in header.records(frame, self.plain(index)?) {
                visit(found?.0);
            }
        }
        Ok(())
    }

    /// The same, but it prints no row.
    #[inline]
    pub fn walk_packed<'a>(
        &'a self,
        is_wanted: impl Fn(&Frame) -> bool,
        mut visit: impl FnMut(SavedPackedRecord<'a>),
    ) -> Result<(), Malformed> {
        let Some(header) = self.header() else { return self.walk(is_wanted, |it| visit(it.as_packed())) };
        for (index, frame) in header.frames.iter().enumerate().filter(|(_, frame)| is_wanted(frame)) {
            for found in header.packed_records(frame, self.rows(index)?) {
                visit(found?.0);
            }
        }
        Ok(())
    }
}

fn get_or_try(
    cell: &OnceCell<Vec<u8>>,
    make: impl FnOnce() -> Result<Vec<u8>, Malformed>,
) -> Result<&[u8], Malformed> {
    match cell.get() {
        Some(made) => Ok(made),
        None => make().map(|made| &cell.get_or_init(|| made)[..]),
    }
}
