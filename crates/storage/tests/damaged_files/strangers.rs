//! Files of another node's, or of another cluster's, have been put in the folder.

use tidelog_storage::OpenError;

use super::*;

#[test]
fn another_nodes_file_does_not_change_whose_folder_it_is() {
    for stray in [FileName::Wal(0), FileName::Manifest(0)] {
        let [ours, theirs] = [(); 2].map(|()| Arc::new(MemoryDisk::new()));
        let node = open(&ours, OPTIONS, &mut seeded(1)).node();
        for seed in 2..5 {
            open(&theirs, OPTIONS, &mut seeded(seed));
        }
        let mut other = open(&theirs, OPTIONS, &mut seeded(5));
        other.raise_version(Version::SAFEGUARDS);
        fill(&mut other, ID, &log_entries()[..1]);
        ours.tamper(stray, |file| *file = theirs.read(stray, 0, usize::MAX).unwrap());
        for seed in 6..8 {
            let store = open(&ours, OPTIONS, &mut seeded(seed));
            assert!(store.node() == node && store.was_damaged() && store.logs().is_empty(), "{stray}");
        }
    }
}

/// A build's newest version, and its cluster's.
type Release = (Version, Version);
const UPGRADED: Release = (Version::SAFEGUARDS, Version::SAFEGUARDS);
const NOT_UPGRADED: Release = (Version::SAFEGUARDS, Version::DIRECT_WRITES);
const OLD_BUILD: Release = (Version::DIRECT_WRITES, Version::DIRECT_WRITES);

#[test]
fn no_write_ahead_file_of_another_node_gives_entries_or_hides_ours() {
    for theirs in [UPGRADED, NOT_UPGRADED, OLD_BUILD] {
        plant_each_write_ahead_file(UPGRADED, theirs, [1, 120, 493]);
    }
}

#[test]
fn no_write_ahead_file_of_another_node_passes_for_ours_before_the_upgrade() {
    plant_each_write_ahead_file(NOT_UPGRADED, NOT_UPGRADED, [1, 120, 493]);
    plant_each_write_ahead_file(OLD_BUILD, NOT_UPGRADED, [1, 120, 493]);
}

#[test]
fn a_write_ahead_file_that_names_nobody_is_disowned_if_it_is_out_of_place() {
    plant_each_write_ahead_file(OLD_BUILD, OLD_BUILD, (1..490).step_by(48));
    plant_each_write_ahead_file(NOT_UPGRADED, OLD_BUILD, [1, 60, 120]);
}

/// The file has a place among ours, but its numbers are from a run that named this node in every write.
#[test]
fn an_old_builds_write_ahead_file_does_not_pass_for_part_of_a_run_of_this_build() {
    plant_each_write_ahead_file(NOT_UPGRADED, OLD_BUILD, (1..490).step_by(12));
    let (ours, entries) = (Arc::new(MemoryDisk::new()), log_entries());
    let mut store = open(&ours, SMALL_LOG, &mut seeded(1));
    store.raise_version(NOT_UPGRADED.1);
    fill(&mut store, ID, &entries[..493]);
    // The next write would be the first in their file.
    store.set_note("one more write", Bytes::new());
    settle(&mut store);
    drop(store);
    let theirs = folder_of(2, OLD_BUILD, PartitionId(2), &entries);
    ours.tamper(FileName::Wal(4), |file| *file = contents(&theirs, FileName::Wal(2)));
    assert_eq!(open(&ours, SMALL_LOG, &mut seeded(3)).logs(), [LogId::Partition(ID)]);
    assert!(ours.list().unwrap().contains(&FileName::Orphan(Orphaned::Wal, 4, 0)), "it passes for ours");
}

