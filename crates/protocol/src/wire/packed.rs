//! A client's frame of batches: packing their values into rows, and compressing it on its way to an entry node in another zone.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_shapes::Cutter;

use super::{
    Batch, BatchNumbering, Batches, ClientFrame, Prints, Sequence, SlotAppend, SlotHeader, SlotTask,
};
use crate::codec::{self, Malformed, put_varint};
use crate::compression::{Sampling, padded};
use crate::{FastMap, MAX_PACKED_VALUE_BYTES, Record, Records, Shape, Shapes, Value, frame};

/// The variants of [`ClientFrame`].
const PRODUCE: u8 = 0;
const PRODUCE_PACKED: u8 = 9;
/// Unpacked, they would have fitted in a frame.
const MOST_BYTES: usize = frame::MAX_REQUEST_BYTES - 8;
/// A sender that writes to more streams than this learns their shapes again.
const MOST_STREAMS: usize = 256;
/// A thread keeps no more than this between batches.
const MOST_KEPT_BYTES: usize = 256 << 10;

/// Encoded [`Batches`] in their [padded](crate::compression::padded) form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedBatches(pub Bytes);

impl PackedBatches {
    /// Fails if they are damaged, or more than a frame could have held.
    pub fn unpack(&self) -> Result<Batches, Malformed> {
        codec::decode(&unpack(&self.0)?)
    }
}

fn unpack(packed: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut plain = Vec::new();
    padded::decompress(packed, MOST_BYTES, &mut plain).map(|_| plain)
}

/// What one sender has learnt of its streams' values. All of it is a cache, so a retry may be packed otherwise than its first try.
#[derive(Debug, Default)]
pub struct Cutters {
    /// By any number that tells a sender's streams apart.
    by_stream: FastMap<u64, Cutter>,
    row: Vec<u8>,
}

/// What goes with a record that is encoded with a row, and is in no frame yet.
#[derive(Debug)]
pub struct Cut {
    shape: Shape,
    saved_bytes: usize,
}

impl Cutters {
    /// Appends a record of `stream` to `out`, with a row if its value has one. [`BatchRecords`] takes it from there.
    #[inline]
    pub fn encode(&mut self, stream: u64, record: &Record<'_>, out: &mut Vec<u8>) -> Option<Cut> {
        let Some((shape, value)) = self.cut(stream, record) else {
            record.encode_into(out);
            return None;
        };
        record.with_value(value).encode_into(out);
        Some(Cut { shape: shape.clone(), saved_bytes: value.saved_bytes(record.key_seq.is_some()) })
    }

    /// The record's value as a row, if that is shorter.
    #[inline(always)]
    fn cut(&mut self, stream: u64, record: &Record<'_>) -> Option<(&Shape, Value<'_>)> {
        if !(1..=MAX_PACKED_VALUE_BYTES).contains(&record.value.len()) {
            return None;
        } else if self.by_stream.len() >= MOST_STREAMS && !self.by_stream.contains_key(&stream) {
            self.by_stream.clear();
        }
        self.row.clear();
        let shape = self.by_stream.entry(stream).or_default().cut(record.key, record.value, &mut self.row)?;
        let value = Value::cut_from(record, shape, &self.row)?;
        (value.saved_bytes(record.key_seq.is_some()) > 0).then_some((shape, value))
    }

    /// Appends the batch's records to `out`, with rows of `shapes` for those values that have one. If none has, it appends nothing.
    #[inline]
    fn pack(&mut self, batch: &Batch<'_>, shapes: &mut Shapes, out: &mut Vec<u8>) {
        let (mut copied, mut end) = (0, 0);
        for (record, encoded) in Records(batch.records).sound() {
            let start = end;
            end += encoded.len();
            if let Some((shape, value)) = self.cut(batch.stream.0, &record)
                && let Some(place) = shapes.place(shape, Batches::MAX_SHAPES)
            {
                out.extend_from_slice(&batch.records[copied..start]);
                record.with_value(value.at(place)).encode_into(out);
                copied = end;
            }
        }
        if copied > 0 {
            out.extend_from_slice(&batch.records[copied..]);
        }
    }
}

