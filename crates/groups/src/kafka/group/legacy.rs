//! How a Kafka group was encoded before there were numbered fields.

use std::fmt;

use serde::Deserializer;
use serde::de::{SeqAccess, Visitor};
use tidelog_protocol::codec::numbered::next;

use super::{Consumers, Group, Tenant};

/// In a snapshot, this in place of the maker says that the maker's streams follow. Any other group is just as it was
/// before those were kept.
const HAS_STREAMS: Tenant = Some(u32::MAX);
/// After that, these say that the true maker and streams follow, and then the consumers. No other group is written with them.
const HAS_CONSUMERS: (Tenant, Option<Vec<String>>) = (None, None);

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Group, D::Error> {
    deserializer.deserialize_struct("Group", &["maker", "members", "offsets", "rights", "consumers"], Fields)
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Group;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a Kafka group")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Group, A::Error> {
        let (maker, members, offsets) = (next(&mut fields)?, next(&mut fields)?, next(&mut fields)?);
        let rights = if maker == HAS_STREAMS { next(&mut fields)? } else { (maker, None) };
        let has_consumers = maker == HAS_STREAMS && rights == HAS_CONSUMERS;
        let (maker, makers_streams, consumers) =
            if has_consumers { next(&mut fields)? } else { (rights.0, rights.1, Consumers::default()) };
        Ok(Group { maker, members, consumers, offsets, makers_streams })
    }
}
