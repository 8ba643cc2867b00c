//! A stub is lost with all its copies, and no other replica has the chunk. Its entries are intact in the shared files.

mod common;

use std::sync::Arc;

use bytes::Bytes;
use common::{ended, entries, entry_after, events, open, read_all, records_of, seeded, settle, try_settle};
use tidelog_protocol::{Ending, HashRange, LogId, PartitionId, Version, Versions};
use tidelog_storage::{Disk, Entry, Event, FileName, MemoryDisk, Options, Progress, Store, Upkeep};

const ID: PartitionId = PartitionId(1);
const SHARING: Options = Options {
    chunk_bytes: 64 << 10,
    chunk_entries: 10,
    large_entry_bytes: 16 << 10,
    least_shared_percent: 40,
    wal_bytes: 4 << 20,
    ..Options::TINY
};
const BEFORE_THE_UPGRADE: Options = Options { versions: Versions::up_to(Version::DIRECT_WRITES), ..SHARING };

struct Node {
    disk: Arc<MemoryDisk>,
    options: Options,
    file: FileName,
    entries: Vec<Entry>,
    /// Those that it had for a while, and never committed.
    replaced: Vec<Entry>,
}

impl Node {
    /// Two other partitions have entries at the same indexes. Every seventh of its own replaces a tail that was not saved.
    fn new(options: Options, is_sealed: bool, seed: u64) -> Self {
        let (disk, random) = (Arc::new(MemoryDisk::new()), &mut seeded(seed));
        let (mut store, mut all, mut replaced) = (open(&disk, options, random), Vec::new(), Vec::new());
        store.raise_version(options.versions.newest);
        let log = store.log(LogId::Partition(ID));
        for other in entries(100, 20, 200, random) {
            let term = 1 + other.index / 7;
            if other.index % 7 == 0 {
                let mut tail = all.clone();
                (0..3).for_each(|_| tail.push(entry_after(&tail, term - 1, 20, 200, random)));
                replaced.extend_from_slice(&tail[all.len()..]);
                log.append(tail.split_off(all.len()));
                settle(&mut store);
            }
            all.push(entry_after(&all, term, 20, 200, random));
            for (id, entry) in [(ID, &all[all.len() - 1]), (PartitionId(2), &other), (PartitionId(3), &other)]
            {
                store.log(LogId::Partition(id)).append(vec![entry.clone()]);
                store.log(LogId::Partition(id)).commit_to(entry.index);
            }
            settle(&mut store);
        }
        if is_sealed {
            assert!(store.seal(&ended(ID, &all), Vec::new(), Bytes::new()));
        }
        store.save_commits();
        settle(&mut store);
        let file = if is_sealed { FileName::Sealed(ID) } else { FileName::Segment(ID) };
        Self { disk, options, file, entries: all, replaced }
    }

    /// A copy of the node for each of its stubs, with that one lost.
    fn losing_each_stub(&self) -> impl Iterator<Item = Self> {
        let file = self.disk.read(self.file, 0, usize::MAX).unwrap();
        let is_start = |at: &usize| {
            let (stub, next) = (&file[*at..][..usize::from(file[*at]) + 6], (at + 1).next_multiple_of(512));
            stub.len() > 12 && stub[1] == 0 && file[next..].starts_with(stub)
        };
        let mut stubs = Vec::from_iter((0..file.len() - 1024).filter(is_start));
        stubs.dedup_by(|later, first| *later < *first + 4096);
        assert!(stubs.len() >= 5, "{stubs:?}");
        stubs.into_iter().map(|at| {
            let disk = Arc::new((*self.disk).clone());
            disk.tamper(self.file, |file| file[at..at + 4096].fill(at as u8 % 2));
            Self { disk, entries: self.entries.clone(), replaced: self.replaced.clone(), ..*self }
        })
    }

    fn start(&self) -> Store {
        let mut store = open(&self.disk, self.options, &mut seeded(9));
        events(&mut store);
        store
    }

    fn oldest_shared_file(&self) -> Option<FileName> {
        self.disk.list().unwrap().into_iter().find(|it| matches!(it, FileName::Shared(_)))
    }

    fn has_all(&self, store: &mut Store) -> bool {
        let read = read_all(store, ID, HashRange::ALL, 0, 1 << 20);
        read.is_ok_and(|(seen, _)| seen == records_of(&self.entries, HashRange::ALL, 0))
    }

    fn dump(&self) -> String {
        let mut text = String::new();
        let read =
            |beside: Option<FileName>, at, bytes| self.disk.read(beside.unwrap_or(self.file), at, bytes);
        let print = |lines: &[u8]| {
            text += str::from_utf8(lines).unwrap();
            Ok(())
        };
        let (size, folder) = (self.disk.size(self.file).unwrap(), self.disk.list().unwrap());
        tidelog_storage::dump(ID, size, &folder, read, print).unwrap();
        text
    }
}

fn nodes() -> impl Iterator<Item = Node> {
    let kinds = [SHARING, BEFORE_THE_UPGRADE].into_iter().flat_map(|it| [(it, false), (it, true)]);
    kinds.map(|(options, is_sealed)| Node::new(options, is_sealed, 0))
}

