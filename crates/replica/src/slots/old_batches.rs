//! Working out the contents of batches that a row from before version 3 knows only by their numbers.
//!
//! A producer that raises its epoch sends its unanswered batches again under other numbers, so nothing else tells them.

use std::collections::BTreeMap;

use tidelog_block::Block;
use tidelog_protocol::Slots;
use tidelog_protocol::wire::Caution;
use tidelog_storage::Log;

use super::checks::Contents;
use super::row::Row;
use super::{SlotRows, SlotTable};

/// A batch that was never answered is among a log's last.
const MAX_BYTES_READ: usize = 16 << 20;

/// Tells the rows of the `table` that `log` has built up to `last_index`. It blocks.
pub(crate) fn recall(table: &mut SlotTable, slots: Slots, log: (&Log, u64)) {
    table.amend_rows_without_checks(teacher(slots, log));
}

/// The same for copies of its rows. Each replica's own table stays as its log has built it.
pub(crate) fn recall_for_a_child(rows: &mut SlotRows, slots: Slots, log: (&Log, u64)) {
    let mut teach = teacher(slots, log);
    for packed in &mut rows.rows {
        let mut row = packed.unpack();
        if row.lacks_checks() {
            teach(&mut row);
            *packed = row.pack();
        }
    }
}

/// It reads the log when it is first called.
fn teacher(slots: Slots, (log, last_index): (&Log, u64)) -> impl FnMut(&mut Row) {
    let mut records = None;
    move |row| {
        let (records, slot) =
            (records.get_or_insert_with(|| last_records(slots, log, last_index)), row.key().0.into());
        row.learn_contents(|offsets| {
            let batch: Option<Vec<_>> =
                offsets.map(|offset| Some(&records.get(&(slot, offset))?[..])).collect();
            Some(Contents::of(&batch?.concat(), Caution::default()))
        });
    }
}

/// Each is encoded, and comes with its slot and its offset there.
fn last_records(slots: Slots, log: &Log, last_index: u64) -> BTreeMap<(u32, u64), Vec<u8>> {
    let (mut records, mut bytes) = (BTreeMap::new(), 0);
    for entry in (1..=last_index).rev().map_while(|index| log.entries(index, index + 1, 0).ok()?.pop()) {
        let Ok(block) = Block::parse(entry.block) else { continue };
        for record in block.records().into_iter().flatten().map(|it| it.record) {
            let mut encoded = Vec::new();
            record.encode_into(&mut encoded);
            bytes += encoded.len();
            records.extend(record.slot_offset.map(|offset| ((slots.of_hash(record.hash), offset), encoded)));
        }
        if bytes > MAX_BYTES_READ {
            break;
        }
    }
    records
}
