//! Keeping the tables of keys and producers within the node's memory.
//!
//! Nothing may be forgotten early, and a follower must apply whatever was committed. So only leaders can stop a
//! table growing, and a node that is short of memory tells those that it shares a group with. They refuse new
//! keys, and ask for a roll, which starts a partition's producer table afresh.

use std::time::Duration;

use tidelog_control::Standing;
use tidelog_protocol::{FastMap, Instant, NodeId};
use tidelog_replica::Replica;

use crate::Node;
use crate::message::{PeerMessage, Shortage};

/// A shortage is told again each second. It outlasts a few lost messages, and needs no word that it is over.
const SHORTAGE_LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Tables {
    /// What the open partitions' tables hold here.
    pub key_bytes: usize,
    pub producer_bytes: usize,
    /// One has grown or shrunk since they were added up.
    pub have_changed: bool,
    /// Of this node and its peers, and when each was last heard of.
    shortages: FastMap<NodeId, (Instant, Shortage)>,
}

impl Tables {
    pub fn on_shortage(&mut self, now: Instant, node: NodeId, shortage: Shortage) {
        self.shortages.insert(node, (now, shortage));
    }

    pub fn refuses_new_keys(&self, nodes: &[NodeId]) -> bool {
        self.shortages_of(nodes).any(|shortage| shortage.refuses_new_keys)
    }

    pub fn wants_a_roll(&self, replica: &Replica) -> bool {
        let mut limits = self.shortages_of(&replica.spec().replicas).filter_map(|it| it.too_many_producers);
        limits.any(|limit| replica.producers() >= limit)
    }

    fn shortages_of(&self, nodes: &[NodeId]) -> impl Iterator<Item = Shortage> {
        nodes.iter().filter_map(|node| Some(self.shortages.get(node)?.1))
    }
}

impl Node {
    /// Fits the queues round the tables, and speaks up if those are too large.
    pub(crate) fn weigh_tables(&mut self) {
        self.budget = self.budget.beside_tables(self.partitions.active().map(Replica::table_bytes).sum());
        self.base.links.budget = self.budget;

        // A parent and its children hold the same keys for a while, and that is no reason to refuse any.
        let (now, map, tables) = (self.base.now.instant, self.map.map(), &mut self.tables);
        let open =
            || self.partitions.active().filter(|it| matches!(map.standing(it.spec().id), Standing::Open(_)));
        tables.key_bytes = open().map(Replica::key_table_bytes).sum();
        tables.producer_bytes = open().map(Replica::producer_table_bytes).sum();
        tables.have_changed = false;
        tables.shortages.retain(|_, (heard_at, _)| now - *heard_at < SHORTAGE_LASTS);

        let is_crowded = tables.producer_bytes > self.budget.for_producers(tables.key_bytes);
        let shortage = Shortage {
            refuses_new_keys: tables.key_bytes >= self.budget.for_keys(),
            too_many_producers: open().map(Replica::producers).max().filter(|_| is_crowded),
        };
        if shortage != Shortage::default() {
            let mut nodes: Vec<_> = open().flat_map(|it| &it.spec().replicas).copied().collect();
            nodes.sort_unstable();
            nodes.dedup();
            nodes.into_iter().for_each(|node| self.base.links.post(node, PeerMessage::Shortage(shortage)));
        }
        // Keys expire only in a partition that is advanced, and an idle one's may be what fills the memory.
        if tables.shortages.values().any(|(_, shortage)| shortage.refuses_new_keys) {
            self.for_each_group(|group| group.leading_term().is_some(), |_| {});
        }
    }
}
