//! Nodes that do what the map says, one step later, whenever a majority of them is up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use tidelog_control::{
    Change, Controller, MAX_LACKING, Map, Order, PartitionReport, Policy, Report, Standing,
};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::*;
use tidelog_protocol::*;

use crate::traffic::Traffic;

const STEP: Duration = Duration::from_millis(50);
pub const STREAM: &str = "vans";

pub struct Cluster {
    pub map: Map,
    pub nodes: Vec<Node>,
    pub traffic: Traffic,
    pub tally: Tally,
    /// While this is set, no file gets copied.
    pub copying_stalls: bool,
    pub now: Now,
    controller: Controller,
    random: Random,
    orders: Vec<Order>,
    replies: BTreeMap<CallId, Result<Response, Refusal>>,
    groups: BTreeMap<PartitionId, Group>,
}

pub struct Node {
    pub member: Member,
    pub zone: String,
    pub up: bool,
    pub disk_full: bool,
    pub slow: bool,
    pub clock_ahead_ms: u64,
    pub recovering: Vec<LogId>,
    pub files: BTreeSet<PartitionId>,
    boot: BootId,
    lacking: BTreeSet<PartitionId>,
    report_at: Instant,
}

/// What the controller has had done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub splits: usize,
    pub merges: usize,
    pub rolls: usize,
    pub rollbacks: usize,
    pub transfers: usize,
    pub copies: usize,
}

/// An open partition's Raft group.
struct Group {
    leader: NodeId,
    records: u64,
    reported_at: Instant,
}

impl Cluster {
    /// A cluster in three zones that has just been founded. No node has reported yet.
    pub fn found(nodes: usize, seed: u64) -> Self {
        let (now, random) =
            (Now { instant: Instant(0), wall: Timestamp(1 << 40) }, Random::seed_from_u64(seed));
        let controller = Controller::new(NodeId(1), Policy::default(), now, random.clone());
        let (map, tally, orders, replies, groups) = Default::default();
        let (traffic, copying_stalls) = (Traffic::fleet(seed), false);
        let mut cluster = Self {
            map,
            nodes: Vec::new(),
            traffic,
            tally,
            copying_stalls,
            now,
            controller,
            random,
            orders,
            replies,
            groups,
        };
        (0..nodes).for_each(|_| cluster.add_node());
        let voters = cluster.nodes.iter().take(3).map(|node| node.member.clone()).collect();
        cluster.map.apply(1, &Change::Found(Founding { cluster: ClusterId(1), voters }));
        cluster
    }

    /// A cluster with one stream, once all has settled.
    pub fn with_stream(nodes: usize, partitions: u32, settings: StreamSettings, seed: u64) -> Self {
        let mut cluster = Self::found(nodes, seed);
        cluster.run(5);
        assert_eq!(cluster.create(partitions, settings), Ok(AdminResponse::Done));
        cluster
    }

    pub fn add_node(&mut self) {
        let n = self.nodes.len();
        self.nodes.push(Node {
            member: Member { id: NodeId(n as u64 + 1), address: format!("node{n}:7000").as_str().into() },
            zone: format!("zone{}", n % 3),
            up: true,
            disk_full: false,
            slow: false,
            clock_ahead_ms: 0,
            recovering: Vec::new(),
            files: BTreeSet::new(),
            boot: BootId::random(&mut self.random),
            lacking: BTreeSet::new(),
            report_at: self.now.instant + Duration::from_millis(self.random.random_range(0..500)),
        });
    }

    pub fn restart(&mut self, n: usize) {
        (self.nodes[n].up, self.nodes[n].boot) = (true, BootId::random(&mut self.random));
    }

    /// Brings a node back with an empty disk. Its new incarnation is the last of `nodes`.
    pub fn wipe(&mut self, n: usize) {
        self.add_node();
        let (address, zone) = (self.nodes[n].member.address.clone(), self.nodes[n].zone.clone());
        self.nodes[n].up = false;
        let reborn = self.nodes.last_mut().unwrap();
        (reborn.member.address, reborn.zone) = (address, zone);
    }

    /// Replaces the controller with one that knows only the map.
    pub fn fail_over(&mut self) {
        self.orders.clear();
        self.controller = Controller::new(NodeId(1), Policy::default(), self.now, self.random.clone());
    }

    pub fn run(&mut self, seconds: u64) {
        (0..seconds * 1000 / STEP.as_millis() as u64).for_each(|_| self.step());
    }

    /// How many seconds pass until `holds`. It must take no more than `limit`.
    #[track_caller]
    pub fn run_until(&mut self, limit: u64, mut holds: impl FnMut(&mut Self) -> bool) -> f64 {
        let start = self.now.instant;
        while !holds(self) {
            assert!((self.now.instant - start).as_secs() < limit, "gave up: {:?}", self.status().problems);
            self.step();
        }
        (self.now.instant - start).as_secs_f64()
    }

