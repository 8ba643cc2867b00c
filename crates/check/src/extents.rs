//! P3: holds where producers and readers said that records are against the final lineage.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{FastMap, KeyHash, Offset, Partition, PartitionId};

/// The corners of all that was seen of one partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    offsets: (Offset, Offset),
    hashes: (KeyHash, KeyHash),
}

impl Extent {
    /// The extent of one record.
    #[inline]
    pub fn of(hash: KeyHash, offset: Offset) -> Self {
        Self { offsets: (offset, offset), hashes: (hash, hash) }
    }

    /// The least extent that holds both.
    #[must_use]
    #[inline]
    pub fn with(self, other: Self) -> Self {
        Self {
            offsets: (self.offsets.0.min(other.offsets.0), self.offsets.1.max(other.offsets.1)),
            hashes: (self.hashes.0.min(other.hashes.0), self.hashes.1.max(other.hashes.1)),
        }
    }

    /// How many offsets were seen past the partition's seal, and one more if anything else lay outside it.
    pub fn trespasses(&self, partition: &Partition) -> u64 {
        let Self { offsets, hashes } = self;
        let inside = offsets.0 >= partition.start
            && partition.range.contains(hashes.0)
            && partition.range.contains(hashes.1);
        partition.ending.map_or(0, |ending| (offsets.1 + 1).saturating_sub(ending.offset))
            + u64::from(!inside)
    }
}

/// The extent of each partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Extents(FastMap<PartitionId, Extent>);

impl Extents {
    /// Takes in more of one partition.
    #[inline]
    pub fn add(&mut self, partition: PartitionId, extent: Extent) {
        self.0.entry(partition).and_modify(|known| *known = known.with(extent)).or_insert(extent);
    }

    /// Takes in what another has seen.
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(partition, extent)| self.add(partition, extent));
    }

    /// The same as [`Extent::trespasses`], for all that was seen of `partition`.
    pub fn trespasses(&self, partition: &Partition) -> u64 {
        self.0.get(&partition.id).map_or(0, |extent| extent.trespasses(partition))
    }
}
