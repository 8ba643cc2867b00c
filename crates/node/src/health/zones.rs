//! Whether a whole zone is out of reach.
//!
//! In a large cluster a node has tried few of the others, and presumes the rest up. When a zone is lost, each of its nodes
//! would cost most of a second to rule out, one after another. So a few stand for all: a zone is *lost* once so many of its
//! nodes have gone down since any last answered. That only steers requests, answers and clients. No group goes by it.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::{NodeId, marks};

const LOSSES: usize = 3;

#[derive(Default)]
pub(crate) struct Zones {
    /// In the order of their ids.
    nodes: Vec<(NodeId, String)>,
    own: String,
    /// The other zones that are too large for all their nodes to be tried. Each node has the list begin elsewhere.
    large: BTreeMap<String, Vec<NodeId>>,
    /// For any of those, the nodes that have gone down since one last answered.
    losses: BTreeMap<String, BTreeSet<NodeId>>,
}

impl Zones {
    pub(super) fn follow<'a>(&mut self, me: NodeId, nodes: impl Iterator<Item = (NodeId, &'a str)>) {
        let nodes: Vec<_> = nodes.collect();
        if nodes.iter().copied().eq(self.nodes.iter().map(|(node, zone)| (*node, zone.as_str()))) {
            return;
        }
        self.nodes = nodes.iter().map(|(node, zone)| (*node, (*zone).into())).collect();
        self.own = self.zone_of(me).into();
        self.large.clear();
        let (before, after) = nodes.split_at(nodes.partition_point(|(node, _)| *node < me));
        for (node, zone) in after.iter().chain(before).filter(|(_, zone)| *zone != self.own) {
            self.large.entry((*zone).into()).or_default().push(*node);
        }
        self.large.retain(|_, nodes| nodes.len() > LOSSES);
        self.losses.retain(|zone, _| self.large.contains_key(zone));
    }

    fn zone_of(&self, node: NodeId) -> &str {
        self.nodes.binary_search_by_key(&node, |(id, _)| *id).map_or(&self.own, |at| &self.nodes[at].1)
    }

    /// Whether `node` is in this node's zone.
    pub fn is_near(&self, node: NodeId) -> bool {
        self.zone_of(node) == self.own
    }

    /// A node of each zone that can be found lost.
    pub(super) fn one_of_each(&self) -> impl Iterator<Item = NodeId> {
        self.large.values().map(|nodes| nodes[0])
    }

    /// All the nodes of the zone of `node`, if that can be found lost.
    pub(super) fn beside(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.large.get(self.zone_of(node)).into_iter().flatten().copied()
    }

    /// How many more of them must go down for that.
    pub(super) fn losses_lacking(&self, node: NodeId) -> usize {
        LOSSES.saturating_sub(self.losses.get(self.zone_of(node)).map_or(0, BTreeSet::len))
    }

    /// Whether the zone of `node` is.
    pub(super) fn is_lost(&self, node: NodeId) -> bool {
        !self.losses.is_empty() && self.losses_lacking(node) == 0
    }

    pub(super) fn on_lost(&mut self, node: NodeId) {
        if let Some((zone, _)) = self.large.get_key_value(self.zone_of(node)) {
            self.losses.entry(zone.clone()).or_default().insert(node);
        }
        if self.is_lost(node) {
            marks::reached("a zone was found lost");
        }
    }

    pub(super) fn on_heard(&mut self, node: NodeId) {
        if !self.losses.is_empty() {
            let zone = self.zone_of(node).to_string();
            self.losses.remove(&zone);
        }
    }

    /// A loss counts only while that node is still being tried, or nothing might ever show that its zone is back.
    pub(super) fn retain(&mut self, is_tried: impl Fn(NodeId) -> bool) {
        self.losses.values_mut().for_each(|nodes| nodes.retain(|node| is_tried(*node)));
        self.losses.retain(|_, nodes| !nodes.is_empty());
    }
}
