//! Keeping a librdkafka that only asks where slots end from being stuck with a leader that has gone.
//!
//! Such a client caches each topic's leaders for five minutes. It does not ask again when one is no longer listed, nor while it
//! cannot dial one. Any node serves any slot, so the id of a broker that is down is listed at another node's address.

use futures_util::future::join_all;
use kafka_protocol::messages::{BrokerId, MetadataRequest};
use tidelog_protocol::timing::RETRY;
use tokio::time::Instant;

use super::probes::Presence;
use super::{Broker, Cluster};
use crate::clients::table::Quirk;
use crate::context::Context;
use crate::lock;

/// Whether the answer to this request should have [forwarded] brokers.
///
/// A producer must get none: it would write through one, and then overtake itself when its slots moved. It names its topics
/// whenever it has any, and by default asks that they be created. An answer about all topics leaves no old leader in a cache.
pub(crate) fn is_wanted(cx: &Context, request: &MetadataRequest) -> bool {
    cx.client_has(Quirk::KeepsLeadersThatHaveGone)
        && lock(&cx.connection.prompts).may_repeat.is_none()
        && request.topics.as_ref().is_some_and(|named| named.is_empty() || !request.allow_auto_topic_creation)
}

/// The client's entry nodes that are down, each under its own id at a stand-in's address.
pub(crate) fn forwarded(cluster: &Cluster) -> Vec<Broker> {
    // A client asks every id for its groups, and would get each group twice from the lister.
    let Some(stand_in) = cluster.brokers.iter().find(|it| it.id != cluster.lister) else { return Vec::new() };
    cluster.down.iter().map(|&(id, _)| Broker { id, ..stand_in.clone() }).collect()
}

/// The client's entry nodes whose processes have ended. Nothing can be in flight there, as it can at a frozen one.
pub(super) async fn ended(cx: &Context, cluster: &Cluster) -> Vec<BrokerId> {
    let since = Instant::now();
    let has_ended = async |(id, node): &(BrokerId, _)| {
        let presence = tokio::time::timeout(2 * RETRY, cx.session.probes.of(node, since)).await;
        (presence == Ok(Presence::Ended)).then_some(*id)
    };
    join_all(cluster.down.iter().map(has_ended)).await.into_iter().flatten().collect()
}
