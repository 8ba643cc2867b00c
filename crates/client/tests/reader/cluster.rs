//! Nodes as a client sees them. The lineage is a model, and the groups' shard is the real one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use tidelog_groups::{Command, Coordinator, CoordinatorShard, MemberConnections, Order};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{
    Bootstrap, Call, CallId, Caller, ClientFrame, Contact, GroupRequest, GroupResponse, Identity, Members,
    NodeFrame, Push, Refusal, Request, Response, Shards, Subscription, SubscriptionId,
};
use tidelog_protocol::{
    BootId, ClusterId, Instant, NodeId, PageWriter, Random, Record, Stream, Timestamp, Versions,
};

use crate::lineage::{Lineage, NODES, STREAM, member};

const PAGE_BYTES: i64 = 16 << 10;
const COMMIT_TAKES: Duration = Duration::from_millis(5);

/// What is wrong with a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    /// It refuses connections.
    Dead,
    /// It takes connections and says nothing.
    Paused,
    /// It answers pings and calls, and sends no history.
    DiskStuck,
    /// It answers pings and calls, and sends no pages at all.
    Stranded,
    /// It serves as usual, and says that it is slow whenever it is spoken to.
    Quarantined,
    /// It is listed as a holder, and sends readers elsewhere.
    Empty,
}

struct Served {
    node: NodeId,
    subscription: Subscription,
    credit: i64,
}

pub struct Cluster {
    pub lineage: Lineage,
    pub ailing: BTreeMap<NodeId, Ailment>,
    /// A node that says that it is of another cluster.
    pub stranger: Option<NodeId>,
    pub is_restored: bool,
    /// How many more questions about one partition are put off, if any are to be answered.
    pub busy_answers: Option<u32>,
    /// How many reshards a node's map may be behind.
    pub staleness: u64,
    /// The chance that a call to the coordinator is lost, and the chance that it comes again late.
    pub relay_mishaps: f64,
    pub value_bytes: usize,
    pub stream_deleted: bool,
    pub shard: CoordinatorShard,
    connections: MemberConnections,
    pub coordinator: Option<Coordinator>,
    pub entries: u64,
    pub lookups: u64,
    pub sent_bytes: usize,
    pub outgoing: Vec<(ConnId, NodeFrame)>,
    /// As on a real node, these may come after a connection's first pages.
    identities: Vec<(ConnId, NodeFrame)>,
    served: BTreeMap<(ConnId, SubscriptionId), Served>,
    late: BTreeMap<Instant, (Call, GroupRequest)>,
    committing: VecDeque<(Instant, Command)>,
    random: Random,
}

impl Cluster {
    pub fn new(seed: u64, lineage: Lineage) -> Self {
        let shard = CoordinatorShard::default();
        Self {
            lineage,
            ailing: BTreeMap::new(),
            stranger: None,
            is_restored: false,
            busy_answers: None,
            staleness: 0,
            relay_mishaps: 0.0,
            value_bytes: 8,
            stream_deleted: false,
            connections: MemberConnections::default(),
            coordinator: Some(Coordinator::new(Instant(0), &shard, Shards(1))),
            shard,
            entries: 0,
            lookups: 0,
            sent_bytes: 0,
            outgoing: Vec::new(),
            identities: Vec::new(),
            served: BTreeMap::new(),
            late: BTreeMap::new(),
            committing: VecDeque::new(),
            random: Random::seed_from_u64(seed),
        }
    }

    /// A new leader takes over the shard. What the last one proposed may or may not survive.
    pub fn elect(&mut self, now: Instant) {
        if let Some((_, command)) = self.committing.pop_front().filter(|_| self.random.random()) {
            self.entries += 1;
            self.shard.apply(self.entries, &command);
        }
        self.coordinator = Some(Coordinator::new(now, &self.shard, Shards(1)));
    }

    /// The nodes that are serving subscriptions.
    pub fn serving(&self) -> impl Iterator<Item = NodeId> {
        self.served.values().map(|served| served.node)
    }

    /// Tells every subscriber that this node leads now.
    pub fn hint(&mut self, leader: NodeId) {
        let hints = self.served.keys().map(|(conn, id)| (*conn, NodeFrame::Push(*id, Push::Leader(leader))));
        self.outgoing.extend(hints);
    }

