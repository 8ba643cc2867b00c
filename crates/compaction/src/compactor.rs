//! The face that a node sees.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidelog_control::{Map, RoundId, RoundProgress};
use tidelog_protocol::{Ending, Instant, NodeId, PartitionId, RateLimit};
use tidelog_storage::{Pending, Store};
use tidelog_tiering::Tiering;

use crate::copier::{self, Copier};
use crate::fetch::{Halt, Read};
use crate::tables::TableRead;
use crate::worker::Worker;
use crate::{Message, Want};

/// Bounds the memory and the disk time that other nodes' rounds take from this one.
const MAX_LOANS: usize = 8;

/// How much of a node compaction may take.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The memory for a round's keys, at 28 bytes each. A topic that has more takes several rounds.
    pub key_bytes: usize,
    /// About what the blocks of a new file unpack to.
    pub block_bytes: usize,
    /// How fast it reads records and copies drafts.
    pub bytes_per_s: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self { key_bytes: 512 << 20, block_bytes: 256 << 10, bytes_per_s: 128 << 20 }
    }
}

/// What a node lends to its compactor.
pub struct Surroundings<'a> {
    /// The time.
    pub now: Instant,
    /// Its newest map.
    pub map: &'a Map,
    /// Its disk.
    pub store: &'a mut Store,
    /// Its way to the object store.
    pub tiering: &'a mut Tiering,
    /// Messages to send, each with its addressee.
    pub outbox: &'a mut Vec<(NodeId, Message)>,
    /// Only replicas know what is in a key table.
    pub read_ledgers: ReadLedgers,
}

/// Finds the slots' ledgers in a partition's key table.
pub type ReadLedgers = fn(Bytes) -> crate::Ledgers;

/// See the [crate's introduction](crate).
pub struct Compactor {
    options: Options,
    limit: RateLimit,
    worker: Option<(RoundId, Worker)>,
    copier: Option<(RoundId, Copier)>,
    /// What it has to tell the controller, for as long as the map has those rounds.
    progress: BTreeMap<RoundId, RoundProgress>,
    has_news: bool,
    loans: Vec<(NodeId, Want, Read)>,
    /// Only the last is under way.
    tables: Vec<TableRead>,
    /// The map's index and the count of drafts when it last looked for some to delete.
    swept_at: (u64, usize),
}

impl Compactor {
    /// One that has nothing to do yet.
    pub fn new(options: Options) -> Self {
        let (worker, copier, progress, has_news, loans, tables, swept_at) = Default::default();
        let limit = RateLimit::new(options.bytes_per_s, options.bytes_per_s / 20);
        Self { options, limit, worker, copier, progress, has_news, loans, tables, swept_at }
    }

    /// Handles a message from another node's compactor. Follow this with a turn.
    pub fn on_message(&mut self, from: NodeId, message: Message, around: &mut Surroundings<'_>) {
        match message {
            Message::Ask(want) if self.loans.iter().any(|loan| (loan.0, loan.1) == (from, want)) => {}
            Message::Ask(want) if self.loans.len() >= MAX_LOANS => {
                around.outbox.push((from, Message::Give(want, None)))
            }
            Message::Ask(want) => self.loans.push((from, want, Read::of_file(want, around.store))),
            Message::Give(want, given) => {
                let fetches = [
                    self.worker.as_mut().and_then(|it| it.1.fetch()),
                    self.copier.as_mut().and_then(|it| it.1.fetch()),
                    self.tables.last_mut().map(|it| &mut it.fetch),
                ];
                if let Some(fetch) = fetches.into_iter().flatten().find(|fetch| fetch.wants(want)) {
                    fetch.on_answer(around.now, given);
                }
            }
        }
    }

    /// Does what is due, and says when more will be.
    pub fn turn(&mut self, around: &mut Surroundings<'_>) -> Instant {
        self.loans.retain(|(to, want, read)| {
            read.take().map(|given| around.outbox.push((*to, Message::Give(*want, given)))).is_none()
        });
        self.progress.retain(|id, _| around.map.rounds().contains_key(id));
        self.work(around).min(self.copy(around)).min(self.read_tables(around))
    }

    /// Fetches a sealed partition's key table, from wherever it is. Follow this with a turn.
    pub fn read_keys(&mut self, file: (PartitionId, Ending), me: NodeId) -> Pending<Bytes> {
        let (read, pending) = TableRead::new(file, me);
        self.tables.insert(0, read);
        pending
    }

    fn read_tables(&mut self, around: &mut Surroundings<'_>) -> Instant {
        while let Some(read) = self.tables.pop() {
            if let Some((read, due)) = read.advance(around) {
                self.tables.push(read);
                return due;
            }
        }
        Instant::NEVER
    }

