//! The tables that a partition leaves in its file, and how an heir takes them in after a forced seal or a restore.
//!
//! ```text
//! the rows of the key table
//! if it has keys, and has noted a gap: 21 bytes of 0xff | 0xfe | the hashes of the gap
//! in a topic: 22 bytes of 0xff | the table of slots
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
/// Nor like this.
const NOTED_GAP_FOLLOWS: [u8; 22] = {
    let mut mark = SLOTS_FOLLOW;
    mark[21] = 0xfe;
    mark
};

/// The tables in one ancestor's file.
#[derive(Clone)]
pub struct Tables {
    /// That ancestor's hashes.
    pub range: HashRange,
    /// Those for which the tables may count records of a partition that has been given up.
    pub overcounted: RangeMap<bool>,
    /// A log that is lost may have forgotten the keys that were silent since the first of these times. It began after the second.
    pub lost_sweeps: (Timestamp, Timestamp),
    /// Those for which a later ancestor has been passed over, so that its slots may have gone further than these say.
    pub may_end_later: RangeMap<bool>,
    /// As they are in the file.
    pub bytes: Bytes,
}

impl Tables {
    /// Tables of which nothing is in doubt.
    pub fn new(range: HashRange, bytes: Bytes) -> Self {
        let (overcounted, lost_sweeps, may_end_later) = Default::default();
        Self { range, overcounted, lost_sweeps, may_end_later, bytes }
    }

    /// With no keys.
    pub(crate) fn of_slots(range: HashRange, slots: &SlotRows) -> Self {
        Self::new(range, SLOTS_FOLLOW.into_iter().chain(codec::encode(slots)).collect())
    }

    /// The same, where sealed partitions of these hashes were given up before the ancestor ended. If it has noted that itself,
    /// its rows count only its own records.
    #[must_use]
    pub fn after_gaps(self, mut overcounted: RangeMap<bool>) -> Self {
        if overcounted.ranges().next().is_some() {
            self.after_keys().0.ranges().for_each(|run| overcounted.set(run, false));
        }
        Self { overcounted, ..self }
    }

    /// Its table of slots, if it has one.
    pub(crate) fn slot_rows(&self) -> Option<SlotRows> {
        codec::decode(self.after_keys().1.strip_prefix(&SLOTS_FOLLOW)?).ok()
    }

    /// The hashes in which it has noted a gap, and all that follows those.
    fn after_keys(&self) -> (RangeMap<bool>, &[u8]) {
        let rest = &self.bytes[self.key_bytes()..];
        match rest.strip_prefix(&NOTED_GAP_FOLLOWS) {
            Some(mut rest) => (codec::take(&mut rest).unwrap_or_default(), rest),
            None => (RangeMap::default(), rest),
        }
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
    Tables::new(HashRange::ALL, bytes).slot_rows()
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
        let is_a_mark = tables.starts_with(&SLOTS_FOLLOW) || tables.starts_with(&NOTED_GAP_FOLLOWS);
        let row = Row::parse(tables).filter(|_| !is_a_mark)?;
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
        let noted = Some(self.hashes_past_a_gap.clone()).filter(|it| it.ranges().next().is_some());
        move || {
            let mut rest = Vec::new();
            if let Some(hashes) = noted.filter(|_| !keys.is_empty()) {
                rest.extend(NOTED_GAP_FOLLOWS.into_iter().chain(codec::encode(&hashes)));
            }
            rest.extend(slots.iter().flat_map(|it| SLOTS_FOLLOW.into_iter().chain(codec::encode(it))));
            if rest.is_empty() {
                return keys.into_encoded();
            }
            // The keys may be much of the node's memory, so they are not copied.
            let mut bytes = Vec::from(keys.into_encoded());
            bytes.reserve_exact(rest.len());
            bytes.extend(rest);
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
                    table.forget_ends(|slot| *tables.may_end_later.get(slots.range(slot).first()));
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
        Some(Command::Adopt { rows: crate::keys::piece_of(&rows).into(), slot_rows, is_last: self.is_done })
    }
}
