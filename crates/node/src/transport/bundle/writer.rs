//! Turning writes into a bundle.

use std::cell::RefCell;

use bytes::Bytes;
use tidelog_protocol::codec::{self, put_varint};
use tidelog_protocol::compression::{Sampling, padded};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{AnyNumbering, EncodedBatch, Rows, Writes};
use tidelog_protocol::{FastMap, HashFunction, KeyHash, ProducerId, Records, Shape, Shapes, StreamId};

use super::bundler::FULL_BYTES;
use super::{Bundle, HAS_ONE_RECORD, HAS_ROWS, HAS_UNSETTLED, LACKS_HASHES, Sender, Source};

/// The encoded bundle of these writes. It is compressed only if there is a `sampling`, which has said to try.
pub(super) fn write(writes: &[(Sender, Writes)], sampling: Option<&mut Sampling>) -> Bytes {
    thread_local!(static COLUMNS: RefCell<Columns> = RefCell::default());
    COLUMNS.with_borrow_mut(|columns| {
        writes.iter().for_each(|(sender, writes)| columns.put_writes(*sender, writes));
        columns.finish(
            writes
                .iter()
                .map(|(_, writes)| {
                    writes.encoded.len() + writes.rows.shapes.bytes() + 2 * writes.rows.shapes.len()
                })
                .sum(),
            sampling,
        )
    })
}

/// A bundle in the making. Each thread makes all of its bundles in the same memory, which stays in its cache.
#[derive(Default)]
struct Columns {
    heads: Vec<u8>,
    bodies: Vec<u8>,
    packed: Vec<u8>,
    /// Each, by its family, with its number and its first producer.
    sources: FastMap<Source, (u64, ProducerId)>,
    /// By their numbers.
    shapes: Vec<Shape>,
    /// That of the last writes.
    table: Shapes,
    /// By all the rows.
    saved_bytes: usize,
    sender: Sender,
    stream_and_epoch: Option<(StreamId, u64)>,
}

impl Columns {
    fn put_writes(&mut self, sender: Sender, writes: &Writes) {
        let is_new = std::mem::replace(&mut self.sender, sender) != sender;
        codec::encode_into(&(is_new.then_some(sender), writes.partition), &mut self.heads);
        self.put_rows(&writes.rows);
        tidelog_protocol::warm(&writes.encoded);
        for (conn, batch) in writes.batches() {
            self.put_batch(conn, batch);
        }
        self.heads.push(0);
    }

    fn put_rows(&mut self, Rows { shapes, saved_bytes }: &Rows) {
        if *shapes == self.table {
            self.heads.push(0);
        } else {
            put_varint(shapes.len() as u64 + 1, &mut self.heads);
            for shape in shapes.iter() {
                let recent = self.shapes.iter().enumerate().rev().take(Shapes::MAX);
                let known = recent.filter_map(|(number, it)| (it == shape).then_some(number)).next();
                put_varint(known.unwrap_or(self.shapes.len()) as u64, &mut self.heads);
                if known.is_none() {
                    Shapes::put_one(shape, &mut self.bodies);
                    self.shapes.push(shape.clone());
                }
            }
            self.table.clone_from(shapes);
        }
        if !shapes.is_empty() {
            put_varint(*saved_bytes as u64, &mut self.heads);
            self.saved_bytes += saved_bytes;
        }
    }

    fn finish(&mut self, writes_bytes: usize, sampling: Option<&mut Sampling>) -> Bytes {
        let is_compressed = sampling.is_some_and(|sampling| {
            padded::compress_rows(&self.bodies, self.saved_bytes, sampling, &mut self.packed)
        });
        if is_compressed {
            tidelog_protocol::marks::reached("a bundle was compressed");
        }
        let bodies = if is_compressed { &self.packed } else { &self.bodies };
        let bundle = Bundle { writes_bytes, is_compressed, heads: &self.heads, bodies };
        let mut encoded = Vec::with_capacity(codec::encoded_bytes(&bundle));
        codec::encode_into(&bundle, &mut encoded);
        for column in [&mut self.heads, &mut self.bodies, &mut self.packed] {
            column.clear();
            column.shrink_to(2 * FULL_BYTES.get());
        }
        (self.shapes, self.table, self.saved_bytes) = Default::default();
        self.sources.clear();
        self.sources.shrink_to(FULL_BYTES.get() / size_of::<Source>() / 4);
        (self.sender, self.stream_and_epoch) = (None, None);
        encoded.into()
    }

    #[inline(always)]
    fn put_batch(&mut self, conn: ConnId, batch: EncodedBatch<'_>) {
        let EncodedBatch {
            tag,
            producer,
            stream,
            partition: _,
            epoch,
            first_seq,
            unsettled,
            numbering,
            records,
            shapes,
        } = batch;
        self.put_source(Source { conn, producer, stream, epoch });
        let count = put_records(records, &mut self.bodies);
        let flag = |bit, is_set| if is_set { bit } else { 0 };
        let flags = flag(HAS_UNSETTLED, unsettled > 0)
            | flag(HAS_ROWS, !shapes.is_empty())
            | flag(LACKS_HASHES, count.is_some())
            | flag(HAS_ONE_RECORD, count == Some(1));
        let heads = &mut self.heads;
        put_varint(tag.0.into(), heads);
        put_varint(tag.1.into(), heads);
        put_varint(first_seq, heads);
        numbering.put(flags, heads);
        if flags & HAS_UNSETTLED != 0 {
            put_varint(unsettled.into(), heads);
        }
        if count != Some(1) {
            put_varint(count.unwrap_or(records.len()) as u64, heads);
        }
    }

    #[inline]
    fn put_source(&mut self, source @ Source { conn, producer, stream, epoch }: Source) {
        let next = self.sources.len() as u64 + 1;
        let known = self.sources.entry(Source { producer: producer.family(), ..source });
        let (number, first) = *known.or_insert((next, producer));
        put_varint(number, &mut self.heads);
        if number == next {
            let is_new = self.stream_and_epoch.replace((stream, epoch)) != Some((stream, epoch));
            put_varint(conn.0, &mut self.heads);
            self.heads.extend_from_slice(&producer.0.to_le_bytes());
            codec::encode_into(&is_new.then_some((stream, epoch)), &mut self.heads);
        }
        put_varint((producer.0 ^ first.0) as u64, &mut self.heads);
    }
}

/// Appends `records` without their hashes, and counts them. If any has another hash than XXH3's, or is malformed, they are
/// all appended as they are.
#[inline]
fn put_records(records: &[u8], bodies: &mut Vec<u8>) -> Option<usize> {
    let (start, mut count) = (bodies.len(), 0);
    let walked = Records(records).try_each(
        (),
        #[inline(always)]
        |it, encoded| {
            count += 1;
            (it.hash == HashFunction::Xxh3.hash(it.key))
                .then(|| bodies.extend_from_slice(&encoded[size_of::<KeyHash>()..]))
                .ok_or(())
        },
    );
    let count = walked.ok().map(|()| count);
    if count.is_none() {
        bodies.truncate(start);
        bodies.extend_from_slice(records);
    }
    count
}
