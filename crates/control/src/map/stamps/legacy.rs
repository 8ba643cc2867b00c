//! How the stamps were encoded before there were numbered fields.

use std::fmt;

use serde::Deserializer;
use serde::de::{SeqAccess, Visitor};
use tidelog_protocol::codec::numbered::next;

use super::Stamps;

/// Set in the first number if the history follows.
const HAS_HISTORY: u64 = 1 << 63;
/// Set there if the traces follow that.
const HAS_TRACES: u64 = 1 << 62;
/// Set there if the forebears follow those.
const HAS_FOREBEARS: u64 = 1 << 61;

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Stamps, D::Error> {
    deserializer.deserialize_struct("Stamps", &["stored", "recent", "history", "traces", "forebears"], Fields)
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Stamps;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a map's stamps")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Stamps, A::Error> {
        let first: u64 = next(&mut fields)?;
        let stored = first & !(HAS_HISTORY | HAS_TRACES | HAS_FOREBEARS);
        let mut stamps = Stamps { stored, recent: next(&mut fields)?, ..Stamps::default() };
        if first & HAS_HISTORY != 0 {
            stamps.history = next(&mut fields)?;
        }
        if first & HAS_TRACES != 0 {
            stamps.traces = next(&mut fields)?;
        }
        if first & HAS_FOREBEARS != 0 {
            stamps.forebears = next(&mut fields)?;
        }
        Ok(stamps)
    }
}
