//! Files that are deleted, touched or damaged on every replica, and repairs that race with a seal.

#[path = "../common/mod.rs"]
mod common;
mod kinds;
mod losses_in_a_row;
mod strangers;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use common::{ended, entries, events, open, read_all, records_of, seeded, settle};
use tidelog_protocol::{HashRange, LogId, PartitionId, Version, Versions};
use tidelog_storage::{
    Disk, Entry, Event, FileName, Layout, MemoryDisk, Options, Orphaned, Part, Progress, RealDisk, Repair,
    Store, Upkeep,
};

const ID: PartitionId = PartitionId(1);
const OPTIONS: Options = Options {
    chunk_bytes: 64 << 10,
    chunk_entries: 4096,
    large_entry_bytes: 16 << 10,
    least_shared_percent: 40,
    wal_bytes: 4 << 20,
    ..Options::TINY
};

fn log_entries() -> Vec<Entry> {
    entries(500, 20, 200, &mut seeded(0))
}

fn fill(store: &mut Store, id: PartitionId, entries: &[Entry]) {
    let log = store.log(LogId::Partition(id));
    for entry in entries {
        log.append(vec![entry.clone()]);
        log.commit_to(entry.index);
        settle(store);
    }
}

/// A store with one sealed partition, which is mostly in shared files.
fn sealed(disk: &Arc<impl Disk + 'static>) -> Store {
    let mut store = open(disk, OPTIONS, &mut seeded(1));
    store.raise_version(Version::SAFEGUARDS);
    fill(&mut store, ID, &log_entries());
    store.seal(&ended(ID, &log_entries()), Vec::new(), Bytes::new());
    events(&mut store);
    store
}

fn shared_files(disk: &dyn Disk) -> Vec<FileName> {
    disk.list().unwrap().into_iter().filter(|file| matches!(file, FileName::Shared(_))).collect()
}

fn is_whole(store: &mut Store) -> bool {
    let read = read_all(store, ID, HashRange::ALL, 0, 1 << 20);
    read.is_ok_and(|(seen, _)| seen == records_of(&log_entries(), HashRange::ALL, 0))
}

fn lend(store: &mut Store, part: Part) -> Option<Bytes> {
    store.lend(0, ID, part);
    let lent =
        |event| if let Event::Upkeep(Upkeep::Lent { result, .. }) = event { result.ok() } else { None };
    events(store).into_iter().find_map(lent)
}

fn advanced(store: &mut Store) -> (Box<Repair>, Progress) {
    let step =
        |event| if let Event::Upkeep(Upkeep::Advanced(it, how)) = event { Some((it, how)) } else { None };
    events(store).into_iter().find_map(step).unwrap()
}

/// Says whether a few seconds of ticks report the partition as damaged.
fn ticks(store: &mut Store) -> bool {
    let tick = |_| {
        store.tick();
        events(store)
    };
    (0..6).flat_map(tick).filter(|event| matches!(event, Event::Damaged(ID))).count() > 0
}

/// Blanks two sectors in the middle of an entry, which is more than parity makes up for.
fn lose_entry(disk: &MemoryDisk, entry: &Entry) {
    lose_sectors(disk, entry, 1500);
}

fn lose_sectors(disk: &MemoryDisk, entry: &Entry, skip: usize) {
    for name in shared_files(disk) {
        disk.tamper(name, |file| {
            let find = |skip: usize| file.windows(32).position(|bytes| *bytes == entry.block[skip..][..32]);
            if let Some(at) = find(skip).or(find(skip + 100)) {
                file[at / 512 * 512..][..1024].fill(0);
            }
        });
    }
}

#[test]
fn a_chunk_is_made_whole_from_stubs_that_have_each_lost_another_entry() {
    let mut stores = [300, 301, 302].map(|first| {
        let disk = Arc::new(MemoryDisk::new());
        let mut store = sealed(&disk);
        log_entries()[first..320].iter().step_by(3).for_each(|entry| lose_entry(&disk, entry));
        assert!(!is_whole(&mut store));
        store
    });
    let (mut repair, mut answer) = (stores[0].plan_repair(ID, None).unwrap(), None);
    for step in 0..200 {
        stores[0].advance(repair, answer.take());
        let (next, progress) = advanced(&mut stores[0]);
        repair = next;
        match progress {
            Progress::Needs(part) => answer = lend(&mut stores[1 + step % 2], part),
            Progress::Paused => {}
            _ => break,
        }
    }
    assert!(is_whole(&mut stores[0]));
}