    /// Every close here is a hang-up, which is the harder case for a member that lives.
    pub fn on_closed(&mut self, now: Instant, node: NodeId, conn: ConnId) {
        self.connections.on_hangup(conn);
        if let Some((report, _)) = self.connections.on_closed(now, conn)
            && self.ailing.get(&node) != Some(&Ailment::Dead)
        {
            let caller = Caller { node, boot: BootId(1), conn, relay: None };
            self.relay(now, Call { caller, id: CallId(0) }, report);
        }
        let subscriptions = (conn, SubscriptionId(0))..=(conn, SubscriptionId(u64::MAX));
        self.served.extract_if(subscriptions, |_, _| true).for_each(drop);
    }

    pub fn on_frame(&mut self, now: Instant, node: NodeId, conn: ConnId, frame: ClientFrame) {
        if self.ailing.get(&node) == Some(&Ailment::Quarantined) {
            self.outgoing.push((conn, NodeFrame::Slow));
        }
        match frame {
            ClientFrame::Ping => self.outgoing.push((conn, NodeFrame::Pong)),
            ClientFrame::Call(id, Request::Group(request)) => {
                self.connections.on_request((None, conn), &request);
                self.relay(
                    now,
                    Call { caller: Caller { node, boot: BootId(1), conn, relay: None }, id },
                    request,
                );
            }
            ClientFrame::Call(id, Request::Lifeline(key, probe)) => {
                self.connections.on_probe(now, (None, conn), &key, probe);
                self.outgoing.push((conn, NodeFrame::Reply(id, Ok(Response::Group(GroupResponse::Done)))));
            }
            ClientFrame::Call(id, Request::Identify) => {
                let (cluster, versions) =
                    (ClusterId(1 + u64::from(self.stranger == Some(node))), Versions::OF_THIS_BUILD);
                let bootstrap = Some(Bootstrap {
                    cluster,
                    voters: Vec::new(),
                    restore_from: self.is_restored.then(|| "file:///store".into()),
                    version: versions.newest,
                });
                let identity = Identity {
                    member: member(node),
                    zone: String::new(),
                    bootstrap,
                    versions,
                    closed_by: None,
                };
                self.identities.push((conn, NodeFrame::Reply(id, Ok(Response::Identify(identity)))));
            }
            ClientFrame::Call(id, request) => {
                let answer = self.answer(request);
                self.outgoing.push((conn, NodeFrame::Reply(id, answer)));
            }
            ClientFrame::Subscribe(subscription) => {
                let (id, partition) =
                    (subscription.id, &self.lineage.parts[&subscription.partition].partition);
                if partition.ending.is_none() && partition.replicas[0] != node {
                    self.outgoing.push((conn, NodeFrame::Push(id, Push::Leader(partition.replicas[0]))));
                }
                self.served
                    .insert((conn, id), Served { node, credit: subscription.credit.into(), subscription });
            }
            ClientFrame::Credit(id, more) => {
                self.served.entry((conn, id)).and_modify(|served| served.credit += i64::from(more));
            }
            ClientFrame::Unsubscribe(id) => drop(self.served.remove(&(conn, id))),
            ClientFrame::Origin(_) | ClientFrame::Zone(_) => {}
            ClientFrame::Produce(_)
            | ClientFrame::ProducePacked(_)
            | ClientFrame::Gather(_)
            | ClientFrame::Forwarded(_) => {
                panic!("a reader has no business writing")
            }
        }
    }

    pub fn turn(&mut self, now: Instant) {
        let mut served = std::mem::take(&mut self.served);
        served.retain(|(conn, id), served| {
            let mut goes_on = true;
            while goes_on && let Some(push) = self.next_push(served) {
                goes_on = matches!(push, Push::Page(_));
                self.outgoing.push((*conn, NodeFrame::Push(*id, push)));
            }
            goes_on
        });
        self.served = served;
        while let Some(late) = self.late.first_entry().filter(|late| *late.key() <= now) {
            let (call, request) = late.remove();
            self.relay(now, call, request);
        }
        self.coordinate(now);
        self.outgoing.append(&mut self.identities);
    }

