//! Writing: numbered batches.
//!
//! A gateway's batch for one partition is often a single record, so batches travel in bulk and stay encoded. A client
//! sends [`Batches`] for any partitions. Its entry node sorts those of all its clients into [`Writes`] for each
//! partition, and a leader takes each of those whole.

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use super::{AnyNumbering, BatchNumbering, EncodedNumbering, SlotHeader};
use crate::codec::{self, Malformed, Varints, put_varint, take_field, take_scattered_varint, take_varint};
use crate::frame::MAX_REQUEST_BYTES;
use crate::net::ConnId;
use crate::{PackedRecords, PartitionId, ProducerId, Records, Shape, Shapes, StreamId, prefetch_room};

/// A batch's own flag, beside those of its numbering.
const HAS_ROWS: u8 = 16;

/// Comes back with a batch's ack, so that its client can tell what that is for. It means nothing to nodes, except that
/// all copies of a batch that [follows a contest](super::Caution::follows_a_contest) share the second half, and no retry does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag(pub u32, pub u32);

/// Consecutively numbered records, from one producer for one partition.
///
/// A batch with no records is a *probe*: it asks whether all the numbers below `first_seq` are decided,
/// and costs far less than sending them again.
///
/// ```text
/// producer: 16 bytes | the other numbers: varints | flags: 1 byte | any lease or slot's header | records: length, bytes
/// ```
pub type Batch<'a> = BatchOf<'a, BatchNumbering>;

/// A [`Batch`] as nodes pass it on.
pub type EncodedBatch<'a> = BatchOf<'a, EncodedNumbering<'a>>;

/// A [`Batch`] or an [`EncodedBatch`]. They differ only in their numbering.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchOf<'a, N> {
    /// The client's name for it.
    pub tag: Tag,
    /// Drawn afresh each time the producer starts.
    pub producer: ProducerId,
    /// The partition's stream.
    pub stream: StreamId,
    /// The partition.
    pub partition: PartitionId,
    /// The [`Routes::epoch`](super::Routes::epoch) up to which the producer has heard of every reshard.
    pub epoch: u64,
    /// The number of the first record. In one partition, a producer's numbers only rise.
    pub first_seq: u64,
    /// How many of the numbers just below it have yet to be settled. All below those are decided, or were never used
    /// in this partition.
    pub unsettled: u32,
    /// Whose rules its numbers go by.
    pub numbering: N,
    /// The encoded records, end to end.
    pub records: &'a [u8],
    /// The table that their [rows](crate::Value) go by. It is empty if they have none. It travels beside the batch, and only
    /// whether there is one is encoded.
    pub shapes: &'a [Shape],
}

impl<'a, N: AnyNumbering> BatchOf<'a, N> {
    /// Appends the batch to `out`.
    #[inline]
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        self.encode_head_into(self.records.len(), out);
        out.extend_from_slice(self.records);
    }

    /// Appends all that comes before its records, for a caller that has so many bytes of them to append itself.
    #[inline(always)]
    pub fn encode_head_into(&self, record_bytes: usize, out: &mut Vec<u8>) {
        let Self {
            tag,
            producer,
            stream,
            partition,
            epoch,
            first_seq,
            unsettled,
            numbering,
            records: _,
            shapes,
        } = *self;
        out.extend_from_slice(&producer.0.to_le_bytes());
        put_varint(tag.0.into(), out);
        put_varint(tag.1.into(), out);
        put_varint(stream.0, out);
        put_varint(partition.0, out);
        put_varint(epoch, out);
        put_varint(first_seq, out);
        put_varint(unsettled.into(), out);
        numbering.put(if shapes.is_empty() { 0 } else { HAS_ROWS }, out);
        put_varint(record_bytes as u64, out);
    }

    /// The number that a partition should append next, if it has got the producer's up to `next_seq`.
    #[inline]
    pub fn expected_seq(&self, next_seq: u64) -> u64 {
        next_seq.max(self.first_seq.saturating_sub(self.unsettled.into()))
    }

    /// Whether it only asks what became of earlier batches.
    pub fn is_probe(&self) -> bool {
        self.records.is_empty()
    }

    /// Its records, each with the size that it has with a plain value.
    #[inline(always)]
    pub fn packed_records(&self) -> PackedRecords<'a> {
        PackedRecords::new(self.records, self.shapes)
    }

    /// The size of its records with plain values, which is what limits and quotas count.
    pub fn plain_bytes(&self) -> usize {
        match self.shapes {
            [] => self.records.len(),
            _ => self.records.len().max(self.packed_records().sound().map(|(_, bytes)| bytes).sum()),
        }
    }
}

