//! A deleted stream's records leave the files that they share with others'.

mod common;

use std::sync::Arc;

use common::{ended, entries, events, open, read_all, records_of, seeded, settle, try_settle};
use tidelog_protocol::{Ending, HashRange, KeyHash, LogId, PartitionId, ProducerId, Record, Timestamp};
use tidelog_storage::{Disk, Entry, Event, FileName, Job, Lane, MemoryDisk, Options, Replayer, Store};

const KEPT: PartitionId = PartitionId(1);
const DELETED: PartitionId = PartitionId(2);
const ENTRIES: u64 = 100;
const MARK: u8 = 0xde;
const SHARING: Options = Options {
    chunk_bytes: 64 << 10,
    chunk_entries: 4096,
    large_entry_bytes: 16 << 10,
    wal_bytes: 4 << 20,
    ..Options::TINY
};

fn kept() -> Vec<Entry> {
    entries(ENTRIES as usize, 60, 200, &mut seeded(0))
}

fn deleted() -> Vec<Entry> {
    // A packed block of the longer one is compressed.
    let value = &[MARK; 300][..if common::has_flat_blocks() { 100 } else { 300 }];
    let entry = |offset| {
        let block = common::block_of(offset, Timestamp(1), &[Record::new(KeyHash(1), b"van", value)]);
        Entry { index: offset + 1, term: 1, block, ..Entry::default() }
    };
    (0..ENTRIES).map(entry).collect()
}

/// Both have been written side by side, and one has just been removed.
fn after_a_deletion(options: Options) -> (Arc<MemoryDisk>, Store) {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = open(&disk, options, &mut seeded(2));
    for (kept, deleted) in kept().into_iter().zip(deleted()) {
        for (id, entry) in [(KEPT, kept), (DELETED, deleted)] {
            let (log, index) = (store.log(LogId::Partition(id)), entry.index);
            log.append(vec![entry]);
            log.commit_to(index);
        }
        settle(&mut store);
    }
    store.remove(LogId::Partition(DELETED));
    store.erase_deleted();
    settle(&mut store);
    (disk, store)
}

/// A file's bytes, and after them what every compressed frame in it unpacks to. A search for a value needs this.
fn unpacked(disk: &dyn Disk, file: FileName) -> Vec<u8> {
    let mut all = disk.read(file, 0, usize::MAX).unwrap();
    let bodies = match file {
        FileName::Wal(_) | FileName::Shared(_) => {
            Vec::from_iter(all.chunks_exact(512).map(|it| &it[16..508])).concat()
        }
        _ => all.clone(),
    };
    let is_marked =
        |at: &usize| matches!(bodies[*at..].first_chunk(), Some(b"\x28\xb5\x2f\xfd" | b"tls\x83"));
    for at in (0..bodies.len()).filter(is_marked) {
        let stored = tidelog_protocol::compression::frame_bytes(&bodies[at..]).unwrap_or(0);
        _ = tidelog_protocol::compression::decompress(&bodies[at..][..stored], 16 << 20, &mut all);
    }
    all
}

fn files_with_deleted_records(disk: &MemoryDisk) -> Vec<FileName> {
    let has_any = |file: &FileName| unpacked(disk, *file).chunks_exact(32).any(|it| it == [MARK; 32]);
    disk.list().unwrap().into_iter().filter(has_any).collect()
}

/// Says whether the disk has lasted.
fn run(store: &mut Store) -> bool {
    (0..30).all(|_| {
        store.tick();
        try_settle(store).is_ok()
    })
}

#[test]
fn a_deleted_streams_records_leave_every_file() {
    for options in [SHARING, Options { least_shared_percent: 101, ..SHARING }] {
        let (disk, _) = after_a_deletion(options);
        let shares = files_with_deleted_records(&disk).iter().any(|it| matches!(it, FileName::Shared(_)));
        assert_eq!(shares, options.least_shared_percent < 100);
        for changes in (0..40).map(|n| n + n * n / 8).chain([u64::MAX / 2]) {
            let (disk, mut store) = after_a_deletion(options);
            disk.fail_after(changes);
            let has_lasted = run(&mut store);
            if has_lasted {
                assert_eq!(files_with_deleted_records(&disk), []);
            }
            drop(store);
            disk.crash(&mut seeded(changes));
            let mut store = open(&disk, options, &mut seeded(3));
            let log = store.log(LogId::Partition(KEPT));
            assert!(!store.was_damaged() && !log.is_demoted(), "after {changes} changes");
            log.commit_to(ENTRIES);
            assert!(run(&mut store));
            assert_eq!(files_with_deleted_records(&disk), [], "after {changes} changes");
            let (seen, _) = read_all(&mut store, KEPT, HashRange::ALL, 0, 1 << 20).unwrap();
            assert!(seen == records_of(&kept(), HashRange::ALL, 0));
            if has_lasted {
                break;
            }
        }
    }
}

