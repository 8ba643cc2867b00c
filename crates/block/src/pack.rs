//! Turning a draft into a block: grouping its records, cutting them into frames, and compressing those.

use bytes::Bytes;
use smallvec::SmallVec;
use tidelog_protocol::compression::RowForm;
use tidelog_protocol::{
    KeyHash, Offset, Record, SavedRecord, Shapes, Slots, Timestamp, codec, compression, marks, prefetch,
};

use crate::block::{Forms, Unpacked};
use crate::draft::{DraftBatch, Entry, Tally};
use crate::{
    Block, Codec, Draft, Frame, Header, MAX_BATCH_BYTES, MAX_FRAME_BYTES, Sampling, record, sorting, table,
};

/// Sorted values lie all over memory that another thread has written, so they are asked for so many ahead.
const VALUES_AHEAD: usize = 6;

/// Makes blocks, with its thread's compressor.
pub struct Packer {
    frame_bytes: usize,
}

/// A block of `records` with consecutive offsets, for tests and tools. A topic's records need their slot offsets.
///
/// # Panics
/// If a [`Draft`] refuses one.
pub fn pack_records<'a>(
    first_offset: Offset,
    saved_at: Timestamp,
    slots: Option<Slots>,
    records: impl IntoIterator<Item = Record<'a>>,
) -> Bytes {
    let mut draft = Draft::new(first_offset, saved_at, slots);
    for (offset, record) in (first_offset..).zip(records) {
        draft.push(&SavedRecord { offset, saved_at, record }).expect("the records fit a block");
    }
    Packer::default().block(draft, &mut Sampling::default()).bytes().clone()
}

/// The frames of the block that is being made.
struct Output<'a> {
    fronts: &'a [u8],
    has_rows: bool,
    form: RowForm,
    sampling: &'a mut Sampling,
    index: SmallVec<[Frame; 4]>,
    unpacked: Unpacked,
    bytes: &'a mut Vec<u8>,
    /// Where in `bytes` the first frame is.
    start: usize,
    /// A frame ends with the record or batch that brings it to this size.
    frame_bytes: usize,
}

impl Default for Packer {
    fn default() -> Self {
        Self::new(Self::USUAL_FRAME_BYTES)
    }
}

impl Packer {
    /// Larger frames pack little better, and a reader of one key has to unpack a whole one.
    pub const USUAL_FRAME_BYTES: usize = 32 << 10;

    /// One whose frames unpack to about `frame_bytes` at most, unless a record or a batch is larger.
    pub fn new(frame_bytes: usize) -> Self {
        let frame_bytes = frame_bytes.clamp(1, MAX_FRAME_BYTES - MAX_BATCH_BYTES);
        Self { frame_bytes }
    }

    /// Makes the block. That keeps its frames as they were before compression, so reading it unpacks nothing.
    pub fn block(&mut self, draft: Draft<'_>, sampling: &mut Sampling) -> Block {
        if !draft.has_rows || draft.has_false_nulls {
            return self.block_as(draft, RowForm::Plain, sampling);
        }
        let records = draft.total.count;
        match sampling.rows.next_form(records) {
            Some(RowForm::Rows) => self.block_as(draft, RowForm::Rows, sampling),
            // These were chosen because they shrink, whatever has been seen of others.
            Some(form) => self.block_as(draft, form, &mut Sampling::default()),
            None => sampling.rows.compare(records, |form| {
                let block = self.block_as(draft.clone(), form, &mut Sampling::default());
                let bytes = block.bytes().len();
                (block, bytes)
            }),
        }
    }

