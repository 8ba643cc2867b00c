//! What a block says of itself, before its frames.

use std::ops::Range;

use smallvec::SmallVec;
use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{HashRange, Offset, Shapes, Slots, Timestamp};

use crate::record::{from_step, step};
use crate::{Batch, Codec, Frame, MAX_BLOCK_BYTES, MAX_RECORDS, Outline, PlacedBy, Summary};

/// Bytes 4 to 7 of every packed block. A flat block has the top of its first offset there, which is below 2^63.
pub const MARK: [u8; 4] = *b"tlb\x82";
const CHECKSUM_BYTES: usize = 4;

/// Whether `block` begins as a packed block does. No flat block can.
pub fn is_packed(block: &[u8]) -> bool {
    block.get(..Header::PREFIX_BYTES).is_some_and(|prefix| prefix.ends_with(&MARK))
}

/// The earliest and the latest of some times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeSpan(pub Timestamp, pub Timestamp);

impl TimeSpan {
    #[inline]
    pub(crate) fn with(span: Option<Self>, time: Timestamp) -> Self {
        span.map_or(Self(time, time), |Self(first, last)| Self(first.min(time), last.max(time)))
    }
}

/// A block's header, whose checksum is good and whose parts agree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// The offsets that the block uses up. Some may have no record.
    pub offsets: Range<Offset>,
    /// When the leader took the records. Only a block that was packed from several has two times.
    pub saved: TimeSpan,
    /// The times that producers gave the records. One that has none counts with the time when it was saved.
    pub created: TimeSpan,
    /// The slots, if the stream is a topic.
    pub slots: Option<Slots>,
    /// How a topic's keys were placed in them.
    pub placed_by: PlacedBy,
    /// A topic's batches, by slot and then by offset, each with its count of records.
    pub batches: Vec<(Batch, u32)>,
    /// The frames, by hash or slot.
    pub frames: SmallVec<[Frame; 4]>,
    /// Those of the frames' rows.
    pub shapes: Shapes,
    /// Its own size.
    pub(crate) bytes: usize,
}

impl Header {
    /// So many of a block's first bytes are enough for [`length`](Self::length), and every block has them.
    pub const PREFIX_BYTES: usize = 8;

    /// The size of the header that begins with `prefix`.
    pub fn length(prefix: &[u8]) -> Result<usize, Malformed> {
        Ok(Self::fields(prefix)?.end + CHECKSUM_BYTES)
    }

    fn fields(prefix: &[u8]) -> Result<Range<usize>, Malformed> {
        let length = prefix.first_chunk().filter(|_| is_packed(prefix)).ok_or(Malformed)?;
        let length @ ..=MAX_BLOCK_BYTES = u32::from_le_bytes(*length) as usize else { return Err(Malformed) };
        Ok(Self::PREFIX_BYTES..Self::PREFIX_BYTES + length)
    }

    pub(crate) fn outline(block: &[u8]) -> Result<Outline, Malformed> {
        let mut fields = block.get(Self::fields(block)?).ok_or(Malformed)?;
        let mut number = || codec::take_varint(&mut fields);
        let (first, span, first_saved, last_saved) = (number()?, number()?, number()?, number()?);
        let offsets = first..first.checked_add(span).ok_or(Malformed)?;
        Ok(Outline { offsets, saved_at: from_step(last_saved, Timestamp(first_saved)) })
    }

    pub(crate) fn topics_summary(block: &[u8]) -> Result<Option<Summary>, Malformed> {
        let rest = &mut block.get(Self::fields(block)?).ok_or(Malformed)?;
        let (_, _, saved_at, [_, first, last]): (Offset, u64, _, [u64; 3]) = codec::take(rest)?;
        let (placed_by, slots) = PlacedBy::take(rest)?;
        let created = TimeSpan(from_step(first, saved_at), from_step(last, saved_at));
        Ok(slots.map(|_| Summary { created, placed_by }))
    }

    /// What is true of all its records.
    pub fn summary(&self) -> Summary {
        Summary { created: self.created, placed_by: self.placed_by }
    }

    /// Reads the header at the front of `block`. The frames need not be there.
    pub fn parse(block: &[u8]) -> Result<Self, Malformed> {
        let fields = Self::fields(block)?;
        let (checked, after) = block.split_at_checked(fields.end).ok_or(Malformed)?;
        if after.first_chunk() != Some(&codec::checksum(checked).to_le_bytes()) {
            return Err(Malformed);
        }
        let rest = &mut &checked[fields.start..];
        let (first, span, saved_at, times): (Offset, _, _, [_; 3]) = codec::take(rest)?;
        let (placed_by, slots) = PlacedBy::take(rest)?;
        let [last_saved, first_created, last_created] = times.map(|it| from_step(it, saved_at));
        let mut header = Self {
            offsets: first..first.checked_add(span).ok_or(Malformed)?,
            saved: TimeSpan(saved_at, last_saved),
            created: TimeSpan(first_created, last_created),
            slots,
            placed_by,
            batches: Vec::new(),
            frames: SmallVec::new(),
            shapes: Shapes::default(),
            bytes: fields.end + CHECKSUM_BYTES,
        };
        let (batches @ ..=MAX_RECORDS, frames @ ..=MAX_RECORDS) = codec::take(rest)? else {
            return Err(Malformed);
        };
        for _ in 0..batches {
            let (before, _) = header.batches.last().copied().unwrap_or_default();
            header.batches.push(Batch::take(rest, &before, first)?);
        }
        for _ in 0..frames {
            header.frames.push(Frame::take(rest, header.frames_bytes())?);
        }
        if header.has_rows() {
            header.shapes = crate::table::take(rest)?;
        }
        let is_sound =
            rest.is_empty() && header.is_within_bounds() && header.match_frames_to_batches().is_some();
        if is_sound { Ok(header) } else { Err(Malformed) }
    }

