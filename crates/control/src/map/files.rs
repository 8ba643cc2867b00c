//! What becomes of sealed partitions: their files move from node to node, and in the end they expire.

use tidelog_protocol::{NodeId, Offset, Partition, PartitionId, StreamId, Version};

use super::pages::PageSummary;
use super::{Map, Needed};
use crate::{Applied, Expiry};

impl Map {
    /// Whether the stream's sealed partitions have the records, sizes and order that an expiry was judged by, and none that it
    /// takes is needed.
    pub(super) fn is_as_judged(&self, expiry: &Expiry) -> bool {
        let Some(lineage) = self.streams.get(&expiry.stream) else { return false };
        let mut rewritten =
            lineage.sealed().filter(|id| self.generation(*id).is_some() || self.is_condemned(*id));
        let takes_what_is_needed =
            |it| Needed::on(it, self, lineage).has_any_through(lineage, expiry.through);
        !expiry.grounds.as_ref().is_some_and(takes_what_is_needed)
            && lineage.stream.settings.retention == expiry.retention
            && lineage.stream.settings.retains_stored_bytes == expiry.counts_stored_bytes
            && rewritten.all(|id| self.entry(id).is_none_or(|it| it.holders_since <= expiry.judged_at))
    }

    /// What a forced seal has cut off must be set aside by the nodes that have it, however late they return.
    pub(super) fn expire(&mut self, stream: StreamId, through: PartitionId, applied: &mut Applied) {
        let Some(lineage) = self.streams.get(&stream) else { return };
        let last = lineage.sealed().position(|id| id == through);
        let last_page = lineage.pages.iter().position(|page| page.last == through);
        let pages = if last.is_some() { lineage.pages.len() } else { last_page.map_or(0, |page| page + 1) };
        let expired = Vec::from_iter(lineage.sealed().take(last.map_or(0, |last| last + 1)));
        self.note_last_copies(stream, pages, &expired);
        let may_be_emptied = self.clean_below(stream).is_some();
        // A page does not say which of its partitions follow a gap.
        let has_no_gap = !self.may_have_a_gap_to_tell(stream);
        let is_emptied = |page: &PageSummary| has_no_gap && may_be_emptied && page.bytes == 0;
        let Some(lineage) = self.streams.get_mut(&stream) else { return };
        for page in (0..pages).filter_map(|_| lineage.expire_page(is_emptied)) {
            self.forcing.forget_page(&page);
            if self.version < Version::FIFTH {
                self.kept_endings.retain(|id, _| !page.has(*id));
            }
        }
        if expired.is_empty() {
            return;
        }
        self.keep_traces(stream, expired.len());
        for id in expired {
            if let Some(ending) = self.entry(id).and_then(|it| it.partition.ending)
                && self.version >= Version::FIFTH
                && self.may_be_cut_short(id)
            {
                self.note_kept_ending(id, stream, ending);
            }
            let owed_end = self.entry(id).map_or(0, |it| self.owed_end(&it.partition, may_be_emptied));
            if let (Some(partition), Some(lineage)) =
                (self.remove(id, applied), self.streams.get_mut(&stream))
            {
                lineage.expire(&partition, owed_end);
            }
        }
    }

    /// The offset below which a reader misses something if this sealed partition expires: a record, or the warning of a gap.
    /// It is zero if the partition has neither, because it holds only kept readings or compaction has emptied it.
    pub(super) fn owed_end(&self, partition: &Partition, may_be_emptied: bool) -> Offset {
        let Some(ending) = partition.ending else { return 0 };
        let end = ending.offset.saturating_sub(ending.kept_tail);
        let has_records = end > partition.start && !(may_be_emptied && ending.bytes == 0);
        if has_records || self.has_a_gap_to_tell(partition) { end } else { 0 }
    }

    pub(super) fn add_holder(&mut self, id: PartitionId, node: NodeId, applied: &mut Applied) {
        let Some(entry) = self.partitions.get_mut(&id) else { return };
        let Partition { replicas, ending, .. } = &mut entry.partition;
        let is_held = ending.is_some() && !replicas.is_empty();
        if is_held && !replicas.contains(&node) && self.roster.get(node).is_some() {
            replicas.push(node);
            entry.holders_since = self.index;
            if replicas.len() > entry.copies.into() {
                self.moving.insert(id);
            }
            self.roster.place(id, &[node]);
            applied.touched.push(id);
        }
    }

    pub(super) fn recount(&mut self, id: PartitionId, copies: u8, applied: &mut Applied) {
        let Some(entry) = self.partitions.get_mut(&id).filter(|it| it.partition.ending.is_some()) else {
            return;
        };
        let holders = entry.partition.replicas.len();
        if (1..=holders).contains(&copies.into()) {
            if copies < entry.copies {
                entry.holders_since = self.index;
            }
            entry.copies = copies;
            _ = if holders > copies.into() { self.moving.insert(id) } else { self.moving.remove(&id) };
            applied.touched.push(id);
        }
    }

    /// Whether all holders of a sealed file but one are about to be dropped.
    pub fn awaits_last_holder(&self, id: PartitionId) -> bool {
        self.moving.contains(&id) && self.entry(id).is_some_and(|entry| entry.copies == 1)
    }

    pub(super) fn drop_holder(&mut self, id: PartitionId, node: NodeId, applied: &mut Applied) {
        let Some(entry) = self.partitions.get_mut(&id).filter(|_| self.moving.contains(&id)) else { return };
        entry.partition.replicas.retain(|holder| *holder != node);
        if entry.partition.replicas.len() == entry.copies.into() {
            self.moving.remove(&id);
        }
        self.roster.unplace(id, &[node]);
        applied.touched.push(id);
    }
}
