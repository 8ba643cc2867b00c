//! Getting records out of a block. Nothing unpacks to more than its header says, and that is bounded.

use tidelog_protocol::codec::Malformed;
use tidelog_protocol::{
    HashRange, Offset, Record, SavedOf, SavedPackedRecord, SavedRecord, Shape, compression,
};

use crate::record::{self, Base};
use crate::{Codec, Frame, Header};

/// A shape asks for room for the most that its row could print. With this much to spare, the last seldom grows the buffer.
const PRINTING_ROOM_BYTES: usize = 1 << 10;

/// Gives each record of a Kafka batch, in order, in bounded time and memory. It need not set their hashes.
pub type VerbatimDecoder = fn(&[u8], &mut dyn FnMut(Record<'_>)) -> Result<(), Malformed>;

/// Unpacks frames. It holds only the bytes that it last gave: the decompressor is its thread's.
pub struct Unpacker {
    decode_verbatim: VerbatimDecoder,
    plain: Vec<u8>,
}

impl Default for Unpacker {
    /// One for the frames that nodes write, none of which is verbatim.
    fn default() -> Self {
        Self::new(|_, _| Err(Malformed))
    }
}

impl Unpacker {
    /// One that reads verbatim frames with `decode_verbatim`.
    pub fn new(decode_verbatim: VerbatimDecoder) -> Self {
        Self { decode_verbatim, plain: Vec::new() }
    }

    /// Checks the `stored` bytes of one frame, and gives what [`Header::records`] walks. A plain frame is not copied.
    pub fn unpack<'a>(
        &'a mut self,
        header: &Header,
        frame: &Frame,
        stored: &'a [u8],
    ) -> Result<&'a [u8], Malformed> {
        self.plain.clear();
        self.append(header, frame, stored)?;
        Ok(if frame.codec == Codec::Plain { stored } else { &self.plain })
    }

    /// The block's records of `hashes` from the offset `from` on, in the order of their offsets. It touches only the
    /// frames of those hashes.
    pub fn read<'a>(
        &'a mut self,
        header: &Header,
        block: &'a [u8],
        hashes: HashRange,
        from: Offset,
    ) -> Result<Vec<SavedRecord<'a>>, Malformed> {
        let frames = header.frames_of(hashes);
        self.plain.clear();
        for frame in frames.clone() {
            self.append(header, frame, block.get(header.place(frame)).ok_or(Malformed)?)?;
        }
        let mut unpacked = &self.plain[..];
        let mut records = Vec::with_capacity(frames.clone().map(|frame| frame.count).sum());
        for frame in frames {
            let plain = match frame.codec {
                Codec::Plain => &block[header.place(frame)],
                _ => unpacked.split_off(..frame.plain_bytes).ok_or(Malformed)?,
            };
            for found in header.records(frame, plain) {
                let (saved, _) = found?;
                if saved.offset >= from && hashes.contains(saved.record.hash) {
                    records.push(saved);
                }
            }
        }
        records.sort_by_cached_key(|saved| saved.offset);
        if records.is_sorted_by(|a, b| a.offset < b.offset) { Ok(records) } else { Err(Malformed) }
    }

    /// Checks a frame, and gives it unpacked, or nothing if it is plain already.
    pub(crate) fn into_unpacked(
        mut self,
        header: &Header,
        frame: &Frame,
        stored: &[u8],
    ) -> Result<Vec<u8>, Malformed> {
        self.unpack(header, frame, stored)?;
        Ok(self.plain)
    }

    /// Checks a frame, and appends it unpacked unless it is plain already.
    fn append(&mut self, header: &Header, frame: &Frame, stored: &[u8]) -> Result<(), Malformed> {
        frame.check(stored)?;
        let end = self.plain.len() + frame.plain_bytes;
        match frame.codec {
            Codec::Plain => return Ok(()),
            Codec::Zstd => decompress(stored, frame.plain_bytes, &mut self.plain)?,
            Codec::Rows => print(header, frame, stored, &mut self.plain)?,
            Codec::ZstdRows => {
                let mut rows = Vec::new();
                decompress(stored, frame.row_bytes, &mut rows)?;
                print(header, frame, &rows, &mut self.plain)?;
            }
            Codec::Verbatim => {
                let ((base, _), mut count) = (header.bases(frame).next().ok_or(Malformed)?, 0);
                (self.decode_verbatim)(stored, &mut |record| {
                    if self.plain.len() <= end {
                        base.put_front(&base.adopt(count, record), &mut self.plain);
                        self.plain.extend_from_slice(record.value);
                        count += 1;
                    }
                })?;
            }
        }
        if self.plain.len() == end { Ok(()) } else { Err(Malformed) }
    }
}

