//! A frame of an object: records that are neighbours by hash, which can be checked and unpacked alone.

mod legacy;

use serde::{Deserialize, Serialize};
use tidelog_block::MAX_FRAME_BYTES;
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::{
    HashFunction, HashRange, KeyHash, Offset, SavedRecord, Slots, Timestamp, Value, marks,
};

use super::columns::{Columns, Form, Writer};
use super::rows::Rows;
use crate::piece;
use crate::run::{Place, Run};

/// One frame in so many is packed in both forms, and the next ones take the smaller.
const COMPARED_ONE_IN: usize = 32;

/// A line of a chunk's index.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Frame {
    /// The top 32 bits of its first hash, less those of the frame before.
    pub hash_step: u32,
    pub bytes: u32,
    /// What its records unpack to. In a legacy frame that is not compressed, it is zero.
    unpacked_bytes: u32,
    checksum: [u8; piece::CHECKSUM_BYTES],
}

/// What all of a chunk's frames count from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Base {
    pub offset: Offset,
    saved_at: Timestamp,
    /// The chunk's mean. A time is stored as its distance from this steady pace, which is short.
    ms_per_65536_offsets: u64,
    pub slots: Option<Slots>,
}

/// Packs the frames of one chunk.
#[derive(Default)]
pub struct Packer {
    writer: Writer,
    /// The form that was smaller, and for how many more frames that holds.
    choice: Option<(Form, usize)>,
    pub has_used_columns: bool,
}

impl Base {
    pub fn of(places: &[Place], slots: Option<Slots>) -> Self {
        let [first, last] =
            [places.iter().min_by_key(|it| it.offset), places.iter().max_by_key(|it| it.offset)]
                .map(|it| it.unwrap_or(&Place::NONE));
        let ms = last.saved_at.0.saturating_sub(first.saved_at.0);
        let ms_per_65536_offsets = (ms << 16) / last.offset.saturating_sub(first.offset).max(1);
        Self { offset: first.offset, saved_at: first.saved_at, ms_per_65536_offsets, slots }
    }

    #[inline]
    pub fn usual_time(&self, offset: Offset) -> u64 {
        let distance = offset.wrapping_sub(self.offset);
        self.saved_at.0.wrapping_add(distance.wrapping_mul(self.ms_per_65536_offsets) >> 16)
    }

    /// The likeliest hash of a record, given the hash and the key of the one before it in the frame.
    #[inline]
    pub fn usual_hash(&self, key: &[u8], before: (KeyHash, &[u8])) -> u64 {
        match self.slots {
            _ if key == before.1 => before.0.0,
            Some(slots) => slots.place(slots.of_hash(before.0), key).0,
            None => HashFunction::Xxh3.hash(key).0,
        }
    }
}

impl Packer {
    /// That which the next frame is likely to have.
    pub fn form(&self) -> Form {
        self.choice.map_or(Form::Columns, |(form, _)| form)
    }

    /// Appends a frame of these records to `out`. With their plain values they take `plain_bytes`.
    pub fn pack(
        &mut self,
        chunk: (&Base, &Rows),
        places: &[Place],
        plain_bytes: usize,
        out: &mut Vec<u8>,
    ) -> Frame {
        let start = out.len();
        match &mut self.choice {
            Some((form, frames @ 1..)) => {
                *frames -= 1;
                self.writer.write(chunk, places, *form, out);
            }
            // Values such as logs have shapes, and yet zstd may make less of them whole.
            _ if self.writer.write(chunk, places, Form::Columns, out) => {
                let middle = out.len();
                self.writer.write(chunk, places, Form::Plain, out);
                let form = if middle - start <= out.len() - middle { Form::Columns } else { Form::Plain };
                out.drain(if form == Form::Columns { middle..out.len() } else { start..middle });
                self.has_used_columns |= form == Form::Columns;
                self.choice = Some((form, COMPARED_ONE_IN - 1));
            }
            _ => {}
        }
        let (bytes, checksum) = ((out.len() - start) as u32, piece::checksum(&out[start..], 0));
        Frame { hash_step: 0, bytes, unpacked_bytes: plain_bytes as u32, checksum }
    }
}

impl Frame {
    /// About what its records take in pages.
    pub fn plain_bytes(&self) -> usize {
        self.bytes.max(self.unpacked_bytes) as usize
    }

    fn check(&self, stored: &[u8]) -> Result<(), Malformed> {
        let is_sound = piece::checksum(stored, 0) == self.checksum && self.plain_bytes() <= MAX_FRAME_BYTES;
        if is_sound { Ok(()) } else { Err(Malformed) }
    }

    /// Checks its `stored` bytes, and adds their records of `range` to `run`. It never unpacks more than the index says.
    pub fn unpack(
        &self,
        base: &Base,
        stored: &[u8],
        range: HashRange,
        run: &mut Run,
    ) -> Result<(), Malformed> {
        self.check(stored)?;
        let (start, most_bytes) = (run.plain_bytes(), self.unpacked_bytes as usize);
        // A table may lengthen a record by a byte or two.
        let end = start + if run.keeps_rows { most_bytes + most_bytes / 4 } else { most_bytes };
        let (mut printed, mut row) = (Vec::new(), Vec::new());
        Columns::parse(base, stored, most_bytes)?.walk(
            range,
            |SavedRecord { offset, saved_at, record }, cut| {
                let mut value = Value::from(record.value);
                printed.clear();
                match cut {
                    Some((shape, mut cells)) if run.keeps_rows && !record.null_value => {
                        marks::reached("storage: an object's cells became a row");
                        row.clear();
                        shape.cells().for_each(|cell| cell.copy(&mut cells, &mut row));
                        let is_shorter = |it: &Value<'_>| it.saved_bytes(record.key_seq.is_some()) > 0;
                        value =
                            Value::of_row(record.key, shape, &row).filter(is_shorter).unwrap_or_else(|| {
                                shape.print(record.key, &row, &mut printed);
                                Value::from(&printed[..])
                            });
                    }
                    Some((shape, cells)) => {
                        shape.print_cells(record.key, cells, &mut printed);
                        value = Value::from(&printed[..]);
                    }
                    None => {}
                }
                let record = record.with_value(value);
                run.push(offset, saved_at, &record);
                if record.is_within_limits() && run.plain_bytes() <= end { Ok(()) } else { Err(Malformed) }
            },
        )?;
        let is_all = range != HashRange::ALL || run.plain_bytes() >= start + most_bytes;
        if is_all { Ok(()) } else { Err(Malformed) }
    }

    /// The same for all the records of a legacy frame.
    pub fn unpack_legacy(&self, base: &Base, stored: &[u8], run: &mut Run) -> Result<(), Malformed> {
        self.check(stored)?;
        legacy::unpack(base, stored, self.unpacked_bytes as usize, run)
    }
}

/// Whether these bytes begin as the index of a chunk of legacy frames does.
pub fn is_legacy_index(bytes: &[u8]) -> bool {
    bytes.starts_with(&legacy::MARK)
}
