use std::collections::BTreeMap;

use tidelog_block::pack_records;
use tidelog_protocol::wire::Skip;
use tidelog_protocol::{KeyHash, Record, codec};

use super::*;

fn save(table: &mut KeyTable, second: u64, key: &str, key_seq: u64) {
    let record = Record { key_seq: Some(key_seq), ..Record::new(KeyHash(0), key.as_bytes(), b"") };
    table.add(&Block::parse(pack_records(0, Timestamp(second * 1000), None, [record])).unwrap());
}

#[test]
fn only_the_next_number_is_admitted() {
    let span = Some(Span::from(5..=7));
    assert_eq!(Span::admit(span, 8), Ok(Span::from(5..=8)));
    assert_eq!(Span::admit(span, 5), Err(Skip::AlreadySaved));
    assert_eq!(Span::admit(span, 4), Err(Skip::OutOfSequence { expected: 8 }));
    assert_eq!(Span::admit(span, 9), Err(Skip::OutOfSequence { expected: 8 }));
}

#[test]
fn after_a_loss_a_key_jumps_once_and_the_gap_is_not_called_saved() {
    let mut table = KeyTable::default();
    save(&mut table, 0, "van-7", 5);
    let (mut heir, mut row) = (KeyTable::default(), Vec::new());
    table.row_at(0).unwrap().after_a_loss().write(&mut row);
    heir.inherit(&row);
    assert_eq!(Span::admit(heir.get(b"van-7"), 5), Err(Skip::AlreadySaved));
    save(&mut heir, 0, "van-7", 9);
    let admit = |key_seq| Span::admit(heir.get(b"van-7"), key_seq).map(drop);
    assert_eq!([admit(7), admit(9), admit(10)], [Err(Skip::MayBeForgotten), Err(Skip::AlreadySaved), Ok(())]);
    assert_eq!(admit(11), Err(Skip::OutOfSequence { expected: 10 }));
}

/// Its one key has had the numbers 2, 4 and 6, each by a jump.
fn after_jumps() -> KeyTable {
    let mut table = KeyTable::default();
    [2, 4, 6]
        .into_iter()
        .for_each(|key_seq| table.rewrite(table.index.hash(b"van"), b"van", (key_seq, true)));
    table
}

fn numbers_had(table: &KeyTable) -> Vec<u64> {
    (0..9).filter(|it| table.has_had(b"van", *it)).collect()
}

#[test]
fn a_number_is_known_to_be_saved_after_its_key_has_jumped_but_not_after_a_gap() {
    let mut table = after_jumps();
    assert_eq!(numbers_had(&table), [2, 4, 6]);
    table.note_gap(|_| true);
    assert!(!table.has_had(b"van", 2) && !table.has_had(b"van", 4), "their records may be lost");
}

#[test]
#[should_panic(expected = "a producer that has lost their acks is told `unknown`")]
fn known_issue_a_child_knows_the_numbers_that_a_key_had_before_it_jumped() {
    let mut child = KeyTable::default();
    child.inherit(&after_jumps().encoded());
    assert!(child.has_had(b"van", 6));
    assert_eq!(numbers_had(&child), [2, 4, 6], "a producer that has lost their acks is told `unknown`");
}

#[test]
fn an_older_copy_of_a_row_changes_nothing() {
    let mut table = KeyTable::default();
    save(&mut table, 10, "van-7", 5);
    let older = table.encoded();
    save(&mut table, 3, "van-7", 6);
    table.inherit(&older);
    let restored: KeyTable = codec::decode(&codec::encode(&table)).unwrap();
    assert_eq!(restored.get(b"van-7"), Some(Span::from(5..=6)));
}

#[test]
fn an_expired_key_starts_afresh() {
    let mut table = KeyTable::default();
    save(&mut table, 10, "van-7", 100);
    table.sweep(Timestamp(10_000), Timestamp(0));
    save(&mut table, 20, "van-8", 1);
    table.sweep(Timestamp(20_000), Timestamp(15_000));
    save(&mut table, 21, "van-7", 3);
    assert_eq!(table.get(b"van-7"), Some(Span::from(3..=3)));
    assert_eq!(table.get(b"van-8"), Some(Span::from(1..=1)));
}

#[test]
fn keys_expire_and_the_others_keep_their_numbers() {
    for stays in [|n| n > 0, |n| n % 2 == 0, |n| n / 100 % 3 == 1, |n| n < 4990, |n: u64| n == 2500] {
        let (mut table, key) = (KeyTable::default(), |n| format!("{n:0>width$}", width = n as usize % 1000));
        (0..5000).for_each(|n| save(&mut table, 0, &key(n), n));
        table.sweep(Timestamp(10_000), Timestamp(0));
        (0..5000).filter(|n| stays(*n)).for_each(|n| save(&mut table, 0, &key(n), n + 1));
        table.sweep(Timestamp(20_000), Timestamp(15_000));
        for n in 0..5000 {
            assert_eq!(table.get(key(n).as_bytes()), stays(n).then(|| Span::from(n..=n + 1)));
        }
        assert_eq!(table.rows().count(), table.len());
        assert!(table.memory_bytes() <= table.encoded().len() + 24 * table.len() + 200);
    }
}

#[test]
fn a_row_that_is_inherited_undated_counts_from_the_childs_first_sweep() {
    let (mut parent, mut child) = (KeyTable::default(), KeyTable::default());
    save(&mut parent, 10, "van-7", 1);
    child.inherit(&parent.encoded());
    child.sweep(Timestamp(90_000), Timestamp(80_000));
    child.sweep(Timestamp(100_000), Timestamp(90_000));
    assert!(child.get(b"van-7").is_some());
    child.sweep(Timestamp(101_000), Timestamp(91_000));
    assert!(child.get(b"van-7").is_none());
}

