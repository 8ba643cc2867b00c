//! Which topics have had Kafka's transactions. A slot's ledger may be lost with its records, so the map knows of a topic's
//! transactions before the first begins. Its discontinuities then say which topics are torn.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::{Numbered, StreamId, TransactionId, Version};

use super::Map;

/// As cluster version 5 kept them.
const MOST_LATE_COMMITS: usize = 8192;

/// What the map knows of transactions, once the cluster has had any.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(super) struct Transacted {
    /// Each topic that has had any, and how many discontinuities there had been when it began to, or an operator last accepted its tears.
    pub(super) accepted: BTreeMap<StreamId, u64>,
}

impl Map {
    /// Whether it knows that transactions write to this topic, or without one, that there are any.
    pub fn knows_of_transactions(&self, topic: Option<StreamId>) -> bool {
        self.transacted.as_ref().is_some_and(|it| topic.is_none_or(|id| it.accepted.contains_key(&id)))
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

    /// No earlier discontinuity has torn a topic that had no transactions.
    pub(super) fn note_transactions(&mut self, topic: Option<StreamId>) {
        let (topic, count) = (topic.filter(|id| self.streams.contains_key(id)), self.effects().count);
        let accepted = &mut self.transacted.get_or_insert_default().accepted;
        topic.into_iter().for_each(|id| _ = accepted.entry(id).or_insert(count));
    }

    pub(super) fn accept_tears(&mut self, topic: StreamId) {
        let count = self.effects().count;
        self.transacted.iter_mut().filter_map(|it| it.accepted.get_mut(&topic)).for_each(|it| *it = count);
    }

    pub(super) fn forget_transactions(&mut self, stream: StreamId) {
        self.transacted.iter_mut().for_each(|it| _ = it.accepted.remove(&stream));
    }
}
