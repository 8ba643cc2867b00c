//! Record batches, as producers make them and consumers take them apart.

use std::io::Read;

use bytes::{Buf, Bytes};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use kafka_protocol::records::{
    Compression, Record, RecordBatchDecoder, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};
use tidelog_protocol::{Partitioner, Slots};

use super::{Answer, answer, topic_name};
use crate::check::apps::mileage::Reading;
use crate::check::apps::records::RecordId;

/// Where a batch's header has its length, its attributes, and its last offset less its first.
const LENGTH_AT: usize = 8;
const ATTRIBUTES_AT: usize = 21;
const LAST_DELTA_AT: usize = 23;
const IS_CONTROL: u16 = 0x20;

/// A producer's id and epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Identity {
    pub id: i64,
    pub epoch: i16,
}

/// How a producer chooses its records' keys.
#[derive(Clone, Copy, Debug)]
pub(super) enum Keys {
    None,
    /// Each is in the slot that the topic's partitioner gives it, of so many.
    AtHome(i32),
    /// Its own partitioner is another.
    Astray,
    /// Each record is a van's [`Reading`], with its number and its predecessor in headers.
    Numbered,
}

#[derive(Clone, Debug)]
pub(super) struct Batch {
    pub slot: i32,
    /// Each with its timestamp.
    pub records: Vec<(RecordId, i64)>,
    /// `None` without idempotence.
    pub identity: Option<Identity>,
    pub sequence: i32,
}

impl Identity {
    pub const NONE: Self = Self { id: -1, epoch: -1 };
}

impl Batch {
    pub fn ids(&self) -> impl Iterator<Item = RecordId> + '_ {
        self.records.iter().map(|(id, _)| *id)
    }

    fn encode(&self, keys: Keys, is_transactional: bool) -> Bytes {
        let identity = self.identity.unwrap_or(Identity::NONE);
        let first_sequence = if self.identity.is_some() { self.sequence } else { -1 };
        let record = |(index, &(id, timestamp)): (i32, &(RecordId, i64))| Record {
            transactional: is_transactional,
            control: false,
            delete_horizon: false,
            partition_leader_epoch: -1,
            producer_id: identity.id,
            producer_epoch: identity.epoch,
            timestamp_type: TimestampType::Creation,
            offset: index.into(),
            sequence: first_sequence + index,
            timestamp,
            key: keys.of(id, self.slot),
            value: Some(value_of(id).into()),
            headers: keys.headers(id).map(|(name, value)| (super::name(name), Some(value.into()))).collect(),
        };
        let (records, mut bytes) =
            (Vec::from_iter((0..).zip(&self.records).map(record)), bytes::BytesMut::new());
        let options = RecordEncodeOptions { version: 2, compression: Compression::None };
        RecordBatchEncoder::encode(&mut bytes, &records, &options).expect("a batch can be encoded");
        bytes.freeze()
    }
}

impl Keys {
    fn of(self, id: RecordId, slot: i32) -> Option<Bytes> {
        let mut keys = (0..).map(|van| Bytes::from(format!("van-{van}")));
        match self {
            Self::None => None,
            Self::AtHome(slots) => {
                let slots = Slots::new(slots as u32, Partitioner::Murmur2)?;
                keys.find(|key| slots.of_key(key) == slot as u32)
            }
            Self::Astray => Some(format!("stray-{slot}").into()),
            Self::Numbered => Some(Reading::of(id).key().into()),
        }
    }

    fn headers(self, id: RecordId) -> impl Iterator<Item = (&'static str, String)> {
        let headers = |number: usize| {
            let predecessor = if number == 1 { "none".into() } else { (number - 1).to_string() };
            [("key_seq", number.to_string()), ("key_seq_after", predecessor)]
        };
        matches!(self, Self::Numbered).then(|| headers(Reading::of(id).number)).into_iter().flatten()
    }
}

fn value_of(id: RecordId) -> Vec<u8> {
    tidelog_check::value_of(&[id as u32], id % 48)
}

/// `None` for a value that no Kafka producer sends.
pub(crate) fn id_of(value: &[u8]) -> Option<RecordId> {
    tidelog_check::numbers_of(value).map(|[it]| it as RecordId).filter(|id| value == value_of(*id))
}

pub(super) fn request<'a>(
    topic: &'static str,
    batches: impl IntoIterator<Item = &'a Batch>,
    keys: Keys,
    transactional_id: Option<&'static str>,
) -> ProduceRequest {
    let data = |batch: &Batch| {
        let records = batch.encode(keys, transactional_id.is_some());
        PartitionProduceData::default().with_index(batch.slot).with_records(Some(records))
    };
    let slots = batches.into_iter().map(data).collect();
    ProduceRequest::default()
        .with_transactional_id(transactional_id.map(|it| super::name(it).into()))
        .with_acks(-1)
        .with_timeout_ms(30_000)
        .with_topic_data(vec![
            TopicProduceData::default().with_name(topic_name(topic)).with_partition_data(slots),
        ])
}

/// What a response says of each slot's batch: its offset, if it gives one.
pub(super) fn outcomes(response: &ProduceResponse) -> Vec<(i32, Answer<Option<i64>>)> {
    let slots = response.responses.iter().flat_map(|topic| &topic.partition_responses);
    let outcome = |code, base: i64| match answer(code) {
        Err(kafka_protocol::ResponseError::DuplicateSequenceNumber) => Ok(None),
        other => other.map(|()| (base >= 0).then_some(base)),
    };
    slots.map(|it| (it.index, outcome(it.error_code, it.base_offset))).collect()
}

/// What a fetch has given of one slot.
#[derive(Default)]
pub(super) struct Fetched {
    /// By offset. `None` is a value that nobody would send.
    pub records: Vec<(i64, Option<RecordId>)>,
    /// One past the last offset that its batches cover.
    pub next: Option<i64>,
}

pub(super) fn decode(mut bytes: Bytes) -> Fetched {
    let mut fetched = Fetched::default();
    while !bytes.is_empty() {
        let mut batch = bytes.split_to(LENGTH_AT + 4 + (&bytes[LENGTH_AT..]).get_u32() as usize);
        fetched.next = Some((&batch[..]).get_i64() + i64::from((&batch[LAST_DELTA_AT..]).get_i32()) + 1);
        let is_control = (&batch[ATTRIBUTES_AT..]).get_u16() & IS_CONTROL != 0;
        let unpack = |packed: &mut Bytes, codec| Ok(decompress(packed.split_off(0), codec)?);
        let set = RecordBatchDecoder::decode_with_custom_compression(&mut batch, Some(unpack));
        for record in set.expect("a fetch's batches are sound").records.iter().filter(|_| !is_control) {
            fetched.records.push((record.offset, record.value.as_deref().and_then(id_of)));
        }
    }
    fetched
}

fn decompress(packed: Bytes, codec: Compression) -> std::io::Result<Bytes> {
    let mut plain = Vec::new();
    match codec {
        Compression::None => return Ok(packed),
        Compression::Gzip => flate2::read::GzDecoder::new(&packed[..]).read_to_end(&mut plain)?,
        Compression::Lz4 => lz4_flex::frame::FrameDecoder::new(&packed[..]).read_to_end(&mut plain)?,
        Compression::Zstd => zstd::Decoder::new(&packed[..])?.read_to_end(&mut plain)?,
        Compression::Snappy => unreachable!("the gateway sends no Snappy"),
    };
    Ok(plain.into())
}
