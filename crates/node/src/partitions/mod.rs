//! The partitions that this node holds: their replicas while they are open, their files once they are sealed, and
//! the readers of both.

mod advancing;
mod commit_waits;
mod compacting;
mod files;
mod marks;
mod piece_pace;
mod receipts;
mod reconcile;
mod recovery;
mod redirects;
mod released;
mod replicas;
mod sizes;
mod supply;
mod tables;

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_archive::Archive;
use tidelog_block::Found;
use tidelog_compaction::Compactor;
use tidelog_consensus::{Group, Message};
use tidelog_control::{Map, PartitionReport, Survivor};
use tidelog_protocol::net::Network;
use tidelog_protocol::wire::Push;
use tidelog_protocol::{Ending, FastMap, Instant, NodeId, PartitionId, StreamId};
use tidelog_replica::{Feeds, PartitionRequest, Phase, Replica, Tuning};
use tidelog_storage::{Event, Progress, Store, Upkeep};

use self::commit_waits::CommitWaits;
pub(crate) use self::files::Files;
use self::recovery::damage::Damage;
use self::recovery::forks::Forks;
use self::recovery::heirs::Heirs;
use self::redirects::Redirects;
pub(crate) use self::released::with_bad_objects;
use self::replicas::Replicas;
use self::tables::Tables;
use crate::admission::Budget;
use crate::context::Context;
use crate::message::Shortage;
use crate::recovery::left_behind::{self, LeftBehind};
use crate::recovery::reopened::Reopened;

pub(crate) struct Partitions {
    tuning: Tuning,
    replicas: Replicas,
    files: Files,
    compactor: Compactor,
    feeds: Feeds,
    redirects: Redirects,
    receipt_searches: receipts::ReceiptSearches,
    damage: Damage,
    forks: Forks,
    rescues: recovery::rescues::Rescues,
    overtaken: recovery::overtaken::Overtaken,
    heirs: Heirs,
    left_behind: LeftBehind,
    /// The streams of those, if this run has seen them left behind.
    former_streams: BTreeMap<PartitionId, StreamId>,
    handed_on: LeftBehind,
    reopened: Reopened,
    tables: Tables,
    pub piece_pace: piece_pace::PiecePace,
    pub sizes: sizes::Sizes,
    commit_waits: CommitWaits,
    marking: marks::Marking,
    /// On the numbered readings of the partitions that it has led since its start.
    pub verdicts: BTreeMap<StreamId, tidelog_replica::Verdicts>,
    /// What is left of those that are being sealed by force, and the write that makes each durable.
    remains: FastMap<PartitionId, (u64, Survivor)>,
    /// The partitions whose records are being set aside, with their streams where those are known.
    setting_aside: BTreeMap<PartitionId, Option<StreamId>>,
    /// Those for which that has been done, with the ending that was kept.
    have_been_set_aside: BTreeMap<PartitionId, Ending>,
    /// Files and logs that the map has no place for here, kept until the map is known to be recent.
    spared: Vec<PartitionId>,
    /// As of the last map that it has followed.
    streams: Vec<StreamId>,
    /// The last write that the store was seen to have synced.
    synced: u64,
    /// The last ticket given to the store with a question.
    last_ticket: u64,
}

impl Partitions {
    pub fn new(
        tuning: Tuning,
        archive: Archive,
        compactor: Compactor,
        store: &tidelog_storage::Store,
    ) -> Self {
        let (replicas, feeds, redirects, tables, remains, spared, synced, last_ticket) = Default::default();
        let (files, commit_waits) = (Files::new(archive), CommitWaits::new());
        Self {
            tuning,
            replicas,
            files,
            compactor,
            feeds,
            redirects,
            receipt_searches: Default::default(),
            damage: Damage::default(),
            forks: Forks::default(),
            rescues: Default::default(),
            overtaken: recovery::overtaken::Overtaken::load(store),
            heirs: Heirs::default(),
            left_behind: LeftBehind::load(left_behind::LEFT_BEHIND, store),
            handed_on: LeftBehind::load(left_behind::HANDED_ON, store),
            reopened: Reopened::load(store),
            tables,
            piece_pace: Default::default(),
            sizes: Default::default(),
            commit_waits,
            marking: Default::default(),
            verdicts: BTreeMap::new(),
            remains,
            setting_aside: BTreeMap::new(),
            former_streams: BTreeMap::new(),
            have_been_set_aside: BTreeMap::new(),
            spared,
            streams: Vec::new(),
            synced,
            last_ticket,
        }
    }

