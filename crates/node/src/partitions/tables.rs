//! Keeping the tables of keys and producers within the node's memory.
//!
//! Nothing may be forgotten early, and a follower must apply whatever was committed. So only leaders can stop a
//! table growing, and a node that is short of memory tells those that it shares a group with. They refuse new
//! keys, and ask for a roll, which starts a partition's producer table afresh.

use tidelog_control::{Map, Standing};
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{FastMap, Instant, NodeId, StreamId};
use tidelog_replica::{Phase, Replica};

use super::replicas::Replicas;
use crate::admission::Budget;
use crate::context::Context;
use crate::message::{PeerMessage, Shortage};

#[derive(Default)]
pub(crate) struct Tables {
    /// What the open partitions' tables hold here.
    pub key_bytes: usize,
    pub producer_bytes: usize,
    pub receipt_bytes: usize,
    /// How much of that each may hold.
    pub room_for_receipts: Option<usize>,
    /// What is left of twice the producers' share. Rolls keep them within that, unless there can be none.
    room_for_producers: Option<usize>,
    /// While they are over their share, what each stream has left of its equal part of a reserve beyond that.
    reserves: FastMap<StreamId, usize>,
    /// One has grown or shrunk since they were added up.
    pub have_changed: bool,
    /// Of this node and its peers, and when each was last heard of. Each is told again every second, so it needs no
    /// word that it is over.
    shortages: FastMap<NodeId, (Instant, Shortage)>,
}

impl Tables {
    pub fn on_shortage(&mut self, now: Instant, node: NodeId, shortage: Shortage) {
        self.shortages.insert(node, (now, shortage));
    }

    pub fn refuses_new_keys(&self, nodes: &[NodeId], stream: StreamId) -> bool {
        self.shortages_of(nodes).any(|it| it.refuses_new_keys || it.crowding_streams.contains(&stream))
    }

    /// Whether it refuses those of any stream.
    pub fn is_short_of_keys(&self, node: NodeId) -> bool {
        self.shortages
            .get(&node)
            .is_some_and(|(_, it)| it.refuses_new_keys || !it.crowding_streams.is_empty())
    }

    /// By how much one of its tables may grow. Another stream's producers cannot take all of that.
    pub fn room_for_producers(&self, stream: StreamId) -> Option<usize> {
        self.room_for_producers.max(self.reserves.get(&stream).copied())
    }

    pub fn wants_a_roll(&self, replica: &Replica) -> bool {
        let mut limits = self.shortages_of(&replica.spec().replicas).filter_map(|it| it.too_many_producers);
        limits.any(|limit| replica.producers() >= limit)
    }

    fn shortages_of(&self, nodes: &[NodeId]) -> impl Iterator<Item = &Shortage> {
        nodes.iter().filter_map(|node| Some(&self.shortages.get(node)?.1))
    }

    pub fn is_any_node_short_of_keys(&self) -> bool {
        self.shortages.keys().any(|node| self.is_short_of_keys(*node))
    }

    /// Adds the tables up, and tells the nodes that share a partition with this one if they are too large.
    pub(super) fn weigh(&mut self, replicas: &Replicas, budget: Budget, map: &Map, cx: &mut Context) {
        // A parent and its children hold the same keys for a while, and that is no reason to refuse any. But the map may
        // not hear for long that the children have opened.
        let is_open = |it: &&Replica| match map.standing(it.spec().id) {
            Standing::Open(_) => !it.is_final(),
            Standing::Reserved(..) => *it.phase() != Phase::Reserved,
            _ => false,
        };
        let open = || replicas.active().filter(is_open);
        self.key_bytes = open().map(Replica::key_table_bytes).sum();
        self.producer_bytes = open().map(Replica::producer_table_bytes).sum();
        let receipts = || replicas.active().map(Replica::receipt_bytes).filter(|bytes| *bytes > 0);
        self.receipt_bytes = receipts().sum();
        self.room_for_receipts = Some(room_for_each(receipts().collect(), budget.for_receipts()));
        self.have_changed = false;
        self.shortages.retain(|_, (heard_at, _)| cx.now.instant - *heard_at < RECENT);

        let share_bytes = budget.for_producers(self.key_bytes);
        self.room_for_producers = Some((2 * share_bytes).saturating_sub(self.producer_bytes));
        let is_crowded = self.producer_bytes > share_bytes;
        self.reserves.clear();
        if is_crowded {
            for replica in open() {
                *self.reserves.entry(replica.spec().stream).or_default() += replica.producer_table_bytes();
            }
            let part_bytes = budget.reserve_for_producers() / self.reserves.len();
            self.reserves.values_mut().for_each(|bytes| *bytes = part_bytes.saturating_sub(*bytes));
        }
        let shortage = Shortage {
            refuses_new_keys: self.key_bytes >= budget.for_keys(),
            crowding_streams: crowding_streams(open(), self.key_bytes, budget.for_keys()),
            too_many_producers: open().map(Replica::producers).max().filter(|_| is_crowded),
        };
        if shortage != Shortage::default() {
            let mut nodes: Vec<_> = open().flat_map(|it| &it.spec().replicas).copied().collect();
            nodes.sort_unstable();
            nodes.dedup();
            nodes.into_iter().for_each(|node| cx.peers.post(node, PeerMessage::Shortage(shortage.clone())));
        }
    }
}

/// Once the `open` partitions' `key_bytes` leave only a tenth of the room, the streams that have more than a tenth themselves.
fn crowding_streams<'a>(
    open: impl Iterator<Item = &'a Replica>,
    key_bytes: usize,
    room_bytes: usize,
) -> Vec<StreamId> {
    let (tenth_bytes, mut streams) = (room_bytes / 10, std::collections::BTreeMap::<_, usize>::new());
    if key_bytes + tenth_bytes >= room_bytes {
        open.for_each(|replica| {
            *streams.entry(replica.spec().stream).or_default() += replica.key_table_bytes()
        });
    }
    streams.into_iter().filter(|(_, bytes)| *bytes > tenth_bytes).map(|(stream, _)| stream).collect()
}

/// The most that any of these tables may hold, if they and one more are to fit in `bytes`. Small ones leave what they do not use.
fn room_for_each(mut tables: Vec<usize>, mut bytes: usize) -> usize {
    tables.sort_unstable_by(|a, b| b.cmp(a));
    while let Some(smallest) = tables.last().copied().filter(|it| *it < bytes / (tables.len() + 1)) {
        tables.pop();
        bytes -= smallest;
    }
    bytes / (tables.len() + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quiet_tables_leave_their_room_to_a_busy_one() {
        let quiet = vec![80; 256];
        assert!(room_for_each([&quiet[..], &[3 << 20]].concat(), 8 << 20) > 3 << 20);
        let room = room_for_each([&quiet[..], &[3 << 20; 9]].concat(), 8 << 20);
        assert_eq!(room, ((8 << 20) - 80 * 256) / 10);
    }
}
