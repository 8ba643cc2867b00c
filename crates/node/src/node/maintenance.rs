//! What a node does because time has passed: a tick several times a second, and maintenance once.

use std::time::Duration;

use tidelog_consensus::Group;
use tidelog_protocol::net::Network;

use super::Node;
use crate::routing::Relays;

/// How often links are looked over, unless all are calm. Then only maintenance wakes the node.
pub(super) const TICK: Duration = Duration::from_millis(80);
/// A tick this late means that the node itself was paused or starved.
const OVERSLEPT: Duration = Duration::from_millis(250);
const MAINTENANCE_EVERY: Duration = Duration::from_secs(1);

impl Node {
    pub(super) fn tick(&mut self, net: &mut dyn Network) {
        let now = self.base.now.instant;
        self.lateness.record(now - self.tick_at);
        if now - self.tick_at >= OVERSLEPT {
            self.base.links.forgive_all();
        }
        if now >= self.maintenance_at {
            self.maintenance_at = now + MAINTENANCE_EVERY;
            self.do_maintenance(net);
        }
        // Or an idle node would go on calling itself late for seconds after the busy ones had stopped.
        self.tick_at = if self.lateness.usual() > TICK { now + TICK } else { self.maintenance_at };
        self.base.links.tick(net);
        self.announce_if_cut_off();
        self.unpark();
    }

    fn do_maintenance(&mut self, net: &mut dyn Network) {
        let mut peers: Vec<_> = self.groups().flat_map(Group::peers).collect();
        peers.sort_unstable();
        peers.dedup();
        peers.into_iter().for_each(|peer| self.base.links.watch(peer));
        self.base.links.check_calm();
        self.base.links.stay_under_observation();
        self.base.links.show_old_watermarks(self.map.map());
        self.clients.should_be_warned = true;
        if !self.clients.greeted.is_empty() {
            self.router.relays = Relays::new(self.base.me, self.map.map(), self.config.relays_beyond_nodes);
        }
        if self.reporter.is_heard(self.base.now.instant, self.map.map().report_interval()) {
            self.base.links.peer_watermarks.retain(|node, _| self.map.map().node(*node).is_some());
        }
        self.base.suspicion.save_watermarks(&mut self.base.links, &mut self.base.store);
        self.base.store.tick();
        self.weigh_tables();
        self.drop_mute_newcomers(net);
        self.announce_members();
    }
}
