//! Telling a service the cluster's version, which its callers may have no right to ask for.

use std::sync::{Arc, OnceLock};

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use tidelog_node::Node;
use tidelog_protocol::{Version, Versions};

use crate::NodeHandle;

/// It never falls, so the node is asked only until it is the newest.
pub(super) async fn tell(
    State((node, newest)): State<(NodeHandle, Arc<OnceLock<Version>>)>,
    mut request: Request,
    next: Next,
) -> Response {
    let version = match newest.get() {
        Some(version) => *version,
        None => node.look(Node::version).await.unwrap_or_default(),
    };
    if version == Versions::OF_THIS_BUILD.newest {
        _ = newest.set(version);
    }
    request.extensions_mut().insert(version);
    next.run(request).await
}
