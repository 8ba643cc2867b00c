//! A partition's log and snapshot.

use tidelog_block::Block;
use tidelog_golden::Formats;
use tidelog_protocol::{BlockWriter, Ending, KeyHash, PartitionId, Record, Timestamp, Versions, codec};

use crate::keys::{Handover, KeyTable, Span};
use crate::piece::Piece;
use crate::receipts;
use crate::state::{Command, State};

/// As older releases wrote a table with every form of row. It is only read.
const OLD_TABLE: &[u8] =
    b"\x05\x01\x01\x02\x05\x06\x01\x37\x03\x00\x2c\x01\x00\x00\x2d\x01\x00\x00\x01\x00\x76\
    \x61\x6e\x03\x88\x1e\x00\x00\x00\x01\x00\x00\x00\x02\x00\x62\x75\x73\x03\x90\x01\x00\
    \x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x06\x00\x00\x00\x62\x75\x73";

/// A row with a date, and one that has made its bucket wide.
fn with_every_form(keys: &KeyTable) -> KeyTable {
    let mut table = KeyTable::default();
    table.inherit(&keys.encoded());
    table.sweep(Timestamp(5000), Timestamp(0));
    [1, 1 << 32].into_iter().for_each(|last| table.replace(b"bus", Span::from(1..=last), 6));
    table
}

#[test]
fn golden_formats() {
    let (mut keys, mut block) = (KeyTable::default(), BlockWriter::new(0, 0));
    for key_seq in [300, 301] {
        let mut record = Vec::new();
        Record { key_seq: Some(key_seq), ..Record::new(KeyHash(7), b"van", b"") }.encode_into(&mut record);
        block.push(&record);
    }
    let (block, mut digested) = (Block::parse(block.finish(Timestamp(5000))).unwrap(), KeyTable::default());
    keys.add(&block, None);
    digested.add(&block, Some(&Default::default()));
    let old_table: KeyTable = codec::decode(OLD_TABLE).unwrap();
    assert_eq!(old_table.into_encoded(), with_every_form(&keys).into_encoded());
    let mut receipt = Vec::new();
    receipts::Row { receipt: 1, check: 2, partition: PartitionId(3), offset: 300 }.write(&mut receipt);
    Formats::default()
        .layout::<Command>("an entry")
        .layout::<State>("a snapshot")
        .bytes(
            "an ending with kept readings",
            &codec::encode(&Ending { kept_tail: 2, ..Ending::empty_at(9) }),
        )
        .layout::<receipts::Calls>("what follows a note of calls among receipts")
        .layout::<crate::slots::Checks>("the end of a row that has its slot's top bit set")
        .layout::<crate::slots::Proofs>("the end of a row that has its slot's second bit set")
        .layout::<crate::slots::SlotSafeguards>("the end of a slot that has its next offset's top bit set")
        .layout::<crate::slots::Ledger>("what follows that, if its second bit is set too")
        .layout::<crate::slots::Shedding>("the end of a ledger that has its version's top bit set")
        .layout::<(Option<crate::slots::Voids>, Option<crate::slots::Postdates>)>(
            "what follows that and an optional ledger, if only its second bit is set",
        )
        .bytes("a key table's row", &keys.encoded())
        .bytes("a key table's row with a digest", &digested.encoded())
        .bytes("a key table in a snapshot", OLD_TABLE)
        .bytes("a key table with digests in a snapshot", &codec::encode(&with_every_form(&digested)))
        .bytes(
            "a piece's buckets",
            &Handover::begin(&digested, tidelog_protocol::HashRange::ALL).piece(0, 100, &digested).encoded,
        )
        .bytes("a piece's rows with a receipt", &Piece::rows_with(&receipt, keys.encoded()))
        .bytes("a slot's packed row", &crate::slots::sample_of_a_packed_row())
        .check("partitions", Versions::OF_THIS_BUILD.newest.0);
}
