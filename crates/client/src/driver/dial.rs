//! Reaching a node, with TLS and credentials if the client has them.

use std::panic::RefUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fmt, io};

use tidelog_protocol::timing::HEARTBEAT;
use tidelog_protocol::{Address, frame};
use tidelog_security::{Credentials, node_name};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// A handshake is dear, and one that is given up half way is wasted. If a process began thousands at once,
/// none would finish in time and its working connections would starve too. So few run together.
pub(super) static ORDINARY: Semaphore = Semaphore::const_new(16);
/// The queue of [`dial_urgently`](tidelog_protocol::net::Network::dial_urgently). One core finishes so many in a [`TURN`].
pub(super) static URGENT: Semaphore = Semaphore::const_new(128);
/// A dial that has waited this long for its turn fails, and is tried again like any other. A handshake
/// that has taken this long is waiting for its node, and lets the next begin.
const TURN: Duration = HEARTBEAT;

/// A connection that is ready for a greeting.
pub(super) enum Pipe {
    Plain(TcpStream),
    Secured(Box<TlsStream<TcpStream>>),
}

pub(super) trait Duplex: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Duplex for T {}

impl Pipe {
    pub fn duplex(&mut self) -> &mut dyn Duplex {
        match self {
            Self::Plain(socket) => socket,
            Self::Secured(tls) => tls,
        }
    }
}

/// Is shown each socket as soon as it has connected.
#[derive(Clone)]
pub(crate) struct OnConnect(pub Arc<dyn Fn(&TcpStream) + Send + Sync + RefUnwindSafe>);

impl fmt::Debug for OnConnect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("OnConnect")
    }
}

/// Those who are told when TCP has connected.
pub(super) struct Witnesses {
    pub has_connected: Arc<AtomicBool>,
    pub on_connect: Option<OnConnect>,
}

pub(super) async fn dial(
    address: Address,
    credentials: Option<Credentials>,
    witnesses: Witnesses,
    queue: &Semaphore,
) -> io::Result<Pipe> {
    let Some(credentials) = credentials else { return Ok(Pipe::Plain(connect(&address, witnesses).await?)) };
    let turn = timeout(TURN, queue.acquire()).await?;
    // Boxed, or every plain dial would carry room for a handshake.
    let mut handshake = Box::pin(shake_hands(&address, &credentials, witnesses));
    if let Ok(outcome) = timeout(TURN, &mut handshake).await {
        return outcome;
    }
    drop(turn);
    handshake.await
}

async fn shake_hands(address: &Address, credentials: &Credentials, witnesses: Witnesses) -> io::Result<Pipe> {
    let mut tls = TlsConnector::from(credentials.tls())
        .connect(node_name(), connect(address, witnesses).await?)
        .await?;
    let mut proof = Vec::new();
    if !credentials.are_a_nodes() {
        frame::write(credentials.proof(), &mut proof);
    }
    tls.write_all(&proof).await?;
    Ok(Pipe::Secured(Box::new(tls)))
}

#[allow(clippy::disallowed_methods, reason = "a simulation has given a pipe instead")]
async fn connect(address: &Address, witnesses: Witnesses) -> io::Result<TcpStream> {
    let found: Vec<_> = tokio::net::lookup_host(address.as_str()).await?.collect();
    if crate::spare_descriptors() == 0 {
        return Err(io::Error::other("the process is short of descriptors"));
    }
    let socket = TcpStream::connect(&found[..]).await?;
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    avoid_bbr(&(&socket).into());
    witnesses.has_connected.store(true, Ordering::Relaxed);
    witnesses.on_connect.inspect(|OnConnect(observe)| observe(&socket));
    Ok(socket)
}

/// As nodes do. BBR stalls for ten seconds when a path gets longer, and its pacing is dear for many small packets.
#[cfg(target_os = "linux")]
fn avoid_bbr(socket: &socket2::SockRef<'_>) {
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        let _ = [&b"cubic"[..], b"reno"].into_iter().any(|name| socket.set_tcp_congestion(name).is_ok());
    }
}