/// The one has lost an entry, and the other some bytes that are not of that entry.
#[test]
fn a_damaged_stub_and_a_damaged_chunk_that_is_written_out_repair_each_other() {
    let in_a_record = |entry: usize| {
        move |file: &[u8], _| {
            let find = |bytes: &[u8]| file.windows(32).position(|it| it == bytes);
            log_entries()[entry].block[1500..].chunks_exact(32).find_map(find).unwrap()
        }
    };
    [304, 306, 307].into_iter().for_each(|entry| repair_stub_and_chunk(in_a_record(entry)));
    // The chunk's index, and the end of its entry table.
    repair_stub_and_chunk(|_, chunk| chunk.start);
    repair_stub_and_chunk(|_, chunk| chunk.end - 32);
}

/// The bytes that the chunk has lost are of a record that the stub still has, in sectors beside those that it has lost.
#[test]
fn a_stub_and_a_chunk_that_have_each_lost_other_bytes_of_one_entry_repair_each_other() {
    repair_stub_and_chunk(|file, _| {
        let find = |bytes: &[u8]| file.windows(32).position(|it| it == bytes);
        log_entries()[305].block[3200..].chunks_exact(32).find_map(find).unwrap()
    });
}

#[test]
fn two_stubs_that_have_each_lost_other_sectors_of_one_entry_repair_each_other() {
    let mut stores = [1500, 3000].map(|skip| {
        let disk = Arc::new(MemoryDisk::new());
        let mut store = sealed(&disk);
        lose_sectors(&disk, &log_entries()[305], skip);
        assert!(!is_whole(&mut store));
        store
    });
    repair_each_other(&mut stores);
}

/// `place` says where the written-out file is damaged, given that file and the chunk in it.
#[track_caller]
fn repair_stub_and_chunk(place: impl Fn(&[u8], Range<usize>) -> usize) {
    let [stubs, written_out] = [(); 2].map(|()| Arc::new(MemoryDisk::new()));
    let mut stores = [sealed(&stubs), open(&written_out, OPTIONS.without_shared_files(), &mut seeded(1))];
    stores[1].raise_version(Version::SAFEGUARDS);
    fill(&mut stores[1], ID, &log_entries());
    stores[1].seal(&ended(ID, &log_entries()), Vec::new(), Bytes::new());
    events(&mut stores[1]);
    lose_entry(&stubs, &log_entries()[305]);
    written_out.tamper(FileName::Sealed(ID), |file| {
        let layout = Layout::parse(ID, file).unwrap();
        let offset = common::end_offset(&log_entries()[..305]);
        let chunk = layout.chunk_span(layout.chunks_from(offset).start);
        let at = place(file, chunk.start as usize..chunk.end as usize);
        file[at..][..32].fill(0);
    });
    assert!(!is_whole(&mut stores[0]));
    repair_each_other(&mut stores);
}

#[track_caller]
fn repair_each_other(stores: &mut [Store; 2]) {
    for node in [0, 1, 0] {
        let (mut repair, mut answer) = (stores[node].plan_repair(ID, None).unwrap(), None);
        for _ in 0..100 {
            stores[node].advance(repair, answer.take());
            let (next, progress) = advanced(&mut stores[node]);
            repair = next;
            match progress {
                Progress::Needs(part) => answer = lend(&mut stores[1 - node], part),
                Progress::Paused => {}
                _ => break,
            }
        }
    }
    assert!(stores.iter_mut().all(is_whole), "a copy is not whole");
}

