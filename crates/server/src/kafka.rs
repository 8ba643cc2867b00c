//! The Kafka port: accepting, TLS and closing. What is said on it is the caller's business.
//!
//! A connection is never accepted only to be closed, since a client may take that for a wrong setting and fail its
//! records. So a full node leaves newcomers in the backlog, and one that is cut off closes the port.
//! One that is stopping answers the writes that it has begun, and closes the port only once the others no longer name it: see [`linger`].

use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use tidelog_control::Map;
use tidelog_flow::{Census, Meters, Quotas};
use tidelog_node::Node;
use tidelog_protocol::pipe::PipeListener;
use tidelog_protocol::timing::{BACKOFF, POLL, RETRY};
use tidelog_protocol::wire::GREETING_TIME;
use tidelog_protocol::{Brokers, Credential, CredentialId, NameInMap};
use tidelog_security::NodeIdentity;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsAcceptor;

use crate::hang_ups::{SocketView, Watched};
use crate::impatient::Impatient;
use crate::kafka_choking::Choking;
use crate::kafka_writes::Writes;
use crate::places::{Place, Places};
use crate::{NodeHandle, net, spare_descriptors};

/// What its threads are called. They hold nothing of the node's, so a panic on one ends only that connection.
pub(crate) const THREAD_NAME: &str = "kafka";
const MAX_THREADS: usize = 4;
/// How long the other nodes may take to see that a node's links have closed.
const STILL_NAMED_FOR: Duration = RETRY;
/// A connection for each so much of `--memory`.
const BYTES_PER_CONNECTION: usize = 32 << 10;

type Task = Pin<Box<dyn Future<Output = ()> + Send>>;
/// How often the node has found a peer down, and when it last did.
type Losses = (u64, Option<Instant>);

/// What runs behind the Kafka port. The default does nothing.
#[derive(Clone)]
pub struct KafkaService {
    /// Serves one connection until it ends.
    pub serve: Arc<dyn Fn(KafkaConnection) -> Task + Send + Sync>,
    /// Runs from when the port opens.
    pub background: Arc<dyn Fn(KafkaNode) -> Task + Send + Sync>,
    /// Where its own clients dial this node.
    pub pipes: PipeListener,
}

impl Default for KafkaService {
    fn default() -> Self {
        Self {
            serve: Arc::new(|_| Box::pin(async {})),
            background: Arc::new(|_| Box::pin(async {})),
            pipes: PipeListener::default(),
        }
    }
}

/// A client that has connected to the Kafka port.
pub struct KafkaConnection {
    /// What it sends.
    pub input: Box<dyn AsyncRead + Send + Unpin>,
    /// What it is sent.
    pub output: Box<dyn AsyncWrite + Send + Unpin>,
    /// Where it is.
    pub peer: IpAddr,
    /// Once this is set, it fails if anything that it is sent goes unacknowledged for so long.
    pub patience: Arc<OnceLock<Duration>>,
    /// What its socket can be asked.
    pub socket: SocketView,
    /// The node that it has come to.
    pub node: KafkaNode,
}

/// What the Kafka service may ask of its node.
#[derive(Clone, Debug)]
pub struct KafkaNode {
    node: NodeHandle,
    /// The map's count.
    revocations: watch::Receiver<u64>,
    /// The index of its map, as of its last turn.
    pub map_index: Arc<AtomicU64>,
    /// Whether most of its links had lately been slow or lossy then.
    pub has_sick_links: Arc<AtomicBool>,
    standing: watch::Receiver<Standing>,
    choked: Arc<Notify>,
    losses: watch::Receiver<Losses>,
    is_port_closed: watch::Sender<bool>,
    is_cut_off: Arc<AtomicBool>,
    has_ended: Arc<AtomicBool>,
    writes: Writes,
    /// With when the clock began by which they go.
    quotas: (Quotas, std::time::Instant),
    /// Where its busiest clients are counted.
    pub census: Census,
    /// Where consumers are served, apart from the producers.
    pub consumer_threads: Handle,
    /// That of the connection that it was given to.
    place: Option<Arc<Place>>,
}

impl KafkaNode {
    /// The cluster's Kafka listeners, unless the node has yet to join or is stuck.
    pub async fn brokers(self) -> Option<Brokers> {
        self.node.look(Node::brokers).await.flatten()
    }

    /// The stream that has this name in its map, and when it saw that change, unless it is stuck.
    pub async fn name_in_map(self, name: String) -> Option<NameInMap> {
        self.node.look(move |node| node.name_in_map(&name)).await
    }

