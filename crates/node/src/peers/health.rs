//! The health of peers and of this node's disk, and the passing of time.

use std::time::Duration;

use tidelog_control::Map;
use tidelog_protocol::net::Network;
use tidelog_protocol::{Instant, NodeId};
use tidelog_storage::Step;

use super::Peers;
use crate::health::{Action, Detector, Interest, PADDING_BYTES};
use crate::message::PeerMessage;

impl Peers {
    pub fn on_frame_ended(&mut self, from: NodeId, bytes: usize) {
        self.detector.on_frame_ended(from, bytes);
    }

    pub fn on_padding_answered(&mut self, from: NodeId) {
        self.detector.on_padding_answered(from);
    }

    pub fn health(&self) -> &Detector {
        &self.detector
    }

    /// The peers that have been much slower than the others ever since the last call, and the others.
    pub fn take_outliers(&mut self, map: &Map) -> (Vec<NodeId>, Vec<NodeId>) {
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

    pub fn tick(&mut self, has_overslept: bool, net: &mut dyn Network) {
        if has_overslept {
            self.detector.on_overslept();
        }
        self.transport.tick(|node| self.detector.has_common_group(node), net);
        self.had_backlog = self.transport.waiting_bytes() > 0;
        for (node, action) in self.detector.tick(self.disk.last_known(self.now)) {
            match action {
                Action::Contact => self.transport.wake(node),
                Action::Discard => self.transport.discard(node),
                Action::Disconnect => self.transport.disconnect(node, net),
                Action::Forget => self.transport.forget(node, net),
                Action::Pad => self.post(node, PeerMessage::Padding(vec![0; PADDING_BYTES].into())),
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