#[test]
fn a_seal_does_not_replace_a_copy_that_has_just_finished() {
    let (lenders_disk, partition) = (Arc::new(MemoryDisk::new()), ended(ID, &log_entries()));
    let (mut lender, size) = (sealed(&lenders_disk), lenders_disk.size(FileName::Sealed(ID)).unwrap());
    let mut store = open(&Arc::new(MemoryDisk::new()), OPTIONS, &mut seeded(1));
    fill(&mut store, ID, &log_entries());

    let (mut repair, mut answer, mut is_last) =
        (store.plan_repair(ID, partition.ending).unwrap(), None, false);
    loop {
        store.advance(repair, answer.take());
        if is_last {
            assert!(store.seal(&partition, Vec::new(), Bytes::new()));
        }
        let (next, progress) = advanced(&mut store);
        repair = next;
        match progress {
            Progress::Needs(part) => {
                is_last = matches!(part, Part::Bytes { at, bytes } if at + u64::from(bytes) + 4096 > size);
                answer = lend(&mut lender, part);
            }
            Progress::Paused => {}
            other => break assert!(other == Progress::Finished && is_last),
        }
    }
    // The write-ahead log moves on, and shared files that nothing is known to need are deleted.
    (2..6).for_each(|id| fill(&mut store, PartitionId(id), &log_entries()));
    assert!(is_whole(&mut store));
}

#[test]
fn a_repair_that_runs_behind_a_seal_does_not_call_the_sealed_file_whole() {
    let (mut store, entries) =
        (open(&Arc::new(MemoryDisk::new()), OPTIONS, &mut seeded(1)), &log_entries()[..20]);
    fill(&mut store, ID, entries);
    let (repair, mut jobs) = (store.plan_repair(ID, None).unwrap(), Vec::new());
    store.seal(&ended(ID, entries), Vec::new(), Bytes::new());
    store.take_jobs(&mut jobs).unwrap();
    // The seal starts once the references of its stubs are durable.
    while jobs.iter().all(|job| job.lane() != tidelog_storage::Lane::Write) {
        jobs.drain(..).for_each(|job| store.finish(job.run()).unwrap());
        store.take_jobs(&mut jobs).unwrap();
    }
    store.advance(repair, None);
    jobs.into_iter().for_each(|job| store.finish(job.run()).unwrap());
    assert_eq!(advanced(&mut store).1, Progress::Failed);
}

#[test]
fn a_file_that_is_deleted_under_a_running_node_is_missed() {
    for is_shared in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
        let mut store = sealed(&disk);
        assert!(is_whole(&mut store) && !ticks(&mut store));
        let file = if is_shared { shared_files(&*disk)[1] } else { FileName::Sealed(ID) };
        std::fs::remove_file(folder.path().join(file.to_string())).unwrap();
        assert!(ticks(&mut store), "{file}");
    }
}

/// Chunks of this size are whole pages, which are written through a descriptor of their own.
#[test]
fn a_segment_that_is_deleted_while_it_is_being_written_stops_no_node() {
    for is_sealed in [false, true] {
        let (folder, entries) = (tempfile::tempdir().unwrap(), &log_entries()[..80]);
        let options =
            Options { chunk_bytes: 80 << 10, large_entry_bytes: 64 << 10, ..OPTIONS.without_shared_files() };
        let mut store = open(&Arc::new(RealDisk::open(folder.path()).unwrap()), options, &mut seeded(1));
        fill(&mut store, ID, &entries[..40]);
        std::fs::remove_file(folder.path().join(FileName::Segment(ID).to_string())).unwrap();
        fill(&mut store, ID, &entries[40..]);
        if is_sealed {
            store.seal(&ended(ID, entries), Vec::new(), Bytes::new());
            events(&mut store);
            let (seen, _) = read_all(&mut store, ID, HashRange::ALL, 0, 1 << 20).unwrap();
            assert!(store.has_sealed(ID) && seen == records_of(entries, HashRange::ALL, 0));
        }
        assert_eq!(ticks(&mut store), !is_sealed);
    }
}

