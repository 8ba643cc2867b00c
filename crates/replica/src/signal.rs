//! What the partitions in a reshard say to each other, in about the order in which a merge says it.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Decision, Ending, HashRange, Intent, IntentId, KeyHash, NodeId, PartitionId};

use crate::piece::{Piece, Reach, Source};

/// From the leader of one partition in a reshard to the leader of another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Signal {
    /// To the children and the participant, while writes still flow: "Have you a leader?"
    Prepare {
        /// What for.
        intent: Intent,
        /// They are slow, so each of their nodes is to say that it is there, leader or not.
        calls_roll: bool,
    },
    /// The answer.
    Prepared(IntentId, PartitionId),
    /// From a merge's participant, meanwhile: more of its key table has reached the child.
    Progress(IntentId),
    /// The answer to a roll call, from a node that has no frozen replica of the partition.
    Present(IntentId, PartitionId, NodeId),
    /// From a parent to a child: some of its key table.
    TransferState(Intent, Piece),
    /// The answer, once it is committed.
    Inherited {
        /// Who answers.
        child: PartitionId,
        /// Whose stream it is.
        source: Source,
        /// How far it has got.
        reached: Reach,
        /// Where the next piece should go.
        leader: NodeId,
    },
    /// To the participant: "Stop, and tell me where."
    Freeze(Intent),
    /// The answer, once it is committed.
    Frozen(IntentId, Ending, Piece),
    /// To the coordinator, from a participant that has waited too long: "Abort, unless you have decided."
    Decide(Intent),
    /// The same from the controller, which adds: "or are waiting for nodes that you know to be there."
    Overdue(Intent),
    /// To the participant: the committed decision.
    Decided(IntentId, Decision),
    /// To a child, once the seal is committed: each parent's ending and last piece.
    Open(Intent, Vec<Ending>, Vec<Piece>),
    /// A child's answer, once it takes writes.
    Opened(IntentId, PartitionId),
    /// No part of a reshard. From a topic's partition to the others, once the cluster has its safeguards: "Which keys
    /// of this range have you? Take no more unless I know of them. Claims from before this epoch may be lost."
    WantStrays(PartitionId, HashRange, u64),
    /// The answer, once that is committed, from the partition that has this range. There may be too many to list.
    Strays(HashRange, Option<Vec<KeyHash>>),
}

impl Signal {
    /// Whether it may be a step from writes having stopped to their going on. None of these stops anything.
    pub fn ends_a_pause(&self) -> bool {
        matches!(
            self,
            Self::Prepared(..) | Self::Decide(_) | Self::Decided(..) | Self::Open(..) | Self::Opened(..)
        )
    }
}
