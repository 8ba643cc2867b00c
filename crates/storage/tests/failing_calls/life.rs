//! A short life in which a store does all that it ever does to a disk, and checks what it has been promised.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use tidelog_protocol::{HashRange, LogId, LogPosition, NodeId, PartitionId, Random};
use tidelog_storage::{
    Depth, Entry, Event, Fatal, MemoryDisk, Options, Progress, RealDisk, Snapshot, Store, Upkeep,
};

use crate::common::{ended, entry_after, events, open, records_of, seeded, try_read_all, try_settle};

const OPEN: PartitionId = PartitionId(1);
const SEALED: PartitionId = PartitionId(2);
const COPIED: PartitionId = PartitionId(3);
const ENTRIES: usize = 18;
/// The write-ahead log must grow, go round, and leave chunks in shared files.
const OPTIONS: Options =
    Options { least_shared_percent: 1, chunk_bytes: 1024, large_entry_bytes: 2000, ..Options::TINY };

pub struct Life {
    folder: PathBuf,
    random: Random,
    /// What every log is to hold in the end.
    entries: Vec<Entry>,
    node: Option<NodeId>,
    /// How many entries of each log have been durable.
    acknowledged: BTreeMap<LogId, u64>,
    sealed: Vec<PartitionId>,
}

impl Life {
    pub fn new(folder: &Path) -> Self {
        let (mut random, mut entries) = (seeded(0), Vec::new());
        for value_bytes in (1..=ENTRIES).map(|index| if index == ENTRIES * 2 / 3 { 1200 } else { 200 }) {
            entries.push(entry_after(&entries, 1, 2, value_bytes, &mut random));
        }
        let (node, acknowledged, sealed) = Default::default();
        Self { folder: folder.join("node"), random, entries, node, acknowledged, sealed }
    }

    pub fn folder(&self) -> &Path {
        self.folder.parent().unwrap()
    }

    /// Goes on from wherever it had got to. The error is what the node would stop with.
    pub fn run(&mut self) -> Result<(), String> {
        let mut run = || -> Result<(), Box<dyn Error>> {
            for through in [ENTRIES * 2 / 3, ENTRIES] {
                let store = &mut self.start(OPTIONS)?;
                for id in [LogId::Metadata, LogId::Partition(OPEN), LogId::Partition(SEALED)] {
                    self.write(store, id, through as u64)?;
                }
                if through == ENTRIES {
                    self.seal(store)?;
                    self.copy(store)?;
                }
            }
            // It then finds the shared files too empty to keep.
            self.start(OPTIONS.without_shared_files()).map(drop)
        };
        run().map_err(|error| error.to_string())
    }

    fn start(&mut self, options: Options) -> Result<Store, Box<dyn Error>> {
        let mut store = Store::open(Arc::new(RealDisk::open(&self.folder)?), options, &mut self.random)?;
        // Until its first start has ended, a folder has nothing to lose.
        assert!(!store.was_damaged() || self.acknowledged.is_empty(), "a failure was taken for damage");
        assert_eq!(*self.node.get_or_insert(store.node()), store.node());
        assert!(self.sealed.iter().all(|partition| store.has_sealed(*partition)));
        self.acknowledged.retain(|id, _| !matches!(id, LogId::Partition(id) if store.has_sealed(*id)));
        for (id, acknowledged) in &self.acknowledged {
            let log = store.log(*id);
            let (first, last, snapshot) = (log.first_index(), log.last_index(), log.snapshot());
            let entries = log.entries(first, u64::MAX, u64::MAX);
            try_settle(&mut store)?;
            assert!(last >= *acknowledged && !log.is_demoted(), "{log:?} has lost entries");
            assert!(first - 1 <= snapshot.map_or(0, |it| it.position.index), "{log:?} has lost its snapshot");
            assert_eq!(entries.unwrap(), self.entries[first as usize - 1..last as usize]);
        }
        for partition in Vec::from_iter(store.sealed()) {
            let (seen, _) = try_read_all(&mut store, partition, HashRange::ALL, 0, 1 << 20)?.unwrap();
            assert_eq!(seen, records_of(&self.entries, HashRange::ALL, 0));
            store.read(0, partition, HashRange::ALL.slices(64).next().unwrap(), 0, 1 << 20);
            store.scrub(partition, 0, Depth::Entries);
            store.stamp(partition);
            settle(&mut store)?;
        }
        store.glance_at_sealed();
        settle(&mut store)?;
        Ok(store)
    }

    /// The last entry stays uncommitted.
    fn write(&mut self, store: &mut Store, id: LogId, through: u64) -> Result<(), Fatal> {
        if id == LogId::Partition(SEALED) && store.has_sealed(SEALED) {
            return Ok(());
        }
        let log = store.log(id);
        while log.last_index() < through {
            let index = (log.last_index() + 2).min(through);
            log.append(self.entries[log.last_index() as usize..index as usize].to_vec());
            log.commit_to(index - 1);
            if index + 2 == through {
                let position = LogPosition { term: 1, index: index - 1 };
                log.save_snapshot(Snapshot { position, state: vec![7; 2000].into() });
            }
            let (write, result) = (store.written(), settle(store));
            if store.durable() >= write {
                self.acknowledged.insert(id, index);
            }
            result?;
        }
        Ok(())
    }

    fn seal(&mut self, store: &mut Store) -> Result<(), Fatal> {
        store.seal(&ended(SEALED, &self.entries), Vec::new(), Bytes::new());
        settle(store)?;
        assert!(store.has_sealed(SEALED));
        self.sealed.push(SEALED);
        Ok(())
    }

    fn copy(&mut self, store: &mut Store) -> Result<(), Fatal> {
        let partition = ended(COPIED, &self.entries);
        let mut source = open(&Arc::new(MemoryDisk::new()), OPTIONS, &mut self.random);
        source.log(LogId::Partition(COPIED)).append(self.entries.clone());
        source.seal(&partition, Vec::new(), Bytes::new());
        events(&mut source);
        while !store.has_sealed(COPIED) {
            let mut step = store.plan_repair(COPIED, partition.ending).map(|repair| (repair, None));
            while let Some((repair, answer)) = step.take() {
                store.advance(repair, answer);
                step = match settle(store)?.pop() {
                    Some(Event::Upkeep(Upkeep::Advanced(repair, Progress::Paused))) => Some((repair, None)),
                    Some(Event::Upkeep(Upkeep::Advanced(repair, Progress::Needs(part)))) => {
                        source.lend(0, COPIED, part);
                        let Some(Event::Upkeep(Upkeep::Lent { result, .. })) = events(&mut source).pop()
                        else {
                            unreachable!("every loan is answered")
                        };
                        Some((repair, result.ok()))
                    }
                    _ => None,
                };
            }
        }
        self.sealed.push(COPIED);
        Ok(())
    }
}

/// Runs all jobs, and again those that found no room.
fn settle(store: &mut Store) -> Result<Vec<Event>, Fatal> {
    try_settle(store)?;
    while store.is_full() {
        store.tick();
        try_settle(store)?;
    }
    let events: Vec<_> = std::iter::from_fn(|| store.next_event()).collect();
    assert!(!events.iter().any(|event| matches!(event, Event::Damaged(_))), "a failure was taken for damage");
    Ok(events)
}
