//! A sealed partition's way into the object store.
//!
//! | step | it then | change |
//! |---|---|---|
//! | an [`Upload`] begins | has a numbered attempt, and a holder to make it | [`Archival::Uploads`] |
//! | the upload ends well | has an [`Object`], which has been read back | [`Archival::Uploads`] |
//! | a catalogue names it and all its ancestors | is *archived*: a restore would include it | [`Archival::Catalogued`] |
//! | its holders let it go | is *released*, and has no replicas | [`Archival::Release`] |
//!
//! The leader looks for the object before each of the last two steps. If it is [missing](Archival::Missing), the way begins again.
//!
//! An attempt names one object, and is never begun twice. So once a map shows an attempt as ended and does not
//! name its object, no later map will.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{BootId, ClusterId, NodeId, Numbered, Partition, PartitionId, StreamId, Timestamp};

use super::pages::Paging;
use super::{Entry, Map};
use crate::{Applied, Archival};

/// One try at writing an object. It is part of the object's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt(pub u64);

impl Attempt {
    /// The name in the store of the page that it has written.
    pub fn page_name(self) -> String {
        format!("pages/{:020}", self.0)
    }
}

/// A partition's records in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    /// The attempt that wrote it.
    pub attempt: Attempt,
    /// Its size.
    pub bytes: u64,
    /// The size of the footer that it ends with, so that one request can fetch that.
    pub footer_bytes: u32,
}

/// An attempt that has no outcome yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    /// Its number.
    pub attempt: Attempt,
    /// The holder that is to make it.
    pub node: NodeId,
    /// The one run of that node which may. The next would not know that it had been tried.
    pub boot: BootId,
}

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(super) struct Archive {
    pub url: Option<String>,
    pub replaced_by: Option<ClusterId>,
    pub last_attempt: Attempt,
    pub uploads: BTreeMap<PartitionId, Upload>,
    /// The sealed partitions that are not archived, by when they were sealed.
    pub unarchived: BTreeSet<(Timestamp, PartitionId)>,
    /// The archived ones that are not released, likewise.
    pub held: BTreeSet<(StreamId, Timestamp, PartitionId)>,
    pub paging: Option<Paging>,
}

impl Archive {
    pub fn begin_attempt(&mut self) -> Attempt {
        self.last_attempt.0 += 1;
        self.last_attempt
    }

    pub fn on_sealed(&mut self, entry: &Entry) {
        if self.url.is_some() {
            self.unarchived.insert((entry.sealed_at, entry.partition.id));
        }
    }

    /// Changes the date of a seal. A page that is being written has the old one.
    pub fn redate(&mut self, entry: &mut Entry, at: Timestamp) {
        let Partition { id, stream, .. } = entry.partition;
        let was = std::mem::replace(&mut entry.sealed_at, at);
        if self.unarchived.remove(&(was, id)) {
            self.unarchived.insert((at, id));
        }
        if self.held.remove(&(stream, was, id)) {
            self.held.insert((stream, at, id));
        }
        self.paging.take_if(|paging| paging.stream == stream);
    }

    pub fn forget(&mut self, Entry { partition, sealed_at, .. }: &Entry) {
        self.uploads.remove(&partition.id);
        self.unarchived.remove(&(*sealed_at, partition.id));
        self.held.remove(&(partition.stream, *sealed_at, partition.id));
        self.paging.take_if(|paging| paging.stream == partition.stream);
    }
}

impl Map {
    /// The cluster's object store, if it has one.
    pub fn store_url(&self) -> Option<&str> {
        self.archive.url.as_deref()
    }

    /// The cluster that has been restored from this one's store. This one then changes nothing there. If the id is its
    /// own, a copy of it has the store, until an operator asks for a takeover.
    pub fn replaced_by(&self) -> Option<ClusterId> {
        self.archive.replaced_by
    }

    /// Whether the cluster has a store that it may write to.
    pub fn is_archiving(&self) -> bool {
        self.archive.url.is_some() && self.archive.replaced_by.is_none()
    }

    /// Whether it has a store, whose objects keep their partitions' key tables.
    pub(crate) fn archives_key_tables(&self) -> bool {
        self.store_url().is_some() && self.has_safeguards()
    }

    /// Whether a node must find an object before anything is let go. An operator who drains a voter does without its word.
    pub fn must_look(&self, node: NodeId) -> bool {
        let stays = self.node(node).is_some_and(|it| !it.superseded && !it.draining);
        stays && self.voters().contains(&node)
    }

