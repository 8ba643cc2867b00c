//! Groups that wait because a disk may have gone back in time, and giving up what they wait for.
//!
//! Each node answers for itself, since the metadata group may be among them. Only a build that speaks
//! [`Version::SAFEGUARDS`](crate::Version::SAFEGUARDS) knows these requests.

use serde::{Deserialize, Serialize};

use crate::{LogId, Member, NodeId, PartitionId};

/// What one node's groups wait for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// How far its map has got in the metadata group's log, or zero if its folder is a declared backup.
    pub map_index: u64,
    /// The groups that commit nothing for that reason.
    pub groups: Vec<WaitingGroup>,
    /// The nodes that it has been told to give up.
    pub given_up: Vec<NodeId>,
    /// For each node that they name, how many partitions it has the only replica of.
    pub only_copies: Vec<(NodeId, u64)>,
}

/// One such group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitingGroup {
    /// Which it is.
    pub log: LogId,
    /// For a partition, the stream and the open partition whose seal would have to be forced. That is a parent, for a
    /// child that the map shows as reserved.
    pub to_seal: Option<(String, PartitionId)>,
    /// The members that are out of reach, and must be heard first.
    pub silent: Vec<Member>,
    /// A majority of the members, which have each lost the end of their log.
    pub cut_short: Vec<Member>,
    /// The furthest that any log that is in reach goes.
    pub last_index: u64,
}

/// What an operator gives up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GiveUp {
    /// A node that is out of reach, with all that it alone has. It can never take part again.
    Node(NodeId),
    /// The writes that are missing from a running node's folder.
    LostWrites(NodeId),
}
