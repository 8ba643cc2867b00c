//! The machines, the network between them, and the loop that moves time on.
//!
//! A process gets a turn when it asked for one, or a moment after something has arrived for it. It is
//! handed all that is waiting, as the real shell would. After every turn the checks look at what changed.

mod apps;
mod clients;
mod cluster;
mod compaction;
mod cpu;
mod faults;
mod files;
mod giving_up;
mod kafka_members;
mod lost_records;
mod meter;
mod object_store;
mod ports;
mod receiving;
mod replaying;
mod restoring;
mod saved;
mod server;
mod setup;
mod topic;
mod transactions;
mod traps;
mod workers;

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use tidelog_node::Node;
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::thresholds::Thresholds;
use tidelog_protocol::{Instant, NodeId, Now, Random, frame, work};

pub use self::clients::Producer;
pub(crate) use self::cluster::RECOVERY_TIME;
use self::cpu::Cpu;
pub use self::faults::{Damage, Restoration};
pub use self::saved::SavedCluster;
use self::server::Server;
pub use self::setup::{DiskSpeed, Setup};
use crate::agenda::Agenda;
use crate::check::Checker;
use crate::clients::{Client, Consumer, Gateway, Operator, TopicClient, Worker};
use crate::dice::Dice;
use crate::host::PerHost;
use crate::net::{Arrival, Closing, Net, Packets, Sockets};
use crate::objects::{ObjectStore, Service};
use crate::{Checked, Host, require, trace};
pub use lost_records::Printed;

/// A process that asks for this many turns at once, with nothing new to look at, would burn a core.
const MAX_IDLE_SPINS: u32 = 2000;

/// A cluster, its clients, and everything around them.
pub struct World {
    /// No node reads a topic from before version 3 until then.
    pub read_old_topics_at: Instant,
    setup: Setup,
    now: Instant,
    random: Random,
    net: Net,
    pub(crate) objects: ObjectStore,
    /// The cluster that this one was restored from, which goes on running beside it.
    pub(crate) predecessor: Option<Box<World>>,
    /// Whether the restore from that one may leave gaps.
    after_gaps: tidelog_protocol::wire::AfterGaps,
    /// Whether it is to have the shipped logs.
    mishaps: replaying::Mishaps,
    /// Some machine has been given a disk from a backup.
    has_old_disk: bool,
    /// The incarnations that the operator has given up.
    given_up: Vec<NodeId>,
    turns: Agenda<Host>,
    /// Where tasks wait to be joined, if they run late.
    tasks: Option<Arc<work::Queue>>,
    cpus: PerHost<Cpu>,
    servers: Vec<Server>,
    gateways: Vec<Gateway>,
    consumers: Vec<Consumer>,
    workers: Vec<Worker>,
    topic_clients: Vec<Box<dyn TopicClient>>,
    apps: Vec<apps::AppProcess>,
    operator: Option<Operator>,
    pub(crate) checker: Checker,
    /// The node whose turn it just was, if a replica there was born, elected or changed its phase.
    pub(crate) milestone_on: Option<usize>,
}

impl World {
    /// A world without machines.
    pub fn new(setup: Setup, seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let net = Net::new(setup.conditions, random.fork());
        let (now, turns, cpus, servers, gateways, consumers, workers, operator, checker, milestone_on) =
            Default::default();
        let objects = ObjectStore::new(setup.store.unwrap_or(Service::GOOD), Random::seed_from_u64(!seed));
        trace::set_scene(now, None);
        Self {
            tasks: setup.runs_tasks_late.then(Arc::default),
            setup,
            now,
            random,
            net,
            objects,
            predecessor: None,
            after_gaps: tidelog_protocol::wire::AfterGaps::Refuse,
            mishaps: Default::default(),
            has_old_disk: false,
            given_up: Vec::new(),
            turns,
            cpus,
            servers,
            gateways,
            consumers,
            workers,
            topic_clients: Vec::new(),
            apps: Vec::new(),
            operator,
            checker,
            milestone_on,
            read_old_topics_at: Instant(0),
        }
    }

    /// The simulated time.
    pub fn now(&self) -> Instant {
        self.now
    }

    /// Sums up every frame that has been sent, and when.
    pub fn fingerprint(&self) -> u64 {
        self.net.fingerprint
    }

    /// How many have been sent so far.
    pub fn packets(&self) -> Packets {
        self.net.packets
    }

    /// Lets time pass.
    pub fn run_for(&mut self, duration: Duration) -> Checked {
        self.run_until(duration, |_| false).map(drop)
    }

