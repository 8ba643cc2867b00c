//! Reading the batch that a producer has sent.

use std::borrow::Cow;

use bytes::Buf;
use kafka_protocol::ResponseError::{self, CorruptMessage, InvalidRecord};
use tidelog_client::{Sequence, SlotBatch};
use tidelog_protocol::codec::take_varint;
use tidelog_protocol::{HeaderBuf, KeyHash, Record, Timestamp};

use super::compression::decompress;
use super::{CHECKSUM_END, HEADER_BYTES, LENGTH_END, MAGIC};

const CODEC: i16 = 7;
/// The id is followed by an epoch, a number and a count.
const PRODUCER_AT: usize = HEADER_BYTES - 18;
const TRANSACTIONAL: i16 = 1 << 4;
/// A marker, which no producer may write.
const CONTROL: i16 = 1 << 5;

/// What a topic allows of a batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    /// Of the batch as it was sent, so after compression.
    pub bytes: usize,
    /// Of its records' timestamps.
    pub earliest: i64,
    pub latest: i64,
    /// Compaction could never drop a record without a key.
    pub needs_keys: bool,
}

impl Bounds {
    /// A record has no place for a time before 1970.
    pub const NONE: Self = Self { bytes: usize::MAX, earliest: 0, latest: i64::MAX, needs_keys: false };
}

/// A batch whose checksum is good.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Batch<'a> {
    /// An idempotent producer's batches have one.
    pub sequence: Option<Sequence>,
    /// It is part of its producer's open transaction.
    pub is_transactional: bool,
    /// Its header gives the latest time of its records.
    pub has_latest_time: bool,
    pub(super) base_timestamp: i64,
    pub count: i32,
    pub(super) codec: i16,
    pub(super) records: &'a [u8],
    /// A piece has those of the whole.
    pub(super) sent_bytes: usize,
    pub(super) bounds: Bounds,
}

impl<'a> Batch<'a> {
    /// A request has exactly one for each slot.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, ResponseError> {
        let (mut header, records) = bytes.split_at_checked(HEADER_BYTES).ok_or(InvalidRecord)?;
        let (_base_offset, length, _leader_epoch) = (header.get_i64(), header.get_u32(), header.get_i32());
        if header.get_u8() != MAGIC || length as usize != bytes.len() - LENGTH_END {
            return Err(InvalidRecord);
        }
        if header.get_u32() != crc_fast::crc32_iscsi(&bytes[CHECKSUM_END..]) {
            return Err(CorruptMessage);
        }
        let (attributes, last_offset_delta) = (header.get_i16(), header.get_i32());
        let (base_timestamp, max_timestamp) = (header.get_i64(), header.get_i64());
        let (producer, epoch, first, count) =
            (header.get_i64(), header.get_i16(), header.get_i32(), header.get_i32());
        let is_transactional = attributes & TRANSACTIONAL != 0;
        if attributes & CONTROL != 0 || is_transactional && producer < 0 {
            return Err(InvalidRecord);
        }
        if count < 1 || last_offset_delta != count - 1 {
            return Err(InvalidRecord);
        }
        let sequence = match (producer.try_into(), epoch.try_into(), first.try_into()) {
            (Err(_), ..) => None,
            (Ok(producer), Ok(epoch), Ok(first)) => Some(Sequence { producer, epoch, first }),
            _ => return Err(InvalidRecord),
        };
        Ok(Self {
            sequence,
            is_transactional,
            has_latest_time: max_timestamp >= 0,
            base_timestamp,
            count,
            codec: attributes & CODEC,
            records,
            sent_bytes: bytes.len(),
            bounds: Bounds::NONE,
        })
    }

    /// Has [`for_each`](Self::for_each) refuse it unless it is within these, as it refuses any other bad record.
    pub fn within(self, bounds: Bounds) -> Self {
        Self { bounds, ..self }
    }

    /// By its header alone.
    pub fn lacks_a_producer_id(bytes: &[u8]) -> bool {
        bytes.get(PRODUCER_AT).is_some_and(|it| it.cast_signed() < 0)
    }

    /// Its producer's id and epoch, by its header alone.
    pub fn producer_of(bytes: &[u8]) -> Option<(u64, u16)> {
        let mut rest = bytes.get(PRODUCER_AT..HEADER_BYTES)?;
        Some((rest.get_u64(), rest.get_u16()))
    }

    /// Its records have no hashes yet.
    pub fn for_each<E: From<ResponseError>>(
        &self,
        take: impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.walk(&self.decompressed()?, take)
    }

    /// The same, for a caller that copies them to `ours`. That is first given room for them all, whatever the client's count.
    pub fn for_each_into<E: From<ResponseError>>(
        &self,
        ours: &mut SlotBatch,
        mut take: impl FnMut(Record<'_>, &mut SlotBatch) -> Result<(), E>,
    ) -> Result<(), E> {
        let records = self.decompressed()?;
        ours.reserve(records.len() + records.len() / 8 + 32);
        self.walk(&records, |record| take(record, ours))
    }

    fn decompressed(&self) -> Result<Cow<'a, [u8]>, ResponseError> {
        if self.sent_bytes > self.bounds.bytes {
            return Err(ResponseError::MessageTooLarge);
        }
        decompress(self.codec, self.records)
    }

    fn walk<E: From<ResponseError>>(
        &self,
        records: &[u8],
        mut take: impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut rest, mut headers) = (records, HeaderBuf::default());
        for _ in 0..self.count {
            let record = field(&mut rest).flatten().and_then(|bytes| self.record(bytes, &mut headers));
            let (record, timestamp) = record.ok_or(InvalidRecord)?;
            // Minus one is Kafka's "none".
            if timestamp != -1 && !(self.bounds.earliest..=self.bounds.latest).contains(&timestamp) {
                return Err(ResponseError::InvalidTimestamp.into());
            }
            if record.null_key && self.bounds.needs_keys {
                return Err(InvalidRecord.into());
            }
            take(record)?;
        }
        if rest.is_empty() { Ok(()) } else { Err(InvalidRecord.into()) }
    }

    #[inline]
    fn record<'r>(&self, mut bytes: &'r [u8], headers: &'r mut HeaderBuf) -> Option<(Record<'r>, i64)> {
        let _attributes = bytes.split_off_first()?;
        let (timestamp, _offset_delta) =
            (self.base_timestamp.wrapping_add(varint(&mut bytes)?), varint(&mut bytes)?);
        let (key, value) = (field(&mut bytes)?, field(&mut bytes)?);
        headers.clear();
        for _ in 0..u64::try_from(varint(&mut bytes)?).ok()? {
            headers.push(field(&mut bytes)??, field(&mut bytes)?);
        }
        let record = Record {
            null_key: key.is_none(),
            null_value: value.is_none(),
            created_at: timestamp.try_into().ok().map(Timestamp),
            headers: headers.as_headers(),
            ..Record::new(KeyHash(0), key.unwrap_or_default(), value.unwrap_or_default())
        };
        bytes.is_empty().then_some((record, timestamp))
    }
}

/// The inner `None` is Kafka's null.
#[inline]
pub(super) fn field<'a>(bytes: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match usize::try_from(varint(bytes)?) {
        Ok(length) => bytes.split_off(..length).map(Some),
        Err(_) => Some(None),
    }
}

#[inline]
fn varint(bytes: &mut &[u8]) -> Option<i64> {
    take_varint(bytes).ok().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}
