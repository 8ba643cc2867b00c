//! A chunk of an object: a long [run](Run) of records, sorted by hash and cut into [frames](super::frame).
//!
//! ```text
//! index | frame | frame | ... | a topic's table
//! ```
//!
//! A key's place in a topic's slot is a hash too, so its records lie together there as they do in a plain stream.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_block::{BatchKind, Header, MAX_BLOCK_BYTES, Producer};
use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{HashFunction, HashRange, KeyHash, Offset, PartitionId, Partitioner, Record, Slots};

use super::columns::Form;
use super::frame::{Base, Frame, Packer};
use super::rows::Rows;
use crate::piece::{self, CHECKSUM_BYTES};
use crate::region::Chunk;
use crate::run::Run;
use crate::segment::Pieces;

/// An index begins with this, so that one can be found without a footer.
const MARK: [u8; 4] = *b"\xfftlc";
/// A frame's records take this much with their rows. Larger frames pack little better.
const MOST_FRAME_BYTES: usize = 32 << 10;
/// And this much with their plain values, which a narrow reader must have room for.
const MOST_PRINTED_FRAME_BYTES: usize = 96 << 10;
/// A reader of one key fetches the index and a frame. The sum is about least when a frame is stored in this many times
/// the square root of the run's size.
const FRAME_FACTOR: usize = 5;
/// A chunk ends with the block that fills it, and records are a little larger outside a block.
const MAX_PLAIN_BYTES: usize = 4 * MAX_BLOCK_BYTES;

/// The first piece of a chunk.
#[derive(Debug, Serialize, Deserialize)]
pub struct PackedIndex {
    mark: [u8; 4],
    base: Base,
    frames: Vec<Frame>,
    topic_table_bytes: u32,
}

/// What the headers of a topic's blocks say, and its records do not.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TopicTable {
    slots: Option<Slots>,
    /// The offsets that the chunk uses up in each slot.
    slot_offsets: BTreeMap<u32, Range<u64>>,
    transactional: Vec<TransactionalBatch>,
}

/// A transaction's batch of records, or its marker.
#[derive(Debug, Serialize, Deserialize)]
struct TransactionalBatch {
    slot: u32,
    offset: Offset,
    slot_offset: u64,
    span: u32,
    producer: Option<Producer>,
    kind: BatchKind,
}

impl TopicTable {
    pub fn add(&mut self, header: &Header) {
        self.slots = header.slots;
        for &(tidelog_block::Batch { slot, offset, slot_offset, span, producer, kind }, _) in &header.batches
        {
            self.slot_offsets.entry(slot).or_insert(slot_offset..slot_offset).end =
                slot_offset + u64::from(span);
            if kind != BatchKind::Plain {
                self.transactional.push(TransactionalBatch {
                    slot,
                    offset,
                    slot_offset,
                    span,
                    producer,
                    kind,
                });
            }
        }
    }

    /// A partitioner that gives each key of `rows` the hash that it has.
    pub fn partitioner_of(&self, rows: &Rows) -> Option<Partitioner> {
        let slots = self.slots?;
        Partitioner::ALL.into_iter().find(|partitioner| {
            let function = HashFunction::Slots(slots.with(*partitioner));
            let is_at_home = |it: Record| it.key.is_empty() || it.hash == function.hash(it.key);
            rows.places().iter().all(|place| is_at_home(rows.record(place).record))
        })
    }

    pub fn batches(&self) -> usize {
        self.transactional.len()
    }
}

/// The bytes of a chunk, and the size of its index, whose checksum has this `seed`. It sorts the rows, and then clears them.
pub fn pack(rows: &mut Rows, topic: &TopicTable, seed: u64) -> (Vec<u8>, u32) {
    rows.sort_by_hash();
    let (base, mut packer) = (Base::of(rows.places(), topic.slots), Packer::default());
    let (stored_bytes, mut rest) =
        (FRAME_FACTOR * rows.contents().plain_bytes.isqrt() as usize, rows.places());
    let (mut out, mut frames, mut hash, mut wanted_bytes) = (Vec::new(), Vec::new(), 0, stored_bytes);
    while let Some(first) = rest.first() {
        let (mut count, mut bytes, mut plain_bytes) = (0, 0, 0);
        for (cut, plain) in rows.sizes(rest) {
            bytes += if packer.form() == Form::Plain { plain } else { cut };
            (count, plain_bytes) = (count + 1, plain_bytes + plain);
            if bytes >= wanted_bytes.min(MOST_FRAME_BYTES) || plain_bytes >= MOST_PRINTED_FRAME_BYTES {
                break;
            }
        }
        let mut frame = packer.pack((&base, &*rows), &rest[..count], plain_bytes, &mut out);
        frame.hash_step = top_of(first.hash) - std::mem::replace(&mut hash, top_of(first.hash));
        // The next is likely to shrink as this one has.
        bytes = if packer.form() == Form::Plain { plain_bytes } else { bytes };
        (rest, wanted_bytes) = (&rest[count..], stored_bytes * bytes / frame.bytes as usize);
        frames.push(frame);
    }
    rows.clear(packer.has_used_columns);
    let frames_bytes = out.len();
    if topic.slots.is_some() {
        codec::encode_into(topic, &mut out);
    }
    let topic_table_bytes = (out.len() - frames_bytes) as u32;
    let mut index = codec::encode(&PackedIndex { mark: MARK, base, frames, topic_table_bytes });
    piece::close(&mut index, 0, seed);
    out.splice(..0, index.iter().copied());
    (out, index.len() as u32)
}

