//! A circuit breaker for each partition that is not answering.
//!
//! Thousands of a pool's queues may lead to one partition, and they all get the same news. If each asked for
//! itself, the asking would grow with the backlog, and be heaviest when the cluster could least bear it. So
//! the first queue to meet trouble opens the breaker. It alone goes on trying, and the others send nothing
//! until the partition has settled something.
//!
//! Producers that a partition has no room for share a second breaker, which stops none of those that it knows.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::PartitionId;

use super::queue::Slot;

/// The queues that one breaker stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Circuit {
    pub partition: PartitionId,
    pub is_for_newcomers: bool,
}

impl Circuit {
    #[inline]
    pub fn of_all(partition: PartitionId) -> Self {
        Self { partition, is_for_newcomers: false }
    }
}

/// Those that are open.
#[derive(Debug, Default)]
pub(super) struct Breakers(BTreeMap<Circuit, Breaker>);

#[derive(Debug)]
struct Breaker {
    /// The queue that goes on trying.
    trial: Slot,
    /// Some may have gone since, and their slots been used again. As a set, it cannot outgrow the pool.
    waiting: BTreeSet<Slot>,
}

impl Breakers {
    /// The queue in `slot` has been refused, or has waited too long.
    pub fn open(&mut self, circuit: Circuit, slot: Slot) {
        self.0.entry(circuit).or_insert(Breaker { trial: slot, waiting: BTreeSet::new() });
    }

    /// Whether the queue must wait. If so, [`close`](Self::close) will give it back.
    #[inline]
    pub fn stops(&mut self, circuit: Circuit, slot: Slot) -> bool {
        let breaker = self.0.get_mut(&circuit).filter(|breaker| breaker.trial != slot);
        breaker.map(|breaker| breaker.waiting.insert(slot)).is_some()
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.0.keys().map(|it| it.partition)
    }

    pub fn waiting(&self, partition: PartitionId) -> impl Iterator<Item = Slot> {
        let both = Circuit::of_all(partition)..=Circuit { partition, is_for_newcomers: true };
        self.0.range(both).flat_map(|(_, breaker)| &breaker.waiting).copied()
    }

    /// The queue that goes on trying, if the breaker is open.
    #[inline]
    pub fn trial(&self, circuit: Circuit) -> Option<Slot> {
        self.0.get(&circuit).map(|breaker| breaker.trial)
    }

    /// Gives back the queues that waited behind the breaker, if it was open.
    pub fn close(&mut self, circuit: Circuit) -> Option<BTreeSet<Slot>> {
        self.0.remove(&circuit).map(|breaker| breaker.waiting)
    }
}
