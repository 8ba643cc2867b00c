//! Entries and snapshots that may hold [numbered](super::numbered) fields, and may have been written before there were any.
//!
//! Each begins with a mark. No older one does, since those begin with a varint, and the mark is a zero written in two bytes.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Malformed;
use super::numbered::as_unmarked;

const MARK: [u8; 2] = [0x80, 0];

/// `value`, as it is stored.
pub fn marked<T: Serialize>(value: &T) -> impl Serialize {
    (MARK, value)
}

/// The bytes of that.
pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    super::encode(&marked(value))
}

/// Whether these bytes have numbered fields.
pub fn is_marked(bytes: &[u8]) -> bool {
    bytes.starts_with(&MARK)
}

/// The value that is exactly `bytes`, whichever release stored it.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match bytes.strip_prefix(&MARK) {
        Some(value) => super::decode(value),
        None => super::decode(bytes).map(|Unmarked(value)| value),
    }
}

/// A value as it was encoded before there were numbered fields.
///
/// To write one gives only positional fields, which is the whole old form unless a struct has a `legacy` module. Nothing is stored so.
#[derive(Debug, Default)]
pub struct Unmarked<T>(pub T);

impl<T: Serialize> Serialize for Unmarked<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        as_unmarked(|| self.0.serialize(serializer))
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Unmarked<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        as_unmarked(|| T::deserialize(deserializer)).map(Self)
    }
}
