//! The tables that a partition leaves in its file, and how an heir takes them in after a forced seal or a restore.
//!
//! ```text
//! the rows of the key table | in a topic: 22 bytes of 0xff | the table of slots
//! ```
//!
//! The heir's leader puts them in its own log, a piece at a time, before any record. A new leader begins again. Of two
//! copies of a row the later wins, so that does no harm.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use tidelog_protocol::{HashRange, RangeMap, Timestamp, codec};

use crate::Spec;
use crate::keys::Row;
use crate::slots::{SlotRows, SlotTable};
use crate::state::{Command, State};

/// No row begins like this, since no key is that long.
const SLOTS_FOLLOW: [u8; 22] = [0xff; 22];

/// The tables in one ancestor's file.
#[derive(Clone)]
pub struct Tables {
    /// That ancestor's hashes.
    pub range: HashRange,
    /// Those for which the tables may count records of a partition that has been given up.
    pub overcounted: RangeMap<bool>,
    /// A log that is lost may have forgotten the keys that were silent since the first of these times. It began after the second.
    pub lost_sweeps: (Timestamp, Timestamp),
    /// As they are in the file.
    pub bytes: Bytes,
}

impl Tables {
    /// With no keys.
    pub(crate) fn of_slots(range: HashRange, slots: &SlotRows) -> Self {
        let bytes = SLOTS_FOLLOW.into_iter().chain(codec::encode(slots)).collect();
        Self { range, overcounted: RangeMap::default(), lost_sweeps: Default::default(), bytes }
    }

    /// Its table of slots, if it has one.
    pub(crate) fn slot_rows(&self) -> Option<SlotRows> {
        codec::decode(self.bytes[self.key_bytes()..].strip_prefix(&SLOTS_FOLLOW)?).ok()
    }

    fn key_bytes(&self) -> usize {
        key_rows(&self.bytes).map(|row| row.bytes()).sum()
    }
}

/// The slots in a file's tables that have a record of an open transaction, each with the slot offset of its first.
pub fn first_undecided(bytes: Bytes) -> std::collections::BTreeMap<u32, u64> {
    slot_rows_in(bytes).iter().flat_map(SlotRows::first_undecided).collect()
}

/// The table of slots among a file's tables, if it has one.
pub(crate) fn slot_rows_in(bytes: Bytes) -> Option<SlotRows> {
    let (overcounted, lost_sweeps) = Default::default();
    Tables { range: HashRange::ALL, overcounted, lost_sweeps, bytes }.slot_rows()
}

/// What a leader has yet to put in its log.
pub(crate) struct Inheritance {
    keys: VecDeque<Tables>,
    slots: Vec<SlotRows>,
    may_follow_a_loss: bool,
    is_done: bool,
}

/// The rows of the key table that `tables` begin with.
pub(crate) fn key_rows(mut tables: &[u8]) -> impl Iterator<Item = Row<'_>> {
    std::iter::from_fn(move || {
        let row = Row::parse(tables).filter(|_| !tables.starts_with(&SLOTS_FOLLOW))?;
        tables = &tables[row.bytes()..];
        Some(row)
    })
}

impl State {
    /// Its tables, as an heir reads them.
    pub fn into_inheritance(mut self) -> Bytes {
        let is_topic = !self.slots.ends(0).next.is_empty();
        self.take_keys_with(is_topic.then(|| self.slots.rows_for(0..u32::MAX, 0..self.slots.row_count())))()
    }

    /// The same after an ordinary seal. An heir reads it only if later records are lost, so slots need no rows.
    pub fn take_tables(&mut self) -> Bytes {
        self.take_unencoded_tables()()
    }

    /// The same, for another thread to encode.
    pub fn take_unencoded_tables(&mut self) -> impl FnOnce() -> Bytes + use<> {
        self.take_keys_with(self.slots.is_guarded().then(|| self.slots.rows_for(0..u32::MAX, 0..0)))
    }

