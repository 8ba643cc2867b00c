//! The controller among modelled nodes, and the faults that a test can give them.

mod admin;
mod nodes;
mod rounds;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use tidelog_control::{Change, Controller, Map, Order, Policy, Report};
use tidelog_protocol::Version;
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
    /// While this is set, no node gets on with a round of compaction.
    pub rounds_stall: bool,
    /// While there are more intents than this, none gets anywhere.
    pub most_intents: usize,
    /// No reshard of this partition gets anywhere.
    pub stuck: Option<PartitionId>,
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
    pub delay_in_zone: Duration,
    pub up: bool,
    pub clients: u32,
    pub disk_full: bool,
    pub disk_filling: bool,
    pub free_bytes: u64,
    pub used_bytes: u64,
    /// It is not full, and yet no sealed file fits.
    pub is_cramped: bool,
    pub slow: bool,
    /// It falls behind every leader.
    pub lags: bool,
    pub sync_time: Duration,
    pub overloaded: bool,
    pub busy_percent: u8,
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
    /// A cluster in three zones that has just been bootstrapped. No node has reported yet.
    pub fn bootstrap(nodes: usize, seed: u64) -> Self {
        Self::bootstrap_in(Versions::OF_THIS_BUILD.newest, nodes, seed)
    }

    /// The same, with a map that applies changes by the rules of this version, as when an older log is replayed.
    pub fn bootstrap_in(version: Version, nodes: usize, seed: u64) -> Self {
        Self::bootstrap_with(version, seed, |cluster| (0..nodes).for_each(|_| cluster.add_node()))
    }

    /// The same, with a node on each of these machines and in that zone.
    pub fn bootstrap_at(sites: &[(&str, &str)]) -> Self {
        Self::bootstrap_with(Versions::OF_THIS_BUILD.newest, 1, |cluster| {
            sites.iter().for_each(|(machine, zone)| cluster.add_node_at(machine, zone))
        })
    }

    fn bootstrap_with(version: Version, seed: u64, add_nodes: impl FnOnce(&mut Self)) -> Self {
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
            rounds_stall: false,
            most_intents: usize::MAX,
            stuck: None,
            now,
            controller,
            random,
            orders,
            replies,
            groups,
        };
        add_nodes(&mut cluster);
        let voters = cluster.nodes.iter().take(3).map(|node| node.member.clone()).collect();
        cluster.map.apply(
            1,
            &Change::Bootstrap(Bootstrap { cluster: ClusterId(1), voters, restore_from: None, version }),
        );
        cluster
    }

    /// A cluster with one stream, once all has settled.
    pub fn with_stream(nodes: usize, partitions: u32, settings: StreamSettings, seed: u64) -> Self {
        let mut cluster = Self::bootstrap(nodes, seed);
        cluster.run(5);
        assert_eq!(cluster.create(partitions, settings), Ok(AdminResponse::Done));
        cluster
    }

    pub fn add_node(&mut self) {
        let n = self.nodes.len();
        self.nodes.push(Node {
            member: Member { id: NodeId(n as u64 + 1), address: format!("node{n}:7000").as_str().into() },
            zone: format!("zone{}", n % 3),
            delay_in_zone: Duration::ZERO,
            up: true,
            clients: 0,
            disk_full: false,
            disk_filling: false,
            free_bytes: 1 << 40,
            used_bytes: 1 << 30,
            is_cramped: false,
            slow: false,
            lags: false,
            sync_time: Duration::ZERO,
            overloaded: false,
            busy_percent: 0,
            clock_ahead_ms: 0,
            recovering: Vec::new(),
            files: BTreeSet::new(),
            boot: BootId::random(&mut self.random),
            lacking: BTreeSet::new(),
            report_at: self.now.instant + Duration::from_millis(self.random.random_range(0..500)),
        });
    }

    pub fn add_node_at(&mut self, machine: &str, zone: &str) {
        self.add_node();
        let node = self.nodes.last_mut().unwrap();
        (node.member.address, node.zone) =
            (format!("{machine}:{}", 7000 + node.member.id.0).as_str().into(), zone.into());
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

    pub fn lose_file(&mut self, n: usize, id: PartitionId) {
        self.nodes[n].files.remove(&id);
        self.nodes[n].lacking.insert(id);
    }

    pub fn may_forget_object(&self, id: PartitionId) -> bool {
        self.controller.may_forget_object(self.now, &self.map, id)
    }

    /// Replaces the controller with one that knows only the map.
    pub fn fail_over(&mut self) {
        self.orders.clear();
        self.fail_over_to(Policy::default());
    }

    pub fn fail_over_to(&mut self, policy: Policy) {
        self.controller = Controller::new(NodeId(1), policy, self.now, self.random.clone());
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

    /// Lets time pass while what the controller proposes waits in the log.
    pub fn step_without_commits(&mut self, seconds: u64) {
        let (end, mut waiting) = (self.now.instant + Duration::from_secs(seconds), Vec::new());
        while self.now.instant < end {
            waiting.append(&mut self.orders);
            self.step();
        }
        self.orders.splice(..0, waiting);
    }

    pub fn deliver(&mut self, report: Report) {
        self.controller.on_report(self.now, &self.map, report, &mut self.orders);
    }

    pub fn open(&self) -> Vec<Partition> {
        let stream = self.map.stream_named(STREAM);
        stream.into_iter().flat_map(|stream| self.map.open_partitions(stream.id)).cloned().collect()
    }

    pub fn leads_of(&self, n: usize) -> usize {
        self.groups.values().filter(|group| group.leader == self.nodes[n].member.id).count()
    }

    /// The fewest copies that any sealed partition has on nodes that are up.
    pub fn fewest_copies(&self) -> Option<usize> {
        let origin = Checkpoint::origin(self.map.stream_named(STREAM)?.id, HashRange::ALL);
        let all = self
            .map
            .lineage(&origin, (PartitionId(0), usize::MAX), &mut std::collections::BTreeMap::new())
            .ok()??
            .partitions;
        let sealed = all.iter().map(|it| &it.partition).filter(|it| it.ending.is_some());
        sealed.map(|it| self.nodes.iter().filter(|node| node.up && node.files.contains(&it.id)).count()).min()
    }
}
