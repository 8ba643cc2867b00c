//! One record of an unpacked frame.
//!
//! It depends on the header and on no other record, so any run of a frame's records can be sent on as a slice.

use tidelog_protocol::codec::{
    Malformed, is_padded, pad_varint, put_varint, take_field, take_scattered_varint, take_varint,
    varint_bytes,
};
use tidelog_protocol::{
    AnyValue, HashFunction, Headers, KeyHash, Numbering, Offset, PackedRecord, Record, SavedOf, SavedRecord,
    Slots, Timestamp, TransactionPart, Value,
};

use crate::Batch;

const HAS_KEY_SEQ: u8 = 1;
const EXPLICIT_HASH: u8 = 2;
const HAS_HASH: u8 = 4;
const HAS_SAVED_AT: u8 = 8;
const NULL_KEY: u8 = 16;
const NULL_VALUE: u8 = 32;
const HAS_CREATED_AT: u8 = 64;
const HAS_HEADERS: u8 = 128;

/// What a record's fields count from: its block, or in a topic its batch.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub(crate) struct Base {
    offset: Offset,
    span: u64,
    saved_at: Timestamp,
    /// The slot, and the first offset in it.
    slot: Option<(Slots, u32, u64)>,
    transaction: Option<TransactionPart>,
}

impl Base {
    #[inline]
    pub fn of_block(offset: Offset, end: Offset, saved_at: Timestamp) -> Self {
        Self { offset, span: end - offset, saved_at, slot: None, transaction: None }
    }

    pub fn of_batch(batch: &Batch, slots: Slots, saved_at: Timestamp) -> Self {
        let slot = Some((slots, batch.slot, batch.slot_offset));
        Self {
            offset: batch.offset,
            span: batch.span.into(),
            saved_at,
            slot,
            transaction: batch.transaction(),
        }
    }

    /// For one that has come without its header. None of its offsets may overflow.
    pub fn checked(self) -> Result<Self, Malformed> {
        let first = self.offset.max(self.slot.map_or(0, |(.., first)| first));
        let has_slot = self.slot.is_none_or(|(slots, slot, _)| slot < slots.count());
        first.checked_add(self.span).filter(|_| has_slot).map(|_| self).ok_or(Malformed)
    }

    /// A hash does not compress, so it is stored only if it is not this one, which is cheap to compute.
    #[inline(always)]
    fn usual_hash(&self, key: &[u8]) -> KeyHash {
        self.slot.map_or_else(|| HashFunction::Xxh3.hash(key), |(slots, slot, _)| slots.place(slot, key))
    }