    fn block_as(&mut self, mut draft: Draft<'_>, form: RowForm, sampling: &mut Sampling) -> Block {
        let shapes =
            if form != RowForm::Plain { table::merge(&mut draft.records) } else { Shapes::default() };
        let saved_bytes =
            if shapes.is_empty() { 0 } else { draft.records.iter().map(Entry::saved_bytes).sum() };
        let row_bytes = draft.total.plain_bytes - saved_bytes;
        // The header is written last, just before the frames, so that those need not be moved.
        let verbatim = draft.batches.iter().filter(|it| it.verbatim.is_some()).count();
        let most_frames = draft.total.plain_bytes.div_ceil(self.frame_bytes) + 2 * verbatim;
        let room = Header::most_bytes(draft.batches.len(), most_frames.min(draft.total.count), &shapes);
        // The end has room for the header while it is made, and for what zstd asks beyond a frame's size.
        let mut buffer = Vec::with_capacity(2 * room + row_bytes + row_bytes / 256);
        buffer.resize(room, 0);
        let (header, unpacked) = self.pack_frames(draft, (shapes, form), sampling, &mut buffer);
        let end = buffer.len();
        header.put(&mut buffer);
        let start = room.checked_sub(buffer.len() - end).expect("no header is larger than its bound");
        buffer.copy_within(end.., start);
        buffer.truncate(end);
        // The log counts only a block's length, so one that has shrunk must not keep its buffer.
        let bytes = match buffer.capacity() > (end - start) + (end - start) / 8 {
            true => Bytes::copy_from_slice(&buffer[start..]),
            false => Bytes::from(buffer).slice(start..),
        };
        Block::packed(bytes, header.completed(room - start), unpacked)
    }

    fn pack_frames(
        &mut self,
        draft: Draft<'_>,
        (shapes, form): (Shapes, RowForm),
        sampling: &mut Sampling,
        frames: &mut Vec<u8>,
    ) -> (Header, Unpacked) {
        let Draft { offsets, saved, created, slots, fronts, records, mut batches, total, placement, .. } =
            draft;
        // Equal frames pack better than full ones and a scrap.
        let frame_bytes = total.plain_bytes.div_ceil(total.plain_bytes.div_ceil(self.frame_bytes).max(1));
        let (index, start) = (SmallVec::new(), frames.len());
        let mut out = Output {
            fronts: &fronts,
            has_rows: !shapes.is_empty(),
            form,
            sampling,
            index,
            unpacked: Unpacked::new(),
            bytes: frames,
            start,
            frame_bytes,
        };
        match slots {
            Some(slots) => self.pack_by_slot(slots, &mut batches, &records, &mut out),
            None => self.pack_by_hash(&records, &mut out),
        }
        let batches = batches.iter().map(|it| (it.batch, it.tally.count as u32)).collect();
        let (created, placed_by) = (created.unwrap_or(saved), placement.of_all(total.count, slots));
        (
            Header {
                offsets,
                saved,
                created,
                slots,
                placed_by,
                batches,
                frames: out.index,
                shapes,
                bytes: 0,
            },
            out.unpacked,
        )
    }

