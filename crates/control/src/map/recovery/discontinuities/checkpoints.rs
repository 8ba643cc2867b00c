//! What a discontinuity means for readers' checkpoints. No offset is used twice, so each stays valid, and a reader finds a gap in the
//! lineage. The map must only keep retention from taking that warning away in silence.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::{Numbered, Offset, Partition, RangeMap, StreamId};

use super::Disruption::*;
use super::{Discontinuity, Fate};
use crate::map::Map;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(in crate::map) struct Checkpoints {
    /// The streams in which an heir begins beyond records that may be missing.
    pub with_lossy_jumps: BTreeSet<StreamId>,
    /// For each hash, where it goes on after the last sealed partition that has lost records.
    pub gaps_end_at: BTreeMap<StreamId, RangeMap<Offset>>,
}

impl Checkpoints {
    pub(super) fn on_discontinuity(&mut self, it: &Discontinuity) {
        match &it.cause {
            ForcedSeal(place)
            | Move(place)
            | Restore(place)
            | RestoreFromACut(place)
            | Salvage(place)
            | Waiver(place) => {
                self.with_lossy_jumps.extend((it.records != Fate::Intact).then_some(place.stream));
            }
            GiveUp(place) | Rescue(place) => {
                self.gaps_end_at.entry(place.stream).or_default().raise(place.hashes, place.offsets.end);
            }
            // That release had no compaction, so nothing of its has been emptied.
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
        self.with_lossy_jumps.remove(&stream);
        self.gaps_end_at.remove(&stream);
    }
}

impl Map {
    /// Whether a page without records may still have the warning of a gap, so that a checkpoint in it must expire with it.
    pub(in crate::map) fn may_have_a_gap_to_tell(&self, stream: StreamId) -> bool {
        let Checkpoints { with_lossy_jumps, gaps_end_at } = &self.effects().checkpoints;
        with_lossy_jumps.contains(&stream) || gaps_end_at.contains_key(&stream)
    }

    /// The same for a partition: it is an heir, or a reader that has yet to begin it has a gap to pass.
    pub(in crate::map) fn has_a_gap_to_tell(&self, it: &Partition) -> bool {
        let ends = self.effects().checkpoints.gaps_end_at.get(&it.stream).into_iter();
        let mut ends = ends.flat_map(|ends| ends.within(it.range)).filter(|(_, end)| **end > 0);
        !it.parents.is_empty() && self.was_born_open(it) || ends.any(|(_, end)| it.start <= *end)
    }
}
