//! What a discontinuity means for compaction: a round must not wait for a transaction's marker that may never come.

use std::collections::BTreeMap;

use tidelog_protocol::{HashRange, Numbered, Offset, PartitionId, RangeMap, StreamId};

use super::Disruption::*;
use super::{Discontinuity, Fate};
use crate::map::Map;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(in crate::map) struct Compaction {
    /// For each hash, the offset below which a record's marker, or the ledger that would have written one, may be lost.
    pub markers_lost_below: BTreeMap<StreamId, RangeMap<Offset>>,
    /// For each hash, the highest id of a partition whose records' markers may have been given up.
    pub markers_lost_through: BTreeMap<StreamId, RangeMap<u64>>,
}

impl Compaction {
    pub(super) fn on_discontinuity(&mut self, it: &Discontinuity) {
        match &it.cause {
            ForcedSeal(place)
            | Move(place)
            | Restore(place)
            | RestoreFromACut(place)
            | Salvage(place)
            | Waiver(place) => {
                if it.records != Fate::Intact {
                    self.markers_lost_below
                        .entry(place.stream)
                        .or_default()
                        .raise(place.hashes, place.offsets.end);
                }
            }
            GiveUp(place) | Rescue(place) => {
                self.markers_lost_through
                    .entry(place.stream)
                    .or_default()
                    .raise(place.hashes, it.last_partition.0);
            }
            // That release had no transactions.
            UnguardedSeal(_) => {}
            // A coordinator that has lost a transaction aborts it, which writes its markers.
            ClusterRestored
            | ClusterRestoredFromACut
            | ClusterWentBack
            | ClusterForked
            | ClusterMoved
            | ClusterMovedUndated => {}
        }
    }

    pub(super) fn forget_stream(&mut self, stream: StreamId) {
        self.markers_lost_below.remove(&stream);
        self.markers_lost_through.remove(&stream);
    }
}

impl Map {
    /// For each hash of a topic, the offset below which a loss may have taken a record's marker. `sealed` are the partitions
    /// that matter, each with its hashes and its end.
    pub fn markers_lost_below(
        &self,
        topic: StreamId,
        sealed: impl Iterator<Item = (PartitionId, HashRange, Offset)>,
    ) -> RangeMap<Offset> {
        let Compaction { markers_lost_below, markers_lost_through } = &self.effects().compaction;
        let mut below = markers_lost_below.get(&topic).cloned().unwrap_or_default();
        for (id, range, end) in sealed {
            let gaps = markers_lost_through.get(&topic).into_iter().flat_map(|it| it.within(range));
            gaps.filter(|(_, last)| id.0 <= **last).for_each(|(hashes, _)| below.raise(hashes, end));
        }
        below
    }
}
