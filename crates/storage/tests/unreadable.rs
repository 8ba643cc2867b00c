//! A file that cannot be read is not damaged. The store stops, names the file, and has lost nothing.

mod common;

use std::sync::Arc;

use bytes::Bytes;
use common::{ended, entries, open, read_all, records_of, seeded, settle, try_settle};
use tidelog_protocol::{HashRange, LogId, LogPosition, PartitionId, ProducerId};
use tidelog_storage::{
    Depth, Disk, Entry, Event, Fatal, FileName, MemoryDisk, Options, Part, Snapshot, Store,
};

const OPEN: PartitionId = PartitionId(1);
const SEALED: PartitionId = PartitionId(2);
const LOGS: [LogId; 2] = [LogId::Metadata, LogId::Partition(OPEN)];
const COMMITTED: u64 = 30;

fn snapshot() -> Snapshot {
    Snapshot { position: LogPosition { term: 1, index: COMMITTED }, state: vec![7; 500].into() }
}

/// A folder with every kind of file that is ever read.
fn folder() -> (Arc<MemoryDisk>, Vec<Entry>) {
    let (disk, entries) = (Arc::new(MemoryDisk::new()), entries(40, 3, 50, &mut seeded(0)));
    let mut store = open(&disk, Options::TINY, &mut seeded(1));
    store.log(LogId::Partition(SEALED)).append(entries.clone());
    store.seal(&ended(SEALED, &entries), vec![(ProducerId(1), 1)], Bytes::new());
    for log in LOGS.map(|id| store.log(id)) {
        log.append(entries[..COMMITTED as usize].to_vec());
        log.commit_to(COMMITTED);
        log.save_snapshot(snapshot());
        settle(&mut store);
        log.append(entries[COMMITTED as usize..].to_vec());
        settle(&mut store);
    }
    // The write-ahead log moves on, so that the committed entries are in the segment alone.
    for change in 0..200u8 {
        store.set_note("change", vec![change].into());
        settle(&mut store);
    }
    (disk, entries)
}

fn expect_whole(disk: &Arc<MemoryDisk>, entries: &[Entry]) {
    disk.fail_reads_of(None);
    let mut store = open(disk, Options::TINY, &mut seeded(3));
    assert!(!store.was_damaged());
    for log in LOGS.map(|id| store.log(id)) {
        assert!(!log.is_demoted() && log.snapshot() == Some(snapshot()), "{log:?}");
        let first = log.first_index();
        assert_eq!(log.entries(first, u64::MAX, u64::MAX).unwrap(), entries[first as usize - 1..]);
    }
    let (seen, _) = read_all(&mut store, SEALED, HashRange::ALL, 0, 1000).unwrap();
    assert_eq!(seen, records_of(entries, HashRange::ALL, 0));
}

#[test]
fn a_start_stops_at_any_file_that_it_cannot_read() {
    let mut refused = Vec::new();
    for file in folder().0.list().unwrap() {
        let (disk, entries) = folder();
        let files = disk.list().unwrap();
        disk.fail_reads_of(Some(file));
        if let Err(error) = Store::open(disk.clone(), Options::TINY, &mut seeded(2)) {
            assert!(
                error.to_string().starts_with(&format!("cannot read {file}: permission denied")),
                "{error}"
            );
            assert_eq!(disk.list().unwrap(), files);
            refused.push(file);
        }
        expect_whole(&disk, &entries);
    }
    for needed in [FileName::Manifest(0), FileName::Wal(0), FileName::Snapshot(0)] {
        assert!(refused.contains(&needed), "{needed} was done without");
    }
}

#[test]
fn no_way_of_reading_a_file_takes_a_failure_for_damage() {
    let (segment, sealed) = (FileName::Segment(OPEN), FileName::Sealed(SEALED));
    type Read = fn(&mut Store);
    let reads: [(FileName, Read); 9] = [
        (segment, |store| store.read(0, OPEN, HashRange::ALL, 0, 1000)),
        (segment, |store| _ = store.log(LOGS[1]).entries(1, 2, u64::MAX)),
        (segment, |store| store.scrub(OPEN, 0, Depth::Entries)),
        (FileName::Snapshot(1), |store| _ = store.log(LOGS[1]).snapshot()),
        (sealed, |store| store.read(0, SEALED, HashRange::ALL, 0, 1000)),
        (sealed, |store| store.count_saved(0, SEALED, ProducerId(1))),
        (sealed, |store| store.scrub(SEALED, 0, Depth::Entries)),
        (sealed, |store| store.lend(0, SEALED, Part::Footer)),
        (sealed, |store| {
            let repair = store.plan_repair(SEALED, None).unwrap();
            store.advance(repair, None);
        }),
    ];
    for (file, read) in reads {
        let (disk, entries) = folder();
        let mut store = open(&disk, Options::TINY, &mut seeded(2));
        disk.fail_reads_of(Some(file));
        read(&mut store);
        let fatal: Fatal = try_settle(&mut store).expect_err("the store carried on");
        assert!(fatal.to_string().contains(&file.to_string()), "{fatal}");
        assert!(!std::iter::from_fn(|| store.next_event()).any(|event| matches!(event, Event::Damaged(_))));
        expect_whole(&disk, &entries);
    }
}
