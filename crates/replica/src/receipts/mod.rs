//! Where the latest records that came with a receipt are, so that a second attempt at one is not stored again.
//!
//! A gateway gives a record the same receipt at every attempt, through any producer at any node. Only a leader consults
//! the table, and what it decides is in the log. So replicas need not agree on it, and each forgets by its own memory and
//! its own monotonic clock. A child is given all of its parents' rows. Those of its sibling's keys do no harm. A merge's child
//! keeps the latest of each parent's. A row that has to make way before its time leaves a trace in [`calls`].
//!
//! ```text
//! receipt: 8 bytes | check: 8 bytes | partition, offset: varints
//! ```
//!
//! No partition has the id 0. A row with that id is a note, whose check says what kind.

mod calls;
mod unreceipted;

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use hashbrown::HashTable;
use tidelog_protocol::codec::{self, put_varint, take_varint};
use tidelog_protocol::{HashFunction, Instant, KeyedHasher, Offset, PartitionId, Record};

pub(crate) use calls::{Call, Calls};
pub(crate) use unreceipted::Unreceipted;

/// Half a minute of what Kinesis lets a shard take.
const MAX_ROWS: usize = 32 << 10;
/// A row is kept for once to twice this, if there is room. An SDK has long given up by then.
const LIFE: Duration = Duration::from_mins(15);
/// With its place in the index, and the slack of both.
const ROW_MEMORY_BYTES: usize = 80;
const NOTE: PartitionId = PartitionId(0);
/// A note that a retry has stored some of its receipt's call.
const STORED_BY_A_RETRY: u64 = 0;
/// A note that is followed by a table's [`Calls`].
const CALLS_FOLLOW: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Row {
    pub receipt: u64,
    /// Of the record's key and value, so that two receipts which happen to be equal drop nothing.
    pub check: u64,
    pub partition: PartitionId,
    pub offset: Offset,
}

impl Row {
    /// About how long one is when written.
    pub const BYTES: usize = 24;

    pub fn stored_by_a_retry(receipt: u64) -> Self {
        Self { receipt, check: STORED_BY_A_RETRY, partition: NOTE, offset: 0 }
    }

    pub fn check_of(record: &Record<'_>) -> u64 {
        let hash = |bytes| HashFunction::default().hash(bytes).0;
        hash(record.key).rotate_left(1) ^ hash(record.value)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.receipt.to_le_bytes());
        out.extend_from_slice(&self.check.to_le_bytes());
        put_varint(self.partition.0, out);
        put_varint(self.offset, out);
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (receipt, rest) = bytes.split_first_chunk()?;
        let (check, rest) = rest.split_first_chunk()?;
        let (receipt, check) = (u64::from_le_bytes(*receipt), u64::from_le_bytes(*check));
        *bytes = rest;
        let partition = PartitionId(take_varint(bytes).ok()?);
        Some(Self { receipt, check, partition, offset: take_varint(bytes).ok()? })
    }
}

/// Rows have *serials*, which count all that it has taken in.
#[derive(Debug, Default)]
pub(crate) struct ReceiptTable {
    pub calls: Calls,
    rows: VecDeque<Row>,
    first_serial: u64,
    /// The low bits of the serial of each receipt's latest row.
    index: HashTable<u32>,
    hasher: KeyedHasher,
    /// When the rows below this serial will be forgotten.
    expiry: Option<(Instant, u64)>,
    /// Until a child opens: the parent that it heard from first, and any other's rows. They come oldest first, so in one
    /// table the old rows of one parent would push out the new rows of the other.
    first_parent: Option<PartitionId>,
    other_parent: Option<Box<Self>>,
}

impl ReceiptTable {
    pub fn get(&self, receipt: u64) -> Option<Row> {
        let row = |serial: &u32| row_at(&self.rows, self.first_serial, *serial);
        self.index.find(self.hasher.hash_one(receipt), |it| row(it).receipt == receipt).map(row)
    }

    /// Takes in written rows, from an entry.
    pub fn add(&mut self, mut encoded: &[u8]) {
        while let Some(row) = Row::take(&mut encoded) {
            match (row.partition, row.check) {
                (NOTE, STORED_BY_A_RETRY) => self.calls.on_stored_by_a_retry(Call::of(row.receipt)),
                (NOTE, _) => self.calls.take_in(codec::take(&mut encoded).expect(crate::state::UNREADABLE)),
                _ if self.get(row.receipt) == Some(row) => {}
                _ => {
                    self.push_out_all_but(MAX_ROWS - 1);
                    self.push(row);
                }
            }
        }
    }

