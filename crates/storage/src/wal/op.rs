//! The changes that the write-ahead log records.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidelog_protocol::{LogId, NodeId, PartitionId, Version, codec};

use crate::basics::{Basics, References};
use crate::content::{Image, Outline, StoredSnapshot};
use crate::region::Chunk;
use crate::sectors::PREFIX_BYTES;
use crate::{Entry, HardState};

/// What stands for [`Op::Owner`] while the folder may go back to a build that cannot read that.
const OWNER_NOTE: &str = "owner";

/// Most appends are of one entry, which then needs no allocation.
pub type Entries = SmallVec<[Entry; 1]>;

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
        entries: Entries,
    },
    HardState(LogId, HardState),
    Demoted(LogId, bool),
    Snapshot(LogId, StoredSnapshot),
    Remove(LogId),
    /// This write's out-of-line entries are in these chunks, which are synced. Only earlier builds wrote this op and the next.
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
    /// Checkpoints a partition's log without the entries that are in no chunk. Those are in the writes from `since` on.
    Outline {
        log: LogId,
        outline: Box<Outline>,
        last_index: u64,
        since: u64,
    },
}

/// What one write holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// Once this write is durable, those with lower numbers than this are of no more use.
    pub oldest_needed: u64,
    pub ops: Vec<Op>,
}

impl Batch {
    /// Its size with a write's prefix. `found` is told where in that each new entry of a partition lies.
    pub fn lay_out(&self, mut found: impl FnMut(LogId, &Entry, Range<usize>)) -> usize {
        let mut end = PREFIX_BYTES + codec::encoded_bytes(&(self.oldest_needed, self.ops.len()));
        for op in &self.ops {
            end += codec::encoded_bytes(op);
            let Op::Append { log: log @ LogId::Partition(_), entries, .. } = op else { continue };
            // They are the last thing in the op.
            let mut at = end - entries.iter().map(codec::encoded_bytes).sum::<usize>();
            for entry in entries {
                let start = at;
                at += codec::encoded_bytes(entry);
                found(*log, entry, start..at);
            }
        }
        end
    }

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
            Self::Outline { outline, .. } => outline.bytes(),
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
