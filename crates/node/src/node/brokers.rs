//! Where Kafka clients should be sent.

use tidelog_control::NodeInfo;
use tidelog_protocol::{Broker, Brokers};

use super::Node;
use crate::clients;

impl Node {
    /// The cluster's Kafka listeners, once this node has joined it.
    pub fn brokers(&self) -> Option<Brokers> {
        let (map, health) = (self.map(), self.cx.peers.health());
        let cluster = map.bootstrap()?.cluster;
        let broker = |NodeInfo { member, zone, kafka, draining, .. }: &NodeInfo| {
            let is_usable = !draining && health.is_reachable(member.id) && !health.is_slow(member.id);
            Some(Broker { address: kafka.clone()?, zone: zone.clone(), is_usable })
        };
        let all: Vec<_> = map.nodes().filter(|node| !node.superseded).filter_map(broker).collect();
        let own = map.node(self.cx.me).and_then(|node| node.kafka.clone());
        (!all.is_empty()).then_some(Brokers { cluster, own, all })
    }

    /// Whether they would do better at any other node. They leave only a broker that hangs up on them.
    pub fn turns_kafka_clients_away(&self) -> bool {
        let health = self.cx.peers.health();
        // Otherwise it is the metadata group that is down, and partitions can do without that.
        let has_lost_most_peers = || {
            let lost = self.map().nodes().filter(|node| !health.is_reachable(node.member.id));
            lost.count() > health.connected().filter(|peer| health.is_reachable(*peer)).count()
        };
        self.cx.is_stopping || (clients::is_cut_off(&self.cx) && has_lost_most_peers())
    }
}