    fn pack_by_hash(&mut self, records: &[Entry<'_>], out: &mut Output<'_>) {
        let (order, record) = (sorting::by_hash(records), |index: &u32| &records[*index as usize]);
        let mut rest = &order[..];
        while let Some((frame, tally)) =
            take_frame(&mut rest, out.frame_bytes, |it| (record(it).tally(), false))
        {
            let form = self.put_records(frame.iter().map(record), tally, out);
            out.end_frame(form, tally, record(&frame[0]).hash, record(&frame[frame.len() - 1]).hash);
        }
    }

    fn pack_by_slot(
        &mut self,
        slots: Slots,
        batches: &mut [DraftBatch<'_>],
        records: &[Entry<'_>],
        out: &mut Output<'_>,
    ) {
        batches.sort_unstable_by_key(|it| (it.batch.slot, it.batch.offset));
        let mut rest = &*batches;
        while let Some((frame, tally)) =
            take_frame(&mut rest, out.frame_bytes, |it| (it.tally, it.verbatim.is_some()))
        {
            let form = match frame[0].verbatim {
                Some(bytes) => {
                    out.bytes.extend_from_slice(bytes);
                    out.unpacked.push(Forms::default());
                    (Codec::Verbatim, tally.plain_bytes)
                }
                None if tally.count == 0 => continue,
                None => {
                    let records = frame.iter().flat_map(|it| &records[it.first_record..][..it.tally.count]);
                    self.put_records(records, tally, out)
                }
            };
            let [first, last] = [0, frame.len() - 1].map(|n| slots.range(frame[n].batch.slot));
            out.end_frame(form, tally, first.first(), last.last());
        }
    }

    /// Appends one frame. It gives its codec, and its size before any compression.
    fn put_records<'a>(
        &mut self,
        records: impl Iterator<Item = &'a Entry<'a>> + Clone,
        tally: Tally,
        out: &mut Output<'_>,
    ) -> (Codec, usize) {
        let row_bytes =
            tally.plain_bytes - if out.has_rows { records.clone().map(Entry::saved_bytes).sum() } else { 0 };
        let is_tried = out.sampling.should_try(row_bytes);
        let mut gathered = Vec::new();
        let plain = if is_tried { &mut gathered } else { &mut *out.bytes };
        plain.reserve(row_bytes);
        let mut ahead = records.clone().map(|it| prefetch(it.value.stored_bytes()));
        ahead.by_ref().take(VALUES_AHEAD).for_each(drop);
        for entry in records {
            ahead.next();
            let front = &out.fronts[entry.front.start as usize..entry.front.end as usize];
            match entry.place {
                Some(place) => record::put_with_row(front, entry.value, place, plain),
                None => {
                    plain.extend_from_slice(front);
                    entry.value.print(entry.value.row().map_or(&[], |_| record::key_in(front)), plain);
                }
            }
        }
        let saved_bytes = if out.form == RowForm::Rows { tally.plain_bytes - row_bytes } else { 0 };
        let has_shrunk =
            is_tried && compression::compress_rows(&gathered, saved_bytes, out.sampling, out.bytes);
        if !has_shrunk {
            out.bytes.extend_from_slice(&std::mem::take(&mut gathered));
        }
        if row_bytes == tally.plain_bytes {
            out.unpacked.push(Forms { plain: gathered.into(), ..Forms::default() });
            return (if has_shrunk { Codec::Zstd } else { Codec::Plain }, row_bytes);
        }
        marks::reached("a frame had rows");
        out.unpacked.push(Forms { rows: gathered.into(), ..Forms::default() });
        (if has_shrunk { Codec::ZstdRows } else { Codec::Rows }, row_bytes)
    }
}

impl Output<'_> {
    /// Indexes the bytes that have been appended since the last frame.
    fn end_frame(&mut self, (codec, row_bytes): (Codec, usize), tally: Tally, first: KeyHash, last: KeyHash) {
        let Tally { count, plain_bytes, has_key_seqs } = tally;
        let place = self.index.last().map_or(0, |it| it.place.end)..self.bytes.len() - self.start;
        let checksum = codec::checksum(&self.bytes[self.start + place.start..]);
        let hashes = Frame::stored_hashes(first, last).expect("they are sorted");
        self.index.push(Frame {
            place,
            first_batch: 0,
            hashes,
            count,
            codec,
            has_key_seqs,
            plain_bytes,
            row_bytes,
            checksum,
        });
    }
}

/// Takes one frame's records or batches from the front of `rest`. `weigh` also says whether one must be alone.
fn take_frame<'a, T>(
    rest: &mut &'a [T],
    frame_bytes: usize,
    weigh: impl Fn(&T) -> (Tally, bool),
) -> Option<(&'a [T], Tally)> {
    let (mut tally, is_alone) = weigh(rest.first()?);
    let mut taken = 1;
    while let Some((more, false)) =
        rest.get(taken).filter(|_| !is_alone && tally.plain_bytes < frame_bytes).map(&weigh)
    {
        (tally, taken) = (tally.and(more), taken + 1);
    }
    Some((rest.split_off(..taken)?, tally))
}
