//! The bytes of a frame: its records as columns of numbers, beside two sections of text.
//!
//! ```text
//! count of records | count of keys | section: keys | section: shapes, texts, headers and plain values | columns
//! ```
//!
//! docs/internals/object-format.md has the order of the columns.

mod bits;
mod numbers;
mod read;
#[cfg(test)]
mod tests;
mod write;

use tidelog_protocol::{Numbering, Record};

pub use self::read::Columns;
pub use self::write::{Form, Writer};

// A record's flags, which say what it has.
const HAS_KEY_SEQ: u64 = 1;
const HAS_CREATED_AT: u64 = 1 << 1;
const HAS_SLOT_OFFSET: u64 = 1 << 2;
const HAS_HEADERS: u64 = 1 << 3;
const HAS_TRANSACTION: u64 = 1 << 4;
const IS_KEPT: u64 = 1 << 5;
const JUMPS: u64 = 1 << 6;
const NULL_KEY: u64 = 1 << 7;
const NULL_VALUE: u64 = 1 << 8;
const EXPLICIT_HASH: u64 = 1 << 9;
const MAY_BE_STORED: u64 = 1 << 10;
const FILLER: u64 = 1 << 11;

/// In the column of shapes, a value that has none. Any other number is its shape's place, plus one.
const PLAIN: u64 = 0;
/// In the column of a field's lengths, the same bytes as the last row has. Any other number is the length, plus one.
const AS_BEFORE: u64 = 0;

#[inline]
fn flags_of(record: &Record<'_>) -> u64 {
    // Every field is named, so that none can be added and be lost here.
    let Record {
        hash: _,
        key: _,
        value: _,
        key_seq,
        jumps,
        numbering: Numbering { is_kept, .. },
        explicit_hash,
        filler,
        may_be_stored,
        null_key,
        null_value,
        created_at,
        headers,
        slot_offset,
        transaction,
    } = *record;
    let flag = |bit, is_set| if is_set { bit } else { 0 };
    flag(HAS_KEY_SEQ, key_seq.is_some())
        | flag(HAS_CREATED_AT, created_at.is_some())
        | flag(HAS_SLOT_OFFSET, slot_offset.is_some())
        | flag(HAS_HEADERS, !headers.is_empty())
        | flag(HAS_TRANSACTION, transaction.is_some())
        | flag(IS_KEPT, is_kept)
        | flag(JUMPS, jumps)
        | flag(NULL_KEY, null_key)
        | flag(NULL_VALUE, null_value)
        | flag(EXPLICIT_HASH, explicit_hash)
        | flag(MAY_BE_STORED, may_be_stored)
        | flag(FILLER, filler)
}

/// The numbers that every record has. A field of a value may be stored as its distance from any of the first four.
#[derive(Debug, Default)]
struct Common {
    offsets: Vec<u64>,
    saved_at: Vec<u64>,
    key_seqs: Vec<u64>,
    created_at: Vec<u64>,
    slot_offsets: Vec<u64>,
    flags: Vec<u64>,
    shapes: Vec<u64>,
    /// Its key's place among the frame's keys.
    keys: Vec<u32>,
}

/// The records of a frame that have one shape.
#[derive(Debug, Default)]
struct Group {
    members: Vec<u32>,
    parts: numbers::Parts,
    references: [Vec<u64>; numbers::MOST_REFERENCES],
}

impl Group {
    fn gather(&mut self, common: &Common, shape: u64) {
        self.members.clear();
        self.members
            .extend((0..).zip(&common.shapes).filter(|(_, it)| **it == shape).map(|(place, _)| place));
        self.parts.part(self.members.iter().map(|it| common.keys[*it as usize]));
        let all = [&common.offsets, &common.saved_at, &common.key_seqs, &common.created_at];
        for (own, all) in self.references.iter_mut().zip(all) {
            own.clear();
            own.extend(self.members.iter().map(|it| all[*it as usize]));
        }
    }

    fn references(&self) -> [&[u64]; numbers::MOST_REFERENCES] {
        self.references.each_ref().map(Vec::as_slice)
    }
}
