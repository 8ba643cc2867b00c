//! Requests that are larger, or have larger answers, than any honest one.

use std::io::Write;

use tidelog_protocol::wire::kafka_group::{Action, Committed, Rights, TopicOffsets};
use tidelog_protocol::wire::{
    AdminChange, AdminRequest, Batch, Batches, CallId, ClientFrame, GroupRequest, NodeFrame, Nonce, Refusal,
    Request, Tag,
};
use tidelog_protocol::{
    HashRange, KeyHash, KinesisChange, PartitionId, ProducerId, RangeMap, StreamId, codec, frame,
};

use super::ask;
use crate::hostile::peak_mib;
use crate::support::secured::{Connection, issue, secured, secured_with};

#[test]
fn a_long_name_leaves_little_in_the_map() {
    let cluster = secured(1);
    let reader = issue(&cluster, "reader", "--consume *");
    for bytes in [60_000, 4_000_000] {
        let change = AdminChange::Kinesis("x".repeat(bytes), KinesisChange::RegisterConsumer("c".into()));
        let request = Request::Admin(AdminRequest::Change(Nonce(bytes as u64), change, None));
        // This is the answer that the map keeps.
        let refusal = ask(&cluster.nodes()[0].listen, &reader, request).unwrap_err();
        assert!(codec::encoded_bytes(&refusal) < 2000 && !matches!(refusal, Refusal::Unavailable(_)));
    }
}

#[test]
fn the_ends_of_many_slots_count_towards_a_credentials_rate() {
    let cluster = secured(1);
    cluster.tidelog("stream create t --slots 16384 --partitions 1 --replicas 1").succeeds();
    let partition =
        cluster.tidelog("stream describe t --json").json()["partitions"][0]["id"].as_u64().unwrap();
    let mut connection =
        Connection::open(&cluster.nodes()[0].listen, &issue(&cluster, "w", "--produce t")).unwrap();
    let mut questions = Vec::new();
    for id in (0..500).map(CallId) {
        frame::write(&ClientFrame::Call(id, Request::SlotEnds(PartitionId(partition))), &mut questions);
    }
    connection.0.write_all(&questions).unwrap();
    let frames = std::iter::repeat_with(|| connection.receive().unwrap());
    let mut replies = frames.filter(|it| matches!(it, NodeFrame::Reply(..))).take(500);
    assert!(
        replies
            .any(|it| matches!(it, NodeFrame::Reply(_, Err(why)) if why.to_string().contains("too often")))
    );
}

#[test]
fn a_checkpoint_with_more_runs_than_any_reader_has_is_refused() {
    let cluster = secured(1);
    let mut next = RangeMap::default();
    let run = |n: u64| (HashRange::new(KeyHash(2 * n), KeyHash(2 * n)).unwrap(), ());
    next.update_all((0..200_000).map(run), |offset, ()| *offset = 1);
    let from =
        codec::decode(&codec::encode(&(cluster.place_at_end("s").stream, HashRange::ALL, next))).unwrap();
    let request = Request::Lineage { from, after: PartitionId(0) };
    let answer = ask(&cluster.nodes()[0].listen, &issue(&cluster, "reader", "--consume s"), request);
    assert!(matches!(answer, Err(Refusal::Invalid(_))));
}

#[test]
fn a_call_of_many_small_parts_takes_little_memory_to_refuse() {
    let mut cluster = secured_with(1, "--memory=128MiB");
    let slots = [(0, Committed { offset: 0, metadata: String::new() })].into();
    let topic = TopicOffsets { stream: StreamId(1), slots };
    let offsets = (0..330_000).map(|name| (format!("{name:x}"), topic.clone())).collect();
    let commit = Box::new(Action::Commit(None, Default::default(), offsets));
    let request = Request::Group(GroupRequest::Kafka("g".into(), Rights::All, commit));
    let answer = ask(&cluster.nodes()[0].listen, &issue(&cluster, "writer", "--produce s"), request);
    let peak = peak_mib(&mut cluster, 0);
    assert!(peak <= 128, "the node has peaked at {peak} MiB");
    assert!(matches!(answer, Err(Refusal::Invalid(_))), "{answer:?}");
}

#[test]
fn the_reasons_for_denying_batches_count_towards_a_credentials_rate() {
    let (mut cluster, name) = (secured_with(1, "--memory=128MiB"), "n".repeat(128));
    cluster.tidelog(&format!("stream create {name} --replicas 1")).succeeds();
    let batch = Batch { stream: cluster.place_at_end(&name).stream, ..EMPTY_BATCH };
    let count = (frame::MAX_REQUEST_BYTES - 100) / codec::encoded_bytes(&Batches::from_iter([batch]));
    let writer = issue(&cluster, &"w".repeat(64), "--produce s");
    let mut connection = Connection::open(&cluster.nodes()[0].listen, &writer).unwrap();
    connection.send(&ClientFrame::Produce(std::iter::repeat_n(batch, count).collect())).unwrap();
    let answer = connection.receive().unwrap();
    let (bytes, peak) = (codec::encoded_bytes(&answer), peak_mib(&mut cluster, 0));
    assert!(matches!(answer, NodeFrame::Acks(_)), "{answer:?}");
    assert!(bytes < 10 << 20 && peak <= 128, "it has answered with {bytes} bytes, and peaked at {peak} MiB");
}

const EMPTY_BATCH: Batch<'static> = Batch {
    tag: Tag(0, 0),
    producer: ProducerId(1),
    stream: StreamId(0),
    partition: PartitionId(1),
    epoch: 0,
    first_seq: 0,
    unsettled: 0,
    numbering: tidelog_protocol::wire::BatchNumbering::NATIVE,
    records: &[],
    shapes: &[],
};