/// The next write makes it again, or as long as it was, so no listing of the folder would miss it.
#[test]
fn a_segment_that_is_written_after_it_has_been_lost_is_known_to_have_holes() {
    let plain = OPTIONS.without_shared_files();
    let large = Options { large_entry_bytes: 1 << 10, ..plain };
    for (options, is_sealed, is_cut) in
        [(plain, false, false), (plain, true, false), (large, false, false), (plain, false, true)]
    {
        let (folder, entries) = (tempfile::tempdir().unwrap(), &log_entries()[..80]);
        let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
        let mut store = open(&disk, options, &mut seeded(1));
        fill(&mut store, ID, &entries[..40]);
        assert!(!ticks(&mut store));
        let path = folder.path().join(FileName::Segment(ID).to_string());
        if is_cut { std::fs::write(path, []) } else { std::fs::remove_file(path) }.unwrap();
        // This closes a deleted file's descriptor, as opening many others would.
        disk.size(FileName::Segment(ID)).unwrap();
        match is_sealed {
            true => assert!(store.seal(&ended(ID, &entries[..40]), Vec::new(), Bytes::new())),
            false => fill(&mut store, ID, &entries[40..]),
        }
        settle(&mut store);
        assert!(ticks(&mut store), "{options:?}, sealed: {is_sealed}, cut: {is_cut}");
    }
}

#[test]
fn what_deleted_write_ahead_files_held_is_written_again() {
    let (folder, entries) = (tempfile::tempdir().unwrap(), &log_entries()[..3]);
    let start = || open(&Arc::new(RealDisk::open(folder.path()).unwrap()), OPTIONS, &mut seeded(1));
    let mut store = start();
    fill(&mut store, ID, entries);
    for file in ["wal-0", "wal-1", "manifest-0", "manifest-1"] {
        std::fs::remove_file(folder.path().join(file)).unwrap();
    }
    ticks(&mut store);
    drop(store);
    let mut store = start();
    assert!(!store.was_damaged());
    assert_eq!(store.log(LogId::Partition(ID)).entries(1, u64::MAX, u64::MAX).unwrap(), entries);
}

#[test]
fn a_shared_file_that_was_there_at_the_start_is_not_stamped_before_it_is_read() {
    let disk = Arc::new(MemoryDisk::new());
    drop(sealed(&disk));
    let touched = Vec::from_iter(shared_files(&*disk).into_iter().filter(|file| !disk.is_stamped(*file)));
    let mut store = open(&disk, OPTIONS, &mut seeded(2));
    (2..6).for_each(|id| fill(&mut store, PartitionId(id), &log_entries()));
    assert!(!touched.is_empty() && !touched.iter().any(|file| disk.is_stamped(*file)));
    store.stamp_shared();
    settle(&mut store);
    assert!(disk.is_stamped(touched[0]));
}

#[test]
fn a_file_that_is_known_to_be_damaged_loses_its_stamp() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = sealed(&disk);
    lose_entry(&disk, &log_entries()[300]);
    disk.list().unwrap().into_iter().for_each(|file| disk.stamp(file));
    assert!(!is_whole(&mut store));
    let mut step = (store.plan_repair(ID, None).unwrap(), Progress::Paused);
    while step.1 == Progress::Paused {
        store.advance(step.0, None);
        step = advanced(&mut store);
    }
    assert!(!disk.is_stamped(FileName::Sealed(ID)));
    assert!(!shared_files(&*disk).into_iter().all(|file| disk.is_stamped(file)));
}

/// All that the file holds is still in memory, and can be written again.
#[test]
fn rot_in_a_write_ahead_file_is_not_left_for_a_start() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = open(&disk, OPTIONS, &mut seeded(1));
    fill(&mut store, ID, &log_entries()[..3]);
    disk.tamper(FileName::Wal(0), |file| file[4096..8192].fill(1));
    (0..100).for_each(|_| _ = ticks(&mut store));
    drop(store);
    assert!(!open(&disk, OPTIONS, &mut seeded(2)).was_damaged(), "the rot was left for the start");
}

