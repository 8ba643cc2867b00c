//! Making a frame's bytes.

use tidelog_block::Sampling;
use tidelog_protocol::codec::{self, put_varint};
use tidelog_protocol::{FastMap, KeyHash, Record, compression, marks};
use tidelog_shapes::{Cell, Cells, Row, Table};

use super::numbers::{Guesses, Parts};
use super::{AS_BEFORE, Common, Group, PLAIN, bits, flags_of};
use crate::object::frame::Base;
use crate::object::rows::{CutRecord, Rows};
use crate::run::Place;

/// A shape with fewer records in a frame is not worth its text and its columns' heads. Its values are stored plain.
const LEAST_ROWS: usize = 8;
/// To choose a column's guesses costs four times as much as to write it, and the next frames are much the same.
const FRAMES_PER_CHOICE: usize = 16;

/// How the values that have shapes are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Columns,
    Plain,
}

/// Writes the frames of one chunk.
pub struct Writer {
    frames: usize,
    /// By the shape's place in the chunk's table, if the column is of one, and by its own place.
    guesses: FastMap<(Option<u16>, usize), Option<Guesses>>,
    /// For the keys, and for the text in each form.
    samplings: [Sampling; 3],
    common: Common,
    group: Group,
    parts: Parts,
    numbers: Vec<u64>,
    errors: Vec<u64>,
    keys: Vec<u8>,
    text: Vec<u8>,
    columns: Vec<u8>,
    printed: Vec<u8>,
}

impl Default for Writer {
    fn default() -> Self {
        let (frames, guesses, common, group, parts, numbers, errors, keys, text, columns, printed) =
            Default::default();
        let samplings = [Sampling::default(); _];
        Self {
            frames,
            guesses,
            samplings,
            common,
            group,
            parts,
            numbers,
            errors,
            keys,
            text,
            columns,
            printed,
        }
    }
}

impl Writer {
    /// Appends the frame of these records of `rows`, and says whether any value is in columns.
    pub fn write(
        &mut self,
        (base, rows): (&Base, &Rows),
        places: &[Place],
        form: Form,
        out: &mut Vec<u8>,
    ) -> bool {
        if form == Form::Columns {
            self.frames += 1;
            if self.frames % FRAMES_PER_CHOICE == 1 {
                self.guesses.clear();
            }
        }
        let records = rows.records(places);
        let shapes = if form == Form::Columns { usual_shapes(&records) } else { Vec::new() };
        [&mut self.keys, &mut self.text, &mut self.columns].into_iter().for_each(Vec::clear);
        let mut table = Table::default();
        shapes.iter().for_each(|it| _ = table.add(rows.shape(*it)));
        table.put(&mut self.text);

        self.gather(places, &records, &shapes);
        let odd_hashes = self.put_keys(base, &records);
        self.put_common(base);
        for (number, shape) in (1..).zip(&shapes) {
            marks::reached("storage: a frame had a shape's columns");
            self.group.gather(&self.common, number);
            self.put_group(*shape, rows, &records);
        }
        self.put_texts(rows, &records, &odd_hashes);

        put_varint(records.len() as u64, out);
        put_varint(odd_hashes.len() as u64, out);
        put_section(&self.keys, &mut self.samplings[0], &mut self.printed, out);
        put_section(&self.text, &mut self.samplings[1 + form as usize], &mut self.printed, out);
        out.extend_from_slice(&self.columns);
        !shapes.is_empty()
    }