    /// The uploads that have no outcome yet.
    pub fn uploads(&self) -> impl Iterator<Item = (PartitionId, Upload)> {
        self.archive.uploads.iter().map(|(id, upload)| (*id, *upload))
    }

    /// The upload of one partition, if it has one without an outcome.
    pub fn upload(&self, id: PartitionId) -> Option<Upload> {
        self.archive.uploads.get(&id).copied()
    }

    /// The highest attempt that has been begun.
    pub fn last_attempt(&self) -> Attempt {
        self.archive.last_attempt
    }

    /// The object of a partition that is not [paged](super::Standing::Paged), if it has one.
    pub fn object(&self, id: PartitionId) -> Option<Object> {
        self.entry(id)?.object
    }

    /// Whether this attempt's object is the partition's, and nodes hold its files too.
    pub fn holds_object(&self, id: PartitionId, attempt: Attempt) -> bool {
        self.entry(id)
            .is_some_and(|it| !it.is_released() && it.object.is_some_and(|it| it.attempt == attempt))
    }

    /// Whether a restore would include the partition.
    pub fn is_archived(&self, id: PartitionId) -> bool {
        self.entry(id).map_or_else(|| self.page_of(id).is_some(), |entry| entry.is_archived)
    }

    /// The sealed partitions that a restore would not include, and when each was sealed, oldest first.
    pub fn unarchived(&self) -> impl ExactSizeIterator<Item = (Timestamp, PartitionId)> {
        self.archive.unarchived.iter().copied()
    }

    /// Those of them whose records it would lack. A new generation comes with its object, and until a catalogue has that, the last
    /// one's stands for it.
    pub fn awaiting_the_store(&self) -> impl Iterator<Item = (Timestamp, PartitionId)> {
        self.unarchived().filter(|(_, id)| self.generation(*id).and(self.object(*id)).is_none())
    }

    /// Those of them that it would include if this map were the catalogue. Without its ancestors a partition
    /// is of no use, since its keys' records would follow a gap.
    pub fn restorable(&self, is_in_store: impl Fn(PartitionId) -> bool) -> Vec<PartitionId> {
        let mut uploaded: Vec<_> = self.unarchived().filter_map(|(_, id)| self.entry(id)).collect();
        uploaded.retain(|entry| entry.object.is_some() && is_in_store(entry.partition.id));
        uploaded.sort_unstable_by_key(|entry| entry.partition.id);
        let mut restorable = Vec::new();
        for Entry { partition, .. } in uploaded {
            let is_restorable = |parent| {
                self.entry(parent).is_none_or(|it| it.is_archived)
                    || restorable.binary_search(&parent).is_ok()
            };
            if partition.parents.iter().copied().all(is_restorable) {
                restorable.push(partition.id);
            }
        }
        restorable
    }

    /// The archived partitions that nodes still hold.
    pub fn all_held(&self) -> impl Iterator<Item = PartitionId> {
        self.archive.held.iter().map(|(.., id)| *id)
    }

    /// A stream's archived partitions that nodes still hold, oldest first.
    pub(crate) fn held(&self, stream: StreamId) -> impl Iterator<Item = &Entry> {
        let held = self.archive.held.range((stream, Timestamp(0), PartitionId(0))..);
        held.take_while(move |it| it.0 == stream).filter_map(|it| self.entry(it.2))
    }

    /// For a restore. These objects were never archived, and are not in the store: their uploaders may have seen another.
    ///
    /// A compacted partition's records were archived before its round. So it keeps its object's name, and that can be put back.
    pub fn forget_uploads(&mut self, objects: &[(PartitionId, Attempt)]) {
        for (id, _) in objects {
            if self.generation(*id).is_none() {
                self.partitions.entry(*id).and_modify(|it| it.object = None);
            }
        }
    }

    pub(super) fn use_store(&mut self, url: &str) -> Result<(), Refusal> {
        if let Some(ours) = self.store_url().filter(|ours| *ours != url) {
            return Err(Refusal::Invalid(format!(
                "the cluster keeps its history in {ours}, and cannot move it"
            )));
        }
        self.archive.url = Some(url.into());
        let sealed = self.partitions.values().filter(|it| it.partition.ending.is_some() && !it.is_archived);
        sealed.for_each(|entry| self.archive.on_sealed(entry));
        Ok(())
    }

