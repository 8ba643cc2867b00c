//! What a client of release 0.2 has from one cluster is brought to another.

use std::io::{BufReader, Read, Write};
use std::net::TcpStream;

use tidelog_protocol::wire::{
    Batch, ClientFrame, Greeting, NodeFrame, Push, Role, Subscription, SubscriptionId, Tag,
};
use tidelog_protocol::{
    Checkpoint, HashFunction, HashRange, PartitionId, ProducerId, Record, StreamId, codec, frame,
};

use crate::support::{TestCluster, eventually};

#[test]
fn an_undated_checkpoint_is_valid_only_in_its_own_cluster() {
    let [ours, theirs] = [(); 2].map(|()| TestCluster::with_stream(1, 1));
    [&ours, &theirs].iter().for_each(|cluster| cluster.save_numbers(0..10));
    let place = Checkpoint { stream_created_at: None, ..theirs.place_at_end("s") };
    let resume = |place: &Checkpoint| format!("consume s --json --until-end --checkpoint {place}");
    theirs.tidelog(&resume(&place)).succeeds();
    ours.tidelog(&resume(&place)).fails(1, "checkpoint");
    ours.tidelog(&resume(&Checkpoint { stream: StreamId(1), ..place })).fails(1, "checkpoint");
}

#[test]
fn a_batch_for_another_clusters_stream_is_not_stored() {
    let [ours, theirs] = [(); 2].map(|()| TestCluster::with_stream(1, 1));
    expect_only_ours_stored(&ours, &[("theirs", theirs.place_at_end("s").stream), ("old", StreamId(1))]);
}

#[test]
fn a_partition_refuses_a_write_and_a_read_that_name_another_stream() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.tidelog("stream create other --replicas 1").succeeds();
    let [own, other] = ["s", "other"].map(|name| cluster.place_at_end(name).stream);
    expect_only_ours_stored(&cluster, &[("astray", other)]);

    let first_answer = |stream| {
        let (id, partition) = (SubscriptionId(1).naming(stream), PartitionId(1));
        let subscription = Subscription {
            id,
            partition,
            range: HashRange::ALL,
            from: 0,
            credit: 1 << 20,
            anchor: Default::default(),
            sieve: None,
        };
        let mut bytes = Vec::new();
        frame::write(&Greeting::from(Role::Client), &mut bytes);
        frame::write(&ClientFrame::Subscribe(subscription), &mut bytes);
        let mut connection = TcpStream::connect(&cluster.nodes()[0].listen).unwrap();
        connection.write_all(&bytes).unwrap();
        let mut received = Vec::new();
        BufReader::new(connection).bytes().map_while(Result::ok).find_map(|byte| {
            received.push(byte);
            codec::decode::<NodeFrame>(frame::take(&mut &received[..], usize::MAX).unwrap()?).ok()
        })
    };
    assert!(matches!(first_answer(own), Some(NodeFrame::Push(_, Push::Page(_) | Push::Parcel(_)))));
    assert!(matches!(first_answer(other), Some(NodeFrame::Push(_, Push::Elsewhere))));
}

/// Sends the only partition of `s` a batch for each of the `others`, and then one for `s`.
fn expect_only_ours_stored(ours: &TestCluster, others: &[(&str, StreamId)]) {
    let mut bytes = Vec::new();
    frame::write(&Greeting::from(Role::Client), &mut bytes);
    let senders = others.iter().copied().chain([("ours", ours.place_at_end("s").stream)]);
    for (producer, (value, stream)) in (1..).map(ProducerId).zip(senders) {
        let mut records = Vec::new();
        Record::new(HashFunction::Xxh3.hash(b"van"), b"van", value.as_bytes()).encode_into(&mut records);
        let batch = Batch {
            tag: Tag::default(),
            producer,
            partition: PartitionId(1),
            stream,
            epoch: 0,
            first_seq: 0,
            unsettled: 0,
            numbering: tidelog_protocol::wire::BatchNumbering::FRESH,
            records: &records,
            shapes: &[],
        };
        frame::write(&ClientFrame::Produce([batch].into_iter().collect()), &mut bytes);
    }
    let mut connection = TcpStream::connect(&ours.nodes()[0].listen).unwrap();
    connection.write_all(&bytes).unwrap();
    let read = || Some(ours.tidelog("consume s --until-end").succeeds()).filter(|it| it.contains("ours"));
    assert_eq!(eventually("the last is stored", read), "van\tours");
}
