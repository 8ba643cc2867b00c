//! Giving up a released partition whose object is gone. It keeps its place in the lineage, with no records and no object,
//! like one that a restore has lost. No sweep deletes what is left of the object until retention passes the partition.

use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Ending, Partition, PartitionId, marks};

use super::force_seal::stake_has_changed;
use crate::map::apply::just_deleted;
use crate::map::{Disruption, Map, Paged};
use crate::{Applied, Replacement};

impl Map {
    pub(in crate::map) fn give_up_object(
        &mut self,
        partition @ &Partition { id, stream, start, ending, .. }: &Partition,
        applied: &mut Applied,
    ) -> Result<(), Refusal> {
        if let Some(entry) = self.partitions.get_mut(&id).filter(|it| it.is_released()) {
            entry.object = None;
            self.shorten(id, Ending::empty_at(start), applied)?;
            // A page that is being written may have it as it was.
            self.archive.paging.take_if(|paging| paging.stream == stream);
        } else if self.page_of(id).is_some() {
            let earlier = std::mem::take(&mut self.given_up_objects);
            let unexpired = earlier.into_iter().filter(|it| self.page_of(*it).is_some());
            self.given_up_objects = unexpired.chain([id]).collect();
            self.note_kept_ending(id, stream, Ending::empty_at(start));
            applied.touched.push(id);
        } else {
            return Err(just_deleted());
        }
        marks::reached("a released partition was given up");
        self.note_gap_in(partition, start..ending.map_or(start, |it| it.offset), Disruption::GiveUp);
        Ok(())
    }

    /// The partition is then held and unarchived, and is cut as one that never had an object.
    pub(in crate::map) fn replace_object(
        &mut self,
        &Replacement { partition: id, attempt, ref kept, ref holders }: &Replacement,
        applied: &mut Applied,
    ) -> Result<(), Refusal> {
        let entry = self.partitions.get_mut(&id).ok_or_else(just_deleted)?;
        let holders = if entry.is_released() { holders } else { &entry.partition.replicas }.clone();
        let stands = entry.object.is_some_and(|it| it.attempt == attempt)
            && (!entry.is_released() || self.roster.is_group(&holders))
            && kept
                .iter()
                .all(|(cut, _)| entry.partition.ending == Some(cut.from) && holders.contains(&cut.source));
        if !stands {
            return Err(stake_has_changed(id));
        }
        self.archive.forget(entry);
        if entry.is_released() {
            self.roster.place(id, &holders);
            (entry.copies, entry.partition.replicas) = (holders.len() as u8, holders);
        }
        (entry.object, entry.is_archived) = (None, false);
        self.archive.on_sealed(entry);
        self.keep_bad_object(id, attempt);
        match kept {
            Some((cut, Some(checksum))) => self.keep_draft(cut, *checksum, applied),
            Some((cut, None)) => self.keep_start(cut, applied),
            None => self.give_up_history(id, &[], applied),
        }
    }

    /// Whether a page names an object for the partition, which an operator has since given up.
    pub fn has_given_up_object(&self, id: PartitionId) -> bool {
        self.given_up_objects.contains(&id)
    }

    /// What a page has of a partition, as it is now.
    pub(in crate::map) fn amended(&self, mut paged: Paged) -> Paged {
        if self.has_given_up_object(paged.partition.id) {
            (paged.partition.ending, paged.object) = (Some(Ending::empty_at(paged.partition.start)), None);
        }
        paged
    }
}