/// No write is missing before it, so an operator need not say whose it is.
#[test]
fn an_old_builds_write_ahead_file_within_a_run_of_this_build_is_disowned_without_asking() {
    // Only blocks of these sizes give the writes such numbers.
    common::use_flat_blocks();
    let ours = folder_of(1, NOT_UPGRADED, ID, &log_entries()[..493]);
    let theirs = folder_of(2, OLD_BUILD, PartitionId(2), &log_entries());
    ours.tamper(FileName::Wal(0), |file| *file = contents(&theirs, FileName::Wal(4)));
    assert_eq!(open(&ours, SMALL_LOG, &mut seeded(3)).logs(), [LogId::Partition(ID)]);
    assert!(ours.list().unwrap().contains(&FileName::Orphan(Orphaned::Wal, 0, 0)), "it passes for ours");
}

/// One write is missing before it, which could have been a start of the old build.
#[test]
fn an_old_builds_write_ahead_file_after_a_small_gap_stops_the_start_until_it_is_moved_away() {
    // Only blocks of these sizes give the writes such numbers.
    common::use_flat_blocks();
    assert!(plant_each_write_ahead_file(NOT_UPGRADED, OLD_BUILD, [493]) > 0);
}

/// Any of those files could be replaced by one whose numbers fit.
#[test]
fn the_files_that_an_old_build_wrote_are_soon_done_without() {
    let (disk, entries) = (folder_of(1, OLD_BUILD, ID, &log_entries()[..493]), log_entries());
    let before = disk.copy();
    let mut store = open(&disk, SMALL_LOG, &mut seeded(3));
    store.raise_version(NOT_UPGRADED.1);
    (0..3).for_each(|_| _ = ticks(&mut store));
    drop(store);
    for file in before.list().unwrap().into_iter().filter(|it| matches!(it, FileName::Wal(_))) {
        disk.tamper(file, |bytes| {
            let old = contents(&before, file);
            bytes
                .chunks_mut(512)
                .zip(old.chunks(512))
                .filter(|(new, old)| new == old)
                .for_each(|it| it.0.fill(0));
        });
    }
    let mut store = open(&disk, SMALL_LOG, &mut seeded(4));
    assert!(!store.was_damaged(), "it rests on files that name nobody");
    assert_eq!(store.log(LogId::Partition(ID)).last_index(), entries[492].index);
}

/// Nameless writes then follow named ones, and named ones follow those.
#[test]
fn no_write_ahead_file_is_disowned_for_going_back_to_an_old_build() {
    let (disk, entries) = (Arc::new(MemoryDisk::new()), log_entries());
    for (run, length) in (0..40).zip([1, 200, 30, 493, 90].into_iter().cycle()) {
        let (newest, version) = [NOT_UPGRADED, OLD_BUILD][run as usize % 2];
        let options = Options { versions: Versions::up_to(newest), ..SMALL_LOG };
        let mut store = open(&disk, options, &mut seeded(run));
        assert!(!store.was_damaged(), "at start {run}");
        store.raise_version(version);
        fill(&mut store, PartitionId(run + 1), &entries[..length]);
    }
}

/// Only the start's write says that those before and after it are of two runs.
#[test]
fn a_lost_start_costs_no_write_ahead_file_of_the_run_before_or_after() {
    let (entries, mut disowned) = (log_entries(), Vec::new());
    let damage = [(2, 0), (2, 1), (20, 0), (20, 1)];
    for (earlier, (newest, version)) in [(OLD_BUILD, NOT_UPGRADED), (NOT_UPGRADED, OLD_BUILD)] {
        for (length, (more, byte)) in (1..140).flat_map(|length| damage.map(|it| (length, it))) {
            let disk = folder_of(1, earlier, ID, &entries[..length]);
            let options = Options { versions: Versions::up_to(newest), ..SMALL_LOG };
            let (before, mut store) = (disk.copy(), open(&disk, options, &mut seeded(2)));
            let (file, start) = first_change(&before, &disk);
            store.raise_version(version);
            fill(&mut store, ID, &entries[length..length + more]);
            drop(store);
            disk.tamper(file, |file| file[start].fill(byte));
            if let Err(OpenError::UnprovenFile(_)) =
                Store::open(Arc::new((*disk).clone()), SMALL_LOG, &mut seeded(3))
            {
                assert_eq!(newest, OLD_BUILD.0, "it is asked though the old build did not run last");
                open(&disk, options, &mut seeded(4));
            }
            let left = open(&disk, SMALL_LOG, &mut seeded(3)).log(LogId::Partition(ID)).last_index();
            if disk.list().unwrap().iter().any(|it| matches!(it, FileName::Orphan(Orphaned::Wal, ..))) {
                disowned.push((newest, length + more, left));
            }
        }
    }
    assert!(
        disowned.is_empty(),
        "its own file is disowned (build, entries saved, entries left): {disowned:?}"
    );
}

