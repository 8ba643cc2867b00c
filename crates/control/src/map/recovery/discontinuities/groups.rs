//! What a discontinuity means for consumer groups. Their state is in the coordinators' shards, so only the cluster's own matter.

use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Numbered, StreamId, Timestamp};

use super::Discontinuity;
use super::Disruption::*;
use crate::map::Map;
use crate::map::apply::just_deleted;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(in crate::map) struct Groups {
    /// When the cluster last went on after a restore, or a loss that an operator agreed to.
    pub lost_at: Option<Timestamp>,
    /// The number of the latest discontinuity at which a shard may have forgotten groups.
    pub doubted_by: u64,
}

impl Groups {
    pub(super) fn on_discontinuity(&mut self, it: &Discontinuity) {
        match &it.cause {
            ClusterRestored | ClusterRestoredFromACut | ClusterWentBack => {
                (self.lost_at, self.doubted_by) = (Some(it.at), it.number)
            }
            // No operator has agreed to a loss, so it only renews the doubt of an earlier one.
            ClusterForked => (self.lost_at, self.doubted_by) = (self.lost_at.and(Some(it.at)), it.number),
            ClusterMovedUndated => self.lost_at = self.lost_at.and(Some(it.at)),
            ClusterMoved => {}
            // A commit stays valid, since no offset is used twice.
            ForcedSeal(_) | Move(_) | Restore(_) | RestoreFromACut(_) | Salvage(_) | Waiver(_)
            | GiveUp(_) | Rescue(_) | UnguardedSeal(_) => {}
        }
    }
}

impl Map {
    /// Whether it has gone on after a restore or a loss that an operator agreed to, and `stream` is from before. A group's members
    /// may stay away for any time, so only an operator ends this.
    pub fn may_have_lost_groups(&self, stream: StreamId) -> bool {
        let doubted_by = self.effects().groups.doubted_by;
        self.is_from_before_a_loss(stream)
            && self.groups_admitted.get(&stream).is_none_or(|admitted| *admitted < doubted_by)
    }

    /// The same, whatever an operator has said.
    pub fn is_from_before_a_loss(&self, stream: StreamId) -> bool {
        self.effects()
            .groups
            .lost_at
            .is_some_and(|then| self.stream(stream).is_none_or(|it| it.created_at <= then))
    }

    pub(in crate::map) fn admit_groups(&mut self, stream: StreamId) -> Result<(), Refusal> {
        self.stream(stream).ok_or_else(just_deleted)?;
        self.groups_admitted.insert(stream, self.effects().count);
        Ok(())
    }
}
