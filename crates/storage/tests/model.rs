//! Random changes, crashes and damage, checked against a model that is just vectors.
//!
//! `STORAGE_SEEDS=100000 cargo test --release -p tidelog-storage --test model` searches further.

mod common;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use common::{ended, entry_after, open, read_all, records_of, seeded};
use rand::Rng;
use rand::seq::IndexedRandom;
use tidelog_protocol::{HashRange, LogId, LogPosition, NodeId, PartitionId, Random, Version, marks};
use tidelog_storage::{
    Disk, Done, Entry, Fatal, FileName, HardState, Job, Lane, Log, MemoryDisk, Options, Snapshot, Store,
    Watermark,
};

#[derive(Clone, Copy, PartialEq)]
enum Faults {
    Crashes,
    CrashesAndFullDisk,
    CrashesAndDamage,
    /// A full disk too. Most runs are of a build whose writes name nobody, and the next may be of this one.
    CrashesAndOtherBuilds,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct ModelLog {
    entries: Vec<Entry>,
    term: u64,
    hard_state: HardState,
    demoted: bool,
    committed: u64,
}

#[derive(Clone, Default)]
struct Model {
    logs: BTreeMap<LogId, ModelLog>,
    note: Option<Bytes>,
}

struct World {
    random: Random,
    faults: Faults,
    options: Options,
    disk: Arc<MemoryDisk>,
    store: Store,
    model: Model,
    /// The model after each change since the last durable one, with the write that covers it.
    history: VecDeque<(u64, Model)>,
    /// The entries of each partition that has been told to seal.
    sealing: BTreeMap<PartitionId, Vec<Entry>>,
    last_partition: u64,
    waiting: BTreeMap<Lane, VecDeque<Job>>,
    finished: Vec<Done>,
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("STORAGE_SEEDS").map_or(100, |count| count.parse().unwrap())
}

#[test]
fn a_crash_keeps_all_that_was_durable_and_demotes_nothing() {
    let ((), reached) = marks::watch(|| seeds().for_each(|seed| World::run(seed, Faults::Crashes)));
    for rare in [
        "a checkpoint's entries were found in earlier writes",
        "chunk left in shared files",
        "stub replaced by its chunk",
        "shared files rewritten",
        "shared file deleted",
    ] {
        assert!(reached.contains_key(&*format!("storage: {rare}")), "no run had a {rare}");
    }
}

#[test]
fn a_full_disk_loses_nothing() {
    seeds().for_each(|seed| World::run(seed, Faults::CrashesAndFullDisk));
}

#[test]
fn no_write_ahead_file_of_an_older_build_is_taken_for_another_nodes() {
    seeds().for_each(|seed| World::run(seed, Faults::CrashesAndOtherBuilds));
}

#[test]
fn damage_is_never_served_and_never_passes_unnoticed() {
    seeds().for_each(|seed| World::run(seed, Faults::CrashesAndDamage));
}

/// A state that can be told from any other, and is sometimes too large to be kept inline.
fn snapshot_of(entry: &Entry) -> Snapshot {
    let position = LogPosition { term: entry.term, index: entry.index };
    Snapshot { position, state: entry.command.repeat(1 + entry.index as usize % 3 * 20).into() }
}

impl World {
    fn run(seed: u64, faults: Faults) {
        println!("seed {seed}");
        let (mut random, disk) = (seeded(seed), Arc::new(MemoryDisk::new()));
        let least_shared_percent = [0, 0, 5, 101][seed as usize % 4];
        let options = Options { least_shared_percent, ..Options::TINY };
        let store = open(&disk, options, &mut random);
        let history = [(store.written(), Model::default())].into();
        let (model, sealing, waiting, finished) = Default::default();
        let mut world = Self {
            random,
            faults,
            options,
            disk,
            store,
            model,
            history,
            sealing,
            last_partition: 0,
            waiting,
            finished,
        };
        for _ in 0..6 {
            let patience = world.random.random_range(0..900);
            world.disk.fail_after(patience);
            let _: Result<(), Fatal> = (0..world.random.random_range(0..1500)).try_for_each(|_| world.step());
            if !world.restart() {
                return;
            }
        }
    }

