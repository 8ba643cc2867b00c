//! Where Kafka clients should be sent.

use tidelog_control::NodeInfo;
use tidelog_protocol::{Broker, Brokers};

use super::Node;

impl Node {
    /// The cluster's Kafka listeners, once this node has joined it.
    pub fn brokers(&self) -> Option<Brokers> {
        let (map, health) = (self.map(), self.cx.peers.health());
        let cluster = map.bootstrap()?.cluster;
        let nodes = || map.nodes().filter(|node| !node.superseded);
        let is_in_reach = |node: &NodeInfo| health.is_reachable(node.member.id);
        // Kafka clients go only where they are told to. So a node that is cut off names those that it cannot reach.
        let is_cut_off = !health.reaches_most_voters()
            && 2 * nodes().filter(|it| is_in_reach(it)).count() <= map.nodes().len();
        let broker = |node: &NodeInfo| {
            let is_leaving = node.draining || (node.member.id == self.cx.me && self.cx.is_stopping);
            let is_sound = if is_cut_off {
                !is_in_reach(node)
            } else {
                is_in_reach(node) && !health.is_slow(node.member.id)
            };
            Some(Broker {
                address: node.kafka.clone()?,
                zone: node.zone.clone(),
                is_usable: is_sound && !is_leaving,
            })
        };
        let all: Vec<_> = nodes().filter_map(broker).collect();
        let own = map.node(self.cx.me).and_then(|node| node.kafka.clone());
        (!all.is_empty()).then_some(Brokers { cluster, own, all })
    }
}
