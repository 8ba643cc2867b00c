//! The store: all of a node's logs and sealed files, and the jobs that keep the disk up with them.

mod commands;
mod comparison;
pub(crate) mod disguise;
mod drafts;
mod dropped_tails;
mod endings;
mod entries;
mod erasing;
mod exports;
mod fetches;
mod flush;
mod histories;
mod job;
mod leftovers;
mod merging;
mod missing;
mod open;
mod orphans;
mod preview;
mod proof;
mod reads;
mod recent;
mod refill;
mod removal;
mod repairs;
mod replay;
pub(crate) mod rescues;
mod rewrites;
mod room;
mod salvage;
mod scrub;
mod sealing;
mod segments;
mod setting_aside;
mod shared_files;
mod shortening;
mod unchecked;
pub(crate) mod undecided;
mod unmended;

pub use preview::Preview;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use bytes::Bytes;
use tidelog_protocol::{BootId, LogId, NodeId, Page, PartitionId, Version};

pub use self::comparison::{Compared, Comparison};
use self::dropped_tails::DroppedTails;
use self::endings::Endings;
pub use self::entries::{Entries, NoEntries};
pub use self::flush::Step;
pub use self::histories::{History, Verdict};
pub use self::job::{Done, Job, Pending};
use self::missing::Watch;
pub use self::open::COPIED_NOTE;
pub use self::proof::Proof;
use self::reads::Shelf;
pub(crate) use self::reads::count_in;
use self::recent::Recent;
pub use self::repairs::Upkeep;
use self::rewrites::Rewrites;
use self::room::Room;
pub use self::salvage::{Accepted, AcceptedByShards};
pub use self::scrub::{Depth, Glance, Scrubbed};
pub use self::setting_aside::Kept;
use self::shared_files::SharedFiles;
pub use self::shortening::{IntactStart, Replayer};
use crate::basics::{Basics, Boot, Watermark};
use crate::content::Image;
use crate::log::Shared;
use crate::wal::{Hold, Op, Writer};
use crate::{Fatal, Lane, Log, LogEnds, Unavailable};
pub use commands::Matches;

/// News from the store.
#[derive(Debug)]
pub enum Event {
    /// The answer to [`Store::search_commands`].
    Sifted {
        /// The caller's name for the search.
        ticket: u64,
        /// What this step of it has found.
        result: Result<crate::Matches, crate::Unavailable>,
    },
    /// The answer to [`Store::read`].
    Read {
        /// As given.
        ticket: u64,
        /// The records.
        result: Result<Page, Unavailable>,
    },
    /// The other answer to [`Store::read_or_pass_on`], with its ticket.
    PassedOn(u64, tidelog_protocol::wire::Parcel),
    /// The answer to [`Store::measure_start`], with the ending that it was given.
    Measured(PartitionId, tidelog_protocol::Ending, IntactStart),
    /// [`Store::shorten`] has given the sealed file this ending, if it could.
    Shortened(PartitionId, tidelog_protocol::Ending),
    /// The answer to [`Store::count_saved`].
    Counted {
        /// As given.
        ticket: u64,
        /// What the partition made of the producer's numbers.
        result: Result<tidelog_protocol::wire::Decided, Unavailable>,
    },
    /// The answer to [`Store::read_keys`].
    Keys {
        /// As given.
        ticket: u64,
        /// Some of the table, and the piece that comes next, if any does.
        result: Result<(bytes::Bytes, Option<usize>), Unavailable>,
    },
    /// The partition's log has a new answer to [`Log::entries_at_hand`].
    Fetched(PartitionId),
    /// The partition's sealed file is durable, whether made here or copied, and its log is gone.
    Sealed(PartitionId),
    /// The answer to [`Store::compare`].
    Compared(Box<Comparison>, Compared),
    /// The answer to [`Store::read_history`].
    History {
        /// As given.
        asker: NodeId,
        /// As given.
        partition: PartitionId,
        /// What it has committed, as far as is known here.
        history: History,
    },
    /// The answer to [`Store::search_for_lost_stubs`].
    Searched(PartitionId),
    /// The answer to [`Store::set_aside`].
    SetAside(PartitionId),
    /// An erasure has found lines of these partitions in the `dropped` files. See [`Store::erase_dropped_tails`].
    DroppedTails(Vec<PartitionId>),
    /// Records of these partitions are set aside, and [`Store::note_owner`] has yet to say whose they are.
    Unowned(Vec<PartitionId>),
    /// The partition's sealed file was not this cluster's, and is now an orphan.
    Disowned(PartitionId),
    /// Part of the partition's file cannot be read, and should be repaired from another replica.
    Damaged(PartitionId),
    /// For whoever repairs and scrubs files.
    Upkeep(Upkeep),
}