#[test]
fn a_replica_that_restarts_stamps_rows_as_the_others_do() {
    let mut table = KeyTable::default();
    save(&mut table, 10, "van-7", 1);
    table.sweep(Timestamp(10_000), Timestamp(0));
    table.sweep(Timestamp(60_000), Timestamp(50_000));
    let mut restarted: KeyTable = codec::decode(&codec::encode(&table)).unwrap();
    // The next leader's clock is behind.
    save(&mut table, 20, "van-8", 1);
    save(&mut restarted, 20, "van-8", 1);
    assert_eq!(restarted.encoded(), table.encoded());
}

fn row(key: &[u8], last: u64, second: u32) -> Vec<u8> {
    let mut bytes = Vec::new();
    Row::new(key, (last / 2, last), second, 0).write(&mut bytes);
    bytes
}

#[test]
fn a_key_costs_its_length_and_20_bytes_at_every_size() {
    let mut table = KeyTable::default();
    for count in 1..=500_000 {
        table.inherit(&row(
            format!("van-{count:012}").as_bytes(),
            4_000_000_000,
            1_800_000_000 + count % 100,
        ));
        assert!(count < 20_000 || table.memory_bytes() <= (16 + 20) * count as usize, "at {count} keys");
    }
}

/// Numbers outgrow 32 bits, and dates outnumber their codes.
#[test]
fn rows_that_widen_keep_their_numbers_through_a_snapshot_a_copy_and_a_sweep() {
    let (mut table, mut model) = (KeyTable::default(), BTreeMap::new());
    let (mut child, mut base) = (KeyTable::default(), 0);
    for step in 0..100_000_u32 {
        if step == 30_000 {
            table.note_changes(true);
            base = table.end();
        }
        let van = step.wrapping_mul(0x9e37_79b9) % 9000;
        let key = format!("{van:0>width$}", width = if van % 100 == 0 { 1024 } else { 0 }).into_bytes();
        let bytes = row(&key, u64::from(step) << (van % 3 * 8), step);
        table.inherit(&bytes);
        model.insert(key, bytes);
    }
    let changed = table.changes().iter().map(|place| table.row_at(*place));
    for row in table.rows_in(0..base).map(|(row, _)| row).chain(changed).flatten() {
        let mut bytes = Vec::new();
        row.write(&mut bytes);
        child.inherit(&bytes);
    }
    let restore = || codec::decode::<KeyTable>(&codec::encode(&table)).unwrap();
    let mut swept = restore();
    swept.sweep(Timestamp(0), Timestamp(0));
    for table in [restore(), swept, child, table] {
        assert!(model.iter().all(|(key, row)| table.get(key) == Some(Row::parse(row).unwrap().span)));
        assert_eq!((table.len(), table.encoded_bytes()), (model.len(), model.values().map(Vec::len).sum()));
        let encoded = table.into_encoded();
        let rows = rows(&encoded).map(|it| (it.key.to_vec(), row(it.key, it.span.last, it.saved_in_second)));
        assert!(BTreeMap::from_iter(rows) == model);
    }
}

#[test]
fn a_copy_in_pieces_ends_where_the_table_did_though_it_has_grown() {
    for count in 600..800 {
        let (mut table, mut base) = (KeyTable::default(), 0);
        for van in 0..count + 2 {
            base = if van == count { table.end() } else { base };
            table.inherit(&row(format!("van-{van:08}").as_bytes(), 1, 0));
        }
        let (mut reached, mut sent) = (0, 0);
        while let Some((_, length)) = table.rows_in(reached..base).next() {
            (reached, sent) = (reached + length, sent + 1);
        }
        assert_eq!((reached, sent), (base, count));
    }
}

#[test]
fn an_older_releases_snapshot_is_read() {
    let rows = Bytes::from([row(b"van-7", 10, 5), row(b"van-8", u64::MAX, 6)].concat());
    let (table, after): (KeyTable, u8) = codec::decode(&codec::encode(&(9_u32, &rows, 77_u8))).unwrap();
    assert_eq!((table.clock, after, table.into_encoded()), (9, 77, rows));
}

#[test]
fn a_row_that_has_moved_keeps_its_place_in_the_sealed_file() {
    let (mut table, rows) = (KeyTable::default(), [row(b"van-7", 1 << 32, 0), row(b"van-8", 1, 0)].concat());
    table.inherit(&[row(b"van-7", 1, 0), row(b"van-8", 1, 0)].concat());
    table.inherit(&rows);
    assert_eq!(table.into_encoded(), rows);
}

#[test]
fn a_row_is_advanced_in_place_only_by_its_own_keys_next_number() {
    let mut table = KeyTable::default();
    save(&mut table, 0, "van-7", 5);
    save(&mut table, 0, "van-8", u32::MAX.into());
    // The index may give the row of another key whose hash is alike.
    for (key, key_seq, second) in [("van-9", 6, 0), ("van-", 6, 0), ("van-7", 7, 0), ("van-7", 6, 1)] {
        assert!(!table.pages.advance(0, (key.as_bytes(), key_seq), second));
    }
    assert!(table.pages.advance(0, (b"van-7", 6), 0));
    save(&mut table, 0, "van-8", 1 << 32);
    assert_eq!(table.get(b"van-7"), Some(Span::from(5..=6)));
    assert_eq!(table.get(b"van-8"), Some(Span::from(u32::MAX.into()..=1 << 32)));
}
