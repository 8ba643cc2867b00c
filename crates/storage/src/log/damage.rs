//! Damage that reads have met, waiting to be reported and repaired.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::PartitionId;

#[derive(Default)]
pub struct Damage {
    unreported: BTreeSet<PartitionId>,
    /// Where in each file a read last failed.
    places: BTreeMap<PartitionId, u64>,
}

impl Damage {
    pub fn note(&mut self, partition: PartitionId, at: u64) {
        tidelog_protocol::marks::reached("storage: damage found in a partition's file");
        self.unreported.insert(partition);
        self.places.insert(partition, at);
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn has(&self, partition: PartitionId) -> bool {
        self.places.contains_key(&partition)
    }

    pub fn is_reported(&self) -> bool {
        self.unreported.is_empty()
    }

    pub fn take_unreported(&mut self) -> Option<PartitionId> {
        self.unreported.pop_first()
    }

    /// Where a repair should start.
    pub fn place(&self, partition: PartitionId) -> u64 {
        self.places.get(&partition).copied().unwrap_or(0)
    }

    /// A repair has got this far and needs help. If it is given up, the next one should not start over.
    pub fn resume_at(&mut self, partition: PartitionId, at: u64) {
        self.places.entry(partition).and_modify(|place| *place = at);
    }

    pub fn forget(&mut self, partition: PartitionId) {
        self.places.remove(&partition);
    }
}