    fn step(&mut self) -> Result<(), Fatal> {
        match self.random.random_range(0..100) {
            0..45 => self.change(),
            45..75 => self.run_a_job(),
            75..98 if !self.finished.is_empty() => {
                let done = self.finished.swap_remove(self.random.random_range(0..self.finished.len()));
                self.store.finish(done)?;
            }
            98 if matches!(self.faults, Faults::CrashesAndFullDisk | Faults::CrashesAndOtherBuilds) => {
                let room = self.random.random_bool(0.7).then(|| self.random.random_range(0..4000));
                self.disk.set_capacity(room.map(|room| self.disk.used_bytes() + room));
            }
            95..98 => self.read_narrowly(),
            // It makes the store write out stubs.
            94 if self.random.random_ratio(1, 4) => self.store.erase_deleted(),
            _ => self.store.tick(),
        }
        let store = &self.store;
        self.model.logs.retain(|id, _| !matches!(id, LogId::Partition(id) if store.has_sealed(*id)));
        self.history.push_back((store.written(), self.model.clone()));
        while self.history.get(1).is_some_and(|(write, _)| *write <= store.durable()) {
            self.history.pop_front();
        }
        Ok(())
    }

    /// The answer is not waited for.
    fn read_narrowly(&mut self) {
        let partition = PartitionId(self.random.random_range(0..=self.last_partition));
        let range = HashRange::ALL.slices(64).next().unwrap();
        self.store.read(1, partition, range, self.random.random_range(0..30), 1000);
    }

    fn run_a_job(&mut self) {
        let mut jobs = Vec::new();
        if self.random.random_bool(0.2) {
            self.store.grow_wal_ahead();
        }
        self.store.take_jobs(&mut jobs).unwrap();
        jobs.into_iter().for_each(|job| self.waiting.entry(job.lane()).or_default().push_back(job));
        let lane = *[Lane::Wal, Lane::Chunks, Lane::Write, Lane::Read].choose(&mut self.random).unwrap();
        let Some(waiting) = self.waiting.get_mut(&lane).filter(|waiting| !waiting.is_empty()) else { return };
        let next = if lane == Lane::Write { 0 } else { self.random.random_range(0..waiting.len()) };
        self.finished.extend(waiting.remove(next).map(Job::run));
    }

    fn change(&mut self) {
        let ids: Vec<_> = self.model.logs.keys().copied().collect();
        let Some(&id) = ids.choose(&mut self.random).filter(|_| ids.len() >= 4) else { return self.create() };
        let (log, model, random) =
            (self.store.log(id), self.model.logs.get_mut(&id).unwrap(), &mut self.random);
        match (random.random_range(0..100), id) {
            (0..55, _) => append(&log, model, random),
            (55..80, _) => {
                model.committed = random.random_range(model.committed..=model.entries.len() as u64);
                log.commit_to(model.committed);
            }
            (80..84, _) => {
                model.hard_state =
                    HardState { term: model.hard_state.term + 1, vote: Some(NodeId::random(random)) };
                log.set_hard_state(model.hard_state);
            }
            (84..86, _) => {
                model.demoted = random.random_ratio(1, 4);
                log.set_demoted(model.demoted);
            }
            (86..92, _) if model.committed > 0 => {
                log.save_snapshot(snapshot_of(&model.entries[model.committed as usize - 1]));
            }
            (92..94, LogId::CoordinatorShard(_)) => {
                model.entries.push(entry_after(&model.entries, model.term, 0, 0, random));
                model.committed = model.entries.len() as u64;
                log.install_snapshot(snapshot_of(model.entries.last().unwrap()));
            }
            (92..94, LogId::Partition(partition)) if model.committed > 0 => {
                let end = random.random_range(model.committed.saturating_sub(6).max(1)..=model.committed);
                let entries = self.sealing.entry(partition).or_insert(model.entries[..end as usize].to_vec());
                assert!(self.store.seal(&ended(partition, entries), Vec::new(), Bytes::new()));
            }
            (94, _) if !matches!(id, LogId::Partition(partition) if self.sealing.contains_key(&partition)) => {
                self.model.logs.remove(&id);
                self.store.remove(id);
            }
            (95..97, _) => {
                self.model.note = Some(random.random::<[u8; 4]>().to_vec().into());
                self.store.set_note("note", self.model.note.clone().unwrap());
            }
            _ => assert!(is_like(&log, model), "{log:?} has changed by itself"),
        }
    }

