//! The store on the real file system.

mod common;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use common::{ended, entries, events, open, read_all, records_of, seeded, settle};
use tidelog_protocol::{HashRange, LogId, PartitionId, Versions};
use tidelog_storage::{Disk, Entry, FileName, OpenError, Options, Proof, RealDisk, Store};

const OPEN: PartitionId = PartitionId(1);
const SEALED: PartitionId = PartitionId(2);

fn start(folder: &Path, seed: u64) -> Store {
    open(&Arc::new(RealDisk::open(folder).unwrap()), Options::TINY, &mut seeded(seed))
}

fn write(store: &mut Store, partition: PartitionId, entries: &[Entry]) {
    let log = store.log(LogId::Partition(partition));
    for entry in entries {
        log.append(vec![entry.clone()]);
        log.commit_to(entry.index);
        settle(store);
    }
}

#[test]
fn two_nodes_cannot_share_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    let first = RealDisk::open(folder.path()).unwrap();
    assert!(matches!(RealDisk::open(folder.path()), Err(OpenError::Locked(_))));
    drop(first);
    assert!(RealDisk::open(folder.path()).is_ok());
}

#[test]
#[allow(clippy::disallowed_methods, reason = "it waits for a real thread")]
fn large_files_are_gone_at_once_and_freed_soon_and_their_other_links_are_left_whole() {
    let (folder, bytes) = (tempfile::tempdir().unwrap(), vec![1; 9 << 20]);
    fs::write(folder.path().join("trash-1"), &bytes).unwrap();
    let (disk, backup) = (RealDisk::open(folder.path()).unwrap(), folder.path().join("backup"));
    let files = [FileName::Sealed(OPEN), FileName::Sealed(SEALED)];
    files.iter().for_each(|file| disk.write(*file, 0, &bytes).unwrap());
    fs::hard_link(folder.path().join(files[0].to_string()), &backup).unwrap();
    files.iter().for_each(|file| disk.remove(*file).unwrap());
    assert_eq!(disk.list().unwrap(), []);
    let is_emptied = |_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        fs::read_dir(folder.path()).unwrap().count() == 1
    };
    assert!((0..6000).any(is_emptied));
    assert!(fs::read(backup).unwrap() == bytes);
}

#[test]
fn a_restart_finds_everything() {
    let parent = tempfile::tempdir().unwrap();
    let (folder, entries) = (parent.path().join("not/yet/made"), entries(100, 3, 50, &mut seeded(0)));
    let mut store = start(&folder, 1);
    write(&mut store, OPEN, &entries);
    write(&mut store, SEALED, &entries);
    store.seal(&ended(SEALED, &entries), Vec::new(), Bytes::new());
    settle(&mut store);
    let (node, watermark) = (store.node(), store.watermark());
    drop(store);

    let mut store = start(&folder, 2);
    assert!(store.node() == node && store.has_written(watermark) && !store.was_damaged());
    assert_eq!(store.log(LogId::Partition(OPEN)).entries(1, 101, u64::MAX).unwrap(), entries);
    let (seen, _) = read_all(&mut store, SEALED, HashRange::ALL, 0, 1000).unwrap();
    assert_eq!(seen, records_of(&entries, HashRange::ALL, 0));
}

#[test]
fn a_copied_folder_keeps_its_data_and_is_demoted() {
    let (folder, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (mut store, entries) = (start(folder.path(), 1), entries(20, 3, 50, &mut seeded(0)));
    write(&mut store, OPEN, &entries[..10]);
    for file in fs::read_dir(folder.path()).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    write(&mut store, OPEN, &entries[10..]);

    let mut restored = start(copy.path(), 2);
    assert!(
        restored.node() == store.node() && restored.was_damaged() && !restored.has_written(store.watermark())
    );
    let log = restored.log(LogId::Partition(OPEN));
    assert!(log.is_demoted());
    assert_eq!(log.entries(1, 21, u64::MAX).unwrap(), entries[..10]);
}

#[test]
fn a_quota_fills_the_disk_until_it_is_lifted() {
    let (folder, entries) = (tempfile::tempdir().unwrap(), entries(400, 2, 1000, &mut seeded(0)));
    fs::write(folder.path().join("quota"), "400000\n").unwrap();
    let mut store = start(folder.path(), 1);
    let mut rest = entries.iter();
    while !store.is_full() {
        write(&mut store, OPEN, std::slice::from_ref(rest.next().unwrap()));
    }
    assert_eq!(store.durable(), store.written(), "the disk is called full while writes still succeed");

    write(&mut store, OPEN, rest.as_slice());
    let used: u64 =
        fs::read_dir(folder.path()).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(used <= 400_000 && store.durable() < store.written());

    fs::remove_file(folder.path().join("quota")).unwrap();
    store.tick();
    assert!(events(&mut store).is_empty() && !store.is_full() && store.durable() == store.written());
    drop(store);
    assert_eq!(
        start(folder.path(), 2).log(LogId::Partition(OPEN)).entries(1, 401, u64::MAX).unwrap(),
        entries
    );
}

/// A quarter of such a disk is no bytes at all.
#[test]
fn a_quota_of_nothing_keeps_the_disk_full() {
    let folder = tempfile::tempdir().unwrap();
    let mut store = start(folder.path(), 1);
    for quota in ["0", "0", "3"] {
        fs::write(folder.path().join("quota"), quota).unwrap();
        store.tick();
        settle(&mut store);
        assert!(store.is_full(), "a quota of {quota} leaves room");
    }
}

#[test]
fn a_stamp_lasts_until_the_file_is_written_to() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, name) = (RealDisk::open(folder.path()).unwrap(), FileName::Sealed(PartitionId(1)));
    disk.write(name, 0, b"sealed").unwrap();
    assert!(!disk.is_stamped(name));
    disk.stamp(name);
    assert!(disk.is_stamped(name));
    std::fs::write(folder.path().join(name.to_string()), b"sealeD").unwrap();
    assert!(!disk.is_stamped(name));
}