    /// Appends all of a record with a plain value but that value's bytes, which come last.
    #[inline(always)]
    pub fn put_front<'a>(&self, saved: &SavedOf<'a, impl AnyValue<'a>>, out: &mut Vec<u8>) {
        let SavedOf { offset, saved_at, record } = saved;
        let hash = Some(record.hash).filter(|hash| *hash != self.usual_hash(record.key));
        let saved_at = Some(*saved_at).filter(|time| *time != self.saved_at);
        let flag = |bit, is_set| if is_set { bit } else { 0 };
        out.push(
            flag(HAS_KEY_SEQ, record.key_seq.is_some())
                | flag(EXPLICIT_HASH, record.explicit_hash)
                | flag(HAS_HASH, hash.is_some())
                | flag(HAS_SAVED_AT, saved_at.is_some())
                | flag(NULL_KEY, record.null_key)
                | flag(NULL_VALUE, record.null_value)
                | flag(HAS_CREATED_AT, record.created_at.is_some())
                | flag(HAS_HEADERS, !record.headers.is_empty()),
        );
        put_varint(offset - self.offset, out);
        hash.inspect(|hash| out.extend(hash.0.to_le_bytes()));
        record.put_key_seq(out);
        saved_at.inspect(|time| put_varint(step(*time, self.saved_at), out));
        record.created_at.inspect(|time| put_varint(step(*time, self.saved_at), out));
        put_varint(record.key.len() as u64, out);
        if record.numbering.is_kept {
            pad_varint(out);
        }
        out.extend_from_slice(record.key);
        if !record.headers.is_empty() {
            put_field(record.headers.encoded(), out);
        }
        put_varint(record.value.into().len() as u64, out);
    }

    /// Decodes the record at the front of `bytes`, and steps past it.
    #[inline(always)]
    pub fn take<'a>(&self, bytes: &mut &'a [u8]) -> Result<SavedRecord<'a>, Malformed> {
        let flags = *bytes.split_off_first().ok_or(Malformed)?;
        let has = |bit| flags & bit != 0;
        let distance = Some(take_scattered_varint(bytes)?).filter(|it| *it < self.span).ok_or(Malformed)?;
        let hash = has(HAS_HASH).then(|| tidelog_protocol::codec::take(bytes)).transpose()?;
        let (key_seq, jumps) = Record::take_key_seq(has(HAS_KEY_SEQ), bytes)?;
        let mut number = |bit| has(bit).then(|| take_varint(bytes)).transpose();
        let (saved_at, created_at) = (number(HAS_SAVED_AT)?, number(HAS_CREATED_AT)?);
        let (before_key, key) = (*bytes, take_field(bytes)?);
        let is_kept =
            key_seq.is_some() && is_padded(&before_key[..before_key.len() - bytes.len() - key.len()]);
        let headers = if has(HAS_HEADERS) { Headers::parse(take_field(bytes)?)? } else { Headers::NONE };
        let record = Record {
            key_seq,
            jumps,
            numbering: if is_kept { Numbering::KEPT } else { Numbering::PLAIN },
            explicit_hash: has(EXPLICIT_HASH),
            null_key: has(NULL_KEY),
            null_value: has(NULL_VALUE),
            created_at: created_at.map(|it| from_step(it, self.saved_at)),
            headers,
            slot_offset: self.slot.map(|(.., first)| first + distance),
            transaction: self.transaction,
            ..Record::new(hash.unwrap_or_else(|| self.usual_hash(key)), key, take_field(bytes)?)
        };
        let saved_at = from_step(saved_at.unwrap_or(0), self.saved_at);
        Ok(SavedRecord { offset: self.offset + distance, saved_at, record })
    }

    /// Of a record that [`take`](Self::take) has accepted: its `key_seq` if it has one, its key and its value, unless it has
    /// more. The caller must see whether it is kept, or has the flag of a null value or a row. A [`Record`]'s own encoding ends with the same bytes.
    #[inline(always)]
    pub fn bare_fields<'a>(&self, stored: &'a [u8]) -> Option<&'a [u8]> {
        let (flags, mut fields) = stored.split_first()?;
        (flags & !(HAS_KEY_SEQ | NULL_VALUE) == 0
            && self.slot.is_none()
            && take_scattered_varint(&mut fields).is_ok())
        .then_some(fields)
    }

    /// Places the record that is so far into a verbatim batch.
    pub fn adopt<'a>(&self, distance: u64, record: Record<'a>) -> SavedRecord<'a> {
        let record = Record { hash: self.usual_hash(record.key), ..record };
        SavedRecord { offset: self.offset.saturating_add(distance), saved_at: self.saved_at, record }
    }
}

/// The key among what [`Base::put_front`] has made of a record.
#[cold]
pub(crate) fn key_in(front: &[u8]) -> &[u8] {
    let key = |(flags, mut rest): (&u8, _)| {
        take_varint(&mut rest).ok()?;
        rest = rest.get(if flags & HAS_HASH != 0 { size_of::<KeyHash>() } else { 0 }..)?;
        for _ in 0..(flags & (HAS_KEY_SEQ | HAS_SAVED_AT | HAS_CREATED_AT)).count_ones() {
            take_varint(&mut rest).ok()?;
        }
        take_field(&mut rest).ok()
    };
    front.split_first().and_then(key).expect("a draft has just written it")
}

/// Appends a record with its row, whose shape is at `place`. `front` is what [`Base::put_front`] has made of it.
#[inline(always)]
pub(crate) fn put_with_row(front: &[u8], value: Value<'_>, place: u8, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&front[..front.len() - varint_bytes(value.len() as u64)]);
    out[start] |= NULL_VALUE;
    value.at(place).put_field(front[0] & HAS_KEY_SEQ != 0, out);
}

/// Appends a record with its plain value. `stored` is all of it, as a packer has written it in a frame with rows.
#[inline(always)]
pub(crate) fn put_printed(stored: &[u8], record: &PackedRecord<'_>, out: &mut Vec<u8>) {
    if record.value.row().is_none() {
        return out.extend_from_slice(stored);
    }
    let (start, field_bytes) = (out.len(), record.value.field_bytes(record.key_seq.is_some()));
    out.extend_from_slice(&stored[..stored.len() - field_bytes - varint_bytes(field_bytes as u64)]);
    out[start] &= !NULL_VALUE;
    put_varint(record.value.len() as u64, out);
    record.value.print(record.key, out);
}

#[inline]
fn put_field(bytes: &[u8], out: &mut Vec<u8>) {
    put_varint(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
}

/// How far `time` is from `base`, in zigzag form, so that near times on either side are short.
#[inline]
pub(crate) fn step(time: Timestamp, base: Timestamp) -> u64 {
    let distance = time.0.wrapping_sub(base.0).cast_signed();
    (distance << 1 ^ distance >> 63).cast_unsigned()
}

#[inline]
pub(crate) fn from_step(step: u64, base: Timestamp) -> Timestamp {
    Timestamp(base.0.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg()))
}
