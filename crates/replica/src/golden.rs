//! A partition's log and snapshot.

use tidelog_golden::Formats;
use tidelog_protocol::{Block, BlockWriter, KeyHash, Record, Timestamp, Versions};

use crate::keys::KeyTable;
use crate::state::{Command, State};

#[test]
fn golden_formats() {
    let (mut keys, mut block) = (KeyTable::default(), BlockWriter::new(0, 0));
    for key_seq in [300, 301] {
        let mut record = Vec::new();
        Record { key_seq: Some(key_seq), ..Record::new(KeyHash(7), b"van", b"") }.encode_into(&mut record);
        block.push(&record);
    }
    keys.add(&Block::parse(&block.finish(Timestamp(5000))).unwrap());
    Formats::default()
        .layout::<Command>("an entry")
        .layout::<State>("a snapshot")
        .layout::<crate::slots::Checks>("the end of a row that has its slot's top bit set")
        .bytes("a key table's row", keys.encoded())
        .check("partitions", Versions::OF_THIS_BUILD.newest.0);
}
