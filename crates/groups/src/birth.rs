//! A group that begins at the earliest record, while retention may still move that.
//!
//! A commit at the floor does not show that nobody has read: a member may have died before its first commit. So only the group's
//! very first grant of hashes follows the floor. Any later owner is told if records have expired, and never passes over the rest
//! of what another has begun.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{MemberId, PartitionId, RangeMap};

/// It lasts until the first owner has committed some progress, has left, or is granted hashes again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Birth {
    /// See [`Earliest::open`](tidelog_protocol::wire::Earliest::open).
    open: RangeMap<PartitionId>,
    first_owner: Option<MemberId>,
}

impl Birth {
    pub fn new(open: RangeMap<PartitionId>) -> Self {
        Self { open, first_owner: None }
    }

    /// `member` has been granted some hashes. What the first owner gets later may have been another's meanwhile.
    pub fn after_a_grant(self, member: MemberId) -> Option<Self> {
        (self.first_owner != Some(member))
            .then(|| Self { first_owner: self.first_owner.or(Some(member)), ..self })
    }

    pub fn is_first_owner(&self, member: MemberId) -> bool {
        self.first_owner == Some(member)
    }

    /// How far `member` may follow the floor.
    pub fn leeway_of(&self, member: MemberId) -> Option<RangeMap<PartitionId>> {
        self.is_first_owner(member).then(|| self.open.clone())
    }

    /// Its memory, counted in runs.
    pub fn size(&self) -> usize {
        self.open.run_count()
    }
}