    /// Stops right after the event that makes `condition` true, or at `limit`. Says whether it came true.
    pub fn run_until(&mut self, limit: Duration, mut condition: impl FnMut(&Self) -> bool) -> Checked<bool> {
        let deadline = self.now + limit;
        while !condition(self) {
            if !self.step(deadline)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Runs the next turn of any process. If there is none by `deadline`, moves on to then and says so.
    pub fn step(&mut self, deadline: Instant) -> Checked<bool> {
        self.milestone_on = None;
        if let Some(old) = &mut self.predecessor {
            old.run_for(self.now - old.now)?;
        }
        loop {
            while let Some(host) = self.net.next_to_wake() {
                self.wake(host);
            }
            let (network_at, turn_at) = (self.net.next_at(), self.turns.next_at());
            self.set_time(network_at.min(turn_at).min(deadline.max(self.now)));
            if network_at == self.now {
                self.net.step();
            } else if turn_at > self.now {
                return Ok(false);
            } else if let Some(host) = self.turns.pop().filter(|host| self.is_due(*host)) {
                trace::set_scene(self.now, Some(host));
                self.turn(host)?;
                trace::set_scene(self.now, None);
                return Ok(true);
            }
        }
    }

    fn set_time(&mut self, now: Instant) {
        self.now = now;
        self.net.set_time(now);
        if self.setup.store.is_some() {
            self.objects.set_time(now);
        }
        if self.net.has_held_up {
            self.checker.clocks.first_stall_at.get_or_insert(self.checker.clocks.now);
        }
        self.checker.clocks.now = now;
        trace::set_scene(now, None);
    }

    fn cpu(&mut self, host: Host) -> &mut Cpu {
        self.cpus.of(host)
    }

    fn is_due(&self, host: Host) -> bool {
        self.cpus.get(host).is_some_and(|cpu| cpu.turn_at == self.now && !cpu.is_paused)
    }

    fn wake(&mut self, host: Host) {
        self.wake_at(host, self.now);
    }

    /// No turn comes on the dot, which lets arrivals gather into batches.
    fn wake_at(&mut self, host: Host, at: Instant) {
        if at.max(self.now) + self.setup.reaction_time < self.cpu(host).turn_at {
            let at = Instant(at.max(self.now).0 + 1) + self.random.up_to(self.setup.reaction_time);
            self.cpu(host).turn_at = at;
            self.turns.add(at, host);
        }
    }

    /// A new process runs on `host`.
    fn begin_process(&mut self, host: Host) {
        self.net.process_started(host);
        *self.cpu(host) =
            Cpu { started_at: self.now, wall_skew_ms: self.cpu(host).wall_skew_ms, ..Cpu::default() };
        self.wake(host);
    }

    fn turn(&mut self, host: Host) -> Checked {
        self.setup.thresholds.use_on_this_thread();
        work::Queue::use_on_this_thread(self.tasks.clone());
        let (now, cpu) = (self.now, *self.cpu(host.machine()));
        let moment = cpu.read_clocks(now, &mut self.random);
        self.cpu(host).turn_at = Instant::NEVER;
        let had_arrivals = self.net.has_arrivals(host);
        let client: &mut dyn Client = match host {
            Host::Node(node) => {
                let sent = |world: &Self| world.node(node).map(Node::catch_up_bytes);
                let (before, wake_at) = (sent(self), self.turn_node(node, moment)?);
                // It sends history a page in each turn, until the reader's credit is used up.
                if sent(self) > before {
                    self.cpu(host).idle_spins = 0;
                }
                return self.end_turn(host, had_arrivals, wake_at);
            }
            Host::Kafka(node) => {
                return self.turn_kafka(node, moment).and_then(|at| self.end_turn(host, had_arrivals, at));
            }
            Host::Http(node) => {
                return self.turn_http(node, moment).and_then(|at| self.end_turn(host, had_arrivals, at));
            }
            Host::App(app) => {
                return self.turn_app(app, moment).and_then(|at| self.end_turn(host, had_arrivals, at));
            }
            Host::Gateway(index) => &mut self.gateways[index],
            Host::Consumer(index) => &mut self.consumers[index],
            Host::Worker(index) => &mut self.workers[index],
            Host::TopicClient(index) => &mut *self.topic_clients[index],
            Host::Operator => self.operator.as_mut().expect("it was woken"),
        };
        let mut sockets = self.net.sockets(host);
        while let Some(arrival) = sockets.next_arrival() {
            hand_over(arrival, moment.local, client.endpoint(), &mut sockets)?;
        }
        let wake_at = client.turn(moment, &mut sockets, &mut self.checker)?;
        drop(sockets);
        self.end_turn(host, had_arrivals, wake_at)
    }

    fn end_turn(&mut self, host: Host, had_arrivals: bool, local_wake_at: Instant) -> Checked {
        let now = self.now;
        let cpu = self.cpu(host);
        let wake_at = cpu.real_time_of(local_wake_at);
        cpu.idle_spins = if wake_at <= now { cpu.idle_spins + u32::from(!had_arrivals) } else { 0 };
        require!(Sanity, cpu.idle_spins < MAX_IDLE_SPINS, "{host} spins");
        self.wake_at(host, wake_at);
        Ok(())
    }
}

impl Drop for World {
    /// A trace ends with how things stood, which is where the search for a cause begins.
    fn drop(&mut self) {
        Thresholds::Usual.use_on_this_thread();
        work::Queue::use_on_this_thread(None);
        for node in self.nodes() {
            trace::set_scene(self.now, Some(Host::Node(node)));
            tracing::info!("ends with map {:?}", self.map_on(node).map(|map| map.index()));
            self.replicas_on(node).iter().for_each(|replica| tracing::info!("ends with {replica}"));
        }
    }
}

fn hand_over(arrival: Arrival, now: Now, endpoint: &mut dyn Endpoint, sockets: &mut Sockets<'_>) -> Checked {
    match arrival {
        Arrival::Accepted(_) => {}
        Arrival::Bytes(conn) => endpoint.on_bytes(now, conn),
        Arrival::Closed(conn, closing) => {
            tracing::trace!("{conn:?} closed: {closing:?}");
            if closing == Closing::Hangup {
                endpoint.on_hangup(conn);
            }
            endpoint.on_closed(now, conn, sockets);
        }
        Arrival::Frame(conn, frame) => {
            let body = &frame[frame::HEADER_BYTES..];
            require!(
                Sanity,
                body.len() <= endpoint.frame_limit(conn),
                "a frame is over its receiver's limit"
            );
            tracing::trace!("{}", sockets.describe(conn, body));
            endpoint.on_frame(now, conn, body, sockets as &mut dyn Network);
        }
    }
    Ok(())
}
