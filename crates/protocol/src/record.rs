//! One record, in the encoding that it keeps from the producer's buffer to the reader's.
//!
//! ```text
//! hash: 8 bytes | flags: 1 byte | key_seq: varint, if flagged | key: length, bytes | value: length, bytes
//! and then, each if flagged:
//! created at: varint, 0 if there is none or else the time plus 1 | in a transaction: 1, varint | headers: length, bytes
//! slot offset: varint
//! ```
//!
//! A `key_seq` that [jumps](Record::jumps) ends in a needless zero byte, which builds that do not know of jumps pass over.
//! No stored record has both a `key_seq` and an explicit hash. So those two flags together say that a [`Numbering`] follows the number.

use crate::codec::{self, Malformed, take_field, take_varint};
use crate::{AnyValue, Headers, KeyHash, Numbering, Timestamp, TransactionPart, Value};

/// The longest key.
pub const MAX_KEY_BYTES: usize = 64 << 10;
/// The longest key of a record that has a `key_seq`. Every replica keeps such keys in memory.
pub const MAX_NUMBERED_KEY_BYTES: usize = 1024;
/// The longest value, together with its headers.
pub const MAX_VALUE_BYTES: usize = 1 << 20;

const HAS_KEY_SEQ: u8 = 1;
const EXPLICIT_HASH: u8 = 2;
const FILLER: u8 = 4;
const MAY_BE_STORED: u8 = 8;
const NULL_KEY: u8 = 16;
const NULL_VALUE: u8 = 32;
const HAS_TIME_OR_HEADERS: u8 = 64;
const HAS_SLOT_OFFSET: u8 = 128;
/// In place of the headers' length, which cannot be this since a header takes two bytes.
const TRANSACTION_FOLLOWS: u8 = 1;
/// Nearly every record has no others.
const USUAL_FLAGS: u8 = HAS_KEY_SEQ | EXPLICIT_HASH | NULL_VALUE;
const FLAGS_AT: usize = size_of::<KeyHash>();

/// The [receipts](Record::slot_offset) of one call differ only in their remainder by this.
pub const RECEIPTS_PER_CALL: u64 = 1 << 18;

/// The longest key of a record with this `key_seq`.
#[inline]
pub const fn max_key_bytes(key_seq: Option<u64>) -> usize {
    if key_seq.is_some() { MAX_NUMBERED_KEY_BYTES } else { MAX_KEY_BYTES }
}

/// A view of one record.
pub type Record<'a> = RecordOf<'a, &'a [u8]>;

/// A [`Record`], or a [`PackedRecord`](crate::PackedRecord). They differ only in their values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordOf<'a, V> {
    /// Where it falls. It is stored, so that nothing after the leader hashes the key again.
    pub hash: KeyHash,
    /// The key whose records are kept in order.
    pub key: &'a [u8],
    /// The payload.
    pub value: V,
    /// The key's own sequence number, by which a resent record is recognised.
    pub key_seq: Option<u64>,
    /// In a log, its `key_seq` is above its key's next, since those between were lost. In a batch, it need not wait at a gap,
    /// since it is a copy of such a record.
    pub jumps: bool,
    /// What else goes with its `key_seq`.
    pub numbering: Numbering,
    /// The producer chose the hash, giving up order and `key_seq` for this key.
    pub explicit_hash: bool,
    /// It stands in for a record that the producer gave up on. It uses a number and is not stored.
    pub filler: bool,
    /// It has a `key_seq`, and was sent before under another number, whose status the producer never heard.
    /// Or it has a receipt, and is a retry.
    pub may_be_stored: bool,
    /// The key, which is empty, is what Kafka's clients call null.
    pub null_key: bool,
    /// The same for the value.
    pub null_value: bool,
    /// The time that its producer gave it.
    pub created_at: Option<Timestamp>,
    /// Its headers.
    pub headers: Headers<'a>,
    /// In a topic, its place among the records of its [slot](crate::Slots). Only the leader sets it.
    /// On a record's way to the leader it may hold a *receipt* instead, which is not stored: a number that every attempt at
    /// that record has, whoever sends it. Beside a [`KEY_SEQ_WAS_HEADER`](crate::KEY_SEQ_WAS_HEADER), that is the offset below
    /// which its replay has compared it with the log.
    pub slot_offset: Option<u64>,
    /// Its part in a Kafka transaction. Only the leader sets it. Readers hand out no marker, and no record that is not committed.
    pub transaction: Option<TransactionPart>,
}

