//! Objects that outlast their partitions.
//!
//! What a forced seal or a restore has cut off a partition may be in an object that the map does not name. A request to delete
//! the records that were kept says nothing of those, so they stay until the stream's retention passes them, or it is deleted.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Partition, PartitionId, StreamId, Timestamp, Version};

use super::pages::PageSummary;
use super::{Attempt, Map};

pub(super) type LastCopies = BTreeMap<PartitionId, LastCopy>;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LastCopy {
    pub stream: StreamId,
    objects: Outlasting,
    /// When the partition was sealed at the latest, by the [steady time](Map::steady_time).
    sealed_at: Option<Timestamp>,
}

/// Which of the partition's objects stay.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Outlasting {
    /// All but the one which had just the records that were kept.
    AllBut(Option<Attempt>),
    /// One that is damaged, and that a node's file has replaced.
    Only(Attempt),
    /// Once it is gone, all but that one and its generations, which begin with the round that has the second attempt.
    AllButGenerations(Attempt, Attempt),
}

impl Map {
    /// Whether this object may have saved records which nobody has deleted.
    pub fn may_be_a_last_copy(&self, id: PartitionId, attempt: Attempt) -> bool {
        self.last_copies.get(&id).is_some_and(|it| match it.objects {
            Outlasting::AllBut(own) => own != Some(attempt),
            Outlasting::AllButGenerations(own, first) => {
                self.entry(id).is_none() && attempt != own && attempt < first
            }
            Outlasting::Only(bad) => bad == attempt,
        })
    }

    /// A round with this attempt is about to replace a partition's object. That and all later ones have only what was kept.
    pub(super) fn note_first_generation(&mut self, id: PartitionId, round: Attempt) {
        let Some(entry) = self.entry(id).filter(|it| self.may_have_lost_records(&it.partition)) else {
            return;
        };
        if let Some(own) = entry.object.filter(|_| self.version >= Version::FIFTH) {
            let (stream, sealed_at) = (entry.partition.stream, self.last_seal(entry).steady);
            let objects = Outlasting::AllButGenerations(own.attempt, round);
            self.last_copies.entry(id).or_insert(LastCopy { stream, objects, sealed_at });
        }
    }

    /// What is intact in a damaged object may be more than its replacement has.
    pub(super) fn keep_bad_object(&mut self, id: PartitionId, attempt: Attempt) {
        let Some(entry) = self.entry(id) else { return };
        let (stream, sealed_at) = (entry.partition.stream, self.last_seal(entry).steady);
        let is_alone = !self.last_copies.contains_key(&id) && !self.may_have_lost_records(&entry.partition);
        let objects = if is_alone { Outlasting::Only(attempt) } else { Outlasting::AllBut(None) };
        self.last_copies.insert(id, LastCopy { stream, objects, sealed_at });
    }

    /// Whether a forced seal or a restore has ended a partition, and is not known to have kept all of it.
    pub(crate) fn may_have_lost_records(&self, it: &Partition) -> bool {
        self.is_condemned(it.id) && it.children.iter().any(|child| self.may_follow_a_loss(*child))
    }

    /// A stream's oldest pages, and then these partitions, are about to be deleted.
    pub(super) fn note_last_copies(&mut self, stream: StreamId, pages: usize, partitions: &[PartitionId]) {
        let Some(lineage) = self.streams.get(&stream) else { return };
        if self.version < Version::FIFTH || self.store_url().is_none() {
            return;
        }
        let in_page = |page: &PageSummary| {
            let sealed_at = self.steady_date(page.last);
            Vec::from_iter(
                self.condemned_in(page)
                    .map(|id| (id, LastCopy { stream, objects: Outlasting::AllBut(None), sealed_at })),
            )
        };
        let paged =
            lineage.pages.iter().take(pages).filter(|it| self.is_page_vacant(stream, it)).flat_map(in_page);
        let entries = partitions.iter().filter_map(|id| self.entry(*id));
        let cut =
            entries.filter(|it| self.may_have_lost_records(&it.partition) && self.is_vacant(&it.partition));
        let cut = cut.map(|it| {
            let (own, sealed_at) = (it.object.map(|it| it.attempt), self.last_seal(it).steady);
            (it.partition.id, LastCopy { stream, objects: Outlasting::AllBut(own), sealed_at })
        });
        let noted = Vec::from_iter(paged.chain(cut));
        for id in partitions {
            if self.entry(*id).is_some_and(|it| !self.is_vacant(&it.partition)) {
                self.last_copies.remove(id);
            }
        }
        noted.into_iter().for_each(|(id, copy)| _ = self.last_copies.entry(id).or_insert(copy));
        self.age_last_copies();
    }

    /// Forgets those that their streams' retention has passed.
    pub(super) fn age_last_copies(&mut self) {
        let Some(now) = self.steady_time() else { return };
        self.last_copies.retain(|_, it| {
            let life = self.streams.get(&it.stream).and_then(|it| it.stream.settings.retention.age);
            life.zip(it.sealed_at).is_none_or(|(life, sealed_at)| now - sealed_at < life)
        });
    }
}