    /// A credential as its map has it, unless that cannot say, or the node is stuck.
    pub async fn credential(self, id: CredentialId) -> Option<Credential> {
        self.node.credential(id).await
    }

    /// Waits until the node has joined a cluster, and gives a credential that may write to some stream, if there is any.
    pub async fn any_writer(self) -> Option<CredentialId> {
        let find = |node: &Node| {
            node.has_joined()
                .then(|| node.map().credentials().find(|it| it.may_write_somewhere()).map(|it| it.id))
        };
        loop {
            match self.node.look(find).await.flatten() {
                Some(found) => return found,
                None => tokio::time::sleep(RETRY).await,
            }
        }
    }

    /// The meters of a credential's quota, and when the clock began by which they go.
    pub fn meters_of(&self, id: CredentialId) -> (Arc<Meters>, Instant) {
        (self.quotas.0.of(id), self.quotas.1.into())
    }

    /// Ends a little after the credential is revoked, or if the node does not come to know it in the time for a greeting.
    /// It ends at once if the credential has too many connections.
    pub async fn until_refused(mut self, id: CredentialId) {
        let place = self.place.take();
        if place.as_ref().is_some_and(|place| !place.claim(id)) {
            return;
        }
        let known_by = Instant::now() + GREETING_TIME;
        loop {
            self.revocations.mark_unchanged();
            let judge = move |it: &crate::node_loop::NodeLoop| {
                // A credential's first connection must not have to wait for the node's next review to be held to its quota.
                it.node().meters_of(id);
                it.gate.honours(id)
            };
            let verdict = self.node.look_at_loop(judge).await;
            match (&place, verdict) {
                (Some(place), Some(Some(true))) => _ = place.claim(id),
                (Some(place), Some(_)) => place.disown(),
                _ => {}
            }
            match verdict {
                // Its requests are refused already. A client reports such an answer, but after a hang-up may only dial for ever.
                Some(Some(false)) => return tokio::time::sleep(GREETING_TIME).await,
                Some(None) if Instant::now() >= known_by => return,
                Some(None) | None => tokio::time::sleep(BACKOFF).await,
                // The loop has ended, and the process is about to.
                Some(Some(true)) if self.revocations.changed().await.is_err() => std::future::pending().await,
                Some(Some(true)) => {}
            }
        }
    }

    /// Keeps a stopping node running until the result is dropped, unless it is too late to begin a write. A client that
    /// gets no answer must send its records again, and without a producer id they are then stored twice.
    pub fn begin_write(&self) -> Option<impl Send + Sync + use<>> {
        self.writes.begin(std::time::Instant::now())
    }

    /// Ends when it has been told to stop.
    pub async fn until_stopping(mut self) {
        _ = self.standing.wait_for(|it| *it == Standing::Stopping).await;
    }

    /// Ends when it next sends its clients away, since its links are choked.
    pub async fn until_choked(self) {
        self.choked.notified().await;
    }

    /// Ends once its port is closed for links that are sick. After a cut, the connection is dropped instead.
    pub async fn until_port_closed(self) {
        _ = self.is_port_closed.subscribe().wait_for(|it| *it).await;
    }

    /// Says when it has last found a peer down, once that is `after` then.
    pub async fn until_peer_lost(mut self, after: Instant) -> Instant {
        let lost_at = self.losses.wait_for(|(_, at)| *at > Some(after)).await.ok().and_then(|it| it.1);
        match lost_at {
            Some(at) => at,
            None => std::future::pending().await,
        }
    }

    /// Whether it is hanging up on its clients, since it is cut off from most other nodes.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Relaxed)
    }

    /// Whether it lets no more writes begin, and will hang up when they have ended. It says no just after a long pause.
    pub fn is_stopping(&self) -> bool {
        self.writes.is_only_stopping(std::time::Instant::now())
    }

    /// Whether it has just been paused, even briefly.
    pub fn has_just_paused(&self) -> bool {
        self.writes.has_just_paused(std::time::Instant::now())
    }

    /// Whether its loop has ended, and the other nodes have had time to see it go.
    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Relaxed)
    }
}

/// The port, while it is being served.
pub(crate) struct Port {
    standing: watch::Sender<Standing>,
    choking: Choking,
    has_sick_links: Arc<AtomicBool>,
    losses: watch::Sender<Losses>,
    choked: Arc<Notify>,
    revocations: watch::Sender<u64>,
    map_index: Arc<AtomicU64>,
    writes: Writes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    Sound,
    /// It is isolated by links that are sick, and not cut.
    Limping,
    Isolated,
    Stopping,
}

