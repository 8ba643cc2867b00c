//! A log's content together with the work that is under way on it, and what all logs share.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use tidelog_protocol::{LogId, PartitionId, marks};

use super::damage::Damage;
use super::{Content, StoredSnapshot};
use crate::cache::Cache;
use crate::segment::{Closing, SegmentFile};
use crate::wal::{Op, Queue};
use crate::{Disk, Entry, FileName, Options, Snapshot, Unreadable};

/// A chunk of some partition. The checksum is there in case the partition is removed and made again.
type ChunkKey = (PartitionId, u64);

/// The part of the store that its logs reach through their handles.
pub struct Shared {
    pub disk: Arc<dyn Disk>,
    pub options: Options,
    pub wal: RefCell<Queue>,
    /// Logs that may have a job to start.
    pub attention: RefCell<BTreeSet<LogId>>,
    /// Files to delete, each once a write is durable that no longer needs it.
    pub doomed: RefCell<VecDeque<(u64, FileName)>>,
    pub damage: RefCell<Damage>,
    pub memory_bytes: Cell<usize>,
    pub carried_bytes: Cell<usize>,
    /// A follower that is catching up asks for the same chunk many times in a row.
    read_back: RefCell<Cache<ChunkKey, Rc<[Entry]>>>,
    last_serial: Cell<u64>,
}

impl Shared {
    pub fn new(disk: Arc<dyn Disk>, options: Options, wal: Queue) -> Self {
        Self {
            disk,
            options,
            wal: RefCell::new(wal),
            attention: RefCell::default(),
            doomed: RefCell::default(),
            damage: RefCell::default(),
            memory_bytes: Cell::new(0),
            carried_bytes: Cell::new(0),
            read_back: RefCell::new(Cache::new(options.cache_bytes / 8)),
            last_serial: Cell::new(0),
        }
    }

    pub fn delete_once_durable(&self, files: impl IntoIterator<Item = FileName>) {
        let write = self.wal.borrow().written();
        self.doomed.borrow_mut().extend(files.into_iter().map(|file| (write, file)));
    }
}

/// A seal that has been asked for.
pub struct Sealing {
    pub closing: Closing,
    /// The file may not be touched until this write is durable.
    pub after_write: u64,
}

pub struct State {
    pub id: LogId,
    /// Tells this log's jobs from those of an earlier log with the same id.
    pub serial: u64,
    pub content: Content,
    /// How many chunks are synced. The write-ahead log has the entries of the others.
    pub synced_chunks: usize,
    /// The snapshot of a log that cannot do without it.
    pub held_snapshot: Option<Snapshot>,
    pub unsaved_snapshot: Option<Snapshot>,
    pub sealing: Option<Box<Sealing>>,
    /// The write-ahead log is waiting for the segment to be synced.
    pub wants_sync: bool,
    /// A log has one job at a time.
    pub busy: bool,
    pub removed: bool,
    /// Its share of the totals in [`Shared`]: memory, and bytes carried.
    accounted: (usize, usize),
}

impl State {
    pub fn new(id: LogId, content: Content, shared: &Shared) -> Self {
        shared.last_serial.update(|serial| serial + 1);
        let mut state = Self {
            id,
            serial: shared.last_serial.get(),
            synced_chunks: content.outline.chunks.len(),
            content,
            held_snapshot: None,
            unsaved_snapshot: None,
            sealing: None,
            wants_sync: false,
            busy: false,
            removed: false,
            accounted: (0, 0),
        };
        state.account(shared);
        state
    }

    pub fn partition(&self) -> Option<PartitionId> {
        if let LogId::Partition(partition) = self.id { Some(partition) } else { None }
    }

    pub fn snapshot_file(&self) -> Option<FileName> {
        self.content.outline.snapshot.as_ref()?.file()
    }

    pub fn record(&self, op: Op, shared: &Shared) {
        if !self.removed {
            shared.wal.borrow_mut().push(op);
        }
    }

    pub fn is_synced(&self) -> bool {
        self.synced_chunks == self.content.outline.chunks.len()
    }

    /// Frees the log of all its earlier ops.
    pub fn restate(&self, shared: &Shared) {
        assert!(self.is_synced(), "only the write-ahead log vouches for chunks that are not synced");
        self.record(Op::Log(self.id, Box::new(self.content.image())), shared);
    }

    pub fn has_chunk_ready(&self, options: &Options) -> bool {
        let Content { outline, tail } = &self.content;
        self.partition().is_some() && tail.chunk_end(outline.settled(), outline.committed, options).is_some()
    }

    /// A busy log is looked at anyway when its job is done.
    pub fn ask_for_attention(&self, shared: &Shared) {
        if !self.busy {
            shared.attention.borrow_mut().insert(self.id);
        }
    }

    /// Makes a snapshot that has been stored the log's own, unless the log has moved past it.
    pub fn adopt(&mut self, stored: StoredSnapshot, snapshot: Snapshot, shared: &Shared) {
        let current = self.content.outline.snapshot.as_ref().map_or(0, |current| current.position.index);
        if stored.position.index <= current || !self.content.has(stored.position) {
            return shared.delete_once_durable(stored.file());
        }
        let compacts = self.partition().is_none();
        self.held_snapshot = compacts.then_some(snapshot);
        self.record(Op::Snapshot(self.id, stored.clone()), shared);
        let old = self.content.adopt(stored, compacts.then_some(shared.options.kept_entries));
        shared.delete_once_durable(old.and_then(|old| old.file()));
    }

    /// The entries of the chunk that has `index`.
    pub fn read_chunk(&self, index: u64, shared: &Shared) -> Result<Rc<[Entry]>, Unreadable> {
        let (partition, chunks) = (self.partition().ok_or(Unreadable)?, &self.content.outline.chunks);
        let chunk = chunks.get(chunks.partition_point(|chunk| chunk.last_index < index)).ok_or(Unreadable)?;
        let (key, mut cache) = ((partition, chunk.region.checksum), shared.read_back.borrow_mut());
        if let Some(entries) = cache.get(key) {
            return Ok(entries);
        }
        marks::reached("storage: entries read back from a chunk");
        let Ok(entries) = chunk.read_entries(&SegmentFile::open(&shared.disk, partition)) else {
            if !self.removed {
                shared.damage.borrow_mut().note(partition, chunk.region.at);
            }
            return Err(Unreadable);
        };
        let weight = chunk.region.bytes as usize + size_of_val(&*entries);
        let entries: Rc<[Entry]> = entries.into();
        cache.insert(key, entries.clone(), weight);
        Ok(entries)
    }

    pub fn account(&mut self, shared: &Shared) {
        let (old_memory, old_carried) = self.accounted;
        let (memory, carried) =
            if self.removed { (0, 0) } else { (self.content.memory_bytes(), self.content.carried_bytes()) };
        shared.memory_bytes.update(|total| total - old_memory + memory);
        shared.carried_bytes.update(|total| total - old_carried + carried);
        self.accounted = (memory, carried);
    }
}
