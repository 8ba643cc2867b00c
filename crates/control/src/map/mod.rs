//! The map: the metadata group's state, of which every node keeps a copy.
//!
//! Whatever changes are applied, in whatever order:
//! - each stream's open partitions tile the hash space, and none has children;
//! - a partition is in at most one intent;
//! - a partition's [`Standing`] only moves forward, and no id is used twice;
//! - every node that a partition or a group names is in the map;
//! - the cluster version never falls, and no node registers a build that does not speak it.

mod ages;
mod answers;
mod apply;
mod archive;
mod compaction;
mod deletions;
mod files;
mod for_clients;
mod keyring;
mod kinesis;
mod last_copies;
pub mod legacy;
mod lineage;
mod listing;
mod needed;
mod pages;
mod producer_ids;
mod progress;
mod recovery;
mod replaced_objects;
mod reshard;
mod roster;
mod seals;
mod silence;
mod sizes;
mod slot_sizes;
mod slot_starts;
mod stamps;
mod stream_ids;
mod traces;
mod transactions;
mod used_names;
mod version;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{Bootstrap, Nonce};
use tidelog_protocol::{
    Address, Child, Intent, IntentId, KeyHash, LogId, Member, NodeId, Numbered, Partition, PartitionId,
    Stream, StreamId, Timestamp, TransactionId, Version,
};

use ages::Ages;
pub(crate) use answers::Answer;
use answers::Answers;
pub use apply::COORDINATOR_SHARDS;
use archive::Archive;
pub use archive::{Attempt, Object, Upload};
use compaction::Compactions;
pub use compaction::Generation;
pub(crate) use deletions::Deletion;
use keyring::Keyring;
use last_copies::LastCopies;
pub(crate) use lineage::Lineage;
pub use needed::Grounds;
pub(crate) use needed::Needed;
pub use pages::{MapPage, Paged, Pages, Unloaded};
use recovery::Forcing;
pub(crate) use recovery::meet_every_majority;
pub use recovery::{
    Ancestors, Branch, Cause, Folder, History, Inheritance, JUMP, Kinship, Point, Salvaged, Source,
    Superseded, Testator, leads_to,
};
use recovery::{Discontinuities, Effects, Heirs, KeptEndings, KeptTerms, RestoredFrom, Takeover};
pub use recovery::{Discontinuity, Disruption, Fate, Feature, Place, StreamKind};
pub use roster::NodeInfo;
use roster::Roster;
pub use sizes::StoredSize;
pub use slot_sizes::SlotSizes;
pub(crate) use slot_sizes::SlotTotals;
use slot_starts::Vacancies;
use stamps::Stamps;
use transactions::Transacted;
use used_names::{ForgottenNames, UsedNames};
use version::OldTopic;