impl<'a> EncodedBatch<'a> {
    /// Decodes the batch at the front of `bytes`, and steps past it.
    #[inline(always)]
    fn take(bytes: &mut &'a [u8], shapes: &'a [Shape]) -> Result<Self, Malformed> {
        let (numbering, flags);
        let (producer, mut rest) = bytes.split_first_chunk().ok_or(Malformed)?;
        let narrow = |number| u32::try_from(number).map_err(|_| Malformed);
        let batch = Self {
            producer: ProducerId(u128::from_le_bytes(*producer)),
            tag: Tag(narrow(take_scattered_varint(&mut rest)?)?, narrow(take_scattered_varint(&mut rest)?)?),
            stream: StreamId(take_varint(&mut rest)?),
            partition: PartitionId(take_scattered_varint(&mut rest)?),
            epoch: take_varint(&mut rest)?,
            first_seq: take_scattered_varint(&mut rest)?,
            unsettled: narrow(take_varint(&mut rest)?)?,
            numbering: {
                (numbering, flags) = EncodedNumbering::take(&mut rest)?;
                numbering
            },
            shapes: match flags & HAS_ROWS {
                0 => &[],
                // Passed on as it is, it would go by the table of other clients' batches.
                _ if shapes.is_empty() => return Err(Malformed),
                _ => shapes,
            },
            records: take_field(&mut rest)?,
        };
        *bytes = rest;
        Ok(batch)
    }

    /// The same with its numbering decoded.
    #[inline(always)]
    pub fn decoded(&self) -> Batch<'a> {
        let Self {
            tag,
            producer,
            stream,
            partition,
            epoch,
            first_seq,
            unsettled,
            numbering,
            records,
            shapes,
        } = *self;
        let numbering = numbering.decoded();
        Batch { tag, producer, stream, partition, epoch, first_seq, unsettled, numbering, records, shapes }
    }
}

impl Batch<'_> {
    /// The probe that asks what became of the batches before this one.
    pub fn probe(&self) -> Batch<'static> {
        let numbering = match self.numbering {
            BatchNumbering::Native { lease, .. } => BatchNumbering::Native { fresh: false, lease },
            of_a_slot => of_a_slot,
        };
        Batch { records: &[], shapes: &[], numbering, ..*self }
    }

    /// Its header, if it is for a slot.
    #[inline]
    pub fn slot(&self) -> Option<SlotHeader> {
        if let BatchNumbering::Slot(header) = self.numbering { Some(header) } else { None }
    }

    /// Whether it is native and [fresh](BatchNumbering::Native::fresh).
    pub fn is_fresh(&self) -> bool {
        matches!(self.numbering, BatchNumbering::Native { fresh: true, .. })
    }
}

/// What a client's frame has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batches {
    /// The batches, end to end.
    pub encoded: Bytes,
    /// The table of all their rows.
    pub shapes: Shapes,
}

impl Batches {
    /// The most shapes that a frame's table may have.
    pub const MAX_SHAPES: usize = 32;

    /// Each batch with its encoding. It ends after the first error.
    pub fn iter(&self) -> impl Iterator<Item = Result<(Batch<'_>, &[u8]), Malformed>> {
        Self::walk(&self.encoded, &self.shapes)
            .map(|it| it.map(|(batch, encoded)| (batch.decoded(), encoded)))
    }

    /// The same for batches that lie anywhere, and are only to be passed on.
    #[inline]
    pub fn walk<'a>(
        encoded: &'a [u8],
        shapes: &'a [Shape],
    ) -> impl Iterator<Item = Result<(EncodedBatch<'a>, &'a [u8]), Malformed>> {
        EncodedBatches(encoded, shapes)
    }
}

/// It is always inlined, as [`BatchesOfWrites`] is.
struct EncodedBatches<'a>(&'a [u8], &'a [Shape]);

