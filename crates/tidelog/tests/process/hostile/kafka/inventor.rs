//! Invents a Kafka request by giving its decoder whatever that asks for, and keeping the bytes.

use bytes::{Buf, Bytes, TryGetError};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::buf::ByteBuf;
use kafka_protocol::protocol::{Decodable, Request};
use kafka_protocol::records::{Compression, Record, RecordBatchEncoder, RecordEncodeOptions, TimestampType};
use rand::Rng;
use rand::seq::IndexedRandom;
use tidelog_protocol::Random;

/// Of every topic, group and member, so that most requests are about something that exists.
pub const NAME: &str = "t";
/// Beyond this, arrays are short.
const LONG_REQUEST_BYTES: usize = 200_000;

struct Inventor<'a> {
    random: &'a mut Random,
    /// The share of its numbers that are extreme.
    oddness: f64,
    batch: Vec<u8>,
    bytes: Vec<u8>,
    /// Where each string of one byte is.
    names: Vec<usize>,
}

/// It may be cut short, where its decoder has found it to be wrong.
pub fn body(key: i16, version: i16, random: &mut Random) -> Vec<u8> {
    let oddness = *[0.0, 0.02, 0.2].choose(random).unwrap();
    invent((key, version), oddness, random).bytes
}

/// The same request again and again, with one string after another replaced by so many commas. `version` must have compact strings.
pub fn bodies_with_a_long_string(
    (key, version): (i16, i16),
    length: usize,
    random: &mut Random,
) -> impl Iterator<Item = Vec<u8>> + use<> {
    let invented = (0..20).map(|_| {
        let Inventor { bytes, names, .. } = invent((key, version), 0.0, random);
        (bytes, names)
    });
    let (bytes, names) =
        invented.filter(|it| it.1.len() <= 8).max_by_key(|it| it.1.len()).unwrap_or_default();
    let mut long = Vec::new();
    tidelog_protocol::codec::put_varint(length as u64 + 1, &mut long);
    long.resize(long.len() + length, b',');
    names.into_iter().map(move |at| [&bytes[..at - 1], &long, &bytes[at + 1..]].concat())
}

fn invent((key, version): (i16, i16), oddness: f64, random: &mut Random) -> Inventor<'_> {
    let batch = batch(random);
    let mut inventor = Inventor { random, oddness, batch, bytes: Vec::new(), names: Vec::new() };
    macro_rules! decode_one_of {
        ($($request:ident)*) => {
            match key {
                $($request::KEY => drop($request::decode(&mut inventor, version)),)*
                _ => panic!("request {key} is served, but is not listed here"),
            }
        };
    }
    decode_one_of! {
        ApiVersionsRequest MetadataRequest DescribeClusterRequest SaslHandshakeRequest SaslAuthenticateRequest
        ProduceRequest InitProducerIdRequest FetchRequest ListOffsetsRequest OffsetForLeaderEpochRequest
        CreateTopicsRequest DeleteTopicsRequest CreatePartitionsRequest DescribeConfigsRequest IncrementalAlterConfigsRequest
        AlterConfigsRequest DeleteRecordsRequest DescribeLogDirsRequest
        FindCoordinatorRequest JoinGroupRequest SyncGroupRequest HeartbeatRequest LeaveGroupRequest ConsumerGroupHeartbeatRequest ConsumerGroupDescribeRequest
        OffsetCommitRequest OffsetFetchRequest OffsetDeleteRequest ListGroupsRequest DescribeGroupsRequest DeleteGroupsRequest
        AddPartitionsToTxnRequest AddOffsetsToTxnRequest EndTxnRequest TxnOffsetCommitRequest
        ListTransactionsRequest DescribeTransactionsRequest DescribeProducersRequest
        DescribeAclsRequest CreateAclsRequest DeleteAclsRequest
    }
    inventor
}

fn batch(random: &mut Random) -> Vec<u8> {
    let record = Record {
        transactional: false,
        control: false,
        delete_horizon: false,
        partition_leader_epoch: -1,
        producer_id: *[-1, -1, 1, i64::MAX].choose(random).unwrap(),
        producer_epoch: *[0, 0, i16::MAX].choose(random).unwrap(),
        timestamp_type: TimestampType::Creation,
        offset: 0,
        sequence: *[0, 0, 1, i32::MAX].choose(random).unwrap(),
        timestamp: *[0, -1, i64::MAX].choose(random).unwrap(),
        key: None,
        value: Some(NAME.into()),
        headers: Default::default(),
    };
    let mut batch = Vec::new();
    let options = RecordEncodeOptions { version: 2, compression: Compression::None };
    RecordBatchEncoder::encode(&mut batch, [&record], &options).unwrap();
    batch
}

impl Inventor<'_> {
    /// The decoder does not say whether it is after a length, so most numbers would do as one.
    fn number(&mut self, max: i64) -> i64 {
        let (batch, is_long) = (self.batch.len() as i64, self.bytes.len() > LONG_REQUEST_BYTES);
        let choices: &[i64] = match self.random.random_bool(self.oddness) {
            _ if is_long => &[0, 1],
            true => &[-1, -2, -max - 1, max, max.min(16_000), max.min(16_000)],
            false => &[1, 1, 1, 1, 1, 1, 0, -1, 2, batch],
        };
        *choices.choose(self.random).unwrap()
    }

    fn keep<const N: usize>(&mut self, bytes: [u8; N]) -> [u8; N] {
        self.bytes.extend(bytes);
        bytes
    }
}

macro_rules! invent_integers {
    ($($method:ident $integer:ty),*) => {$(
        fn $method(&mut self) -> Result<$integer, TryGetError> {
            let number = self.number(<$integer>::MAX.into()) as $integer;
            Ok(<$integer>::from_be_bytes(self.keep(number.to_be_bytes())))
        }
    )*};
}

impl Buf for Inventor<'_> {
    fn remaining(&self) -> usize {
        1 << 16
    }

    /// All that is read this way is a topic's id.
    fn chunk(&self) -> &[u8] {
        &[0; 16]
    }

    fn advance(&mut self, count: usize) {
        self.bytes.resize(self.bytes.len() + count, 0);
    }

    invent_integers!(try_get_i8 i8, try_get_i16 i16, try_get_i32 i32, try_get_i64 i64);

    /// A byte of a varint, in which a length is one more than itself.
    fn try_get_u8(&mut self) -> Result<u8, TryGetError> {
        let byte = self.number(0xfe).wrapping_add(1) as u8;
        Ok(self.keep([byte])[0])
    }
}

impl ByteBuf for Inventor<'_> {
    fn peek_bytes(&mut self, _: std::ops::Range<usize>) -> Bytes {
        unreachable!("no request's decoder peeks")
    }

    fn get_bytes(&mut self, size: usize) -> Bytes {
        let bytes = if size == self.batch.len() { self.batch.clone() } else { NAME.repeat(size).into() };
        self.names.extend((size == 1).then_some(self.bytes.len()));
        self.bytes.extend(&bytes);
        bytes.into()
    }
}
