//! The HTTP port: health checks, metrics, and whatever routes the caller adds.

mod closure;
mod connection;
mod guard;
mod health;
mod listener;
mod metrics;
mod standing;

use std::pin::Pin;
use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::http::{StatusCode, header};
use axum::middleware::{from_fn, from_fn_with_state, map_response};
use axum::response::Response;
use axum::routing::get;
use tidelog_ports::Writes;
use tidelog_protocol::Credential;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::{IdentityFile, NodeHandle};
use listener::Listener;
pub(crate) use listener::Places;
pub use standing::BeginWrite;
use standing::Standing;

/// What its threads are called. They hold nothing of the node's, so a panic on one ends only that connection.
pub(crate) const THREAD_NAME: &str = "http";
const MAX_THREADS: usize = 4;

/// What is served beside health checks and metrics. Pages of other websites can reach none of it.
#[derive(Default)]
pub struct Routes {
    /// Under [`Security::Tls`](crate::Security::Tls) a request reaches these only with a valid credential,
    /// which it carries as an extension of type [`tidelog_protocol::Credential`]. It always has a [`BeginWrite`],
    /// and a way to ask whether a stream is deleted.
    pub guarded: Router,
    /// These find out for themselves who is asking. A request has a [`BeginWrite`] as an extension, and the cluster's
    /// [version](tidelog_protocol::Version) if the node knows it, and a way to get a credential's meters.
    pub self_guarding: Router,
    /// What the metadata group's leader adds to its `/metrics`.
    pub cluster_metrics: Option<ClusterMetrics>,
    /// Without TLS, the host names by which browsers may ask for the node, beside `localhost`.
    pub names: Vec<String>,
}

/// Gives Prometheus text for a caller, whose credential has been checked.
pub type ClusterMetrics =
    Arc<dyn Fn(Option<Credential>) -> Pin<Box<dyn Future<Output = String> + Send>> + Send + Sync>;

impl std::fmt::Debug for Routes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Routes").finish_non_exhaustive()
    }
}

/// Serves on threads of its own, for as long as their runtime is kept.
pub(crate) fn start(
    socket: std::net::TcpListener,
    places: Places,
    (identity_file, trail): (Option<&IdentityFile>, Option<tidelog_trail::Trail>),
    extra: Routes,
    (node, writes, clock_start): (NodeHandle, Writes, std::time::Instant),
    closed_by: closure::ClosedBy,
) -> Result<Runtime> {
    let identity = identity_file.map(|file| file.identity.clone());
    let standing = Standing::of(node.clone(), writes);
    let guarded = extra.guarded.layer(axum::Extension(standing::deletions_of(node.clone())));
    let mut routes = Router::new()
        .route("/metrics", get(metrics::serve))
        .with_state((node.clone(), extra.cluster_metrics, identity_file.cloned()))
        .merge(guarded.layer(axum::Extension(standing.begin_write.clone())));
    if let Some(identity) = &identity {
        let state = (node.clone(), identity.cluster_key().clone());
        routes = routes.layer(from_fn_with_state(state, guard::require_credential));
    }
    let checks = Router::new().route("/healthz", get(health::alive)).route("/readyz", get(health::ready));
    let self_guarding = extra.self_guarding.layer(from_fn_with_state(standing, standing::tell));
    let self_guarding = self_guarding.layer(axum::Extension(standing::meters_of(node.clone(), clock_start)));
    let checks = checks.with_state(node.clone());
    routes = checks.clone().merge(self_guarding).merge(routes).layer(from_fn(guard::refuse_other_sites));
    routes = routes.layer(from_fn_with_state(closed_by, closure::refuse_clients));
    routes = routes.layer(map_response(explain_wrong_method));
    if identity.is_none() {
        let state = (extra.names.into(), socket.local_addr()?.ip().is_loopback());
        routes = routes.layer(from_fn_with_state(state, guard::refuse_other_hosts));
    }
    let full = (StatusCode::SERVICE_UNAVAILABLE, "this node has too many HTTP connections\n");
    let overflow_routes = checks.fallback(async move || full);

    let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.on_thread_park(crate::workers::prepare);
    let runtime = runtime.worker_threads(threads).thread_name(THREAD_NAME).enable_all().build()?;
    let socket = runtime.block_on(async { TcpListener::from_std(socket) })?;
    runtime.spawn(Listener { socket, places, identity, trail, node, routes, overflow_routes }.run());
    Ok(runtime)
}

/// The router's own refusal has no body.
async fn explain_wrong_method(mut answer: Response) -> Response {
    if answer.status() == StatusCode::METHOD_NOT_ALLOWED {
        answer.headers_mut().remove(header::CONTENT_LENGTH);
        *answer.body_mut() = "this path takes only the methods in the Allow header\n".into();
    }
    answer
}
