//! Which topics have had Kafka's transactions, and which of those a loss may have torn.
//!
//! A loss can take a committed transaction's records from one slot, or its decision from its coordinator, and leave the rest. What
//! is lost cannot say so, and its slot's ledger may be lost with it. So the map knows of a topic's transactions before the first
//! begins, and no node serves a *torn* topic's records until an operator has accepted that.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::wire::SlotLedger;
use tidelog_protocol::{
    HashRange, Numbered, Offset, PartitionId, RangeMap, StreamId, TransactionId, Version,
};

use super::Map;

/// As cluster version 5 kept them.
const MOST_LATE_COMMITS: usize = 8192;

/// What the map knows of transactions, once the cluster has had any.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Transacted {
    pub(super) topics: BTreeSet<StreamId>,
    pub(super) torn: BTreeSet<StreamId>,
    /// The latest partition that a forced seal or a restore has opened in one of the topics.
    pub(super) last_heir: PartitionId,
    /// For each hash of a topic, the offsets at which its latest gaps begin, in the order in which they were made.
    #[number(1)]
    pub(super) gaps: BTreeMap<StreamId, RangeMap<Vec<Offset>>>,
    /// Each topic that has had any, and how many discontinuities there had been when it began to, or an operator last accepted its tears.
    #[number(2)]
    pub(super) accepted: BTreeMap<StreamId, u64>,
}

impl Map {
    /// Whether it knows that transactions write to this topic, or without one, that there are any.
    pub fn knows_of_transactions(&self, topic: Option<StreamId>) -> bool {
        self.transacted.as_ref().is_some_and(|it| topic.is_none_or(|id| it.topics.contains(&id)))
    }

    /// Some transactions that committed at cluster version 5, whose slots reported them to the map.
    pub fn late_commits(&self) -> &[TransactionId] {
        &self.late_commits
    }

    /// A restore hands those on to the coordinators.
    pub fn take_late_commits(&mut self) -> Vec<TransactionId> {
        std::mem::take(&mut self.late_commits)
    }

    /// Only old entries add to them.
    pub(super) fn note_late_commits(&mut self, transactions: &BTreeSet<TransactionId>) {
        if self.version >= Version::FIFTH {
            let known = &mut self.late_commits;
            known.retain(|it| !transactions.contains(it));
            known.extend(transactions);
            known.drain(..known.len().saturating_sub(MOST_LATE_COMMITS));
        }
    }

    /// A topic has lost its records of these hashes from this offset on, and the markers among them.
    pub(super) fn note_lost_markers(&mut self, topic: StreamId, range: HashRange, from: Offset) {
        if let Some(it) = self.transacted.as_mut().filter(|it| it.topics.contains(&topic)) {
            it.gaps.entry(topic).or_default().update(range, |gaps| {
                gaps.push(from);
                gaps.drain(..gaps.len().saturating_sub(SlotLedger::MAX_GAPS));
            });
        }
    }

    pub(super) fn note_transactions(&mut self, topic: Option<StreamId>) {
        let topic = topic.filter(|id| self.streams.contains_key(id));
        self.transacted.get_or_insert_default().topics.extend(topic);
        let count = self.effects().count;
        let accepted = &mut self.transacted.get_or_insert_default().accepted;
        topic.into_iter().for_each(|id| _ = accepted.entry(id).or_insert(count));
    }

    pub(super) fn note_heir_of_transactions(&mut self, topic: StreamId, heir: PartitionId) {
        if let Some(it) = self.transacted.as_mut().filter(|it| it.topics.contains(&topic)) {
            it.last_heir = heir;
        }
    }

    /// A stream may have lost records.
    pub(super) fn tear(&mut self, stream: StreamId) {
        if let Some(it) = self.transacted.as_mut().filter(|it| it.topics.contains(&stream)) {
            it.torn.insert(stream);
            self.date_tear(self.inheritance.first_fence);
        }
    }

    /// Any coordinator may have lost its decisions. The fences are about to jump.
    pub(super) fn tear_all(&mut self) {
        self.transacted.iter_mut().for_each(|it| it.torn.clone_from(&it.topics));
        self.date_tear(self.inheritance.first_fence.saturating_add(1));
    }

    fn date_tear(&mut self, fence: u64) {
        if self.version >= Version::FIFTH {
            self.fence_after_tears = self.fence_after_tears.max(fence);
        }
    }

    pub(super) fn accept_tears(&mut self, topic: StreamId) {
        self.transacted.iter_mut().for_each(|it| _ = it.torn.remove(&topic));
        let count = self.effects().count;
        self.transacted.iter_mut().filter_map(|it| it.accepted.get_mut(&topic)).for_each(|it| *it = count);
    }

    pub(super) fn forget_transactions(&mut self, stream: StreamId) {
        self.accept_tears(stream);
        self.transacted.iter_mut().for_each(|it| _ = it.topics.remove(&stream));
        self.transacted.iter_mut().for_each(|it| _ = it.gaps.remove(&stream));
        self.transacted.iter_mut().for_each(|it| _ = it.accepted.remove(&stream));
    }
}
