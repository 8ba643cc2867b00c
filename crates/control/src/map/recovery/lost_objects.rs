//! Giving up a released partition whose object is gone. It keeps its place in the lineage, with no records and no object,
//! like one that a restore has lost. No sweep deletes what is left of the object until retention passes the partition.

use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Ending, Partition, PartitionId, marks};

use crate::Applied;
use crate::map::apply::just_deleted;
use crate::map::{Map, Paged};

impl Map {
    pub(in crate::map) fn give_up_object(
        &mut self,
        &Partition { id, stream, range, start, .. }: &Partition,
        applied: &mut Applied,
    ) -> Result<(), Refusal> {
        if let Some(entry) = self.partitions.get_mut(&id).filter(|it| it.is_released()) {
            entry.object = None;
            self.shorten(id, Ending::empty_at(start), applied)?;
            // A page that is being written may have it as it was.
            self.archive.paging.take_if(|paging| paging.stream == stream);
        } else if self.page_of(id).is_some() {
            let earlier = std::mem::take(&mut self.additions.given_up_objects);
            let unexpired = earlier.into_iter().filter(|it| self.page_of(*it).is_some());
            self.additions.given_up_objects = unexpired.chain([id]).collect();
            self.note_kept_ending(id, stream, Ending::empty_at(start));
            applied.touched.push(id);
        } else {
            return Err(just_deleted());
        }
        marks::reached("a released partition was given up");
        self.note_gap_in(stream, range);
        Ok(())
    }

    /// Whether a page names an object for the partition, which an operator has since given up.
    pub fn has_given_up_object(&self, id: PartitionId) -> bool {
        self.additions.given_up_objects.contains(&id)
    }

    /// What a page has of a partition, as it is now.
    pub(in crate::map) fn amended(&self, mut paged: Paged) -> Paged {
        if self.has_given_up_object(paged.partition.id) {
            (paged.partition.ending, paged.object) = (Some(Ending::empty_at(paged.partition.start)), None);
        }
        paged
    }
}
