//! What a reader makes of its share of a block.

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;
use tidelog_block::{Block, Codec, Slicer, open_parcel, pack_records};
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::wire::Parcel;
use tidelog_protocol::{HashRange, KeyHash, Offset, Page, Record, Timestamp};

use crate::model::case;

fn parcel_of(block: &Block, hashes: HashRange, from: Offset) -> Parcel {
    let (share, mut bytes) = (Slicer::new(block).unwrap().share(hashes).unwrap(), Vec::new());
    share.put(&mut Default::default(), &mut bytes);
    Parcel {
        from,
        next: block.end_offset(),
        credit: share.credit() as u32,
        bytes: bytes.into(),
        ..Parcel::default()
    }
}

fn open(parcel: &Parcel, hashes: HashRange) -> Result<Page, Malformed> {
    open_parcel(parcel, hashes, &mut Default::default())
}

/// One compressed frame of 100 records, whose hashes are evenly spread.
fn hundred() -> Block {
    let records = (0..100).map(|n| Record::new(KeyHash(n << 56), b"van", &[7; 100]));
    Block::parse(pack_records(0, Timestamp(1), None, records)).unwrap()
}

fn first(count: u64) -> HashRange {
    HashRange::new(KeyHash(0), KeyHash((count << 56) - 1)).unwrap()
}

proptest! {
    #[test]
    fn a_parcel_opens_to_exactly_the_readers_records(case in case(), picks: [Index; 4], flip in 1..=255u8) {
        let built = case.build();
        let block = Block::parse(Bytes::from(built.block)).unwrap();
        let is_verbatim = block.header().unwrap().frames.iter().any(|it| it.codec == Codec::Verbatim);
        prop_assume!(!built.records.is_empty() && !is_verbatim);
        let [a, b, from, _] = picks.map(|pick| *pick.get(&built.records));
        let hashes = HashRange::new(a.record.hash.min(b.record.hash), a.record.hash.max(b.record.hash)).unwrap();
        let (parcel, mut wanted) = (parcel_of(&block, hashes, from.offset), built.records);
        wanted.retain(|it| hashes.contains(it.record.hash) && it.offset >= from.offset);
        let page = open(&parcel, hashes).unwrap();
        prop_assert_eq!(page.iter().collect::<Result<Vec<_>, _>>().unwrap(), wanted);

        let mut garbled = parcel.bytes.to_vec();
        *picks[3].get_mut(&mut garbled) ^= flip;
        if let Ok(page) = open(&Parcel { bytes: garbled.into(), ..parcel }, hashes) {
            prop_assert!(page.iter().flatten().all(|it| hashes.contains(it.record.hash) && it.offset >= from.offset));
        }
    }
}

#[test]
fn a_frame_is_unpacked_only_for_a_reader_of_less_than_half_of_it() {
    let block = hundred();
    for (count, is_unpacked) in [(100, false), (60, false), (10, true)] {
        let parcel = parcel_of(&block, first(count), 0);
        assert_eq!(block.unpacked_bytes() > 0, is_unpacked);
        assert!(parcel.bytes.len() < 1300, "{} bytes", parcel.bytes.len());
        assert_eq!(open(&parcel, first(count)).unwrap().iter().count() as u64, count);
    }
}

#[test]
fn a_parcel_unpacks_to_no_more_than_its_credit() {
    let parcel = parcel_of(&hundred(), HashRange::ALL, 0);
    assert!(parcel.credit as usize >= open(&parcel, HashRange::ALL).unwrap().bytes.len());
    for credit in [parcel.credit - 1, Parcel::MAX_CREDIT as u32 + 1] {
        assert_eq!(open(&Parcel { credit, ..parcel.clone() }, HashRange::ALL), Err(Malformed));
    }
}

#[test]
fn a_parcel_that_has_a_record_twice_is_refused() {
    let once = parcel_of(&hundred(), HashRange::ALL, 0);
    let twice = Parcel { credit: 2 * once.credit, bytes: once.bytes.repeat(2).into(), ..once };
    assert_eq!(open(&twice, HashRange::ALL), Err(Malformed));
}

#[test]
fn records_that_lie_far_apart_are_put_in_order_too() {
    let records = (0..100).map(|n| Record::new(KeyHash(((n % 50) << 56) + 100 - n), b"van", b""));
    let block = Block::parse(pack_records(0, Timestamp(1), None, records)).unwrap();
    let page = open(&parcel_of(&block, first(1), 0), first(1)).unwrap();
    assert_eq!(Vec::from_iter(page.iter().flatten().map(|it| it.offset)), [0, 50]);
}