    pub fn replica(&self, id: PartitionId) -> Option<&Replica> {
        self.replicas.get(id)
    }

    /// The replicas that still take part in their groups.
    pub fn active(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.active()
    }

    /// A group that is about to be given something, and so will be advanced in the next turn.
    pub fn group_mut(&mut self, id: PartitionId) -> Option<&mut Group> {
        self.replicas.touch(id).map(|replica| &mut replica.group)
    }

    pub fn on_raft_message(&mut self, from: NodeId, id: PartitionId, message: Message, cx: &mut Context) {
        if let Some(hosted) = self.replicas.stir(id) {
            hosted.replica.group.receive(from, message, &mut cx.around());
        }
    }

    /// Queues a request at its replica, and gives back what that must give up in order to hold at most `most_bytes`.
    pub fn submit(
        &mut self,
        now: Instant,
        request: PartitionRequest,
        most_bytes: usize,
    ) -> Vec<PartitionRequest> {
        self.replicas.submit(now, request, most_bytes)
    }

    /// The memory held by requests that wait at any replica.
    pub fn waiting_bytes(&self) -> usize {
        self.replicas.waiting_bytes
    }

    /// When a replica next has work.
    pub fn wake_at(&self, now: Instant) -> Instant {
        self.replicas.wake_at(now).min(self.heirs.wake_at()).min(self.piece_pace.wake_at().max(now))
    }

    pub fn feeds(&self) -> &Feeds {
        &self.feeds
    }

    pub fn feeds_mut(&mut self) -> &mut Feeds {
        &mut self.feeds
    }

    pub fn files(&self) -> &Files {
        &self.files
    }

    pub fn files_mut(&mut self) -> &mut Files {
        &mut self.files
    }

    pub fn tables(&self) -> &Tables {
        &self.tables
    }

    pub fn commit_waits(&self) -> Vec<(Duration, u64)> {
        self.commit_waits.since_start()
    }

    /// Takes what the store has finished.
    pub fn follow_store(&mut self, map: &Map, cx: &mut Context, net: &mut dyn Network) {
        if std::mem::replace(&mut self.synced, cx.store.durable()) != self.synced {
            self.replicas.on_synced(self.synced);
        }
        self.sizes.follow_store(&mut cx.store);
        while let Some(event) = cx.store.next_event() {
            match event {
                Event::Read { ticket, result } => {
                    let farewell =
                        if self.damage.reads.remove(&ticket) { Push::Damaged } else { Push::Elsewhere };
                    self.feeds.on_read(cx.now.instant, ticket, result.map(Found::Page).or(Err(farewell)), net)
                }
                Event::PassedOn(ticket, parcel) => {
                    self.feeds.on_read(cx.now.instant, ticket, Ok(Found::Parcel(parcel)), net)
                }
                Event::Counted { ticket, result } => self.on_counted(ticket, result.ok(), map, cx),
                Event::Sifted { ticket, result } => self.on_log_searched(ticket, result.ok(), cx),
                Event::Keys { ticket, result } => self.on_keys_read(ticket, result, cx),
                Event::Fetched(id) => _ = self.replicas.touch(id),
                Event::Sealed(id) => {
                    self.files.archive.on_sealed(id);
                    self.unhost(id, cx);
                    self.reconcile(id, map, cx);
                }
                Event::Compared(comparison, how) => self.on_compared(comparison, how, map, cx),
                Event::History { asker, partition, history } => {
                    cx.peers.post(asker, crate::message::PeerMessage::History(partition, history))
                }
                Event::Measured(id, ending, start) => self.on_measured(id, ending, start, map, cx),
                Event::Shortened(id, ending) => self.on_shortened(id, ending, map, cx),
                Event::Searched(id) => self.reconcile(id, map, cx),
                Event::SetAside(id) => self.on_set_aside(id, map, cx),
                Event::DroppedTails(ids) => Self::on_dropped_tails(ids, map, cx),
                Event::Unowned(ids) => self.on_unowned(ids, map, &mut cx.store),
                Event::Disowned(id) => self.on_disowned(id, map, cx),
                Event::Damaged(id) => self.files.archive.on_damaged(id),
                Event::Upkeep(upkeep) => {
                    let repaired = match &upkeep {
                        Upkeep::Advanced(repair, Progress::Finished) => Some(repair.partition()),
                        _ => None,
                    };
                    self.files.archive.on_upkeep(cx.now.instant, upkeep);
                    // A forced seal may be waiting for what it could not read.
                    if let Some(id) = repaired.filter(|id| self.remains.contains_key(id)) {
                        self.reconcile(id, map, cx);
                    }
                }
            }
        }
    }