    /// Reads the header of a whole block, and checks every frame. It unpacks nothing.
    pub fn verify(block: &[u8]) -> Result<Self, Malformed> {
        let header = Self::parse(block)?;
        header.check_frames(block)?;
        Ok(header)
    }

    pub(crate) fn check_frames(&self, block: &[u8]) -> Result<(), Malformed> {
        if self.block_bytes() != block.len() {
            return Err(Malformed);
        }
        self.frames.iter().try_for_each(|frame| frame.check(&block[self.place(frame)]))
    }

    /// Where one of its frames lies in the block.
    pub fn place(&self, frame: &Frame) -> Range<usize> {
        self.bytes + frame.place.start..self.bytes + frame.place.end
    }

    /// The frames that may have records of `hashes`. They lie side by side.
    pub fn frames_of(&self, hashes: HashRange) -> impl Iterator<Item = &Frame> + Clone {
        self.frames.iter().filter(move |frame| frame.may_have(hashes))
    }

    /// How many records the block has.
    pub fn count(&self) -> usize {
        self.frames.iter().map(|frame| frame.count).sum()
    }

    /// The size of its frames when they are unpacked.
    pub fn plain_bytes(&self) -> usize {
        self.frames.iter().map(|frame| frame.plain_bytes).sum()
    }

    /// The size of the whole block.
    pub fn block_bytes(&self) -> usize {
        self.bytes + self.frames_bytes()
    }

    fn has_rows(&self) -> bool {
        self.frames.iter().any(|frame| frame.codec.has_rows())
    }

    fn frames_bytes(&self) -> usize {
        self.frames.last().map_or(0, |frame| frame.place.end)
    }

    fn is_within_bounds(&self) -> bool {
        let slots = self.slots.map_or(0, Slots::count);
        self.count() <= MAX_RECORDS
            && self.plain_bytes() <= MAX_BLOCK_BYTES
            && self
                .batches
                .iter()
                .all(|(batch, _)| batch.slot < slots && batch.end() <= Some(self.offsets.end))
    }

    /// A topic's frames must hold its batches' records exactly, and a verbatim frame one batch that has no holes.
    fn match_frames_to_batches(&mut self) -> Option<()> {
        let mut batches = self.batches.iter().enumerate().filter(|(_, (_, count))| *count > 0);
        for frame in self.frames.iter_mut().filter(|_| self.slots.is_some()) {
            let (index, &(first, count)) = batches.next()?;
            let mut left = frame.count.checked_sub(count as usize)?;
            if frame.codec == Codec::Verbatim && (left > 0 || count != first.span) {
                return None;
            }
            while left > 0 {
                left = left.checked_sub(batches.next()?.1.1 as usize)?;
            }
            frame.first_batch = index;
        }
        batches.next().is_none().then_some(())
    }

    /// No header with so many batches and frames, and these shapes, is larger.
    pub(crate) fn most_bytes(batches: usize, frames: usize, shapes: &Shapes) -> usize {
        96 + 56 * batches + 36 * frames + crate::table::most_bytes(shapes)
    }

    /// Completes one that a packer has made, and [put](Self::put) in so many bytes, to what [`parse`](Self::parse) would give.
    pub(crate) fn completed(mut self, bytes: usize) -> Self {
        self.match_frames_to_batches().expect("a packer's frames hold whole batches");
        Self { bytes, ..self }
    }

    /// Appends it to `out`.
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        let Self { offsets, saved, created, slots, batches, frames, .. } = self;
        let times = [saved.1, created.0, created.1].map(|it| step(it, saved.0));
        let counts = (batches.len(), frames.len());
        let start = out.len();
        out.extend([[0; 4], MARK].as_flattened());
        codec::encode_into(&(offsets.start, offsets.end - offsets.start, saved.0, times), out);
        self.placed_by.put(*slots, out);
        codec::encode_into(&counts, out);
        let mut before = &Batch::default();
        for (batch, count) in batches {
            batch.put(*count, std::mem::replace(&mut before, batch), offsets.start, out);
        }
        frames.iter().for_each(|frame| frame.put(out));
        if self.has_rows() {
            crate::table::put(&self.shapes, out);
        }
        let length = (out.len() - start - Self::PREFIX_BYTES) as u32;
        out[start..][..size_of::<u32>()].copy_from_slice(&length.to_le_bytes());
        out.extend(codec::checksum(&out[start..]).to_le_bytes());
    }
}