impl<'a> Iterator for EncodedBatches<'a> {
    type Item = Result<(EncodedBatch<'a>, &'a [u8]), Malformed>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let start @ [_, ..] = std::mem::take(&mut self.0) else { return None };
        let mut rest = start;
        let Ok(batch) = EncodedBatch::take(&mut rest, self.1) else { return Some(Err(Malformed)) };
        self.0 = rest;
        Some(Ok((batch, &start[..start.len() - rest.len()])))
    }
}

/// # Panics
/// Unless all that have rows have the same table.
impl<'a> FromIterator<Batch<'a>> for Batches {
    fn from_iter<I: IntoIterator<Item = Batch<'a>>>(batches: I) -> Self {
        let (mut encoded, mut shapes) = (Vec::new(), None);
        for batch in batches {
            batch.encode_into(&mut encoded);
            let has_the_table =
                batch.shapes.is_empty() || *shapes.get_or_insert(batch.shapes) == batch.shapes;
            assert!(has_the_table, "a frame has one table");
        }
        Self { encoded: encoded.into(), shapes: shapes.unwrap_or_default().into() }
    }
}

/// Batches for one partition, from any of one entry node's clients. Either all are probes, or none is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writes {
    /// The partition.
    pub partition: PartitionId,
    /// Each batch, after the connection that it came on.
    #[serde(with = "codec::shared")]
    pub encoded: Bytes,
    /// What their rows need.
    pub rows: Rows,
}

/// The table of some batches that come from different frames, and what their rows have saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    /// Just the shapes that are used.
    pub shapes: Shapes,
    /// How much larger the batches would be with plain values.
    pub saved_bytes: usize,
}

impl Rows {
    /// Whether another frame's shapes might not fit the table.
    #[inline]
    pub fn is_nearly_full(&self) -> bool {
        self.shapes.len() + Batches::MAX_SHAPES > Shapes::MAX
    }

    /// Moves the rows of a `copy` of this batch's records to this table. It fails if they are malformed, have no row after all, or with plain values
    /// would not have fitted a frame. The copy must then be dropped.
    #[inline(always)]
    pub fn adopt(
        &mut self,
        batch: &BatchOf<'_, impl AnyNumbering>,
        copy: &mut [u8],
    ) -> Result<(), Malformed> {
        if batch.shapes.is_empty() {
            return Ok(());
        }
        let (mut saved_bytes, mut last) = (0, None);
        Records(batch.records).try_each(
            Malformed,
            #[inline(always)]
            |record, _| {
                let value = record.with_shapes(batch.shapes)?.value;
                let (Some((shape, _)), Some(old)) = (value.row(), value.place()) else { return Ok(()) };
                let (_, new) = match last.filter(|(it, _)| *it == old) {
                    Some(known) => known,
                    None => *last.insert((old, self.shapes.place(shape, Shapes::MAX).ok_or(Malformed)?)),
                };
                copy[record.value.as_ptr().addr() - batch.records.as_ptr().addr()] = new;
                saved_bytes += value.saved_bytes(record.key_seq.is_some());
                Ok(())
            },
        )?;
        if last.is_none() || batch.records.len() + saved_bytes > MAX_REQUEST_BYTES {
            return Err(Malformed);
        }
        self.saved_bytes += saved_bytes;
        Ok(())
    }

    /// What they add to their batches' [weight](Writes::weight).
    #[inline]
    pub fn weight(&self) -> usize {
        self.saved_bytes + self.shapes.bytes()
    }
}

impl Writes {
    /// These `encoded` batches, which have no rows.
    pub fn plain(partition: PartitionId, encoded: Bytes) -> Self {
        Self { partition, encoded, rows: Rows::default() }
    }

    /// Its size with plain values, and that of its table. Queues and entries go by this, so rows change none of their bounds.
    #[inline]
    pub fn weight(&self) -> usize {
        self.encoded.len() + self.rows.weight()
    }

    /// Writes of less than this may be a small part of the buffer that they lie in.
    pub const SHARING_BELOW_BYTES: usize = 32 << 10;

    /// The most that a batch's connection takes.
    pub const MOST_CONN_BYTES: usize = 10;

    /// Moves it to memory of its own. Call this before it waits in a queue: the queue's limit counts only its bytes, while
    /// it would keep a whole buffer of other partitions' writes.
    pub fn unshare(&mut self) {
        if self.encoded.len() < Self::SHARING_BELOW_BYTES {
            self.encoded = Bytes::copy_from_slice(&self.encoded);
        }
    }

