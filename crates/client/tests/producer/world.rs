//! A pool, the model, and a network between them that does its worst.
//!
//! A connection to a node keeps its order until it breaks. Beyond that node, batches and acks are
//! lost, doubled and delayed, and it says when an ack is overdue.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use tidelog_client::machine::{Endpoints, Pool};
use tidelog_client::{Outcome, PoolOptions, ProducerHandle, Write};
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::wire::{
    Ack, AckStatus, Acks, Batch, Batches, Bootstrap, ClientFrame, Contact, Credit, Forebear, Greeting,
    Identity, Members, NodeFrame, Request, Response, Tag,
};
use tidelog_protocol::{
    Address, ClusterId, Instant, Member, NodeId, Now, PartitionId, Random, Versions, codec, frame,
};

use crate::model::Model;

pub const NODES: [&str; 3] = ["a:1", "b:1", "c:1"];

/// The chance of each mishap, for each batch or ack.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub loss: f64,
    pub doubling: f64,
    pub delay: f64,
    pub busy: f64,
    pub reset: f64,
    /// That a node has not heard of a reshard.
    pub stale_map: f64,
}

#[derive(Default)]
pub struct Connections {
    pub open: BTreeMap<ConnId, (Address, Vec<u8>)>,
    pub dialled: u64,
}

#[allow(clippy::large_enum_variant, reason = "few are kept at a time")]
enum Event {
    AtLeader(ConnId, Batches),
    AtClient(ConnId, NodeFrame),
    /// The ack of the batch with this first number must have come by now.
    Due(ConnId, Tag, u64),
}

pub struct World {
    pub pool: Pool,
    pub model: Model,
    pub conditions: Conditions,
    pub random: Random,
    pub net: Connections,
    /// Nodes that leave what they are sent unread.
    pub paused: BTreeSet<Address>,
    /// Nodes that talk to clients but reach no leader.
    pub cut_off: BTreeSet<Address>,
    /// Nodes that say that they are of another cluster.
    pub strangers: BTreeSet<Address>,
    pub strangers_are_restored: bool,
    /// What they then say of the clusters that they descend from, if anything.
    pub forebears: Option<Vec<Forebear>>,
    /// Their stream has the name and the id of ours, and was made at another time.
    pub strangers_are_unrelated: bool,
    /// Partitions that nothing reaches.
    pub unreachable: BTreeSet<PartitionId>,
    /// Every ack takes so many milliseconds, and has the credit of a batch that queued for as long.
    pub overload_ms: Option<u64>,
    pub outcomes: BTreeMap<u64, Outcome>,
    /// All that nodes have heard.
    pub heard: Vec<(Address, ClientFrame)>,
    now: Instant,
    /// The pool gets a turn only when it has asked for one or has news, so a forgotten timer shows.
    wake: Instant,
    events: BTreeMap<Instant, Vec<Event>>,
    /// The batches that their entry node owes an ack for.
    owed: BTreeSet<(ConnId, (u32, u32), u64)>,
    submitted: u64,
}

