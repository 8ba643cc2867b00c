//! A circuit breaker for each partition that is not answering.
//!
//! Thousands of a pool's queues may lead to one partition, and they all get the same news. If each asked for
//! itself, the asking would grow with the backlog, and be heaviest when the cluster could least bear it. So
//! the first queue to meet trouble opens the breaker. It alone goes on trying, and the others send nothing
//! until the partition has settled something.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::PartitionId;

use super::queue::Slot;

/// Those that are open.
#[derive(Debug, Default)]
pub(super) struct Breakers(BTreeMap<PartitionId, Breaker>);

#[derive(Debug)]
struct Breaker {
    /// The queue that goes on trying.
    trial: Slot,
    /// Some may have gone since, and their slots been used again. As a set, it cannot outgrow the pool.
    waiting: BTreeSet<Slot>,
}

impl Breakers {
    /// The queue in `slot` has been refused by `partition`, or has waited too long for it.
    pub fn open(&mut self, partition: PartitionId, slot: Slot) {
        self.0.entry(partition).or_insert(Breaker { trial: slot, waiting: BTreeSet::new() });
    }

    /// Whether the queue must wait. If so, [`close`](Self::close) will give it back.
    pub fn stops(&mut self, partition: PartitionId, slot: Slot) -> bool {
        let breaker = self.0.get_mut(&partition).filter(|breaker| breaker.trial != slot);
        breaker.map(|breaker| breaker.waiting.insert(slot)).is_some()
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.0.keys().copied()
    }

    pub fn waiting(&self, partition: PartitionId) -> impl Iterator<Item = Slot> {
        self.0.get(&partition).into_iter().flat_map(|breaker| &breaker.waiting).copied()
    }

    pub fn is_tried_by(&self, partition: PartitionId, slot: Slot) -> bool {
        self.0.get(&partition).is_some_and(|breaker| breaker.trial == slot)
    }

    /// Gives back the queues that waited for `partition`, if its breaker was open.
    pub fn close(&mut self, partition: PartitionId) -> Option<BTreeSet<Slot>> {
        self.0.remove(&partition).map(|breaker| breaker.waiting)
    }
}