    /// The same from a parent, or from a snapshot.
    pub fn inherit(&mut self, parent: PartitionId, encoded: &[u8]) {
        if encoded.is_empty() || *self.first_parent.get_or_insert(parent) == parent {
            self.add(encoded);
        } else {
            self.other_parent.get_or_insert_default().inherit(parent, encoded);
        }
    }

    /// The child has all that its parents will give.
    pub fn open(&mut self) {
        if self.other_parent.is_some() {
            let encoded = std::mem::take(self).all_encoded();
            self.add(&encoded);
        }
    }

    /// Writes all its rows, oldest first. Two parents' rows go by turns, counted from their latest.
    pub fn all_encoded(&self) -> Vec<u8> {
        let tables = std::iter::successors(Some(self), |it| it.other_parent.as_deref());
        let mut out = Vec::new();
        for age in (0..tables.clone().map(|it| it.rows.len()).max().unwrap_or(0)).rev() {
            let rows = tables.clone().filter_map(|it| it.rows.iter().nth_back(age));
            rows.for_each(|row| row.write(&mut out));
        }
        tables.for_each(|it| it.write_calls(usize::MAX, &mut out));
        out
    }

    /// Writes what it knows of calls beside its rows, with filters of about so many bytes at most.
    pub fn write_calls(&self, filter_bytes: usize, out: &mut Vec<u8>) {
        if !self.calls.is_empty() {
            Row { receipt: 0, check: CALLS_FOLLOW, partition: NOTE, offset: 0 }.write(out);
            out.extend(codec::encode(&self.calls.within(filter_bytes)));
        }
    }

    fn push(&mut self, new: Row) {
        let serial = self.serials().end as u32;
        self.rows.push_back(new);
        let receipt = |serial: &u32| row_at(&self.rows, self.first_serial, *serial).receipt;
        let hash = |serial: &u32| self.hasher.hash_one(receipt(serial));
        self.index.entry(hash(&serial), |it| receipt(it) == new.receipt, hash).insert(serial);
    }

    fn push_out_all_but(&mut self, rows: usize) {
        for row in self.rows.iter().take(self.rows.len().saturating_sub(rows)) {
            self.calls.on_row_pushed_out(Call::of(row.receipt));
        }
        self.keep_at_most(rows);
    }

    fn keep_at_most(&mut self, rows: usize) {
        while self.rows.len() > rows
            && let Some(row) = self.rows.pop_front()
        {
            let is_its = |serial: &u32| *serial == self.first_serial as u32;
            _ = self.index.find_entry(self.hasher.hash_one(row.receipt), is_its).map(|it| it.remove());
            self.first_serial += 1;
        }
    }

    /// Forgets the rows that are old, and the oldest that do not fit in so many bytes.
    pub fn forget(&mut self, now: Instant, room_bytes: usize) {
        if let Some((_, below)) = self.expiry.take_if(|(at, _)| *at <= now) {
            self.keep_at_most((self.serials().end - below) as usize);
        }
        self.calls.forget(now, room_bytes);
        // The first row that goes makes a filter, which needs room too.
        for _ in 0..2 {
            self.push_out_all_but(room_bytes.saturating_sub(self.calls.memory_bytes()) / ROW_MEMORY_BYTES);
        }
        self.other_parent.iter_mut().for_each(|other| other.forget(now, room_bytes));
        if self.rows.capacity() > 2 * self.rows.len() + usize::from(!self.rows.is_empty()) * 8 {
            self.rows.shrink_to_fit();
            let receipt = |serial: &u32| row_at(&self.rows, self.first_serial, *serial).receipt;
            self.index.shrink_to_fit(|serial| self.hasher.hash_one(receipt(serial)));
        }
        if self.expiry.is_none() && !self.rows.is_empty() {
            self.expiry = Some((now + LIFE, self.serials().end));
        }
    }

    pub fn wake_at(&self) -> Instant {
        self.expiry.map_or(Instant::NEVER, |(at, _)| at).min(self.calls.wake_at())
    }

    pub fn serials(&self) -> Range<u64> {
        self.first_serial..self.first_serial + self.rows.len() as u64
    }

    /// Those of them from `serial` on.
    pub fn serials_from(&self, serial: u64) -> Range<u64> {
        serial.clamp(self.first_serial, self.serials().end)..self.serials().end
    }

