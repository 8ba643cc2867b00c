//! Damage that reads have met, waiting to be reported and mended.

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

    pub fn is_reported(&self) -> bool {
        self.unreported.is_empty()
    }

    pub fn take_unreported(&mut self) -> Option<PartitionId> {
        self.unreported.pop_first()
    }

    /// Where a repair should start.
    pub fn take_place(&mut self, partition: PartitionId) -> u64 {
        self.places.remove(&partition).unwrap_or(0)
    }
}
