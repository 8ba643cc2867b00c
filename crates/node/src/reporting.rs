//! Telling the controller how this node is, and finding a way back to it when it is not answering.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use tidelog_control::{MAX_LACKING, PartitionReport, Report};
use tidelog_protocol::net::Network;
use tidelog_protocol::{Instant, LogId};
use tidelog_replica::Phase;

use crate::Node;
use crate::message::ControllerRequest;
use crate::suspicion::registered_at;

/// The least time between reports, however much is happening.
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// How long a seed gets to answer before the next is tried.
const SEED_TIME: Duration = Duration::from_millis(1000);

pub(crate) struct Reporter {
    reported_at: Instant,
    due_at: Instant,
    acknowledged_at: Option<Instant>,
    searched_at: Instant,
}

impl Reporter {
    pub fn new(now: Instant) -> Self {
        Self { reported_at: now, due_at: now, acknowledged_at: None, searched_at: now }
    }

    pub fn report_soon(&mut self, now: Instant) {
        self.due_at = self.due_at.min(now.max(self.reported_at + MIN_INTERVAL));
    }

    pub fn on_acknowledged(&mut self, now: Instant, by_new_leader: bool) {
        self.acknowledged_at = Some(now);
        if by_new_leader {
            self.report_soon(now);
        }
    }

    /// Whether the controller has answered within the last few reports.
    pub fn is_heard(&self, now: Instant, interval: Duration) -> bool {
        self.acknowledged_at.is_some_and(|at| now - at < interval * 3)
    }
}

impl Node {
    /// Reports if it is time to, and says when it next will be.
    pub(crate) fn turn_reporter(&mut self, net: &mut dyn Network) -> Instant {
        let (now, map) = (self.base.now.instant, self.map.map());
        if now >= self.reporter.due_at {
            let is_registered = registered_at(map, &self.base.store).is_some();
            let interval = map.report_interval();
            self.reporter.due_at = now + if is_registered { interval } else { interval / 4 };
            if !self.reporter.is_heard(now, interval) {
                self.search_for_cluster(net);
            }
            if self.base.links.bootstrap.is_some() {
                let report = self.report();
                self.ask_controller(0, ControllerRequest::Report(report));
            }
        }
        self.reporter.due_at
    }

    /// The voters that this node knows may all have been replaced. Any node's map would tell it so.
    fn search_for_cluster(&mut self, net: &mut dyn Network) {
        let base = &mut self.base;
        let seeds = self.config.seeds.iter().filter(|seed| **seed != self.config.advertise);
        if let Some(seed) = seeds.choose(&mut base.random)
            && (!base.links.is_dialling_seed() || base.now.instant - self.reporter.searched_at >= SEED_TIME)
        {
            self.reporter.searched_at = base.now.instant;
            base.links.dial_seed(seed, net);
        }
        let bootstrap_nodes =
            base.links.bootstrap.iter().flat_map(|it| &it.voters).filter(|_| self.map.map().index() == 0);
        let known = self.map.map().nodes().map(|node| &node.member).chain(bootstrap_nodes);
        if let Some(node) = known.map(|member| member.id).choose(&mut base.random) {
            base.links.watch(node);
        }
        if let Some(voter) = self.metadata.membership.wanted().choose(&mut base.random) {
            base.leader_hints.insert(LogId::Metadata, *voter);
        }
    }

    fn report(&mut self) -> Report {
        // What it lacks must be as of the index that it gives.
        self.follow_map();
        let now = self.base.now;
        let interval = now.instant - std::mem::replace(&mut self.reporter.reported_at, now.instant);
        let open =
            self.partitions.active_mut().filter(|it| matches!(it.phase(), Phase::Open | Phase::Frozen(..)));
        let led = open.filter_map(|replica| {
            let (term, load) = replica.take_load()?;
            Some(PartitionReport {
                partition: replica.spec().id,
                term,
                next_offset: replica.offsets().end,
                total_bytes: replica.bytes(),
                records: load.records,
                bytes: load.bytes,
                interval,
                sample: load.sample,
                producers: replica.producers(),
                crowds_a_node: self.tables.wants_a_roll(replica),
            })
        });
        let (led, (slow_peers, quick_peers)) = (led.collect(), self.base.links.take_statuses());
        let commit_waits = self.commit_waits.take_for_report();
        let memberships = self.groups().filter(|group| !matches!(group.id(), LogId::Partition(_)));
        let system_groups_led = memberships.filter(|group| group.leading_term().is_some());
        Report {
            member: self.member(),
            zone: self.config.zone.clone(),
            boot: self.base.store.boot(),
            clock: now.wall,
            map_index: self.map.map().index(),
            disk_full: self.base.store.is_full(),
            stopping: self.base.stopping,
            overloaded: self.is_overloaded(),
            lateness: self.lateness.usual(),
            sync_time: self.base.links.syncs.last_known(now.instant),
            led,
            lacking: self.lacking().take(MAX_LACKING).collect(),
            lacking_count: self.lacking().count(),
            no_room_for: self.archive.no_room_for().take(MAX_LACKING).collect(),
            unchecked: self.unchecked_files(),
            recovering: self.groups().filter(|group| group.is_recovering()).map(|group| group.id()).collect(),
            slow_peers,
            quick_peers,
            commit_waits,
            remains: self.durable_remains(),
            groups_led: system_groups_led.map(|group| (group.id(), group.members().voters.clone())).collect(),
        }
    }
}
