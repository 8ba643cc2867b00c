//! One record, in the encoding that it keeps from the producer's buffer to the reader's.
//!
//! ```text
//! hash: 8 bytes | flags: 1 byte | key_seq: varint, if flagged | key: length, bytes | value: length, bytes
//! ```

use crate::KeyHash;
use crate::codec::{self, Malformed, take_field};

/// The longest key.
pub const MAX_KEY_BYTES: usize = 1024;
/// The longest value.
pub const MAX_VALUE_BYTES: usize = 1 << 20;

const HAS_KEY_SEQ: u8 = 1;
const EXPLICIT_HASH: u8 = 2;
const FILLER: u8 = 4;
const MAY_BE_STORED: u8 = 8;

/// A view of one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    /// Where it falls. It is stored, so that nothing after the leader hashes the key again.
    pub hash: KeyHash,
    /// The key whose records are kept in order.
    pub key: &'a [u8],
    /// The payload.
    pub value: &'a [u8],
    /// The key's own sequence number, by which a resent record is recognised.
    pub key_seq: Option<u64>,
    /// The producer chose the hash, giving up order and `key_seq` for this key.
    pub explicit_hash: bool,
    /// It stands in for a record that the producer gave up on. It uses a number and is not stored.
    pub filler: bool,
    /// It has a `key_seq`, and was sent before under another number, whose status the producer never heard.
    pub may_be_stored: bool,
}

impl<'a> Record<'a> {
    /// What takes the number of a record that the producer gave up on.
    pub const FILLER: Record<'static> = Record { filler: true, ..Record::new(KeyHash(0), &[], &[]) };

    /// An ordinary record.
    pub const fn new(hash: KeyHash, key: &'a [u8], value: &'a [u8]) -> Self {
        Self { hash, key, value, key_seq: None, explicit_hash: false, filler: false, may_be_stored: false }
    }

    /// Appends the record to `out`.
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        let flag = |bit, set| if set { bit } else { 0 };
        let flags = flag(HAS_KEY_SEQ, self.key_seq.is_some())
            | flag(EXPLICIT_HASH, self.explicit_hash)
            | flag(FILLER, self.filler)
            | flag(MAY_BE_STORED, self.may_be_stored);
        out.extend_from_slice(&self.hash.0.to_le_bytes());
        out.push(flags);
        if let Some(key_seq) = self.key_seq {
            codec::put_varint(key_seq, out);
        }
        for field in [self.key, self.value] {
            codec::put_varint(field.len() as u64, out);
            out.extend_from_slice(field);
        }
    }

    /// Changes the hash of a record that is already encoded.
    pub fn set_hash(encoded: &mut [u8], hash: KeyHash) {
        encoded[..size_of::<KeyHash>()].copy_from_slice(&hash.0.to_le_bytes());
    }

    /// Decodes the record at the front of `bytes` and steps past it. Its encoding is returned too,
    /// so that it can be passed on as it is.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Result<(Self, &'a [u8]), Malformed> {
        let start = *bytes;
        let (hash, rest) = start.split_first_chunk().ok_or(Malformed)?;
        let (&flags, mut rest) = rest.split_first().ok_or(Malformed)?;
        let key_seq = if flags & HAS_KEY_SEQ == 0 { None } else { Some(codec::take(&mut rest)?) };
        let (key, value) = (take_field(&mut rest)?, take_field(&mut rest)?);
        let known_flags = flags & !(HAS_KEY_SEQ | EXPLICIT_HASH | FILLER | MAY_BE_STORED) == 0;
        if !known_flags || key.len() > MAX_KEY_BYTES || value.len() > MAX_VALUE_BYTES {
            return Err(Malformed);
        }
        *bytes = rest;
        let record = Self {
            hash: KeyHash(u64::from_le_bytes(*hash)),
            key,
            value,
            key_seq,
            explicit_hash: flags & EXPLICIT_HASH != 0,
            filler: flags & FILLER != 0,
            may_be_stored: flags & MAY_BE_STORED != 0,
        };
        Ok((record, &start[..start.len() - rest.len()]))
    }
}

/// Walks records laid end to end, giving each with its encoding. It ends after the first error.
#[derive(Clone, Debug)]
pub struct Records<'a>(pub &'a [u8]);

impl<'a> Iterator for Records<'a> {
    type Item = Result<(Record<'a>, &'a [u8]), Malformed>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        (!self.0.is_empty()).then(|| Record::take(&mut self.0).inspect_err(|_| self.0 = &[]))
    }
}