#[test]
fn rot_in_a_snapshot_is_not_left_for_a_start() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = open(&disk, OPTIONS, &mut seeded(1));
    let (log, entries) = (store.log(LogId::Metadata), &log_entries()[..3]);
    log.append(entries.to_vec());
    log.commit_to(3);
    let position = tidelog_protocol::LogPosition { term: entries[2].term, index: 3 };
    log.save_snapshot(tidelog_storage::Snapshot { position, state: vec![7; 1 << 20].into() });
    settle(&mut store);
    let file = disk.list().unwrap().into_iter().find(|it| matches!(it, FileName::Snapshot(_))).unwrap();
    disk.tamper(file, |bytes| bytes.chunks_mut(4096).for_each(|page| page[0] ^= 1));
    (0..50).for_each(|_| _ = ticks(&mut store));
    drop((log, store));
    assert!(!open(&disk, OPTIONS, &mut seeded(2)).was_damaged(), "the rot was left for the start");
}

#[test]
#[allow(clippy::disallowed_methods, reason = "the bug takes two threads")]
fn a_quota_counts_once_what_two_threads_add_to_one_file() {
    let (folder, pages, limit) = (tempfile::tempdir().unwrap(), 4000, 1 << 25);
    std::fs::write(folder.path().join("quota"), format!("{limit}")).unwrap();
    let disk = RealDisk::open(folder.path()).unwrap();
    let free_bytes = disk.space().unwrap().free_bytes;
    let write = |page: u64| disk.write(FileName::Sealed(ID), page * 4096, &[1; 4096]).unwrap();
    std::thread::scope(|threads| {
        threads.spawn(|| (0..pages).for_each(write));
        (0..pages).for_each(|_| write(0));
    });
    assert_eq!(disk.space().unwrap().free_bytes, free_bytes - pages * 4096);
}

#[test]
fn a_folder_that_loses_its_id_twice_loses_no_file_of_records() {
    let disk = Arc::new(MemoryDisk::new());
    for round in 1..=2 {
        let mut store = open(&disk, OPTIONS.without_shared_files(), &mut seeded(round));
        [ID, PartitionId(2)].into_iter().for_each(|id| fill(&mut store, id, &log_entries()[..50]));
        store.seal(&ended(ID, &log_entries()[..50]), Vec::new(), Bytes::new());
        settle(&mut store);
        let names_the_node = |file: &FileName| matches!(file, FileName::Wal(_) | FileName::Manifest(_));
        disk.list().unwrap().into_iter().filter(names_the_node).for_each(|file| disk.lose(file));
    }
    open(&disk, OPTIONS, &mut seeded(3));
    let names = disk
        .list()
        .unwrap()
        .into_iter()
        .inspect(|it| assert_eq!(FileName::parse(&it.to_string()), Some(*it)));
    let orphans = Vec::from_iter(names.map(|it| it.to_string()).filter(|it| it.starts_with("orphan")));
    assert_eq!(orphans, ["orphan-1", "orphan-1.1", "orphan-segment-2", "orphan-segment-2.1"]);
}

#[test]
fn a_manifest_that_rots_under_a_running_node_is_written_again() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = open(&disk, OPTIONS, &mut seeded(1));
    for copy in [0, 1] {
        disk.tamper(FileName::Manifest(copy), |bytes| bytes[20] ^= 1);
        ticks(&mut store);
    }
    assert!(!open(&disk, OPTIONS, &mut seeded(2)).was_damaged());
}

/// An object can be overwritten between the read of its footer and that of a piece.
#[test]
fn a_footer_takes_no_count_from_another_objects_producer_table() {
    let producer = tidelog_protocol::ProducerId(7);
    let [ours, theirs] = [5, 3].map(|count| {
        let (disk, mut bytes) = (Arc::new(MemoryDisk::new()), Vec::new());
        let mut store = open(&disk, OPTIONS.without_shared_files(), &mut seeded(1));
        fill(&mut store, ID, &log_entries());
        store.seal(&ended(ID, &log_entries()), vec![(producer, count)], Bytes::new());
        events(&mut store);
        disk.tamper(FileName::Sealed(ID), |file| bytes = file.clone());
        bytes
    });
    let layout = Layout::parse(ID, &ours).unwrap();
    let span = layout.producer_span(producer).unwrap();
    let count_in = |file: &[u8]| layout.count_saved(producer, &file[span.start as usize..span.end as usize]);
    assert_eq!((count_in(&ours).ok().map(|it| it.next_seq), count_in(&theirs).ok()), (Some(5), None));
}