/// The numbering of a batch that is about to lose its plain values. A slot knows an issued producer's retries by those.
#[inline]
fn with_prints(batch: &Batch<'_>) -> BatchNumbering {
    match batch.slot() {
        Some(SlotHeader { owner, task: SlotTask::Append(append) })
            if append.prints.is_none()
                && Sequence::of(batch.producer, append.producer_epoch, batch.first_seq).is_issued() =>
        {
            let prints = Some(Prints::of(batch.packed_records(), append.caution));
            SlotHeader { owner, task: SlotTask::Append(SlotAppend { prints, ..append }) }.into()
        }
        _ => batch.numbering,
    }
}

/// A frame of batches that is built where it will be sent from.
#[derive(Debug)]
pub struct BatchesFrame {
    bytes: Vec<u8>,
    shapes: Shapes,
    plain_bytes: usize,
}

impl BatchesFrame {
    /// For the header, the variant and the longest length.
    const FRONT_BYTES: usize = frame::HEADER_BYTES + 1 + 10;

    /// An empty one, with room for so many bytes of batches.
    pub fn with_capacity(bytes: usize) -> Self {
        Self::over(Vec::with_capacity(Self::FRONT_BYTES + bytes + 1))
    }

    /// An empty one, in the memory of `bytes`.
    pub fn over(mut bytes: Vec<u8>) -> Self {
        bytes.clear();
        bytes.resize(Self::FRONT_BYTES, 0);
        Self { bytes, shapes: Shapes::default(), plain_bytes: 0 }
    }

    /// Adds a batch of plain records, and packs them. It gives the size that all would have had with plain values.
    #[inline]
    pub fn add(&mut self, batch: &Batch<'_>, cutters: &mut Cutters) -> usize {
        thread_local!(static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        debug_assert!(batch.shapes.is_empty(), "a batch is packed once");
        let start = self.bytes.len();
        SCRATCH.with_borrow_mut(|records| {
            cutters.pack(batch, &mut self.shapes, records);
            if records.is_empty() {
                return batch.encode_into(&mut self.bytes);
            }
            crate::marks::reached("a batch's values were packed");
            Batch { records, shapes: &self.shapes, numbering: with_prints(batch), ..*batch }
                .encode_into(&mut self.bytes);
            self.plain_bytes += batch.records.len() - records.len();
            records.clear();
            records.shrink_to(MOST_KEPT_BYTES);
        });
        self.plain_bytes += self.bytes.len() - start;
        self.plain_bytes
    }

    /// Begins a native batch of records that have been [encoded](Cutters::encode) already. They are gathered in `scratch`.
    #[inline]
    pub fn begin_batch<'a>(&'a mut self, scratch: &'a mut Vec<u8>) -> BatchRecords<'a> {
        scratch.clear();
        BatchRecords { frame: self, encoded: scratch, saved_bytes: 0 }
    }

    /// Whether it has no batch.
    pub fn is_empty(&self) -> bool {
        self.plain_bytes == 0
    }

    /// The whole frame, for [`send_bytes`](crate::net::Network::send_bytes).
    pub fn finish(mut self) -> Bytes {
        let start = self.seal();
        Bytes::from(self.bytes).slice(start..)
    }

    /// Appends the whole frame to `out`, and begins another. It is compressed if there is a `sampling`, and that finds it worthwhile.
    pub fn write(&mut self, sampling: Option<&mut Sampling>, out: &mut Vec<u8>) {
        let start = self.seal();
        let (batches, mut packed) = (&self.bytes[start + frame::HEADER_BYTES + 1..], Vec::new());
        if sampling.is_some_and(|it| {
            it.should_try(batches.len())
                && padded::compress_rows(
                    batches,
                    self.plain_bytes.saturating_sub(batches.len()),
                    it,
                    &mut packed,
                )
        }) {
            frame::write_with(out, |body| {
                body.push(PRODUCE_PACKED);
                put_varint(packed.len() as u64, body);
                body.extend_from_slice(&packed);
            });
        } else {
            out.extend_from_slice(&self.bytes[start..]);
        }
        self.clear();
    }

    /// Drops its batches.
    pub fn clear(&mut self) {
        *self = Self::over(std::mem::take(&mut self.bytes));
    }

    /// Its memory, for the next.
    pub fn into_buffer(self) -> Vec<u8> {
        self.bytes
    }

    /// Completes the frame, and says where it begins.
    fn seal(&mut self) -> usize {
        let label = codec::encode(&(PRODUCE, self.bytes.len() - Self::FRONT_BYTES));
        codec::encode_into(&self.shapes, &mut self.bytes);
        let start = Self::FRONT_BYTES - label.len() - frame::HEADER_BYTES;
        self.bytes[start + frame::HEADER_BYTES..Self::FRONT_BYTES].copy_from_slice(&label);
        frame::seal(&mut self.bytes[start..]);
        start
    }
}

/// The records of the batch that is about to join a frame.
#[derive(Debug)]
pub struct BatchRecords<'a> {
    frame: &'a mut BatchesFrame,
    encoded: &'a mut Vec<u8>,
    saved_bytes: usize,
}

