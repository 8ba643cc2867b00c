//! Which partitions take over the tables of keys and of slots after a forced seal or a restore, and from whom.
//!
//! Such an *heir* has no parent to send it them. So before it takes a write, it reads them from the files or the
//! objects of the nearest ancestors that have any.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidelog_protocol::{HashRange, Partition, PartitionId, RangeMap, StreamId};

use super::{Entry, Map, Object, Pages, Unloaded};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Heirs {
    /// Partitions below this were planned before the cluster had its safeguards, and inherit nothing.
    pub first: PartitionId,
    /// Those that the last restore opened over hashes that lost nothing.
    pub lossless: BTreeSet<PartitionId>,
    /// The hashes over which any other has ever opened.
    pub lossy: BTreeMap<StreamId, RangeMap<bool>>,
    /// When one last did, as a timestamp.
    pub lost_before: BTreeMap<StreamId, RangeMap<u64>>,
    /// Where a sealed partition has been given up, the highest id that there was by then.
    pub gaps: BTreeMap<StreamId, RangeMap<u64>>,
}

impl Map {
    /// Whether a partition is an heir.
    pub fn is_heir(&self, partition: &Partition) -> bool {
        !partition.parents.is_empty() && self.was_born_open(partition) && self.is_new(partition.id)
    }

    /// Whether saved records may be missing between an heir and its ancestors.
    pub fn may_follow_a_loss(&self, heir: PartitionId) -> bool {
        !self.safeguards.heirs.lossless.contains(&heir)
    }

    /// Whether an heir's [testators](Self::testators) go back past a loss, since the heir of that loss has no records.
    pub(super) fn inherits_a_loss(&self, heir: &Partition) -> bool {
        heir.parents.iter().filter_map(|id| self.entry(*id)).any(|Entry { partition, .. }| {
            match partition.ending {
                Some(it) if self.is_heir(partition) => {
                    it.offset == partition.start && self.may_follow_a_loss(partition.id)
                }
                Some(it) => it.position.index == 0 && self.inherits_a_loss(partition),
                None => false,
            }
        })
    }

    /// Its stream's epoch when a partition opened.
    pub fn opening_epoch(&self, id: PartitionId) -> Option<u64> {
        self.entry(id).map(|entry| entry.epoch)
    }

    /// The hashes of a stream at which readers may have had records that its log lacks.
    pub fn lossy_hashes(&self, stream: StreamId) -> Option<&RangeMap<bool>> {
        self.safeguards.heirs.lossy.get(&stream)
    }

    /// For each of these hashes, the timestamp at which writes last went on after a loss, or zero.
    pub fn lost_before(&self, stream: StreamId, range: HashRange) -> RangeMap<u64> {
        let mut times = RangeMap::default();
        self.safeguards.heirs.lost_before.get(&stream).into_iter().for_each(|all| times.copy(range, all));
        times
    }

    /// Call this once an heir has opened, and it is known whether it is lossless.
    pub(super) fn note_any_loss(&mut self, heir: PartitionId) {
        if self.has_safeguards()
            && self.may_follow_a_loss(heir)
            && let Some(entry) = self.entry(heir)
        {
            let Entry { partition: Partition { stream, range, .. }, opened_at, epoch, .. } = *entry;
            self.safeguards.heirs.lost_before.entry(stream).or_default().raise(range, opened_at.0);
            self.safeguards.heirs.lossy.entry(stream).or_default().set(range, true);
            self.doubt_old_keys(stream, epoch);
        }
    }

    /// A sealed partition has lost its records, which the tables of its descendants go on counting.
    pub(super) fn note_gap(&mut self, id: PartitionId) {
        if self.has_safeguards()
            && let Some(&Partition { stream, range, .. }) = self.entry(id).map(|entry| &entry.partition)
        {
            self.safeguards.heirs.gaps.entry(stream).or_default().raise(range, self.last_partition.0);
        }
    }

    /// Where a stream has had a sealed partition given up, the highest id that there was by then.
    pub fn gaps(&self, stream: StreamId) -> Option<&RangeMap<u64>> {
        self.safeguards.heirs.gaps.get(&stream)
    }

    /// The hashes for which a partition's tables may count records that the log lacks.
    pub fn overcounted_hashes(&self, partition: &Partition) -> RangeMap<bool> {
        let gaps = self.gaps(partition.stream).into_iter();
        let runs = gaps.flat_map(|gaps| gaps.within(partition.range));
        runs.filter(|(_, last)| partition.id.0 <= **last).map(|(run, _)| run).collect()
    }

    /// Whether the file of a partition that was sealed by force has its slots' table too. All its holders must agree.
    pub fn has_heirs(&self, partition: &Partition) -> bool {
        partition.children.iter().any(|child| self.is_new(*child))
    }

    /// The ancestors whose tables an heir needs, with their objects. Those that have expired are left out.
    pub fn testators(
        &self,
        heir: &Partition,
        pages: &mut dyn Pages,
    ) -> Result<Vec<(Partition, Option<Object>)>, Unloaded> {
        self.testators_by(heir, |id| self.recall(id, pages))
    }

    /// Those of them that are in no page. Any that is has an object, and its own ancestors have left the map too.
    pub(crate) fn unpaged_testators(&self, heir: &Partition) -> Vec<(Partition, Option<Object>)> {
        let recall = |id| Ok(self.entry(id).map(|it| (it.partition.clone(), it.object)));
        self.testators_by(heir, recall).unwrap_or_default()
    }

    fn testators_by(
        &self,
        heir: &Partition,
        mut recall: impl FnMut(PartitionId) -> Result<Option<(Partition, Option<Object>)>, Unloaded>,
    ) -> Result<Vec<(Partition, Option<Object>)>, Unloaded> {
        let (mut left, mut found) = (BTreeSet::from_iter(heir.parents.iter().copied()), Vec::new());
        while let Some(id) = left.pop_last() {
            let Some((partition, object)) = recall(id)? else { continue };
            let Some(ending) =
                partition.ending.filter(|_| partition.range.intersection(heir.range).is_some())
            else {
                continue;
            };
            // Its log is lost, or it is an heir that may not have got all its tables.
            let has_log = ending.position.index > 0;
            if !has_log || self.was_born_open(&partition) && ending.offset == partition.start {
                left.extend(&partition.parents);
            }
            found.extend(has_log.then_some((partition, object)));
        }
        Ok(found)
    }

    fn is_new(&self, id: PartitionId) -> bool {
        self.has_safeguards() && id >= self.safeguards.heirs.first
    }
}