    fn answer(&mut self, request: Request) -> Result<Response, Refusal> {
        let epoch = self.lineage.epoch.saturating_sub(self.random.random_range(0..=self.staleness));
        Ok(match request {
            Request::Members => {
                let contact = |id| Contact {
                    address: member(NodeId(id)).address,
                    zone: String::new(),
                    is_in_reach: true,
                };
                Response::Members(Members {
                    move_to: None,
                    is_cut_off: false,
                    zone: String::new(),
                    contacts: (1..=NODES).map(contact).collect(),
                })
            }
            Request::Partition(_, id) if self.busy_answers == Some(0) => {
                let partition = self.lineage.parts[&id].partition.clone();
                Response::Partition(tidelog_protocol::Located { partition, holders: Vec::new() })
            }
            Request::Partition(..) if self.busy_answers.is_some() => {
                self.busy_answers = self.busy_answers.map(|left| left - 1);
                return Err(Refusal::Unavailable("busy".into()));
            }
            _ if self.stream_deleted => return Err(Refusal::UnknownStream("readings".into())),
            Request::Resolve(name) | Request::ResolveAfresh(name) => {
                let (hash, created_at, settings) = Default::default();
                Response::Resolve(
                    Stream {
                        id: STREAM,
                        name,
                        hash,
                        created_at,
                        settings,
                        had_key_expiry: false,
                        kinesis: Default::default(),
                    },
                    self.lineage.routes(epoch),
                )
            }
            Request::Lineage { from, after } => {
                self.lookups += 1;
                Response::Lineage(self.lineage.page(&from, after, epoch))
            }
            Request::End(partition) => Response::End(self.lineage.end(partition)?),
            Request::Partition(..) => return Err(Refusal::NotFound("expired".into())),
            other => panic!("a reader has no business with {other:?}"),
        })
    }

    fn next_push(&mut self, Served { node, subscription, credit }: &mut Served) -> Option<Push> {
        let part = &self.lineage.parts[&subscription.partition];
        let from = subscription.from.max(part.partition.start);
        match self.ailing.get(node) {
            Some(Ailment::Dead | Ailment::Paused | Ailment::Stranded) => return None,
            Some(Ailment::DiskStuck) if part.partition.ending.is_some() => return None,
            Some(Ailment::Empty) => return Some(Push::Elsewhere),
            _ if self.stream_deleted || part.deleted || !part.partition.replicas.contains(node) => {
                return Some(Push::Elsewhere);
            }
            _ if from >= part.next_offset() => return self.lineage.succession(part).map(Push::Finished),
            _ if *credit <= 0 => return None,
            _ => {}
        }
        let (mut page, mut next, value) = (PageWriter::new(from, 0), from, vec![0; self.value_bytes]);
        while next < part.next_offset() && (page.bytes() as i64) < PAGE_BYTES.min(*credit) {
            let hash = part.records[(next - part.partition.start) as usize];
            if subscription.range.contains(hash) {
                let mut record = Vec::new();
                Record::new(hash, b"van", &value).encode_into(&mut record);
                page.push(next, Timestamp(next), &record);
            }
            next += 1;
        }
        (*credit, subscription.from) = (*credit - page.bytes() as i64, next);
        self.sent_bytes += page.bytes();
        Some(Push::Page(page.finish(next)))
    }

    fn relay(&mut self, now: Instant, call: Call, request: GroupRequest) {
        if self.random.random_bool(self.relay_mishaps) {
            let delay = Duration::from_micros(self.random.random_range(0..2_000_000));
            self.late.insert(now + delay, (call, request.clone()));
        }
        if let Some(coordinator) = &mut self.coordinator
            && !self.random.random_bool(self.relay_mishaps)
        {
            coordinator.on_request(now, call, request, &mut Vec::new());
        }
    }

    fn coordinate(&mut self, now: Instant) {
        self.connections.on_time(now);
        let (Some(coordinator), mut orders) = (&mut self.coordinator, Vec::new()) else { return };
        if let Some((_, command)) = self.committing.pop_front_if(|(at, _)| *at <= now) {
            self.entries += 1;
            let effect = self.shard.apply(self.entries, &command);
            coordinator.on_applied(now, &self.shard, &command, effect, &mut orders);
        }
        coordinator.turn(
            now,
            &self.shard,
            |_| (!self.stream_deleted).then_some(tidelog_groups::Partitions { open: 1, all: 1 }),
            &mut orders,
        );
        for order in orders {
            match order {
                Order::Propose(command) => self.committing.push_back((now + COMMIT_TAKES, command)),
                _ if self.random.random_bool(self.relay_mishaps) => {}
                Order::Notify(..) => unreachable!("there are no transactions"),
                Order::Rebalance(caller) => self.outgoing.push((caller.conn, NodeFrame::Rebalance)),
                Order::Reply(call, answer) => {
                    self.outgoing
                        .push((call.caller.conn, NodeFrame::Reply(call.id, answer.map(Response::Group))));
                }
            }
        }
    }
}
