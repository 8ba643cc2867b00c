//! Telling a service what its callers may have no right to ask: whether the node has joined a cluster, and whether a write may begin.

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use tidelog_flow::Meters;
use tidelog_ports::Writes;
use tidelog_protocol::timing::RETRY;
use tidelog_protocol::wire::GREETING_TIME;
use tidelog_protocol::{ClusterId, CredentialId, StreamId};

use crate::NodeHandle;

/// Keeps a stopping node running until what it gives is dropped. It gives nothing if it is too late to begin a write.
pub type BeginWrite = Arc<dyn Fn() -> Option<Box<dyn Send + Sync>> + Send + Sync>;

/// Asks the node whether its map shows a stream to be deleted.
type IsDeleted = Arc<dyn Fn(StreamId) -> Pin<Box<dyn Future<Output = bool> + Send>> + Send + Sync>;

pub(super) fn deletions_of(node: NodeHandle) -> IsDeleted {
    Arc::new(move |id| {
        let node = node.clone();
        Box::pin(async move { node.look(move |it| it.map().has_deleted(id)).await == Some(true) })
    })
}

/// Asks the node for a credential's meters, and when the clock began by which they go.
type MetersOf = Arc<
    dyn Fn(CredentialId) -> Pin<Box<dyn Future<Output = Option<(Arc<Meters>, tokio::time::Instant)>> + Send>>
        + Send
        + Sync,
>;

pub(super) fn meters_of(node: NodeHandle, clock_start: Instant) -> MetersOf {
    Arc::new(move |id| {
        let node = node.clone();
        Box::pin(async move { node.look(move |it| (it.meters_of(id), clock_start.into())).await })
    })
}

#[derive(Clone)]
pub(super) struct Standing {
    node: NodeHandle,
    /// It never changes, so the node is asked only until it has one.
    cluster: Arc<OnceLock<ClusterId>>,
    pub begin_write: BeginWrite,
}

impl Standing {
    pub fn of(node: NodeHandle, writes: Writes) -> Self {
        let begin_write = move || writes.begin(Instant::now().into()).map(|it| Box::new(it) as _);
        Self { node, cluster: Arc::default(), begin_write: Arc::new(begin_write) }
    }

    /// Only a node that has joined knows it. One that is starting is given a while.
    async fn cluster(&self) -> Option<ClusterId> {
        if let Some(cluster) = self.cluster.get() {
            return Some(*cluster);
        }
        let of_node =
            |node: &tidelog_node::Node| Some(node.map().bootstrap().filter(|_| node.has_joined())?.cluster);
        let ask = async {
            loop {
                match self.node.look(of_node).await.flatten() {
                    Some(cluster) => return cluster,
                    None => tokio::time::sleep(RETRY).await,
                }
            }
        };
        let cluster = tokio::time::timeout(GREETING_TIME, ask).await.ok()?;
        Some(*self.cluster.get_or_init(|| cluster))
    }
}

pub(super) async fn tell(State(standing): State<Standing>, mut request: Request, next: Next) -> Response {
    if let Some(cluster) = standing.cluster().await {
        request.extensions_mut().insert(cluster);
    }
    request.extensions_mut().insert(standing.begin_write);
    next.run(request).await
}
