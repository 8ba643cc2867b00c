use std::collections::BTreeMap;

use tidelog_block::pack_records;
use tidelog_protocol::thresholds::Thresholds;
use tidelog_protocol::{HashRange, Numbering, Record, codec};

use super::row::rows;
use super::*;

const READING: Record<'static> = Record::new(KeyHash(0), b"van-7", b"");

fn save(table: &mut KeyTable, second: u64, key: &str, key_seq: u64) {
    let record = Record {
        key_seq: Some(key_seq),
        ..Record::new(table.hash.hash(key.as_bytes()), key.as_bytes(), b"")
    };
    table.add(
        &Block::parse(pack_records(0, Timestamp(second * 1000), None, [record])).unwrap(),
        Some(&Default::default()),
    );
}

/// What a key has once `save` has been given these numbers.
fn saved(numbers: std::ops::RangeInclusive<u64>) -> Option<Span> {
    Some(Span { digest: Some(READING.value_digest()), ..Span::from(numbers) })
}

fn verdicts<const N: usize>(table: &KeyTable, numbers: [u64; N]) -> [Verdict; N] {
    numbers.map(|key_seq| Verdict::of(&READING, key_seq, table.get(READING.key), Terms::default()))
}

#[test]
fn a_key_precedes_a_loss_for_many_readings_and_a_gap_is_not_called_saved() {
    let mut table = KeyTable::default();
    save(&mut table, 0, "van-7", 5);
    let (mut heir, mut row) = (KeyTable::default(), Vec::new());
    table.rows().next().unwrap().after_a_loss().write(&mut row);
    heir.inherit(&row);
    assert_eq!(heir.get(b"van-7"), saved(5..=5).map(|it| Span { left_after_a_loss: u8::MAX, ..it }));
    save(&mut heir, 0, "van-7", 9);
    assert_eq!(heir.get(b"van-7"), saved(9..=9).map(|it| Span { left_after_a_loss: u8::MAX - 1, ..it }));
    assert_eq!(
        verdicts(&heir, [7, 9, 10, 11]),
        [Verdict::Passed, Verdict::Repeat, Verdict::Next, Verdict::Early]
    );
}

#[test]
fn no_number_is_called_delivered_once_its_history_is_given_up() {
    let mut table = KeyTable::default();
    (4..=6).for_each(|key_seq| save(&mut table, 0, "van-7", key_seq));
    table.note_gap(|_| true);
    assert_eq!(verdicts(&table, [5, 6, 7]), [Verdict::Passed, Verdict::Passed, Verdict::Next]);
}

#[test]
fn a_kept_reading_changes_no_row_and_an_older_releases_entry_leaves_no_digest() {
    let mut table = KeyTable::default();
    let block = |numbering, key_seq| {
        let record = Record { key_seq: Some(key_seq), numbering, ..READING };
        Block::parse(pack_records(0, Timestamp(0), None, [record])).unwrap()
    };
    table.add(&block(Numbering::PLAIN, 5), None);
    table.add(&block(Numbering::KEPT, 2), Some(&Default::default()));
    assert_eq!(table.get(b"van-7"), Some(Span::from(5..=5)));
    assert_eq!(verdicts(&table, [5]), [Verdict::Copy]);
    table.add(&block(Numbering::PLAIN, 6), Some(&Default::default()));
    assert_eq!(table.get(b"van-7"), saved(5..=6));
}

/// A dated narrow row that has jumped, one that has moved, and the wide one that it has become, which may jump.
#[test]
fn pages_without_digests_are_read_in_the_order_of_their_keys() {
    let narrow = |head: u16, first: u32, key: &[u8]| {
        [&head.to_le_bytes()[..], &first.to_le_bytes(), &[9, 0, 0, 0, 1, 0], key].concat()
    };
    let wide = [
        &0x5003_u16.to_le_bytes()[..],
        &1_u64.to_le_bytes(),
        &(1_u64 << 32).to_le_bytes(),
        &[6, 0, 0, 0],
        b"bus",
    ]
    .concat();
    let page = Bytes::from([narrow(0x0803, 30, b"bus"), narrow(0x2003, 7, b"van"), wide].concat());
    let table: KeyTable =
        codec::decode(&codec::encode(&(5_u32, Bytes::from_static(&[1]), vec![5_u32], vec![page]))).unwrap();
    let encoded = table.into_encoded();
    let found = Vec::from_iter(rows(&encoded).map(|it| (it.key, it.span, it.saved_in_second)));
    let bus = Span { left_after_a_loss: u8::MAX, ..Span::from(1..=1 << 32) };
    assert_eq!(found, [(&b"bus"[..], bus, 6), (b"van", Span::from(7..=9), 5)]);
}