impl Port {
    /// Lets no more writes begin, and says whether all have ended.
    /// Unless it `is_late`, it first goes on for as long as the node cannot end anyway.
    pub fn drain(&self, is_late: bool) -> bool {
        if is_late { self.writes.drain() } else { self.writes.wind_down() }
    }

    /// Tells it how the node is.
    pub fn follow(&self, is_stopping: bool, is_isolated: bool, is_limping: bool) {
        self.writes.on_turn(std::time::Instant::now());
        let standing = match (is_stopping, is_isolated) {
            (true, _) => Standing::Stopping,
            (_, true) if is_limping => Standing::Limping,
            (_, true) => Standing::Isolated,
            _ => Standing::Sound,
        };
        if *self.standing.borrow() != standing {
            self.standing.send_replace(standing);
        }
    }

    /// Tells it how the node's links are.
    pub fn follow_links(&mut self, are_choked: bool, are_sick: bool, peers_lost: u64) {
        if self.has_sick_links.load(Relaxed) != are_sick {
            self.has_sick_links.store(are_sick, Relaxed);
        }
        if self.losses.borrow().0 != peers_lost {
            self.losses.send_replace((peers_lost, Some(Instant::now())));
        }
        if self.choking.on_turn(std::time::Instant::now(), are_choked) {
            tracing::warn!("this node's links are slow or lossy, so it sends Kafka's clients to other nodes");
            self.choked.notify_waiters();
        }
    }

    /// Tells it the map's index, and its count of revocations.
    pub fn follow_map(&self, map: &Map) {
        // Every connection's thread reads it, so it is not written for nothing.
        if self.map_index.load(Relaxed) != map.index() {
            self.map_index.store(map.index(), Relaxed);
        }
        let count = map.revocations();
        if *self.revocations.borrow() != count {
            self.revocations.send_replace(count);
        }
    }
}

/// Keeps Kafka's connections open for a moment after the node's own have closed. A client that is hung up on at once
/// asks another node who leads. If that has yet to see this one go, the client may not ask again for a second.
/// Then the port closes, and the refusals that were held have a moment to leave.
pub(crate) fn linger() {
    std::thread::sleep(STILL_NAMED_FOR + 3 * POLL);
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
    service: KafkaService,
    node: NodeHandle,
    (quotas, census): ((Quotas, std::time::Instant), Census),
) -> Result<Port> {
    // With many small producers these have twice the work of the node's loop, so no core is kept for that alone.
    let cores = std::thread::available_parallelism()?.get();
    let runtime = start_threads(cores)?;
    let socket = runtime.block_on(async { TcpListener::from_std(socket) })?;
    let port = Port {
        standing: watch::Sender::new(Standing::Sound),
        choking: Choking::default(),
        has_sick_links: Arc::default(),
        losses: watch::Sender::default(),
        choked: Arc::default(),
        revocations: watch::Sender::new(0),
        map_index: Arc::default(),
        writes: Writes::default(),
    };
    let node = KafkaNode {
        node,
        revocations: port.revocations.subscribe(),
        map_index: port.map_index.clone(),
        has_sick_links: port.has_sick_links.clone(),
        standing: port.standing.subscribe(),
        choked: port.choked.clone(),
        losses: port.losses.subscribe(),
        is_port_closed: watch::Sender::default(),
        is_cut_off: Arc::default(),
        has_ended: Arc::default(),
        writes: port.writes.clone(),
        quotas,
        census,
        consumer_threads: start_threads(cores.div_ceil(2))?,
        place: None,
    };
    let places = Places::new(connections, identity.is_some());
    runtime.spawn(places.clone().shed_when_overdrawn());
    runtime.spawn((service.background)(node.clone()));
    let greeter = Greeter { identity: identity.cloned(), service, node };
    runtime.spawn(serve(socket.local_addr()?, socket, port.standing.subscribe(), places, greeter));
    Ok(port)
}

fn start_threads(count: usize) -> Result<Handle> {
    let mut builder = Builder::new_multi_thread();
    let runtime =
        builder.worker_threads(count.min(MAX_THREADS)).thread_name(THREAD_NAME).enable_all().build()?;
    // Dropping it would wait for any name look-up that a request has begun.
    Ok(std::mem::ManuallyDrop::new(runtime).handle().clone())
}

