//! What the map has gained in [`Version::FOURTH`](tidelog_protocol::Version::FOURTH).

use std::collections::BTreeSet;
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelog_protocol::PartitionId;

use super::Transacted;

/// No partition has this id. Among the objects that were given up, it says that the [`Later`] fields follow.
const HAS_LATER: PartitionId = PartitionId(0);
/// Nor has any this one, which says that [`Transacted`] comes last.
const HAS_TRANSACTED: PartitionId = PartitionId(u64::MAX);

/// Encoded last, and only from that version on, so a map from an older snapshot or catalogue has the defaults.
///
/// A restore carries every field over. A field that names nodes must be reset in `forget_the_old_cluster`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Additions {
    pub(super) used_names: super::used_names::UsedNames,
    /// The partitions in pages whose objects an operator has given up. A page never changes, so it still names those.
    pub(super) given_up_objects: BTreeSet<PartitionId>,
    pub(super) later: Later,
    pub(super) transacted: Option<Transacted>,
}

/// The fields that the first builds of that version lacked. New ones go here.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Later {
    pub(super) compactions: super::compaction::Compactions,
    pub(super) vacancies: super::slot_starts::Vacancies,
}

impl Serialize for Additions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Some(transacted) = &self.transacted {
            let marks = [&HAS_LATER].into_iter().chain(&self.given_up_objects).chain([&HAS_TRANSACTED]);
            return (&self.used_names, Vec::from_iter(marks), &self.later, transacted).serialize(serializer);
        }
        if self.later == Later::default() {
            return (&self.used_names, &self.given_up_objects).serialize(serializer);
        }
        let marked = Vec::from_iter(std::iter::once(&HAS_LATER).chain(&self.given_up_objects));
        (&self.used_names, marked, &self.later).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Additions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct(
            "Additions",
            &["used_names", "given_up_objects", "later", "transacted"],
            Fields,
        )
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Additions;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a map's additions")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Additions, A::Error> {
        let missing = |place| Error::invalid_length(place, &self);
        let used_names = fields.next_element()?.ok_or_else(|| missing(0))?;
        let mut given_up_objects: BTreeSet<_> = fields.next_element()?.ok_or_else(|| missing(1))?;
        let later = match given_up_objects.remove(&HAS_LATER) {
            true => fields.next_element()?.ok_or_else(|| missing(2))?,
            false => Later::default(),
        };
        let transacted = match given_up_objects.remove(&HAS_TRANSACTED) {
            true => Some(fields.next_element()?.ok_or_else(|| missing(3))?),
            false => None,
        };
        Ok(Additions { used_names, given_up_objects, later, transacted })
    }
}