/// Nodes, streams, lineage and intents, as of one index of the metadata group's log.
///
/// A restore keeps every field that `forget_the_old_cluster` does not name.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
#[legacy(legacy)]
pub struct Map {
    version: Version,
    index: u64,
    bootstrap: Option<Bootstrap>,
    roster: Roster,
    slow: BTreeSet<NodeId>,
    silent: BTreeSet<NodeId>,
    wanted_nodes: Option<usize>,
    voters: Vec<NodeId>,
    coordinator_shards: Vec<Vec<NodeId>>,
    streams: BTreeMap<StreamId, Lineage>,
    names: BTreeMap<String, StreamId>,
    /// Boxed, because ids arrive in order and so leave the tree's nodes half empty.
    partitions: BTreeMap<PartitionId, Box<Entry>>,
    intents: BTreeMap<IntentId, Pending>,
    /// The parents and the children of every pending intent.
    engaged: BTreeMap<PartitionId, IntentId>,
    /// Sealed partitions with a holder to spare, because a file is being moved.
    moving: BTreeSet<PartitionId>,
    forcing: Forcing,
    answers: Answers,
    keyring: Keyring,
    archive: Archive,
    inheritance: Inheritance,
    last_stream: StreamId,
    last_partition: PartitionId,
    last_intent: IntentId,
    last_producer: u64,
    /// Those up to here may have written to a topic that is gone, and will carry on in the next of its name.
    last_producer_at_deletion: u64,
    #[number(1)]
    stamps: Stamps,
    /// Each map that has been restored on the way to this one.
    #[number(2)]
    restored_from: Vec<RestoredFrom>,
    /// The latest date of any seal or record in each page. The oldest pages may have none.
    #[number(3)]
    page_dates: BTreeMap<Attempt, Timestamp>,
    #[number(5)]
    takeover: Takeover,
    #[number(6)]
    ages: Ages,
    #[number(7)]
    deletions: BTreeMap<StreamId, Deletion>,
    #[number(8)]
    heirs: Heirs,
    #[number(9)]
    kept_endings: KeptEndings,
    #[number(10)]
    kept_terms: KeptTerms,
    #[number(11)]
    old_topics: BTreeMap<StreamId, OldTopic>,
    #[number(12)]
    used_names: UsedNames,
    #[number(13)]
    forgotten_names: ForgottenNames,
    /// The partitions in pages whose objects an operator has given up. A page never changes, so it still names those.
    #[number(14)]
    given_up_objects: BTreeSet<PartitionId>,
    #[number(15)]
    compactions: Compactions,
    #[number(16)]
    vacancies: Vacancies,
    #[number(17)]
    transacted: Option<Transacted>,
    #[number(18)]
    last_copies: LastCopies,
    /// How many times each stream has been configured, if it has. It tells settings that were set back from those that never changed.
    #[number(19)]
    revisions: BTreeMap<StreamId, u64>,
    /// The index at which each node last ceased to be silent or slow.
    #[number(22)]
    returns: BTreeMap<NodeId, u64>,
    /// The last partition that was planned before [`Version::FIFTH`].
    #[number(23)]
    last_older_partition: PartitionId,
    /// Where the clients of each forebear that it has not replaced dial their nodes. Only builds of [`Version::FIFTH`] noted any.
    #[number(24)]
    forebears_addresses: BTreeSet<Address>,
    /// See [`Map::was_fetched_from`].
    #[number(25)]
    fetched_from: BTreeMap<PartitionId, (Vec<Attempt>, Generation)>,
    /// See [`Map::late_commits`].
    #[number(26)]
    late_commits: Vec<TransactionId>,
    /// Present if the cluster was restored for practice.
    #[number(30)]
    drill: Option<recovery::Drill>,
    #[number(31)]
    replaced_objects: replaced_objects::ReplacedObjects,
    #[number(40)]
    discontinuities: Discontinuities,
    /// The streams whose new groups an operator has admitted, each with how many discontinuities there had been by then.
    #[number(41)]
    groups_admitted: BTreeMap<StreamId, u64>,
    #[number(4)]
    last_migration: version::Migration,
}

/// An open or sealed partition, and the map's notes on it.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub(crate) struct Entry {
    pub partition: Partition,
    planned_at: u64,
    /// The index at which it was sealed, or last gained a holder, or was last to keep fewer copies.
    pub holders_since: u64,
    /// The stream's epoch when it opened.
    epoch: u64,
    pub opened_at: Timestamp,
    pub sealed_at: Timestamp,
    /// How many good copies it should have.
    pub copies: u8,
    pub object: Option<Object>,
    pub is_archived: bool,
    #[number(1)]
    stored_size: Option<StoredSize>,
}

impl Entry {
    /// The size of a sealed partition.
    pub fn bytes(&self) -> u64 {
        self.partition.ending.map_or(0, |ending| ending.bytes)
    }

