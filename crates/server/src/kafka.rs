//! The Kafka port: accepting, TLS and closing. What is said on it is the caller's business.
//!
//! A connection is never accepted only to be closed, since franz-go takes that for a wrong setting and fails its
//! records. So a full node leaves newcomers in the backlog, and one that is stopping closes the port.

use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;

use anyhow::Result;
use tidelog_node::Node;
use tidelog_protocol::Brokers;
use tidelog_protocol::timing::RETRY;
use tidelog_protocol::wire::GREETING_TIME;
use tidelog_security::NodeIdentity;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::NodeHandle;

/// What its threads are called. They hold nothing of the node's, so a panic on one ends only that connection.
pub(crate) const THREAD_NAME: &str = "kafka";
const MAX_THREADS: usize = 4;
/// A connection for each so much of `--memory`.
const BYTES_PER_CONNECTION: usize = 32 << 10;

/// Serves one connection until it ends.
pub type KafkaService =
    Arc<dyn Fn(KafkaConnection) -> Pin<Box<dyn Future<Output = ()> + Send>> + Send + Sync>;

/// A client that has connected to the Kafka port.
pub struct KafkaConnection {
    /// What it sends.
    pub input: Box<dyn AsyncRead + Send + Unpin>,
    /// What it is sent.
    pub output: Box<dyn AsyncWrite + Send + Unpin>,
    /// Where it is.
    pub peer: IpAddr,
    /// The node that it has come to.
    pub node: KafkaNode,
}

/// What the Kafka service may ask of its node.
#[derive(Clone, Debug)]
pub struct KafkaNode(NodeHandle);

impl KafkaNode {
    /// The cluster's Kafka listeners, unless the node has yet to join or is stuck.
    pub async fn brokers(self) -> Option<Brokers> {
        self.0.look(Node::brokers).await.flatten()
    }
}

/// The port, before it is served.
pub(crate) struct Port {
    pub socket: std::net::TcpListener,
    pub connections: usize,
    pub is_stopping: watch::Receiver<bool>,
}

/// Kafka clients must not take the descriptors or the memory that the node needs.
pub(crate) fn connections_within(descriptors: usize, memory_bytes: usize) -> usize {
    (descriptors / 3).min(memory_bytes / BYTES_PER_CONNECTION)
}

/// Serves on threads of its own, for as long as their runtime is kept.
pub(crate) fn start(
    Port { socket, connections, mut is_stopping }: Port,
    identity: Option<&NodeIdentity>,
    service: KafkaService,
    node: NodeHandle,
) -> Result<Runtime> {
    let tls = identity.map(NodeIdentity::kafka_acceptor).transpose()?.map(TlsAcceptor::from);
    // One core is left for the node's loop.
    let threads = (std::thread::available_parallelism()?.get() - 1).clamp(1, MAX_THREADS);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(threads).thread_name(THREAD_NAME).enable_all().build()?;
    let socket = runtime.block_on(async { TcpListener::from_std(socket) })?;
    let greeter = Greeter { tls, service, node: KafkaNode(node) };
    runtime.spawn(async move {
        tokio::select! {
            () = accept(socket, connections, greeter) => {}
            _ = is_stopping.wait_for(|is_stopping| *is_stopping) => {}
        }
    });
    Ok(runtime)
}

async fn accept(socket: TcpListener, connections: usize, greeter: Greeter) {
    let places = Arc::new(Semaphore::new(connections));
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok((socket, peer)) = socket.accept().await else {
            tokio::time::sleep(RETRY).await;
            continue;
        };
        let greeter = greeter.clone();
        tokio::spawn(async move {
            if let Err(error) = greeter.serve(socket, peer.ip()).await {
                tracing::debug!(%error, %peer, "a Kafka connection has failed");
            }
            drop(place);
        });
    }
}

#[derive(Clone)]
struct Greeter {
    tls: Option<TlsAcceptor>,
    service: KafkaService,
    node: KafkaNode,
}

impl Greeter {
    async fn serve(self, socket: TcpStream, peer: IpAddr) -> Result<()> {
        let Self { tls, service, node } = self;
        socket.set_nodelay(true)?;
        let connection = if let Some(tls) = tls {
            let (input, output) =
                tokio::io::split(Box::pin(timeout(GREETING_TIME, tls.accept(socket))).await??);
            KafkaConnection { input: Box::new(input), output: Box::new(output), peer, node }
        } else {
            let (input, output) = socket.into_split();
            KafkaConnection { input: Box::new(input), output: Box::new(output), peer, node }
        };
        service(connection).await;
        Ok(())
    }
}