/// The sectors of a write-ahead file that have been written since `before`.
fn first_change(before: &MemoryDisk, after: &MemoryDisk) -> (FileName, Range<usize>) {
    let change = |file| {
        let (old, new) = (contents(before, file), contents(after, file));
        let differs = |at: &usize| old.get(*at..at + 512) != new.get(*at..at + 512);
        let sectors = Vec::from_iter((0..new.len()).step_by(512).filter(differs));
        Some((file, *sectors.first()?..sectors.last()? + 512))
    };
    after.list().unwrap().into_iter().filter(|it| matches!(it, FileName::Wal(_))).find_map(change).unwrap()
}

/// The two nodes have made the same number of writes of the same sizes, so the file has a place among ours.
/// It shows a limit: docs/limits.md#a-wal-n-file-that
#[test]
#[should_panic(expected = "passes for ours")]
fn known_issue_an_old_builds_write_ahead_file_passes_for_ours_if_its_numbers_fit() {
    // Only blocks of these sizes give the writes such numbers.
    common::use_flat_blocks();
    plant_each_write_ahead_file(OLD_BUILD, OLD_BUILD, [493]);
}

/// It may have been moved here by mistake, or be ours after all.
#[test]
fn a_write_ahead_file_that_is_disowned_is_kept() {
    let theirs = folder_of(2, NOT_UPGRADED, PartitionId(2), &log_entries()[..1]);
    let (ours, stray) =
        (folder_of(1, NOT_UPGRADED, ID, &log_entries()[..1]), contents(&theirs, FileName::Wal(0)));
    ours.tamper(FileName::Wal(1), |file| file.clone_from(&stray));
    for seed in 3..5 {
        assert!(open(&ours, SMALL_LOG, &mut seeded(seed)).was_damaged());
        assert!(contents(&ours, FileName::Orphan(Orphaned::Wal, 1, 0)) == stray, "it is deleted");
    }
}

/// A file that has been disowned explains a gap before the next as well as damage does.
#[test]
fn a_file_of_ours_is_not_disowned_for_following_one_that_was_replaced() {
    let theirs = folder_of(2, NOT_UPGRADED, PartitionId(2), &log_entries());
    let wal_files =
        |disk: &MemoryDisk| disk.list().unwrap().into_iter().filter(|it| matches!(it, FileName::Wal(_)));
    for length in (1..490).step_by(24) {
        let folder = || folder_of(1, OLD_BUILD, ID, &log_entries()[..length]);
        for (victim, stray) in
            wal_files(&folder()).flat_map(|it| wal_files(&theirs).map(move |stray| (it, stray)))
        {
            let ours = folder();
            ours.tamper(victim, |file| *file = contents(&theirs, stray));
            open(&ours, SMALL_LOG, &mut seeded(3));
            for file in ours.list().unwrap() {
                if let FileName::Orphan(Orphaned::Wal, number, _) = file {
                    assert_eq!(FileName::Wal(number), victim, "{length} entries, and their {stray}");
                }
            }
        }
    }
}

const SMALL_LOG: Options = Options { wal_bytes: 1 << 20, least_shared_percent: 101, ..OPTIONS };

