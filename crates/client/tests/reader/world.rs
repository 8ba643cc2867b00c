//! Clients, the cluster, and connections between them that take one tick each way.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;
use std::time::Duration;

use rand::SeedableRng;
use tidelog_client::machine::{Endpoints, Reader};
use tidelog_client::{Error, ReaderOptions, Records};
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::wire::{Greeting, NodeFrame};
use tidelog_protocol::{Address, HashRange, Instant, KeyHash, NodeId, Now, Offset, Random, codec, frame};

use crate::cluster::{Ailment, Cluster};
use crate::lineage::{Lineage, NODES, member};

pub const TICK_MS: u64 = 5;

/// A state machine, and the application that polls it.
pub trait App {
    fn endpoint(&mut self) -> &mut dyn Endpoint;
    /// Polls the machine, and says whether it wants a turn.
    fn work(&mut self, now: Instant) -> bool;
}

pub struct Client<A> {
    pub app: A,
    /// It runs no code, and what is sent to it waits.
    pub paused: bool,
    inbox: Vec<(ConnId, Option<NodeFrame>)>,
    /// It gets a turn only when it has asked for one or has news, so a forgotten timer shows.
    wake: Instant,
}

#[derive(Default)]
pub struct Connections {
    /// Each one's client, node and unread bytes.
    pub open: BTreeMap<ConnId, (usize, NodeId, Vec<u8>)>,
    written: BTreeSet<ConnId>,
    closed: Vec<(NodeId, ConnId)>,
    dialled: u64,
    dialler: usize,
}

pub struct World<A> {
    pub cluster: Cluster,
    pub clients: BTreeMap<usize, Client<A>>,
    pub net: Connections,
    pub now: Instant,
    pub random: Random,
    started: usize,
}

impl<A: App> World<A> {
    pub fn new(seed: u64, lineage: Lineage) -> Self {
        let (clients, net, now, started) = Default::default();
        Self {
            cluster: Cluster::new(seed, lineage),
            clients,
            net,
            now,
            random: Random::seed_from_u64(!seed),
            started,
        }
    }

    pub fn start(&mut self, app: impl FnOnce(Endpoints) -> A) -> usize {
        let seeds: Vec<_> = (1..=NODES).map(|node| member(NodeId(node)).address).collect();
        let app = app(Endpoints::new(seeds, Random::from_rng(&mut self.random)));
        self.started += 1;
        self.clients.insert(self.started, Client { app, paused: false, inbox: Vec::new(), wake: self.now });
        self.started
    }

    pub fn kill(&mut self, client: usize) -> A {
        let conns = self.net.open.extract_if(.., |_, (owner, ..)| *owner == client);
        conns.for_each(|(conn, (_, node, _))| self.cluster.on_closed(self.now, node, conn));
        self.clients.remove(&client).unwrap().app
    }

    pub fn app(&mut self, client: usize) -> &mut A {
        &mut self.clients.get_mut(&client).unwrap().app
    }

    pub fn run_ms(&mut self, ms: u64) {
        (0..ms / TICK_MS).for_each(|_| self.tick());
    }

    /// Runs until `is_done`, which must take less than `limit_ms`. It gives how long it took.
    #[track_caller]
    pub fn run_until(&mut self, limit_ms: u64, mut is_done: impl FnMut(&mut Self) -> bool) -> u64 {
        let mut took_ms = 0;
        while !is_done(self) {
            assert!(took_ms < limit_ms, "still not done after {limit_ms} ms");
            self.tick();
            took_ms += TICK_MS;
        }
        took_ms
    }

    pub fn tick(&mut self) {
        self.now = self.now + Duration::from_millis(TICK_MS);
        self.run_clients();
        self.net.closed.drain(..).for_each(|(node, conn)| self.cluster.on_closed(self.now, node, conn));
        self.run_nodes();
    }

    fn run_clients(&mut self) {
        let now = Now { instant: self.now, ..Now::default() };
        for (id, client) in self.clients.iter_mut().filter(|(_, client)| !client.paused) {
            self.net.dialler = *id;
            // The application goes first, as it may when a paused process wakes.
            let mut wants_turn =
                client.app.work(self.now) || client.wake <= self.now || !client.inbox.is_empty();
            for (conn, frame) in client.inbox.drain(..) {
                match frame {
                    None => client.app.endpoint().on_closed(now, conn, &mut self.net),
                    Some(_) if !self.net.open.contains_key(&conn) => {}
                    Some(frame) => {
                        client.app.endpoint().on_frame(now, conn, &codec::encode(&frame), &mut self.net)
                    }
                }
            }
            while wants_turn {
                client.wake = client.app.endpoint().turn(now, &mut self.net);
                wants_turn = client.app.work(self.now);
            }
        }
    }

