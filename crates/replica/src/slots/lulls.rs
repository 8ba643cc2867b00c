//! What [voids](super::voids) are to Kafka's consumers, for native readers, whose places are a partition's own offsets.
//!
//! An entry that leaves its partition in a [`Lull`] has one of its slots keep that. Children inherit it with the slot.

use tidelog_protocol::wire::Lull;
use tidelog_protocol::{Offset, PartitionId, TransactionPart};

use super::placer::Change;
use super::table::{SlotChecks, SlotTable};
use super::voids::Tail;

/// How a partition ends, in native offsets, as a leader has seen it in one term.
#[derive(Default)]
pub(crate) struct PartitionTail(Option<(PartitionId, Tail)>);

impl PartitionTail {
    /// The draft has taken a record or a marker.
    #[inline]
    pub fn on_stored(
        &mut self,
        partition: PartitionId,
        (offset, part): (Offset, Option<TransactionPart>),
        table: &SlotTable,
    ) {
        let (_, tail) = self.0.get_or_insert_with(|| {
            let last = table.lulls().find(|it| it.partition == partition && it.to == offset);
            (partition, Tail::at(last.map_or(offset, |it| it.from)))
        });
        tail.on_stored(offset, part);
    }

    /// Has a finished draft, which ends at `to` and has noted its voids, say whether it leaves a lull.
    pub fn note_lull(&self, to: Offset, checks: &mut SlotChecks, table: &SlotTable) {
        let Some((partition, tail)) = self.0.filter(|(_, tail)| tail.may_count_to() < to) else { return };
        let slots = (table.numbers().start, table.numbers().end - 1);
        let lull = Lull { partition, slots, from: tail.may_count_to(), to };
        let in_a_void =
            |change: &Change| if let Change::Void(slot, ..) = change { Some(*slot) } else { None };
        let keeper = checks.placers.iter().find_map(in_a_void);
        checks.placers.extend(keeper.map(|slot| Change::Lull(slot, lull)));
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use tidelog_protocol::{Outcome, Partitioner, Slots, TransactionId};

    use super::super::Tails;
    use super::super::table::SlotAdvances;
    use super::*;

    proptest! {
        /// Transactions overlap in two slots, through changes of leader and rolls. Those with odd ids abort.
        #[test]
        fn no_lull_covers_a_record_that_counts(draws in vec((0..2u32, 0..8u64, any::<bool>(), 0..12), 0..80)) {
            let slots = Slots::new(2, Partitioner::Murmur2).unwrap();
            let (mut table, mut partition, mut counts) = (SlotTable::new(0..2, 0), 1, Vec::new());
            let (mut tails, mut tail) = <(Tails, PartitionTail)>::default();
            for (offset, (slot, id, is_a_marker, then)) in (0..).zip(draws) {
                let outcome = if id % 2 == 0 { Outcome::Committed } else { Outcome::Aborted };
                let part = (id > 0).then(|| TransactionPart::new(TransactionId(id), is_a_marker.then_some(outcome)));
                counts.push(id == 0 || outcome == Outcome::Committed && !is_a_marker);
                let (slot_offset, mut checks) = (table.slot(slot).next, SlotChecks::default());
                tails.on_stored((slots, slot), (slot_offset, part), &table);
                tail.on_stored(PartitionId(partition), (offset, part), &table);
                let advances = SlotAdvances { ends: vec![(slot, slot_offset + 1)], batches: Vec::new() };
                tails.note_voids(&advances, &mut checks, &table);
                tail.note_lull(offset + 1, &mut checks, &table);
                table.apply(advances, checks);
                if then == 0 {
                    let rows = std::mem::replace(&mut table, SlotTable::new(0..2, 0)).rows_for(0..2, 0..0);
                    table.inherit(&rows);
                    partition += 1;
                }
                if then <= 1 {
                    (tails, tail) = Default::default();
                }
                prop_assert!(table.lulls().flat_map(|it| it.from..it.to).all(|at| !counts[at as usize]));
                prop_assert!(id == 0 || !is_a_marker || table.lulls().any(|it| it.to == offset + 1));
            }
        }
    }
}
