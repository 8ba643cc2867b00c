//! What the map has gained in [`Version::FOURTH`](tidelog_protocol::Version::FOURTH).

use std::collections::BTreeSet;
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelog_protocol::PartitionId;

/// No partition has this id. Among the objects that were given up, it says that the [`Later`] fields follow.
const HAS_LATER: PartitionId = PartitionId(0);

/// Encoded last, and only from that version on, so a map from an older snapshot or catalogue has the defaults.
///
/// A restore carries every field over. A field that names nodes must be reset in `forget_the_old_cluster`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Additions {
    pub(super) used_names: super::used_names::UsedNames,
    /// The partitions in pages whose objects an operator has given up. A page never changes, so it still names those.
    pub(super) given_up_objects: BTreeSet<PartitionId>,
    pub(super) later: Later,
}

/// The fields that the first builds of that version lacked. New ones go here.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Later {
    pub(super) compactions: super::compaction::Compactions,
    pub(super) vacancies: super::slot_starts::Vacancies,
}

impl Serialize for Additions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.later == Later::default() {
            return (&self.used_names, &self.given_up_objects).serialize(serializer);
        }
        let marked = Vec::from_iter(std::iter::once(&HAS_LATER).chain(&self.given_up_objects));
        (&self.used_names, marked, &self.later).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Additions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("Additions", &["used_names", "given_up_objects", "later"], Fields)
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
        Ok(Additions { used_names, given_up_objects, later })
    }
}