impl<'a, V: AnyValue<'a>> RecordOf<'a, V> {
    /// Appends the record to `out`. A row stays one, and needs its table.
    #[inline(always)]
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        let value: Value<'a> = self.value.into();
        let flag = |bit, set| if set { bit } else { 0 };
        let has_numbering =
            self.key_seq.is_some() && (self.explicit_hash || self.numbering != Numbering::PLAIN);
        let flags = flag(HAS_KEY_SEQ, self.key_seq.is_some())
            | flag(EXPLICIT_HASH, self.explicit_hash || has_numbering)
            | flag(FILLER, self.filler)
            | flag(MAY_BE_STORED, self.may_be_stored)
            | flag(NULL_KEY, self.null_key)
            | flag(NULL_VALUE, self.null_value || value.row().is_some())
            | flag(
                HAS_TIME_OR_HEADERS,
                self.created_at.is_some() || !self.headers.is_empty() || self.transaction.is_some(),
            )
            | flag(HAS_SLOT_OFFSET, self.slot_offset.is_some());
        out.extend_from_slice(&self.hash.0.to_le_bytes());
        out.push(flags);
        self.put_key_seq(out);
        if has_numbering {
            self.numbering.put(self.explicit_hash, out);
        }
        codec::put_varint(self.key.len() as u64, out);
        out.extend_from_slice(self.key);
        value.put_field(self.key_seq.is_some(), out);
        if flags & HAS_TIME_OR_HEADERS != 0 {
            codec::put_varint(self.created_at.map_or(0, |time| time.0.saturating_add(1)), out);
            if let Some(part) = self.transaction {
                codec::encode_into(&(TRANSACTION_FOLLOWS, part), out);
            }
            codec::put_varint(self.headers.encoded().len() as u64, out);
            out.extend_from_slice(self.headers.encoded());
        }
        if let Some(slot_offset) = self.slot_offset {
            codec::put_varint(slot_offset, out);
        }
    }

    /// Appends its `key_seq`, if it has one. One of 2^63 or more has no room to say that it jumps.
    #[inline(always)]
    pub fn put_key_seq(&self, out: &mut Vec<u8>) {
        let Some(key_seq) = self.key_seq else { return };
        codec::put_varint(key_seq, out);
        if self.jumps && key_seq < 1 << 63 {
            codec::pad_varint(out);
        }
    }

    /// Whether its key, and its value and headers, are short enough.
    #[inline]
    pub fn is_within_limits(&self) -> bool {
        self.key.len() <= max_key_bytes(self.key_seq)
            && self.value.into().len() + self.headers.encoded().len() <= MAX_VALUE_BYTES
    }

    /// The same record with another value.
    #[inline(always)]
    pub fn with_value<W>(&self, value: W) -> RecordOf<'a, W> {
        let Self {
            hash,
            key,
            key_seq,
            jumps,
            numbering,
            explicit_hash,
            filler,
            may_be_stored,
            null_key,
            null_value,
            created_at,
            headers,
            slot_offset,
            transaction,
            value: _,
        } = *self;
        RecordOf {
            hash,
            key,
            value,
            key_seq,
            jumps,
            numbering,
            explicit_hash,
            filler,
            may_be_stored,
            null_key,
            null_value,
            created_at,
            headers,
            slot_offset,
            transaction,
        }
    }
}

impl<'a> Record<'a> {
    /// What takes the number of a record that the producer gave up on.
    pub const FILLER: Record<'static> = Record { filler: true, ..Record::new(KeyHash(0), &[], &[]) };

    /// An ordinary record.
    #[inline]
    pub const fn new(hash: KeyHash, key: &'a [u8], value: &'a [u8]) -> Self {
        Self {
            hash,
            key,
            value,
            key_seq: None,
            jumps: false,
            numbering: Numbering::PLAIN,
            explicit_hash: false,
            filler: false,
            may_be_stored: false,
            null_key: false,
            null_value: false,
            created_at: None,
            headers: Headers::NONE,
            slot_offset: None,
            transaction: None,
        }
    }

