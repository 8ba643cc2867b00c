//! Reading one key, or some producers' times, from a topic's files.

mod common;

use std::sync::Arc;

use bytes::Bytes;
use common::{ended, events, open, seeded, settle};
use rand::Rng;
use tidelog_block::{Block, open_parcel, pack_records};
use tidelog_protocol::{
    HashRange, KeyPlaces, LogId, Offset, PartitionId, Partitioner, Record, Sieve, Slots, Timestamp, Version,
};
use tidelog_storage::{Entry, Event, MemoryDisk, Options, Store};

const ID: PartitionId = PartitionId(1);
const RECORDS_A_BLOCK: u64 = 4;
const BLOCKS: u64 = 1200;

fn slots() -> Slots {
    Slots::new(16, Partitioner::Murmur2).unwrap()
}

/// Most keys are placed by one partitioner and later by the other, but a few anywhere. A few times are out of order too.
fn entries(seed: u64) -> Vec<Entry> {
    let random = &mut seeded(seed);
    let entry = |number: u64| {
        let first = number * RECORDS_A_BLOCK;
        let keys =
            Vec::from_iter((0..RECORDS_A_BLOCK).map(|_| format!("van-{}", random.random_range(0..20))));
        let records = Vec::from_iter((first..).zip(&keys).map(|(offset, key)| {
            let (key, partitioner) = (key.as_bytes(), Partitioner::ALL[(2 * number / BLOCKS) as usize]);
            let usual = slots().with(partitioner).of_key(key);
            let slot = if random.random_ratio(1, 800) { random.random_range(0..16) } else { usual };
            let time = if random.random_ratio(1, 2000) {
                random.random_range(0..5000)
            } else {
                offset + 2500 * seed
            };
            let (slot_offset, created_at) = (Some(offset), Some(Timestamp(time)));
            Record {
                slot_offset,
                created_at,
                ..Record::new(slots().place(slot, key), key, b"odometer=48211")
            }
        }));
        let block = pack_records(first, Timestamp(number), Some(slots()), records);
        Entry { index: number + 1, term: 1, block, ..Entry::default() }
    };
    (0..BLOCKS).map(entry).collect()
}

fn append(store: &mut Store, entries: &[Entry]) {
    for some in entries.chunks(20) {
        store.log(LogId::Partition(ID)).append(some.to_vec());
        store.log(LogId::Partition(ID)).commit_to(some.last().unwrap().index);
        settle(store);
    }
}

/// Says how many bytes it has read from the file.
fn expect_all_that_pass(
    store: &mut Store,
    entries: &[Entry],
    range: HashRange,
    sieve: Sieve,
    page_bytes: usize,
) -> u64 {
    let (before, mut from, mut found) = (store.counters().scanned_bytes, 0, Vec::<Offset>::new());
    let most_credit = if range == HashRange::ALL { page_bytes } else { 0 };
    while from < BLOCKS * RECORDS_A_BLOCK {
        store.read_or_pass_on(
            0,
            ID,
            (range, from),
            (page_bytes, tidelog_storage::PassingOn::of_frames(most_credit)),
            Some(sieve),
        );
        let page = events(store).into_iter().find_map(|event| match event {
            Event::Read { result, .. } => result.ok(),
            Event::PassedOn(_, parcel) => open_parcel(&parcel, range, &mut Default::default()).ok(),
            _ => None,
        });
        let page = page.filter(|page| page.next > from).unwrap();
        for saved in page.iter().map(Result::unwrap) {
            assert!(sieve.key.is_none() || sieve.passes(&saved), "another key's record was sent");
            found.extend(sieve.passes(&saved).then_some(saved.offset));
        }
        from = page.next;
    }
    let passing = entries.iter().flat_map(|entry| {
        let block = Block::parse(&entry.block[..]).unwrap();
        Vec::from_iter(block.read(range, 0).unwrap().iter().filter(|it| sieve.passes(it)).map(|it| it.offset))
    });
    assert_eq!(found, Vec::from_iter(passing), "{range} {sieve:?}");
    store.counters().scanned_bytes - before
}

#[test]
fn a_sieve_loses_no_record_that_passes_it_and_spares_most_of_a_file() {
    let (disk, random) = (Arc::new(MemoryDisk::new()), &mut seeded(7));
    let options = Options { chunk_bytes: 256, cache_bytes: 64 << 10, ..Options::default() };
    let mut store = open(&disk, options, &mut seeded(0));
    store.raise_version(Version::FOURTH);
    // What is known of this log must not be taken for the next one's.
    append(&mut store, &entries(1));
    store.remove(LogId::Partition(ID));
    settle(&mut store);
    let entries = entries(0);
    append(&mut store, &entries);

    for stage in ["open", "sealed", "started again"] {
        match stage {
            "sealed" => assert!(store.seal(&ended(ID, &entries), Vec::new(), Bytes::new())),
            "started again" => {
                drop(store);
                store = open(&disk, options, &mut seeded(1));
            }
            _ => {}
        }
        settle(&mut store);
        let times =
            |from, until| Sieve { created: Some((Timestamp(from), Timestamp(until))), ..Sieve::default() };
        for (van, range) in
            (0..20).flat_map(|van| HashRange::ALL.slices(2).chain([HashRange::ALL]).map(move |it| (van, it)))
        {
            let (key, from) = (
                Some(KeyPlaces::of(format!("van-{van}").as_bytes(), Some(slots()))),
                random.random_range(0..5000),
            );
            for sieve in [times(from, from + 300), Sieve { key, ..Sieve::default() }] {
                expect_all_that_pass(&mut store, &entries, range, sieve, 1 << random.random_range(4..16));
            }
        }
        let [all, few] = [times(0, 5000), times(1000, 1010)]
            .map(|sieve| expect_all_that_pass(&mut store, &entries, HashRange::ALL, sieve, 1 << 20));
        assert!(few < all / 2, "{few} bytes of {all} when {stage}");
    }
}
