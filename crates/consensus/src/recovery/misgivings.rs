//! What a node knows against its own disk and against other members, for all its groups at once.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{LogId, NodeId};
use tidelog_storage::LogEnds;

/// The node keeps this on its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Misgivings {
    /// The nodes that an operator has given up. This one never talks to them again.
    pub given_up: BTreeSet<NodeId>,
    /// Present while logs that are demoted may lack acknowledged entries, and nothing says how many.
    pub loss: Option<Loss>,
    /// The members that would still vouch for its disk as it was at a stop, each with its group. It promises nothing
    /// there until it has met them. They are kept in a note of their own.
    #[serde(skip)]
    pub unmet_witnesses: BTreeSet<(LogId, NodeId)>,
    /// A peer or the map has shown that another run went on from this disk, and some log has yet to catch up. A group that has
    /// no other voter here may have grown in that run. This has a note of its own too.
    #[serde(skip)]
    pub is_exposed: bool,
    /// The node has yet to hear those that may know of a later map, so no inquiry ends.
    #[serde(skip)]
    pub awaits_roll_call: bool,
    /// No controller has heard of this run. If it is exposed, the cluster may be about to leave its history.
    #[serde(skip)]
    pub is_unregistered: bool,
    /// From the map: the nodes that have been given up, each with the last partition that it can have taken part in.
    #[serde(skip)]
    pub last_partitions: Vec<(NodeId, tidelog_protocol::PartitionId)>,
}

/// The end of what a node wrote is missing from its folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Otherwise the folder is merely a copy, whose original may have run on. That stops only a sole replica,
    /// which has nobody to ask.
    pub is_certain: bool,
    /// How far the logs had gone, as far as the machine remembered.
    pub ends: LogEnds,
    /// An operator has let the metadata group and the coordinator shards go on.
    pub is_accepted: bool,
    /// Its files are known to be copies. That is kept in a note of its own.
    #[serde(skip)]
    pub is_copy: bool,
}

/// Why a group commits nothing, if that is because of a disk that may have gone back in time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wait {
    /// The members that are out of reach, and must be heard first.
    pub silent: Vec<NodeId>,
    /// A majority of the members, which have each lost the end of their log.
    pub cut_short: Vec<NodeId>,
    /// The furthest that any log that is in reach goes.
    pub last_index: u64,
}