#[test]
fn a_shared_file_stays_while_a_chunk_that_is_partly_in_it_cannot_be_rebuilt() {
    let (disk, mut store) = after_a_deletion(SHARING);
    let file = FileName::Shared(3);
    disk.write(file, 128 << 10, &[0x5a; 8192]).unwrap();
    assert!(run(&mut store));
    assert!(disk.list().unwrap().contains(&file), "the rest of that chunk has gone");
}

#[test]
fn such_a_shared_file_stays_on_a_full_disk_too() {
    let (disk, mut store) = after_a_deletion(Options { reserve_bytes: 8 << 20, ..SHARING });
    let file = FileName::Shared(3);
    disk.write(file, 128 << 10, &[0x5a; 8192]).unwrap();
    assert!(run(&mut store));
    disk.set_capacity(Some(disk.used_bytes() * 13 / 10));
    assert!(run(&mut store));
    assert!(disk.list().unwrap().contains(&file), "the rest of that chunk has gone");
}

#[test]
fn such_a_shared_file_stays_though_the_stub_is_lost_too() {
    let (disk, mut store) = after_a_deletion(SHARING);
    let (file, segment) = (FileName::Shared(3), FileName::Segment(KEPT));
    disk.write(file, 128 << 10, &[0x5a; 8192]).unwrap();
    disk.write(segment, 320 << 10, &[0; 128 << 10]).unwrap();
    assert!(run(&mut store));
    assert!(disk.list().unwrap().contains(&file), "the rest of that chunk has gone");
}

/// Others' shared files could be emptied, but nothing says that it would free any room.
#[test]
#[should_panic(expected = "deleted records stay")]
fn known_issue_damage_that_nobody_repairs_holds_up_an_erasure() {
    let (disk, mut store) = after_a_deletion(SHARING);
    disk.write(FileName::Shared(3), 128 << 10, &[0x5a; 8192]).unwrap();
    assert!((0..10).all(|_| run(&mut store)));
    assert!(files_with_deleted_records(&disk).is_empty(), "deleted records stay");
}