/// Whether a chunk is of this kind, which alone has no entries.
pub fn is_packed(chunk: &Chunk) -> bool {
    chunk.last_index == 0
}

/// All the records in the `bytes` of a chunk, if it is of this kind.
pub fn unpack(partition: PartitionId, chunk: &Chunk, bytes: &[u8]) -> Option<Result<Run, Malformed>> {
    is_packed(chunk).then(|| {
        let (index, size) = PackedIndex::at(bytes, partition.seed(chunk.region.at)).ok_or(Malformed)?;
        index.unpack(index.all(), &bytes[size..], HashRange::ALL)
    })
}

impl PackedIndex {
    /// The intact index that `bytes` begin with, and its size.
    pub fn at(bytes: &[u8], seed: u64) -> Option<(Self, usize)> {
        let mut rest = Some(bytes).filter(|it| it.starts_with(&MARK) || super::frame::is_legacy_index(it))?;
        let index: Self = codec::take(&mut rest).ok()?;
        let size = bytes.len() - rest.len() + CHECKSUM_BYTES;
        piece::open(bytes.get(..size)?, seed).ok()?;
        (index.plain_bytes(index.all()) <= MAX_PLAIN_BYTES).then_some((index, size))
    }

    pub fn all(&self) -> Range<usize> {
        0..self.frames.len()
    }

    /// The frames that may have hashes of `range`. One hash may run on over several.
    pub fn overlapping(&self, range: HashRange) -> Range<usize> {
        let (mut first, mut below, mut up_to) = (0u32, 0usize, 0);
        for frame in &self.frames {
            first = first.saturating_add(frame.hash_step);
            below += usize::from(first < top_of(range.first()));
            up_to += usize::from(first <= top_of(range.last()));
        }
        below.saturating_sub(1)..up_to
    }

    /// The stored size of some frames.
    pub fn bytes(&self, frames: Range<usize>) -> u64 {
        self.frames[frames].iter().map(|frame| u64::from(frame.bytes)).sum()
    }

    /// About what their records take in pages.
    pub fn plain_bytes(&self, frames: Range<usize>) -> usize {
        self.frames[frames].iter().map(Frame::plain_bytes).sum()
    }

    /// The size of all that follows it in its chunk.
    pub fn bytes_after(&self) -> u64 {
        self.bytes(self.all()) + u64::from(self.topic_table_bytes)
    }

    /// The records of some frames, which lie end to end in `bytes`. Those outside `range` may be left out.
    pub fn unpack(&self, frames: Range<usize>, bytes: &[u8], range: HashRange) -> Result<Run, Malformed> {
        self.unpack_into(Run::default(), frames, bytes, range)
    }

    /// The same, in a `run` that may keep rows.
    pub fn unpack_into(
        &self,
        mut run: Run,
        frames: Range<usize>,
        mut bytes: &[u8],
        range: HashRange,
    ) -> Result<Run, Malformed> {
        run.bytes.reserve_exact(self.plain_bytes(frames.clone()));
        for frame in &self.frames[frames] {
            let stored = bytes.split_off(..frame.bytes as usize).ok_or(Malformed)?;
            match self.mark {
                MARK => frame.unpack(&self.base, stored, range, &mut run)?,
                _ => frame.unpack_legacy(&self.base, stored, &mut run)?,
            }
        }
        Ok(run)
    }

    /// The records of each frame that is intact in `bytes`, which follow the index.
    pub fn unpack_intact(&self, mut bytes: &[u8]) -> Vec<Run> {
        let stored = self.frames.iter().map_while(|frame| bytes.split_off(..frame.bytes as usize));
        stored
            .enumerate()
            .filter_map(|(number, stored)| self.unpack(number..number + 1, stored, HashRange::ALL).ok())
            .collect()
    }

    /// Whether a reader of any one hash is led to all its records. `run` is what all the frames unpack to.
    pub fn leads_to_all_of(&self, run: &Run, mut bytes: &[u8]) -> bool {
        let (mut hash, mut before) = (0u32, 0);
        let begins_as_listed = |frame: &Frame| {
            let count = bytes.split_off(..frame.bytes as usize).and_then(|mut it| codec::take(&mut it).ok());
            let first = run.places.get(before).map(|it| top_of(it.hash));
            (hash, before) = (hash.saturating_add(frame.hash_step), before + count.unwrap_or(0usize));
            first == Some(hash)
        };
        run.places.is_sorted_by_key(|it| it.hash) && self.frames.iter().all(begins_as_listed)
    }
}

fn top_of(hash: KeyHash) -> u32 {
    (hash.0 >> 32) as u32
}
