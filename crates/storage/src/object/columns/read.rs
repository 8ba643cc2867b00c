//! Reading a frame's bytes, which may be anything at all.

use std::borrow::Cow;

use tidelog_protocol::codec::{self, Malformed, take_field, take_varint};
use tidelog_protocol::{HashRange, Headers, KeyHash, Numbering, Record, SavedRecord, Timestamp, compression};
use tidelog_shapes::{Cell, Cells, Shape, Table};

use super::numbers::Parts;
use super::*;
use crate::object::frame::Base;

/// A record's hash, its flags and two lengths.
const LEAST_RECORD_BYTES: usize = 11;
/// No text is longer than its records, but for their shapes. Each of those is much shorter than all its values.
const TEXT_FACTOR: usize = 2;

/// A frame whose numbers have been decoded.
pub struct Columns<'a> {
    base: &'a Base,
    keys: Cow<'a, [u8]>,
    text: Cow<'a, [u8]>,
    /// Where in the text the records' own parts begin.
    records_at: usize,
    /// Twice each key's length, plus one if its hash is stored.
    key_lengths: Vec<u64>,
    common: Common,
    shapes: Table,
    /// For each shape, where its columns begin in `cells`, and how long they are.
    groups: Vec<(usize, usize)>,
    /// As a row has them. For bytes, the high half is their place in the text and the low half their length.
    cells: Vec<u64>,
}

/// The cells of one record.
pub struct RecordCells<'a> {
    rest: &'a [u64],
    stride: usize,
    text: &'a [u8],
}

impl<'a> Columns<'a> {
    /// The frame's records must take `plain_bytes` or less, which bounds all that is done here.
    pub fn parse(base: &'a Base, mut bytes: &'a [u8], plain_bytes: usize) -> Result<Self, Malformed> {
        let mut take_count = |most| {
            take_varint(&mut bytes)?.try_into().ok().filter(|it| (1..=most).contains(it)).ok_or(Malformed)
        };
        let count: usize = take_count(plain_bytes / LEAST_RECORD_BYTES)?;
        let key_count = take_count(count)?;
        let (keys, text) =
            (take_section(&mut bytes, plain_bytes)?, take_section(&mut bytes, TEXT_FACTOR * plain_bytes)?);
        let mut rest = &text[..];
        let shapes = Table::take(&mut rest).or(Err(Malformed))?;
        let (records_at, (common, groups, cells)) = (text.len() - rest.len(), Default::default());
        let key_lengths = vec![0; key_count];
        let mut this = Self { base, keys, text, records_at, key_lengths, common, shapes, groups, cells };
        let errors = &mut Vec::new();
        this.take_keys(&mut bytes, count)?;
        this.take_common(&mut bytes, errors)?;
        this.take_groups(&mut bytes, errors, plain_bytes)?;
        if bytes.is_empty() { Ok(this) } else { Err(Malformed) }
    }

    fn take_keys(&mut self, bytes: &mut &[u8], count: usize) -> Result<(), Malformed> {
        let (keys, counts) = (&mut self.common.keys, &mut self.key_lengths);
        bits::take(bytes, counts)?;
        keys.reserve(count);
        for (key, its) in (0..).zip(counts) {
            let its =
                Some(*its).filter(|it| (1..=(count - keys.len()) as u64).contains(it)).ok_or(Malformed)?;
            keys.resize(keys.len() + its as usize, key);
        }
        if keys.len() == count { bits::take(bytes, &mut self.key_lengths) } else { Err(Malformed) }
    }

    fn take_common(&mut self, bytes: &mut &[u8], errors: &mut Vec<u64>) -> Result<(), Malformed> {
        let Common { offsets, saved_at, key_seqs, created_at, slot_offsets, flags, shapes, keys } =
            &mut self.common;
        let mut parts = Parts::default();
        parts.part(keys.iter().copied());
        parts.take(bytes, &[], errors, flags)?;
        parts.take(bytes, &[], errors, shapes)?;
        parts.take(bytes, &[], errors, offsets)?;
        let usual_times = Vec::from_iter(offsets.iter().map(|it| self.base.usual_time(*it)));
        parts.take(bytes, &[&usual_times], errors, saved_at)?;
        parts.take(bytes, &[offsets], errors, key_seqs)?;
        parts.take(bytes, &[saved_at], errors, created_at)?;
        parts.take(bytes, &[offsets], errors, slot_offsets)
    }

