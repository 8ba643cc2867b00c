//! Limiting how late a batch without a producer id may be stored.

use serde::{Deserialize, Serialize};

use crate::PartitionId;

/// A moment by the monotonic clock of one leader of a slot. Later terms and later partitions sort later.
///
/// As a batch's *lease*, it is the last moment at which that batch may be appended. So a leader that lacks a batch at
/// some time has proved that no copy with an earlier lease will ever be committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaderTime {
    /// The partition that has the slot.
    pub partition: PartitionId,
    /// The leader's term.
    pub term: u64,
    /// What the leader's clock shows.
    pub micros: u64,
}

impl LeaderTime {
    /// Whether this lease lets a leader append at its time `now`.
    pub fn covers(self, now: Self) -> bool {
        (self.partition, self.term) == (now.partition, now.term) && now.micros <= self.micros
    }
}
