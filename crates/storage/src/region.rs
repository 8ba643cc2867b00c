//! Where chunks and snapshots lie in their files. The write-ahead log records these places, and `segment` reads them.

use serde::{Deserialize, Serialize};
use tidelog_protocol::Offset;
use twox_hash::XxHash3_64;

/// A run of pieces that is written, checked and repaired as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    pub at: u64,
    pub bytes: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

impl Region {
    pub fn of(at: u64, bytes: &[u8]) -> Self {
        // Cut short, the size would have an intact snapshot taken for a damaged one.
        let size = bytes.len().try_into().expect("a chunk or a snapshot is under 4 GiB");
        Self { at, bytes: size, checksum: XxHash3_64::oneshot(bytes) }
    }

    pub fn holds(&self, bytes: &[u8]) -> bool {
        Self::of(self.at, bytes) == *self
    }

    pub fn end(&self) -> u64 {
        self.at.saturating_add(self.bytes.into())
    }
}

/// Where a chunk is and what it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub region: Region,
    pub index_bytes: u32,
    /// The index of its last entry.
    pub last_index: u64,
    /// One past the last record in it or before it, or zero if there is none.
    pub end_offset: Offset,
}
