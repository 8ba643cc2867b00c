//! What a node does with the claims that it remembers. No cluster answers here, so a batch that needs one never leaves.

use futures_util::FutureExt;
use tidelog_client::Client;
use tidelog_protocol::{HashFunction, RangeMap, Record, Slots, Stream, Timestamp};

use super::*;

fn slots() -> Slots {
    Slots::new(2, Partitioner::Murmur2).unwrap()
}

/// A topic of one partition, as a node that has these routes sees it.
fn topic(home: u64, epoch: u64) -> Topic {
    let stream = Stream {
        id: StreamId(1),
        name: "s".into(),
        hash: HashFunction::Slots(slots()),
        created_at: Timestamp(0),
        settings: Default::default(),
        had_key_expiry: false,
        kinesis: Default::default(),
    };
    let routes = RangeMap::filled(Some(PartitionId(home))).into();
    Topic { has_key_seq_header: false, stream: stream.into(), slots: slots(), routes, epoch }
}

/// The date on a stray whose claim partition 1 has granted, unless the node asks again.
fn date_in(topic: &Topic) -> Option<Option<u64>> {
    let (claims, slot) = (Claims::default(), 1 - slots().of_key(b"van"));
    let mut batch = SlotBatch::new(slots(), slot).unwrap();
    batch.push(Record::new(KeyHash(0), b"van", b"")).unwrap();
    claims.on_native_producers(topic);
    lock(&claims.granted).insert((topic.stream.id, batch.strays()[0]), PartitionId(1));
    let writer = Client::new("127.0.0.1:1").unwrap().slot_writer();
    claims
        .make(&writer, topic, slot, &mut batch, Allowance::of(Instant::now(), Duration::ZERO, 1))
        .now_or_never()?
        .unwrap();
    Some(batch.claimed_in())
}

/// A slot that has heard of a later loss then refuses it.
#[tokio::test]
async fn a_node_that_has_not_heard_of_a_seal_dates_its_batch_by_its_old_routes() {
    assert_eq!(date_in(&topic(1, 7)), Some(Some(7)));
}

#[tokio::test]
async fn a_node_that_has_heard_of_a_seal_claims_its_keys_again() {
    assert_eq!(date_in(&topic(2, 8)), None);
}
