//! The HTTP port: health checks, metrics, and whatever routes the caller adds.

mod guard;
mod health;
mod metrics;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::middleware::{from_fn, from_fn_with_state};
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tidelog_security::NodeIdentity;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;

use crate::NodeHandle;

/// More wait in the backlog, so that HTTP cannot take the descriptors that the node needs.
pub(crate) const MAX_CONNECTIONS: usize = 128;
/// How long a handshake may take, and how long a connection may be without a whole request's headers.
const PATIENCE: Duration = Duration::from_secs(10);
const MAX_HEADER_BYTES: usize = 64 << 10;

/// What is served beside health checks and metrics. Pages of other websites can reach none of it.
#[derive(Debug, Default)]
pub struct Routes {
    /// Under [`Security::Tls`](crate::Security::Tls) a request reaches these only with a valid credential,
    /// which it carries as an extension of type [`tidelog_protocol::Credential`].
    pub guarded: Router,
    /// These find out for themselves who is asking.
    pub self_guarding: Router,
}

/// Serves on the current runtime.
pub(crate) fn start(
    listener: std::net::TcpListener,
    identity: Option<&NodeIdentity>,
    extra: Routes,
    node: NodeHandle,
) -> Result<()> {
    let mut routes =
        Router::new().route("/metrics", get(metrics::serve)).with_state(node.clone()).merge(extra.guarded);
    if let Some(identity) = identity {
        let state = (node.clone(), identity.cluster_key().clone());
        routes = routes.layer(from_fn_with_state(state, guard::require_credential));
    }
    let checks = Router::new().route("/healthz", get(health::alive)).route("/readyz", get(health::ready));
    routes = checks
        .with_state(node)
        .merge(extra.self_guarding)
        .merge(routes)
        .layer(from_fn(guard::refuse_other_sites));
    if identity.is_none() && listener.local_addr()?.ip().is_loopback() {
        routes = routes.layer(from_fn(guard::refuse_other_hosts));
    }
    let tls = identity.map(NodeIdentity::http_acceptor).transpose()?.map(TlsAcceptor::from);
    tokio::spawn(accept(TcpListener::from_std(listener)?, tls, routes));
    Ok(())
}

async fn accept(listener: TcpListener, tls: Option<TlsAcceptor>, routes: Router) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let connection = serve(socket, tls.clone(), routes.clone());
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%error, "an HTTP connection has failed");
            }
            drop(place);
        });
    }
}

async fn serve(socket: TcpStream, tls: Option<TlsAcceptor>, routes: Router) -> Result<()> {
    socket.set_nodelay(true)?;
    match tls {
        Some(tls) => speak_http(tokio::time::timeout(PATIENCE, tls.accept(socket)).await??, routes).await,
        None => speak_http(socket, routes).await,
    }
}

async fn speak_http(pipe: impl AsyncRead + AsyncWrite + Unpin, routes: Router) -> Result<()> {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(MAX_HEADER_BYTES);
    Ok(http.serve_connection(TokioIo::new(pipe), TowerToHyperService::new(routes)).await?)
}
