//! Making one link's bundles.

use tidelog_protocol::codec::{self, put_varint};
use tidelog_protocol::compression::{Sampling, padded};
use tidelog_protocol::frame_buffer::SHARED_FROM_BYTES;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::Batch;
use tidelog_protocol::{FastMap, HashFunction, KeyHash, ProducerId, Records, StreamId};

use super::{
    Bundle, FOLLOWS_HOLES, FRESH, HAS_ONE_RECORD, HAS_SLOT, HAS_UNSETTLED, LACKS_HASHES, Sender, Source,
    WANTS_REFUSED_KEYS, writes_in,
};
use crate::message::PeerMessage;

/// A larger bundle packs no better.
const FULL_BYTES: usize = 64 << 10;
/// Beside a batch of this size, its head is not worth a copy.
const LARGE_BATCH_BYTES: usize = 2 << 10;

#[derive(Default)]
pub(in crate::transport) struct Bundler {
    /// Within a zone bytes are free, and compressing them would only cost time.
    pub crosses_zones: bool,
    sampling: Sampling,
    heads: Vec<u8>,
    bodies: Vec<u8>,
    /// Each, by its family, with its number and its first producer.
    sources: FastMap<Source, (u64, ProducerId)>,
    sender: Sender,
    stream_and_epoch: Option<(StreamId, u64)>,
    writes_bytes: usize,
}

impl Bundler {
    /// The size of the writes that it holds.
    pub fn bytes(&self) -> usize {
        self.writes_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.heads.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.writes_bytes >= FULL_BYTES
    }

    /// Takes a copy of `message` if that is writes, and says whether it has. Large batches that would not be compressed
    /// gain nothing here, and are left to be sent from where they are.
    pub fn add(&mut self, message: &PeerMessage) -> bool {
        let Some((sender, writes)) = writes_in(message) else { return false };
        let bytes = writes.encoded.len();
        let is_bulk = bytes >= SHARED_FROM_BYTES && writes.iter().nth(bytes / LARGE_BATCH_BYTES).is_none();
        if is_bulk && !self.should_try(bytes) {
            return false;
        }
        let is_new = std::mem::replace(&mut self.sender, sender) != sender;
        codec::encode_into(&(is_new.then_some(sender), writes.partition), &mut self.heads);
        writes.iter().for_each(|(conn, batch)| self.put_batch(conn, &batch));
        self.heads.push(0);
        self.writes_bytes += bytes;
        true
    }

    /// Gives what it holds to `post`, and begins the next bundle.
    pub fn seal(&mut self, post: impl FnOnce(&Bundle<'_>)) {
        let mut packed = Vec::new();
        let is_compressed = self.should_try(self.bodies.len())
            && padded::compress_sampled(&self.bodies, &mut self.sampling, &mut packed);
        if is_compressed {
            tidelog_protocol::marks::reached("a bundle was compressed");
        }
        let bodies = if is_compressed { &packed } else { &self.bodies };
        post(&Bundle { writes_bytes: self.writes_bytes, is_compressed, heads: &self.heads, bodies });
        for column in [&mut self.heads, &mut self.bodies] {
            column.clear();
            column.shrink_to(2 * FULL_BYTES);
        }
        self.sources.clear();
        self.sources.shrink_to(FULL_BYTES / size_of::<Source>() / 4);
        (self.sender, self.stream_and_epoch, self.writes_bytes) = (None, None, 0);
    }

    fn should_try(&mut self, bytes: usize) -> bool {
        self.crosses_zones && self.sampling.should_try(bytes)
    }

    #[inline]
    fn put_batch(&mut self, conn: ConnId, batch: &Batch<'_>) {
        let &Batch {
            tag,
            producer,
            stream,
            partition: _,
            epoch,
            first_seq,
            unsettled,
            fresh,
            follows_holes,
            wants_refused_keys,
            ref slot,
            records,
        } = batch;
        self.put_source(Source { conn, producer, stream, epoch });
        let count = put_records(records, &mut self.bodies);
        let flag = |bit, is_set| if is_set { bit } else { 0 };
        let flags = flag(FRESH, fresh)
            | flag(FOLLOWS_HOLES, follows_holes)
            | flag(WANTS_REFUSED_KEYS, wants_refused_keys)
            | flag(HAS_UNSETTLED, unsettled > 0)
            | flag(HAS_SLOT, slot.is_some())
            | flag(LACKS_HASHES, count.is_some())
            | flag(HAS_ONE_RECORD, count == Some(1));
        let heads = &mut self.heads;
        [tag.0.into(), tag.1.into(), first_seq].into_iter().for_each(|number| put_varint(number, heads));
        heads.push(flags);
        if unsettled > 0 {
            put_varint(unsettled.into(), heads);
        }
        if let Some(header) = slot {
            codec::encode_into(header, heads);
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
    let start = bodies.len();
    let count = Records(records).try_fold(0, |count, record| {
        let (_, encoded) = record.ok().filter(|(it, _)| it.hash == HashFunction::Xxh3.hash(it.key))?;
        bodies.extend_from_slice(&encoded[size_of::<KeyHash>()..]);
        Some(count + 1)
    });
    if count.is_none() {
        bodies.truncate(start);
        bodies.extend_from_slice(records);
    }
    count
}
