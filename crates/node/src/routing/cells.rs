//! Cells bound the number of peers that a node relays to.
//!
//! A producer's keys fall in every partition. If each entry node sent straight to each leader, links would grow with
//! the square of the nodes, and each would carry a packet for a record or two. So the nodes are divided into cells of
//! about √N. A request goes to the node in the leader's cell that has the same rank there as the entry node has in its
//! own, and that *relay* passes it on. A node then has about 2√N such peers, and each of them sends to it as well, so
//! acks ride on packets that are going anyway.
//!
//! Cells are runs of nodes in the order of their zones, so the second hop seldom leaves a zone. They decide nothing
//! but the way: two nodes that disagree about them lose only efficiency.

use tidelog_protocol::{FastMap, NodeId};

use super::Topology;

pub(crate) struct Cells {
    me: NodeId,
    hop_cost: usize,
    /// Each is in the order in which this node prefers its members as relays. Its own is empty.
    cells: Vec<Vec<NodeId>>,
    cell_of: FastMap<NodeId, usize>,
}

impl Cells {
    /// A second hop for every request is taken to cost as much as `hop_cost` more peers.
    pub fn new(me: NodeId, hop_cost: usize) -> Self {
        Self { me, hop_cost, cells: Vec::new(), cell_of: FastMap::default() }
    }

    /// With `c` cells a node has `nodes / c + c` peers, and relays all but one `c`th of its requests. This makes the
    /// two cheapest together. So a small cluster is one cell, and has no relays.
    fn count_for(&self, nodes: usize) -> usize {
        nodes.saturating_sub(self.hop_cost).isqrt().max(1)
    }
}

impl Topology for Cells {
    fn rebuild(&mut self, nodes: &[NodeId]) {
        let count = self.count_for(nodes.len());
        let start = |cell| nodes.len() * cell / count;
        self.cells = (0..count).map(|cell| nodes[start(cell)..start(cell + 1)].to_vec()).collect();
        let placed =
            self.cells.iter().enumerate().flat_map(|(at, cell)| cell.iter().map(move |node| (*node, at)));
        self.cell_of = placed.collect();
        let rank = self.cells.iter().find_map(|cell| cell.iter().position(|node| *node == self.me));
        for cell in self.cells.iter_mut().filter(|cell| !cell.is_empty()) {
            let first = rank.unwrap_or(0) % cell.len();
            if cell.contains(&self.me) { cell.clear() } else { cell.rotate_left(first) }
        }
    }

    fn relays_to(&self, node: NodeId) -> &[NodeId] {
        self.cell_of.get(&node).map_or(&[], |cell| &self.cells[*cell])
    }

    fn hops(&self) -> u32 {
        self.cells.len().clamp(1, 2) as u32
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The peers that each node sends requests to.
    fn first_hops(count: u64) -> Vec<BTreeSet<NodeId>> {
        let nodes: Vec<_> = (0..count).map(NodeId).collect();
        let first_hops_of = |me: &NodeId| {
            let mut cells = Cells::new(*me, 12);
            cells.rebuild(&nodes);
            let others = nodes.iter().filter(|node| *node != me);
            others.map(|node| *cells.relays_to(*node).first().unwrap_or(node)).collect()
        };
        nodes.iter().map(first_hops_of).collect()
    }

    #[test]
    fn peers_grow_with_the_square_root_of_the_cluster() {
        let most =
            [3, 9, 24, 96, 1000].map(|count| first_hops(count).iter().map(BTreeSet::len).max().unwrap());
        assert_eq!(most, [2, 8, 9, 18, 62]);
    }

    #[test]
    fn one_formula_gives_the_cheapest_number_of_cells_at_every_size() {
        for nodes in 3..=1000 {
            let cost =
                |cells: usize| (nodes as f64 + 12.0 * (cells - 1) as f64) / cells as f64 + cells as f64;
            let cheapest = (1..=nodes).map(cost).fold(f64::MAX, f64::min);
            assert!(cost(Cells::new(NodeId(0), 12).count_for(nodes)) <= cheapest + 0.5, "{nodes} nodes");
        }
    }

    #[test]
    fn among_equal_cells_every_link_carries_requests_both_ways() {
        let hops = first_hops(24);
        for (node, peers) in (0..).map(NodeId).zip(&hops) {
            assert!(peers.iter().all(|peer| hops[peer.0 as usize].contains(&node)));
        }
    }
}