/// Nothing measures the disk in between, as nothing does while the write-ahead log adds a file.
#[test]
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it times a real sync")]
fn a_sync_delay_ends_with_its_file() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, order) = (RealDisk::open(folder.path()).unwrap(), folder.path().join("sync-delay-ms"));
    fs::write(&order, "120000").unwrap();
    disk.space().unwrap();
    fs::remove_file(order).unwrap();
    let began = std::time::Instant::now();
    disk.sync(FileName::Spare).unwrap();
    assert!(began.elapsed().as_secs() < 120);
}

#[test]
fn a_rename_brings_back_only_a_file_that_was_deleted_behind_our_back() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, id) = (RealDisk::open(folder.path()).unwrap(), PartitionId(1));
    let (from, to) = (FileName::Incoming(id), FileName::Sealed(id));
    disk.write(from, 0, b"given up").unwrap();
    disk.remove(from).unwrap();
    assert!(disk.rename(from, to).is_err() && disk.list().unwrap().is_empty());

    disk.write(from, 0, &[1; 4096]).unwrap();
    std::fs::remove_file(folder.path().join(from.to_string())).unwrap();
    disk.write(from, 4096, &[2; 4096]).unwrap();
    disk.rename(from, to).unwrap();
    assert!(disk.read(to, 0, 9000).unwrap() == [[1; 4096], [2; 4096]].concat());
    assert!(disk.rename(from, to).is_err() && disk.list().unwrap() == [to]);
}

fn mode_of(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o7777
}

#[test]
fn other_users_can_read_neither_a_new_folder_nor_an_earlier_releases() {
    let parent = tempfile::tempdir().unwrap();
    let folder = parent.path().join("data");
    let files = || fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
    drop(start(&folder, 1));
    assert_eq!(mode_of(&folder), 0o700);
    assert!(files().count() > 0 && files().all(|it| mode_of(&it) == 0o600));

    for (file_mode, before, after) in [(0o600, 0o755, 0o755), (0o644, 0o755, 0o700), (0o644, 0o1777, 0o1777)]
    {
        files().for_each(|it| fs::set_permissions(it, fs::Permissions::from_mode(file_mode)).unwrap());
        fs::set_permissions(&folder, fs::Permissions::from_mode(before)).unwrap();
        drop(RealDisk::open(&folder).unwrap());
        assert_eq!(mode_of(&folder), after);
        let expected = if after == 0o1777 { 0o640 } else { file_mode };
        assert!(files().all(|it| mode_of(&it) == expected), "in a folder of mode {after:o}");
    }
}

/// Release 0.2 keeps no count of its writes, so the machine still has the first upgrade's.
#[test]
fn an_upgrade_that_was_taken_back_is_held_against_a_folder_only_until_release_0_2_has_run_on_it() {
    for (has_run, proof) in [(false, Proof::CutShort), (true, Proof::None)] {
        let parent = tempfile::tempdir().unwrap();
        let (folder, run_folder) = (parent.path().join("data"), parent.path().join("run"));
        let files = |folder| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
        let date = |path, seconds| {
            let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds);
            fs::File::open(path).unwrap().set_modified(time).unwrap();
        };
        let run_old_build = |seed| {
            let options = Options {
                versions: Versions::up_to(tidelog_protocol::Version::DIRECT_WRITES),
                ..Options::TINY
            };
            let mut store = open(&Arc::new(RealDisk::open(&folder).unwrap()), options, &mut seeded(seed));
            store.raise_version(options.versions.newest);
            write(&mut store, PartitionId(seed), &entries(3, 2, 10, &mut seeded(seed)));
        };
        let upgrade = |seed| {
            let mut disk = RealDisk::open(&folder).unwrap();
            disk.count_writes_in(&run_folder).unwrap();
            open(
                &Arc::new(disk),
                Options { versions: Versions::OF_THIS_BUILD, ..Options::TINY },
                &mut seeded(seed),
            )
        };
        run_old_build(1);
        let backup = Vec::from_iter(files(&folder).map(|path| (fs::read(&path).unwrap(), path)));
        write(&mut upgrade(2), SEALED, &entries(3, 2, 10, &mut seeded(2)));
        files(&run_folder).for_each(|path| date(path, 2));
        for (bytes, path) in backup {
            fs::write(&path, bytes).unwrap();
            date(path, 1);
        }
        if has_run {
            run_old_build(3);
        }
        assert_eq!(upgrade(4).proof(), proof);
    }
}