#[test]
fn an_older_copy_of_a_row_changes_nothing() {
    let mut table = KeyTable::default();
    save(&mut table, 10, "van-7", 5);
    let older = table.encoded();
    save(&mut table, 3, "van-7", 6);
    table.inherit(&older);
    let restored: KeyTable = codec::decode(&codec::encode(&table)).unwrap();
    assert_eq!(restored.get(b"van-7"), saved(5..=6));
}

#[test]
fn an_expired_key_starts_afresh() {
    let mut table = KeyTable::default();
    save(&mut table, 10, "van-7", 100);
    table.sweep(Timestamp(10_000), Timestamp(0));
    save(&mut table, 20, "van-8", 1);
    table.sweep(Timestamp(20_000), Timestamp(15_000));
    save(&mut table, 21, "van-7", 3);
    assert_eq!(table.get(b"van-7"), saved(3..=3));
    assert_eq!(table.get(b"van-8"), saved(1..=1));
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
            assert_eq!(table.get(key(n).as_bytes()), saved(n..=n + 1).filter(|_| stays(n)));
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
    Row::new(
        key,
        Span { digest: (last % 3 == 1).then_some(last as u32), ..Span::from(last / 2..=last) },
        second,
        0,
    )
    .write(&mut bytes);
    bytes
}

#[test]
fn a_key_costs_its_length_and_24_bytes_at_every_size() {
    let mut table = KeyTable::default();
    for count in 1..=500_000 {
        let key = format!("van-{count:012}");
        table.inherit(&piece_of(&row(key.as_bytes(), 4_000_000_000, 1_800_000_000 + count % 100)));
        assert!(count < 20_000 || table.memory_bytes() <= (16 + 24) * count as usize, "at {count} keys");
    }
}

/// The simulator expects a thousand keys to fit in 58 kB, however small it makes the buckets.
#[test]
fn the_room_that_a_bucket_keeps_for_more_keys_is_in_proportion_to_it() {
    Thresholds::Least.use_on_this_thread();
    let mut table = KeyTable::default();
    for count in 1..=1000 {
        save(&mut table, 0, &format!("van-{count:06}"), 1);
        assert!(count < 50 || table.memory_bytes() <= 56 * count, "{} at {count} keys", table.memory_bytes());
    }
    Thresholds::Usual.use_on_this_thread();
}

