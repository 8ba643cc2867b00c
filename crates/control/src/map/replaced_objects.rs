//! The objects that rounds of compaction have replaced, and that a backup of the nodes may still name.
//!
//! A backup has no file of a released partition, only its object's name. So when a round replaces such an object, that is kept for
//! the [backup window](crate::Policy::backup_window), by the steady time. It goes sooner only with its stream or its records.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{PartitionId, StreamId, Timestamp, marks};

use super::{Attempt, Map};
use crate::Target;

/// By the partition that has their records now, which may have absorbed theirs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ReplacedObjects(BTreeMap<PartitionId, Vec<Replaced>>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Replaced {
    stream: StreamId,
    partition: PartitionId,
    attempt: Attempt,
    /// The steady time of the round's commit.
    at: Timestamp,
}

impl ReplacedObjects {
    /// The partition's records have been deleted.
    pub fn forget(&mut self, id: PartitionId) {
        self.0.remove(&id);
    }

    pub fn forget_stream(&mut self, stream: StreamId) {
        self.retain(|it| it.stream != stream);
    }

    /// Lets go of those that were replaced at this steady time or before.
    pub fn expire(&mut self, through: Timestamp) {
        self.retain(|it| it.at > through);
    }

    fn retain(&mut self, is_kept: impl Fn(&Replaced) -> bool) {
        self.0.values_mut().for_each(|objects| objects.retain(&is_kept));
        self.0.retain(|_, objects| !objects.is_empty());
    }
}

impl Map {
    /// The objects that the sweep must keep for backups.
    pub fn kept_for_backups(&self) -> impl Iterator<Item = (PartitionId, Attempt)> {
        self.replaced_objects.0.values().flatten().map(|it| (it.partition, it.attempt))
    }

    /// When the oldest of them was replaced, by the steady time.
    pub(crate) fn kept_for_backups_since(&self) -> Option<Timestamp> {
        self.replaced_objects.0.values().filter_map(|objects| Some(objects.first()?.at)).min()
    }

    /// Call this before the target's members are replaced by its draft.
    pub(super) fn keep_for_backups(&mut self, target: &Target, at: Timestamp) {
        let mut kept = Vec::new();
        for id in target.members.iter().map(|member| member.id) {
            kept.extend(self.replaced_objects.0.remove(&id).into_iter().flatten());
            if let Some(entry) = self.entry(id).filter(|it| it.is_released())
                && let Some(object) = entry.object
            {
                marks::reached("a replaced object was kept for backups");
                kept.push(Replaced {
                    stream: entry.partition.stream,
                    partition: id,
                    attempt: object.attempt,
                    at,
                });
            }
        }
        kept.sort_by_key(|it| it.at);
        if !kept.is_empty() {
            self.replaced_objects.0.insert(target.id(), kept);
        }
    }
}
