//! One connection, which speaks HTTP/1.1 or HTTP/2, plain or in TLS.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, anyhow, ensure};
use axum::Router;
use axum::http::{HeaderMap, HeaderValue, Request, StatusCode, header};
use axum::response::IntoResponse;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tidelog_protocol::CredentialId;
use tidelog_protocol::wire::GREETING_TIME;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;
use tokio_util::io::InspectWriter;

use crate::NodeHandle;
use crate::places::Place;

const MAX_HEADER_BYTES: u32 = 32 << 10;
/// Even an empty one takes over 100 bytes. It is what HTTP/1.1 allows.
const MAX_HEADERS: usize = 100;
/// Each holds about 2 KiB until its answer has been read. Clients open more connections if they need more.
const MAX_REQUESTS_AT_ONCE: u32 = 24;

pub(super) struct Connection {
    pub routes: Router,
    /// Without one, it is closed after its first request.
    pub place: Option<Arc<Place>>,
    /// Each request gets it as an extension.
    pub reporter: Option<tidelog_trail::Reporter>,
    pub node: NodeHandle,
}

impl Connection {
    pub async fn serve(self, socket: TcpStream, tls: Option<TlsAcceptor>) -> Result<()> {
        socket.set_nodelay(true)?;
        match tls {
            Some(tls) => self.speak(crate::handshake::accept(tls, socket).await?).await,
            None => self.speak(socket).await,
        }
    }

    /// A client that neither asks nor reads is asked to leave, and then shown out. That frees what it has not read.
    async fn speak(self, pipe: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Result<()> {
        // Each request holds a clone until its answer begins.
        let asked = Arc::new(Notify::new());
        let (routes, requests) = (TowerToHyperService::new(self.routes), Arc::downgrade(&asked));
        // Its credential has too many others. Anything that it is still being sent may be cut off for a newcomer.
        let (unwelcome, place) = (Arc::new(Notify::new()), self.place.clone());
        let (refusal, node) = (unwelcome.clone(), self.node.clone());
        let reporter = self.reporter.clone();
        let service = service_fn(move |mut request: Request<Incoming>| {
            reporter.iter().for_each(|it| _ = request.extensions_mut().insert(it.clone()));
            let in_hand = requests.upgrade().inspect(|asked| asked.notify_one());
            let answering = are_within_limits(request.headers()).then(|| routes.call(with_host(request)));
            let (place, refusal, node) =
                (place.clone().filter(|it| it.caller().is_none()), refusal.clone(), node.clone());
            async move {
                let Some(answering) = answering else {
                    let why = "a request has at most 100 headers, and 32 KiB of them\n";
                    return Ok((StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, why).into_response());
                };
                let (answer, _in_hand) = (answering.await, in_hand);
                let caller =
                    answer.as_ref().ok().and_then(|it| it.extensions().get::<CredentialId>().copied());
                if let Some((place, id)) = place.zip(caller)
                    && !is_refused(&node, id).await
                    && !place.claim(id)
                {
                    refusal.notify_one();
                }
                answer
            }
        });
        let has_written = Arc::new(AtomicBool::new(false));
        let written = has_written.clone();
        let pipe = InspectWriter::new(pipe, move |_| written.store(true, Ordering::Relaxed));

        let builder = builder();
        let mut connection = pin!(builder.serve_connection(TokioIo::new(pipe), service));
        let mut was_idle = false;
        loop {
            tokio::select! {
                ending = &mut connection => return ending.map_err(|error| anyhow!(error)),
                () = asked.notified(), if self.place.is_none() => connection.as_mut().graceful_shutdown(),
                () = unwelcome.notified() => connection.as_mut().graceful_shutdown(),
                () = sleep(GREETING_TIME) => {
                    if let Some(place) = &self.place && let Some(id) = place.caller() && is_refused(&self.node, id).await {
                        place.disown();
                    }
                    let is_idle = !has_written.swap(false, Ordering::Relaxed) && Arc::strong_count(&asked) == 1;
                    ensure!(!(is_idle && was_idle), "the client is not reading");
                    if is_idle {
                        was_idle = true;
                        connection.as_mut().graceful_shutdown();
                    }
                }
            }
        }
    }
}

/// A signature is still good when its credential has been revoked, or if that was never issued.
async fn is_refused(node: &NodeHandle, id: CredentialId) -> bool {
    node.look_at_loop(move |it| it.gate.honours(id) != Some(true)).await == Some(true)
}

/// The library limits only its buffer, which one read may overfill.
fn are_within_limits(headers: &HeaderMap) -> bool {
    let bytes: usize = headers.iter().map(|(name, value)| name.as_str().len() + value.len()).sum();
    headers.len() <= MAX_HEADERS && bytes <= MAX_HEADER_BYTES as usize
}

fn builder() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    let mut http1 = builder.http1();
    http1.timer(TokioTimer::new()).header_read_timeout(GREETING_TIME).max_buf_size(MAX_HEADER_BYTES as usize);
    builder.http2().max_header_list_size(MAX_HEADER_BYTES).max_concurrent_streams(MAX_REQUESTS_AT_ONCE);
    builder
}

/// HTTP/2 has `:authority` where HTTP/1.1 has `Host`. The routes need know only the one.
fn with_host(mut request: Request<Incoming>) -> Request<Incoming> {
    if let Some(Ok(host)) = request.uri().authority().map(|it| HeaderValue::from_str(it.as_str())) {
        request.headers_mut().insert(header::HOST, host);
    }
    request
}
