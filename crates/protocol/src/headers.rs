//! A record's headers: named values, in order, whose names may repeat.
//!
//! ```text
//! for each: name: length, bytes | value: 0 if it is null, or else its length plus 1, bytes
//! ```

use std::fmt;

use crate::codec::{Malformed, put_varint, take_field, take_varint};
use crate::{BadPredecessor, Predecessor};

/// The header that has a record's `key_seq` in decimal digits, where a topic [asks for that](crate::StreamSettings::has_key_seq_header).
pub const KEY_SEQ_HEADER: &[u8] = b"key_seq";
/// The header in which a Kafka producer names the [predecessor](Predecessor) of such a record. It is not stored.
pub const KEY_SEQ_AFTER_HEADER: &[u8] = b"key_seq_after";
/// The header that has the number of a reading which a replay has put back, after its key had gone past that.
pub const KEY_SEQ_WAS_HEADER: &[u8] = b"key_seq_was";
/// Why a leader refuses the keys of records whose headers do not [agree](Headers::agree_with).
pub const UNTRUE_KEY_SEQ_HEADER: &str = "this topic has --key-seq-header, so a record with a `key_seq` header needs that number in its `key_seq` field";

/// One header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header<'a> {
    /// Its name.
    pub name: &'a [u8],
    /// Its value, which Kafka's clients may leave null.
    pub value: Option<&'a [u8]>,
}

/// A view of a record's headers.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Headers<'a>(&'a [u8]);

/// Headers that are being put together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HeaderBuf(Vec<u8>);

impl<'a> Header<'a> {
    fn take(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let name = take_field(bytes)?;
        let Some(length) = take_varint(bytes)?.checked_sub(1) else { return Ok(Self { name, value: None }) };
        let length = usize::try_from(length).map_err(|_| Malformed)?;
        Ok(Self { name, value: Some(bytes.split_off(..length).ok_or(Malformed)?) })
    }
}

impl<'a> Headers<'a> {
    /// No headers.
    pub const NONE: Headers<'static> = Headers(&[]);

    /// Checks bytes that [`encoded`](Self::encoded) gave.
    pub fn parse(encoded: &'a [u8]) -> Result<Self, Malformed> {
        let mut rest = encoded;
        while !rest.is_empty() {
            Header::take(&mut rest)?;
        }
        Ok(Self(encoded))
    }

    /// How many come before the end, or before one that is malformed.
    pub(crate) fn count_in(encoded: &'a [u8]) -> usize {
        Self(encoded).iter().count()
    }

    /// Each header.
    pub fn iter(&self) -> impl Iterator<Item = Header<'a>> + use<'a> {
        let mut rest = self.0;
        std::iter::from_fn(move || Header::take(&mut rest).ok())
    }

    /// The last one, and the others.
    pub fn split_last(&self) -> Option<(Header<'a>, Self)> {
        let mut rest = self.0;
        loop {
            let others = Self(&self.0[..self.0.len() - rest.len()]);
            let header = Header::take(&mut rest).ok()?;
            if rest.is_empty() {
                return Some((header, others));
            }
        }
    }

    /// Whether they show no other number than their record's `key_seq`.
    pub fn agree_with(&self, key_seq: Option<u64>) -> bool {
        self.key_seq().is_ok_and(|shown| shown.is_none() || shown == key_seq)
    }

    /// The number in the [`KEY_SEQ_HEADER`], if there is that header. It must be the only one, and have only decimal digits.
    pub fn key_seq(&self) -> Result<Option<u64>, Malformed> {
        let mut headers = self.iter().filter(|it| it.name == KEY_SEQ_HEADER);
        let Some(header) = headers.next() else { return Ok(None) };
        let digits = header.value.filter(|it| !it.is_empty() && headers.next().is_none());
        let add = |number: u64, digit: &u8| {
            number.checked_mul(10)?.checked_add(char::from(*digit).to_digit(10)?.into())
        };
        digits.and_then(|it| it.iter().try_fold(0, add)).map(Some).ok_or(Malformed)
    }

    /// Those that are stored beside that number. A fetch puts it back last, and without leading zeros. A header of any other
    /// form is kept, so that it comes back as it was.
    pub fn beside_key_seq(&self) -> Self {
        let is_implied =
            |it: &Header<'_>| it.name == KEY_SEQ_HEADER && !matches!(it.value, Some([b'0', _, ..]));
        self.split_last().filter(|(last, _)| is_implied(last)).map_or(*self, |(_, others)| others)
    }

    /// What the [`KEY_SEQ_AFTER_HEADER`] says, if there is that header. It must be the only one.
    pub fn key_seq_after(&self) -> Result<Option<Predecessor>, BadPredecessor> {
        let mut headers = self.iter().filter(|it| it.name == KEY_SEQ_AFTER_HEADER);
        let Some(header) = headers.next() else { return Ok(None) };
        let text = header.value.filter(|_| headers.next().is_none()).and_then(|it| str::from_utf8(it).ok());
        text.ok_or(BadPredecessor)?.parse().map(Some)
    }

    /// Those that do not have this name. They are put in `spare`, unless only the last one has it.
    pub fn without<'b>(&self, name: &[u8], spare: &'b mut HeaderBuf) -> Headers<'b>
    where
        'a: 'b,
    {
        let others =
            self.split_last().filter(|(last, _)| last.name == name).map_or(*self, |(_, others)| others);
        if others.iter().all(|it| it.name != name) {
            return others;
        }
        spare.clear();
        others.iter().filter(|it| it.name != name).for_each(|it| spare.push(it.name, it.value));
        spare.as_headers()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The bytes that they take in a record.
    pub fn encoded(&self) -> &'a [u8] {
        self.0
    }
}

impl HeaderBuf {
    /// Adds one.
    pub fn push(&mut self, name: &[u8], value: Option<&[u8]>) {
        put_varint(name.len() as u64, &mut self.0);
        self.0.extend_from_slice(name);
        put_varint(value.map_or(0, |value| value.len() as u64 + 1), &mut self.0);
        self.0.extend_from_slice(value.unwrap_or_default());
    }

    /// Removes them all, and keeps the memory.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// The view that a record takes.
    pub fn as_headers(&self) -> Headers<'_> {
        Headers(&self.0)
    }
}

impl fmt::Debug for Headers<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}
