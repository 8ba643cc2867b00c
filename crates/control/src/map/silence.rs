//! Which nodes have stopped reporting, and since when the others have not.

use std::collections::BTreeSet;

use tidelog_protocol::{NodeId, Version};

use super::{Map, NodeInfo};

impl Map {
    /// The index since which a node has neither restarted nor been silent or slow. Below version 5, only restarts count.
    pub fn present_since(&self, node: &NodeInfo) -> u64 {
        self.returns.get(&node.member.id).map_or(node.boot_since, |index| node.boot_since.max(*index))
    }

    pub(super) fn set_silent(&mut self, nodes: &BTreeSet<NodeId>) {
        self.note_returns(&self.silent - nodes);
        self.silent.clone_from(nodes);
    }

    pub(super) fn set_slow(&mut self, nodes: &BTreeSet<NodeId>) {
        self.note_returns(&self.slow - nodes);
        self.slow.clone_from(nodes);
    }

    fn note_returns(&mut self, nodes: BTreeSet<NodeId>) {
        if self.version >= Version::FIFTH {
            self.returns.extend(nodes.into_iter().map(|id| (id, self.index)));
            self.returns.retain(|id, _| self.roster.get(*id).is_some());
        }
    }
}
