//! In a very large cluster, an entry node reaches leaders through a few relays.
//!
//! A producer's keys fall in every partition. If its entry node dialled each leader, a thousand entry nodes would
//! connect everyone to everyone, with a packet and its acknowledgement for every record. So nodes are dealt into
//! columns by their ids, and a partition is in the column of its first replica. An entry node hands each request to a
//! node in that column, its *relay*, which finds the leader as the entry node would have, and passes the answer
//! back.
//!
//! An entry node takes the next node after itself in each column. So relays share the entry nodes out, and a node that
//! joins or fails changes the choice of only a few.

use tidelog_control::Map;
use tidelog_protocol::NodeId;

use crate::base::Base;

/// About the square root of the largest clusters, so that entry nodes and relays have as many links each.
const COLUMNS: u64 = 32;
/// With half of the cluster cut off, one of so many relays is nearly always on this side.
const CHECKED_AT_ONCE: usize = 5;

#[derive(Default)]
pub(crate) struct Relays {
    /// Each is in the order in which this node prefers its members. There are none in a smaller cluster.
    columns: Vec<Vec<NodeId>>,
}

impl Relays {
    /// The choice of the node `me`, if the map has more than `beyond_nodes`.
    pub fn new(me: NodeId, map: &Map, beyond_nodes: usize) -> Self {
        if map.nodes().len() <= beyond_nodes {
            return Self::default();
        }
        let mut columns = vec![Vec::new(); COLUMNS as usize];
        for node in map.nodes().filter(|it| !it.superseded && !it.draining) {
            columns[column_of(node.member.id)].push(node.member.id);
        }
        columns.iter_mut().for_each(|column| column.sort_by_key(|node| node.0.wrapping_sub(me.0)));
        Self { columns }
    }

    /// Who should take a request for a partition with these replicas, unless this node is to see to it itself.
    pub fn choose(&self, replicas: &[NodeId], Base { me, links, .. }: &Base) -> Option<NodeId> {
        let column = self.columns.get(column_of(*replicas.first()?))?;
        let is_sound = |node| links.is_reachable(node) && !links.is_slow(node) && !links.is_overdue(node);
        column.iter().copied().find(|node| is_sound(*node)).filter(|node| node != me)
    }

    /// If a relay has been lost and the next has never answered, many may be behind one cut,
    /// and each would cost a retry to rule out. So several are checked at once, and the replicas too.
    pub fn look_ahead(&self, replicas: &[NodeId], Base { me, links, .. }: &mut Base) {
        let Some(column) = replicas.first().and_then(|first| self.columns.get(column_of(*first))) else {
            return;
        };
        let (lost, rest) = column.split_at(column.iter().take_while(|node| links.seems_lost(**node)).count());
        let is_untried = |next: &NodeId| next != me && !links.is_connected(*next);
        if !lost.is_empty() && rest.first().is_none_or(is_untried) {
            rest.iter().take(CHECKED_AT_ONCE).chain(replicas).for_each(|node| links.check(*node));
        }
    }
}

fn column_of(node: NodeId) -> usize {
    (node.0 % COLUMNS) as usize
}
