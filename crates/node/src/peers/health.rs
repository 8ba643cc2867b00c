//! The health of peers and of this node's disk, and the passing of time.

use std::time::Duration;

use tidelog_control::Map;
use tidelog_protocol::net::Network;
use tidelog_protocol::{Instant, NodeId};
use tidelog_storage::Step;

use super::Peers;
use crate::health::{Action, Detector, Interest, OwnState};
use crate::message::PeerMessage;

impl Peers {
    pub fn health(&self) -> &Detector {
        &self.detector
    }

    /// The peers that have been much slower than the others ever since the last call, and the others.
    pub fn take_outliers(&mut self, map: &Map) -> crate::health::Outliers {
        let zone_of = |node| map.node(node).map(|it| &it.zone);
        self.detector.take_outliers(|peer| zone_of(peer) != zone_of(self.me), self.disk.last_known(self.now))
    }

    /// Keeps an eye on `node` for the next few seconds.
    pub fn watch(&mut self, node: NodeId) {
        self.want(node, Interest::CommonGroup);
    }

    /// Finds out at once whether `node` answers.
    pub fn check(&mut self, node: NodeId) {
        self.want(node, Interest::Message);
    }

    fn want(&mut self, node: NodeId, interest: Interest) {
        if node != self.me {
            self.detector.want(node, interest);
            self.transport.wake(node);
        }
    }

    pub fn follow(&mut self, map: &Map) {
        (self.transport.map_index, self.transport.stamp) = (map.index(), map.point().stamp);
        self.detector.follow(map.slow(), map.silent(), map.voters());
        self.detector
            .follow_zones(map.nodes().filter(|it| !it.superseded).map(|it| (it.member.id, &*it.zone)));
    }

    /// What this node's own disk is surely taking now, to make a write durable.
    pub fn own_write_time(&self) -> Duration {
        self.disk.times(self.now, false).write
    }

    /// The same for one of the syncs in that.
    pub fn own_sync_time(&self) -> Duration {
        self.disk.times(self.now, false).sync
    }

    pub fn on_disk_step(&mut self, step: Option<Step>) {
        self.disk.observe(self.now, step);
    }

    /// This node was too busy to look at its disk for this long.
    pub fn excuse_disk(&mut self, busy: Duration) {
        self.disk.excuse(busy);
    }

    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
        self.transport.set_time(now);
        self.detector.set_time(now);
    }

    /// Whether [`tick`](Self::tick) is needed more often than [`maintain`](Self::maintain).
    pub fn needs_ticks(&self) -> bool {
        self.detector.is_watching() || self.had_backlog
    }

    /// The node's tick has come, so late.
    pub fn tick(&mut self, late_by: Duration, is_overloaded: bool, net: &mut dyn Network) {
        self.transport
            .tick(|node| self.detector.has_common_group(node) && self.detector.is_reachable(node), net);
        self.had_backlog = self.transport.waiting_bytes() > 0;
        let own = OwnState { write_time: self.disk.last_known(self.now), late_by, is_overloaded };
        let actions = self.detector.tick(own, |node| self.transport.received_bytes(node, net));
        self.obey(actions, net);
    }

    /// Pings and gives up on peers as is due, and tells the others of that. Call it in each turn.
    pub fn mind_pings(&mut self, net: &mut dyn Network) {
        let actions = self.detector.mind_pings();
        self.obey(actions, net);
        if let Some((lost, listeners)) = self.detector.take_verdicts() {
            listeners.into_iter().for_each(|node| self.post(node, PeerMessage::Verdicts(lost.clone())));
        }
    }

    /// A peer has found these down, or has sent [padding](PeerMessage::padding_for).
    pub fn on_verdicts(&mut self, from: NodeId, lost: Vec<NodeId>) {
        if lost.first() == Some(&self.me) && self.detector.on_padding(from) {
            self.transport.wake(from);
        }
        lost.into_iter()
            .filter(|node| self.detector.on_verdict(*node))
            .for_each(|node| self.transport.wake(node));
    }

    fn obey(&mut self, actions: Vec<(NodeId, Action)>, net: &mut dyn Network) {
        for (node, action) in actions {
            match action {
                Action::Contact => self.transport.wake(node),
                Action::Discard => self.transport.discard(node),
                Action::Disconnect => self.transport.disconnect(node, net),
                Action::Forget => self.transport.forget(node, net),
            }
        }
        self.follow_transport();
    }

    /// Checks quiet peers. The watermarks of nodes that have left are dropped, if the `map` is current.
    pub fn maintain(&mut self, map: &Map, is_map_current: bool) {
        self.detector.maintain();
        self.transfers.maintain(self.now);
        self.show_old_watermarks(map);
        self.transport.peer_watermarks.retain(|node, _| !is_map_current || map.node(*node).is_some());
    }

    /// A node that `has_clients` tells them of other nodes, so it must notice the loss of a zone that it has no business with.
    pub fn sample_zones(&mut self, has_clients: bool) {
        self.detector.sample_zones(has_clients);
    }
}