    /// Decodes the `key_seq` at the front of `bytes`, if one `is_there`, and whether it jumps.
    #[inline(always)]
    pub fn take_key_seq(is_there: bool, bytes: &mut &[u8]) -> Result<(Option<u64>, bool), Malformed> {
        if !is_there {
            return Ok((None, false));
        }
        let (start, key_seq) = (*bytes, take_varint(bytes)?);
        Ok((Some(key_seq), codec::is_padded(&start[..start.len() - bytes.len()])))
    }

    /// Appends a record that is already encoded, and has no slot offset, with this one.
    #[inline]
    pub(crate) fn stamp_into(encoded: &[u8], slot_offset: u64, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(encoded);
        out[start + FLAGS_AT] |= HAS_SLOT_OFFSET;
        codec::put_varint(slot_offset, out);
    }

    /// What comes before the fields of a record that has only a key, a value and perhaps a `key_seq`.
    #[inline]
    pub fn bare_head(hash: KeyHash, has_key_seq: bool) -> [u8; FLAGS_AT + 1] {
        let mut head = [if has_key_seq { HAS_KEY_SEQ } else { 0 }; _];
        head[..FLAGS_AT].copy_from_slice(&hash.0.to_le_bytes());
        head
    }

    /// Whether a record that is already encoded has the flag of a null value, as one with a row has.
    #[inline]
    pub fn may_have_row(encoded: &[u8]) -> bool {
        encoded[FLAGS_AT] & NULL_VALUE != 0
    }

    /// Changes the hash of a record that is already encoded.
    pub fn set_hash(encoded: &mut [u8], hash: KeyHash) {
        encoded[..size_of::<KeyHash>()].copy_from_slice(&hash.0.to_le_bytes());
    }

    /// Decodes the record at the front of `bytes` and steps past it. Its encoding is returned too,
    /// so that it can be passed on as it is.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Result<(Self, &'a [u8]), Malformed> {
        Self::take_with::<{ u8::MAX }>(bytes)
    }

    /// The same for one that is known to have no other `FLAGS`.
    #[inline(always)]
    fn take_with<const FLAGS: u8>(bytes: &mut &'a [u8]) -> Result<(Self, &'a [u8]), Malformed> {
        let start = *bytes;
        let (hash, mut rest) = start.split_first_chunk().ok_or(Malformed)?;
        let record = Self::take_after_with::<FLAGS>(KeyHash(u64::from_le_bytes(*hash)), &mut rest)?;
        *bytes = rest;
        Ok((record, &start[..start.len() - rest.len()]))
    }

    /// The same for what follows a record's `hash`.
    #[inline(always)]
    pub fn take_after(hash: KeyHash, bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        Self::take_after_with::<{ u8::MAX }>(hash, bytes)
    }

    #[inline(always)]
    fn take_after_with<const FLAGS: u8>(hash: KeyHash, bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let (flags, mut rest) = bytes.split_first().ok_or(Malformed)?;
        let flags = flags & FLAGS;
        let (key_seq, jumps) = Self::take_key_seq(flags & HAS_KEY_SEQ != 0, &mut rest)?;
        let (mut numbering, mut explicit_hash) = (Numbering::PLAIN, flags & EXPLICIT_HASH != 0);
        if explicit_hash && key_seq.is_some() {
            (numbering, explicit_hash, rest) = Numbering::take(rest)?;
        }
        let (key, value) = (take_field(&mut rest)?, take_field(&mut rest)?);
        if key.len() > max_key_bytes(key_seq) || value.len() > MAX_VALUE_BYTES {
            return Err(Malformed);
        }
        let mut record = Self {
            key_seq,
            jumps,
            numbering,
            explicit_hash,
            filler: flags & FILLER != 0,
            may_be_stored: flags & MAY_BE_STORED != 0,
            null_key: flags & NULL_KEY != 0,
            null_value: flags & NULL_VALUE != 0,
            ..Self::new(hash, key, value)
        };
        if flags & (HAS_TIME_OR_HEADERS | HAS_SLOT_OFFSET) != 0 {
            (record.created_at, record.transaction, record.headers, record.slot_offset, rest) =
                take_rest(flags, value.len(), rest)?;
        }
        *bytes = rest;
        Ok(record)
    }

    /// The most headers that [`take`](Self::take) goes through, if it is given these bytes. All else takes it a fixed time.
    pub fn headers_to_take(bytes: &[u8]) -> usize {
        let encoded = || {
            let (flags, mut rest) = bytes.get(FLAGS_AT..)?.split_first()?;
            if flags & HAS_TIME_OR_HEADERS == 0 {
                return None;
            }
            Self::take_key_seq(flags & HAS_KEY_SEQ != 0, &mut rest).ok()?;
            if flags & HAS_KEY_SEQ != 0 && flags & EXPLICIT_HASH != 0 {
                rest = Numbering::take(rest).ok()?.2;
            }
            take_field(&mut rest).and_then(|_| take_field(&mut rest)).ok()?;
            take_varint(&mut rest).ok()?;
            if rest.first() == Some(&TRANSACTION_FOLLOWS) {
                codec::take::<(u8, TransactionPart)>(&mut rest).ok()?;
            }
            take_field(&mut rest).ok()
        };
        encoded().map_or(0, Headers::count_in)
    }
}

