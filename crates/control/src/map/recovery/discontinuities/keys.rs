//! What a discontinuity means for keys: for their `key_seq` numbers, and for their claims on a topic's slots.

use std::collections::BTreeMap;

use tidelog_protocol::{Numbered, Partition, RangeMap, StreamId};

use super::Disruption::*;
use super::{Discontinuity, Fate};
use crate::map::Map;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(in crate::map) struct Keys {
    /// The hashes whose keys may have had readings that no table counts.
    pub undercounted: BTreeMap<StreamId, RangeMap<bool>>,
    /// For each hash, the highest id of a partition whose table may count readings that the log lacks.
    pub overcounted_through: BTreeMap<StreamId, RangeMap<u64>>,
    /// The latest epoch in which a slot may have lost claims.
    pub claims_lost_in: BTreeMap<StreamId, u64>,
}

impl Keys {
    pub(super) fn on_discontinuity(&mut self, it: &Discontinuity) {
        match &it.cause {
            ForcedSeal(place)
            | Move(place)
            | Restore(place)
            | RestoreFromACut(place)
            | Salvage(place)
            | Waiver(place) => {
                if it.records != Fate::Intact {
                    self.undercounted.entry(place.stream).or_default().set(place.hashes, true);
                    let epoch = self.claims_lost_in.entry(place.stream).or_default();
                    *epoch = place.epoch.max(*epoch);
                }
            }
            GiveUp(place) | Rescue(place) => {
                self.overcounted_through
                    .entry(place.stream)
                    .or_default()
                    .raise(place.hashes, it.last_partition.0);
            }
            // Its successor began with no keys, and took any number as a key's first.
            UnguardedSeal(_) => {}
            // Each partition that may have gone back is then sealed, and has an entry of its own.
            ClusterRestored
            | ClusterRestoredFromACut
            | ClusterWentBack
            | ClusterForked
            | ClusterMoved
            | ClusterMovedUndated => {}
        }
    }

    pub(super) fn forget_stream(&mut self, stream: StreamId) {
        self.undercounted.remove(&stream);
        self.overcounted_through.remove(&stream);
        self.claims_lost_in.remove(&stream);
    }
}

impl Map {
    /// The hashes of a stream at which readers may have had records that its log lacks, and that no table counts.
    pub fn lossy_hashes(&self, stream: StreamId) -> Option<&RangeMap<bool>> {
        self.effects().keys.undercounted.get(&stream)
    }

    /// Where a stream has had a sealed partition given up, the highest id that there was by then.
    pub fn gaps(&self, stream: StreamId) -> Option<&RangeMap<u64>> {
        self.effects().keys.overcounted_through.get(&stream)
    }

    /// The hashes for which a partition's tables may count records that the log lacks.
    pub fn overcounted_hashes(&self, partition: &Partition) -> RangeMap<bool> {
        let gaps = self.gaps(partition.stream).into_iter();
        let runs = gaps.flat_map(|gaps| gaps.within(partition.range));
        runs.filter(|(_, last)| partition.id.0 <= **last).map(|(run, _)| run).collect()
    }

    /// The latest epoch in which one of a topic's slots may have lost its claims on keys, or zero.
    pub(in crate::map) fn claims_lost_in(&self, topic: StreamId) -> u64 {
        self.effects().keys.claims_lost_in.get(&topic).copied().unwrap_or(0)
    }
}
