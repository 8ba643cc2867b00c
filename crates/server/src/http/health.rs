//! `/healthz` and `/readyz`. They speak of this node alone: `tidelog status` speaks of the cluster.

use axum::extract::State;
use axum::http::StatusCode;
use tidelog_node::Node;

use crate::NodeHandle;

type Answer = (StatusCode, &'static str);

const FINE: Answer = (StatusCode::OK, "ok\n");
pub(super) const SILENT: Answer = (StatusCode::SERVICE_UNAVAILABLE, "the node is starting, or is stuck\n");

/// Whether the node's loop is turning.
pub(super) async fn alive(State(node): State<NodeHandle>) -> Answer {
    node.look(|_| FINE).await.unwrap_or(SILENT)
}

/// Whether clients should be sent to it.
pub(super) async fn ready(State(node): State<NodeHandle>) -> Answer {
    match node.look(Node::is_ready).await {
        Some(true) => FINE,
        Some(false) => {
            (StatusCode::SERVICE_UNAVAILABLE, "the node has not joined a cluster, or is stopping or closed\n")
        }
        None => SILENT,
    }
}
