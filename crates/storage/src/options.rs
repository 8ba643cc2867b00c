//! The sizes that shape a store.

use tidelog_block::is_packed;
use tidelog_protocol::Versions;

use crate::{Entry, Space};

/// The defaults suit a real node. Tests shrink them so that every path runs with little data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// A chunk ends with the entry that brings it to this size, or up to a third less. Like the next two, it
    /// must be the same on all nodes, or they cannot repair each other's files.
    pub chunk_bytes: usize,
    /// The most entries in a chunk.
    pub chunk_entries: usize,
    /// An entry of this size ends its chunk, if that is of flat blocks.
    pub large_entry_bytes: usize,
    /// The write-ahead log's files are kept for the entries in them only if those make up this much of them. Otherwise
    /// the entries are written out to their partitions' files. Above 100 they always are.
    pub least_shared_percent: u64,
    /// Roughly the most that the write-ahead log keeps, and so the most that a restart reads. Its files
    /// start at a small fraction of this and grow with the load.
    pub wal_bytes: u64,
    /// Memory for what could be read from disk again: recent entries, footers and producer tables.
    pub cache_bytes: usize,
    /// Snapshots up to this size go in the write-ahead log instead of a file of their own.
    pub inline_snapshot_bytes: usize,
    /// How many entries a trimmed log keeps before its snapshot, for followers that lag a little. It keeps fewer
    /// if they outweigh both the snapshot and a chunk.
    pub kept_entries: u64,
    /// The disk counts as full when less than this, or than a quarter of it, is free.
    pub reserve_bytes: u64,
    /// A step of a scrub checks at least this much, however small the chunks are. Each waits once for the disk.
    pub least_scrub_bytes: usize,
    /// The cluster versions that the build speaks. A folder at any other is refused. Tests play older builds with it.
    pub versions: Versions,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            chunk_bytes: 256 << 10,
            chunk_entries: 4096,
            large_entry_bytes: 64 << 10,
            least_shared_percent: 66,
            wal_bytes: 128 << 20,
            cache_bytes: 32 << 20,
            inline_snapshot_bytes: 16 << 10,
            kept_entries: 1024,
            reserve_bytes: 512 << 20,
            least_scrub_bytes: 8 << 10,
            versions: Versions::OF_THIS_BUILD,
        }
    }
}

impl Options {
    /// Sizes at which a few dozen records fill chunks, recycle the write-ahead log and miss the caches.
    pub const TINY: Self = Self {
        chunk_bytes: 512,
        chunk_entries: 8,
        large_entry_bytes: 160,
        least_shared_percent: 66,
        wal_bytes: 64 << 10,
        cache_bytes: 2 << 10,
        inline_snapshot_bytes: 64,
        kept_entries: 4,
        reserve_bytes: 128 << 10,
        least_scrub_bytes: 0,
        versions: Versions::OF_THIS_BUILD,
    };

    /// The same, for a store that writes every chunk out. It still reads any shared files that it has.
    #[must_use]
    pub fn without_shared_files(self) -> Self {
        Self { least_shared_percent: 101, ..self }
    }

    /// How much of the disk is kept for votes, seals and the map. It is never nothing, so a disk with no byte free is always full.
    pub(crate) fn reserve_of(&self, space: Space) -> u64 {
        self.reserve_bytes.min(space.total_bytes / 4).max(1)
    }

    /// A write to the write-ahead log takes no more ops once it has this size. Slow syncs limit a node to so much for each.
    pub(crate) fn most_write_bytes(&self) -> usize {
        (self.wal_bytes / 8).min(4 << 20) as usize
    }

    /// A stub takes a page, which a smaller chunk would not repay.
    pub(crate) fn least_stubbed_bytes(&self) -> usize {
        self.chunk_bytes / 8
    }

    /// What the end of a chunk is aligned to. By default that is a page, if the next may be a stub.
    pub(crate) fn alignment_for(&self, entries: &[Entry]) -> u64 {
        let least_bytes = match entries.iter().any(|entry| is_packed(&entry.block)) {
            true => self.least_stubbed_bytes(),
            false => self.large_entry_bytes,
        };
        let is_aligned = entries.iter().map(Entry::bytes).sum::<usize>() >= least_bytes;
        if is_aligned { self.large_entry_bytes.div_ceil(16) as u64 } else { 1 }
    }
}
