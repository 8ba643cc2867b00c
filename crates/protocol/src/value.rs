//! A value that may be packed into a *row*: its fields, without the text that its *shape* has.
//!
//! A record with a row is encoded as any other, in a batch and in a block. It has the flag of a null value, and yet a value field:
//!
//! ```text
//! its shape's place: 1 byte | the plain size, less the shape's least: varint | with a key_seq, the value's digest: 4 bytes | the row
//! ```
//!
//! The value is what the row prints, cut or filled with zeros to that size. So a size is true whoever has stated it, and a node
//! can hold limits and quotas against it without looking at the row.

use std::cell::Cell;

use tidelog_shapes::Shape;

use crate::codec::{self, Malformed, put_varint, take_varint};
use crate::{HashFunction, MAX_VALUE_BYTES, Record, RecordOf, Records, SavedOf};

/// The most that a row stands for.
pub const MAX_PACKED_VALUE_BYTES: usize = 8 << 10;
const DIGEST_BYTES: usize = size_of::<u32>();

/// A record whose value may be a row. It keeps that together with the key and the shape that it needs.
pub type PackedRecord<'a> = RecordOf<'a, Value<'a>>;
/// The same with what the log added to it.
pub type SavedPackedRecord<'a> = SavedOf<'a, Value<'a>>;

/// A record's value, plain or packed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value<'a> {
    /// The row, or else the value itself.
    bytes: &'a [u8],
    shape: Option<&'a Shape>,
    /// The next three are zero unless it has a shape, and the digest also unless its record has a `key_seq`.
    place: u8,
    plain_bytes: u16,
    digest: u32,
}

/// The value of a [`Record`] or of a [`PackedRecord`].
pub trait AnyValue<'a>: Copy + Into<Value<'a>> {}

impl<'a> AnyValue<'a> for &'a [u8] {}
impl<'a> AnyValue<'a> for Value<'a> {}

impl<'a> From<&'a [u8]> for Value<'a> {
    #[inline(always)]
    fn from(bytes: &'a [u8]) -> Self {
        Self { bytes, shape: None, place: 0, plain_bytes: 0, digest: 0 }
    }
}

impl<'a> Value<'a> {
    /// The value of `record`, which has been cut into this `row` of `shape`. There is none if it is too long.
    #[inline]
    pub fn cut_from(record: &Record<'_>, shape: &'a Shape, row: &'a [u8]) -> Option<Self> {
        let plain_bytes = record.value.len();
        (shape.least_bytes()..=MAX_PACKED_VALUE_BYTES).contains(&plain_bytes).then(|| Self {
            bytes: row,
            shape: Some(shape),
            place: 0,
            plain_bytes: plain_bytes as u16,
            digest: record.key_seq.map_or(0, |_| record.value_digest()),
        })
    }

    /// The value that `row` prints with this `key`, for a reader, which needs no digest. There is none if it is too long.
    #[inline]
    pub fn of_row(key: &[u8], shape: &'a Shape, row: &'a [u8]) -> Option<Self> {
        let plain_bytes = Some(shape.plain_bytes(key, row)).filter(|it| *it <= MAX_PACKED_VALUE_BYTES)?;
        Some(Self { bytes: row, shape: Some(shape), place: 0, plain_bytes: plain_bytes as u16, digest: 0 })
    }

    /// Its plain size.
    #[inline(always)]
    pub fn len(&self) -> usize {
        if self.shape.is_some() { self.plain_bytes.into() } else { self.bytes.len() }
    }

    /// Whether that is zero.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Its shape and its row, if it is packed. Those may print to another size than [its own](Self::len).
    #[inline(always)]
    pub fn row(&self) -> Option<(&'a Shape, &'a [u8])> {
        Some((self.shape?, self.bytes))
    }

    /// Its shape's place in the table that it came with, if it is packed.
    #[inline(always)]
    pub fn place(&self) -> Option<u8> {
        self.shape.map(|_| self.place)
    }

    /// Its row, or else its plain bytes.
    #[inline(always)]
    pub fn stored_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// The same value for a table that has its shape at `place`.
    #[inline(always)]
    #[must_use]
    pub fn at(self, place: u8) -> Self {
        Self { place, ..self }
    }

