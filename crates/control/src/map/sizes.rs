//! What a partition counts for against its stream's limit on bytes.
//!
//! An ending has the size before compression. If the limit [counts stored bytes](tidelog_protocol::StreamSettings::retains_stored_bytes),
//! a holder measures each sealed file once, and the map keeps that. Retention deletes a partition only if those after it fill the
//! limit, so to count too little only keeps more. What has not been measured therefore counts for nothing.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Digest, Ending, NodeId, PartitionId, StreamSettings};

use super::pages::PageSummary;
use super::{Entry, Map};

/// The size of a sealed file's records, as they are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSize {
    /// That of the ending whose file was measured. Compaction gives a partition another.
    pub digest: Digest,
    /// The size.
    pub bytes: u64,
}

impl Entry {
    fn measured_bytes(&self) -> Option<u64> {
        let size =
            self.stored_size.zip(self.partition.ending).filter(|(it, ending)| it.digest == ending.digest);
        size.map(|(it, _)| it.bytes)
    }

    /// One that was released before it was measured has only its object to go by. It never counts for more than before compression.
    pub(super) fn stored_bytes(&self) -> u64 {
        let object = self.object.filter(|_| self.is_released());
        let in_the_store = object.map(|it| it.bytes.saturating_sub(it.footer_bytes.into()));
        self.measured_bytes().or(in_the_store).unwrap_or(0).min(self.bytes())
    }

    /// What it counts for under these settings.
    pub fn retained_bytes(&self, settings: &StreamSettings) -> u64 {
        if settings.retains_stored_bytes { self.stored_bytes() } else { self.bytes() }
    }
}

impl PageSummary {
    /// What it counts for under these settings.
    pub fn retained_bytes(&self, settings: &StreamSettings) -> u64 {
        if settings.retains_stored_bytes { self.stored_bytes } else { self.bytes }
    }
}

impl Map {
    /// What all of a stream's sealed partitions count for.
    pub(crate) fn retained_bytes(&self, lineage: &super::Lineage) -> u64 {
        let settings = &lineage.stream.settings;
        if !settings.retains_stored_bytes {
            return lineage.sealed_bytes;
        }
        let entries = lineage.sealed().filter_map(|id| self.entry(id)).map(Entry::stored_bytes);
        lineage.pages.iter().map(|page| page.stored_bytes).chain(entries).fold(0, u64::saturating_add)
    }

    /// The files of `holder` that retention needs measured, with their endings.
    pub fn unmeasured(&self, holder: NodeId) -> impl Iterator<Item = (PartitionId, Ending)> {
        let limited = self.lineages().filter(|it| it.stream.settings.retains_stored_bytes);
        let entries = limited.flat_map(|it| it.sealed()).filter_map(|id| self.entry(id));
        entries
            .filter(move |it| {
                it.bytes() > 0 && it.measured_bytes().is_none() && it.partition.replicas.contains(&holder)
            })
            .filter_map(|it| Some((it.partition.id, it.partition.ending?)))
    }

    /// Whether the map lacks this size, and it is of the partition's present file.
    pub(crate) fn lacks_size(&self, id: PartitionId, size: StoredSize) -> bool {
        let entry = self.entry(id).filter(|it| it.measured_bytes().is_none());
        entry.and_then(|it| it.partition.ending).is_some_and(|ending| ending.digest == size.digest)
    }

    pub(super) fn note_sizes(&mut self, sizes: &[(PartitionId, StoredSize)]) {
        for &(id, size) in sizes {
            if self.lacks_size(id, size) {
                self.partitions.entry(id).and_modify(|entry| entry.stored_size = Some(size));
            }
        }
    }
}