    pub fn is_released(&self) -> bool {
        self.partition.replicas.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Pending {
    intent: Intent,
    planned_at: u64,
    asked_by: Option<Nonce>,
}

/// Where a partition id is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing<'a> {
    /// This copy of the map has not allocated the id yet.
    Unborn,
    /// It is the child of an intent that has no published outcome.
    Reserved(&'a Intent, &'a Child),
    /// It has no published seal.
    Open(&'a Partition),
    /// Its seal is published.
    Sealed(&'a Partition),
    /// It is sealed and released, and all else about it is in a [page](Map::recall) in the object store.
    Paged,
    /// Its intent was aborted, retention has deleted it, or its stream is deleted.
    Gone,
}

impl Map {
    /// The index of the last change applied. It is that of the metadata group's log until the first [`Branch`].
    pub fn index(&self) -> u64 {
        self.index
    }

    /// How the cluster was bootstrapped. The bootstrap nodes are the first voters of every coordinator shard too.
    pub fn bootstrap(&self) -> Option<&Bootstrap> {
        self.bootstrap.as_ref()
    }

    /// One node, superseded or not.
    pub fn node(&self, id: NodeId) -> Option<&NodeInfo> {
        self.roster.get(id)
    }

    /// Every node in id order, with superseded ones that something still names.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = &NodeInfo> {
        self.roster.iter()
    }

    /// The nodes that could take a replica, now or when they are back.
    pub(crate) fn staying(&self) -> impl Iterator<Item = &NodeInfo> {
        self.nodes().filter(|node| !node.superseded && !node.draining)
    }

    /// How many nodes the load calls for. Until the controller has said, it is as many as there are.
    pub fn wanted_nodes(&self) -> usize {
        self.wanted_nodes.unwrap_or_else(|| self.staying().count())
    }

    /// Whether it has ever had more than its first node.
    pub fn has_had_other_nodes(&self) -> bool {
        self.roster.has_had_several()
    }

    /// The node that advertises `address`.
    pub fn node_at(&self, address: &Address) -> Option<&NodeInfo> {
        self.nodes().find(|node| node.member.address == *address && !node.superseded)
    }

    /// Where a node is.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.node(id).map(|node| &node.member)
    }

    /// The nodes that answer, but too slowly to lead or to be a client's entry node.
    pub fn slow(&self) -> &BTreeSet<NodeId> {
        &self.slow
    }

    /// The nodes that had stopped reporting, when a controller last looked. This is only a hint. It saves
    /// each of a thousand nodes from finding out by waiting.
    pub fn silent(&self) -> &BTreeSet<NodeId> {
        &self.silent
    }

    /// How often each node reports. It grows with the cluster, to spare the metadata leader.
    pub fn report_interval(&self) -> Duration {
        let nodes = self.nodes().len() as u64;
        Duration::from_millis((nodes * 12).clamp(500, 2000).max(nodes * 5 / 4))
    }

    /// The nodes that should vote in the metadata group. Its leader moves Raft's membership towards them.
    pub fn voters(&self) -> &[NodeId] {
        &self.voters
    }

    /// The same for each shard of the consumer groups' state.
    pub fn coordinator_shards(&self) -> &[Vec<NodeId>] {
        &self.coordinator_shards
    }

    /// The metadata group and the coordinator shards, each with the voters that it should have.
    pub(crate) fn groups(&self) -> impl Iterator<Item = (LogId, &[NodeId])> {
        let coordinator_shards = (0..)
            .zip(&self.coordinator_shards)
            .map(|(shard, voters)| (LogId::CoordinatorShard(shard), &voters[..]));
        std::iter::once((LogId::Metadata, self.voters())).chain(coordinator_shards)
    }

    /// One stream.
    pub fn stream(&self, id: StreamId) -> Option<&Stream> {
        self.streams.get(&id).map(|lineage| &lineage.stream)
    }

    /// Whether a stream was made and has been deleted, as against not made yet.
    pub fn has_deleted(&self, id: StreamId) -> bool {
        id <= self.last_stream && !self.streams.contains_key(&id)
    }

    /// The stream that has this name now.
    pub fn stream_named(&self, name: &str) -> Option<&Stream> {
        self.stream(*self.names.get(name)?)
    }

    /// Every stream, by name.
    pub fn streams(&self) -> impl Iterator<Item = &Stream> {
        self.names.values().filter_map(|id| self.stream(*id))
    }

    /// The highest id that has been given to a partition.
    pub fn last_partition(&self) -> PartitionId {
        self.last_partition
    }

    /// Where `id` is in its life.
    pub fn standing(&self, id: PartitionId) -> Standing<'_> {
        if let Some(Entry { partition, .. }) = self.entry(id) {
            return if partition.ending.is_some() {
                Standing::Sealed(partition)
            } else {
                Standing::Open(partition)
            };
        }
        let reserved = self.pending_with(id).and_then(|Pending { intent, .. }| {
            Some(Standing::Reserved(intent, intent.children.iter().find(|child| child.id == id)?))
        });
        reserved.unwrap_or_else(|| match id > self.last_partition {
            true => Standing::Unborn,
            false => self.page_of(id).map_or(Standing::Gone, |_| Standing::Paged),
        })
    }

    /// When a partition opened, if it is open and no reshard of it has been planned.
    pub fn settled_since(&self, id: PartitionId) -> Option<Timestamp> {
        let entry = self.entry(id).filter(|entry| entry.partition.ending.is_none())?;
        self.pending_with(id).is_none().then_some(entry.opened_at)
    }