#[test]
fn a_deleted_streams_dropped_tail_goes_and_anothers_stays_through_any_crash() {
    for changes in 0..12 {
        let disk = Arc::new(MemoryDisk::new());
        let mut store = open(&disk, SHARING, &mut seeded(2));
        for id in [DELETED, KEPT] {
            store.log(LogId::Partition(id)).append(deleted());
            store.log(LogId::Partition(id)).append(vec![Entry { index: 1, term: 2, ..Entry::default() }]);
        }
        store.remove(LogId::Partition(DELETED));
        store.erase_deleted();
        settle(&mut store);
        let lines_of = |id: PartitionId| {
            let text = String::from_utf8(disk.read(FileName::Dropped(0), 0, usize::MAX).unwrap()).unwrap();
            text.matches(&format!(r#"{{"partition":{id},"#)).count() as u64
        };
        let is_listed = |store: &mut Store| {
            store.tick();
            events(store).iter().any(|it| matches!(it, Event::DroppedTails(ids) if ids.contains(&DELETED)))
        };
        assert!((0..30).any(|_| is_listed(&mut store)) && lines_of(DELETED) == ENTRIES);
        disk.fail_after(changes);
        store.erase_dropped_tails(vec![DELETED]);
        _ = try_settle(&mut store);
        drop(store);
        disk.crash(&mut seeded(changes));
        let mut store = open(&disk, SHARING, &mut seeded(3));
        if (0..30).any(|_| is_listed(&mut store)) {
            store.erase_dropped_tails(vec![DELETED]);
            settle(&mut store);
        }
        assert_eq!([DELETED, KEPT].map(lines_of), [0, ENTRIES], "after {changes} changes");
        assert!(!disk.list().unwrap().contains(&FileName::Dropped(2)));
    }
}

/// The two jobs are in different lanes.
#[test]
#[allow(clippy::disallowed_methods, reason = "the bug takes two threads")]
fn a_tail_that_is_dropped_while_anothers_is_erased_stays() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = open(&disk, SHARING, &mut seeded(2));
    let drop_a_tail = |store: &mut Store, id| {
        store.log(LogId::Partition(id)).append(deleted());
        store.log(LogId::Partition(id)).append(vec![Entry { index: 1, term: 2, ..Entry::default() }]);
        store.remove(LogId::Partition(id));
    };
    for round in 0..100 {
        let (gone, living) = (PartitionId(10 + 2 * round), PartitionId(11 + 2 * round));
        disk.remove(FileName::Dropped(0)).unwrap();
        drop_a_tail(&mut store, gone);
        settle(&mut store);
        store.erase_dropped_tails(vec![gone]);
        drop_a_tail(&mut store, living);
        let mut jobs = Vec::new();
        store.take_jobs(&mut jobs).unwrap();
        let (wal, others): (Vec<_>, Vec<_>) = jobs.into_iter().partition(|it| it.lane() == Lane::Wal);
        let barrier = std::sync::Barrier::new(2);
        let done = std::thread::scope(|threads| {
            let run = |jobs: Vec<Job>| {
                let barrier = &barrier;
                threads.spawn(move || {
                    barrier.wait();
                    Vec::from_iter(jobs.into_iter().map(|job| job.run()))
                })
            };
            [run(wal), run(others)].map(|it| it.join().unwrap())
        });
        done.into_iter().flatten().for_each(|done| store.finish(done).unwrap());
        settle(&mut store);
        let text = String::from_utf8(disk.read(FileName::Dropped(0), 0, usize::MAX).unwrap()).unwrap();
        assert_eq!(text.matches(&format!(r#"{{"partition":{living},"#)).count() as u64, ENTRIES);
    }
}

/// The entries so far, as those of a partition without tables.
#[derive(Default)]
struct Plain(Vec<Entry>);

impl Replayer for Plain {
    fn apply(&mut self, entry: &Entry) -> bool {
        self.0.push(entry.clone());
        true
    }

    fn ending(&self) -> Ending {
        ended(KEPT, &self.0).ending.unwrap()
    }

    fn into_tables(self) -> (Vec<(ProducerId, u64)>, bytes::Bytes) {
        Default::default()
    }
}

#[test]
fn an_erasure_goes_on_once_the_damaged_file_has_been_shortened_through_any_crash() {
    for (changes, has_footer) in (0..24).flat_map(|changes| [(changes, true), (changes, false)]) {
        let (disk, mut store) = after_a_deletion(SHARING);
        let whole = ended(KEPT, &kept());
        assert!(store.seal(&whole, Vec::new(), Default::default()));
        settle(&mut store);
        disk.write(FileName::Shared(3), 128 << 10, &[0x5a; 8192]).unwrap();
        disk.tamper(FileName::Sealed(KEPT), |file| {
            file.truncate(file.len() - if has_footer { 0 } else { 20 })
        });
        assert!(run(&mut store) && !files_with_deleted_records(&disk).is_empty());

        store.measure_start(KEPT, whole.ending.unwrap(), Plain::default());
        let measured =
            |event| if let Event::Measured(_, _, start) = event { Some(start.ending) } else { None };
        let ending = events(&mut store).into_iter().find_map(measured).unwrap();
        let start = &kept()[..ending.position.index as usize];
        let short = ended(KEPT, start);
        assert!(short.ending == Some(ending) && (1..ENTRIES).contains(&ending.position.index));

        disk.fail_after(changes);
        store.shorten(&short, Plain::default());
        _ = try_settle(&mut store);
        drop(store);
        disk.crash(&mut seeded(changes));
        let mut store = open(&disk, SHARING, &mut seeded(3));
        store.shorten(&short, Plain::default());
        assert!((0..10).all(|_| run(&mut store)));
        assert_eq!(files_with_deleted_records(&disk), []);
        assert_eq!(
            read_all(&mut store, KEPT, HashRange::ALL, 0, 1 << 20).unwrap().0,
            records_of(start, HashRange::ALL, 0)
        );
    }
}

#[test]
fn a_file_is_not_shortened_to_an_ending_of_other_records() {
    let (disk, mut store) = after_a_deletion(SHARING);
    assert!(store.seal(&ended(KEPT, &kept()), Vec::new(), Default::default()));
    settle(&mut store);
    let before = disk.read(FileName::Sealed(KEPT), 0, usize::MAX).unwrap();
    let mut other = ended(KEPT, &kept()[..10]);
    other.ending.iter_mut().for_each(|ending| ending.digest = ending.digest.then(b"more"));
    store.shorten(&other, Plain::default());
    settle(&mut store);
    assert!(disk.read(FileName::Sealed(KEPT), 0, usize::MAX).unwrap() == before);
}

/// The deleted stream's partition has expired earlier, and its files have become part of the log again.
#[test]
fn a_deleted_streams_records_do_not_live_on_in_files_that_are_reused() {
    let erase_after = |kept_entries: usize| {
        let disk = Arc::new(MemoryDisk::new());
        let mut store = open(&disk, SHARING, &mut seeded(2));
        let write = |store: &mut Store, id: PartitionId, entry: Entry| {
            let (log, index) = (store.log(id.into()), entry.index);
            log.append([entry]);
            log.commit_to(index);
            settle(store);
        };
        for entry in entries(1000, 10, 200, &mut seeded(0)) {
            write(&mut store, DELETED, Entry { command: vec![MARK; 10_000].into(), ..entry });
        }
        store.remove(DELETED.into());
        let kept = entries(kept_entries + 8, 60, 200, &mut seeded(1));
        kept[..kept_entries].iter().for_each(|entry| write(&mut store, KEPT, entry.clone()));
        store.erase_deleted();
        for entry in &kept[kept_entries..] {
            store.tick();
            write(&mut store, KEPT, entry.clone());
        }
        assert!(run(&mut store));
        for file in disk.list().unwrap() {
            let bytes = disk.read(file, 0, usize::MAX).unwrap();
            assert!(
                !bytes.chunks_exact(32).any(|it| it == [MARK; 32]),
                "{file}, after {kept_entries} entries"
            );
        }
        assert!(store.log(KEPT.into()).entries(1, u64::MAX, u64::MAX).unwrap() == kept);
    };
    let ((), reached) = tidelog_protocol::marks::watch(|| (0..200).step_by(40).for_each(erase_after));
    assert!(reached.contains_key("storage: a dead shared file was reused"));
}

#[test]
fn an_erasure_is_paced_by_its_bytes_however_small_the_chunks_are() {
    let disk = Arc::new(MemoryDisk::new());
    let options = Options { chunk_bytes: 256 << 10, chunk_entries: 4, ..SHARING };
    let mut store = open(&disk, options, &mut seeded(2));
    for entry in entries(2000, 60, 200, &mut seeded(0)) {
        let (log, index) = (store.log(KEPT.into()), entry.index);
        log.append([entry]);
        log.commit_to(index);
        settle(&mut store);
    }
    let mut shared = disk.list().unwrap();
    shared.retain(|it| matches!(it, FileName::Shared(_)));
    store.erase_deleted();
    settle(&mut store);
    let mut tick = || {
        let before = store.counters().file_bytes;
        store.tick();
        settle(&mut store);
        store.counters().file_bytes - before
    };
    let written = Vec::from_iter((0..30).map(|_| tick()));
    assert!(written.iter().any(|it| *it > 8 << 20) && written.iter().all(|it| *it < 17 << 20), "{written:?}");
    assert!(disk.list().unwrap().iter().all(|it| !shared.contains(it)));
}

/// The store cannot tell whose it is, and nor can a replayer unless the log is signed. No log of before cluster version 6 is.
#[test]
fn the_start_of_a_file_without_a_footer_is_left_to_the_replayer_to_judge() {
    let (disk, mut store) = after_a_deletion(Options { least_shared_percent: 101, ..SHARING });
    assert!(store.seal(&ended(KEPT, &kept()), Vec::new(), Default::default()));
    settle(&mut store);
    disk.tamper(FileName::Sealed(KEPT), |file| file.truncate(file.len() / 2));
    let ours = ended(KEPT, &entries(2 * ENTRIES as usize, 60, 200, &mut seeded(1)));
    store.measure_start(KEPT, ours.ending.unwrap(), Plain::default());
    let measured = |event| if let Event::Measured(_, _, start) = event { Some(start.ending) } else { None };
    assert!(events(&mut store).into_iter().find_map(measured).unwrap().offset > 0);
}
