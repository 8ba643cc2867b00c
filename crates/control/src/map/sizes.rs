//! What a partition counts for against its stream's limit on bytes.
//!
//! An ending has the size before compression. If the limit [counts stored bytes](tidelog_protocol::StreamSettings::retains_stored_bytes),
//! a holder measures each sealed file once, and the map keeps that. Retention deletes a partition only if those after it fill the
//! limit, so to count too little only keeps more. What has not been measured therefore counts for nothing.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Digest, Ending, NodeId, PartitionId, Slots, StreamSettings};

use super::pages::PageSummary;
use super::{Entry, Map, SlotSizes};

/// The size of a sealed file's records, as they are stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredSize {
    /// That of the ending whose file was measured. Compaction gives a partition another.
    pub digest: Digest,
    /// The size.
    pub bytes: u64,
    /// How much of that each slot has, if the partition has several.
    pub slots: SlotSizes,
}

impl Entry {
    pub(super) fn measured(&self) -> Option<&StoredSize> {
        self.stored_size
            .as_ref()
            .filter(|it| self.partition.ending.is_some_and(|end| it.digest == end.digest))
    }

    /// Whether retention needs the size of this sealed file, and the map lacks it.
    pub fn awaits_measuring(&self, settings: &StreamSettings) -> bool {
        settings.retains_stored_bytes && self.bytes() > 0 && self.measured().is_none()
    }

    /// One that was released before it was measured has only its object to go by. It never counts for more than before compression.
    pub(super) fn stored_bytes(&self) -> u64 {
        let object = self.object.filter(|_| self.is_released());
        let in_the_store = object.map(|it| it.bytes.saturating_sub(it.footer_bytes.into()));
        self.measured().map(|it| it.bytes).or(in_the_store).unwrap_or(0).min(self.bytes())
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

    /// The files of `holder` that retention needs measured, with their endings. One that has several slots comes with its topic's.
    pub fn unmeasured(&self, holder: NodeId) -> impl Iterator<Item = (PartitionId, Ending, Option<Slots>)> {
        let limited = self.lineages().filter(|it| it.stream.settings.retains_stored_bytes);
        limited.flat_map(move |lineage| {
            let (stream, entries) = (&lineage.stream, lineage.sealed().filter_map(|id| self.entry(id)));
            entries
                .filter(move |it| {
                    it.awaits_measuring(&stream.settings) && it.partition.replicas.contains(&holder)
                })
                .filter_map(|Entry { partition, .. }| {
                    let slots = stream.hash.slots().filter(|it| it.within(partition.range).len() > 1);
                    Some((partition.id, partition.ending?, slots))
                })
        })
    }

    /// Whether the map lacks this size, and it is of the partition's present file.
    pub(crate) fn lacks_size(&self, id: PartitionId, size: &StoredSize) -> bool {
        let entry = self.entry(id).filter(|it| it.measured().is_none());
        entry.and_then(|it| it.partition.ending).is_some_and(|ending| ending.digest == size.digest)
    }

    pub(super) fn note_sizes(&mut self, sizes: &[(PartitionId, StoredSize)]) {
        for (id, size) in sizes {
            if self.lacks_size(*id, size) {
                self.partitions.entry(*id).and_modify(|entry| entry.stored_size = Some(size.clone()));
            }
        }
    }
}
