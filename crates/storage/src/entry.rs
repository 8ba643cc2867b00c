//! What a log is made of.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::{LogPosition, NodeId};

/// The block of an entry that an earlier build wrote straight to its segment. It is too short to be a real one.
const OUT_OF_LINE: &[u8] = b"hollow";

/// One entry of a Raft log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its place, from 1.
    pub index: u64,
    /// The term of the leader that made it.
    pub term: u64,
    /// Means nothing to storage.
    pub command: Bytes,
    /// Empty, or a [`Block`](tidelog_block::Block).
    pub block: Bytes,
}

impl Entry {
    /// The size of its command and its block.
    pub fn bytes(&self) -> usize {
        self.command.len() + self.block.len()
    }

    pub(crate) fn position(&self) -> LogPosition {
        LogPosition { term: self.term, index: self.index }
    }

    pub(crate) fn is_out_of_line(&self) -> bool {
        self.block == OUT_OF_LINE
    }
}

/// What a Raft member must not forget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    /// The highest term that it has seen.
    pub term: u64,
    /// Whom it voted for in that term.
    pub vote: Option<NodeId>,
}

/// A state machine as it was after one committed entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    /// That entry.
    pub position: LogPosition,
    /// Means nothing to storage.
    pub state: Bytes,
}
