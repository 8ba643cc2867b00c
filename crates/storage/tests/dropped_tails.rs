//! Keeping the tails that logs drop must cost the node nothing that it needs.

mod common;

use std::sync::Arc;

use bytes::Bytes;
use common::{entries, open, seeded, settle};
use tidelog_protocol::{KeyHash, LogId, PartitionId, Record, Timestamp};
use tidelog_storage::{Disk, Entry, FileName, Lane, MemoryDisk, Options, Store};

fn replace(store: &mut Store, id: u64) {
    let entry = Entry { index: 1, term: 2, command: Bytes::new(), block: Bytes::new() };
    store.log(LogId::Partition(PartitionId(id))).append(vec![entry]);
}

fn with_tails(disk: &Arc<MemoryDisk>, logs: u64, tail: &[Entry]) -> Store {
    let mut store = open(disk, Options { wal_bytes: 4 << 20, ..Options::default() }, &mut seeded(1));
    (0..logs).for_each(|id| store.log(LogId::Partition(PartitionId(id))).append(tail.to_vec()));
    settle(&mut store);
    store
}

fn kept(disk: &MemoryDisk) -> String {
    String::from_utf8(disk.read(FileName::Dropped(0), 0, usize::MAX).unwrap()).unwrap()
}

/// Each job has two syncs.
#[test]
fn the_tails_of_many_logs_do_not_queue_up_on_a_slow_disk() {
    let disk = Arc::new(MemoryDisk::new());
    let (mut store, mut jobs) = (with_tails(&disk, 200, &entries(1, 1, 10, &mut seeded(0))), Vec::new());
    for id in 0..200 {
        replace(&mut store, id);
        store.take_jobs(&mut jobs).unwrap();
    }
    assert_eq!(jobs.iter().filter(|job| matches!(job.lane(), Lane::Write | Lane::Wal)).count(), 1);
    jobs.into_iter().for_each(|job| store.finish(job.run()).unwrap());
    settle(&mut store);
    assert_eq!(kept(&disk).lines().count(), 200);
}

/// As lines these records take six times the room.
#[test]
fn a_tail_takes_nothing_of_the_reserve() {
    let (disk, record) = (Arc::new(MemoryDisk::new()), Record::new(KeyHash(1), b"van", &[0; 1000]));
    let block = common::block_of(0, Timestamp(1), &[record; 500]);
    let entry = Entry { index: 1, term: 1, command: Bytes::new(), block };
    let mut store = with_tails(&disk, 1, &[entry]);
    disk.set_capacity(Some((disk.used_bytes() + (100 << 10)) * 4 / 3));
    store.tick();
    settle(&mut store);
    assert!(!store.is_full());
    replace(&mut store, 0);
    settle(&mut store);
    let space = disk.space().unwrap();
    assert!(!store.is_full() && space.free_bytes >= space.total_bytes / 4);
    assert!(kept(&disk).ends_with("}\n"));
}

#[test]
fn a_line_that_a_crash_has_torn_does_not_spoil_the_next() {
    let disk = Arc::new(MemoryDisk::new());
    disk.write(FileName::Dropped(0), 0, br#"{"partition":7,"off"#).unwrap();
    let mut store = with_tails(&disk, 1, &entries(1, 1, 10, &mut seeded(0)));
    replace(&mut store, 0);
    settle(&mut store);
    assert!(kept(&disk).lines().any(|line| line.starts_with(r#"{"partition":0,"#)));
}

#[test]
fn a_tail_that_is_dropped_on_a_full_disk_is_kept_once_there_is_room() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = with_tails(&disk, 1, &entries(1, 1, 10, &mut seeded(0)));
    disk.set_capacity(Some(disk.used_bytes() * 11 / 10));
    store.tick();
    settle(&mut store);
    assert!(store.is_full());
    replace(&mut store, 0);
    settle(&mut store);
    disk.set_capacity(None);
    store.tick();
    settle(&mut store);
    assert_eq!(kept(&disk).lines().count(), 1);
}

/// The process dies with one of the jobs that it has been given undone, whichever that is.
#[test]
fn a_crash_just_after_a_tail_is_dropped_leaves_the_tail_or_its_copy() {
    for (is_removed, undone) in [false, true].into_iter().flat_map(|it| (0..4).map(move |n| (it, n))) {
        let (disk, log) = (Arc::new(MemoryDisk::new()), LogId::Partition(PartitionId(0)));
        let (mut store, mut jobs) = (with_tails(&disk, 1, &entries(1, 1, 10, &mut seeded(0))), Vec::new());
        if is_removed {
            store.keep_tail(PartitionId(0), None);
            store.remove(log);
        } else {
            replace(&mut store, 0);
        }
        let mut numbers = 0..;
        for _ in 0..4 {
            store.take_jobs(&mut jobs).unwrap();
            let done = jobs.drain(..).filter(|_| numbers.next() != Some(undone));
            done.for_each(|job| store.finish(job.run()).unwrap());
        }
        drop(store);
        let mut store = with_tails(&disk, 0, &[]);
        assert!(store.log(log).term(1) == Some(1) || !kept(&disk).is_empty(), "the tail is nowhere");
    }
}

#[test]
fn a_copy_that_is_refused_is_made_once_there_is_room() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = with_tails(&disk, 1, &entries(1, 1, 10, &mut seeded(0)));
    disk.set_capacity(Some(disk.used_bytes()));
    replace(&mut store, 0);
    settle(&mut store);
    assert!(kept(&disk).is_empty());
    disk.set_capacity(None);
    store.tick();
    settle(&mut store);
    assert_eq!(kept(&disk).lines().count(), 1);
}
