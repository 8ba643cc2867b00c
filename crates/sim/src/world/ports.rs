//! A node's real Kafka and Kinesis gateways. Each is a process of its own on the node's machine, which starts, pauses and dies with the node.

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};

use axum::Router;
use axum::body::{Body, to_bytes};
use futures_util::future::BoxFuture;
use tidelog_client::{BeginWrite, Client};
use tidelog_kafka::{Service, Socket, Standing};
use tidelog_ports::kafka::{Counters, KafkaNode, LINGER, Listener, Look, Port, Shell, listen};
use tidelog_ports::{Gate, Stop, Writes};
use tidelog_protocol::{ClusterId, Instant};
use tidelog_security::{Authority, NodeIdentity};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tower_service::Service as _;

use super::World;
use crate::apps::http;
use crate::clients::Moment;
use crate::dice::Dice;
use crate::tasks::{Probe, Stream, Tasks, lock};
use crate::{Checked, Host};

/// Its keys differ from run to run, but nothing depends on their values.
pub(super) static IDENTITY: LazyLock<NodeIdentity> = LazyLock::new(|| {
    Authority::generate().and_then(|it| it.issue("node", None)).expect("an authority can be made")
});

/// One node's.
pub(super) struct Ports {
    kafka: Tasks,
    http: Tasks,
    life: Life,
    looks: Looks,
    door: Arc<Door>,
    router: Router,
    http_writes: Writes,
}

enum Life {
    Running(Port),
    Stopping(Port, Stop),
    /// The node's loop has ended, and its process will then.
    Lingering(Instant),
}

/// What the gateway has asked its node.
#[derive(Clone, Default)]
struct Looks(Arc<Mutex<Vec<Look>>>);

impl Shell for Looks {
    fn look(&self, look: Look) {
        lock(&self.0).push(look);
    }

    fn consumer_threads(&self) -> Handle {
        Handle::current()
    }
}

/// The Kafka port's listening socket.
struct Door {
    is_open: AtomicBool,
    backlog: Mutex<mpsc::UnboundedSender<(Stream, IpAddr)>>,
    gateway: Arc<Service>,
    node: Arc<KafkaNode>,
}

struct Open(Arc<Door>, mpsc::UnboundedReceiver<(Stream, IpAddr)>);

impl Door {
    fn open(self: &Arc<Self>) -> Open {
        let (backlog, waiting) = mpsc::unbounded_channel();
        *lock(&self.backlog) = backlog;
        self.is_open.store(true, Relaxed);
        Open(self.clone(), waiting)
    }
}

impl Listener for Open {
    async fn accept(&mut self) -> BoxFuture<'static, ()> {
        let (stream, peer) = self.1.recv().await.expect("its door has the sender");
        let (gateway, node, socket) = (self.0.gateway.clone(), self.0.node.clone(), Arc::new(stream.end()));
        if node.is_stopping() {
            socket.reset_at_close();
        }
        let (input, output) = tokio::io::split(stream);
        Box::pin(async move { gateway.serve(Box::new(input), Box::new(output), peer, socket, node).await })
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.0.is_open.store(false, Relaxed);
    }
}

impl Ports {
    /// Call this after each of the node's turns. It says whether the node is stopping, and may end.
    pub fn follow(&mut self, now: Instant, gate: &mut Gate) -> bool {
        match &mut self.life {
            Life::Running(port) => port.follow(self.kafka.instant(now), &gate.node, false),
            Life::Stopping(port, stop) => {
                port.follow(self.kafka.instant(now), &gate.node, true);
                return stop.advance(now, &mut gate.node, Some(port), &self.http_writes);
            }
            Life::Lingering(_) => {}
        }
        false
    }

    pub fn begin_stop(&mut self, stop: Stop) {
        self.life = match std::mem::replace(&mut self.life, Life::Lingering(Instant::NEVER)) {
            Life::Running(port) => Life::Stopping(port, stop),
            later => later,
        };
    }
}

impl World {
    /// Starts the gateways of a node that has just started, if nodes have any.
    pub(super) fn start_ports(&mut self, index: usize) {
        let server = &mut self.servers[index];
        let Some(process) = server.process.as_mut().filter(|_| self.setup.has_ports) else { return };
        let (kafka, http) = (Tasks::new(self.random.fork()), Tasks::new(self.random.fork()));
        let (quotas, census, looks, http_writes) = Default::default();
        let counters = Counters { quotas, census, clock_start: kafka.instant(Instant(0)) };
        process.gate.node.share_quotas(counters.quotas.clone());
        process.gate.node.share_census(counters.census.clone());
        let (port, node) = Port::new(Looks::clone(&looks), counters);
        let (config, identity) = (&server.config, self.setup.is_secured.then(|| &*IDENTITY));
        let client = Client::new(config.advertise.as_str()).expect("it is an address").in_zone(&config.zone);
        let is_restart = std::mem::replace(&mut server.has_had_ports, true);
        let door = kafka.enter(|| {
            let gateway =
                Arc::new(Service::new((&client, &client), identity, config.memory_bytes, is_restart));
            tokio::spawn(gateway.clone().keep_spare_ids(node.clone()));
            let backlog = Mutex::new(mpsc::unbounded_channel().0);
            let door = Arc::new(Door { is_open: false.into(), backlog, gateway, node: node.clone() });
            let reopened = door.clone();
            tokio::spawn(listen(node, door.open(), move || Ok(reopened.open())));
            door
        });
        let router = http.enter(|| tidelog_kinesis::routes(&client, identity, config.memory_bytes));
        server.ports =
            Some(Ports { kafka, http, life: Life::Running(port), looks, door, router, http_writes });
        Host::Node(index).ports().for_each(|host| self.begin_process(host));
    }

