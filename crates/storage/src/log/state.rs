//! A log's content together with the work that is under way on it, and what all logs share.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tidelog_protocol::{LogId, PartitionId, Version};

use super::Cutter;
use super::damage::Damage;
use super::read_back::ReadBack;
use crate::content::{Content, StoredSnapshot};
use crate::segment::{Closing, LastResort};
use crate::wal::{Entries, Op, Queue, Subject};
use crate::{Disk, Fatal, FileName, Lane, Options, Snapshot, Unavailable};

/// What one log, or all of them, take up.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub memory_bytes: usize,
    /// The part of that which is waiting to be committed or to be written.
    pub backlog_bytes: usize,
    /// The part of that which is waiting to be written.
    pub unwritten_bytes: usize,
    /// Roughly what checkpointing would write.
    pub carried_bytes: usize,
}

/// The part of the store that its logs reach through their handles.
pub struct Shared {
    pub disk: Arc<dyn Disk>,
    pub options: Options,
    pub wal: RefCell<Queue>,
    /// Logs that may have a job to start.
    pub attention: RefCell<BTreeSet<LogId>>,
    /// Files to delete, each once a write is durable that no longer needs it.
    pub doomed: RefCell<VecDeque<(u64, FileName)>>,
    /// Blocks that logs have dropped, and that are yet to be written to their own file.
    pub dropped: RefCell<Vec<(PartitionId, Bytes)>>,
    pub damage: RefCell<Damage>,
    pub usage: Cell<Usage>,
    /// A read on the loop has failed. No job starts after that.
    pub failure: Cell<Option<Fatal>>,
    pub read_back: RefCell<ReadBack>,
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
            dropped: RefCell::default(),
            damage: RefCell::default(),
            usage: Cell::default(),
            failure: Cell::default(),
            read_back: RefCell::new(ReadBack::new(options.cache_bytes / 8)),
            last_serial: Cell::new(0),
        }
    }

    /// For reads on the loop, whose callers cannot stop the node themselves.
    pub fn unless_failed<T>(&self, result: Result<T, Fatal>) -> Result<T, Unavailable> {
        result.map_err(|fatal| {
            self.failure.set(Some(fatal));
            Unavailable
        })
    }

    pub fn delete_once_durable(&self, files: impl IntoIterator<Item = FileName>) {
        let write = self.wal.borrow().written();
        self.doomed.borrow_mut().extend(files.into_iter().map(|file| (write, file)));
    }
}

pub struct State {
    pub id: LogId,
    /// Tells this log's jobs from those of an earlier log with the same id.
    pub serial: u64,
    pub content: Content,
    pub cutter: Cutter,
    /// How many chunks are synced. The write-ahead log has the entries of the others.
    pub synced_chunks: usize,
    /// The settled entries up to this one are counted against the cache.
    pub noted_settled: u64,
    /// Its owner has yet to replay the entries that are in memory, so they stay there.
    pub is_being_replayed: bool,
    /// The segment may not be added to until this write is durable.
    file_after_write: u64,
    known_durable: u64,
    /// A write, and an entry that will be durable with it.
    awaited: (u64, u64),
    /// The snapshot of a log that cannot do without it.
    pub held_snapshot: Option<Snapshot>,
    pub unsaved_snapshot: Option<Snapshot>,
    /// An entry that is committed, though it may not be durable here.
    pub readable: tidelog_protocol::LogPosition,
    /// A seal that has been asked for.
    pub sealing: Option<Box<Closing>>,
    /// That seal is to drop the entries after its ending, without reading them.
    pub is_sealed_short: bool,
    /// The write-ahead log is waiting for the segment to be synced.
    pub wants_sync: bool,
    /// Where the chunks are that could not be read back when last tried.
    pub unreadable: BTreeSet<u64>,
    /// What reads its chunks, if nothing else could repair them.
    pub last_resort: Option<LastResort>,
    /// Whether a job is getting that ready.
    pub is_being_searched: bool,
    /// A log has one job at a time.
    pub job: Option<Lane>,
    pub removed: bool,
    /// The commit index that the write-ahead log has been given.
    pub recorded_commit: u64,
    /// Its share of the totals in [`Shared`].
    accounted: Usage,
}