    /// Writes the rows that have these of its serials.
    pub fn encoded(&self, serials: Range<u64>) -> Vec<u8> {
        let mut out = Vec::new();
        serials.for_each(|serial| row_at(&self.rows, self.first_serial, serial as u32).write(&mut out));
        out
    }

    /// The most that it can hold.
    pub fn memory_bytes(&self) -> usize {
        self.rows.len() * ROW_MEMORY_BYTES
            + self.calls.memory_bytes()
            + self.other_parent.as_ref().map_or(0, |other| other.memory_bytes())
    }
}

/// Adds to `found` each of the ascending receipts `wanted` that a log entry's `command` has stored, with its record's offset.
pub fn find_receipts(command: &[u8], wanted: &[u64], found: &mut Vec<(u64, Offset)>) {
    let Some(command) = tidelog_consensus::owners_command(command) else { return };
    use crate::state::Command::{AppendBlock, AppendRecords, AppendWithReceipts};
    let Ok(
        AppendRecords { receipts, .. } | AppendBlock { receipts, .. } | AppendWithReceipts { receipts, .. },
    ) = crate::state::Command::decode(command)
    else {
        return;
    };
    let mut encoded = &receipts[..];
    let rows = std::iter::from_fn(|| Row::take(&mut encoded)).filter(|row| row.partition != NOTE);
    found.extend(
        rows.filter(|row| wanted.binary_search(&row.receipt).is_ok()).map(|it| (it.receipt, it.offset)),
    );
}

fn row_at(rows: &VecDeque<Row>, first_serial: u64, serial: u32) -> Row {
    rows[serial.wrapping_sub(first_serial as u32) as usize]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add(table: &mut ReceiptTable, receipts: Range<u64>) {
        let mut encoded = Vec::new();
        receipts.for_each(|it| {
            Row { receipt: it, check: 0, partition: PartitionId(1), offset: it }.write(&mut encoded)
        });
        table.add(&encoded);
    }

    #[test]
    fn the_oldest_rows_make_way() {
        let mut table = ReceiptTable { first_serial: u64::from(u32::MAX) - 5, ..ReceiptTable::default() };
        add(&mut table, 0..MAX_ROWS as u64 + 1);
        assert_eq!([0, 1].map(|it| table.get(it).map(|row| row.offset)), [None, Some(1)]);
        for rows in [MAX_ROWS, 20_000, 9000, 100, 0] {
            table.forget(Instant(0), rows * ROW_MEMORY_BYTES);
            let held = table.rows.capacity() * size_of::<Row>() + table.index.allocation_size();
            assert!(held + table.calls.memory_bytes() <= table.memory_bytes(), "{held} bytes for {rows}");
            assert!((rows / 2..=rows).contains(&table.index.len()));
            assert!(table.memory_bytes() <= (rows * ROW_MEMORY_BYTES).max(8));
        }
    }

    #[test]
    fn a_row_lives_for_once_to_twice_its_life() {
        let mut table = ReceiptTable::default();
        for receipt in 0..2 {
            add(&mut table, receipt..receipt + 1);
            table.forget(Instant(receipt), usize::MAX);
        }
        table.forget(table.wake_at(), usize::MAX);
        assert_eq!([0, 1].map(|it| table.get(it).is_some()), [false, true]);
        table.forget(table.wake_at(), usize::MAX);
        assert_eq!((table.memory_bytes(), table.wake_at()), (0, Instant::NEVER));
    }

    #[test]
    fn a_receipt_that_has_made_way_leaves_its_call_uncertain() {
        let mut table = ReceiptTable::default();
        add(&mut table, 0..MAX_ROWS as u64 + 1);
        let mut copy = ReceiptTable::default();
        copy.add(&table.all_encoded());
        assert!([table, copy].iter().all(|it| it.calls.may_have_lost_a_row(Call::of(0))));
    }

    #[test]
    #[should_panic(expected = "its retry is stored again")]
    fn known_issue_a_call_whose_receipt_has_expired_is_not_in_doubt() {
        let mut table = ReceiptTable::default();
        add(&mut table, 0..1);
        table.forget(Instant(0), usize::MAX);
        table.forget(table.wake_at(), usize::MAX);
        let is_known = table.get(0).is_some() || table.calls.may_have_lost_a_row(Call::of(0));
        assert!(is_known, "its retry is stored again");
    }

    #[test]
    fn a_row_that_is_inherited_twice_takes_one_place() {
        let mut table = ReceiptTable::default();
        (0..2).for_each(|_| add(&mut table, 0..3));
        assert_eq!(table.serials(), 0..3);
    }
}