    fn create(&mut self) {
        self.last_partition += 1;
        let id = match self.random.random_range(0..6) {
            shard @ 0..2 => LogId::CoordinatorShard(shard),
            _ => LogId::Partition(PartitionId(self.last_partition)),
        };
        self.store.log(id);
        self.model.logs.entry(id).or_default();
    }

    /// Crashes, starts again and checks. It says whether the model still describes the store.
    fn restart(&mut self) -> bool {
        let (node, watermark) = (self.store.node(), self.store.watermark());
        (self.waiting, self.finished) = Default::default();
        self.disk.set_capacity(None);
        if self.faults == Faults::CrashesAndOtherBuilds {
            let is_old = self.random.random_bool(0.7);
            self.options.versions = tidelog_protocol::Versions::up_to(if is_old {
                Version::DIRECT_WRITES
            } else {
                Version::SAFEGUARDS
            });
        }
        if self.random.random_bool(0.3) {
            // Only the process dies at first, and the power goes while it is starting again.
            self.disk.fail_after(self.random.random_range(0..12));
            drop(Store::open(self.disk.clone(), self.options, &mut self.random));
        }
        self.disk.crash(&mut self.random);
        let damaged = self.faults == Faults::CrashesAndDamage && self.random.random_bool(0.5);
        let victim = damaged.then(|| self.damage());
        self.store = open(&self.disk, self.options, &mut self.random);
        assert_eq!(self.store.node(), node);
        match victim {
            Some(victim) => self.check_damaged(victim),
            None => self.check_honest(watermark),
        }
        !damaged
    }

    fn damage(&mut self) -> FileName {
        let mut files = self.disk.list().unwrap();
        let wal_only = self.random.random_bool(0.6);
        files.retain(|file| !wal_only || matches!(file, FileName::Wal(_) | FileName::Shared(_)));
        let victim = *files.choose(&mut self.random).unwrap();
        match self.random.random_range(0..6) {
            0 => self.disk.flip(victim, &mut self.random),
            1 => self.disk.cut(victim, &mut self.random),
            2 => self.disk.lose(victim),
            _ => self.disk.garble(victim, self.random.random_range(1..3000), &mut self.random),
        }
        victim
    }

    fn check_honest(&mut self, watermark: Watermark) {
        assert!(!self.store.was_damaged(), "an honest crash was taken for damage");
        assert!(self.store.has_written(watermark));
        let store = &mut self.store;
        for (_, model) in &mut self.history {
            model.logs.retain(|id, _| !matches!(id, LogId::Partition(id) if store.has_sealed(*id)));
        }
        let mut candidates = self.history.iter().map(|(_, model)| model);
        let recovered = candidates.rfind(|model| {
            model.note == store.note("note")
                && model.logs.keys().copied().eq(store.logs())
                && model.logs.iter().all(|(id, model)| is_like(&store.log(*id), model))
        });
        self.model =
            recovered.expect("the store is as it was at some time since its last durable write").clone();
        self.history = [(store.written(), self.model.clone())].into();
        self.sealing.retain(|partition, _| store.has_sealed(*partition));
        assert!(self.sealing.keys().copied().eq(store.sealed()));

        let range = HashRange::ALL.slices(3).nth(self.random.random_range(0..3)).unwrap();
        let (from, max_bytes) = (self.random.random_range(0..20), self.random.random_range(1..2000));
        for (partition, entries) in self.readable() {
            let expected = (records_of(&entries, range, from), common::end_offset(&entries).max(from));
            assert_eq!(read_all(&mut self.store, partition, range, from, max_bytes), Ok(expected));
        }
    }

    /// The committed entries of each partition.
    fn readable(&mut self) -> BTreeMap<PartitionId, Vec<Entry>> {
        let mut readable = self.sealing.clone();
        for (id, model) in &self.model.logs {
            if let LogId::Partition(partition) = id {
                readable
                    .insert(*partition, model.entries[..self.store.log(*id).committed() as usize].to_vec());
            }
        }
        readable
    }

