//! A key table that is made from records, for an heir whose ancestors' objects have none that can be read.
//!
//! A partition's table counts its ancestors' records too. So they are read from the newest back, until one has a table.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidelog_protocol::wire::Jump;
use tidelog_protocol::{HashFunction, HashRange, Page, RangeMap, Slots, Timestamp};

use crate::inheritance::{Tables, key_rows};
use crate::keys::{Delivery, KeyTable, Span};
use crate::slots::SlotRows;

/// What the records of some partitions say.
#[derive(Default)]
pub struct Rebuilt {
    /// The latest run of numbers that each key has. Any lower number may be stored too.
    keys: KeyTable,
    /// In a topic, each slot that has records.
    slots: BTreeMap<u32, Offsets>,
}

/// Those of one slot's records.
#[derive(Clone)]
struct Offsets {
    first: u64,
    /// The one that follows the last.
    end: u64,
    /// Without those, a consumer at one would be told that it has missed records.
    jumps: Vec<Jump>,
}

impl Offsets {
    /// Notes that the slot had got to `end` before these.
    fn follow(&mut self, end: u64) {
        if self.first >= Jump::LEAST && self.first.saturating_sub(end) >= Jump::SHORTEST {
            self.jumps.push(Jump { from: end, to: self.first });
        }
    }
}

impl Rebuilt {
    /// Takes in the next records of one partition, as far as they are of these `hashes` and their dates are recent.
    pub fn add(&mut self, page: &Page, hashes: &RangeMap<bool>, is_recent: impl Fn(Timestamp) -> bool) {
        let records =
            page.iter().flatten().filter(|it| is_recent(it.saved_at) && *hashes.get(it.record.hash));
        for record in records.map(|it| it.record).filter(|it| !it.numbering.is_kept) {
            let Some(key_seq) = record.key_seq else { continue };
            let span =
                Span::after(self.keys.get(record.key), Delivery::of(&record, key_seq, Default::default()));
            self.keys.replace(record.key, span, 0);
        }
    }

    /// The same for where a topic's slots ended.
    pub fn add_ends(&mut self, page: &Page, hashes: &RangeMap<bool>, slots: Slots) {
        let records = page.iter().flatten().map(|it| it.record).filter(|it| *hashes.get(it.hash));
        for (slot, first) in records.filter_map(|it| Some((slots.of_hash(it.hash), it.slot_offset?))) {
            self.slots.entry(slot).or_insert(Offsets { first, end: 0, jumps: Vec::new() }).end = first + 1;
        }
    }

    /// Those ends and the jumps since the `older` tables, for an heir with these hashes, if there are any.
    pub fn ends(&self, range: HashRange, older: &[Tables]) -> Option<Tables> {
        let older = Vec::from_iter(older.iter().filter_map(Tables::slot_rows));
        let slots = self.slots.clone().into_iter().map(|(slot, mut it)| {
            // What has expired may have ended with a jump. It is better not to tell a consumer than to make it skip.
            it.follow(older.iter().filter_map(|rows| rows.end_of(slot)).max().unwrap_or(0));
            (slot, it.end, it.jumps)
        });
        (!self.slots.is_empty()).then(|| Tables::of_slots(range, &SlotRows::of_ends(slots)))
    }

    /// Takes in the whole of a partition that is older than all before it.
    pub fn add_older(&mut self, older: &Self) {
        for (slot, older) in &older.slots {
            let it = self.slots.entry(*slot).or_insert_with(|| older.clone());
            it.follow(older.end);
            it.first = older.first;
        }
        for row in older.keys.rows() {
            self.keys.replace(row.key, self.keys.get(row.key).map_or(row.span, |it| joined(row.span, it)), 0);
        }
    }

    /// Its rows, which go on from those of the `older` tables, and outrank them.
    pub fn finish(mut self, older: &[Tables], hash: HashFunction) -> Bytes {
        for Tables { overcounted, bytes, .. } in older {
            for row in key_rows(bytes) {
                if let Some(span) = self.keys.get(row.key) {
                    let span =
                        if *overcounted.get(hash.hash(row.key)) { span } else { joined(row.span, span) };
                    self.keys.replace(row.key, span, row.saved_in_second.saturating_add(1));
                }
            }
        }
        self.keys.into_encoded()
    }
}