fn contents(disk: &MemoryDisk, file: FileName) -> Vec<u8> {
    disk.read(file, 0, usize::MAX).unwrap()
}

fn folder_of(seed: u64, (newest, version): Release, id: PartitionId, entries: &[Entry]) -> Arc<MemoryDisk> {
    let (disk, versions) = (Arc::new(MemoryDisk::new()), Versions::up_to(newest));
    let mut store = open(&disk, Options { versions, ..SMALL_LOG }, &mut seeded(seed));
    store.raise_version(version);
    fill(&mut store, id, entries);
    disk
}

/// Our folder has each of these `lengths` in turn, in entries. Says how many starts were refused until the file had been moved away.
fn plant_each_write_ahead_file(
    ours: Release,
    theirs: Release,
    lengths: impl IntoIterator<Item = usize>,
) -> usize {
    let mut refused = 0;
    let (entries, files) = (log_entries(), |disk: &MemoryDisk| disk.list().unwrap().into_iter());
    let theirs = folder_of(2, theirs, PartitionId(2), &entries);
    for length in lengths {
        for stray in files(&theirs).filter(|file| matches!(file, FileName::Wal(_))) {
            let ours = folder_of(1, ours, ID, &entries[..length]);
            let Some(last) = files(&ours).rfind(|file| matches!(file, FileName::Wal(_))) else { panic!() };
            ours.tamper(last, |file| *file = theirs.read(stray, 0, usize::MAX).unwrap());
            if let Err(OpenError::UnprovenFile(file)) =
                Store::open(Arc::new((*ours).clone()), SMALL_LOG, &mut seeded(3))
            {
                assert_eq!(file, last);
                ours.lose(file);
                refused += 1;
            }
            let logs = open(&ours, SMALL_LOG, &mut seeded(3)).logs();
            assert!(!logs.contains(&LogId::Partition(PartitionId(2))), "{stray} passes for ours");
            assert!(length > 1 || logs == [LogId::Partition(ID)], "{stray} hides ours");
        }
    }
    refused
}

/// The same entries, with other bytes in each record's value.
fn others_entries() -> Vec<Entry> {
    let forge = |entry| common::changed(entry, |_, value| *value.last_mut().unwrap() ^= 1);
    log_entries().into_iter().map(forge).collect()
}

/// Our folder with an open partition, and another cluster's with the same one.
fn twins() -> ([Arc<MemoryDisk>; 2], Store) {
    let disks = [(); 2].map(|()| Arc::new(MemoryDisk::new()));
    let [_, theirs] = [(&disks[0], log_entries()), (&disks[1], others_entries())].map(|(disk, entries)| {
        let mut store = open(disk, OPTIONS.without_shared_files(), &mut seeded(1));
        fill(&mut store, ID, &entries);
        store
    });
    (disks, theirs)
}

#[test]
fn another_clusters_segment_gives_no_records_and_no_entries() {
    let ([ours, theirs], _) = twins();
    let file = FileName::Segment(ID);
    ours.tamper(file, |bytes| *bytes = theirs.read(file, 0, usize::MAX).unwrap());
    let mut store = open(&ours, OPTIONS, &mut seeded(2));
    assert!(read_all(&mut store, ID, HashRange::ALL, 0, 1 << 20).is_err());
    assert!(store.log(LogId::Partition(ID)).entries(1, 2, u64::MAX).is_err());
}

#[test]
fn another_clusters_sealed_file_does_not_take_the_place_of_a_log() {
    let ([ours, theirs], mut other) = twins();
    other.seal(&ended(ID, &others_entries()), Vec::new(), Bytes::new());
    settle(&mut other);
    ours.write(FileName::Sealed(ID), 0, &theirs.read(FileName::Sealed(ID), 0, usize::MAX).unwrap()).unwrap();
    let mut store = open(&ours, OPTIONS, &mut seeded(2));
    store.log(LogId::Partition(ID)).commit_to(500);
    assert!(is_whole(&mut store));
}
