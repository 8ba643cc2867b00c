//! The files in a folder, and a partition's object.

use std::sync::Arc;

use bytes::Bytes;
use tidelog_golden::Formats;
use tidelog_protocol::{
    BlockWriter, Digest, Ending, HashRange, KeyHash, LogPosition, NodeId, Partition, PartitionId, ProducerId,
    Record, StreamId, Timestamp, Version, Versions,
};

use crate::location::Location;
use crate::sectors;
use crate::segment::{self, Appending, Closing, Footer, Index, ProducerCounts, Row, SegmentFile, Stub};
use crate::wal::{Batch, Manifest, WalFile};
use crate::{Disk, Entry, Export, FileName, MemoryDisk, Options};

const ID: PartitionId = PartitionId(3);

/// The first has no records, and the others have so many that they fill more than one bucket.
fn entry(index: u64) -> Entry {
    let mut block = BlockWriter::new(index.saturating_sub(2) * 4, 0);
    for number in 0..4u64 {
        let (hash, mut record) =
            (KeyHash((number * 7 + index).wrapping_mul(0x9e37_79b9_7f4a_7c15)), Vec::new());
        Record::new(hash, b"van", b"a reading").encode_into(&mut record);
        block.push(&record);
    }
    let block = if index == 1 { Bytes::new() } else { block.finish(Timestamp(1000 + index)) };
    Entry { index, term: 2, command: Bytes::from_static(b"command"), block }
}

fn seal(disk: &Arc<dyn Disk>) -> Footer {
    let (position, last_saved_at) = (LogPosition { term: 2, index: 4 }, Timestamp(1004));
    let ending = Ending { offset: 12, position, digest: Digest(5), bytes: 6, last_saved_at, kept_tail: 0 };
    let (parents, (children, replicas)) = (vec![PartitionId(1)], Default::default());
    let (stream, range) = (StreamId(7), HashRange::ALL);
    let partition =
        Partition { id: ID, stream, range, parents, children, replicas, start: 0, ending: Some(ending) };
    let appending = Appending {
        file: SegmentFile::open(disk, ID),
        previous: None,
        chunks: vec![(1..4).map(entry).collect(), vec![entry(4)]],
        locations: vec![None, None],
        synced_bytes: 0,
        options: Options::default(),
        version: Version::FIRST,
        stretches: crate::stretches::Stretches::new(0),
    };
    let closing = Closing::new(partition, ending, || (vec![(ProducerId(8), 9)], Bytes::from_static(b"keys")));
    segment::seal(&appending, &mut Default::default(), closing).unwrap()
}

#[test]
fn golden_formats() {
    let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
    let read = |name| disk.read(name, 0, usize::MAX).unwrap();
    let (footer, file) = (seal(&disk), SegmentFile::sealed(&disk, ID));
    let object = |version| {
        Vec::from_iter(
            Export::of_file(file.clone(), Default::default(), 1 << 20, version)
                .unwrap()
                .flat_map(Result::unwrap),
        )
    };
    let location = Location { address: 5 << 32 | 600, bytes: 70 };
    let stub = || Stub::new(&footer.chunks[1], footer.chunks.first(), vec![location]);

    let packed = tidelog_block::pack_records(
        12,
        Timestamp(1005),
        None,
        [Record::new(KeyHash(1), b"van", b"a reading")],
    );
    let (entries, mut chunk) =
        ([Entry { block: packed, ..entry(5) }, Entry { index: 6, ..entry(1) }], Vec::new());
    let listed = crate::region::Chunk::encode(&file, footer.chunks.last(), &entries, 16, &mut chunk);

    let files = Vec::from_iter(WalFile::new(FileName::Wal(2), 4096, 3));
    Manifest { version: Version::FIRST, revision: 4, node: NodeId(5), files, next_shared: 6 }
        .save(&*disk)
        .unwrap();
    let write = sectors::spread(7, b"payload");

    // Replicas can repair each other's files only if they cut them alike.
    let Options { chunk_bytes, chunk_entries, large_entry_bytes, .. } = Options::default();
    let names = [
        FileName::Manifest(0),
        FileName::Wal(1),
        FileName::Shared(1),
        FileName::Segment(ID),
        FileName::Sealed(ID),
        FileName::Snapshot(1),
    ];
    Formats::default()
        .layout::<Manifest>("a manifest")
        .layout::<Batch>("a write's payload")
        .layout::<Index>("a chunk's index")
        .layout::<Row<'_>>("a line of a chunk's entry table")
        .layout::<ProducerCounts>("a piece of a producer table")
        .layout::<Footer>("a footer")
        .layout::<crate::object::PackedIndex>("the index of an object's chunk")
        .layout::<crate::object::TopicTable>("a topic's table in an object's chunk")
        .layout::<crate::object::Summary>("the summary of an object's chunk")
        .layout::<segment::Lent>("the entries that a replica lends")
        .bytes("a manifest's file", &read(FileName::Manifest(0)))
        .bytes("a write's sectors", &write)
        .bytes("a sealed file", &read(file.name))
        .layout::<crate::table::StoredRow>("a row of a chunk's table")
        .bytes("a chunk of packed blocks", &chunk)
        .bytes("a block of rows", &block_of_rows())
        .bytes("that chunk in a footer", &tidelog_protocol::codec::encode(&listed))
        .bytes("a stub", &stub().encode(&file).unwrap())
        .bytes("a stub with contents", &stub().with_contents(&[entry(4)]).encode(&file).unwrap())
        .bytes("an object", &object(Version::FIRST))
        .bytes("an object with ties and keys", &object(Version::SAFEGUARDS))
        .text("the limits of a chunk", format_args!("{:?}", [chunk_bytes, chunk_entries, large_entry_bytes]))
        .text("the names of files", names.map(|name| name.to_string()).join(" "))
        .check("disk", Versions::OF_THIS_BUILD.newest.0);
}

/// Of two values with one shape, which is some text and an integer. It is too small to be compressed.
fn block_of_rows() -> Bytes {
    let shape = tidelog_protocol::Shape::parse(b"\x27the van is parked in the depot, in bay \x20").unwrap();
    let mut draft = tidelog_block::Draft::new(12, Timestamp(1005), None);
    for (offset, key_seq) in [(12, None), (13, Some(7))] {
        let record = Record {
            key_seq,
            ..Record::new(KeyHash(1), b"van", b"the van is parked in the depot, in bay 0")
        };
        let record = record.with_value(tidelog_protocol::Value::cut_from(&record, &shape, &[1]).unwrap());
        draft.push(&tidelog_protocol::SavedOf { offset, saved_at: Timestamp(1005), record }).unwrap();
    }
    let block = tidelog_block::Packer::default().block(draft, &mut Default::default());
    assert!(block.records().unwrap().iter().all(|it| it.record.value.ends_with(b"bay 0")));
    assert!(block.header().unwrap().frames[0].codec.has_rows());
    block.bytes().clone()
}
