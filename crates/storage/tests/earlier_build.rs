//! The folder of a node of an earlier build that was killed under load: `scripts/golden-busy-folder`.

mod common;

use std::process::Command;
use std::sync::Arc;

use common::{open, read_all, seeded};
use tidelog_protocol::{HashRange, LogId, PartitionId, marks};
use tidelog_storage::{Options, RealDisk};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/golden/busy/cec5bfce.tar.gz");
const RECORDS: usize = 1290;

#[test]
fn its_stubs_and_placed_chunks_have_every_record() {
    let folder = tempfile::tempdir().unwrap();
    assert!(Command::new("tar").args(["xzf", ARCHIVE]).current_dir(&folder).status().unwrap().success());
    let ((), reached) = marks::watch(|| {
        for start in 0..2 {
            let disk = Arc::new(RealDisk::open(folder.path().join("node")).unwrap());
            let mut store = open(&disk, Options::default(), &mut seeded(start));
            store.log(LogId::Partition(PartitionId(2))).commit_to(u64::MAX);
            let read = |id| read_all(&mut store, PartitionId(id), HashRange::ALL, 0, 1 << 20).unwrap().0;
            let number = |(.., value): common::Seen| str::from_utf8(&value).unwrap().trim().parse().unwrap();
            let numbers: Vec<usize> = [1, 2].into_iter().flat_map(read).map(number).collect();
            assert_eq!(numbers.len(), RECORDS);
            assert!(numbers.into_iter().eq(0..RECORDS));
        }
    });
    for mark in ["storage: out-of-line entry refilled", "storage: chunk rebuilt from shared files"] {
        assert!(reached.contains_key(mark), "{mark}");
    }
}
