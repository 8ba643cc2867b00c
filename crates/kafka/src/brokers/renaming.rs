//! Having a librdkafka consumer drop what it has queued for its former leaders, when this node takes its slots over.
//!
//! A `ListOffsets` waits for a broker that cannot be dialled. If it ends after its slot has moved and is being read, the consumer
//! looks the offset up again and goes there, which skips or repeats records. It ends at once if its broker is no longer listed.
//! The node cannot see which broker that is. So the others are listed under new ids, and the client keeps all their addresses.

use kafka_protocol::messages::BrokerId;

use super::dials::FIRST_METADATA_TO_DROP;
use super::{Broker, Cluster};
use crate::clients::table::Quirk;
use crate::context::Context;
use crate::lock;

/// An id has thirty bits, and aliases differ only in the lowest.
const RENAMED: i32 = 1 << 29;

/// The brokers that one answer to Metadata lists under new ids.
#[derive(Default)]
pub(crate) struct Renaming(Vec<BrokerId>);

impl Renaming {
    /// `cluster` still has the former leaders. The coordinator keeps its id, since a consumer that lost it could give up on its offsets.
    pub fn for_a_takeover(cx: &Context, cluster: &Cluster) -> Self {
        let is_wanted = cx.client_has(Quirk::SeeksAgainAfterAFormerLeadersAnswer)
            && !lock(&cx.connection.prompts).has_written;
        if is_wanted { Self(cluster.other_leaders()) } else { Self::default() }
    }

    /// A librdkafka that asks in an older `version` may give the new id to its handle for that address, so it is not shown the broker.
    pub fn apply(&self, broker: Broker, version: i16) -> Option<Broker> {
        if !self.0.contains(&broker.id) {
            return Some(broker);
        }
        (version >= FIRST_METADATA_TO_DROP)
            .then_some(Broker { id: BrokerId(broker.id.0 ^ RENAMED), ..broker })
    }
}