    pub fn on_shortage(&mut self, now: Instant, node: NodeId, shortage: Shortage) {
        self.tables.on_shortage(now, node, shortage);
    }

    /// Reviews the totals of the replicas' tables, or adds them up `afresh`, and speaks up if they are too large. Returns what they hold.
    pub fn weigh_tables(&mut self, afresh: bool, budget: Budget, map: &Map, cx: &mut Context) -> usize {
        if !afresh && !self.tables.review(budget) {
            return self.tables.all_bytes;
        }
        self.tables.weigh(&mut self.replicas, budget, map, cx);
        let is_over =
            |it: &&Replica| self.tables.room_for_receipts.is_some_and(|room| it.receipt_bytes() > room);
        let over: Vec<_> = self.active().filter(is_over).map(|it| it.spec().id).collect();
        over.into_iter().for_each(|id| _ = self.replicas.touch(id));
        // Keys expire only in a partition that is advanced, and an idle one's may be what fills the memory.
        if self.tables.is_any_node_short_of_keys() {
            let led = self.active().filter(|it| it.group.leading_term().is_some()).map(|it| it.spec().id);
            led.collect::<Vec<_>>().into_iter().for_each(|id| _ = self.replicas.touch(id));
        }
        self.tables.all_bytes
    }

    /// The load of those that it leads in the `interval` since the last call, and how long their commits waited.
    pub fn take_report(
        &mut self,
        interval: Duration,
        now: tidelog_protocol::Now,
    ) -> (Vec<PartitionReport>, Vec<(Duration, u64)>) {
        let open =
            self.replicas.active_mut().filter(|it| matches!(it.phase(), Phase::Open | Phase::Frozen(..)));
        let led = open.filter_map(|replica| {
            let (term, load) = replica.take_load()?;
            Some(PartitionReport {
                partition: replica.spec().id,
                term,
                next_offset: replica.offsets().end,
                total_bytes: replica.bytes(),
                records: load.records,
                bytes: load.bytes,
                interval,
                sample: load.sample,
                producers: replica.producers(),
                key_table_fullness: replica.key_table_fullness(),
                has_refused_keys: load.has_refused_keys || replica.slows_producers(now.instant),
                has_ignored_key_seqs: load.has_ignored_key_seqs,
                is_beyond_repair: self
                    .files
                    .archive
                    .dead_end(replica.spec().id)
                    .is_some_and(|it| it.unheard.is_empty()),
                crowds_a_node: self.tables.wants_a_roll(replica) || replica.dates_far_ahead(now.wall),
            })
        });
        (led.collect(), self.commit_waits.take_for_report())
    }

    /// The heirs that it leads, and that have waited for a while for their ancestors' tables.
    pub fn waiting_heirs(&self, now: Instant) -> impl Iterator<Item = tidelog_control::Wait> {
        self.heirs.waiting(now)
    }

    /// How many files it cannot yet speak for. One that may be the last copy counts from before it is made.
    pub fn unchecked(&self, map: &Map, store: &Store) -> usize {
        let unmade = self.replicas.hosted.keys().filter(|it| map.awaits_last_holder(**it));
        self.files.unchecked(map, store) + unmade.count()
    }

    /// The partitions whose records this node should hold and does not. The controller takes any other to be safe here,
    /// and may let another holder delete it.
    pub fn lacking(&self) -> impl Iterator<Item = PartitionId> {
        let is_empty = |id: &PartitionId| self.remains.get(id).is_some_and(|(_, it)| it.whole.is_nothing());
        let deleted = self.reopened.iter().filter(is_empty);
        self.files.archive.lacking().chain(self.replicas.short_of_their_seals()).chain(deleted)
    }

    /// How many those are, with the ones whose tails it is setting aside. It may have all that is kept of these, so it must
    /// not say that it lacks them. And the controller counts on no file here while a report names fewer than this.
    pub fn lacking_count(&self) -> usize {
        self.lacking().count() + self.setting_aside.len()
    }
}
