//! A row in a snapshot or a piece. One that has checks says so in the top bit of its slot, and ends with them. Any
//! other is just as it was before there were checks.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Checks, Row};

const HAS_CHECKS: u16 = 1 << 15;
const FIELDS: &[&str] =
    &["slot", "producer", "epoch", "next", "firsts", "slot_offset", "steps", "idle_since", "checks"];

impl Serialize for Row {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { slot, producer, epoch, next, firsts, slot_offset, steps, idle_since, checks } = self;
        let rest = (producer, epoch, next, firsts, slot_offset, steps, idle_since);
        if *checks == Checks::default() {
            (slot, rest).serialize(serializer)
        } else {
            (slot | HAS_CHECKS, rest, checks).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Row {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("Row", FIELDS, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Row;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a row")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Row, A::Error> {
        let slot: u16 = take(&mut fields)?;
        Ok(Row {
            slot: slot & !HAS_CHECKS,
            producer: take(&mut fields)?,
            epoch: take(&mut fields)?,
            next: take(&mut fields)?,
            firsts: take(&mut fields)?,
            slot_offset: take(&mut fields)?,
            steps: take(&mut fields)?,
            idle_since: take(&mut fields)?,
            checks: if slot & HAS_CHECKS == 0 { Checks::default() } else { take(&mut fields)? },
        })
    }
}

pub(in crate::slots) fn take<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    fields: &mut A,
) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("its fields end early"))
}