async fn serve(
    address: SocketAddr,
    mut socket: TcpListener,
    mut standing: watch::Receiver<Standing>,
    places: Arc<Places>,
    greeter: Greeter,
) {
    let mut tasks = JoinSet::new();
    loop {
        tokio::select! {
            () = accept(socket, &mut tasks, &places, &greeter) => {}
            () = until_unfit(&mut standing) => {}
        }
        // The process is about to end, and its last line must say why.
        if standing.has_changed().is_err() {
            greeter.node.has_ended.store(true, Relaxed);
            return tasks.detach_all();
        }
        // The port has gone first, so that no client comes straight back.
        let is_cut_off = *standing.borrow() == Standing::Isolated;
        greeter.node.is_port_closed.send_replace(!is_cut_off);
        tracing::info!("closed the Kafka port");
        // Meanwhile the service hangs up on the clients that can bear it.
        let is_clear = |it: &Standing| matches!(it, Standing::Sound | Standing::Isolated);
        if is_cut_off || standing.wait_for(is_clear).await.is_ok_and(|it| *it == Standing::Isolated) {
            greeter.node.is_cut_off.store(true, Relaxed);
            tasks.shutdown().await;
            greeter.node.is_cut_off.store(false, Relaxed);
            tracing::info!("hung up on all of Kafka's clients");
        }
        socket = loop {
            if standing.wait_for(|it| *it == Standing::Sound).await.is_err() {
                return;
            }
            match net::listen(address).and_then(TcpListener::from_std) {
                Ok(socket) => break socket,
                Err(error) => tracing::warn!(%error, "cannot reopen the Kafka port"),
            }
            tokio::time::sleep(BACKOFF).await;
        };
        greeter.node.is_port_closed.send_replace(false);
        tracing::info!("reopened the Kafka port");
    }
}

/// Links that are reset come back in a moment, and that is no reason to drop every client.
///
/// The others name a stopping node until they have seen it end. A client could use up its retries on a port that closed sooner.
async fn until_unfit(standing: &mut watch::Receiver<Standing>) {
    let is_unfit = |it: &Standing| matches!(it, Standing::Limping | Standing::Isolated);
    while standing.has_changed().is_ok() && standing.wait_for(is_unfit).await.is_ok() {
        if timeout(BACKOFF, standing.wait_for(|it| !is_unfit(it))).await.is_err() {
            return;
        }
    }
    tokio::time::sleep(STILL_NAMED_FOR).await;
}

async fn accept(socket: TcpListener, tasks: &mut JoinSet<()>, places: &Arc<Places>, greeter: &Greeter) {
    loop {
        while spare_descriptors() == 0 || !places.has_room() {
            tokio::time::sleep(RETRY).await;
        }
        let accepted = tokio::select! {
            Some(_) = tasks.join_next() => continue,
            accepted = socket.accept() => accepted,
        };
        let Ok((socket, peer)) = accepted else {
            tokio::time::sleep(RETRY).await;
            continue;
        };
        let (mut serving, (place, lost)) = (greeter.clone(), places.take());
        serving.node.place = Some(place);
        tasks.spawn(async move {
            tokio::select! {
                ending = serving.serve(socket, peer.ip()) => if let Err(error) = ending {
                    tracing::debug!(%error, %peer, "a Kafka connection has failed");
                },
                _ = lost => tracing::debug!(%peer, "a Kafka connection has had to make way"),
            }
        });
    }
}

#[derive(Clone)]
struct Greeter {
    identity: Option<NodeIdentity>,
    service: KafkaService,
    node: KafkaNode,
}

impl Greeter {
    async fn serve(self, socket: TcpStream, peer: IpAddr) -> Result<()> {
        let Self { identity, service, node } = self;
        socket.set_nodelay(true)?;
        // The process may end before this connection's first answer. Some clients retry after a reset, but not after an orderly close.
        if *node.standing.borrow() == Standing::Stopping {
            socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        }
        let patience = Arc::default();
        let connection = if let Some(identity) = identity {
            let tls = TlsAcceptor::from(identity.kafka_acceptor());
            let stream = crate::handshake::accept(tls, socket).await?;
            let stream = Impatient::new(stream, |it| &it.get_ref().0.socket, &patience);
            let (stream, socket) = Watched::new(stream, Impatient::socket);
            let (input, output) = tokio::io::split(stream);
            KafkaConnection { input: Box::new(input), output: Box::new(output), peer, patience, socket, node }
        } else {
            let (input, output) = socket.into_split();
            let (input, socket) = Watched::new(input, AsRef::as_ref);
            let output = Impatient::new(output, AsRef::as_ref, &patience);
            KafkaConnection { input: Box::new(input), output: Box::new(output), peer, patience, socket, node }
        };
        (service.serve)(connection).await;
        Ok(())
    }
}