    fn take_groups(
        &mut self,
        bytes: &mut &[u8],
        errors: &mut Vec<u64>,
        most_cells: usize,
    ) -> Result<(), Malformed> {
        let mut group = Group::default();
        for (number, shape) in (1..).zip(self.shapes.iter()) {
            group.gather(&self.common, number);
            let cells = shape.cells().count() * group.members.len();
            if group.members.is_empty() || self.cells.len() + cells > most_cells {
                return Err(Malformed);
            }
            self.groups.push((self.cells.len(), group.members.len()));
            self.cells.reserve(cells);
            for cell in shape.cells() {
                let start = self.cells.len();
                group.parts.take(bytes, &group.references(), errors, &mut self.cells)?;
                let (column, mut last) = (&mut self.cells[start..], 0);
                match cell {
                    Cell::Number | Cell::Fixed(_) => {}
                    Cell::Signed => column.iter_mut().for_each(|it| *it = bits::zigzag(*it)),
                    Cell::Bytes => {
                        for number in column {
                            if *number != AS_BEFORE {
                                let left = (self.text.len() - self.records_at) as u64;
                                let length = Some(*number - 1).filter(|it| *it <= left).ok_or(Malformed)?;
                                last = (self.records_at as u64) << 32 | length;
                                self.records_at += length as usize;
                            }
                            *number = last;
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Visits the records of `range`, in the order of their hashes. One that comes with a shape and cells has an empty value.
    #[inline]
    pub fn walk(
        &self,
        range: HashRange,
        mut visit: impl FnMut(SavedRecord<'_>, Option<(&Shape, RecordCells<'_>)>) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let Common { offsets, saved_at, key_seqs, created_at, slot_offsets, flags, shapes, keys: key_places } =
            &self.common;
        let (mut keys, mut text, mut groups) =
            (&self.keys[..], &self.text[self.records_at..], self.groups.clone());
        let (mut hash, mut key, mut key_place) = (KeyHash(0), &[][..], None);
        for at in 0..flags.len() {
            if key_place.replace(key_places[at]) != Some(key_places[at]) {
                let length = self.key_lengths[key_places[at] as usize];
                let odd_hash = keys.split_off(..(length as usize & 1) * 8).ok_or(Malformed)?;
                let section = if shapes[at] == PLAIN { &mut text } else { &mut keys };
                let next =
                    section.split_off(..(length >> 1).try_into().or(Err(Malformed))?).ok_or(Malformed)?;
                let odd_hash = odd_hash.try_into().map_or(0, u64::from_le_bytes);
                (hash, key) = (KeyHash(odd_hash ^ self.base.usual_hash(next, (hash, key))), next);
                if hash > range.last() {
                    return Ok(());
                }
            }
            let has = |flag| flags[at] & flag != 0;
            let transaction = has(HAS_TRANSACTION).then(|| codec::take(&mut text)).transpose()?;
            let headers = if has(HAS_HEADERS) { take_field(&mut text)? } else { &[] };
            let (value, row) = match shapes[at] {
                PLAIN => (take_field(&mut text)?, None),
                number => {
                    let place = u16::try_from(number - 1).or(Err(Malformed))?;
                    let (next, stride) = groups.get_mut(usize::from(place)).ok_or(Malformed)?;
                    let rest = self.cells.get(std::mem::replace(next, *next + 1)..).unwrap_or_default();
                    (
                        &[][..],
                        self.shapes.get(place).zip(Some(RecordCells {
                            rest,
                            stride: *stride,
                            text: &self.text,
                        })),
                    )
                }
            };
            if hash < range.first() {
                continue;
            }
            let record = Record {
                key_seq: has(HAS_KEY_SEQ).then(|| key_seqs[at]),
                jumps: has(JUMPS),
                numbering: if has(IS_KEPT) { Numbering::KEPT } else { Numbering::PLAIN },
                explicit_hash: has(EXPLICIT_HASH),
                filler: has(FILLER),
                may_be_stored: has(MAY_BE_STORED),
                null_key: has(NULL_KEY),
                null_value: has(NULL_VALUE),
                created_at: has(HAS_CREATED_AT).then(|| Timestamp(created_at[at])),
                headers: if headers.is_empty() { Headers::NONE } else { Headers::parse(headers)? },
                slot_offset: has(HAS_SLOT_OFFSET).then(|| slot_offsets[at]),
                transaction,
                ..Record::new(hash, key, value)
            };
            visit(SavedRecord { offset: offsets[at], saved_at: Timestamp(saved_at[at]), record }, row)?;
        }
        if keys.is_empty() && text.is_empty() { Ok(()) } else { Err(Malformed) }
    }
}

impl<'a> Cells<'a> for RecordCells<'a> {
    #[inline(always)]
    fn number(&mut self) -> u64 {
        let number = self.rest[0];
        self.rest = self.rest.get(self.stride..).unwrap_or_default();
        number
    }

    #[inline(always)]
    fn fixed(&mut self, _: u8) -> u64 {
        self.number()
    }

    #[inline]
    fn bytes(&mut self) -> &'a [u8] {
        let number = self.number();
        &self.text[(number >> 32) as usize..][..number as u32 as usize]
    }
}

fn take_section<'a>(bytes: &mut &'a [u8], most_bytes: usize) -> Result<Cow<'a, [u8]>, Malformed> {
    let (head, mut plain) = (take_varint(bytes)?, Vec::new());
    let stored = bytes.split_off(..(head >> 1).try_into().or(Err(Malformed))?).ok_or(Malformed)?;
    if head & 1 == 0 {
        return Ok(stored.into());
    }
    compression::decompress(stored, most_bytes, &mut plain).map(|_| plain.into())
}