impl World {
    pub fn new(seed: u64, partitions: u32, options: PoolOptions) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let endpoints = Endpoints::new([Address::from(NODES[0])], Random::from_rng(&mut random));
        let (conditions, net, paused, cut_off, unreachable, outcomes, heard, now, wake, events) =
            Default::default();
        let (pool, model) = (Pool::new(endpoints, options), Model::new(partitions));
        Self {
            pool,
            model,
            conditions,
            random,
            net,
            paused,
            cut_off,
            strangers: BTreeSet::new(),
            strangers_are_restored: false,
            forebears: None,
            strangers_are_unrelated: false,
            unreachable,
            overload_ms: None,
            outcomes,
            heard,
            now,
            wake,
            events,
            owed: BTreeSet::new(),
            submitted: 0,
        }
    }

    /// Gives the record's token, or `None` if the buffer is full. Tokens count from 0.
    pub fn submit(&mut self, producer: ProducerHandle, write: Write<'_>) -> Option<u64> {
        self.pool.submit(self.now, producer, self.submitted, write).ok()?;
        (self.submitted, self.wake) = (self.submitted + 1, self.now);
        Some(self.submitted - 1)
    }

    pub fn run_ms(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now = self.now + Duration::from_millis(1);
            for event in self.events.remove(&self.now).unwrap_or_default() {
                self.happen(event);
            }
            if self.wake <= self.now {
                self.wake = self.pool.turn(self.clock(), &mut self.net);
            }
            while let Some((token, outcome)) = self.pool.next_outcome() {
                assert_eq!(self.outcomes.insert(token, outcome), None, "{token} was answered twice");
            }
            for conn in self.net.open.keys().copied().collect::<Vec<_>>() {
                self.read(conn);
            }
        }
    }

    /// Has every node that the pool is connected to say `frame`.
    pub fn tell(&mut self, frame: &NodeFrame) {
        for conn in self.net.open.keys().copied().collect::<Vec<_>>() {
            self.after_ms(1, Event::AtClient(conn, frame.clone()));
        }
    }

    pub fn batches(&self) -> impl Iterator<Item = (&Address, Batch<'_>)> {
        self.heard.iter().flat_map(|(node, frame)| {
            let batches = if let ClientFrame::Produce(batches) = frame { Some(batches) } else { None };
            batches.into_iter().flat_map(each).map(move |batch| (node, batch))
        })
    }

    fn clock(&self) -> Now {
        Now { instant: self.now, ..Now::default() }
    }

    fn read(&mut self, conn: ConnId) {
        let (node, outbox) = self.net.open.get_mut(&conn).unwrap();
        if self.paused.contains(node) {
            return;
        }
        let (node, bytes) = (node.clone(), std::mem::take(outbox));
        let mut rest = &bytes[..];
        while let Some(body) = frame::take(&mut rest, frame::MAX_REQUEST_BYTES).unwrap() {
            if Greeting::accept(body).is_err() {
                let frame: ClientFrame = codec::decode(body).unwrap();
                self.heard.push((node.clone(), frame.clone()));
                self.serve(conn, &node, frame);
            }
        }
    }

    fn serve(&mut self, conn: ConnId, node: &Address, frame: ClientFrame) {
        let member = |at: usize| Member { id: NodeId(at as u64 + 1), address: NODES[at].into() };
        let reply = match frame {
            ClientFrame::Produce(batches) => {
                each(&batches).filter(|batch| !batch.is_probe()).for_each(|batch| self.owe(conn, batch));
                let is_cut_off = self.cut_off.contains(node);
                return each(&batches).filter(|_| !is_cut_off).for_each(|batch| self.relay(conn, batch));
            }
            ClientFrame::ProducePacked(packed) => {
                return self.serve(conn, node, ClientFrame::Produce(packed.unpack().unwrap()));
            }
            ClientFrame::Gather(_) | ClientFrame::Zone(_) => return,
            ClientFrame::Ping => NodeFrame::Pong,
            ClientFrame::Call(id, request) => NodeFrame::Reply(
                id,
                match request {
                    Request::Members => {
                        let contact = |at| Contact {
                            address: member(at).address,
                            zone: String::new(),
                            is_in_reach: true,
                        };
                        Ok(Response::Members(Members {
                            move_to: None,
                            is_cut_off: false,
                            zone: String::new(),
                            contacts: (0..NODES.len()).map(contact).collect(),
                        }))
                    }
                    Request::Identify => Ok(self.identify(node)),
                    Request::OpenAmong(_, mut partitions) => {
                        partitions.retain(|id| self.model.open().iter().any(|(_, open)| open == id));
                        Ok(Response::OpenAmong(partitions))
                    }
                    Request::Resolve(name) => {
                        let mut answer = self.model.resolve(&name);
                        if let Ok(Response::Resolve(stream, _)) = &mut answer {
                            stream.created_at.0 +=
                                u64::from(self.strangers_are_unrelated && self.strangers.contains(node));
                        }
                        answer
                    }
                    other => panic!("a pool has no business with {other:?}"),
                },
            ),
            other => panic!("a pool has no business with {other:?}"),
        };
        self.after_ms(1, Event::AtClient(conn, reply));
    }

    fn identify(&self, node: &Address) -> Response {
        let is_stranger = self.strangers.contains(node);
        let identity = Identity {
            member: Member { id: NodeId(0), address: NODES[0].into() },
            zone: String::new(),
            versions: Versions::OF_THIS_BUILD,
            closed_by: None,
            bootstrap: Some(Bootstrap {
                cluster: ClusterId(1 + u64::from(is_stranger)),
                voters: Vec::new(),
                restore_from: self.strangers_are_restored.then(String::new),
                version: Versions::OF_THIS_BUILD.newest,
            }),
        };
        match self.forebears.clone().filter(|_| is_stranger) {
            Some(forebears) => Response::IdentifyRestored(identity, forebears),
            None => Response::Identify(identity),
        }
    }

    fn owe(&mut self, conn: ConnId, Batch { tag, first_seq, .. }: Batch<'_>) {
        self.owed.insert((conn, (tag.0, tag.1), first_seq));
        self.after_ms(ACK_TIMEOUT.as_millis() as u64, Event::Due(conn, tag, first_seq));
    }

    fn pay(&mut self, conn: ConnId, Ack { tag: Tag(slot, generation), status }: Ack) {
        let below = if let AckStatus::Committed { next_seq, .. } = status { next_seq } else { u64::MAX };
        let paid = (conn, (slot, generation), 0)..(conn, (slot, generation), below);
        self.owed.extract_if(paid, |_| true).for_each(drop);
    }

    fn relay(&mut self, conn: ConnId, batch: Batch<'_>) {
        if let Some(status) =
            self.model.bounce(&batch).filter(|_| !self.random.random_bool(self.conditions.stale_map))
        {
            // Slow, but not doubled: it never left the client's connection.
            let ms = self.overload_ms.unwrap_or_else(|| self.delay_ms());
            self.after_ms(ms, Event::AtClient(conn, ack(batch.tag, status)));
        } else if !self.unreachable.contains(&batch.partition) {
            self.between_nodes(|| Event::AtLeader(conn, [batch].into_iter().collect()));
        }
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::AtLeader(conn, one) => {
                let batch = each(&one).next().unwrap();
                let status = match self.random.random_bool(self.conditions.busy) {
                    true if self.random.random() => AckStatus::Unavailable,
                    true => AckStatus::Busy,
                    false => self.model.append(&batch, !self.random.random_bool(self.conditions.stale_map)),
                };
                if let Some(ms) = self.overload_ms {
                    let mut acks = Acks::from_iter([Ack { tag: batch.tag, status }]);
                    acks.credit = Credit::after(Duration::from_millis(ms), Duration::from_millis(200));
                    return self.after_ms(ms, Event::AtClient(conn, NodeFrame::Acks(acks)));
                }
                self.between_nodes(|| Event::AtClient(conn, ack(batch.tag, status.clone())));
            }
            Event::Due(conn, tag, first_seq) => {
                if self.owed.contains(&(conn, (tag.0, tag.1), first_seq)) {
                    self.happen(Event::AtClient(conn, ack(tag, AckStatus::Overdue)));
                }
            }
            Event::AtClient(conn, _) if !self.net.open.contains_key(&conn) => {}
            Event::AtClient(conn, frame) => {
                self.wake = self.now;
                if let NodeFrame::Acks(acks) = &frame {
                    acks.iter().for_each(|ack| self.pay(conn, ack));
                }
                if self.random.random_bool(self.conditions.reset) {
                    self.net.close(conn);
                    self.pool.on_closed(self.clock(), conn, &mut self.net);
                } else {
                    self.pool.on_frame(self.clock(), conn, &codec::encode(&frame), &mut self.net);
                }
            }
        }
    }

    fn between_nodes(&mut self, event: impl Fn() -> Event) {
        for _ in 0..1 + u8::from(self.random.random_bool(self.conditions.doubling)) {
            if !self.random.random_bool(self.conditions.loss) {
                let ms = self.delay_ms();
                self.after_ms(ms, event());
            }
        }
    }

    fn delay_ms(&mut self) -> u64 {
        if self.random.random_bool(self.conditions.delay) { self.random.random_range(2..900) } else { 1 }
    }

    fn after_ms(&mut self, ms: u64, event: Event) {
        self.events.entry(self.now + Duration::from_millis(ms)).or_default().push(event);
    }
}

pub fn ack(tag: Tag, status: AckStatus) -> NodeFrame {
    NodeFrame::Acks(Acks::from_iter([Ack { tag, status }]))
}

fn each(batches: &Batches) -> impl Iterator<Item = Batch<'_>> {
    batches.iter().map(|batch| batch.unwrap().0)
}

impl Network for Connections {
    fn dial(&mut self, address: &Address) -> ConnId {
        self.dialled += 1;
        self.open.insert(ConnId(self.dialled), (address.clone(), Vec::new()));
        ConnId(self.dialled)
    }

    fn outbox(&mut self, conn: ConnId) -> Option<&mut Vec<u8>> {
        self.open.get_mut(&conn).map(|(_, outbox)| outbox)
    }

    fn backlog(&self, conn: ConnId) -> usize {
        self.open.get(&conn).map_or(0, |(_, outbox)| outbox.len())
    }

    fn close(&mut self, conn: ConnId) {
        self.open.remove(&conn);
    }
}
