//! What archives say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::{NodeId, PartitionId};
use tidelog_storage::Part;

/// Messages to send, each with its addressee.
pub type Outbox = Vec<(NodeId, Message)>;

/// An answer names its question by content, so one that comes late or from elsewhere is as good as any.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Asks for part of a partition's file.
    Ask(PartitionId, Part),
    /// That part as the sender has it, damaged or not.
    Give(PartitionId, Part, Bytes),
    /// The sender does not have the file, or is too busy.
    Decline(PartitionId, Part),
}

impl std::fmt::Debug for Message {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Ask(partition, part) => write!(f, "Ask({partition}, {part:?})"),
            Self::Give(partition, part, bytes) => {
                write!(f, "Give({partition}, {part:?}, {} bytes)", bytes.len())
            }
            Self::Decline(partition, part) => write!(f, "Decline({partition}, {part:?})"),
        }
    }
}
