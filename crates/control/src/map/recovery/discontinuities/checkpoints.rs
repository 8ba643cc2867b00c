//! What a discontinuity means for readers' checkpoints. No offset is used twice, so each stays valid, and a reader finds a gap in the
//! lineage. The map must only keep retention from taking that warning away in silence.

use std::collections::BTreeSet;

use tidelog_protocol::{Numbered, StreamId};

use super::Disruption::*;
use super::{Discontinuity, Fate};
use crate::map::Map;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(in crate::map) struct Checkpoints {
    /// The streams in which an heir begins beyond records that may be missing.
    pub with_lossy_jumps: BTreeSet<StreamId>,
}

impl Checkpoints {
    pub(super) fn on_discontinuity(&mut self, it: &Discontinuity) {
        match &it.cause {
            ForcedSeal(place) | Move(place) | Restore(place) | Salvage(place) | Waiver(place) => {
                self.with_lossy_jumps.extend((it.records != Fate::Intact).then_some(place.stream));
            }
            GiveUp(_) | Rescue(_) => {}
            // That release had no compaction, so nothing of its has been emptied.
            UnguardedSeal(_) => {}
            ClusterRestored | ClusterWentBack | ClusterForked | ClusterMoved | ClusterMovedUndated => {}
        }
    }

    pub(super) fn forget_stream(&mut self, stream: StreamId) {
        self.with_lossy_jumps.remove(&stream);
    }
}

impl Map {
    /// Whether a page without records may still have the warning of a gap, so that a checkpoint in it must expire with it.
    pub(in crate::map) fn may_have_a_gap_to_tell(&self, stream: StreamId) -> bool {
        self.effects().checkpoints.with_lossy_jumps.contains(&stream)
    }
}
