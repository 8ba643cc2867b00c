//! Telling a service what its callers may have no right to ask: the cluster's version, and whether a write may begin.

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
use tidelog_protocol::{CredentialId, StreamId, Version, Versions};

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
    /// The version never falls, so the node is asked only until it is the newest.
    newest: Arc<OnceLock<Version>>,
    pub begin_write: BeginWrite,
}

impl Standing {
    pub fn of(node: NodeHandle, writes: Writes) -> Self {
        let begin_write = move || writes.begin(Instant::now().into()).map(|it| Box::new(it) as _);
        Self { node, newest: Arc::default(), begin_write: Arc::new(begin_write) }
    }

    /// Only a node that has joined knows it. One that is starting is given a while.
    async fn version(&self) -> Option<Version> {
        if let Some(version) = self.newest.get() {
            return Some(*version);
        }
        let ask = async {
            loop {
                match self.node.look(|node| node.has_joined().then(|| node.version())).await.flatten() {
                    Some(version) => return version,
                    None => tokio::time::sleep(RETRY).await,
                }
            }
        };
        let version = tokio::time::timeout(GREETING_TIME, ask).await.ok()?;
        if version == Versions::OF_THIS_BUILD.newest {
            _ = self.newest.set(version);
        }
        Some(version)
    }
}

pub(super) async fn tell(State(standing): State<Standing>, mut request: Request, next: Next) -> Response {
    if let Some(version) = standing.version().await {
        request.extensions_mut().insert(version);
    }
    request.extensions_mut().insert(standing.begin_write);
    next.run(request).await
}
