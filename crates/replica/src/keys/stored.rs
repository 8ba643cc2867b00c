//! A key table in a snapshot.
//!
//! ```text
//! clock | one byte | the seconds of its dates | its pages
//! clock | rows, as sealed files have them                     before cluster version 4, and while the table is empty
//! ```
//!
//! The clock is kept since, after an expiry, no row shows it, and every replica must stamp alike.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{KeyTable, Pages};

/// No row is as short as these.
const PAGES_FOLLOW: &[u8] = &[2];
const PAGES_WITHOUT_DIGESTS_FOLLOW: &[u8] = &[1];

/// Is written in one go, where a plain slice would be written byte by byte.
struct Whole<'a>(&'a [u8]);

impl Serialize for Whole<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl Serialize for KeyTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.is_empty() {
            return (self.clock, Whole(&[])).serialize(serializer);
        }
        let (seconds, pages) = self.pages.parts();
        let pages = Vec::from_iter(pages.iter().map(|page| Whole(page)));
        (self.clock, Whole(PAGES_FOLLOW), (seconds, pages)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for KeyTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = KeyTable;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a key table")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<KeyTable, A::Error> {
        let missing = || A::Error::custom("a key table ends early");
        let mut table =
            KeyTable { clock: fields.next_element()?.ok_or_else(missing)?, ..KeyTable::default() };
        match fields.next_element()?.ok_or_else(missing)? {
            form @ (PAGES_FOLLOW | PAGES_WITHOUT_DIGESTS_FOLLOW) => {
                let (seconds, pages): (_, Vec<&[u8]>) = fields.next_element()?.ok_or_else(missing)?;
                let load =
                    if form == PAGES_FOLLOW { Pages::from_parts } else { Pages::from_parts_without_digests };
                table.pages = load(seconds, &pages);
                table.index.rebuild(&table.pages, 0);
            }
            rows => table.inherit(rows),
        }
        Ok(table)
    }
}
