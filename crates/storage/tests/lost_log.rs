//! The write-ahead log is lost, and with it all that says what is in the open partitions' files.

mod common;

use std::sync::Arc;

use common::{entries, open, seeded, settle};
use tidelog_protocol::{LogId, PartitionId};
use tidelog_storage::{Disk, FileName, MemoryDisk, Options, Orphaned};

const ID: PartitionId = PartitionId(1);

#[test]
fn a_segment_whose_write_ahead_log_is_lost_is_kept() {
    let (disk, options) = (Arc::new(MemoryDisk::new()), Options::TINY.without_shared_files());
    let mut store = open(&disk, options, &mut seeded(1));
    let log = store.log(LogId::Partition(ID));
    for entry in entries(200, 20, 200, &mut seeded(0)) {
        let index = entry.index;
        log.append(vec![entry]);
        log.commit_to(index);
        settle(&mut store);
    }
    drop((log, store));
    let before = disk.read(FileName::Segment(ID), 0, usize::MAX).unwrap();
    assert!(!before.is_empty());
    disk.list().unwrap().into_iter().filter(|it| matches!(it, FileName::Wal(_))).for_each(|it| disk.lose(it));
    for seed in 2..4 {
        settle(&mut open(&disk, options, &mut seeded(seed)));
        let orphan = FileName::Orphan(Orphaned::Segment, ID.0, 0);
        assert!(disk.list().unwrap().contains(&orphan), "the last copy is deleted");
        assert_eq!(disk.read(orphan, 0, usize::MAX).unwrap(), before);
    }
}
