//! Large entries are written once, so the write-ahead log has them *out of line*. None may ever pass for the real one.

mod common;

use std::ops::Range;
use std::sync::Arc;

use common::{entry_after, open, seeded};
use rand::Rng;
use tidelog_protocol::{LogId, PartitionId, Random};
use tidelog_storage::{Disk, Entry, FileName, MemoryDisk, Options, Store};

const LOG: LogId = LogId::Partition(PartitionId(1));
const WAL: FileName = FileName::Wal(0);
const OPTIONS: Options = Options { wal_bytes: 16 << 20, ..Options::TINY };
const SECTOR: usize = 512;

fn wal_end(disk: &MemoryDisk) -> usize {
    let file = disk.read(WAL, 0, usize::MAX).unwrap();
    file.iter().rposition(|byte| *byte != 0).unwrap().next_multiple_of(SECTOR)
}

/// Runs jobs until there are none, and notes where each write to the write-ahead log went.
fn settle(store: &mut Store, disk: &MemoryDisk, writes: &mut Vec<Range<usize>>) {
    let mut jobs = Vec::new();
    store.take_jobs(&mut jobs).unwrap();
    while let Some(job) = jobs.pop() {
        let start = wal_end(disk);
        store.finish(job.run()).unwrap();
        writes.extend(Some(start..wal_end(disk)).filter(|write| !write.is_empty()));
        store.take_jobs(&mut jobs).unwrap();
    }
}

/// A log of small and large entries, whose commits lag behind, and the writes that made it.
fn mixed_log(random: &mut Random) -> (Arc<MemoryDisk>, Vec<Entry>, Vec<Range<usize>>) {
    let (disk, mut entries, mut writes) = (Arc::new(MemoryDisk::new()), Vec::new(), Vec::new());
    let mut store = open(&disk, OPTIONS, random);
    let log = store.log(LOG);
    for _ in 0..30 {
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
    for random in &mut (0..10).map(seeded).collect::<Vec<_>>() {
        let (disk, entries, writes) = mixed_log(random);
        // The loss of the last would pass for a torn write.
        for write in &writes[..writes.len() - 1] {
            let damaged = (*disk).clone();
            damaged.tamper(WAL, |file| file[write.clone()].fill(0));
            expect_true_prefix(damaged, &entries, random);
        }
    }
}

#[test]
fn the_segment_is_lost() {
    for random in &mut (0..30).map(seeded).collect::<Vec<_>>() {
        let (disk, entries, _) = mixed_log(random);
        disk.lose(FileName::Segment(PartitionId(1)));
        expect_true_prefix((*disk).clone(), &entries, random);
    }
}
