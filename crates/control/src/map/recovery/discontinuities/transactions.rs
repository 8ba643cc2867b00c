//! What a discontinuity means for Kafka's transactions.
//!
//! A loss can take a committed transaction's records from one slot, or its decision from its coordinator, and leave the rest. What
//! is lost cannot say so, and its slot's ledger may be lost with it. So no node serves a *torn* topic's records until an
//! operator has accepted that.

use std::collections::BTreeMap;

use tidelog_protocol::wire::SlotLedger;
use tidelog_protocol::{HashRange, Numbered, Offset, PartitionId, RangeMap, StreamId};

use super::Disruption::*;
use super::{Discontinuity, Fate, Place, StreamKind};
use crate::map::Map;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(in crate::map) struct Transactions {
    /// The number of the latest discontinuity that has torn each topic alone.
    pub torn_by: BTreeMap<StreamId, u64>,
    /// That of the latest at which any coordinator may have lost its decisions, which tears every topic.
    pub all_torn_by: u64,
    /// A coordinator whose first fence is below this has yet to act on the latest tear.
    pub fence: u64,
    /// The latest heir in a topic with transactions.
    pub last_heir: PartitionId,
    /// For each hash of a topic, the offsets at which its latest gaps begin, in the order in which they were made.
    pub gaps: BTreeMap<StreamId, RangeMap<Vec<Offset>>>,
}

impl Transactions {
    pub(super) fn on_discontinuity(&mut self, it: &Discontinuity) {
        if it.cause.place().is_some_and(|place| place.kind != StreamKind::TransactionalTopic) {
            return;
        }
        match &it.cause {
            ForcedSeal(place) | Restore(place) | Salvage(place) => {
                self.last_heir = place.partition.max(self.last_heir);
                if it.records != Fate::Intact {
                    self.tear(it, place);
                }
            }
            // Any records that are in doubt are an earlier loss's, which an operator may have accepted.
            Move(place) | UnguardedSeal(place) => self.last_heir = place.partition.max(self.last_heir),
            // A cut has all of a committed transaction or no decision on it, and then the coordinator aborts what there is.
            RestoreFromACut(place) => self.last_heir = place.partition.max(self.last_heir),
            Waiver(place) => self.tear(it, place),
            GiveUp(place) | Rescue(place) => {
                self.tear(it, place);
                self.gaps.entry(place.stream).or_default().update(place.hashes, |gaps| {
                    gaps.push(place.offsets.start);
                    gaps.drain(..gaps.len().saturating_sub(SlotLedger::MAX_GAPS));
                });
            }
            ClusterRestored | ClusterWentBack | ClusterForked => {
                (self.all_torn_by, self.fence) = (it.number, it.fence.max(self.fence));
            }
            ClusterRestoredFromACut | ClusterMoved | ClusterMovedUndated => {}
        }
    }

    fn tear(&mut self, it: &Discontinuity, place: &Place) {
        self.torn_by.insert(place.stream, it.number);
        self.fence = it.fence.max(self.fence);
    }

    pub(super) fn forget_stream(&mut self, stream: StreamId) {
        self.torn_by.remove(&stream);
        self.gaps.remove(&stream);
    }

    fn has_torn(&self, topic: StreamId, accepted: u64) -> bool {
        accepted < self.all_torn_by || self.torn_by.get(&topic).is_some_and(|number| accepted < *number)
    }
}

impl Map {
    /// The topics that may have only a part of some transaction, unless an operator has accepted that since.
    pub fn torn_topics(&self) -> impl Iterator<Item = StreamId> {
        let topics = self.transacted.iter().flat_map(|it| &it.accepted);
        topics
            .filter(|(id, accepted)| self.effects().transactions.has_torn(**id, **accepted))
            .map(|(id, _)| *id)
    }

    /// Whether a partition is of one of those.
    pub fn is_torn(&self, id: PartitionId) -> bool {
        let Some(transacted) = self.transacted.as_ref().filter(|_| self.effects().count > 0) else {
            return false;
        };
        let accepted = self.stream_of(id).and_then(|topic| transacted.accepted.get_key_value(&topic));
        accepted.is_some_and(|(topic, accepted)| self.effects().transactions.has_torn(*topic, *accepted))
    }

    /// Whether the cluster's latest history began with a move of its folders, and nothing says that a decision may be lost
    /// since a coordinator got its `first_fence`. A topic may have stayed torn since long before that.
    pub fn has_moved_with_its_decisions(&self, first_fence: u64) -> bool {
        self.branched_at().checked_sub(1).is_some_and(|before| !self.has_chosen_since(before))
            && (self.torn_topics().next().is_none() || first_fence >= self.effects().transactions.fence)
    }

    /// It rises whenever a slot may have lost the end of a transaction. It is `None` until the cluster has had one.
    pub fn last_heir_of_transactions(&self) -> Option<PartitionId> {
        self.transacted.as_ref().map(|_| self.effects().transactions.last_heir)
    }

    /// The hashes in `range` whose slots would forget the outcomes at their oldest gap if they had one more, and where that gap begins.
    pub(crate) fn gaps_pushed_out(&self, topic: StreamId, range: HashRange) -> Vec<(HashRange, Offset)> {
        let gaps = self.effects().transactions.gaps.get(&topic).into_iter();
        let full =
            gaps.flat_map(|it| it.within(range)).filter(|(_, gaps)| gaps.len() >= SlotLedger::MAX_GAPS);
        full.map(|(hashes, gaps)| (hashes, gaps[0])).collect()
    }
}