/// Numbers outgrow 32 bits, and dates outnumber their codes.
#[test]
fn rows_that_widen_keep_their_numbers_through_a_snapshot_a_copy_and_a_sweep() {
    let (mut table, mut model) = (KeyTable::default(), BTreeMap::new());
    let (mut child, mut handover) = (KeyTable::default(), None);
    for step in 0..100_000_u32 {
        if step == 30_000 {
            table.note_changes(true);
            handover = Some(Handover::begin(&table, HashRange::ALL));
        }
        let van = step.wrapping_mul(0x9e37_79b9) % 9000;
        let key = format!("{van:0>width$}", width = if van % 100 == 0 { 1024 } else { 0 }).into_bytes();
        let bytes = row(&key, u64::from(step) << (van % 3 * 8), step);
        table.inherit(&piece_of(&bytes));
        model.insert(key, bytes);
    }
    child.inherit(&handover.unwrap().piece(0, usize::MAX, &table).encoded);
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

fn van(number: u64) -> Vec<u8> {
    format!("van-{number:08}").into_bytes()
}

fn fleet(vans: impl Iterator<Item = u64>) -> KeyTable {
    let mut table = KeyTable::default();
    table.inherit(&piece_of(&Vec::from_iter(vans.flat_map(|it| row(&van(it), 1, 0)))));
    table
}

fn contents(table: &KeyTable, hashes: HashRange) -> BTreeMap<&[u8], Span> {
    let own = table.rows().filter(|row| hashes.contains(table.hash.hash(row.key)));
    own.inspect(|row| assert_eq!(table.get(row.key), Some(row.span))).map(|row| (row.key, row.span)).collect()
}

/// Hands some hashes on, while `write` changes the parent between the first pieces.
fn hand_on(
    parent: &mut KeyTable,
    child: &mut KeyTable,
    (hashes, max_bytes): (HashRange, usize),
    write: impl Fn(&mut KeyTable, u64),
) {
    parent.note_changes(true);
    let (handover, mut reached) = (Handover::begin(parent, hashes), 0);
    for step in 0.. {
        if step < 20 {
            write(parent, step);
        }
        let piece = handover.piece(reached, max_bytes, parent);
        child.inherit(&piece.encoded);
        if std::mem::replace(&mut reached, piece.to) == piece.to && step >= 20 {
            break;
        }
    }
    assert_eq!((handover.base_bytes_from(reached), handover.changes_from(reached, parent).len()), (0, 0));
}

#[test]
fn a_child_gets_just_its_keys_though_buckets_split_and_widen_on_the_way() {
    let (left, right) = HashRange::ALL.split_at(KeyHash(u64::MAX / 3)).unwrap();
    for stream in [(left, 5000), (right, 50_000), (right, 100_000), (HashRange::ALL, 1 << 20)] {
        let (mut parent, mut child) = (fleet(0..20_000), KeyTable::default());
        // The second stream is a new leader's.
        for from in [20_000, 40_000] {
            hand_on(&mut parent, &mut child, stream, |parent, step| {
                let new = (from + step * 1000..).take(1000).map(|it| row(&van(it), 1, 0));
                let old = (0..3).map(|it| row(&van(step * 7 + it), from << (step / 18 * 30), 0));
                parent.inherit(&piece_of(&Vec::from_iter(new.chain(old).flatten())));
            });
            assert!(contents(&child, HashRange::ALL) == contents(&parent, stream.0));
        }
    }
}

#[test]
fn a_split_hands_on_all_but_one_bucket_whole_and_a_merge_leaves_no_scraps() {
    let mut table = fleet(0..20_000);
    let all = table.encoded();
    for day in 1..200 {
        let halves = <[_; 2]>::from(HashRange::ALL.split_at(KeyHash(u64::MAX / 200 * day)).unwrap());
        let mut merged = KeyTable::default();
        for hashes in halves {
            let mut child = KeyTable::default();
            hand_on(&mut table, &mut child, (hashes, 128 << 10), |_, _| {});
            child.join_small_buckets();
            let is_inherited = |it: &&Bucket| {
                table
                    .buckets
                    .iter()
                    .any(|own| own.rows.iter().map(|it| it.1.key).eq(it.rows.iter().map(|it| it.1.key)))
            };
            assert!(child.buckets.iter().filter(is_inherited).count() + 1 >= child.buckets.len());
            hand_on(&mut child, &mut merged, (hashes, 128 << 10), |_, _| {});
        }
        merged.join_small_buckets();
        table = merged;
    }
    assert_eq!((table.len(), table.encoded_bytes()), (20_000, all.len()));
    assert!(table.buckets.len() <= 4 * all.len() / (64 << 10));
}

#[test]
fn a_late_copy_of_a_bucket_takes_no_row_back() {
    let (mut parent, mut child) = (KeyTable::default(), KeyTable::default());
    let pieces = [1, 2].map(|key_seq| {
        save(&mut parent, 0, "van-7", key_seq);
        Handover::begin(&parent, HashRange::ALL).piece(0, 100, &parent).encoded
    });
    pieces.iter().rev().for_each(|piece| child.inherit(piece));
    assert_eq!(child.get(b"van-7"), saved(1..=2));
}

#[test]
fn a_replica_that_has_restarted_seals_the_same_file() {
    let (mut parent, mut table) = (fleet(0..20_000), KeyTable::default());
    let hashes = HashRange::ALL.slices(5).nth(2).unwrap();
    // Its buckets are all empty at the first snapshot, and their bounds still count.
    table.inherit_bucket(HashRange::only(hashes.middle()), Default::default());
    let restart = |table: &KeyTable| codec::decode::<KeyTable>(&codec::encode(table)).unwrap();
    let mut restarted = restart(&table);
    for table in [&mut table, &mut restarted] {
        hand_on(&mut parent, table, (hashes, 5000), |_, _| {});
    }
    restarted = restart(&restarted);
    for table in [&mut table, &mut restarted] {
        table.inherit(&piece_of(&fleet(20_000..40_000).encoded()));
    }
    assert!(table.buckets.len() > 10 && table.into_encoded() == restarted.into_encoded());
}

/// Keys are added, advance, jump and widen, between sweeps, a gap, entries after a loss and an older release's.
#[test]
fn a_follower_that_defers_its_readings_has_the_leaders_table() {
    let (mut leader, mut follower, mut deferrals) = (KeyTable::default(), KeyTable::default(), 0);
    follower.set_deferring(true);
    let (mut numbers, mut lossy) = (BTreeMap::new(), AfterALoss::default());
    lossy.note(0, Delivery { key_seq: 0, digest: None, follows_a_loss: true, is_replayed: false });
    for step in 0..2000_u64 {
        let keys = Vec::from_iter((0..50).map(|it| van((step * 50 + it).pow(2) % (100 + step * 10))));
        let records = keys.iter().map(|key| {
            let number = numbers.entry(key.clone()).or_insert(0_u64);
            *number += [(1900, 1 << 32), (1000, 5)].iter().find(|it| it.0 == step).map_or(1, |it| it.1);
            Record { key_seq: Some(*number), ..Record::new(leader.hash.hash(key), key, &keys[0]) }
        });
        let block = Block::parse(pack_records(0, Timestamp(0), None, Vec::from_iter(records))).unwrap();
        for table in [&mut leader, &mut follower] {
            match step % 500 {
                100 => _ = table.add(&block, Some(&lossy)),
                200 => _ = table.add(&block, None),
                _ => _ = table.add(&block, Some(&AfterALoss::default())),
            }
            match step % 500 {
                300 => table.sweep(Timestamp(step * 1000), Timestamp(step.saturating_sub(400) * 1000)),
                400 => table.note_gap(|key| key.ends_with(b"6")),
                _ => {}
            }
        }
        deferrals += usize::from(!follower.deferred.is_empty());
        assert!(follower.memory_bytes() <= leader.memory_bytes() * 5 / 4);
    }
    assert!(deferrals > 1000 && !follower.deferred.is_empty() && leader.deferred.is_empty());
    assert!(follower.into_encoded() == leader.into_encoded());
}

#[test]
fn an_older_releases_entries_leave_the_rows_in_the_order_of_their_keys() {
    let (rows, mut table) =
        (Vec::from_iter((0..10_000).flat_map(|it| row(&van(it), 1, 0))), KeyTable::default());
    table.inherit(&rows);
    let mut child = KeyTable::default();
    hand_on(&mut table, &mut child, (HashRange::ALL, 1 << 20), |_, _| {});
    assert!(child.buckets.len() > 4 && contents(&child, HashRange::ALL) == contents(&table, HashRange::ALL));
    assert!(table.into_encoded() == rows);
}

#[test]
fn a_bucket_that_has_stayed_full_is_tried_again_only_once_it_has_doubled() {
    let mut table = KeyTable::default();
    table.inherit(&fleet(0..100_000).encoded());
    let bytes = table.encoded_bytes();
    table.split_if_full(0, bytes - 34);
    assert_eq!(table.buckets.len(), 1);
    table.split_if_full(0, bytes / 2);
    assert_eq!(table.buckets.len(), 2);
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

/// Some bits of the index's hash are all that led to it, and with millions of keys they are often another's too.
#[test]
fn a_likely_row_that_is_another_keys_is_not_advanced() {
    let mut table = KeyTable::default();
    save(&mut table, 0, "van-7", 1);
    let next = Delivery::of(&READING, 2, Terms::default());
    assert!(!table.advance((0, 0), table.key(b"van-8"), next));
    assert!(table.advance((0, 0), table.key(b"van-7"), next));
    assert_eq!(table.get(b"van-7"), saved(1..=2));
}

#[test]
fn a_row_is_advanced_in_place_only_by_its_next_number() {
    for last in [5, 1 << 40] {
        let mut table = KeyTable::default();
        save(&mut table, 0, "van-7", last);
        let rows = &mut table.buckets[0].rows;
        assert!(!rows.advance(0, (last + 2, 77), 0) && !rows.advance(0, (last + 1, 77), 1));
        assert!(rows.advance(0, (last + 1, 77), 0));
        assert_eq!(table.get(b"van-7"), Some(Span { digest: Some(77), ..Span::from(last..=last + 1) }));
    }
    let mut table = KeyTable::default();
    [u32::MAX.into(), 1 << 32].into_iter().for_each(|key_seq| save(&mut table, 0, "van-8", key_seq));
    assert_eq!(table.get(b"van-8"), saved(u32::MAX.into()..=1 << 32));
}