    /// Ends them. Their peers hear of that, unless the machine has gone `silent`.
    pub(super) fn end_ports(&mut self, index: usize, silent: bool) {
        let had_ports = self.servers[index].ports.take().is_some();
        for host in Host::Node(index).ports().filter(|_| had_ports) {
            if silent { self.net.power_lost(host) } else { self.net.process_ended(host) }
        }
    }

    /// Ends a node that has finished its stop. Its gateways run for a moment more.
    pub(super) fn end_stop(&mut self, index: usize) {
        let mut ports = self.servers[index].ports.take();
        if self.end_process(index) {
            tracing::info!("n{index} has stopped");
            self.net.process_ended(Host::Node(index));
        }
        ports.iter_mut().for_each(|it| it.life = Life::Lingering(self.now + LINGER));
        self.servers[index].ports = ports;
    }

    pub(super) fn turn_kafka(&mut self, index: usize, moment: Moment) -> Checked<Instant> {
        let (host, server, now) = (Host::Kafka(index), &mut self.servers[index], moment.local.instant);
        let Some(ports) = &mut server.ports else { return Ok(Instant::NEVER) };
        if matches!(ports.life, Life::Lingering(until) if until <= moment.real) {
            self.end_ports(index, false);
            return Ok(Instant::NEVER);
        }
        let mut sockets = self.net.sockets(host);
        for (conn, stream) in ports.kafka.receive(now, &mut sockets) {
            _ = lock(&ports.door.backlog).send((stream, sockets.peer(conn).ip()));
        }
        loop {
            ports.kafka.run(moment.local)?;
            let looks = std::mem::take(&mut *lock(&ports.looks.0));
            if looks.is_empty() {
                break;
            }
            looks.into_iter().for_each(|look| _ = server.process.as_ref().map(|it| look(&it.gate)));
        }
        sockets.set_listening(ports.door.is_open.load(Relaxed));
        let wake_at = ports.kafka.transmit(now, &mut sockets);
        drop(sockets);
        self.servers[index].ports.iter().for_each(|it| it.kafka.answer_probes(|it| self.probe(index, it)));
        Ok(wake_at)
    }

    /// What comes of a dial from the node `from`, unless that still hangs.
    fn probe(&self, from: usize, probe: &Probe) -> Option<io::Result<()>> {
        let Some(host @ Host::Node(node)) = Host::at(&probe.node) else { return None };
        if !self.net.reaches(Host::Node(from), host) {
            return None;
        }
        if !self.is_running(node) {
            return Some(Err(ErrorKind::ConnectionRefused.into()));
        }
        self.cpus.get(host).is_some_and(|it| !it.is_paused).then_some(Ok(()))
    }

    pub(super) fn turn_http(&mut self, index: usize, moment: Moment) -> Checked<Instant> {
        let (server, now) = (&mut self.servers[index], moment.local.instant);
        let Some(ports) = &mut server.ports else { return Ok(Instant::NEVER) };
        let node = server.process.as_ref().map(|it| &it.gate.node).filter(|it| it.has_joined());
        let cluster = node.and_then(|it| Some(it.map().bootstrap()?.cluster));
        let mut sockets = self.net.sockets(Host::Http(index));
        for (_, stream) in ports.http.receive(now, &mut sockets) {
            let (router, writes) = (ports.router.clone(), ports.http_writes.clone());
            ports.http.enter(|| drop(tokio::spawn(serve_http(stream, router, writes, cluster))));
        }
        if ports.http.has_no_tasks() {
            return Ok(Instant::NEVER);
        }
        ports.http.run(moment.local)?;
        Ok(ports.http.transmit(now, &mut sockets))
    }
}

/// Serves a connection's one request. As a real server does, it drops that when the client hangs up.
async fn serve_http(stream: Stream, mut router: Router, writes: Writes, cluster: Option<ClusterId>) {
    let Some(message) = stream.receive().await else { return };
    let mut request = http::Request::decode(&message).into_http().map(Body::from);
    let begin_write: BeginWrite =
        Arc::new(move || writes.begin(tokio::time::Instant::now()).map(|it| Box::new(it) as _));
    request.extensions_mut().insert(begin_write);
    cluster.into_iter().for_each(|it| _ = request.extensions_mut().insert(it));
    tokio::select! {
        biased;
        Ok(response) = router.call(request) => {
            let status = response.status().as_u16();
            let body = to_bytes(response.into_body(), usize::MAX).await.expect("the body is in memory");
            stream.send(&http::Response::of(status, &body).encode());
        }
        _ = stream.receive() => {}
    }
}
