//! A file that is about to be deleted is damaged, and has records that the partition lacks.

mod common;

use std::sync::Arc;

use bytes::Bytes;
use common::{ended, entries, entry_after, events, open, seeded, settle};
use tidelog_protocol::{Ending, LogId, PartitionId};
use tidelog_storage::{Compared, Disk, Entry, Event, FileName, MemoryDisk, Options, Part, Store};

const ID: PartitionId = PartitionId(1);
const SHARING: Options = Options {
    chunk_bytes: 64 << 10,
    chunk_entries: 10,
    large_entry_bytes: 16 << 10,
    shared_entry_bytes: 1 << 10,
    least_shared_percent: 40,
    wal_bytes: 4 << 20,
    ..Options::TINY
};

/// Ten chunks of 200 records.
fn log_entries() -> Vec<Entry> {
    entries(100, 20, 200, &mut seeded(0))
}

fn store_with(entries: &[Entry], options: Options) -> (Arc<MemoryDisk>, Store) {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = open(&disk, options, &mut seeded(1));
    let log = store.log(LogId::Partition(ID));
    for entry in entries {
        log.append(vec![entry.clone()]);
        log.commit_to(entry.index);
        settle(&mut store);
    }
    (disk, store)
}

fn sealed_store(entries: &[Entry], options: Options) -> (Arc<MemoryDisk>, Store) {
    let (disk, mut store) = store_with(entries, options);
    assert!(store.seal(&ended(ID, entries), Vec::new(), Bytes::new()));
    settle(&mut store);
    (disk, store)
}

/// How many records are set aside if none is kept.
fn set_aside(disk: &MemoryDisk, store: &mut Store) -> usize {
    assert!(store.set_aside(ID, Ending::empty_at(0)));
    settle(store);
    disk.read(FileName::SetAside(ID), 0, usize::MAX).unwrap().iter().filter(|it| **it == b'\n').count()
}

fn damage_last_chunk(disk: &MemoryDisk) {
    disk.tamper(FileName::Segment(ID), |file| *file.iter_mut().nth_back(20_000).unwrap() ^= 1);
}

#[test]
fn a_sealed_file_that_has_lost_its_footer_is_set_aside() {
    for options in [SHARING.without_shared_files(), SHARING] {
        let (disk, mut store) = sealed_store(&log_entries(), options);
        disk.tamper(FileName::Sealed(ID), |file| _ = file.pop());
        assert_eq!(set_aside(&disk, &mut store), 2000);
    }
}

#[test]
fn what_is_intact_of_a_damaged_chunk_is_set_aside() {
    let (disk, mut store) = store_with(&log_entries(), SHARING.without_shared_files());
    damage_last_chunk(&disk);
    let records = set_aside(&disk, &mut store);
    assert!((1990..2000).contains(&records), "{records}");

    let (disk, mut store) = store_with(&log_entries(), SHARING);
    // The chunk is a stub, and one of its entries is beyond what parity can put right.
    let entry = log_entries().swap_remove(55);
    for shared in disk.list().unwrap().into_iter().filter(|it| matches!(it, FileName::Shared(_))) {
        disk.tamper(shared, |file| {
            let at = file.windows(16).position(|it| *it == entry.block[100..116]);
            at.into_iter().for_each(|at| file[at..at + 2048].fill(1));
        });
    }
    let records = set_aside(&disk, &mut store);
    assert_eq!(records, 1980);
}

#[test]
fn a_fork_in_a_damaged_chunk_is_found_and_damage_alone_is_no_fork() {
    for shared in [95, 100] {
        let (mut theirs, mut random) = (log_entries()[..shared].to_vec(), seeded(2));
        (0..10).for_each(|_| theirs.push(entry_after(&theirs, 2, 20, 200, &mut random)));
        let sealed = sealed_store(&theirs, SHARING.without_shared_files())
            .0
            .read(FileName::Sealed(ID), 0, usize::MAX)
            .unwrap();
        let (disk, mut store) = store_with(&log_entries(), SHARING.without_shared_files());
        damage_last_chunk(&disk);
        let mut comparison = store.plan_comparison(ID, ended(ID, &theirs).ending.unwrap(), false).unwrap();
        let mut answer = &[][..];
        let verdict = loop {
            store.compare(comparison, Bytes::copy_from_slice(answer));
            let Some(Event::Compared(next, compared)) = events(&mut store).pop() else { panic!("no answer") };
            comparison = next;
            answer = match compared {
                Compared::Needs(Part::Bytes { at, bytes }) => &sealed[at as usize..][..bytes as usize],
                Compared::Needs(_) => &sealed,
                verdict => break verdict,
            };
        };
        let fork = if let Compared::Forked(after) = verdict { Some(after.index) } else { None };
        assert_eq!(fork, (shared < 100).then_some(90));
    }
}