/// A record's time, transaction, headers and slot offset, and the bytes that follow them.
type Rest<'a> = (Option<Timestamp>, Option<TransactionPart>, Headers<'a>, Option<u64>, &'a [u8]);

/// It is kept out of line, so that the loops over records which have none of this stay small.
#[cold]
#[inline(never)]
fn take_rest(flags: u8, value_bytes: usize, mut bytes: &[u8]) -> Result<Rest<'_>, Malformed> {
    let (mut created_at, mut transaction, mut headers) = (None, None, Headers::NONE);
    if flags & HAS_TIME_OR_HEADERS != 0 {
        created_at = take_varint(&mut bytes)?.checked_sub(1).map(Timestamp);
        if let [TRANSACTION_FOLLOWS, rest @ ..] = bytes {
            bytes = rest;
            transaction = Some(codec::take(&mut bytes)?);
        }
        headers = Headers::parse(take_field(&mut bytes)?)?;
    }
    let slot_offset = (flags & HAS_SLOT_OFFSET != 0).then(|| take_varint(&mut bytes)).transpose()?;
    let is_short = value_bytes + headers.encoded().len() <= MAX_VALUE_BYTES;
    if is_short { Ok((created_at, transaction, headers, slot_offset, bytes)) } else { Err(Malformed) }
}

/// Walks records laid end to end, giving each with its encoding. It ends after the first error.
#[derive(Clone, Debug)]
pub struct Records<'a>(pub &'a [u8]);

impl<'a> Iterator for Records<'a> {
    type Item = Result<(Record<'a>, &'a [u8]), Malformed>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.0.is_empty() {
            return None;
        }
        let record = Record::take(&mut self.0);
        if record.is_err() {
            self.0 = &[];
        }
        Some(record)
    }
}

impl<'a> Records<'a> {
    /// Those before the first error.
    #[inline]
    pub fn sound(self) -> impl Iterator<Item = (Record<'a>, &'a [u8])> {
        SoundRecords(self)
    }

    /// Its record and that one's encoding, if it has just one, which is sound and has none of the rare fields.
    #[inline(always)]
    pub(crate) fn sole(mut self) -> Option<(Record<'a>, &'a [u8])> {
        self.0.get(FLAGS_AT).filter(|flags| *flags & !USUAL_FLAGS == 0)?;
        Record::take_with::<USUAL_FLAGS>(&mut self.0).ok().filter(|_| self.0.is_empty())
    }

    /// Gives each to `take`, with its encoding, until that fails or one is `malformed`.
    ///
    /// This is for a walk that is done for every record. Mark `take` as always inlined: it is then compiled a second time for
    /// records that have none of the rare fields, and those stay in registers.
    #[inline(always)]
    pub fn try_each<E>(
        mut self,
        malformed: E,
        mut take: impl FnMut(Record<'a>, &'a [u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        while !self.0.is_empty() {
            if self.0.get(FLAGS_AT).is_some_and(|flags| flags & !USUAL_FLAGS == 0) {
                let Ok((record, encoded)) = Record::take_with::<USUAL_FLAGS>(&mut self.0) else {
                    return Err(malformed);
                };
                take(record, encoded)?;
            } else {
                let Ok((record, encoded)) = Record::take(&mut self.0) else { return Err(malformed) };
                take(record, encoded)?;
            }
        }
        Ok(())
    }
}

/// The standard adapters are not inlined around so large an item, and then every field of it is built.
struct SoundRecords<'a>(Records<'a>);

impl<'a> Iterator for SoundRecords<'a> {
    type Item = (Record<'a>, &'a [u8]);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        self.0.next()?.ok()
    }
}
