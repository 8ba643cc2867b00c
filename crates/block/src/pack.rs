//! Turning a draft into a block: grouping its records, cutting them into frames, and compressing those.

use std::ops::Range;

use smallvec::SmallVec;
use tidelog_protocol::{HashRange, KeyHash, Slots, codec};
use zstd::zstd_safe::{self, CCtx};

use crate::draft::{DraftBatch, Entry, Tally};
use crate::{Codec, Draft, Frame, Header, MAX_BATCH_BYTES, MAX_FRAME_BYTES, Sampling};

/// Higher levels give vans' readings nothing more.
const ZSTD_LEVEL: i32 = 1;

/// Makes blocks. It holds a compressor and scratch space, so keep one for each thread.
pub struct Packer {
    frame_bytes: usize,
    zstd: CCtx<'static>,
    plain: Vec<u8>,
    packed: Vec<u8>,
}

/// The frames of the block that is being made.
struct Output<'a> {
    fronts: &'a [u8],
    sampling: &'a mut Sampling,
    index: SmallVec<[Frame; 4]>,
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
        Self { frame_bytes, zstd: CCtx::create(), plain: Vec::new(), packed: Vec::new() }
    }

    /// Appends the block's two parts to `header` and `frames`. The block is the first followed by the second, and
    /// they are apart so that the frames need not be moved once the header's size is known.
    pub fn pack(
        &mut self,
        draft: Draft<'_>,
        sampling: &mut Sampling,
        header: &mut Vec<u8>,
        frames: &mut Vec<u8>,
    ) {
        let Draft { offsets, saved, created, slots, fronts, mut records, mut batches, total, .. } = draft;
        // Equal frames pack better than full ones and a scrap.
        let frame_bytes = total.plain_bytes.div_ceil(total.plain_bytes.div_ceil(self.frame_bytes).max(1));
        let (index, start) = (SmallVec::new(), frames.len());
        let mut out = Output { fronts: &fronts, sampling, index, bytes: frames, start, frame_bytes };
        match slots {
            Some(slots) => self.pack_by_slot(slots, &mut batches, &records, &mut out),
            None => self.pack_by_hash(&mut records, &mut out),
        }
        let batches = batches.iter().map(|it| (it.batch, it.tally.count as u32)).collect();
        let created = created.unwrap_or(saved);
        Header { offsets, saved, created, slots, batches, frames: out.index, bytes: 0 }
            .put(&mut self.plain, header);
    }

    fn pack_by_hash(&mut self, records: &mut [Entry<'_>], out: &mut Output<'_>) {
        records.sort_unstable_by_key(|it| (it.hash, it.front.start));
        let mut rest = &*records;
        while let Some((frame, tally)) = take_frame(&mut rest, out.frame_bytes, |it| (it.tally(), false)) {
            let codec = self.put_records(frame.iter(), tally, out);
            out.end_frame(codec, tally, frame[0].hash, frame[frame.len() - 1].hash);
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
            let codec = match frame[0].verbatim {
                Some(bytes) => {
                    out.bytes.extend_from_slice(bytes);
                    Codec::Verbatim
                }
                None if tally.count == 0 => continue,
                None => {
                    let records = frame.iter().flat_map(|it| &records[it.first_record..][..it.tally.count]);
                    self.put_records(records, tally, out)
                }
            };
            let [first, last] = [0, frame.len() - 1].map(|n| slots.range(frame[n].batch.slot));
            out.end_frame(codec, tally, first.first(), last.last());
        }
    }

    fn put_records<'a>(
        &mut self,
        records: impl Iterator<Item = &'a Entry<'a>>,
        tally: Tally,
        out: &mut Output<'_>,
    ) -> Codec {
        let is_tried = out.sampling.should_try(tally.plain_bytes);
        self.plain.clear();
        let plain = if is_tried { &mut self.plain } else { &mut *out.bytes };
        plain.reserve(tally.plain_bytes);
        for Entry { front: Range { start, end }, value, .. } in records {
            plain.extend_from_slice(&out.fronts[*start as usize..*end as usize]);
            plain.extend_from_slice(value);
        }
        if !is_tried {
            return Codec::Plain;
        }
        self.packed.clear();
        self.packed.reserve(zstd_safe::compress_bound(self.plain.len()));
        self.zstd
            .compress(&mut self.packed, &self.plain, ZSTD_LEVEL)
            .expect("there is room for the worst case");
        let has_shrunk = out.sampling.on_tried(self.plain.len(), self.packed.len());
        out.bytes.extend_from_slice(if has_shrunk { &self.packed } else { &self.plain });
        if has_shrunk { Codec::Zstd } else { Codec::Plain }
    }
}

impl Output<'_> {
    /// Indexes the bytes that have been appended since the last frame.
    fn end_frame(&mut self, codec: Codec, tally: Tally, first: KeyHash, last: KeyHash) {
        let Tally { count, plain_bytes, has_key_seqs } = tally;
        let place = self.index.last().map_or(0, |it| it.place.end)..self.bytes.len() - self.start;
        let checksum = codec::checksum(&self.bytes[self.start + place.start..]);
        let hashes = HashRange::new(first, last).expect("they are sorted");
        self.index.push(Frame {
            place,
            first_batch: 0,
            hashes,
            count,
            codec,
            has_key_seqs,
            plain_bytes,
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
