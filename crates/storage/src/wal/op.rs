//! The changes that the write-ahead log records.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::{LogId, NodeId, PartitionId, Version, codec};

use crate::basics::{Basics, References};
use crate::content::{Image, StoredSnapshot};
use crate::region::Chunk;
use crate::{Entry, HardState};

/// What stands for [`Op::Owner`] while the folder may go back to a build that cannot read that.
const OWNER_NOTE: &str = "owner";

/// One change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// Checkpoints all that belongs to no log.
    Basics(Basics),
    Note(String, Bytes),
    References(PartitionId, Option<References>),
    /// Creates or checkpoints a log.
    Log(LogId, Box<Image>),
    /// Adds entries, in place of any from the same index on. As in Raft, `previous_term` proves that they
    /// follow on from what is there, which matters once a write has been lost. With no entries it only commits, and
    /// `previous_term` is that of the committed entry.
    Append {
        log: LogId,
        previous_term: u64,
        committed: u64,
        entries: Vec<Entry>,
    },
    HardState(LogId, HardState),
    Demoted(LogId, bool),
    Snapshot(LogId, StoredSnapshot),
    Remove(LogId),
    /// This write's out-of-line entries are in these chunks, which are synced.
    Placed(LogId, Vec<Chunk>),
    /// The segment has these chunks after its `first` ones. They are synced, and their entries committed.
    Settled {
        log: LogId,
        first: usize,
        last_term: u64,
        chunks: Vec<Chunk>,
    },
    /// Whose write this is. It ends each one, from [`Version::SAFEGUARDS`] on.
    Owner(NodeId),
}

/// What one write holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// Once this write is durable, those with lower numbers than this are of no more use.
    pub oldest_needed: u64,
    pub ops: Vec<Op>,
}

impl Batch {
    pub fn has_entries_of_a_group(&self) -> bool {
        let has = |op: &Op| matches!(op, Op::Append { log, entries, .. } if *log != LogId::Map && !entries.is_empty());
        self.ops.iter().any(has)
    }
}

impl Op {
    /// What ends each write of `node`.
    pub fn naming(node: NodeId, version: Version) -> Self {
        match version >= Version::SAFEGUARDS {
            true => Self::Owner(node),
            false => Self::Note(OWNER_NOTE.into(), codec::encode(&node).into()),
        }
    }

    /// The node whose write it shows this to be.
    pub fn owner(&self) -> Option<NodeId> {
        match self {
            Self::Basics(Basics { node, .. }) | Self::Owner(node) => Some(*node),
            Self::Note(key, value) if key == OWNER_NOTE => codec::decode(value).ok(),
            _ => None,
        }
    }

    /// Roughly its size on disk.
    pub fn bytes(&self) -> usize {
        32 + match self {
            Self::Basics(basics) => basics.bytes(),
            Self::Note(key, value) => key.len() + value.len(),
            Self::Log(_, image) => image.bytes(),
            Self::Append { entries, .. } => entries.iter().map(Entry::bytes).sum(),
            Self::Snapshot(_, snapshot) => snapshot.inline_bytes(),
            Self::Placed(_, chunks) | Self::Settled { chunks, .. } => size_of_val(&chunks[..]),
            Self::References(..)
            | Self::HardState(..)
            | Self::Demoted(..)
            | Self::Remove(_)
            | Self::Owner(_) => 0,
        }
    }
}
