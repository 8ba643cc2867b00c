use proptest::collection::vec;
use proptest::prelude::*;
use rand::Rng;
use tidelog_protocol::wire::{Batch, BatchNumbering, Lease, SlotAppend, Tag};
use tidelog_protocol::{HashFunction, NodeId, PartitionId, Record, codec};

use super::*;
use crate::testing::{batch, caller, random};

fn encoded(hash: HashFunction, key: &[u8], value: &[u8]) -> Vec<u8> {
    let mut encoded = Vec::new();
    Record::new(hash.hash(key), key, value).encode_into(&mut encoded);
    encoded
}

fn sealed(is_tried: bool, messages: &[PeerMessage]) -> Vec<u8> {
    let writes =
        Vec::from_iter(messages.iter().filter_map(writes_in).map(|(sender, it)| (sender, it.clone())));
    writer::write(&writes, is_tried.then_some(&mut Default::default())).into()
}

fn bundler(crosses_zones: bool) -> Bundler {
    let mut bundler = Bundler::default();
    bundler.crosses_zones = crosses_zones;
    bundler
}

/// With the usual hash, with another, or malformed.
fn records() -> impl Strategy<Value = Vec<u8>> {
    let with =
        |hash| ("[a-c]{0,3}", "[ab]{0,200}").prop_map(move |(k, v)| encoded(hash, k.as_ref(), v.as_ref()));
    let one = prop_oneof![8 => with(HashFunction::Xxh3), 1 => with(HashFunction::Md5), 1 => vec(any::<u8>(), 0..20)];
    vec(one, 0..4).prop_map(|records| records.concat())
}

/// Its sources often differ from each other in one field alone.
fn message() -> impl Strategy<Value = PeerMessage> {
    let source = (0..2u64, 0..128u32, 0..2u64, 0..2u64);
    let batches = vec((source, any::<(u32, u32, u64, Option<u32>, [bool; 3])>(), records()), 1..6);
    (prop::option::of((0..2u64, 0..2u8)), any::<u64>(), batches).prop_map(|(sender, partition, batches)| {
        let mut encoded = Vec::new();
        for ((conn, bit, stream, epoch), (slot, generation, first_seq, unsettled, flags), records) in batches
        {
            let batch = Batch {
                tag: Tag(slot, generation),
                producer: ProducerId(1 << if flags[0] { bit } else { bit % 20 }),
                stream: StreamId(stream),
                epoch,
                first_seq,
                unsettled: unsettled.unwrap_or(0),
                numbering: match flags[1] && flags[2] {
                    true => SlotAppend::default().into(),
                    false => BatchNumbering::Native {
                        fresh: flags[0],
                        lease: [
                            Lease::Endless,
                            Lease::Wanted,
                            Lease::Until { term: epoch, micros: first_seq },
                        ][slot as usize % 3],
                    },
                },
                records: &records,
                ..batch(partition)
            };
            encoded.extend(Writes::one(ConnId(conn), &batch).encoded);
        }
        let writes = Writes::plain(PartitionId(partition), encoded.into());
        message_of(sender.map(|(node, hops)| (caller(NodeId(node)), hops)), writes)
    })
}

#[test]
fn a_peer_gets_the_writes_that_were_put_in() {
    proptest!(|(bundles in vec(vec(message(), 1..5), 1..4), crosses_zones: bool)| {
        let mut bundler = bundler(crosses_zones);
        for messages in bundles {
            let mut got = Vec::new();
            for message in messages.iter().map(Some).chain([None]) {
                if !message.is_some_and(|it| bundler.add(it)) {
                    bundler.seal();
                    bundler.collect(|bundle| open(bundle, |message| got.push(message)).unwrap());
                    got.extend(message.and_then(writes_in).map(|(sender, it)| message_of(sender, it.clone())));
                }
            }
            prop_assert_eq!(codec::encode(&got), codec::encode(&messages));
        }
    });
}

