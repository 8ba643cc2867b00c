//! Limiting how late a batch may be stored, where its sender may have gone and nothing would put it in order.

use serde::{Deserialize, Serialize};

use crate::PartitionId;

/// A moment by the monotonic clock of one leader. Later terms and later partitions sort later.
///
/// As a batch's *lease*, it is the last moment at which that batch may be appended. So a leader that lacks a batch at
/// some time has proved that no copy with an earlier lease will ever be committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaderTime {
    /// The leader's partition.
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

/// Until when a native batch may be appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lease {
    /// However late it comes.
    Endless,
    /// Not at all: its producer asks for the leader's [time](super::AckStatus::Unleased). Earlier builds ignore that.
    Wanted,
    /// Until this [`LeaderTime`] of its partition. Earlier builds cannot read it, and never tell their time.
    Until {
        /// The leader's term.
        term: u64,
        /// What the leader's clock shows.
        micros: u64,
    },
}

impl Lease {
    /// Whether it lets the batch's leader append at its time `now`.
    pub fn covers(self, now: LeaderTime) -> bool {
        match self {
            Self::Endless => true,
            Self::Wanted => false,
            Self::Until { term, micros } => LeaderTime { term, micros, ..now }.covers(now),
        }
    }
}