    fn run_nodes(&mut self) {
        let is = |ailment, node: &NodeId| self.cluster.ailing.get(node) == Some(&ailment);
        let reset: Vec<_> = self.net.open.extract_if(.., |_, (_, node, _)| is(Ailment::Dead, node)).collect();
        let is_read =
            |conn: &ConnId| self.net.open.get(conn).is_none_or(|(_, node, _)| !is(Ailment::Paused, node));
        for conn in self.net.written.extract_if(.., is_read).collect::<Vec<_>>() {
            let Some((_, node, outbox)) = self.net.open.get_mut(&conn) else { continue };
            let mut rest = &std::mem::take(outbox)[..];
            while let Some(body) = frame::take(&mut rest, frame::MAX_REQUEST_BYTES).unwrap() {
                if Greeting::accept(body).is_err() {
                    self.cluster.on_frame(self.now, *node, conn, codec::decode(body).unwrap());
                }
            }
        }
        for (conn, (client, node, _)) in reset {
            self.cluster.on_closed(self.now, node, conn);
            self.clients.get_mut(&client).unwrap().inbox.push((conn, None));
        }
        self.cluster.turn(self.now);
        for (conn, frame) in self.cluster.outgoing.drain(..) {
            if let Some((client, ..)) = self.net.open.get(&conn) {
                self.clients.get_mut(client).unwrap().inbox.push((conn, Some(frame)));
            }
        }
    }
}

impl Network for Connections {
    fn dial(&mut self, address: &Address) -> ConnId {
        let node = (1..=NODES).map(NodeId).find(|node| member(*node).address == *address).unwrap();
        self.dialled += 1;
        self.open.insert(ConnId(self.dialled), (self.dialler, node, Vec::new()));
        ConnId(self.dialled)
    }

    fn outbox(&mut self, conn: ConnId) -> Option<&mut Vec<u8>> {
        self.written.insert(conn);
        self.open.get_mut(&conn).map(|(.., outbox)| outbox)
    }

    fn backlog(&self, _: ConnId) -> usize {
        0
    }

    fn close(&mut self, conn: ConnId) {
        self.closed.extend(self.open.remove(&conn).map(|(_, node, _)| (node, conn)));
    }
}

/// The offsets that have been delivered for each key.
#[derive(Default)]
pub struct Output {
    pub offsets: BTreeMap<KeyHash, Vec<Offset>>,
    pub count: usize,
}

impl Output {
    pub fn add(&mut self, records: &Records) {
        records
            .iter()
            .for_each(|saved| self.offsets.entry(saved.record.hash).or_default().push(saved.offset));
        self.count += records.len();
    }

    pub fn of(&self, key: KeyHash) -> &[Offset] {
        self.offsets.get(&key).map_or(&[], Vec::as_slice)
    }

    /// Whether it is every record of `range`, once and in order.
    pub fn is_all_of(&self, range: HashRange, lineage: &Lineage) -> bool {
        let mut keys = lineage.history.iter();
        keys.all(|(key, offsets)| self.of(*key) == if range.contains(*key) { &offsets[..] } else { &[] })
    }
}

/// An application with a plain reader.
pub struct Reading {
    pub reader: Reader,
    pub output: Output,
    /// How many more batches it will take.
    pub appetite: usize,
    pub ended: Option<Result<(), Error>>,
}

impl App for Reading {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.reader
    }

    fn work(&mut self, _: Instant) -> bool {
        while self.ended.is_none() && self.appetite > 0 {
            match self.reader.poll() {
                Poll::Ready(Ok(Some(records))) => self.output.add(&records),
                Poll::Ready(ending) => self.ended = Some(ending.map(drop)),
                Poll::Pending => break,
            }
            self.appetite -= 1;
        }
        self.reader.wants_turn()
    }
}

impl World<Reading> {
    pub fn read(&mut self, options: ReaderOptions) -> usize {
        let reader = |endpoints| Reader::new(endpoints, "readings", options);
        self.start(|endpoints| Reading {
            reader: reader(endpoints),
            output: Output::default(),
            appetite: usize::MAX,
            ended: None,
        })
    }

    pub fn has_read_all(&self, client: usize, range: HashRange) -> bool {
        self.clients[&client].app.output.is_all_of(range, &self.cluster.lineage)
    }

    /// Runs until a reader has ended, and says how.
    #[track_caller]
    pub fn ending(&mut self, client: usize) -> Result<(), Error> {
        self.run_until(60_000, |world| world.app(client).ended.is_some());
        self.app(client).ended.clone().unwrap()
    }
}