    pub fn step(&mut self) {
        self.now.instant = self.now.instant + STEP;
        self.now.wall.0 += STEP.as_millis() as u64;
        self.decide_intents();
        std::mem::take(&mut self.orders).into_iter().for_each(|order| self.obey(order));
        for n in 0..self.nodes.len() {
            if self.nodes[n].up && self.nodes[n].report_at <= self.now.instant {
                self.fetch_files(n);
                let report = self.report(n);
                self.deliver(report);
            }
        }
        self.controller.turn(self.now, &self.map, &mut self.orders);
    }

    pub fn deliver(&mut self, report: Report) {
        self.controller.on_report(self.now, &self.map, report, &mut self.orders);
    }

    pub fn send(&mut self, request: AdminRequest) -> CallId {
        let caller = Caller { node: NodeId(1), boot: BootId(1), conn: ConnId(1) };
        let call = Call { caller, id: CallId(self.random.random()) };
        self.controller.on_request(self.now, &self.map, call, request, &mut self.orders);
        call.id
    }

    pub fn receive(&mut self, call: CallId) -> Result<AdminResponse, Refusal> {
        self.run_until(60, |cluster| cluster.replies.contains_key(&call));
        self.replies.remove(&call).unwrap().map(|response| match response {
            Response::Admin(response) => response,
            other => panic!("{other:?}"),
        })
    }

    pub fn ask(&mut self, request: AdminRequest) -> Result<AdminResponse, Refusal> {
        let call = self.send(request);
        self.receive(call)
    }

    pub fn change(&mut self, change: AdminChange) -> Result<AdminResponse, Refusal> {
        let nonce = Nonce(self.random.random());
        self.ask(AdminRequest::Change(nonce, change))
    }

    pub fn create(&mut self, partitions: u32, settings: StreamSettings) -> Result<AdminResponse, Refusal> {
        self.change(AdminChange::CreateStream {
            name: STREAM.into(),
            partitions,
            hash: HashFunction::Xxh3,
            settings,
        })
    }

    /// Rolls every partition `times` times, which leaves sealed files behind.
    pub fn make_history(&mut self, times: usize) {
        for _ in 0..times {
            let parents = self.open();
            let roll = |open: Partition| {
                let change = AdminChange::Reshard(STREAM.into(), Reshard::Roll(open.id));
                self.send(AdminRequest::Change(Nonce(open.id.0), change))
            };
            let calls: Vec<_> = parents.into_iter().map(roll).collect();
            calls.into_iter().for_each(|call| _ = self.receive(call));
        }
    }

    pub fn status(&mut self) -> ClusterStatus {
        match self.ask(AdminRequest::Status) {
            Ok(AdminResponse::Status(status)) => status,
            other => panic!("{other:?}"),
        }
    }

    pub fn is_healthy(&mut self) -> bool {
        self.status().problems.is_empty()
    }

    pub fn open(&self) -> Vec<Partition> {
        let stream = self.map.stream_named(STREAM);
        stream.into_iter().flat_map(|stream| self.map.open_partitions(stream.id)).cloned().collect()
    }

    /// The fewest copies that any sealed partition has on nodes that are up.
    pub fn fewest_copies(&self) -> Option<usize> {
        let origin = Checkpoint::origin(self.map.stream_named(STREAM)?.id, HashRange::ALL);
        let all = self.map.lineage(&origin, PartitionId(0), usize::MAX)?.partitions;
        let sealed = all.iter().map(|it| &it.partition).filter(|it| it.ending.is_some());
        sealed.map(|it| self.nodes.iter().filter(|node| node.up && node.files.contains(&it.id)).count()).min()
    }

    fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id.0 as usize - 1]
    }

    fn has_majority(&self, replicas: &[NodeId]) -> bool {
        2 * replicas.iter().filter(|id| self.node(**id).up).count() > replicas.len()
    }

    fn parent(&self, id: PartitionId) -> Option<&Partition> {
        match self.map.standing(id) {
            Standing::Open(parent) if self.has_majority(&parent.replicas) => Some(parent),
            _ => None,
        }
    }

    fn decide_intents(&mut self) {
        let ending = |id| {
            let (start, records) = (self.parent(id)?.start, self.groups[&id].records);
            let (position, digest, last_saved_at) = Default::default();
            let bytes = records * self.traffic.record_bytes;
            Some(Ending { offset: start + records, position, digest, bytes, last_saved_at })
        };
        let ready =
            self.map.intents().filter(|it| it.children.iter().all(|it| self.has_majority(&it.replicas)));
        let sealed: Vec<_> =
            ready.filter_map(|it| Some((it.id, it.parents().map(ending).collect::<Option<_>>()?))).collect();
        for (intent, endings) in sealed {
            self.controller.on_outcome(
                self.now,
                &self.map,
                intent,
                Decision::Sealed(endings),
                &mut self.orders,
            );
        }
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Propose(change) => self.commit(&change),
            Order::Reply(call, reply) => _ = self.replies.insert(call.id, reply),
            Order::DemandDecision(intent) if self.parent(intent.decider).is_some() => {
                self.controller.on_outcome(
                    self.now,
                    &self.map,
                    intent.id,
                    Decision::Aborted,
                    &mut self.orders,
                );
            }
            Order::TransferLeader { log: LogId::Partition(id), to, .. } => {
                self.tally.transfers += 1;
                self.groups.entry(id).and_modify(|group| group.leader = to);
            }
            Order::DemandDecision(_) | Order::TransferLeader { .. } => {}
        }
    }

    fn commit(&mut self, change: &Change) {
        let applied = self.map.apply(self.map.index() + 1, change);
        for intent in &applied.ended {
            *match (self.map.standing(intent.decider), intent.partner, intent.children.len()) {
                (Standing::Open(_), ..) => &mut self.tally.rollbacks,
                (_, Some(_), _) => &mut self.tally.merges,
                (_, None, 1) => &mut self.tally.rolls,
                (_, None, _) => &mut self.tally.splits,
            } += 1;
        }
        if let Change::Rehome { drop, .. } = change {
            drop.iter().for_each(|(id, node)| _ = self.nodes[node.0 as usize - 1].files.remove(id));
        }
        applied.touched.iter().for_each(|id| self.reconcile(*id));
        self.controller.on_applied(self.now, &self.map, change, &applied, &mut self.orders);
    }

    fn reconcile(&mut self, id: PartitionId) {
        match self.map.standing(id) {
            Standing::Open(open) => {
                let group = Group { leader: open.replicas[0], records: 0, reported_at: self.now.instant };
                self.groups.entry(id).or_insert(group);
            }
            Standing::Sealed(sealed) => {
                let had_logs = self.groups.remove(&id).is_some();
                for holder in &sealed.replicas {
                    let node = &mut self.nodes[holder.0 as usize - 1];
                    if had_logs && node.up { &mut node.files } else { &mut node.lacking }.insert(id);
                }
            }
            _ => _ = self.groups.remove(&id),
        }
    }

    fn fetch_files(&mut self, n: usize) {
        for id in std::mem::take(&mut self.nodes[n].lacking) {
            let has_source =
                !self.copying_stalls && self.nodes.iter().any(|it| it.up && it.files.contains(&id));
            let node = &mut self.nodes[n];
            if self.map.should_hold(node.member.id, id) && !node.files.contains(&id) {
                if has_source { &mut node.files } else { &mut node.lacking }.insert(id);
                self.tally.copies += usize::from(has_source);
            }
        }
    }

    pub fn report(&mut self, n: usize) -> Report {
        self.nodes[n].report_at = self.now.instant + self.map.report_interval();
        let me = self.nodes[n].member.id;
        let placed: Vec<_> = self.map.placed_on(me).filter(|id| self.groups.contains_key(id)).collect();
        let led = placed.into_iter().filter_map(|id| self.lead(me, id)).collect();
        let ledgers =
            (0..).zip(self.map.ledgers()).map(|(shard, voters)| (LogId::Ledger(shard), voters.clone()));
        let groups = ledgers.chain([(LogId::Metadata, self.map.voters().to_vec())]);
        let node = &self.nodes[n];
        // To a slow node, it may be the others that seem slow.
        let blames_all = self.nodes.iter().position(|node| node.slow) == Some(n);
        let peers = self.nodes.iter().take(16).filter(|peer| peer.member.id != me);
        Report {
            member: node.member.clone(),
            zone: node.zone.clone(),
            boot: node.boot,
            clock: Timestamp(self.now.wall.0 + node.clock_ahead_ms),
            map_index: self.map.index(),
            disk_full: node.disk_full,
            stopping: false,
            led,
            lacking: node.lacking.iter().copied().take(MAX_LACKING).collect(),
            lacking_count: node.lacking.len(),
            unchecked: 0,
            recovering: node.recovering.clone(),
            commit_waits: Vec::new(),
            slow_peers: peers.filter(|peer| peer.slow || blames_all).map(|peer| peer.member.id).collect(),
            quick_peers: Vec::new(),
            remains: Vec::new(),
            groups_led: groups.filter(|(_, voters)| n == 0 && self.has_majority(voters)).collect(),
        }
    }

    /// The partition's report, if `me` leads it or can take over from a leader that is down.
    fn lead(&mut self, me: NodeId, id: PartitionId) -> Option<PartitionReport> {
        let (&Partition { range, start, .. }, leader) = (self.parent(id)?, self.groups[&id].leader);
        if leader != me && self.node(leader).up {
            return None;
        }
        let group = self.groups.get_mut(&id)?;
        let interval = self.now.instant - group.reported_at;
        let (records, sample) = self.traffic.draw(range, interval, &mut self.random);
        *group = Group { leader: me, records: group.records + records, reported_at: self.now.instant };
        Some(PartitionReport {
            partition: id,
            term: 1,
            next_offset: start + group.records,
            total_bytes: group.records * self.traffic.record_bytes,
            records,
            bytes: records * self.traffic.record_bytes,
            interval,
            sample,
            producers: 0,
        })
    }
}
