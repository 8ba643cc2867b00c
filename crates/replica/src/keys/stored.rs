//! A key table in a snapshot.
//!
//! ```text
//! clock | one byte | the cuts between its buckets | their rows
//! clock | one byte | the seconds of its dates | its pages      in cluster versions 4 and 5
//! clock | rows, as sealed files have them                      before those, and while the table is one empty bucket
//! ```
//!
//! The clock is kept since, after an expiry, no row shows it, and every replica must stamp alike.

mod legacy;

use std::fmt;

use bytes::Bytes;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelog_protocol::KeyHash;

use super::KeyTable;
use super::rows::Rows;

/// No row is as short as these.
const BUCKETS_FOLLOW: &[u8] = &[2];
const PAGES_FOLLOW: &[u8] = &[1];

impl Serialize for KeyTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.assert_caught_up();
        if self.is_empty() && self.cuts.is_empty() {
            return (self.clock, Bytes::new()).serialize(serializer);
        }
        let rows = Vec::from_iter(self.buckets.iter().map(|it| &it.rows));
        (self.clock, Bytes::from_static(BUCKETS_FOLLOW), (&self.cuts, rows)).serialize(serializer)
    }
}

/// It must then be [given](KeyTable::hash_by) its stream's hash function.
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
            BUCKETS_FOLLOW => {
                let (cuts, rows): (Vec<KeyHash>, Vec<Rows>) = fields.next_element()?.ok_or_else(missing)?;
                table.replace_buckets(0..1, rows, &cuts);
            }
            PAGES_FOLLOW => {
                let (seconds, pages): (Vec<u32>, Vec<&[u8]>) = fields.next_element()?.ok_or_else(missing)?;
                table.replace_buckets(0..1, [legacy::rows_of(&seconds, &pages)], &[]);
            }
            rows => table.inherit(rows),
        }
        Ok(table)
    }
}
