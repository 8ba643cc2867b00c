//! The write-ahead log is lost, and with it all that says what is in the open partitions' files.

mod common;

use std::sync::Arc;

use common::{entries, open, seeded, settle};
use tidelog_protocol::{LogId, PartitionId};
use tidelog_storage::{Disk, Dumped, FileName, MemoryDisk, Options, Orphaned, Store};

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

const SHARING: Options = Options {
    chunk_bytes: 64 << 10,
    chunk_entries: 4096,
    large_entry_bytes: 16 << 10,
    least_shared_percent: 40,
    wal_bytes: 4 << 20,
    ..Options::TINY
};

fn fill(store: &mut Store, id: PartitionId) {
    let log = store.log(LogId::Partition(id));
    for entry in entries(500, 20, 200, &mut seeded(0)) {
        let index = entry.index;
        log.append(vec![entry]);
        log.commit_to(index);
        settle(store);
    }
}

/// The offsets that the orphan's lines have.
fn dump(disk: &MemoryDisk) -> (Vec<u64>, Dumped) {
    let (orphan, mut text) = (FileName::Orphan(Orphaned::Segment, ID.0, 0), String::new());
    let read = |beside: Option<FileName>, at, bytes| disk.read(beside.unwrap_or(orphan), at, bytes);
    let print = |lines: &[u8]| {
        text += str::from_utf8(lines).unwrap();
        Ok(())
    };
    let dumped =
        tidelog_storage::dump(ID, disk.size(orphan).unwrap(), &disk.list().unwrap(), read, print).unwrap();
    let offset = |line: &str| line.split([':', ',']).nth(3).unwrap().parse().unwrap();
    (text.lines().map(offset).collect(), dumped)
}

/// A folder that has lost its id too makes orphans of its shared files, and then uses their names again.
#[test]
fn an_orphan_can_be_read_after_the_node_has_gone_on_with_other_partitions() {
    for (options, loses_id) in [(SHARING, false), (SHARING, true), (SHARING.without_shared_files(), false)] {
        let disk = Arc::new(MemoryDisk::new());
        fill(&mut open(&disk, options, &mut seeded(1)), ID);
        // What a start does with a folder whose write-ahead log is lost.
        let segment = disk.read(FileName::Segment(ID), 0, usize::MAX).unwrap();
        for file in disk.list().unwrap().into_iter().filter(|_| loses_id) {
            match file {
                FileName::Shared(number) => disk.rename(file, FileName::Orphan(Orphaned::Shared, number, 0)),
                _ => disk.remove(file),
            }
            .unwrap();
        }
        disk.write(FileName::Orphan(Orphaned::Segment, ID.0, 0), 0, &segment).unwrap();
        let mut store = open(&disk, options, &mut seeded(2));
        store.remove(LogId::Partition(ID));
        (2..4).for_each(|id| fill(&mut store, PartitionId(id)));
        let (offsets, dumped) = dump(&disk);
        assert_eq!((dumped.missing_records, dumped.missing_entries), (0, 0));
        assert!(offsets.len() > 8000 && offsets.windows(2).all(|it| it[0] + 1 == it[1]), "{dumped:?}");
    }
}

#[test]
fn damage_in_an_orphan_hides_only_the_records_that_it_touches() {
    let (disk, options) = (Arc::new(MemoryDisk::new()), SHARING.without_shared_files());
    fill(&mut open(&disk, options, &mut seeded(1)), ID);
    let orphan = FileName::Orphan(Orphaned::Segment, ID.0, 0);
    disk.rename(FileName::Segment(ID), orphan).unwrap();
    let (_, whole) = dump(&disk);
    disk.tamper(orphan, |file| file[100_000..300_000].fill(1));
    let (_, damaged) = dump(&disk);
    assert_eq!(damaged.records + damaged.missing_records, whole.records);
    assert!((1..1500).contains(&damaged.missing_records), "{damaged:?}");
}

/// Nothing repairs an orphan, so a bad sector in one would stop the node at every start.
#[test]
fn an_orphan_that_cannot_be_read_stops_no_node_and_keeps_its_shared_files() {
    let (disk, orphan) = (Arc::new(MemoryDisk::new()), FileName::Orphan(Orphaned::Segment, ID.0, 0));
    fill(&mut open(&disk, SHARING, &mut seeded(1)), ID);
    disk.write(orphan, 0, &disk.read(FileName::Segment(ID), 0, usize::MAX).unwrap()).unwrap();
    disk.fail_reads_of(Some(orphan));
    let mut store = open(&disk, SHARING, &mut seeded(2));
    store.remove(LogId::Partition(ID));
    (2..4).for_each(|id| fill(&mut store, PartitionId(id)));
    disk.fail_reads_of(None);
    let (offsets, dumped) = dump(&disk);
    assert!(offsets.len() > 8000 && dumped.missing_entries == 0, "{dumped:?}");
}

fn orphan(options: Options) -> (Arc<MemoryDisk>, FileName) {
    let (disk, orphan) = (Arc::new(MemoryDisk::new()), FileName::Orphan(Orphaned::Segment, ID.0, 0));
    fill(&mut open(&disk, options, &mut seeded(1)), ID);
    disk.rename(FileName::Segment(ID), orphan).unwrap();
    (disk, orphan)
}

#[test]
fn a_segment_that_has_lost_its_first_records_does_not_pass_for_whole() {
    for (options, filler) in
        [(SHARING.without_shared_files(), 1), (SHARING.without_shared_files(), 0), (SHARING, 0)]
    {
        let (disk, orphan) = orphan(options);
        let (whole, dumped) = dump(&disk);
        assert!(!dumped.lacks_start);
        disk.tamper(orphan, |file| file[..100_000].fill(filler));
        let (left, dumped) = dump(&disk);
        assert!(left.first() > whole.first());
        assert!(dumped.lacks_start && !dumped.is_whole(), "it passes for whole");
    }
}

#[test]
fn a_segment_that_has_lost_its_last_records_does_not_pass_for_whole() {
    for options in [SHARING.without_shared_files(), SHARING] {
        let (disk, orphan) = orphan(options);
        let (whole, dumped) = dump(&disk);
        // Even this lacks those that were only in the write-ahead log.
        assert!(whole.len() < 500 * 20 && !dumped.lacks_end && !dumped.is_whole());
        let size = disk.size(orphan).unwrap() as usize;
        disk.tamper(orphan, |file| file[size - 100_000..].fill(0));
        let (left, dumped) = dump(&disk);
        assert!(dumped.lacks_end && !dumped.is_whole());
        // Those that were left in shared files are found there, but nothing shows that they are all.
        let is_shared = options.least_shared_percent == SHARING.least_shared_percent;
        if is_shared {
            assert!(left.starts_with(&whole) && left.windows(2).all(|it| it[0] + 1 == it[1]));
            let files = disk.list().unwrap().into_iter().filter(|it| matches!(it, FileName::Shared(_)));
            files.rev().take(2).for_each(|it| disk.lose(it));
        }
        let (left, dumped) = dump(&disk);
        assert!(left.last() < whole.last() && dumped.lacks_end && !dumped.is_whole());
        disk.tamper(orphan, Vec::clear);
        assert!(!dump(&disk).1.is_whole());
    }
}