/// `None` if the disk fails.
fn repair_alone(store: &mut Store) -> Option<Progress> {
    let mut repair = store.plan_repair(ID, None).unwrap();
    repair.try_everything();
    loop {
        store.advance(repair, None);
        try_settle(store).ok()?;
        match std::iter::from_fn(|| store.next_event()).last() {
            Some(Event::Upkeep(Upkeep::Advanced(next, Progress::Paused))) => repair = next,
            Some(Event::Upkeep(Upkeep::Advanced(_, progress))) => return Some(progress),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_lost_stub_is_repaired_without_help() {
    for whole in nodes() {
        for node in whole.losing_each_stub() {
            let mut store = node.start();
            assert_eq!(repair_alone(&mut store), Some(Progress::Finished));
            assert!(node.has_all(&mut store));
        }
    }
}

#[test]
fn the_power_fails_at_each_step_of_repairing_a_lost_stub() {
    let whole = Node::new(SHARING, true, 0);
    for (changes, seed) in (0..6).flat_map(|changes| (0..4).map(move |seed| (changes, seed))) {
        let node = whole.losing_each_stub().nth(2).unwrap();
        let mut store = node.start();
        node.disk.fail_after(changes);
        repair_alone(&mut store);
        node.disk.crash(&mut seeded(seed));
        let mut store = node.start();
        assert_eq!(repair_alone(&mut store), Some(Progress::Finished));
        assert!(node.has_all(&mut store));
    }
}

#[test]
fn rewriting_does_not_let_go_of_a_lost_stubs_entries() {
    let (whole, later) = (Node::new(SHARING, true, 0), entries(1500, 20, 200, &mut seeded(5)));
    for node in whole.losing_each_stub() {
        let mut store = node.start();
        // The write-ahead log moves on, and the files that it leaves behind are then mostly dead.
        let (first, log) = (node.oldest_shared_file(), store.log(LogId::Partition(PartitionId(4))));
        for entry in &later {
            log.append(vec![entry.clone()]);
            log.commit_to(entry.index);
            settle(&mut store);
        }
        (2..5).for_each(|id| store.remove(LogId::Partition(PartitionId(id))));
        store.tick();
        events(&mut store);
        assert_ne!(node.oldest_shared_file(), first);
        assert_eq!(repair_alone(&mut store), Some(Progress::Finished));
        assert!(node.has_all(&mut store));
    }
}

#[test]
fn a_lost_stubs_records_are_set_aside_exported_and_replayed() {
    let export =
        |store: &Store| Vec::from_iter(store.export(ID, 1 << 20).unwrap()().unwrap().map(Result::unwrap));
    for whole in nodes() {
        for node in whole.losing_each_stub().step_by(2) {
            let mut store = node.start();
            assert!(store.set_aside(ID, Ending::empty_at(0)));
            settle(&mut store);
            let lines = node.disk.read(FileName::SetAside(ID), 0, usize::MAX).unwrap();
            assert_eq!(lines.iter().filter(|it| **it == b'\n').count(), 2000);
            if store.has_sealed(ID) {
                // An earlier release's objects have only flat blocks.
                if node.options == SHARING || common::has_flat_blocks() {
                    assert!(export(&store) == export(&whole.start()));
                }
            } else {
                store.try_everything(ID);
                assert!(
                    store.log(LogId::Partition(ID)).entries(1, u64::MAX, u64::MAX).unwrap() == node.entries
                );
            }
        }
    }
}

#[test]
fn a_dump_has_a_lost_stubs_records_and_none_that_they_replaced() {
    for whole in nodes() {
        let all = whole.dump();
        for node in whole.losing_each_stub() {
            assert!(node.dump() == all, "{}", node.file);
            if node.file == FileName::Sealed(ID) {
                node.disk.tamper(node.file, |file| _ = file.pop());
                assert!(node.dump() == all, "without its footer");
            }
        }
    }
}

#[test]
fn another_clusters_shared_files_do_not_fill_the_gap() {
    for is_sealed in [false, true] {
        let [whole, other] = [0, 1].map(|seed| Node::new(SHARING, is_sealed, seed));
        let all = whole.dump();
        for node in whole.losing_each_stub() {
            for file in other.disk.list().unwrap().into_iter().filter(|it| matches!(it, FileName::Shared(_)))
            {
                node.disk.write(file, 0, &other.disk.read(file, 0, usize::MAX).unwrap()).unwrap();
            }
            assert!(node.dump().lines().all(|line| all.contains(line)));
        }
    }
}

#[test]
fn one_shared_file_of_another_cluster_does_not_fill_the_gap() {
    let [whole, other] = [0, 1].map(|seed| Node::new(SHARING, false, seed));
    let all = whole.dump();
    for file in other.disk.list().unwrap().into_iter().filter(|it| matches!(it, FileName::Shared(_))) {
        for node in whole.losing_each_stub().step_by(2) {
            node.disk.write(file, 0, &other.disk.read(file, 0, usize::MAX).unwrap()).unwrap();
            assert!(node.dump().lines().all(|line| all.contains(line)));
            let mut store = node.start();
            store.try_everything(ID);
            let log = store.log(LogId::Partition(ID));
            let mut read = (1..=100).flat_map(|index| log.entries(index, index + 1, 0)).flatten();
            // A log that has lost that file may end between a tail and what replaced it.
            let is_own_tail =
                |it: &Entry| log.is_demoted() && it.index > log.committed() && whole.replaced.contains(it);
            assert!(read.all(|entry| whole.entries.contains(&entry) || is_own_tail(&entry)));
        }
    }
}

/// A segment of small entries, after which three were written and never saved.
fn with_an_unsaved_tail() -> (Node, Store) {
    let (disk, random) = (Arc::new(MemoryDisk::new()), &mut seeded(0));
    let mut store = open(&disk, SHARING, random);
    store.raise_version(SHARING.versions.newest);
    let (log, mut all) = (store.log(LogId::Partition(ID)), Vec::new());
    for index in 1..=103 {
        all.push(entry_after(&all, 1, 20, 200, random));
        log.append(all[all.len() - 1..].to_vec());
        log.commit_to(index.min(100));
        settle(&mut store);
    }
    all.truncate(100);
    (Node { disk, replaced: Vec::new(), options: SHARING, file: FileName::Segment(ID), entries: all }, store)
}

/// The log has left the shared files by then, so those have only the entries that were replaced.
#[test]
fn a_dump_does_not_fill_a_gap_with_entries_that_large_ones_replaced() {
    let (mut node, _) = with_an_unsaved_tail();
    node.disk = Arc::new(node.disk.copy());
    let mut store = open(&node.disk, Options { wal_bytes: 1 << 30, ..SHARING }, &mut seeded(2));
    let (log, random) = (store.log(LogId::Partition(ID)), &mut seeded(1));
    for index in 101..=110 {
        node.entries.push(entry_after(&node.entries, 2, 20, 1000, random));
        log.append(node.entries[node.entries.len() - 1..].to_vec());
        log.commit_to(index);
        settle(&mut store);
    }
    let (all, file) = (node.dump(), node.disk.read(node.file, 0, usize::MAX).unwrap());
    let all = std::collections::BTreeSet::from_iter(all.lines());
    for at in (file.len() - 300_000..file.len()).step_by(15_000) {
        node.disk.tamper(node.file, |ours| {
            ours.clone_from(&file);
            ours[at..file.len().min(at + 70_000)].fill(0)
        });
        assert!(node.dump().lines().all(|line| all.contains(line)), "it has records that were never saved");
    }
}

#[test]
fn a_dump_does_not_fill_the_last_gap_with_entries_that_were_not_saved() {
    let (node, _) = with_an_unsaved_tail();
    // Its end is longer than what was lost.
    node.disk.tamper(node.file, |file| file.extend([0; 100_000]));
    assert_eq!(node.dump().lines().count(), 2000);
}

#[test]
fn an_orphan_keeps_the_shared_files_that_only_its_lost_stub_needs() {
    let options = Options { wal_bytes: 128 << 10, ..SHARING };
    let (whole, later) = (Node::new(options, true, 0), entries(100, 20, 200, &mut seeded(5)));
    let (all, count) = (whole.dump(), whole.losing_each_stub().count());
    // Nothing bounds the files of the first and the last.
    for node in whole.losing_each_stub().take(count - 1).skip(1) {
        let orphan = FileName::Orphan(tidelog_storage::Orphaned::Sealed, ID.0, 0);
        node.disk.write(orphan, 0, &node.disk.read(node.file, 0, usize::MAX).unwrap()).unwrap();
        let mut store = node.start();
        (1..4).for_each(|id| store.remove(LogId::Partition(PartitionId(id))));
        let log = store.log(LogId::Partition(PartitionId(4)));
        for entry in &later {
            log.append(vec![entry.clone()]);
            log.commit_to(entry.index);
            settle(&mut store);
        }
        assert!(Node { file: orphan, ..node }.dump() == all);
    }
}

#[test]
fn a_survivors_replay_leaves_the_search_to_a_job() {
    let whole = Node::new(SHARING, false, 0);
    // A start makes the stubs again that came after the last checkpoint. Some idle minutes bring one.
    let mut store = whole.start();
    for _ in 0..500 {
        store.tick();
        settle(&mut store);
    }
    for node in whole.losing_each_stub() {
        let mut store = node.start();
        let log = store.log(LogId::Partition(ID));
        assert!(!store.search_for_lost_stubs(ID), "nothing is known to be lost");
        for _ in 0..2 {
            assert!(log.entries(1, u64::MAX, u64::MAX).is_err());
            assert!(store.search_for_lost_stubs(ID));
        }
        assert_eq!(events(&mut store).iter().filter(|it| matches!(it, Event::Searched(ID))).count(), 1);
        assert!(log.entries(1, u64::MAX, u64::MAX).unwrap() == node.entries);
        assert!(!store.search_for_lost_stubs(ID));
    }
}