/// A table can be far larger than the rows that use it, and a peer refuses a bundle that opens to too much.
#[test]
fn rows_arrive_with_their_shapes_however_large_those_are() {
    let message = |number: u64| {
        let text = format!("{:0255}", number / 2);
        let step = [&[u8::MAX], text.as_bytes(), &[0]].concat();
        let (shapes, value) = (&[tidelog_protocol::Shape::parse(&step.repeat(7)).unwrap()], text.repeat(7));
        let (record, mut records) =
            (Record::new(HashFunction::Xxh3.hash(b""), b"", value.as_bytes()), Vec::new());
        let row = tidelog_protocol::Value::cut_from(&record, &shapes[0], &[]).unwrap();
        record.with_value(row).encode_into(&mut records);
        let one = Writes::one(ConnId(1), &Batch { records: &records, shapes, ..batch(number) });
        PeerMessage::DirectWrites(one)
    };
    let (messages, mut bundler, mut got) =
        (Vec::from_iter((0..3000).map(message)), bundler(false), Vec::new());
    assert!(messages.iter().all(|it| bundler.add(it)));
    bundler.seal();
    bundler.collect(|bundle| {
        assert!(bundle.len() < 2 * bundler::FULL_BYTES.get());
        open(bundle, |message| got.push(message)).unwrap();
    });
    assert!(codec::encode(&got) == codec::encode(&messages));
}

proptest! {
    #[test]
    fn a_garbled_bundle_gives_whole_batches_or_nothing(sent in vec(message(), 1..5), at: prop::sample::Index, byte: u8) {
        let (mut bytes, mut got) = (sealed(true, &sent), Vec::new());
        *at.get_mut(&mut bytes) = byte;
        let opened = open(&bytes, |message| got.push(message));
        prop_assert!(opened.is_ok() || got.is_empty());
        for (_, writes) in got.iter().filter_map(writes_in) {
            let whole = writes.clone().by_conn().into_iter().map(|(_, part)| part.encoded.len());
            prop_assert_eq!(whole.sum::<usize>(), writes.encoded.len());
        }
    }
}

/// A record with a key of 12 bytes from each of 300 gateways in 40 pools, for 20 partitions. Gives its bytes on a link.
fn bytes_a_record(crosses_zones: bool, mut value: impl FnMut() -> Vec<u8>) -> usize {
    let random = &mut random();
    let (stream, pools) = (StreamId(random.random()), [(); 40].map(|()| ProducerId::random(random).family()));
    let mut writes = |partition| {
        let pool = random.random_range(0..pools.len());
        let key = format!("van-{:08}", random.random_range(0..4_000_000));
        let batch = Batch {
            tag: Tag(random.random_range(0..300), random.random_range(0..9999)),
            producer: ProducerId(pools[pool].0 ^ random.random_range(0..100)),
            first_seq: random.random_range(0..9999),
            records: &encoded(HashFunction::Xxh3, key.as_ref(), &value()),
            stream,
            ..batch(partition)
        };
        Writes::one(ConnId(1000 + pool as u64), &batch).encoded
    };
    let messages = Vec::from_iter((200..220).map(|id| {
        let encoded = (0..15).flat_map(|_| writes(id)).collect();
        PeerMessage::DirectWrites(Writes::plain(PartitionId(id), encoded))
    }));
    let mut bundler = bundler(crosses_zones);
    let mut bytes: usize = messages.iter().filter(|it| !bundler.add(it)).map(codec::encoded_bytes).sum();
    bundler.seal();
    bundler.collect(|bundle| bytes += bundle.len());
    bytes / 300
}

#[test]
fn a_gateways_record_carries_little_beside_its_key_and_value() {
    let mut random = random();
    assert!(bytes_a_record(true, || random.random::<[u8; 200]>().into()) <= 12 + 200 + 16);
}

#[test]
fn only_what_crosses_zones_is_compressed() {
    let [near, far] = [false, true].map(|crosses| bytes_a_record(crosses, || b"speed: 12 ".repeat(20)));
    assert!(near > 212 && far < 30, "{near} and {far} bytes");
}

#[test]
fn large_batches_are_copied_only_to_be_compressed() {
    let noise = Vec::from_iter(random().random_iter::<u8>().take(50_000));
    let records = &encoded(HashFunction::Xxh3, b"van", &noise);
    let message = PeerMessage::DirectWrites(Writes::one(ConnId(1), &Batch { records, ..batch(1) }));
    let copies = [false, true].map(bundler).map(|mut bundler| {
        (0..640)
            .filter(|_| bundler.add(&message).then(|| (bundler.seal(), bundler.collect(|_| {}))).is_some())
            .count()
    });
    assert!(copies[0] == 0 && (10..20).contains(&copies[1]), "{copies:?}");
}
