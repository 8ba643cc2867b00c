//! Keeping a worker of Connect's at its tasks while a node is frozen.
//!
//! A worker whose coordinator is silent for a session timeout asks for another, and stops its tasks if it has none 3 s later.
//! A source then starts again from an old offset. It asks any broker that it has been shown, and would wait 40 s for a frozen one.
//! So it is never shown the node that is its first choice of coordinator, and it is sent back to that once all are well.

use kafka_protocol::messages::MetadataRequest;
use tidelog_protocol::wire::kafka_group::CONNECT;

use crate::context::Context;
use crate::lock;
use crate::software::Software;

/// It ends a worker's member id. A heartbeat on a new connection has nothing else to tell one by.
const MARK: &str = "-worker";

pub(super) fn mark(protocol_type: &str) -> &'static str {
    if protocol_type == CONNECT { MARK } else { "" }
}

/// A worker asks about every topic. So does Java's consumer of a pattern, which can do without one broker.
pub(crate) fn may_be_asking(cx: &Context, request: &MetadataRequest) -> bool {
    request.topics.is_none() && *lock(&cx.connection.software) == Software::Java
}

/// Whether this node is a worker's coordinator in place of one that is back. It must ask some broker, so none may be frozen.
pub(super) async fn should_move_back(cx: &Context, member_id: &str) -> bool {
    if !member_id.ends_with(MARK) {
        return false;
    }
    let cluster = cx.cluster().await;
    cluster.unusable.is_empty() && cluster.own().is_some_and(|own| own != cluster.entry_node().id)
}
