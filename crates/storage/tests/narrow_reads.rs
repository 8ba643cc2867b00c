//! Many readers of a few hashes each, in history that is compressed.

mod common;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use common::{Seen, ended, events, open, read_all, records_of, seeded, settle};
use rand::Rng;
use tidelog_protocol::{HashFunction, HashRange, LogId, PartitionId, Record, Timestamp, Version};
use tidelog_storage::{Disk, Entry, Event, FileName, MemoryDisk, Options, Store};

const ID: PartitionId = PartitionId(1);

fn readings(blocks: u64, records_a_block: u64) -> Vec<Entry> {
    let random = &mut seeded(blocks);
    let entry = |number: u64| {
        let reading =
            |_| (format!("van-{}", random.random_range(0..500)), format!("{:>100}", random.random::<u64>()));
        let readings = Vec::from_iter((0..records_a_block).map(reading));
        let records = readings.iter().map(|(key, value)| (key.as_bytes(), value.as_bytes()));
        let records = records.map(|(key, value)| Record::new(HashFunction::Xxh3.hash(key), key, value));
        let block = tidelog_block::pack_records(number * records_a_block, Timestamp(number), None, records);
        Entry { index: number + 1, term: 1, block, ..Entry::default() }
    };
    (0..blocks).map(entry).collect()
}

fn store_with(entries: &[Entry], options: Options, is_sealed: bool) -> Store {
    store_on(&Arc::new(MemoryDisk::new()), entries, options, is_sealed)
}

fn store_on(disk: &Arc<MemoryDisk>, entries: &[Entry], options: Options, is_sealed: bool) -> Store {
    let mut store = open(disk, options, &mut seeded(0));
    store.raise_version(Version::FOURTH);
    for entry in entries {
        store.log(LogId::Partition(ID)).append(vec![entry.clone()]);
        store.log(LogId::Partition(ID)).commit_to(entry.index);
        settle(&mut store);
    }
    if is_sealed {
        store.seal(&ended(ID, entries), Vec::new(), Bytes::new());
    }
    tick(&mut store, 1);
    store
}

/// The readers take turns, a page at a time, and each must get exactly its records.
fn read_together(store: &mut Store, entries: &[Entry], readers: u32, mut max_bytes: impl FnMut() -> usize) {
    let mut waiting =
        VecDeque::from_iter(HashRange::ALL.slices(readers).map(|it| (it, 0, Vec::<Seen>::new())));
    while let Some((range, from, mut seen)) = waiting.pop_front() {
        store.read(0, ID, range, from, max_bytes());
        let page = |event| if let Event::Read { result, .. } = event { result.ok() } else { None };
        let page = events(store).into_iter().find_map(page).unwrap();
        seen.extend(
            page.iter().map(Result::unwrap).map(|it| (it.offset, it.saved_at, it.record.value.to_vec())),
        );
        if page.next > from {
            waiting.push_back((range, page.next, seen));
        } else {
            assert!(seen == records_of(entries, range, 0), "{range} has {} records", seen.len());
        }
    }
}

#[test]
fn each_reader_gets_its_records_from_memory_or_a_file_whatever_the_cache_and_the_pages() {
    let (entries, random) = (readings(60, 40), &mut seeded(1));
    for cache_bytes in [2 << 10, 512 << 10, 32 << 20] {
        for (readers, is_sealed) in [1, 3, 40].into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let options = Options { cache_bytes, chunk_bytes: 8 << 10, ..Options::default() };
            let store = &mut store_with(&entries, options, is_sealed);
            read_together(store, &entries, readers, || 1 << random.random_range(0..16));
        }
    }
}

#[test]
fn a_crowd_that_catches_up_reads_each_chunk_a_few_times_and_not_once_a_member() {
    // It unpacks to twice the cache.
    let entries = readings(1000, 200);
    let options = Options { cache_bytes: 16 << 20, chunk_bytes: 64 << 10, ..Options::default() };
    let store = &mut store_with(&entries, options, true);
    read_together(store, &entries, 50, || 256 << 10);
    let times = store.counters().scanned_bytes as usize / entries.iter().map(Entry::bytes).sum::<usize>();
    assert!(times < 4, "the file was read {times} times");
}

#[test]
fn a_read_that_would_unpack_much_leaves_the_loop() {
    let entries = readings(20, 200);
    let store = &mut store_with(&entries, Options::default(), false);
    for (from, is_at_once) in [(19 * 200, true), (0, false)] {
        store.read(0, ID, HashRange::ALL, from, 1 << 20);
        assert_eq!(store.next_event().is_some(), is_at_once);
        events(store);
    }
    assert_eq!(
        read_all(store, ID, HashRange::ALL, 0, 1 << 20).unwrap().0,
        records_of(&entries, HashRange::ALL, 0)
    );
    assert_eq!(store.counters().scanned_bytes, 0);
}

fn tick(store: &mut Store, count: usize) {
    for _ in 0..count {
        store.tick();
        events(store);
    }
}

fn copies(disk: &MemoryDisk) -> Vec<FileName> {
    disk.list().unwrap().into_iter().filter(|it| matches!(it, FileName::Sorted(_))).collect()
}

/// Each reader finishes before the next begins. It says how many times the file's size they have read.
fn read_in_turn(store: &mut Store, entries: &[Entry]) -> usize {
    let before = store.counters().scanned_bytes;
    for range in HashRange::ALL.slices(30) {
        assert!(read_all(store, ID, range, 0, 256 << 10).unwrap().0 == records_of(entries, range, 0));
    }
    (store.counters().scanned_bytes - before) as usize / entries.iter().map(Entry::bytes).sum::<usize>()
}

/// The partition unpacks to three times the cache.
fn with_copies() -> (Arc<MemoryDisk>, Store, Vec<Entry>) {
    let (disk, entries) = (Arc::new(MemoryDisk::new()), readings(100, 200));
    let options = Options { cache_bytes: 1 << 20, chunk_bytes: 16 << 10, ..Options::default() };
    let mut store = store_on(&disk, &entries, options, true);
    let times = read_in_turn(&mut store, &entries);
    assert!(times < 15 && copies(&disk).len() == 1, "the file was read {times} times");
    (disk, store, entries)
}

#[test]
fn readers_that_are_far_apart_use_sorted_copies_and_lose_nothing_if_those_are_damaged() {
    let (disk, mut store, entries) = with_copies();
    assert!(read_in_turn(&mut store, &entries) < 6);
    let harms: [fn(&mut Vec<u8>); 3] = [
        |file| file.iter_mut().step_by(3001).for_each(|byte| *byte ^= 1),
        |file| file.rotate_left(100),
        Vec::clear,
    ];
    for harm in harms {
        disk.tamper(copies(&disk)[0], harm);
        read_in_turn(&mut store, &entries);
    }
}

#[test]
fn sorted_copies_go_with_their_partition_when_they_are_idle_and_at_a_start() {
    let (disk, mut store, _) = with_copies();
    store.remove(LogId::Partition(ID));
    tick(&mut store, 2);
    assert_eq!(copies(&disk), []);

    let (disk, mut store, _) = with_copies();
    tick(&mut store, 300);
    assert_eq!(copies(&disk), []);

    let (disk, ..) = with_copies();
    settle(&mut open(&disk, Options::default(), &mut seeded(1)));
    assert_eq!(copies(&disk), []);
}