impl State {
    pub fn new(id: LogId, content: Content, shared: &Shared) -> Self {
        shared.last_serial.update(|serial| serial + 1);
        let mut state = Self {
            id,
            serial: shared.last_serial.get(),
            synced_chunks: content.outline.chunks.len(),
            recorded_commit: content.outline.committed,
            content,
            cutter: Cutter::default(),
            noted_settled: 0,
            is_being_replayed: false,
            file_after_write: 0,
            known_durable: 0,
            awaited: (0, 0),
            held_snapshot: None,
            unsaved_snapshot: None,
            readable: Default::default(),
            sealing: None,
            is_sealed_short: false,
            wants_sync: false,
            unreadable: BTreeSet::new(),
            last_resort: None,
            is_being_searched: false,
            job: None,
            removed: false,
            accounted: Usage::default(),
        };
        state.cut_chunks(shared);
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

    /// A commit index is otherwise written only with the next entry, which may never come.
    pub fn record_commit(&mut self, shared: &Shared) {
        let committed = self.content.outline.committed;
        if std::mem::replace(&mut self.recorded_commit, committed) < committed
            && let Some(previous_term) = self.content.term(committed)
        {
            self.record(
                Op::Append { log: self.id, previous_term, committed, entries: Entries::new() },
                shared,
            );
        }
    }

    /// Has the records after `index` kept, unless they are known to be committed.
    pub fn keep_tail(&self, index: u64, shared: &Shared) {
        let (Some(partition), Content { outline, tail }) = (self.partition(), &self.content) else { return };
        let entries = tail.between(index.max(outline.committed), tail.last_index());
        let blocks = entries.filter(|entry| !entry.block.is_empty()).map(|it| (partition, it.block.clone()));
        shared.dropped.borrow_mut().extend(blocks);
    }

    pub fn is_synced(&self) -> bool {
        self.synced_chunks == self.content.outline.chunks.len()
    }

    /// Frees the log of all its earlier ops.
    pub fn checkpoint(&self, shared: &Shared) {
        assert!(self.is_synced(), "only the write-ahead log vouches for chunks that are not synced");
        self.record(Op::Log(self.id, Box::new(self.content.image())), shared);
    }

    /// Frees the log of all but about the last `kept_bytes` of the write-ahead log, as part of the next write. A partition's
    /// entries are not written again if they are all in that.
    pub fn checkpoint_lightly(&self, kept_bytes: u64, shared: &Shared) {
        // Tests play older builds, and their files are told apart by how their writes fall.
        if shared.options.versions.newest < Version::FOURTH {
            return self.checkpoint(shared);
        }
        assert!(self.is_synced(), "only the write-ahead log vouches for chunks that are not synced");
        let (log, Content { outline, tail }, mut wal) = (self.id, &self.content, shared.wal.borrow_mut());
        // Entries that were appended before the log's pin were written again there.
        let since = tail.appended_after(outline.settled()).zip(wal.pin_of(Subject::Log(log)));
        let since = since.map(|(appended, pin)| appended.max(pin));
        let since = since.filter(|it| self.partition().is_some() && wal.bytes_since(*it) < kept_bytes);
        let op = match since {
            Some(since) => {
                let (outline, last_index) = (Box::new(outline.clone()), tail.last_index());
                Op::Outline { log, outline, last_index, since: since.write }
            }
            None => Op::Log(log, Box::new(self.content.image())),
        };
        wal.push_rider(op, since);
    }

    /// Frees the log of all that refers to bytes after its last chunk, before those are written over.
    pub fn checkpoint_before_writing_file(&mut self, shared: &Shared) {
        self.checkpoint(shared);
        self.hold_file(shared);
    }

    /// Starts no more work on the segment until all changes so far are durable.
    pub fn hold_file(&mut self, shared: &Shared) {
        shared.wal.borrow_mut().take_on_riders();
        self.file_after_write = shared.wal.borrow().written();
    }

    /// The last committed entry that is known to be durable here, and so to have its location if it ever will.
    pub fn last_durable(&mut self, shared: &Shared) -> u64 {
        let (wal, committed) = (shared.wal.borrow(), self.content.outline.committed);
        if self.awaited.0 <= wal.durable() {
            self.known_durable = std::mem::replace(&mut self.awaited, (wal.written(), committed)).1;
        }
        if wal.written() == wal.durable() { committed } else { self.known_durable }
    }

    /// The first chunk must come after the deletion of any earlier log's segment.
    pub fn lane_for_chunks(&self) -> Lane {
        if self.content.outline.chunks.is_empty() { Lane::Write } else { Lane::Chunks }
    }

    pub fn may_write_file(&self, shared: &Shared) -> bool {
        self.file_after_write <= shared.wal.borrow().durable()
    }

    pub fn has_chunk_ready(&self) -> bool {
        !self.cutter.ends.is_empty()
    }

    /// Finds the chunks that the entries committed since the last call complete.
    pub fn cut_chunks(&mut self, shared: &Shared) {
        if self.partition().is_none() {
            return;
        }
        let (Content { outline, tail }, ready) = (&self.content, self.cutter.ends.len());
        for entry in tail.between(self.cutter.last_added(outline.settled()), outline.committed) {
            self.cutter.add(entry, &shared.options);
        }
        if self.cutter.ends.len() > ready {
            self.ask_for_attention(shared);
        }
    }

    /// A busy log is looked at anyway when its job is done.
    pub fn ask_for_attention(&self, shared: &Shared) {
        if self.job.is_none() {
            shared.attention.borrow_mut().insert(self.id);
        }
    }

    /// Makes a snapshot that has been stored the log's own, unless the log has moved past it.
    pub fn adopt(&mut self, stored: StoredSnapshot, snapshot: Snapshot, shared: &Shared) {
        let current = self.content.outline.snapshot.as_ref().map_or(0, |current| current.position.index);
        if stored.position.index <= current || !self.content.has(stored.position) {
            return shared.delete_once_durable(stored.file());
        }
        let trims = self.partition().is_none();
        self.held_snapshot = trims.then_some(snapshot);
        self.record(Op::Snapshot(self.id, stored.clone()), shared);
        let old = self.content.adopt(stored, trims.then_some(&shared.options));
        shared.delete_once_durable(old.and_then(|old| old.file()));
    }

    pub fn account(&mut self, shared: &Shared) {
        let now = if self.removed { Usage::default() } else { self.usage() };
        let old = std::mem::replace(&mut self.accounted, now);
        shared.usage.update(|total| Usage {
            memory_bytes: total.memory_bytes - old.memory_bytes + now.memory_bytes,
            backlog_bytes: total.backlog_bytes - old.backlog_bytes + now.backlog_bytes,
            unwritten_bytes: total.unwritten_bytes - old.unwritten_bytes + now.unwritten_bytes,
            carried_bytes: total.carried_bytes - old.carried_bytes + now.carried_bytes,
        });
    }

    fn usage(&self) -> Usage {
        let Content { outline, tail } = &self.content;
        let (settled, last) = (outline.settled(), tail.last_index());
        let unwritten_chunks = self.cutter.ends.back().map_or(0, |end| tail.memory_bytes(settled, *end));
        Usage {
            memory_bytes: outline.bytes() + tail.memory_bytes(tail.before(), last),
            backlog_bytes: unwritten_chunks + tail.memory_bytes(outline.committed, last),
            unwritten_bytes: unwritten_chunks,
            carried_bytes: outline.bytes() + tail.memory_bytes(settled, last),
        }
    }
}
