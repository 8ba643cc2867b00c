//! Keeps something at each slot's first offset in a file, where the files before it may be deleted.
//!
//! A fetch below a slot's first record is then out of range. That must not befall a consumer whose records were only compacted.

use std::collections::BTreeMap;

use tidelog_control::{Map, Sealed};
use tidelog_protocol::{HashRange, PartitionId, Record, Slots, StreamId};

use crate::judge::Verdict;

/// A topic's sealed partitions that have records. It may get a retention later, so the files that follow those need their starts.
/// The others must be able to become empty, or they would never leave the map for a page.
#[derive(Default)]
pub(crate) struct Occupied(BTreeMap<PartitionId, HashRange>);

impl Occupied {
    pub fn of(stream: StreamId, map: &Map) -> Self {
        let sealed = map.history(stream, None, usize::MAX).into_iter().flat_map(|page| page.sealed);
        let with_records = sealed.filter(|(it, _)| it.ending.is_some_and(|ending| ending.bytes > 0));
        Self(with_records.map(|(it, _)| (it.id, it.range)).collect())
    }

    pub fn has_any_before(&self, file: &Sealed) -> bool {
        self.0.range(..file.id).any(|(_, range)| range.overlaps(file.range))
    }

    pub fn on_emptied(&mut self, members: &[Sealed]) {
        members.iter().for_each(|it| _ = self.0.remove(&it.id));
    }
}

/// Of one file.
pub(crate) struct Starts {
    slots: Slots,
    /// For each slot, whether its next record is one that marks its start.
    are_due: Vec<bool>,
}

impl Starts {
    pub fn new(slots: Slots, are_needed: bool) -> Self {
        Self { slots, are_due: vec![are_needed; slots.count() as usize] }
    }

    /// Takes the file's next record, and the verdict on it.
    pub fn amend(&mut self, record: &Record<'_>, verdict: Verdict) -> Verdict {
        match std::mem::take(&mut self.are_due[self.slots.of_hash(record.hash) as usize]) {
            true if verdict == Verdict::Drop => Verdict::LeavePlaceholder,
            false if record.is_placeholder() => Verdict::Drop,
            _ => verdict,
        }
    }

    pub fn placeholder_for(&self, record: &Record<'_>) -> Record<'static> {
        let placeholder = Record::placeholder(self.slots, self.slots.of_hash(record.hash));
        Record { slot_offset: record.slot_offset, ..placeholder }
    }
}

#[test]
fn a_file_keeps_one_placeholder_at_most_for_each_slot_and_only_where_that_is_needed() {
    use Verdict::{Drop, Keep, LeavePlaceholder};
    let slots = Slots::new(3, tidelog_protocol::Partitioner::Murmur2).unwrap();
    let record = |slot| Record::new(slots.place(slot, b"van"), b"van", b"");
    let placeholder = (Record::placeholder(slots, 2), Keep);
    let file = [
        (record(0), Drop),
        (record(0), Drop),
        (record(1), Keep),
        (record(1), Drop),
        placeholder,
        placeholder,
    ];
    let amended = |are_needed| {
        let mut starts = Starts::new(slots, are_needed);
        file.map(|(record, verdict)| starts.amend(&record, verdict))
    };
    assert_eq!(amended(true), [LeavePlaceholder, Drop, Keep, Drop, Keep, Drop]);
    assert_eq!(amended(false), [Drop, Drop, Keep, Drop, Drop, Drop]);
}
