//! Nodes are dealt into a fixed number of columns by their ids, and each takes the next node after itself in each column
//! as its relay. It is kept to compare with [`Cells`](super::Cells).

use tidelog_protocol::NodeId;

use super::Topology;

pub(crate) struct Columns {
    me: NodeId,
    columns: Vec<Vec<NodeId>>,
}

impl Columns {
    /// With one column, every node sends straight to every other.
    pub fn new(me: NodeId, count: usize) -> Self {
        Self { me, columns: vec![Vec::new(); count] }
    }

    fn column_of(&self, node: NodeId) -> usize {
        (node.0 % self.columns.len() as u64) as usize
    }
}

impl Topology for Columns {
    fn rebuild(&mut self, nodes: &[NodeId]) {
        self.columns.iter_mut().for_each(Vec::clear);
        for node in nodes {
            let column = self.column_of(*node);
            if column != self.column_of(self.me) {
                self.columns[column].push(*node);
            }
        }
        self.columns.iter_mut().for_each(|column| column.sort_by_key(|node| node.0.wrapping_sub(self.me.0)));
    }

    fn relays_to(&self, node: NodeId) -> &[NodeId] {
        &self.columns[self.column_of(node)]
    }

    fn hops(&self) -> u32 {
        self.columns.len().min(2) as u32
    }
}