/// Appends the records of a frame that has `rows`, with their plain values. They must come to its plain size.
pub(crate) fn print(header: &Header, frame: &Frame, rows: &[u8], out: &mut Vec<u8>) -> Result<(), Malformed> {
    let end = out.len() + frame.plain_bytes;
    out.reserve(frame.plain_bytes + PRINTING_ROOM_BYTES);
    for found in header.packed_records(frame, rows) {
        let (saved, stored) = found.ok().filter(|_| out.len() < end).ok_or(Malformed)?;
        record::put_printed(stored, &saved.record, out);
    }
    if out.len() == end { Ok(()) } else { Err(Malformed) }
}

/// Appends what `packed` holds, which must be exactly so many bytes.
pub(crate) fn decompress(packed: &[u8], bytes: usize, out: &mut Vec<u8>) -> Result<(), Malformed> {
    let unpacked = compression::decompress(packed, bytes, out);
    if unpacked == Ok(bytes) { Ok(()) } else { Err(Malformed) }
}

impl Header {
    /// The records of an unpacked frame, each with its bytes, by hash or slot and then by offset. It ends after an error.
    #[inline]
    pub fn records<'a>(
        &self,
        frame: &Frame,
        plain: &'a [u8],
    ) -> impl Iterator<Item = Result<(SavedRecord<'a>, &'a [u8]), Malformed>> {
        let base = Base::of_block(0, 0, self.saved.0);
        FrameRecords {
            bases: self.bases(frame),
            base,
            left_of_base: 0,
            left: frame.count,
            hashes: frame.hashes,
            plain,
        }
    }

    /// The same for a frame [with its rows](crate::Block::rows).
    #[inline]
    pub fn packed_records<'a>(
        &'a self,
        frame: &Frame,
        rows: &'a [u8],
    ) -> impl Iterator<Item = Result<(SavedPackedRecord<'a>, &'a [u8]), Malformed>> {
        WithShapes(self.records(frame, rows), frame.codec.has_rows().then_some(&self.shapes[..]))
    }

    /// What the records count from, and how many count from each, from the frame's first record on.
    pub(crate) fn bases(&self, frame: &Frame) -> impl Iterator<Item = (Base, usize)> {
        let of_block = (Base::of_block(self.offsets.start, self.offsets.end, self.saved.0), frame.count);
        let batches = self.batches.iter().skip(frame.first_batch);
        let of_batches = batches.filter_map(|(batch, count)| {
            Some((Base::of_batch(batch, self.slots?, self.saved.0), *count as usize))
        });
        self.slots.is_none().then_some(of_block).into_iter().chain(of_batches)
    }
}

/// It is always inlined, so that a walk builds no more of each record than it looks at.
struct FrameRecords<'a, B> {
    bases: B,
    base: Base,
    left_of_base: usize,
    left: usize,
    hashes: HashRange,
    plain: &'a [u8],
}

impl<'a, B: Iterator<Item = (Base, usize)>> Iterator for FrameRecords<'a, B> {
    type Item = Result<(SavedRecord<'a>, &'a [u8]), Malformed>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let left = std::mem::take(&mut self.left).checked_sub(1)?;
        while self.left_of_base == 0 {
            (self.base, self.left_of_base) = self.bases.next()?;
        }
        let (before, mut rest) = (self.plain, self.plain);
        match self.base.take(&mut rest) {
            Ok(saved) if self.hashes.contains(saved.record.hash) && (left > 0 || rest.is_empty()) => {
                (self.plain, self.left, self.left_of_base) = (rest, left, self.left_of_base - 1);
                Some(Ok((saved, &before[..before.len() - rest.len()])))
            }
            _ => Some(Err(Malformed)),
        }
    }
}

/// Gives each row its shape, if the frame has any. It is always inlined too.
struct WithShapes<'a, I>(I, Option<&'a [Shape]>);

impl<'a, I: Iterator<Item = Result<(SavedRecord<'a>, &'a [u8]), Malformed>>> Iterator for WithShapes<'a, I> {
    type Item = Result<(SavedPackedRecord<'a>, &'a [u8]), Malformed>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let Ok((saved, stored)) = self.0.next()? else { return Some(Err(Malformed)) };
        let Some(shapes) = self.1 else { return Some(Ok((saved.as_packed(), stored))) };
        let Ok(record) = saved.record.with_shapes(shapes) else { return Some(Err(Malformed)) };
        Some(Ok((SavedOf { offset: saved.offset, saved_at: saved.saved_at, record }, stored)))
    }
}