    fn take_keys_with(&mut self, slots: Option<SlotRows>) -> impl FnOnce() -> Bytes + use<> {
        let keys = std::mem::take(&mut self.keys);
        move || {
            let keys = keys.into_encoded();
            let Some(slots) = slots else { return keys };
            // The keys may be much of the node's memory, so they are not copied.
            let (mut bytes, slots) = (Vec::from(keys), codec::encode(&slots));
            bytes.reserve_exact(SLOTS_FOLLOW.len() + slots.len());
            bytes.extend(SLOTS_FOLLOW.into_iter().chain(slots));
            bytes.into()
        }
    }
}

impl Inheritance {
    pub fn new(spec: &Spec, tables: Vec<Tables>, piece_bytes: usize) -> Self {
        let (mut keys, mut slots) = (VecDeque::new(), Vec::new());
        let loss = spec.heir.filter(|it| it.may_follow_a_loss).map(|it| it.epoch);
        let may_follow_a_loss = loss.is_some();
        let mut pass_on = |mut table: SlotTable| {
            if let Some(epoch) = loss {
                table.revoke_claims_before(epoch);
            }
            let (count, step) = (table.row_count(), piece_bytes / SlotTable::ROW_BYTES + 1);
            let piece = |first| table.rows_for(spec.slots_within(spec.range), first..count.min(first + step));
            slots.extend((0..=count).step_by(step).map(piece));
        };
        // No ancestor may have a table for some of its slots.
        if may_follow_a_loss && spec.hash.slots().is_some() {
            pass_on(SlotTable::new(spec.slots_within(spec.range), 0));
        }
        for mut tables in tables {
            let (rows, key_bytes) = (tables.slot_rows(), tables.key_bytes());
            if let Some(rows) = rows {
                let mut table = SlotTable::new(spec.slots_within(tables.range), 0);
                table.inherit(&rows);
                if let Some(slots) = spec.hash.slots() {
                    let has_a_gap = |slot| *tables.overcounted.get(slots.range(slot).first());
                    table.note_gap(|slot| has_a_gap(slot) && !rows.has_noted_a_gap(slot));
                }
                pass_on(table);
            }
            tables.bytes.truncate(key_bytes);
            keys.push_back(tables);
        }
        Self { keys, slots, may_follow_a_loss, is_done: false }
    }

    /// Has each key's row say that it precedes a loss, if so.
    pub fn short(self, may_be_short: bool) -> Self {
        Self { may_follow_a_loss: self.may_follow_a_loss || may_be_short, ..self }
    }

    /// The next entry, until the last has been given.
    pub fn next(&mut self, spec: &Spec, piece_bytes: usize) -> Option<Command> {
        if self.is_done {
            return None;
        }
        let (mut rows, mut scanned_bytes) = (Vec::new(), 0);
        while let Some(Tables { bytes: keys, overcounted, lost_sweeps, .. }) =
            self.keys.front_mut().filter(|_| scanned_bytes < piece_bytes)
        {
            let Some(row) = Row::parse(keys) else {
                self.keys.pop_front();
                continue;
            };
            let hash = spec.hash.hash(row.key);
            if spec.range.contains(hash) {
                // If its key expired, its van may have begun again, and not have sent these numbers yet.
                let is_stale = row.may_expire(lost_sweeps.0, lost_sweeps.1);
                let row = if *overcounted.get(hash) || is_stale { row.after_a_gap() } else { row };
                if self.may_follow_a_loss { row.after_a_loss() } else { row }.write(&mut rows);
            }
            let bytes = row.bytes();
            scanned_bytes += bytes;
            keys.advance(bytes);
        }
        let slot_rows = self.slots.pop().unwrap_or_default();
        self.is_done = self.keys.is_empty() && self.slots.is_empty();
        Some(Command::Adopt { rows: rows.into(), slot_rows, is_last: self.is_done })
    }
}