    /// Appends the plain value of a record that has this key.
    #[inline]
    pub fn print(&self, key: &[u8], out: &mut Vec<u8>) {
        let Some(shape) = self.shape else { return out.extend_from_slice(self.bytes) };
        let end = out.len() + self.len();
        shape.print(key, self.bytes, out);
        out.resize(end, 0);
    }

    /// The length of its record's value field.
    #[inline(always)]
    pub fn field_bytes(&self, has_key_seq: bool) -> usize {
        let Some(shape) = self.shape else { return self.bytes.len() };
        let size_bytes = codec::varint_bytes((self.len() - shape.least_bytes()) as u64);
        1 + size_bytes + if has_key_seq { DIGEST_BYTES } else { 0 } + self.bytes.len()
    }

    /// How much shorter its record is than with the plain value, unless it is longer.
    #[inline(always)]
    pub fn saved_bytes(&self, has_key_seq: bool) -> usize {
        let with_length = |bytes| codec::varint_bytes(bytes as u64) + bytes;
        with_length(self.len()).saturating_sub(with_length(self.field_bytes(has_key_seq)))
    }

    /// Appends that field, after its length. If it is a row, its record must have the flag of a null value.
    #[inline(always)]
    pub fn put_field(&self, has_key_seq: bool, out: &mut Vec<u8>) {
        put_varint(self.field_bytes(has_key_seq) as u64, out);
        if let Some(shape) = self.shape {
            out.push(self.place);
            put_varint((self.len() - shape.least_bytes()) as u64, out);
            if has_key_seq {
                out.extend_from_slice(&self.digest.to_le_bytes());
            }
        }
        out.extend_from_slice(self.bytes);
    }
}

impl<'a> Record<'a> {
    /// Whether its value field holds a row, if it is from a batch or a frame that may have those.
    #[inline(always)]
    pub fn has_row(&self) -> bool {
        self.null_value && !self.value.is_empty()
    }

    /// What such a record means, where its table has these `shapes`.
    #[inline(always)]
    pub fn with_shapes(self, shapes: &'a [Shape]) -> Result<PackedRecord<'a>, Malformed> {
        self.with_shape_at(|place| shapes.get(usize::from(place)))
    }

    /// The same for a table that is only partly at hand.
    #[inline(always)]
    pub fn with_shape_at(
        self,
        shape_at: impl FnOnce(u8) -> Option<&'a Shape>,
    ) -> Result<PackedRecord<'a>, Malformed> {
        let (true, [place, rest @ ..]) = (self.null_value, self.value) else { return Ok(self.as_packed()) };
        let (shape, mut rest) = (shape_at(*place).ok_or(Malformed)?, rest);
        let plain_bytes = take_varint(&mut rest)?.saturating_add(shape.least_bytes() as u64);
        let mut digest = 0;
        if self.key_seq.is_some() {
            let (bytes, row) = rest.split_first_chunk().ok_or(Malformed)?;
            (digest, rest) = (u32::from_le_bytes(*bytes), row);
        }
        if plain_bytes
            > MAX_PACKED_VALUE_BYTES.min(MAX_VALUE_BYTES.saturating_sub(self.headers.encoded().len())) as u64
        {
            return Err(Malformed);
        }
        let value =
            Value { bytes: rest, shape: Some(shape), place: *place, plain_bytes: plain_bytes as u16, digest };
        Ok(PackedRecord { null_value: false, ..self.with_value(value) })
    }
}