fn joined(older: Span, newer: Span) -> Span {
    let follows = older.last.checked_add(1) == Some(newer.first);
    Span { first: if follows { older.first } else { newer.first }, ..newer }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{KeyHash, PageWriter, Record};

    use super::*;
    use crate::keys::Verdict;
    use crate::slots::SlotTable;

    fn of(numbers: &[u64]) -> Rebuilt {
        let (mut page, mut rebuilt) = (PageWriter::new(0, 0), Rebuilt::default());
        for (offset, key_seq) in (0..).zip(numbers) {
            let mut encoded = Vec::new();
            Record { key_seq: Some(*key_seq), ..Record::new(KeyHash(0), b"van", b"") }
                .encode_into(&mut encoded);
            page.push(offset, Timestamp(0), &encoded);
        }
        rebuilt.add(&page.finish(numbers.len() as u64), &RangeMap::filled(true), |_| true);
        rebuilt
    }

    /// What an heir makes of each of the numbers 0 to 9, after partitions with these numbers and a `table` before them.
    fn verdicts(newest_first: &[&[u64]], (first, last): (u64, u64), is_overcounted: bool) -> String {
        let (mut rebuilt, mut table) = (Rebuilt::default(), KeyTable::default());
        newest_first.iter().for_each(|numbers| rebuilt.add_older(&of(numbers)));
        table.replace(b"van", Span::from(first..=last), 1000);
        let (overcounted, bytes) = (RangeMap::filled(is_overcounted), table.encoded().into());
        let older = [Tables { overcounted, ..Tables::new(HashRange::ALL, bytes) }];
        table.inherit(&rebuilt.finish(&older, HashFunction::default()));
        let reading = Record::new(KeyHash(0), b"van", b"");
        let verdict = |key_seq| match Verdict::of(&reading, key_seq, table.get(b"van"), Default::default()) {
            Verdict::Next => '+',
            Verdict::Repeat | Verdict::Copy => '=',
            Verdict::Passed => '?',
            _ => '-',
        };
        (0..10).map(verdict).collect()
    }

    #[test]
    fn a_kept_reading_is_not_its_keys_last() {
        let (mut page, mut rebuilt) = (PageWriter::new(0, 0), of(&[7, 8]));
        let numbering = tidelog_protocol::Numbering::KEPT;
        let record = Record { key_seq: Some(2), numbering, ..Record::new(KeyHash(0), b"van", b"") };
        page.push_saved(&tidelog_protocol::SavedRecord { offset: 0, saved_at: Timestamp(0), record });
        rebuilt.add(&page.finish(1), &RangeMap::filled(true), |_| true);
        assert_eq!(rebuilt.keys.get(b"van").map(|it| it.first..=it.last), Some(7..=8));
    }

    #[test]
    fn only_consecutive_numbers_are_called_saved() {
        assert_eq!(verdicts(&[&[5, 6], &[], &[3, 4]], (1, 2), false), "?======+--");
        assert_eq!(verdicts(&[&[5, 6], &[3, 4]], (1, 2), true), "???====+--");
        assert_eq!(verdicts(&[&[5, 6], &[3]], (1, 2), false), "?????==+--");
        assert_eq!(verdicts(&[&[3, 5, 6]], (1, 2), false), "?????==+--");
    }

    /// Slot 0 has three records from each of the `starts`, which are newest first.
    fn jumps_of(starts: &[u64]) -> Vec<(u64, u64)> {
        let mut rebuilt = Rebuilt::default();
        for &first in starts {
            let slots = [(0, Offsets { first, end: first + 3, jumps: Vec::new() })].into();
            rebuilt.add_older(&Rebuilt { slots, ..Rebuilt::default() });
        }
        let mut table = SlotTable::new(0..1, 0);
        table.inherit(&rebuilt.ends(HashRange::ALL, &[]).unwrap().slot_rows().unwrap());
        table.jumps().into_iter().map(|(_, it)| (it.from, it.to)).collect()
    }

    #[test]
    fn the_jumps_between_records_are_rebuilt_and_so_is_one_that_may_come_before_them() {
        let (a, b) = (1 << 40, 1 << 41);
        assert_eq!(jumps_of(&[b, a + 3, a, 0]), [(3, a), (a + 6, b)]);
        assert_eq!(jumps_of(&[a + 3, a]), [(0, a)]);
        assert_eq!(jumps_of(&[6, 3]), []);
    }

    #[test]
    fn a_key_that_began_again_goes_on_from_its_latest_number() {
        assert_eq!(verdicts(&[&[0, 1], &[8]], (0, 7), false), "==+-------");
    }
}