    fn check_damaged(&mut self, victim: FileName) {
        let history = std::mem::take(&mut self.history);
        for id in
            history[0].1.logs.keys().filter(|id| history.iter().all(|(_, model)| model.logs.contains_key(id)))
        {
            if !self.store.has_log(*id) {
                let is_sealing = matches!(id, LogId::Partition(id) if self.sealing.contains_key(id));
                assert!(is_sealing || self.store.was_damaged(), "{id:?} has gone silently");
                continue;
            }
            let log = self.store.log(*id);
            let mut models = history.iter().map(|(_, model)| &model.logs[id]);
            let is_unreadable = log.entries(log.first_index(), u64::MAX, u64::MAX).is_err();
            let is_reported = |partition| has_records_of(victim, partition);
            assert!(!is_unreadable || matches!(id, LogId::Partition(partition) if is_reported(*partition)));
            assert!(
                log.is_demoted() || is_unreadable || models.any(|model| is_like(&log, model)),
                "{log:?} lost data"
            );
            if let LogId::Partition(partition) = id
                && let Ok((seen, _)) = read_all(&mut self.store, *partition, HashRange::ALL, 0, 700)
            {
                let entries = &history.back().unwrap().1.logs[id].entries;
                assert!(records_of(entries, HashRange::ALL, 0).starts_with(&seen));
            }
        }
        for (partition, entries) in &self.sealing {
            match read_all(&mut self.store, *partition, HashRange::ALL, 0, 700) {
                _ if !self.store.has_sealed(*partition) => {}
                Ok((seen, _)) => assert_eq!(seen, records_of(entries, HashRange::ALL, 0)),
                Err(_) => assert!(has_records_of(victim, *partition)),
            }
        }
        // Garbage in an unused part of the write-ahead log is noticed only when the log grows up to it.
        let may_be_noticed_late =
            !self.store.was_damaged() && matches!(victim, FileName::Wal(_) | FileName::Shared(_));
        if self.is_damaged_at_next_start() {
            assert!(may_be_noticed_late, "it was judged twice, or for no reason");
            assert!(!self.is_damaged_at_next_start(), "it was judged twice");
        }
    }

    fn is_damaged_at_next_start(&mut self) -> bool {
        self.store.set_note("heeded", self.random.random::<[u8; 8]>().to_vec().into());
        common::settle(&mut self.store);
        self.store = open(&self.disk, self.options, &mut self.random);
        self.store.was_damaged()
    }
}

fn has_records_of(file: FileName, partition: PartitionId) -> bool {
    [FileName::Segment(partition), FileName::Sealed(partition)].contains(&file)
        || matches!(file, FileName::Shared(_))
}

fn append(log: &Log, model: &mut ModelLog, random: &mut Random) {
    if random.random_ratio(1, 15) {
        model.entries.truncate(random.random_range(model.committed as usize..=model.entries.len()));
        // Entries at the same index with the same term must be the same, so the new ones need a new term.
        model.term += 1;
    }
    let kept = model.entries.len();
    for _ in 0..random.random_range(1..4) {
        let value_bytes = if random.random_ratio(1, 60) { 3000 } else { 30 };
        let (term, records) = (model.term, random.random_range(0..4));
        model.entries.push(entry_after(&model.entries, term, records, value_bytes, random));
    }
    log.append(model.entries[kept..].to_vec());
}

fn is_like(log: &Log, model: &ModelLog) -> bool {
    let (first, entries) = (log.first_index(), &model.entries);
    let snapshot = log.snapshot();
    let snapshot_index = snapshot.as_ref().map_or(0, |snapshot| snapshot.position.index);
    (log.last_index(), log.hard_state(), log.is_demoted())
        == (entries.len() as u64, model.hard_state, model.demoted)
        && first - 1 <= snapshot_index
        && (snapshot_index..=model.committed).contains(&log.committed())
        && snapshot.is_none_or(|snapshot| snapshot == snapshot_of(&entries[snapshot_index as usize - 1]))
        && log.entries(first, u64::MAX, u64::MAX).as_deref() == Ok(&entries[first as usize - 1..])
        && entries
            .iter()
            .skip((first as usize).saturating_sub(2))
            .all(|entry| log.term(entry.index) == Some(entry.term))
}