impl<'a, V: AnyValue<'a>> RecordOf<'a, V> {
    /// The same, in the type that holds either kind of value.
    #[inline(always)]
    pub fn as_packed(&self) -> PackedRecord<'a> {
        self.with_value(self.value.into())
    }

    /// Lends `look` the same record with its plain value.
    #[inline]
    pub fn with_plain<T>(&self, look: impl FnOnce(&Record<'_>) -> T) -> T {
        thread_local!(static PRINTED: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
        let value: Value<'a> = self.value.into();
        if value.shape.is_none() {
            return look(&self.with_value(value.bytes));
        }
        let mut printed = PRINTED.take();
        value.print(self.key, &mut printed);
        let found = look(&self.with_value(&printed[..]));
        printed.clear();
        printed.shrink_to(2 * MAX_PACKED_VALUE_BYTES);
        PRINTED.set(printed);
        found
    }

    /// Stands for its plain value in its key's row of the key table. A value that has changed has the same one by a chance of 2^-32.
    /// A row comes with it, so that no replica need print one.
    #[inline]
    pub fn value_digest(&self) -> u32 {
        match self.value.into() {
            Value { shape: Some(_), digest, .. } if self.key_seq.is_some() => digest,
            _ => self.with_plain(|it| HashFunction::Xxh3.hash(it.value).0 as u32 ^ u32::from(it.null_value)),
        }
    }
}

impl<'a, V: AnyValue<'a>> SavedOf<'a, V> {
    /// The same, in the type that holds either kind of value.
    #[inline(always)]
    pub fn as_packed(&self) -> SavedPackedRecord<'a> {
        SavedOf { offset: self.offset, saved_at: self.saved_at, record: self.record.as_packed() }
    }
}

/// Walks a batch's records. It gives each with the size that it has with a plain value, and ends after the first error.
#[derive(Clone, Debug)]
pub struct PackedRecords<'a> {
    records: Records<'a>,
    shapes: &'a [Shape],
}

impl<'a> PackedRecords<'a> {
    /// Those that are encoded end to end in `bytes`, and whose rows have these `shapes`.
    #[inline(always)]
    pub fn new(bytes: &'a [u8], shapes: &'a [Shape]) -> Self {
        Self { records: Records(bytes), shapes }
    }

    /// Whether none is left.
    pub fn is_empty(&self) -> bool {
        self.records.0.is_empty()
    }

    /// Those before the first error.
    #[inline(always)]
    pub fn sound(self) -> impl Iterator<Item = (PackedRecord<'a>, usize)> + Clone {
        SoundRecords(self)
    }

    /// Its record and that one's size, if it has just one, which is sound and has none of the rare fields.
    #[inline(always)]
    pub fn sole(self) -> Option<(PackedRecord<'a>, usize)> {
        let (record, encoded) = self.records.sole()?;
        Self::sized(record, encoded, self.shapes).ok()
    }

    /// Gives each to `take`, as [`Records::try_each`] does.
    #[inline(always)]
    pub fn try_each<E: Copy>(
        self,
        malformed: E,
        mut take: impl FnMut(PackedRecord<'a>, usize) -> Result<(), E>,
    ) -> Result<(), E> {
        self.records.try_each(
            malformed,
            #[inline(always)]
            |record, encoded| {
                let Ok((record, bytes)) = Self::sized(record, encoded, self.shapes) else {
                    return Err(malformed);
                };
                take(record, bytes)
            },
        )
    }

    #[inline(always)]
    fn sized(
        record: Record<'a>,
        encoded: &[u8],
        shapes: &'a [Shape],
    ) -> Result<(PackedRecord<'a>, usize), Malformed> {
        if !record.has_row() {
            return Ok((record.as_packed(), encoded.len()));
        }
        let record = record.with_shapes(shapes)?;
        Ok((record, encoded.len() + record.value.saved_bytes(record.key_seq.is_some())))
    }

    /// The sound ones, encoded with their plain values.
    pub fn printed(self) -> std::borrow::Cow<'a, [u8]> {
        if self.shapes.is_empty() {
            return self.records.0.into();
        }
        let mut printed = Vec::with_capacity(4 * self.records.0.len());
        self.sound().for_each(|(record, _)| record.with_plain(|it| it.encode_into(&mut printed)));
        printed.into()
    }
}

impl<'a> Iterator for PackedRecords<'a> {
    type Item = Result<(PackedRecord<'a>, usize), Malformed>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let Ok((record, encoded)) = self.records.next()? else { return Some(Err(Malformed)) };
        Some(Self::sized(record, encoded, self.shapes).inspect_err(|_| self.records.0 = &[]))
    }
}

/// The standard adapters are not inlined around so large an item, and then every field of it is built.
#[derive(Clone)]
struct SoundRecords<'a>(PackedRecords<'a>);

impl<'a> Iterator for SoundRecords<'a> {
    type Item = (PackedRecord<'a>, usize);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        self.0.next()?.ok()
    }
}
