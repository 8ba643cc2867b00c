//! Deleting the start of a topic's slots, as Kafka's `DeleteRecords` does.
//!
//! Gateways hide the records at once, by [`Stream::slot_start`](tidelog_protocol::Stream::slot_start), and new native readers
//! begin after them. Retention deletes a sealed partition once all of its slots are vacant up to its end.

use std::collections::BTreeMap;

use tidelog_protocol::wire::{Refusal, SlotCut};
use tidelog_protocol::{Checkpoint, HashRange, Offset, Partition, RangeMap, StreamId};

use super::Map;
use super::apply::just_deleted;
use super::pages::PageSummary;

/// For each hash of a topic, a native offset below which it has only deleted records.
pub(super) type Vacancies = BTreeMap<StreamId, RangeMap<Offset>>;

impl Map {
    pub(super) fn delete_records(&mut self, id: StreamId, cuts: &[SlotCut]) -> Result<(), Refusal> {
        let stream = &mut self.streams.get_mut(&id).ok_or_else(just_deleted)?.stream;
        let slots = stream.hash.slots().filter(|slots| cuts.iter().all(|cut| cut.slot < slots.count()));
        let slots = slots.ok_or_else(|| Refusal::Invalid("the stream has no such slot".into()))?;
        let vacant = self.vacancies.entry(id).or_default();
        for cut in cuts {
            if cut.deletes && cut.slot_offset > stream.slot_start(cut.slot).max(stream.first_offset()) {
                stream.settings.added.slot_starts.insert(cut.slot, cut.slot_offset);
            }
            if cut.slot_offset <= stream.slot_start(cut.slot).max(stream.first_offset()) {
                vacant.raise(slots.range(cut.slot), cut.offset);
            }
        }
        Ok(())
    }

    /// Moves the `start` of a new reader of `place`'s hashes past the records that have been deleted on request.
    pub(super) fn pass_deleted_records(&self, place: &Checkpoint, start: &mut RangeMap<Offset>) {
        let vacant = self.vacancies.get(&place.stream);
        vacant.iter().flat_map(|it| it.within(place.range)).for_each(|(run, end)| start.raise(run, *end));
    }

    /// Whether every record of a sealed partition has been deleted on request.
    pub(crate) fn is_vacant(&self, it: &Partition) -> bool {
        it.ending.is_some_and(|ending| self.is_vacant_below(it.stream, it.range, ending.offset))
    }

    /// The same for a page.
    pub(crate) fn is_page_vacant(&self, stream: StreamId, page: &PageSummary) -> bool {
        page.ends.iter().all(|(run, end)| self.is_vacant_below(stream, run, *end))
    }

    pub(super) fn is_vacant_below(&self, stream: StreamId, range: HashRange, end: Offset) -> bool {
        self.vacancies.get(&stream).is_some_and(|vacant| vacant.lowest(range) >= end)
    }

    /// Whether anything but retention may have taken some of a stream's partitions out of the lineage.
    pub fn may_have_dropped_partitions(&self, stream: StreamId) -> bool {
        self.vacancies.contains_key(&stream) || self.clean_below(stream).is_some()
    }
}
