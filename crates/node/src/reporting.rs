//! When to tell the controller how this node is, and finding a way back to it when it is not answering.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use tidelog_control::Map;
use tidelog_protocol::net::Network;
use tidelog_protocol::timing::{REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::{Address, Instant, LogId};

use crate::context::Context;
use crate::recovery::suspicion::registered_at;

pub(crate) struct Reporter {
    /// The other nodes through which it can join, or find its way back.
    seeds: Vec<Address>,
    reported_at: Instant,
    due_at: Instant,
    acknowledged_at: Option<Instant>,
    searched_at: Instant,
}

impl Reporter {
    pub fn new(now: Instant, seeds: Vec<Address>) -> Self {
        Self { seeds, reported_at: now, due_at: now, acknowledged_at: None, searched_at: now }
    }

    pub fn due_at(&self) -> Instant {
        self.due_at
    }

    /// However much is happening, reports stay a little apart.
    pub fn report_soon(&mut self, now: Instant) {
        self.due_at = self.due_at.min(now.max(self.reported_at + RETRY * 2));
    }

    pub fn on_acknowledged(&mut self, now: Instant, by_new_leader: bool) {
        self.acknowledged_at = Some(now);
        if by_new_leader {
            self.report_soon(now);
        }
    }

    /// Whether the controller has answered within the last few reports.
    pub fn is_heard(&self, now: Instant, map: &Map) -> bool {
        self.acknowledged_at.is_some_and(|at| now - at < map.report_interval() * 3)
    }

    /// If a report should be made now, gives the time since the last. Two dials of one name would end each other, so it
    /// `may_search` only while nothing else dials the seeds.
    pub fn turn(
        &mut self,
        may_search: bool,
        map: &Map,
        cx: &mut Context,
        net: &mut dyn Network,
    ) -> Option<Duration> {
        let now = cx.now.instant;
        if now < self.due_at {
            return None;
        }
        self.due_at =
            now + map.report_interval() / if registered_at(map, &cx.store).is_some() { 1 } else { 4 };
        if may_search && !self.is_heard(now, map) {
            self.search_for_cluster(map, cx, net);
        }
        cx.peers.transport().bootstrap.as_ref().map(|_| now - std::mem::replace(&mut self.reported_at, now))
    }

    /// The voters that this node knows may all have been replaced. Any node's map would tell it so.
    fn search_for_cluster(&mut self, map: &Map, cx: &mut Context, net: &mut dyn Network) {
        let is_waiting =
            cx.peers.transport().is_dialling_seed() && cx.now.instant - self.searched_at < REQUEST_TIMEOUT;
        if let Some(seed) = self.seeds.choose(&mut cx.random).filter(|_| !is_waiting) {
            self.searched_at = cx.now.instant;
            cx.peers.dial_seed(seed, net);
        }
        let first_voters = cx.peers.transport().bootstrap.iter().flat_map(|it| &it.voters);
        let known = map.nodes().map(|node| &node.member).chain(first_voters.filter(|_| map.index() == 0));
        if let Some(node) = known.map(|member| member.id).choose(&mut cx.random) {
            cx.peers.watch(node);
        }
        if let Some(voter) = map.voters().choose(&mut cx.random) {
            cx.router.on_leader(LogId::Metadata, *voter);
        }
    }
}
