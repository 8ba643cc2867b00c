//! What clients and nodes say to each other, and the records and checkpoints that they keep.

use tidelog_golden::Formats;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{
    AckStatus, Batch, ClientFrame, Greeting, GroupKey, Lease, NodeFrame, Role, SlotAppend, SlotHeader, Tag,
    WriteAcks, Writes,
};
use tidelog_protocol::{
    BlockWriter, Checkpoint, Digest, HashFunction, HashRange, HeaderBuf, KeyHash, PageWriter, PartitionId,
    Partitioner, ProducerId, Record, Slots, StreamId, Timestamp, Versions, codec, frame,
};

fn framed(message: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::write(message, &mut bytes);
    bytes
}

fn encoded(record: Record<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    record.encode_into(&mut bytes);
    bytes
}

#[test]
fn golden_formats_of_clients() {
    let record = encoded(Record::new(KeyHash(0x0102_0304_0506_0708), b"van", b"reading"));
    let mut page = PageWriter::new(300, 0);
    for (offset, time) in [(301, 1000), (302, 1000), (600, 900)] {
        page.push(offset, Timestamp(time), &record);
    }

    let batch = Batch {
        tag: Tag(1, 2),
        producer: ProducerId(3),
        stream: StreamId(4),
        partition: PartitionId(5),
        epoch: 6,
        first_seq: 300,
        unsettled: 7,
        numbering: tidelog_protocol::wire::BatchNumbering::FRESH,
        records: &record,
        shapes: &[],
    };
    let leased = |lease| Batch {
        numbering: tidelog_protocol::wire::BatchNumbering::Native { fresh: true, lease },
        ..batch
    };
    let writes = |batch| Writes::one(ConnId(9), &batch);
    let acks = |status| codec::encode(&WriteAcks::all(&writes(batch), &status));
    let saved = AckStatus::Committed { first_seq: 300, next_seq: 302, first_offset: 8, skipped: Vec::new() };
    Formats::default()
        .layout::<ClientFrame>("a frame from a client")
        .layout::<NodeFrame>("a frame to a client")
        .layout::<AckStatus>("an ack's status")
        .layout::<SlotHeader>("the header of a batch for a slot")
        .bytes("a greeting, framed", &framed(&Greeting::from(Role::Client)))
        .bytes("a page", &page.finish(700).bytes)
        .bytes("a batch, after its connection", &writes(batch).encoded)
        .bytes("a batch that wants a lease", &writes(leased(Lease::Wanted)).encoded)
        .bytes("a batch with a lease", &writes(leased(Lease::Until { term: 2, micros: 900 })).encoded)
        .bytes(
            "a batch for a slot",
            &writes(Batch { numbering: SlotAppend::default().into(), ..batch }).encoded,
        )
        .bytes("an ack that saves", &acks(saved))
        .bytes("any other ack", &acks(AckStatus::Busy))
        .check_wire("clients", Versions::OF_THIS_BUILD.newest.0);
}

/// Every build reads a greeting, if only to refuse it, and applications keep checkpoints.
#[test]
fn golden_formats_that_outlive_a_protocol() {
    Formats::default()
        .layout::<Role>("a greeting's role")
        .bytes("a goodbye, framed", &framed(&NodeFrame::Goodbye("why".into())))
        .bytes("a denial, framed", &framed(&NodeFrame::Denied("why".into())))
        .text("a checkpoint with a trail", {
            let mut place = Checkpoint {
                stream_created_at: Some(Timestamp(1_800_000_000_000)),
                taken_in: Some(tidelog_protocol::ClusterId(9).into()),
                ..Checkpoint::origin(StreamId(7), HashRange::ALL)
            };
            place.next.set(HashRange::ALL, 1005);
            place.trail.note_gap(HashRange::ALL, 10..1000);
            place.trail.note_anchor(HashRange::ALL, tidelog_protocol::Anchor::new(1003, Timestamp(77)));
            place
        })
        .check("lasting", Versions::OF_THIS_BUILD.newest.0);
}

#[test]
fn golden_formats_of_records() {
    let (plain, mut headers) =
        (Record::new(KeyHash(0x0102_0304_0506_0708), b"van", b"reading"), HeaderBuf::default());
    headers.push(b"unit", Some(b"km"));
    headers.push(b"null", None);
    let records = [
        ("that is plain", plain),
        ("with a key_seq", Record { key_seq: Some(300), ..plain }),
        ("whose key_seq jumps", Record { key_seq: Some(300), jumps: true, ..plain }),
        ("with an explicit hash", Record { explicit_hash: true, ..plain }),
        ("that is a filler", Record::FILLER),
        ("that may be stored", Record { may_be_stored: true, ..plain }),
        ("with a null key", Record { null_key: true, key: b"", ..plain }),
        ("with a null value", Record { null_value: true, value: b"", ..plain }),
        ("with a time", Record { created_at: Some(Timestamp(1000)), ..plain }),
        ("with headers", Record { headers: headers.as_headers(), ..plain }),
        (
            "with all",
            Record { key_seq: Some(1), headers: headers.as_headers(), slot_offset: Some(300), ..plain },
        ),
    ];
    let record = encoded(plain);
    let mut block = BlockWriter::new(300, 0);
    block.push(&record);
    block.push_stamped(&record, 5);
    let block = block.finish(Timestamp(1000));
    let topic = |partitioner| HashFunction::Slots(Slots::new(12, partitioner).unwrap());
    let hashes =
        [HashFunction::Xxh3, HashFunction::Md5, topic(Partitioner::Murmur2), topic(Partitioner::Crc32)];

    let formats = records
        .into_iter()
        .fold(Formats::default(), |all, (name, it)| all.bytes(&format!("a record {name}"), &encoded(it)));
    hashes
        .into_iter()
        .fold(formats, |all, hash| all.text(&format!("a key's hash by {hash:?}"), hash.hash(b"van-1")))
        .bytes("a block", &block)
        .text("a block's digest", Digest::default().then(&block).0)
        .text("a group's shard", GroupKey { stream: StreamId(1), name: "billing".into() }.shard(u32::MAX))
        .check("records", Versions::OF_THIS_BUILD.newest.0);
}
