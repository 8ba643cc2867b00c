//! Requests that are larger, or have larger answers, than any honest one.

use std::io::Write;

use tidelog_protocol::wire::{
    AdminChange, AdminRequest, CallId, ClientFrame, NodeFrame, Nonce, Refusal, Request,
};
use tidelog_protocol::{HashRange, KeyHash, KinesisChange, PartitionId, RangeMap, codec, frame};

use super::ask;
use crate::support::secured::{Connection, issue, secured};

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