    /// Just this batch.
    pub fn one(conn: ConnId, batch: &Batch<'_>) -> Self {
        let mut encoded = Vec::new();
        put_varint(conn.0, &mut encoded);
        batch.encode_into(&mut encoded);
        let rows =
            Rows { shapes: batch.shapes.into(), saved_bytes: batch.plain_bytes() - batch.records.len() };
        Self { partition: batch.partition, encoded: encoded.into(), rows }
    }

    /// Adds a batch, still encoded, to what will be [`encoded`](Self::encoded).
    #[inline(always)]
    pub fn append(conn: ConnId, batch: &[u8], encoded: &mut BytesMut) {
        let mut front = Varints::<{ Self::MOST_CONN_BYTES }>::new();
        front.put(conn.0);
        // Neither of the usual lengths is worth a call of `memcpy`.
        match *front.bytes() {
            [only] => encoded.extend_from_slice(&[only]),
            [first, second] => encoded.extend_from_slice(&[first, second]),
            _ => encoded.extend_from_slice(front.bytes()),
        }
        encoded.extend_from_slice(batch);
        // An entry node fills hundreds of these by turns, which is more than the processor can follow.
        prefetch_room(encoded.as_ptr_range().end, batch.len());
    }

    /// Each batch, with its client's connection. The entry node has checked that they decode.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (ConnId, Batch<'_>)> {
        self.batches().map(|(conn, batch)| (conn, batch.decoded()))
    }

    /// The same, for a walk that is done for every batch.
    #[inline]
    pub fn batches(&self) -> impl Iterator<Item = (ConnId, EncodedBatch<'_>)> {
        BatchesOfWrites(&self.encoded, &self.rows.shapes)
    }

    /// Loads it into the cache before a walk through its batches, unless those are large. The walk then reads little of it.
    #[inline]
    pub fn warm_heads(&self) {
        const LARGE_BATCH_BYTES: usize = 1 << 10;
        if self.batches().next().is_some_and(|(_, batch)| batch.records.len() < LARGE_BATCH_BYTES) {
            crate::warm(&self.encoded);
        }
    }

    /// Each connection's batches, byte for byte, in memory of their own. A client may have spelt its numbers at more length than we would.
    pub fn by_conn(mut self) -> Vec<(ConnId, Self)> {
        let (mut rest, mut batches) = (&self.encoded[..], Vec::new());
        while let (start, Ok(conn)) = (rest, take_varint(&mut rest))
            && let Ok(batch) = EncodedBatch::take(&mut rest, &self.rows.shapes)
        {
            batches.push((ConnId(conn), batch, &start[..start.len() - rest.len()]));
        }
        if let Some(&(only, ..)) =
            batches.first().filter(|(first, ..)| batches.iter().all(|(it, ..)| it == first))
        {
            self.unshare();
            return vec![(only, self)];
        }
        batches.sort_by_key(|(conn, ..)| *conn);
        let join = |of_one: &[(ConnId, EncodedBatch<'_>, &[u8])]| {
            let mut encoded = Vec::with_capacity(of_one.iter().map(|(.., bytes)| bytes.len()).sum());
            let mut rows = Rows::default();
            for (_, batch, bytes) in of_one {
                encoded.extend_from_slice(bytes);
                let records_at = encoded.len() - batch.records.len();
                // Its entry node has checked it, so only a garbled one fails. That is dropped, as if it had been lost.
                if rows.adopt(batch, &mut encoded[records_at..]).is_err() {
                    encoded.truncate(encoded.len() - bytes.len());
                }
            }
            (of_one[0].0, Self { partition: self.partition, encoded: encoded.into(), rows })
        };
        batches.chunk_by(|a, b| a.0 == b.0).map(join).collect()
    }

    /// Whether it only asks what became of earlier batches.
    pub fn is_probe(&self) -> bool {
        self.batches().next().is_some_and(|(_, batch)| batch.is_probe())
    }
}

/// It is always inlined, so that a loop builds only those of a batch's fields that it reads.
struct BatchesOfWrites<'a>(&'a [u8], &'a [Shape]);

impl<'a> Iterator for BatchesOfWrites<'a> {
    type Item = (ConnId, EncodedBatch<'a>);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.0.is_empty() {
            return None;
        }
        Some((ConnId(take_varint(&mut self.0).ok()?), EncodedBatch::take(&mut self.0, self.1).ok()?))
    }
}
