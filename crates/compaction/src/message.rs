//! What nodes say to each other about compaction.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::{Ending, Offset, Page, PartitionId};
use tidelog_storage::TableKind;

/// An answer names its question by content, so one that comes late or from elsewhere is as good as any.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// A question.
    Ask(Want),
    /// Its answer, unless the sender lacks that or is too busy.
    Give(Want, Option<Given>),
}

/// Some of a file. A partition's ending names one generation of it, and no other will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    /// Records from this offset on.
    Records(PartitionId, Ending, Offset),
    /// Pieces of a table from this one on.
    Table(PartitionId, Ending, TableKind, usize),
    /// Of the draft that has this checksum, bytes from this place on.
    Draft(PartitionId, u64, u64),
}

/// What was wanted.
#[derive(Serialize, Deserialize)]
pub enum Given {
    /// Pages that follow each other. The first may begin too early.
    Records(Vec<Page>),
    /// There are none beyond the table's end.
    Table(Vec<Bytes>),
    /// They have not been checked.
    Draft(Bytes),
}

impl Given {
    pub(crate) fn bytes(&self) -> u64 {
        let bytes = match self {
            Self::Records(pages) => pages.iter().map(|page| page.bytes.len()).sum(),
            Self::Table(pieces) => pieces.iter().map(Bytes::len).sum(),
            Self::Draft(bytes) => bytes.len(),
        };
        bytes as u64
    }
}

impl std::fmt::Debug for Given {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} bytes", self.bytes())
    }
}