impl BatchRecords<'_> {
    /// Adds one, as [`Cutters::encode`] has made it. A row is printed if the frame's table has no room for its shape.
    ///
    /// # Panics
    /// If it is not so made.
    #[inline]
    pub fn push(&mut self, encoded: &[u8], cut: Option<&Cut>) {
        let Some(Cut { shape, saved_bytes }) = cut else { return self.encoded.extend_from_slice(encoded) };
        let place = self.frame.shapes.place(shape, Batches::MAX_SHAPES);
        self.saved_bytes += place.map_or(0, |_| *saved_bytes);
        if place == Some(0) {
            return self.encoded.extend_from_slice(encoded);
        }
        let record = Record::take(&mut { encoded }).and_then(|(it, _)| it.with_shape_at(|_| Some(shape)));
        let record = record.expect("its sender has encoded it");
        match place {
            Some(place) => record.with_value(record.value.at(place)).encode_into(self.encoded),
            None => record.with_plain(|it| it.encode_into(self.encoded)),
        }
    }

    /// Adds a [filler](Record::FILLER).
    pub fn push_filler(&mut self) {
        Record::FILLER.encode_into(self.encoded);
    }

    /// Their size with plain values.
    #[inline]
    pub fn plain_bytes(&self) -> usize {
        self.encoded.len() + self.saved_bytes
    }

    /// Adds them to the frame as the records of `batch`. It gives what [`BatchesFrame::add`] does.
    #[inline]
    pub fn finish(self, batch: &Batch<'_>) -> usize {
        let Self { frame, encoded, saved_bytes } = self;
        let (start, shapes) = (frame.bytes.len(), if saved_bytes > 0 { &frame.shapes[..] } else { &[] });
        if saved_bytes > 0 {
            crate::marks::reached("a batch's values were packed");
        }
        Batch { records: encoded, shapes, ..*batch }.encode_into(&mut frame.bytes);
        frame.plain_bytes += frame.bytes.len() - start + saved_bytes;
        frame.plain_bytes
    }
}

/// Frames of batches are the commonest, so they are read with no copy in between.
impl ClientFrame {
    /// Lends `take` the encoded batches and the table of the frame in `body`.
    pub fn with_batches_in<T>(
        body: &[u8],
        take: impl FnOnce(&[u8], &[Shape]) -> Result<T, Malformed>,
    ) -> Result<T, Malformed> {
        let take = |batches: &[u8]| {
            let (encoded, shapes): (&[u8], Shapes) = codec::decode(batches)?;
            if shapes.len() <= Batches::MAX_SHAPES { take(encoded, &shapes) } else { Err(Malformed) }
        };
        match body.split_first().ok_or(Malformed)? {
            (&PRODUCE, batches) => take(batches),
            (&PRODUCE_PACKED, packed) => {
                crate::marks::reached("a pool's frame was compressed");
                take(&unpack(codec::decode(packed)?)?)
            }
            _ => Err(Malformed),
        }
    }

    /// Whether the frame in `body` is of either kind that has batches.
    pub fn has_batches(body: &[u8]) -> bool {
        matches!(body.first(), Some(&(PRODUCE | PRODUCE_PACKED)))
    }

    /// How much larger the frame in `body` will be once it is unpacked. It reads only headers.
    pub fn growth_bytes(body: &[u8]) -> usize {
        let Ok((PRODUCE_PACKED, packed)) = codec::decode(body) else { return 0 };
        padded::plain_bytes(packed, MOST_BYTES).map_or(0, |bytes| bytes.saturating_sub(packed.len()))
    }
}

#[cfg(test)]
mod tests;