    /// What the node's next report should say.
    pub fn progress(&self) -> Vec<(RoundId, RoundProgress)> {
        self.progress.clone().into_iter().collect()
    }

    /// Whether that has changed since the last call.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// Deletes the drafts that will never be installed. The map must be newer than the node's start, since an older one may
    /// not have their round yet.
    pub fn sweep(&mut self, map: &Map, store: &mut Store, is_being_rescued: impl Fn(PartitionId) -> bool) {
        if std::mem::replace(&mut self.swept_at, (map.index(), store.drafts().len())) == self.swept_at {
            return;
        }
        let targets = BTreeSet::from_iter(map.rounds().values().flat_map(|it| &it.targets).map(|it| it.id()));
        let is_wanted = |(id, checksum): (PartitionId, u64)| {
            map.should_hold(store.node(), id) && map.generation(id).is_some_and(|it| it.checksum == checksum)
                || targets.contains(&id)
                || is_being_rescued(id)
        };
        let unwanted = Vec::from_iter(store.drafts().iter().copied().filter(|draft| !is_wanted(*draft)));
        unwanted.into_iter().for_each(|(id, checksum)| store.discard_draft(id, checksum));
        self.swept_at.1 = store.drafts().len();
    }

    fn report(&mut self, id: RoundId, progress: RoundProgress) {
        self.progress.insert(id, progress);
        self.has_news = true;
    }

    fn fail(&mut self, id: RoundId, why: &str) {
        tracing::warn!(why, "this node cannot do its part in a round of compaction");
        self.report(id, RoundProgress::Failed);
    }

    fn work(&mut self, around: &mut Surroundings<'_>) -> Instant {
        let (map, boot) = (around.map, around.store.boot());
        loop {
            let mut own = map.rounds().iter().filter(|(_, it)| it.boot == boot && it.outcome.is_none());
            let due = own.find(|(id, _)| !self.progress.contains_key(id));
            if let Some((id, worker)) = &mut self.worker
                && due.is_none_or(|(due, _)| due != id)
            {
                if !worker.clear_up(around.store) {
                    return Instant::NEVER;
                }
                self.worker = None;
            }
            let Some((&id, round)) = due else { return Instant::NEVER };
            let topic = map.stream(round.stream).and_then(|it| Some((it.hash.slots()?, &it.settings)));
            let (slots, settings) = topic.expect("only a topic has rounds");
            let deletes_files =
                settings.retention != Default::default() || !settings.added.slot_starts.is_empty();
            let (_, worker) = self.worker.get_or_insert_with(|| {
                (id, Worker::new(round, (slots, deletes_files), around, &self.options))
            });
            match worker.run(round, &mut self.limit, around) {
                Ok(outcome) => self.report(id, RoundProgress::Made(outcome)),
                Err(Halt::Fail(why)) => self.fail(id, why),
                Err(Halt::Wait(until)) => return until,
            }
        }
    }

    fn copy(&mut self, around: &mut Surroundings<'_>) -> Instant {
        let map = around.map;
        loop {
            let is_due = |id: &RoundId| matches!(self.progress.get(id), None | Some(RoundProgress::Made(_)));
            let is_begun = |id: &RoundId| self.copier.as_ref().is_some_and(|(begun, _)| begun == id);
            let made = map.rounds().iter().filter(|(id, it)| it.outcome.is_some() && is_due(id));
            let due = made.min_by_key(|(id, _)| !is_begun(id));
            if let Some((id, copier)) = &mut self.copier
                && due.is_none_or(|(due, _)| due != id)
            {
                if !copier.clear_up(around.store) {
                    return Instant::NEVER;
                }
                self.copier = None;
            }
            let Some((&id, round)) = due else { return Instant::NEVER };
            if self.copier.is_none() {
                self.copier =
                    copier::lacking(round, around.store).map(|it| (id, Copier::new(it, around.store)));
            }
            match self.copier.as_mut().map(|(_, copier)| copier.run(round, &mut self.limit, around)) {
                None => {
                    // Most of a large cluster's nodes have no part in it, and need not hurry to say so.
                    let me = around.store.node();
                    self.has_news |=
                        round.worker == me || round.drafts().any(|(it, _)| it.holders.contains(&me));
                    self.progress.insert(id, RoundProgress::Copied);
                }
                Some(Ok(())) => self.copier = None,
                Some(Err(Halt::Fail(why))) => self.fail(id, why),
                Some(Err(Halt::Wait(until))) => return until,
            }
        }
    }
}
