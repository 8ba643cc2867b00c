//! Where chunks and snapshots lie in their files. The write-ahead log records these places, and `segment` reads them.

use serde::{Deserialize, Serialize};
use tidelog_protocol::Offset;
use twox_hash::XxHash3_64;

use crate::table::Table;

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

    /// Whether these are its bytes. The checksum of a chunk that has a [`Table`] is the table's, which checks the rest.
    pub fn holds(&self, bytes: &[u8]) -> bool {
        Table::parse(bytes, *self)
            .map_or_else(|_| Self::of(self.at, bytes) == *self, |table| table.holds(bytes))
    }

    pub fn end(&self) -> u64 {
        self.at.saturating_add(self.bytes.into())
    }
}

/// Where a chunk is and what it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub region: Region,
    #[serde(rename = "index_bytes")]
    pub head: Head,
    /// The index of its last entry.
    pub last_index: u64,
    /// One past the last record in it or before it, or zero if there is none.
    pub end_offset: Offset,
}

/// The piece that a chunk begins with, and its size. It is stored as the size, with the top bit set for a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
pub enum Head {
    /// That of a sorted chunk.
    Index(u32),
    Table(u32),
}

impl Head {
    const TABLE_BIT: u32 = 1 << 31;

    pub fn bytes(self) -> u32 {
        let (Self::Index(bytes) | Self::Table(bytes)) = self;
        bytes
    }
}

impl From<u32> for Head {
    fn from(stored: u32) -> Self {
        stored.checked_sub(Self::TABLE_BIT).map_or(Self::Index(stored), Self::Table)
    }
}

impl From<Head> for u32 {
    fn from(head: Head) -> Self {
        match head {
            Head::Index(bytes) => bytes,
            Head::Table(bytes) => bytes | Head::TABLE_BIT,
        }
    }
}
