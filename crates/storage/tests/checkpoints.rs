//! A checkpoint leaves recent entries in the writes that appended them. No loss of one of those may pass unnoticed.

mod common;

use std::ops::Range;
use std::sync::Arc;

use common::{entries, entry_after, open, seeded};
use rand::Rng;
use tidelog_protocol::{LogId, PartitionId, Random, marks};
use tidelog_storage::{Disk, Entry, FileName, Lane, MemoryDisk, Options, Store};

const LOG: LogId = LogId::Partition(PartitionId(1));
const OPTIONS: Options = Options::TINY;
const SECTOR: usize = 512;

type Write = (FileName, Range<usize>);

/// Where the last write went, by the numbers that its sectors begin with.
fn last_write(store: &Store, disk: &MemoryDisk) -> Write {
    let find = |file| {
        let bytes = disk.read(file, 0, usize::MAX).unwrap();
        let is_its = |sector: &[u8]| sector.starts_with(&store.durable().to_le_bytes());
        let (first, last) = (bytes.chunks(SECTOR).position(is_its)?, bytes.chunks(SECTOR).rposition(is_its)?);
        Some((file, first * SECTOR..(last + 1) * SECTOR))
    };
    let files = disk.list().unwrap().into_iter();
    files.filter(|it| matches!(it, FileName::Wal(_) | FileName::Shared(_))).find_map(find).unwrap()
}

/// Runs jobs until there are none, and notes where each write to the write-ahead log went.
fn settle(store: &mut Store, disk: &MemoryDisk, writes: &mut Vec<Write>) {
    let mut jobs = Vec::new();
    store.take_jobs(&mut jobs).unwrap();
    while let Some(job) = jobs.pop() {
        let lane = job.lane();
        store.finish(job.run()).unwrap();
        writes.extend((lane == Lane::Wal).then(|| last_write(store, disk)));
        store.take_jobs(&mut jobs).unwrap();
    }
}

/// A log of small and large entries, whose commits lag behind, and the writes that made it.
fn mixed_log(random: &mut Random) -> (Arc<MemoryDisk>, Vec<Entry>, Vec<Write>) {
    let (disk, mut entries, mut writes) = (Arc::new(MemoryDisk::new()), Vec::new(), Vec::new());
    let mut store = open(&disk, OPTIONS, random);
    let log = store.log(LOG);
    for _ in 0..60 {
        let value_bytes = if random.random() { 300 } else { 80 };
        entries.push(entry_after(&entries, 1, 1, value_bytes, random));
        log.append(entries[entries.len() - 1..].to_vec());
        // The commit may share the entry's write, or have one of its own.
        if random.random() {
            settle(&mut store, &disk, &mut writes);
        }
        log.commit_to(random.random_range(log.committed()..log.last_index()));
        settle(&mut store, &disk, &mut writes);
    }
    (disk, entries, writes)
}

/// The log may be shorter, but then it is demoted. And it is so again at the next start.
fn expect_true_prefix(disk: MemoryDisk, entries: &[Entry], random: &mut Random) {
    let disk = Arc::new(disk);
    for _ in 0..2 {
        let log = open(&disk, OPTIONS, random).log(LOG);
        for entry in &entries[..log.last_index() as usize] {
            let read = log.entries(entry.index, entry.index + 1, u64::MAX);
            assert!(read.is_err() || read == Ok(vec![entry.clone()]), "{read:?} is not {entry:?}");
        }
        assert!(log.last_index() == entries.len() as u64 || log.is_demoted());
    }
}

/// Found by the simulator: `journal/bugs/hollow-entry-taken-for-an-empty-one.md`.
#[test]
fn any_one_write_is_lost() {
    let lose_each = |seed| {
        let random = &mut seeded(seed);
        let (disk, entries, writes) = mixed_log(random);
        // The loss of the last would pass for a torn write.
        for (name, write) in &writes[..writes.len() - 1] {
            let damaged = (*disk).clone();
            damaged.tamper(*name, |file| file[write.clone()].fill(0));
            expect_true_prefix(damaged, &entries, random);
        }
    };
    let ((), reached) = marks::watch(|| (0..10).for_each(lose_each));
    assert!(reached.contains_key("storage: a checkpoint's entries were missing"));
}

#[test]
fn a_backlog_is_not_written_again_by_checkpoints_nor_after_a_start() {
    let options = Options { wal_bytes: 16 << 20, ..Options::default() };
    let (disk, entries) = (Arc::new(MemoryDisk::new()), entries(1000, 100, 1000, &mut seeded(0)));
    for (start, run) in (0..).zip(entries.chunks(334)) {
        let mut store = open(&disk, options, &mut seeded(start));
        let log = store.log(LOG);
        for entry in run {
            log.append([entry.clone()]);
            log.commit_to(entry.index.saturating_sub(40));
            common::settle(&mut store);
        }
        disk.crash(&mut seeded(start));
    }
    let written = disk.written_bytes() as f64 / entries.iter().map(Entry::bytes).sum::<usize>() as f64;
    assert!(written < 1.15, "{written}");
    assert!(open(&disk, options, &mut seeded(9)).log(LOG).entries(1, u64::MAX, u64::MAX).unwrap() == entries);
}

#[test]
fn the_segment_is_lost() {
    for random in &mut (0..30).map(seeded).collect::<Vec<_>>() {
        let (disk, entries, _) = mixed_log(random);
        disk.lose(FileName::Segment(PartitionId(1)));
        expect_true_prefix((*disk).clone(), &entries, random);
    }
}