/// Totals since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Writes to the write-ahead log, each with one sync.
    pub wal_syncs: u64,
    /// Bytes written to the write-ahead log.
    pub wal_bytes: u64,
    /// Bytes written to any other file.
    pub file_bytes: u64,
    /// Bytes that were read from files to make pages.
    pub scanned_bytes: u64,
    /// The size of those pages.
    pub delivered_bytes: u64,
    /// The size of the pages that were made from memory.
    pub recent_bytes: u64,
}

/// A node's storage. It lives on the node's loop.
pub struct Store {
    shared: Rc<Shared>,
    /// `None` while it is away with a write.
    writer: Option<Writer>,
    /// How many that write takes.
    syncs_of_write: u32,
    holds_wal_write: bool,
    wal_capacity_bytes: u64,
    basics: Basics,
    boot: Boot,
    proof: Proof,
    /// The last write that held entries of a group, as far as the machine remembers.
    last_with_entries: Watermark,
    /// How far each log is synced, and whether the machine has been told in this run. They go away with the writer.
    ends: (LogEnds, bool),
    /// The unmended loss has changed since the last write began.
    has_unremembered_loss: bool,
    lost_ends: LogEnds,
    accepted: Accepted,
    /// How far the logs had gone before a loss that they have yet to make good.
    unmended: Option<LogEnds>,
    version: Version,
    logs: BTreeMap<LogId, Log>,
    /// By the log's serial, removals that wait for its last job, which could otherwise write to the segment
    /// after that was deleted.
    held_removals: BTreeMap<u64, Hold>,
    sealed: BTreeSet<PartitionId>,
    /// The partitions with a step of a copy under way.
    copying: BTreeSet<PartitionId>,
    /// What was to be set aside, and found no room.
    without_room: Vec<(PartitionId, Kept)>,
    dropped_tails: DroppedTails,
    leftovers: leftovers::Leftovers,
    endings: Endings,
    drafts: drafts::Drafts,
    /// The partitions whose segments have been found to be ours since the start.
    own_segments: BTreeSet<PartitionId>,
    watch: Watch,
    shelf: Shelf,
    recent: Recent,
    room: Room,
    shared_files: SharedFiles,
    rewrites: Rewrites,
    erasing: erasing::Erasing,
    next_snapshot_file: u64,
    jobs: Vec<Job>,
    events: VecDeque<Event>,
    counters: Counters,
}

impl Store {
    /// The node's incarnation.
    pub fn node(&self) -> NodeId {
        self.basics.node
    }

    /// This run of the node.
    pub fn boot(&self) -> BootId {
        self.boot.id
    }

    /// The latest runs that the folder has been through, oldest first.
    pub fn boots(&self) -> impl Iterator<Item = BootId> {
        self.basics.boots()
    }

    /// Whether the folder was damaged or was a copy, so that logs and notes may be missing altogether. It
    /// is said again at each start until one of them has made a change durable.
    pub fn was_damaged(&self) -> bool {
        self.boot.saw_damage
    }

    /// What was known at the start of the entries that the node has acknowledged. The next start takes this
    /// run's word for that as soon as it has written anything, so act on it in the first change.
    pub fn proof(&self) -> Proof {
        self.proof
    }

    /// How far the logs had gone, if the folder was found cut short and the machine remembers that.
    pub fn lost_ends(&self) -> &LogEnds {
        &self.lost_ends
    }

    /// Whether a restart of the process will find any proof.
    pub fn can_leave_proof(&self) -> bool {
        self.shared.disk.can_remember()
    }

    /// The number of the write that covers every change so far.
    pub fn written(&self) -> u64 {
        self.shared.wal.borrow().written()
    }

    /// The number of the last write that is synced. All earlier ones are too.
    pub fn durable(&self) -> u64 {
        self.shared.wal.borrow().durable()
    }

    /// Proof of the last durable write, for a peer to keep.
    pub fn watermark(&self) -> Watermark {
        Watermark { boot: self.boot(), write: self.durable() }
    }

    /// Checks one of this node's watermarks. `false` means that the disk has gone back in time.
    pub fn has_written(&self, watermark: Watermark) -> bool {
        self.basics.has_written(watermark, self.durable())
    }

    /// The size of the changes that are not durable yet.
    pub fn unsynced_bytes(&self) -> usize {
        self.shared.wal.borrow().unsynced_bytes()
    }

    /// What the logs hold in memory.
    pub fn memory_bytes(&self) -> usize {
        self.shared.usage.get().memory_bytes
    }

