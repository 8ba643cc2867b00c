//! The same for a cluster with security off, where no gate screens a frame before the node sees it.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::TcpStream;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tidelog_protocol::wire::{
    Batch, Caution, ClientFrame, Greeting, Look, Role, SlotAppend, SlotCall, SlotHeader, Tag,
};
use tidelog_protocol::{
    HashFunction, KeyHash, PartitionId, Partitioner, ProducerId, Random, Record, Slots, StreamId, codec,
    frame,
};

use crate::support::TestCluster;

const FRAMES_OF_A_KIND: usize = 100;
const EDGES: [u64; 9] = [0, 0, 0, 1, 2, u32::MAX as u64, i64::MAX as u64, u64::MAX - 1, u64::MAX];

/// Strings the protocol's likeliest and worst values together, and keeps what happens to decode. That
/// finds every kind of frame without being told of any.
fn any_frames(stream: StreamId, random: &mut Random) -> Vec<ClientFrame> {
    let mut words: Vec<_> = EDGES.iter().map(codec::encode).collect();
    words.extend([
        vec![0],
        vec![1],
        vec![1],
        codec::encode(&stream),
        codec::encode(&stream),
        codec::encode("s"),
        codec::encode("s"),
        vec![0; 8],
        vec![0xff; 8],
    ]);
    let mut by_kind = BTreeMap::<Vec<String>, Vec<ClientFrame>>::new();
    for _ in 0..400_000 {
        let mut bytes = vec![*[1, 1, 1, 1, 2, 3, 4].choose(random).unwrap(), random.random_range(0..4)];
        bytes.extend(
            [12, 6, 3, 9]
                .map(|variants| random.random_range(0..variants))
                .iter()
                .take(random.random_range(0..5)),
        );
        (0..24).for_each(|_| bytes.extend(words.choose(random).unwrap()));
        if let Ok(frame) = codec::take(&mut &bytes[..]) {
            by_kind.entry(kind_of(&frame)).or_default().push(frame);
        }
    }
    // With its stream gone, the other frames would get nowhere.
    by_kind.retain(|kind, _| !kind.contains(&"DeleteStream".into()));
    by_kind.into_values().flat_map(|frames| frames.into_iter().take(FRAMES_OF_A_KIND)).collect()
}

/// The names of its first few variants and types.
fn kind_of(frame: &ClientFrame) -> Vec<String> {
    let text = format!("{frame:?}");
    let names = text.split(|c: char| !c.is_alphabetic()).filter(|word| word.starts_with(char::is_uppercase));
    names.take(7).map(String::from).collect()
}

fn any_batch(stream: StreamId, function: HashFunction, random: &mut Random) -> ClientFrame {
    let edge = |random: &mut Random| *EDGES.choose(random).unwrap();
    let mut records = Vec::new();
    for _ in 0..random.random_range(0..4) {
        let key = [random.random_range(0..50)];
        let hash = if random.random_bool(0.9) { function.hash(&key) } else { KeyHash(edge(random)) };
        let key_seq = random.random_bool(0.5).then(|| edge(random));
        let (explicit_hash, filler) = (random.random_bool(0.1), random.random_bool(0.1));
        let may_be_stored = random.random_bool(0.1);
        let slot_offset = random.random_bool(0.05).then(|| edge(random));
        Record {
            key_seq,
            explicit_hash,
            filler,
            may_be_stored,
            slot_offset,
            ..Record::new(hash, &key, b"v")
        }
        .encode_into(&mut records);
    }
    records.truncate(records.len().saturating_sub(random.random_bool(0.05).into()));
    let (partition, producer) =
        (PartitionId(random.random_range(0..9)), ProducerId(random.random_range(0..30)));
    let batch = Batch {
        tag: Tag(edge(random) as u32, edge(random) as u32),
        producer,
        stream: if random.random_bool(0.9) { stream } else { StreamId(edge(random)) },
        partition,
        epoch: edge(random),
        first_seq: edge(random),
        unsettled: edge(random) as u32,
        numbering: match (random.random(), random.random_bool(0.2)) {
            (_, true) => slot_header(random, edge).into(),
            (true, _) => tidelog_protocol::wire::BatchNumbering::FRESH,
            (false, _) => tidelog_protocol::wire::BatchNumbering::NATIVE,
        },
        records: &records,
        shapes: &[],
    };
    ClientFrame::Produce([batch].into_iter().collect())
}

fn slot_header(random: &mut Random, edge: fn(&mut Random) -> u64) -> SlotHeader {
    let call = match random.random_range(0..12) {
        0 => SlotCall::NoteEnd(edge(random)),
        1 => SlotCall::Revoke(edge(random)),
        2 => SlotCall::Look(edge(random), Look::Begin(edge(random))),
        _ => {
            let caution = Caution { connection: edge(random) as u32, ..Caution::default() };
            return SlotAppend { producer_epoch: edge(random) as u16, caution, ..SlotAppend::default() }
                .into();
        }
    };
    SlotHeader::of_call(edge(random) as u32, call)
}

#[test]
fn no_frame_that_decodes_can_bring_a_node_down() {
    bombard("", HashFunction::Xxh3);
}

#[test]
fn nor_can_one_for_a_topic() {
    bombard("--slots 4", HashFunction::Slots(Slots::new(4, Partitioner::Murmur2).unwrap()));
}

fn bombard(flags: &str, function: HashFunction) {
    let mut cluster = TestCluster::running(3);
    cluster.tidelog(&format!("stream create s --partitions 2 {flags}")).succeeds();
    cluster.tidelog("produce s").input("a 1\nb 2\nc 3\nd 4\n").succeeds();
    cluster.reshard("split s 1");
    let mut random = Random::seed_from_u64(1);
    let stream = cluster.place_at_end("s").stream;
    let mut frames = any_frames(stream, &mut random);
    frames.extend((0..3000).map(|_| any_batch(stream, function, &mut random)));
    frames.shuffle(&mut random);

    let mut connections = Vec::new();
    for (frames, node) in frames.chunks(50).zip(cluster.nodes().iter().cycle()) {
        let mut bytes = Vec::new();
        frame::write(&Greeting::from(Role::Client), &mut bytes);
        frames.iter().for_each(|message| frame::write(message, &mut bytes));
        let mut connection = TcpStream::connect(&node.listen).unwrap();
        connection.write_all(&bytes).unwrap();
        connections.push(connection);
        std::thread::sleep(std::time::Duration::from_millis(5));
    }

    cluster.tidelog("stream create after").succeeds();
    cluster.tidelog("produce after").input("still here\n").succeeds();
    cluster.tidelog("consume s --json --until-end").succeeds();
    cluster.expect_healthy();
    assert!((0..3).all(|node| cluster.pid(node).is_some()));
}
