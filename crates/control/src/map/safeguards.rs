//! What the map has gained in [`Version::SAFEGUARDS`]. It is encoded after the rest, and only from that version on.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelog_protocol::Version;
use tidelog_protocol::codec::numbered;

use super::Map;
use super::recovery::{Heirs, KeptEndings, KeptTerms, RestoredFrom, Takeover};
use super::stamps::Stamps;

/// Below that version it must stay as it begins, since no snapshot would keep it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Safeguards {
    pub(super) stamps: Stamps,
    /// Each map that has been restored on the way to this one.
    pub(super) restored_from: Vec<RestoredFrom>,
    /// For each page that has been made since that version, the latest date of any seal or record in it.
    pub(super) page_dates: std::collections::BTreeMap<super::Attempt, tidelog_protocol::Timestamp>,
    pub(super) takeover: Takeover,
    pub(super) ages: super::ages::Ages,
    pub(super) deletions: std::collections::BTreeMap<tidelog_protocol::StreamId, super::Deletion>,
    pub(super) heirs: Heirs,
    pub(super) kept_endings: KeptEndings,
    pub(super) kept_terms: KeptTerms,
    pub(super) old_topics: std::collections::BTreeMap<tidelog_protocol::StreamId, super::OldKeys>,
}

impl Map {
    /// Whether the cluster is at [`Version::SAFEGUARDS`] or later.
    pub fn has_safeguards(&self) -> bool {
        self.version >= Version::SAFEGUARDS
    }
}

/// The fields that every version has.
#[derive(Serialize)]
#[serde(transparent)]
struct FirstFields<'a>(#[serde(serialize_with = "numbered::serialize::<Map, _>")] &'a Map);

#[derive(Deserialize)]
#[serde(transparent)]
struct WithoutSafeguards(#[serde(deserialize_with = "numbered::deserialize")] Map);

pub(super) fn serialize<S: Serializer>(map: &Map, serializer: S) -> Result<S::Ok, S::Error> {
    debug_assert!(map.has_safeguards() || map.safeguards == Safeguards::default());
    let [has_additions, has_fifth] = [Version::FOURTH, Version::FIFTH].map(|it| map.version >= it);
    debug_assert!(has_fifth || map.fifth == super::Fifth::default());
    let count = 1 + [map.has_safeguards(), has_additions, has_fifth].map(usize::from).iter().sum::<usize>();
    let mut parts = serializer.serialize_tuple(count)?;
    parts.serialize_element(&FirstFields(map))?;
    if map.has_safeguards() {
        parts.serialize_element(&map.safeguards)?;
    }
    if has_additions {
        parts.serialize_element(&map.additions)?;
    }
    if has_fifth {
        parts.serialize_element(&map.fifth)?;
    }
    parts.end()
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Map, D::Error> {
    deserializer.deserialize_tuple(4, Parts)
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Map;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Map, A::Error> {
        let WithoutSafeguards(mut map) =
            parts.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
        if map.has_safeguards() {
            map.safeguards = parts.next_element()?.ok_or_else(|| Error::invalid_length(1, &self))?;
        }
        if map.version >= Version::FOURTH {
            map.additions = parts.next_element()?.ok_or_else(|| Error::invalid_length(2, &self))?;
        }
        if map.version >= Version::FIFTH {
            map.fifth = parts.next_element()?.ok_or_else(|| Error::invalid_length(3, &self))?;
        }
        Ok(map)
    }
}
