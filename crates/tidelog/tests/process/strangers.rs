//! What a client of release 0.2 has from one cluster is brought to another.

use std::io::Write;
use std::net::TcpStream;

use tidelog_protocol::wire::{Batch, ClientFrame, Greeting, Role, Tag};
use tidelog_protocol::{Checkpoint, HashFunction, PartitionId, ProducerId, Record, StreamId, frame};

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
    let mut bytes = Vec::new();
    frame::write(&Greeting::from(Role::Client), &mut bytes);
    let senders = [
        ("theirs", theirs.place_at_end("s").stream),
        ("old", StreamId(1)),
        ("ours", ours.place_at_end("s").stream),
    ];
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
            fresh: true,
            for_slot: false,
            follows_gaps: false,
            records: &records,
        };
        frame::write(&ClientFrame::Produce([batch].into_iter().collect()), &mut bytes);
    }
    let mut connection = TcpStream::connect(&ours.nodes()[0].listen).unwrap();
    connection.write_all(&bytes).unwrap();
    let read = || Some(ours.tidelog("consume s --until-end").succeeds()).filter(|it| it.contains("ours"));
    assert_eq!(eventually("the last is stored", read), "van\tours");
}
