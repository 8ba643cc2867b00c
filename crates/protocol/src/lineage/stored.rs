//! The bytes of an [`Ending`]. Footers and log entries hold endings with no mark of their format, so the top bit of the size says
//! that one more field follows. An ending without kept readings has the bytes that it has always had.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Ending;

const KEPT_TAIL_FOLLOWS: u64 = 1 << 63;
const FIELDS: &[&str] = &["offset", "position", "digest", "bytes", "last_saved_at", "kept_tail"];

impl Serialize for Ending {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_tail = self.kept_tail > 0;
        let bytes = self.bytes & !KEPT_TAIL_FOLLOWS | if has_tail { KEPT_TAIL_FOLLOWS } else { 0 };
        let mut fields = serializer.serialize_struct("Ending", FIELDS.len() - usize::from(!has_tail))?;
        fields.serialize_field("offset", &self.offset)?;
        fields.serialize_field("position", &self.position)?;
        fields.serialize_field("digest", &self.digest)?;
        fields.serialize_field("bytes", &bytes)?;
        fields.serialize_field("last_saved_at", &self.last_saved_at)?;
        if has_tail {
            fields.serialize_field("kept_tail", &self.kept_tail)?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Ending {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("Ending", FIELDS, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Ending;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a partition's ending")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Ending, A::Error> {
        let fields = &mut fields;
        let (offset, position, digest) = (next(fields)?, next(fields)?, next(fields)?);
        let (bytes, last_saved_at): (u64, _) = (next(fields)?, next(fields)?);
        let kept_tail = if bytes & KEPT_TAIL_FOLLOWS == 0 { 0 } else { next(fields)? };
        Ok(Ending { offset, position, digest, bytes: bytes & !KEPT_TAIL_FOLLOWS, last_saved_at, kept_tail })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("an ending is cut short"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn only_an_ending_with_kept_readings_has_new_bytes() {
        let plain = Ending { bytes: 300, ..Ending::empty_at(9) };
        let Ending { offset, position, digest, bytes, last_saved_at, .. } = plain;
        assert_eq!(codec::encode(&plain), codec::encode(&(offset, position, digest, bytes, last_saved_at)));
        let both = (Ending { kept_tail: 2, ..plain }, plain);
        assert_eq!(codec::decode(&codec::encode(&both)), Ok(both));
    }
}
