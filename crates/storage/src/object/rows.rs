//! The records of a chunk on their way into frames, with their values cut into rows.

use tidelog_block::Block;
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::{Record, SavedPackedRecord, SavedRecord, marks, prefetch};
use tidelog_shapes::{Cutter, Shape, Table};

use super::summary::Contents;
use crate::run::{Place, Run};

/// Neighbours by hash lie anywhere, so each is asked of memory this many records before it is read.
const PREFETCH_AHEAD: usize = 8;
/// Of values whose rows end up in no column, only one chunk in so many is cut.
const CUT_ONE_IN_IF_FUTILE: u8 = 8;
const NO_SHAPE: u16 = u16::MAX;

pub struct Rows {
    /// Each record follows its shape's place and its plain size, in two bytes and four. If it has a shape, its value is its row.
    run: Run,
    shapes: Table,
    /// Of the records with their plain values, so that whoever checks it checks the cutting too.
    contents: Contents,
    cutter: Cutter,
    /// Values are cut only while this is zero.
    futile_chunks: u8,
    /// How many cells each shape's rows have.
    cells: Vec<usize>,
    row: Vec<u8>,
    encoded: Vec<u8>,
}

/// A record whose value is a row, if it has a shape.
pub struct CutRecord<'a> {
    pub record: Record<'a>,
    pub shape: Option<u16>,
}

impl Default for Rows {
    fn default() -> Self {
        let (run, shapes, contents, cells, row, encoded) = Default::default();
        Self {
            run,
            shapes,
            contents,
            cutter: Cutter::without_trials(),
            futile_chunks: 0,
            cells,
            row,
            encoded,
        }
    }
}

impl Rows {
    pub fn of(run: &Run) -> Result<Self, Malformed> {
        let mut rows = Self::default();
        for place @ &Place { offset, saved_at, .. } in &run.places {
            let record = run.table.decode(Record::take(&mut run.encoded(place))?.0)?;
            record.with_plain(|&record| rows.push(&SavedRecord { offset, saved_at, record }, None));
        }
        Ok(rows)
    }

    /// Forgets the records, and keeps what its cutter has learnt. It is told whether their rows were of any use.
    pub fn clear(&mut self, were_used: bool) {
        (self.run, self.shapes, self.contents, self.cells) = Default::default();
        self.futile_chunks = if were_used { 0 } else { (self.futile_chunks + 1) % CUT_ONE_IN_IF_FUTILE };
    }

    pub fn reserve(&mut self, bytes: usize) {
        self.run.bytes.reserve_exact(bytes);
    }

    pub fn add(&mut self, block: &Block<&[u8]>) -> Result<(), Malformed> {
        let (mut are_sound, mut printed) = (true, Vec::new());
        let push = |SavedPackedRecord { offset, saved_at, record }: SavedPackedRecord<'_>| {
            let (value, mut row) = (record.value, record.value.row());
            printed.clear();
            row.inspect(|(shape, row)| shape.print(record.key, row, &mut printed));
            // A producer may state any size for its row, and columns hold none.
            if row.take_if(|(_, row)| printed.len() != value.len() || row.len() > value.len()).is_some() {
                printed.clear();
                value.print(record.key, &mut printed);
            }
            let record =
                record.with_value(if value.row().is_some() { &printed } else { value.stored_bytes() });
            are_sound &= record.is_within_limits();
            if are_sound {
                self.push(&SavedRecord { offset, saved_at, record }, row);
            }
        };
        block.walk_packed(|_| true, push)?;
        if are_sound { Ok(()) } else { Err(Malformed) }
    }

    /// Adds a record that has its plain value, and may have `come` with a row that prints that.
    #[inline]
    fn push(
        &mut self,
        saved @ SavedRecord { offset, saved_at, record }: &SavedRecord<'_>,
        come: Option<(&Shape, &[u8])>,
    ) {
        self.encoded.clear();
        record.encode_into(&mut self.encoded);
        self.contents.add(saved, &self.encoded);
        // Each producer may have a narrower shape of its own, too rare for columns. So only those that this cutter makes are taken.
        let cut = match come.and_then(|(shape, row)| Some((self.shapes.place_of(shape)?, row))) {
            Some(cut) => {
                marks::reached("storage: an object took a row from its block");
                Some(cut)
            }
            None if self.futile_chunks > 0 => None,
            None => {
                self.row.clear();
                let place = self
                    .cutter
                    .cut(record.key, record.value, &mut self.row)
                    .and_then(|it| self.shapes.add(it));
                self.cells.extend(self.shapes.iter().skip(self.cells.len()).map(|it| it.cells().count()));
                place.map(|place| (place, &self.row[..]))
            }
        };
        // A reader allows a frame one cell for each of its plain bytes.
        let cut = cut.filter(|(place, _)| self.cells[usize::from(*place)] <= record.value.len());
        let (bytes, start) = (&mut self.run.bytes, self.run.places.last().map_or(0, |it| it.end));
        bytes.extend(cut.map_or(NO_SHAPE, |(place, _)| place).to_le_bytes());
        bytes.extend((self.encoded.len() as u32).to_le_bytes());
        match cut {
            Some((_, row)) => Record { value: row, ..*record }.encode_into(bytes),
            None => bytes.extend_from_slice(&self.encoded),
        }
        self.run.places.push(Place {
            hash: record.hash,
            offset: *offset,
            saved_at: *saved_at,
            start,
            end: bytes.len() as u32,
        });
    }

    pub fn sort_by_hash(&mut self) {
        self.run.sort_by_hash();
    }

    pub fn contents(&self) -> Contents {
        self.contents
    }

    pub fn places(&self) -> &[Place] {
        &self.run.places
    }

    pub fn shape(&self, place: u16) -> &Shape {
        self.shapes.get(place).expect("a record has it")
    }

    /// Each record's size with its row, and with its plain value.
    pub fn sizes(&self, places: &[Place]) -> impl Iterator<Item = (usize, usize)> {
        places.iter().enumerate().map(|(number, place)| {
            places.get(number + PREFETCH_AHEAD).inspect(|later| prefetch(self.run.encoded(later)));
            let (_, plain_bytes, encoded) = self.parts(place);
            (encoded.len(), plain_bytes)
        })
    }

    pub fn records(&self, places: &[Place]) -> Vec<CutRecord<'_>> {
        places.iter().map(|place| self.record(place)).collect()
    }

    #[inline]
    pub fn record(&self, place: &Place) -> CutRecord<'_> {
        let (shape, _, mut encoded) = self.parts(place);
        let (record, _) = Record::take(&mut encoded).expect("it was encoded here, from a sound record");
        CutRecord { record, shape: Some(shape).filter(|it| *it != NO_SHAPE) }
    }

    #[inline]
    fn parts(&self, place: &Place) -> (u16, usize, &[u8]) {
        let (&[a, b, c, d, e, f], encoded) =
            self.run.encoded(place).split_first_chunk().expect("it has a head");
        (u16::from_le_bytes([a, b]), u32::from_le_bytes([c, d, e, f]) as usize, encoded)
    }
}
