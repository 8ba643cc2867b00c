//! Which records belong to the transactions that were open when a partition ended, by its tables alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use tidelog_protocol::TransactionId;
use tidelog_storage::Author;

use crate::inheritance::slot_rows_in;

/// A slot, some of its offsets, and who wrote the records there.
type Span = (u32, Range<u64>, Author);

/// Each slot that has a ledger in a file's tables, and its transactions that had undecided records at the file's end.
pub fn undecided_transactions(tables: Bytes) -> BTreeMap<u32, BTreeSet<TransactionId>> {
    let slots = slot_rows_in(tables).into_iter().flat_map(|it| it.slots);
    slots
        .filter_map(|(number, slot)| Some((number, slot.ledger?.undecided().map(|(_, id, _)| id).collect())))
        .collect()
}

/// The slot offset of the first record of each of those, by its slot and its id.
pub fn first_undecided_records(tables: Bytes) -> BTreeMap<(u32, TransactionId), u64> {
    let mut firsts = BTreeMap::new();
    for (number, slot) in slot_rows_in(tables).into_iter().flat_map(|it| it.slots) {
        let undecided = slot.ledger.iter().flat_map(|it| it.undecided());
        firsts.extend(undecided.map(|(_, id, first)| ((number, id), first)));
    }
    firsts
}

/// The spans of the slots that have undecided records, unless the file has no table of slots. Of two that overlap, the first is right.
///
/// A transaction's first record and each producer's last few batches are known exactly. The rest of what lies between a transaction's
/// first record and its last is its own if no other producer has written since it began, and otherwise only probably so.
pub fn undecided_spans(tables: Bytes) -> Option<Vec<Span>> {
    let (table, mut spans) = (slot_rows_in(tables)?, Vec::new());
    let mut batches = BTreeMap::from_iter(table.first_undecided().map(|(slot, _)| (slot, Vec::new())));
    for row in &table.rows {
        let (slot, producer, _) = row.key();
        if let Some(batches) = batches.get_mut(&slot.into()) {
            batches
                .extend(row.unpack().recent_offsets().filter(|it| !it.is_empty()).map(|it| (producer, it)));
        }
    }
    for (number, slot) in &table.slots {
        let Some((ledger, batches)) = slot.ledger.as_ref().zip(batches.get(number)) else { continue };
        let mut open = BTreeMap::from_iter(
            ledger.undecided().map(|(producer, id, first)| (producer, (first..first, id))),
        );
        for (producer, offsets) in batches.iter().filter(|(_, it)| ledger.first_undecided() < Some(it.end)) {
            let author =
                open.get_mut(producer).filter(|(all, _)| all.start < offsets.end).map(|(all, id)| {
                    all.end = all.end.max(offsets.end);
                    Author::Transaction(*id)
                });
            spans.push((*number, offsets.clone(), author.unwrap_or(Author::Another)));
        }
        spans.extend(
            open.values().map(|(all, id)| (*number, all.start..all.start + 1, Author::Transaction(*id))),
        );
        for (producer, (mut all, id)) in open {
            // The table of an ordinary seal has no rows, so nothing says where the transaction's records end.
            let has_no_row = all.is_empty();
            if has_no_row {
                all.end = slot.next;
            }
            let has_company = has_no_row
                || ledger.may_have_shed(0)
                || batches.iter().any(|(its, at)| *its != producer && all.start < at.end);
            spans.push((
                *number,
                all,
                if has_company { Author::Probably(id) } else { Author::Transaction(id) },
            ));
        }
    }
    Some(spans)
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::HashRange;
    use tidelog_protocol::wire::kafka_transaction::Producer;

    use super::*;
    use crate::Tables;
    use crate::slots::SlotRows;
    use crate::slots::ledger::Event;
    use crate::slots::row::{Placed, Row};
    use crate::slots::slot::Slot;

    /// Each letter is a batch of one record by that producer. The capitals are `t`'s, in a transaction that is open. Gives a `T` for
    /// each record that is taken for that one's, a `?` for each that probably is, and a dot for the others.
    fn told_apart(batches: &str) -> String {
        told_by(tables_after(batches, true), batches)
    }

    fn told_by(tables: Bytes, batches: &str) -> String {
        assert_eq!(undecided_transactions(tables.clone()), [(0, [TransactionId(1)].into())].into());
        let spans = undecided_spans(tables).unwrap();
        let sign = |at| match spans.iter().find(|it| it.1.contains(&at)).map(|it| it.2) {
            Some(Author::Transaction(_)) => 'T',
            Some(Author::Probably(_)) => '?',
            Some(Author::Another) | None => '.',
        };
        (0..batches.len() as u64).map(sign).collect()
    }

    fn tables_after(batches: &str, has_rows: bool) -> Bytes {
        let (mut slot, mut rows) =
            (Slot { next: batches.len() as u64, ..Slot::default() }, BTreeMap::<u64, (Row, u32)>::new());
        let (ledger, id) = (slot.ledger.get_or_insert_default(), u64::from(b't'));
        ledger.apply(Event::Begin(TransactionId(1), Producer { id, epoch: 0 }));
        ledger.apply(Event::Write(id, batches.find('T').unwrap() as u64));
        for (slot_offset, producer) in (0..).zip(batches.to_lowercase().bytes().map(u64::from)) {
            let (known, first) = rows.remove(&producer).map_or((None, 0), |(row, next)| (Some(row), next));
            let batch = Placed { key: (0, producer), epoch: 0, first, next: first + 1, slot_offset };
            rows.insert(producer, (Row::with(known.as_ref(), batch, None), first + 1));
        }
        rows.retain(|_, _| has_rows);
        let table =
            SlotRows { slots: vec![(0, slot)], rows: rows.into_values().map(|it| it.0.pack()).collect() };
        Tables::of_slots(HashRange::ALL, &table).bytes
    }

    /// The second record is the transaction's in one history, and another producer's in the other.
    #[test]
    fn two_orders_of_the_same_batches_leave_the_same_tables() {
        assert_eq!(tables_after("TTaTTTTTaaaaa", true), tables_after("TaTTTTTTaaaaa", true));
    }

    #[test]
    fn a_table_without_rows_leaves_all_after_a_transactions_first_record_in_doubt() {
        assert_eq!(told_by(tables_after("aTTaT", false), "aTTaT"), ".T???");
    }

    #[test]
    fn a_transactions_batches_are_told_from_its_producers_earlier_ones_and_from_others() {
        assert_eq!(told_apart("ttT"), "..T");
        assert_eq!(told_apart("aaaaaatTTTTTTTT"), ".......TTTTTTTT");
        assert_eq!(told_apart("aTabTTTTTTaTb"), ".T..??TTTT.T.");
    }

    #[test]
    fn a_batch_that_may_be_a_busy_producers_is_only_probably_the_transactions() {
        assert_eq!(told_apart("TaTaaaaa"), "T?T.....");
        assert_eq!(told_apart("aaaaaatTTTTTTTTaaaaaaa"), ".......T??TTTTT.......");
    }
}