    pub(super) fn archive(&mut self, archival: &Archival, applied: &mut Applied) {
        match archival {
            _ if !self.is_archiving() => {}
            Archival::Uploads { end, begin } => {
                end.iter().for_each(|&(id, attempt, object)| self.end_upload(id, attempt, object));
                begin.iter().for_each(|&(id, node)| self.begin_upload(id, node));
            }
            Archival::Catalogued(ids) => ids.iter().for_each(|id| self.note_catalogued(*id)),
            Archival::Release(ids) => ids.iter().for_each(|id| self.release(*id, applied)),
            Archival::BeginPage(stream, count) => self.begin_page(*stream, *count),
            Archival::EndPage { attempt, is_written } => self.end_page(*attempt, *is_written),
            Archival::Replaced(cluster) => {
                self.archive.replaced_by = Some(*cluster);
                self.takeover.asked_at = None;
                self.archive.uploads.clear();
                self.archive.paging = None;
            }
            _ if !self.has_safeguards() => {}
            Archival::Stamp { stamp, stored } => self.stamp(*stamp, *stored),
            Archival::Missing(objects) => objects.iter().for_each(|it| self.forget_object(*it)),
            Archival::TakeOver(theirs) => self.take_over(*theirs),
            Archival::Keep => self.keep_objects(),
            Archival::StopKeeping => self.takeover.stop_keeping(),
            Archival::ExpireReplaced(through) => self.replaced_objects.expire(*through),
        }
    }

    fn begin_upload(&mut self, id: PartitionId, node: NodeId) {
        let is_wanted = self.entry(id).is_some_and(|Entry { partition, object, .. }| {
            partition.ending.is_some() && object.is_none() && partition.replicas.contains(&node)
        });
        if let Some(boot) =
            self.node(node).map(|it| it.boot).filter(|_| is_wanted && self.upload(id).is_none())
        {
            let attempt = self.archive.begin_attempt();
            self.archive.uploads.insert(id, Upload { attempt, node, boot });
        }
    }

    fn end_upload(&mut self, id: PartitionId, attempt: Attempt, object: Option<Object>) {
        // The object of an attempt that was given up may have been deleted by now.
        if self.upload(id).is_some_and(|upload| upload.attempt == attempt) {
            self.archive.uploads.remove(&id);
            self.partitions.entry(id).and_modify(|entry| entry.object = object);
        }
    }

    fn note_catalogued(&mut self, id: PartitionId) {
        let Some(entry) = self.partitions.get_mut(&id).filter(|entry| entry.object.is_some()) else { return };
        if self.archive.unarchived.remove(&(entry.sealed_at, id)) {
            entry.is_archived = true;
            self.archive.held.insert((entry.partition.stream, entry.sealed_at, id));
        }
    }

    /// Whether a partition is archived, and all its holders are silent. Any node then serves it from the store.
    pub fn is_only_in_store(&self, id: PartitionId) -> bool {
        self.entry(id).is_some_and(|it| it.is_archived && !self.has_live_holder(&it.partition))
    }

    fn has_live_holder(&self, partition: &Partition) -> bool {
        let is_there =
            |id: &NodeId| !self.silent.contains(id) && self.node(*id).is_some_and(|it| !it.superseded);
        partition.replicas.iter().any(is_there)
    }

    fn forget_object(&mut self, (id, attempt): (PartitionId, Attempt)) {
        // Without a holder, the one hope is that someone puts the object back.
        let is_held = self.entry(id).is_some_and(|entry| self.has_live_holder(&entry.partition));
        let is_named = |entry: &&mut Box<Entry>| entry.object.is_some_and(|it| it.attempt == attempt);
        if let Some(entry) = self.partitions.get_mut(&id).filter(is_named).filter(|_| is_held) {
            (entry.object, entry.is_archived) = (None, false);
            self.archive.held.remove(&(entry.partition.stream, entry.sealed_at, id));
            self.archive.on_sealed(entry);
        }
    }

    fn release(&mut self, id: PartitionId, applied: &mut Applied) {
        let Some(entry) = self.partitions.get_mut(&id) else { return };
        if self.archive.held.remove(&(entry.partition.stream, entry.sealed_at, id)) {
            self.roster.unplace(id, &std::mem::take(&mut entry.partition.replicas));
            self.moving.remove(&id);
            applied.touched.push(id);
        }
    }
}
