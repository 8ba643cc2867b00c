//! Every decoder that faces the network is fed noise, and well-formed requests that have been damaged.

use std::time::{Duration, SystemTime};

use axum::http::Request;
use ciborium::Value;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tidelog_protocol::{Offset, PartitionId, Timestamp};
use tidelog_security::Authority;

use crate::encoding::{Blob, Encoding, Time};
use crate::names::SequenceNumber;
use crate::operations::{Operation, Subject};
use crate::signature::Signature;
use crate::token;

const FIELDS: &str = "StreamName StreamARN ResourceARN ShardCount StreamModeDetails StreamMode Tags TagKeys Limit \
    NextToken ExclusiveStartShardId ShardFilter Type ShardId Timestamp Records PartitionKey Data ExplicitHashKey \
    ShardIteratorType StartingSequenceNumber ShardIterator ShardToSplit NewStartingHashKey RetentionPeriodHours \
    ConsumerARN ConsumerName StartingPosition SequenceNumber";
const WORDS: &str = "shardId-000000000001 arn:aws:kinesis:r:0:stream/s AT_TIMESTAMP ON_DEMAND aGk= 12345 \
    arn:aws:kinesis:r:0:stream/s/consumer/c:1";
const AUTHORIZATION: &str = "AWS4-HMAC-SHA256 Credential=0/20270101/r/kinesis/aws4_request, \
    SignedHeaders=host;x-amz-date;x-amz-target;x-other, Signature=00";
const DATE: &str = "20270101T000000Z";
const DATE_IN_SECONDS: u64 = 1_798_761_600;

fn word(list: &'static str) -> impl Strategy<Value = Value> {
    select(list.split(' ').collect::<Vec<_>>()).prop_map(Value::from)
}

/// Kinesis's field names, with values of any type.
fn request() -> impl Strategy<Value = Value> {
    let leaf = prop_oneof![
        word(WORDS),
        ".{0,50}".prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        vec(any::<u8>(), 0..20).prop_map(Value::Bytes),
        Just(Value::Null),
    ];
    let value = leaf.prop_recursive(3, 20, 5, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..3).prop_map(Value::Array),
            (0..4u64, inner.clone()).prop_map(|(tag, value)| Value::Tag(tag, value.into())),
            vec((word(FIELDS), inner), 0..5).prop_map(Value::Map),
        ]
    });
    vec((word(FIELDS), value), 0..5).prop_map(Value::Map)
}

fn damage() -> impl Strategy<Value = Vec<(Index, u8)>> {
    vec(any::<(Index, u8)>(), 0..3)
}

fn damaged(bytes: impl Into<Vec<u8>>, damage: &[(Index, u8)]) -> Vec<u8> {
    let mut bytes = bytes.into();
    damage.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
    bytes
}

fn decode_every_way(body: &[u8]) {
    for encoding in [Encoding::Json, Encoding::Cbor] {
        for name in Operation::NAMES {
            let _ = Operation::decode(&format!("Kinesis_20131202.{name}"), encoding, body);
        }
        let _ = encoding.decode::<Subject>(body).map(|subject| subject.stream().is_ok());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn no_body_panics(noise: Vec<u8>, request in request(), damage in damage()) {
        decode_every_way(&noise);
        decode_every_way(&damaged(Encoding::Cbor.encode(&request), &damage));
        decode_every_way(&damaged(Encoding::Json.encode(&request), &damage));
    }

    #[test]
    fn no_forged_signature_passes(of_header in damage(), of_date in damage(), other: Vec<u8>) {
        static IDENTITY: std::sync::LazyLock<tidelog_security::NodeIdentity> =
            std::sync::LazyLock::new(|| Authority::generate().unwrap().issue("node", None).unwrap());
        let request = Request::post("/")
            .header("authorization", damaged(AUTHORIZATION, &of_header))
            .header("x-amz-date", damaged(DATE, &of_date))
            .header("x-other", other.into_iter().filter(|byte| *byte >= b' ' && *byte != 0x7f).collect::<Vec<_>>());
        if let Ok((head, ())) = request.body(()).map(Request::into_parts)
            && let Ok(signature) = Signature::parse(&head.headers)
        {
            let now = SystemTime::UNIX_EPOCH + Duration::from_secs(DATE_IN_SECONDS);
            prop_assert!(signature.verify(&head.headers, b"body", IDENTITY.cluster_key(), now).is_err());
        }
    }

    #[test]
    fn a_damaged_token_is_refused(state: (String, u64), damage in damage()) {
        let token = token::encode(&state);
        let received = String::from_utf8_lossy(&damaged(token.clone(), &damage)).into_owned();
        prop_assert_eq!(token::decode("NextToken", &received).ok(), (received == token).then_some(state));
    }

    #[test]
    fn sequence_numbers_parse_back_and_sort_as_text(a: (Offset, bool, u64), b: (Offset, bool, u64), damage in damage()) {
        let number = |(offset, is_record, id)| SequenceNumber { offset, is_record, partition: PartitionId(id), mark: None };
        prop_assert_eq!(number(a).to_string().parse(), Ok(number(a)));
        prop_assert_eq!(number(a).to_string().cmp(&number(b).to_string()), a.cmp(&b));
        let _ = String::from_utf8_lossy(&damaged(number(a).to_string(), &damage)).parse::<SequenceNumber>();
    }

    #[test]
    fn bytes_and_times_survive_both_encodings(bytes in vec(any::<u8>(), 0..6000), millis in 0..1u64 << 42) {
        let value = (Blob(bytes), Time(Timestamp(millis)));
        for encoding in [Encoding::Json, Encoding::Cbor] {
            prop_assert_eq!(&encoding.decode::<(Blob, Time)>(&encoding.encode(&value)).unwrap(), &value);
        }
    }
}

#[test]
fn depth_and_claimed_lengths_cost_nothing() {
    let field = b"\xa1\x61x";
    for nesting in [b"\x81", b"\xc1", b"\x9f", b"\x5f", b"\x7f"] {
        decode_every_way(&[field, &nesting.repeat(200_000)[..]].concat());
    }
    decode_every_way(&[br#"{"x":"#, &b"[".repeat(200_000)[..]].concat());
    for name in [&b"\x67Records"[..], b"\x64Data", b"\x6cPartitionKey", b"\x64Tags"] {
        for endless in [0x5b, 0x7b, 0x9b, 0xbb] {
            decode_every_way(&[b"\xa1", name, &[endless, 0x7f], &[0xff; 7]].concat());
        }
    }
}