    fn gather(&mut self, places: &[Place], records: &[CutRecord<'_>], shapes: &[u16]) {
        let Common { offsets, saved_at, key_seqs, created_at, slot_offsets, flags, shapes: numbers, keys } =
            &mut self.common;
        fn fill<T>(column: &mut Vec<T>, numbers: impl Iterator<Item = T>) {
            column.clear();
            column.extend(numbers);
        }
        // A record that lacks a number gets the last, which costs least.
        let or_last = |of: fn(&Record<'_>) -> Option<u64>| {
            records.iter().scan(0, move |last, it| {
                *last = of(&it.record).unwrap_or(*last);
                Some(*last)
            })
        };
        fill(offsets, places.iter().map(|it| it.offset));
        fill(saved_at, places.iter().map(|it| it.saved_at.0));
        fill(key_seqs, or_last(|it| it.key_seq));
        fill(
            created_at,
            records.iter().zip(places).map(|(it, place)| it.record.created_at.unwrap_or(place.saved_at).0),
        );
        fill(slot_offsets, or_last(|it| it.slot_offset));
        fill(flags, records.iter().map(|it| flags_of(&it.record)));
        let number_of = |it: &CutRecord<'_>| shapes.iter().position(|shape| Some(*shape) == it.shape);
        fill(numbers, records.iter().map(|it| number_of(it).map_or(PLAIN, |place| place as u64 + 1)));
        let same_key =
            records.chunk_by(|a, b| (a.record.hash, a.record.key) == (b.record.hash, b.record.key));
        fill(keys, (0..).zip(same_key).flat_map(|(key, its)| its.iter().map(move |_| key)));
        self.parts.part(keys.iter().copied());
    }

    /// Writes each key's count of records, and its length. Gives each one's hash, XORed with a guess at it.
    fn put_keys(&mut self, base: &Base, records: &[CutRecord<'_>]) -> Vec<u64> {
        let (mut odd_hashes, mut lengths, mut before, mut first) =
            (Vec::new(), Vec::new(), (KeyHash(0), &[][..]), 0);
        self.numbers.clear();
        for its in self.common.keys.chunk_by(u32::eq) {
            let Record { hash, key, .. } = records[first].record;
            let odd_hash = hash.0 ^ base.usual_hash(key, before);
            self.numbers.push(its.len() as u64);
            lengths.push((key.len() as u64) << 1 | u64::from(odd_hash != 0));
            odd_hashes.push(odd_hash);
            (before, first) = ((hash, key), first + its.len());
        }
        bits::put(&mut self.numbers, &mut self.columns);
        bits::put(&mut lengths, &mut self.columns);
        odd_hashes
    }

    fn put_common(&mut self, base: &Base) {
        let Common { offsets, saved_at, key_seqs, created_at, slot_offsets, flags, shapes, .. } =
            &self.common;
        self.numbers.clear();
        self.numbers.extend(offsets.iter().map(|it| base.usual_time(*it)));
        let all: [(&[u64], &[&[u64]]); _] = [
            (flags, &[]),
            (shapes, &[]),
            (offsets, &[]),
            (saved_at, &[&self.numbers]),
            (key_seqs, &[offsets]),
            (created_at, &[saved_at]),
            (slot_offsets, &[offsets]),
        ];
        for (place, column) in all.into_iter().enumerate() {
            self.parts.put(
                column,
                self.guesses.entry((None, place)).or_default(),
                &mut self.errors,
                &mut self.columns,
            );
        }
    }

    fn put_group(&mut self, shape: u16, rows: &Rows, records: &[CutRecord<'_>]) {
        let members = self.group.members.iter();
        let mut cursors = Vec::from_iter(members.map(|it| Row::new(records[*it as usize].record.value)));
        for (place, cell) in rows.shape(shape).cells().enumerate() {
            let (cursors, mut last) = (cursors.iter_mut(), &[][..]);
            self.numbers.clear();
            match cell {
                Cell::Number => self.numbers.extend(cursors.map(Row::number)),
                // A negative number is then one lower, so that -0 differs from 0.
                Cell::Signed => self.numbers.extend(cursors.map(|it| bits::unzigzag(it.number()))),
                Cell::Fixed(bytes) => self.numbers.extend(cursors.map(|it| it.fixed(bytes))),
                Cell::Bytes => self.numbers.extend(cursors.map(Row::bytes).map(|bytes| {
                    if std::mem::replace(&mut last, bytes) == bytes {
                        return AS_BEFORE;
                    }
                    self.text.extend_from_slice(bytes);
                    bytes.len() as u64 + 1
                })),
            }
            let (column, guesses) =
                ((&self.numbers[..], &self.group.references()[..]), self.guesses.entry((Some(shape), place)));
            self.group.parts.put(column, guesses.or_default(), &mut self.errors, &mut self.columns);
        }
    }

    fn put_texts(&mut self, rows: &Rows, records: &[CutRecord<'_>], odd_hashes: &[u64]) {
        let (mut odd_hashes, mut last_key) = (odd_hashes.iter().copied(), None);
        let put_field = |bytes: &[u8], out: &mut Vec<u8>| {
            put_varint(bytes.len() as u64, out);
            out.extend_from_slice(bytes);
        };
        for ((CutRecord { record, shape }, key), number) in
            records.iter().zip(&self.common.keys).zip(&self.common.shapes)
        {
            if last_key.replace(key) != Some(key) {
                self.keys
                    .extend(odd_hashes.next().filter(|it| *it != 0).into_iter().flat_map(u64::to_le_bytes));
                // A plain value may well have its key in it.
                if *number == PLAIN { &mut self.text } else { &mut self.keys }.extend_from_slice(record.key);
            }
            record.transaction.inspect(|part| codec::encode_into(part, &mut self.text));
            if !record.headers.is_empty() {
                put_field(record.headers.encoded(), &mut self.text);
            }
            match shape {
                _ if *number != PLAIN => {}
                None => put_field(record.value, &mut self.text),
                Some(shape) => {
                    self.printed.clear();
                    rows.shape(*shape).print(record.key, record.value, &mut self.printed);
                    put_field(&self.printed, &mut self.text);
                }
            }
        }
    }
}

/// The shapes that enough of these records have.
fn usual_shapes(records: &[CutRecord<'_>]) -> Vec<u16> {
    let mut all = Vec::from_iter(records.iter().filter_map(|it| it.shape));
    all.sort_unstable();
    all.chunk_by(u16::eq).filter(|it| it.len() >= LEAST_ROWS).map(|it| it[0]).collect()
}

/// Twice its length, plus one if it is compressed, and then its bytes.
fn put_section(plain: &[u8], sampling: &mut Sampling, packed: &mut Vec<u8>, out: &mut Vec<u8>) {
    packed.clear();
    let has_shrunk = compression::compress(plain, sampling, packed);
    let stored = if has_shrunk { packed } else { plain };
    put_varint((stored.len() as u64) << 1 | u64::from(has_shrunk), out);
    out.extend_from_slice(stored);
}
