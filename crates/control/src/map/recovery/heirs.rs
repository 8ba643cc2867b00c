//! Which partitions take over the tables of keys and of slots after a forced seal or a restore, and from whom.
//!
//! Such an *heir* has no parent to send it them. So before it takes a write, it reads them from the files or the
//! objects of the nearest ancestors that have any.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::{Numbered, Partition, PartitionId, StreamId, Timestamp};

use crate::map::{Disruption, Entry, Map, Standing};
use crate::{Applied, Lack, Wait};

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(in crate::map) struct Heirs {
    /// Partitions below this were planned before the cluster had its safeguards, and inherit nothing.
    pub first: PartitionId,
    /// Those below this may have objects without tables. A restore from an older store raises it too.
    pub first_with_tables: PartitionId,
    /// Those that the last restore, or a move since, opened over hashes that lost nothing.
    pub lossless: BTreeSet<PartitionId>,
    /// What an operator has let each go on without, and at which ancestor.
    pub waivers: BTreeMap<PartitionId, BTreeSet<(Lack, PartitionId)>>,
}

impl Map {
    /// Whether a partition is an heir.
    pub fn is_heir(&self, partition: &Partition) -> bool {
        !partition.parents.is_empty() && self.was_born_open(partition) && self.is_new(partition.id)
    }

    /// Whether saved records may be missing between an heir and its ancestors.
    pub fn may_follow_a_loss(&self, heir: PartitionId) -> bool {
        !self.heirs.lossless.contains(&heir)
    }

    /// Whether a partition that this cluster has sealed by force still has every record that it saved, as after a move.
    pub fn was_kept_whole(&self, it: &Partition) -> bool {
        self.may_be_cut_short(it.id)
            && !it.children.is_empty()
            && !it.children.iter().any(|child| self.may_follow_a_loss(*child))
            && !self.may_have_been_cut(it)
    }

    /// Whether an heir's [testators](crate::map::Testator) go back past a loss, since the heir of that loss has no records.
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

    /// The seal that has just opened `heir` has lost nothing, though an earlier one may have.
    pub(super) fn note_lossless(&mut self, heir: PartitionId) {
        if self.entry(heir).is_some_and(|it| !self.inherits_a_loss(&it.partition)) {
            self.heirs.lossless.retain(|id| self.partitions.contains_key(id));
            self.heirs.lossless.insert(heir);
        }
    }

    /// Whether the file of a partition that was sealed by force has its slots' table too. All its holders must agree.
    pub fn has_heirs(&self, partition: &Partition) -> bool {
        partition.children.iter().any(|child| self.is_new(*child))
    }

    /// What an operator has let an heir go on without, and at which ancestor.
    pub fn waivers(&self, heir: PartitionId) -> impl Iterator<Item = (Lack, PartitionId)> {
        self.heirs.waivers.get(&heir).into_iter().flatten().copied()
    }

    /// Whether an operator has let an heir in this stream go on without an object or a page.
    pub(in crate::map) fn has_waived_history(&self, stream: StreamId) -> bool {
        let mut own = self.heirs.waivers.iter().filter(|it| self.stream_of(*it.0) == Some(stream));
        own.any(|(_, waivers)| waivers.iter().any(|(lack, _)| *lack != Lack::Table))
    }

    /// To its keys and its Kafka producers, it is then as if records had been lost.
    pub(in crate::map) fn waive(&mut self, waits: &[Wait], applied: &mut Applied) {
        let mut waivers = std::mem::take(&mut self.heirs.waivers);
        for &Wait { heir, ancestor, lack } in waits {
            waivers.entry(heir).or_default().extend(lack.map(|lack| (lack, ancestor)));
            if self.heirs.lossless.remove(&heir) {
                self.note_heir(heir, Disruption::Waiver);
            }
            applied.touched.push(heir);
        }
        waivers.retain(|heir, _| matches!(self.standing(*heir), Standing::Open(_)));
        self.heirs.waivers = waivers;
    }

    /// A key that has had no record since then had expired when this heir opened. A restore dates that by one clock, which
    /// may be fast, so the steady time must agree. There is no answer until that has begun.
    pub fn keys_silent_since(&self, heir: PartitionId) -> Option<Timestamp> {
        let it = self.entry(heir)?;
        let Some(expiry) = self.stream(it.partition.stream)?.settings.key_expiry else {
            return Some(Timestamp(0));
        };
        let opened_at = it.opened_at.min(self.steady_time()?);
        Some(Timestamp(opened_at.0.saturating_sub(expiry.as_millis() as u64)))
    }

    /// A key that has had no record since then may have expired in a log that was lost just before this heir. It is zero if none can have.
    pub fn keys_expired_in_a_loss(&self, heir: PartitionId) -> Timestamp {
        let entry = self.entry(heir).filter(|_| self.may_follow_a_loss(heir));
        let Some((it, stream)) = entry.and_then(|it| Some((it, self.stream(it.partition.stream)?))) else {
            return Timestamp(0);
        };
        match stream.settings.key_expiry {
            Some(expiry) => it.opened_at.max(self.steady_time().unwrap_or_default()) - expiry,
            // Nothing says how short it was.
            None if stream.had_key_expiry => Timestamp(u64::MAX),
            None => Timestamp(0),
        }
    }

    /// Whether a partition is from before objects had tables, and before heirs took them over.
    pub fn may_lack_tables(&self, id: PartitionId) -> bool {
        id < self.heirs.first_with_tables
    }

    /// Whether a partition may have been rescued from a compacted file whose key table was damaged. Its own is then empty.
    pub fn may_have_lost_its_tables(&self, id: PartitionId) -> bool {
        let has_records = |it: &Partition| it.ending.is_some_and(|ending| ending.offset > it.start);
        self.is_condemned(id)
            && self.generation(id).is_some()
            && !self.may_lack_tables(id)
            && self.entry(id).is_some_and(|it| has_records(&it.partition))
    }

    /// Whether a sealed partition has all that an heir could learn from its ancestors. An heir that was sealed by force
    /// before its first record may not have.
    pub(crate) fn has_whole_tables(&self, it: &Partition) -> bool {
        let Some(ending) = it.ending.filter(|ending| ending.position.index > 0) else { return false };
        let may_have_been_adopting =
            self.is_heir(it) && self.is_condemned(it.id) && ending.offset == it.start;
        let may_be_only_in_an_old_object = self.may_lack_tables(it.id) && self.store_url().is_some();
        !may_have_been_adopting && !may_be_only_in_an_old_object
    }

    fn is_new(&self, id: PartitionId) -> bool {
        self.has_safeguards() && id >= self.heirs.first
    }
}
