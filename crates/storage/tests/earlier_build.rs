//! The folder of a node of an earlier build that was killed under load: `scripts/golden-busy-folder`.

mod common;

use std::process::Command;
use std::sync::Arc;

use common::{open, read_all, seeded};
use tidelog_protocol::{HashRange, LogId, PartitionId, marks};
use tidelog_storage::{Disk, FileName, MemoryDisk, Options, RealDisk, Store};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/golden/busy/cec5bfce.tar.gz");
const OPEN: PartitionId = PartitionId(2);
const RECORDS: usize = 1290;

fn unpacked() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    assert!(Command::new("tar").args(["xzf", ARCHIVE]).current_dir(&folder).status().unwrap().success());
    folder
}

/// Starts a store, and checks that its records are the first of those that were written. Says how many it has.
fn count_records(disk: &Arc<impl Disk + 'static>, start: u64) -> usize {
    let mut store = open(disk, Options::default(), &mut seeded(start));
    store.log(LogId::Partition(OPEN)).commit_to(u64::MAX);
    let read = |id| read_all(&mut store, PartitionId(id), HashRange::ALL, 0, 1 << 20).unwrap().0;
    let number = |(.., value): common::Seen| str::from_utf8(&value).unwrap().trim().parse().unwrap();
    let numbers: Vec<usize> = [1, 2].into_iter().flat_map(read).map(number).collect();
    assert!(numbers.iter().copied().eq(0..numbers.len()));
    let entries = store.log(LogId::Partition(OPEN)).entries(1, u64::MAX, u64::MAX).unwrap();
    assert!(entries.iter().all(|entry| entry.block != b"hollow"[..]));
    numbers.len()
}

#[test]
fn its_stubs_and_placed_chunks_have_every_record() {
    let folder = unpacked();
    let ((), reached) = marks::watch(|| {
        for start in 0..2 {
            let disk = Arc::new(RealDisk::open(folder.path().join("node")).unwrap());
            assert_eq!(count_records(&disk, start), RECORDS);
        }
    });
    for mark in ["storage: out-of-line entry refilled", "storage: chunk rebuilt from shared files"] {
        assert!(reached.contains_key(mark), "{mark}");
    }
}

fn in_memory() -> Arc<MemoryDisk> {
    let (folder, disk) = (unpacked(), MemoryDisk::new());
    let real = RealDisk::open(folder.path().join("node")).unwrap();
    for file in real.list().unwrap() {
        disk.write(file, 0, &real.read(file, 0, real.size(file).unwrap() as usize).unwrap()).unwrap();
    }
    Arc::new(disk)
}

#[test]
fn a_placed_chunk_that_cannot_be_read_stops_the_start() {
    let disk = in_memory();
    disk.fail_reads_of(Some(FileName::Segment(OPEN)));
    let error = Store::open(disk.clone(), Options::default(), &mut seeded(0)).err().unwrap();
    assert!(error.to_string().starts_with("cannot read segment-2"), "{error}");
    disk.fail_reads_of(None);
    assert_eq!(count_records(&disk, 1), RECORDS);
}

#[test]
fn a_log_ends_before_a_placed_chunk_that_is_damaged() {
    let disk = in_memory();
    disk.tamper(FileName::Segment(OPEN), |file| *file.last_mut().unwrap() ^= 1);
    let (count, reached) = marks::watch(|| count_records(&disk, 0));
    assert!(count < RECORDS && reached.contains_key("storage: placed chunk lost"));
}
