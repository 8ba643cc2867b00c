//! The Kafka port's threads, sockets and TLS. [`tidelog_ports::kafka`] says when it is open, and what is said on it is the gateway's business.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::BoxFuture;
use tidelog_kafka::{Service, Socket, Standing};
use tidelog_ports::kafka::{Counters, KafkaNode, Listener, Look, Port, Shell, listen};
use tidelog_protocol::CredentialId;
use tidelog_protocol::pipe::PipeListener;
use tidelog_protocol::timing::RETRY;
use tidelog_security::NodeIdentity;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio_rustls::TlsAcceptor;

use crate::hang_ups::{SocketView, Watched};
use crate::impatient::Impatient;
use crate::node_loop::Command;
use crate::places::{Place, Places};
use crate::{NodeHandle, net, spare_descriptors};

/// What its threads are called. They hold nothing of the node's, so a panic on one ends only that connection.
pub(crate) const THREAD_NAME: &str = "kafka";
const MAX_THREADS: usize = 4;
/// A connection for each so much of `--memory`.
const BYTES_PER_CONNECTION: usize = 32 << 10;

/// What runs behind the Kafka port.
pub struct KafkaService {
    /// It serves each connection.
    pub gateway: Service,
    /// Where its own clients dial this node.
    pub pipes: PipeListener,
}

/// Kafka clients must not take the descriptors or the memory that the node needs.
pub(crate) fn connections_within(descriptors: usize, memory_bytes: usize) -> usize {
    (descriptors / 3).min(memory_bytes / BYTES_PER_CONNECTION)
}

/// Serves on threads of its own.
pub(crate) fn start(
    socket: std::net::TcpListener,
    connections: usize,
    identity: Option<&NodeIdentity>,
    gateway: Service,
    node: NodeHandle,
    counters: Counters,
) -> Result<Port> {
    // With many small producers these have twice the work of the node's loop, so no core is kept for that alone.
    let cores = std::thread::available_parallelism()?.get();
    let runtime = start_threads(cores)?;
    let socket = runtime.block_on(async { TcpListener::from_std(socket) })?;
    let (port, node) = Port::new(Threads { node, consumers: start_threads(cores.div_ceil(2))? }, counters);
    let (gateway, places) = (Arc::new(gateway), Places::new(connections, identity.is_some()));
    runtime.spawn(places.clone().shed_when_overdrawn());
    runtime.spawn(gateway.clone().keep_spare_ids(node.clone()));
    let greeter = Arc::new(Greeter { identity: identity.cloned(), gateway, node: node.clone(), places });
    let (address, first) = (socket.local_addr()?, Open { socket, greeter: greeter.clone() });
    let reopen =
        move || Ok(Open { socket: TcpListener::from_std(net::listen(address)?)?, greeter: greeter.clone() });
    runtime.spawn(listen(node, first, reopen));
    Ok(port)
}

fn start_threads(count: usize) -> Result<Handle> {
    let mut builder = Builder::new_multi_thread();
    builder.on_thread_park(crate::workers::prepare);
    let runtime =
        builder.worker_threads(count.min(MAX_THREADS)).thread_name(THREAD_NAME).enable_all().build()?;
    // Dropping it would wait for any name look-up that a request has begun.
    Ok(std::mem::ManuallyDrop::new(runtime).handle().clone())
}

struct Threads {
    node: NodeHandle,
    consumers: Handle,
}

impl Shell for Threads {
    fn look(&self, look: Look) {
        self.node.0.post(Command::Look(Box::new(move |node_loop| look(&node_loop.gate))));
    }

    fn consumer_threads(&self) -> Handle {
        self.consumers.clone()
    }
}

struct Open {
    socket: TcpListener,
    greeter: Arc<Greeter>,
}

impl Listener for Open {
    async fn accept(&mut self) -> BoxFuture<'static, ()> {
        let (socket, peer) = loop {
            if spare_descriptors() > 0
                && self.greeter.places.has_room()
                && let Ok(accepted) = self.socket.accept().await
            {
                break accepted;
            }
            tokio::time::sleep(RETRY).await;
        };
        let (greeter, (place, lost)) = (self.greeter.clone(), self.greeter.places.take());
        Box::pin(async move {
            tokio::select! {
                ending = greeter.serve(socket, peer.ip(), place) => if let Err(error) = ending {
                    tracing::debug!(%error, %peer, "a Kafka connection has failed");
                },
                _ = lost => tracing::debug!(%peer, "a Kafka connection has had to make way"),
            }
        })
    }
}

struct Greeter {
    identity: Option<NodeIdentity>,
    gateway: Arc<Service>,
    node: Arc<KafkaNode>,
    places: Arc<Places>,
}

impl Greeter {
    async fn serve(&self, socket: TcpStream, peer: IpAddr, place: Arc<Place>) -> Result<()> {
        socket.set_nodelay(true)?;
        // The process may end before this connection's first answer. Some clients retry after a reset, but not after an orderly close.
        if self.node.is_stopping() {
            socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        }
        let (patience, node) = (Arc::default(), self.node.clone());
        let serving = if let Some(identity) = &self.identity {
            let tls = TlsAcceptor::from(identity.kafka_acceptor());
            let stream = crate::handshake::accept(tls, socket).await?;
            let stream = Impatient::new(stream, |it| &it.get_ref().0.socket, &patience);
            let (stream, view) = Watched::new(stream, Impatient::socket);
            let (input, output) = tokio::io::split(stream);
            let socket = Arc::new(Accepted { view, patience, place });
            self.gateway.serve(Box::new(input), Box::new(output), peer, socket, node)
        } else {
            let (input, output) = socket.into_split();
            let (input, view) = Watched::new(input, AsRef::as_ref);
            let output = Impatient::new(output, AsRef::as_ref, &patience);
            let socket = Arc::new(Accepted { view, patience, place });
            self.gateway.serve(Box::new(input), Box::new(output), peer, socket, node)
        };
        serving.await;
        Ok(())
    }
}

struct Accepted {
    view: SocketView,
    patience: Arc<OnceLock<Duration>>,
    place: Arc<Place>,
}

impl Socket for Accepted {
    fn has_hung_up(&self) -> bool {
        (self.view.has_hung_up)()
    }

    fn is_all_acknowledged(&self) -> bool {
        (self.view.is_all_acknowledged)()
    }

    fn reset_at_close(&self) {
        (self.view.reset_at_close)();
    }

    fn patience(&self) -> Arc<OnceLock<Duration>> {
        self.patience.clone()
    }

    fn claim(&self, id: CredentialId) -> bool {
        self.place.claim(id)
    }

    fn disown(&self) {
        self.place.disown();
    }
}