    /// The index that reserved or created a partition, or zero if it is unborn or gone.
    pub fn planned_at(&self, id: PartitionId) -> u64 {
        let reserved = || self.pending_with(id).map(|pending| pending.planned_at);
        self.entry(id).map(|entry| entry.planned_at).or_else(reserved).unwrap_or(0)
    }

    /// An intent that has no published outcome.
    pub fn intent(&self, id: IntentId) -> Option<&Intent> {
        self.intents.get(&id).map(|pending| &pending.intent)
    }

    /// Every intent that has no published outcome.
    pub fn intents(&self) -> impl ExactSizeIterator<Item = &Intent> {
        self.intents.values().map(|pending| &pending.intent)
    }

    /// The pending intent that would seal `parent`.
    pub fn intent_of(&self, parent: PartitionId) -> Option<&Intent> {
        let intent = &self.pending_with(parent)?.intent;
        intent.parents().any(|id| id == parent).then_some(intent)
    }

    /// Whether an intent was begun and is no longer pending.
    pub fn has_ended(&self, id: IntentId) -> bool {
        id <= self.last_intent && !self.intents.contains_key(&id)
    }

    /// The reserved, open and sealed partitions that a node should hold, in id order.
    pub fn placed_on(&self, node: NodeId) -> impl Iterator<Item = PartitionId> {
        self.node(node).into_iter().flat_map(|node| node.placed.iter().copied())
    }

    /// Whether `partition` is among those [placed on](Self::placed_on) `node`.
    pub fn should_hold(&self, node: NodeId, partition: PartitionId) -> bool {
        self.node(node).is_some_and(|node| node.placed.contains(&partition))
    }

    /// The open partition that takes `hash`.
    pub fn open_at(&self, stream: StreamId, hash: KeyHash) -> Option<&Partition> {
        Some(&self.entry(self.streams.get(&stream)?.open_at(hash)?)?.partition)
    }

    /// A stream's open partitions, in hash order.
    pub fn open_partitions(&self, stream: StreamId) -> impl Iterator<Item = &Partition> {
        let ids = self.streams.get(&stream).into_iter().flat_map(Lineage::open);
        ids.filter_map(|id| Some(&self.entry(id)?.partition))
    }

    /// How many open partitions there are, in all streams.
    pub fn count_open(&self) -> usize {
        self.lineages().map(|lineage| lineage.open().len()).sum()
    }

    /// How many open and sealed partitions it has, other than those in pages.
    pub(crate) fn count_entries(&self) -> usize {
        self.partitions.len()
    }

    pub(crate) fn entry(&self, id: PartitionId) -> Option<&Entry> {
        self.partitions.get(&id).map(Box::as_ref)
    }

    /// The open and sealed partitions of all streams, in id order.
    pub(crate) fn ids_from(&self, first: PartitionId) -> impl Iterator<Item = PartitionId> {
        self.partitions.range(first..).map(|(id, _)| *id)
    }

    pub(crate) fn lineages(&self) -> impl Iterator<Item = &Lineage> {
        self.streams.values()
    }

    pub(crate) fn lineage_of(&self, stream: StreamId) -> Option<&Lineage> {
        self.streams.get(&stream)
    }

    /// Every stream's open partitions.
    pub(crate) fn all_open(&self) -> impl Iterator<Item = &Entry> {
        self.lineages().flat_map(Lineage::open).filter_map(|id| self.entry(id))
    }

    /// The sealed partitions that have more holders than they need.
    pub(crate) fn moving(&self) -> impl Iterator<Item = &Entry> {
        self.moving.iter().filter_map(|id| self.entry(*id))
    }

    /// Whether any partition or group names `node`.
    pub(crate) fn needs(&self, node: NodeId) -> bool {
        self.placed_on(node).next().is_some() || self.groups().any(|(_, voters)| voters.contains(&node))
    }

    /// Whether `node` is draining, and nothing names it any more.
    pub fn is_drained(&self, node: NodeId) -> bool {
        self.node(node).is_some_and(|it| it.draining) && !self.needs(node)
    }

    pub(crate) fn answer(&self, nonce: Nonce) -> Option<&Answer> {
        self.answers.get(nonce)
    }

    fn pending_with(&self, id: PartitionId) -> Option<&Pending> {
        self.intents.get(self.engaged.get(&id)?)
    }
}