    /// The part of that which refusing new entries would free: what is not committed yet, and chunks that are
    /// waiting to be written. The rest is chunks that only more entries can complete.
    pub fn backlog_bytes(&self) -> usize {
        self.shared.usage.get().backlog_bytes
    }

    /// Whether the disk is behind, so that memory will be freed even if no group commits anything.
    pub fn is_writing(&self) -> bool {
        self.unsynced_bytes() > 0 || self.shared.usage.get().unwritten_bytes > 0
    }

    /// Totals for metrics.
    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// The cluster version that the folder may be written at.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The manifest will say so before any later change is in the write-ahead log. A build that does not speak `version`
    /// then refuses the folder, where it would otherwise take what it cannot read for damage.
    pub fn raise_version(&mut self, version: Version) {
        self.version = self.version.max(version);
    }

    /// A small value that was set in this run or an earlier one.
    pub fn note(&self, key: &str) -> Option<Bytes> {
        self.basics.notes.get(key).cloned()
    }

    /// Sets a small value, as durably as any other change.
    pub fn set_note(&mut self, key: &str, value: Bytes) {
        if self.basics.notes.insert(key.to_owned(), value.clone()).as_ref() != Some(&value) {
            self.shared.wal.borrow_mut().push(Op::Note(key.to_owned(), value));
        }
    }

    /// The logs, in order.
    pub fn logs(&self) -> Vec<LogId> {
        self.logs.keys().copied().collect()
    }

    /// Whether there is such a log.
    pub fn has_log(&self, id: LogId) -> bool {
        self.logs.contains_key(&id)
    }

    /// A log, which is created empty if there is none.
    pub fn log(&mut self, id: LogId) -> Log {
        let create = || {
            let log = Log::new(id, Image::default().into(), &self.shared);
            // The segment may still be that of an earlier log, whose removal is not durable.
            log.change(|state, shared| state.checkpoint_before_writing_file(shared));
            log
        };
        self.logs.entry(id).or_insert_with(create).clone()
    }

    /// Whether the partition's sealed file is here.
    pub fn has_sealed(&self, partition: PartitionId) -> bool {
        self.sealed.contains(&partition)
    }

    /// The partitions whose sealed files are here, in order.
    pub fn sealed(&self) -> impl Iterator<Item = PartitionId> {
        self.sealed.iter().copied()
    }

    /// Adds to `jobs` all that can start now. Call it after every batch of changes.
    ///
    /// It fails if one of a [`Log`]'s blocking reads has. Whatever was concluded from that read must not be sent,
    /// and the store must not be used again.
    pub fn take_jobs(&mut self, jobs: &mut Vec<Job>) -> Result<(), Fatal> {
        self.write_dropped_tails();
        self.leave_head_to_erase();
        self.free_old_writes();
        self.start_segment_jobs();
        self.forget_oldest_entries();
        self.start_due_rewrite();
        self.delete_unshared_files();
        self.tend_wal_files(false);
        if !std::mem::take(&mut self.holds_wal_write) {
            self.start_wal_write();
        }
        self.start_counts();
        self.start_installs();
        self.start_fetches();
        self.delete_doomed_files();
        self.watch_room();
        self.shared.failure.take().map_or(Ok(()), Err)?;
        jobs.append(&mut self.jobs);
        Ok(())
    }

    /// The next [`take_jobs`](Self::take_jobs) starts no write of the log, since more is about to join that.
    pub fn hold_wal_write(&mut self) {
        self.holds_wal_write = true;
    }

    /// Takes in the result of a job. After an error the store must not be used again.
    pub fn finish(&mut self, done: Done) -> Result<(), Fatal> {
        done.0(self)
    }

    /// Whether [`next_event`](Self::next_event) has something.
    pub fn has_events(&self) -> bool {
        !self.events.is_empty() || !self.shared.damage.borrow().is_reported()
    }

    /// The next piece of news.
    pub fn next_event(&mut self) -> Option<Event> {
        let damaged = || self.shared.damage.borrow_mut().take_unreported().map(Event::Damaged);
        self.events.pop_front().or_else(damaged)
    }

    /// Runs `work` in a job, and later `then` on the loop with its result.
    fn spawn<T: Send + 'static>(
        &mut self,
        lane: Lane,
        work: impl FnOnce() -> T + Send + 'static,
        then: impl FnOnce(&mut Self, T) -> Result<(), Fatal> + Send + 'static,
    ) {
        self.jobs.push(Job::new(lane, || {
            let result = work();
            Box::new(|store| then(store, result))
        }));
    }
}
