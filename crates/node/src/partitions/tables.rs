//! Keeping the tables of keys and producers within the node's memory.
//!
//! Nothing may be forgotten early, and a follower must apply whatever was committed. So only leaders can stop a
//! table growing, and a node that is short of memory tells those that it shares a group with. They refuse new
//! keys, and ask for a roll, which starts a partition's producer table afresh.
//!
//! A node may have thousands of replicas, so a turn only moves running totals. All are weighed once a second, and when a limit is crossed.

use std::collections::BTreeMap;

use tidelog_control::{Map, Standing};
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{FastMap, Instant, NodeId, StreamId};
use tidelog_replica::{Phase, Replica};

use super::replicas::{Hosted, Replicas};
use crate::admission::Budget;
use crate::context::Context;
use crate::message::{PeerMessage, Shortage};

/// The room for keys or for receipts is shared out anew whenever they have changed by this part of it.
const STEPS: usize = 64;

/// What one replica adds to the totals.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Weight {
    key_bytes: usize,
    producer_bytes: usize,
    receipt_bytes: usize,
    all_bytes: usize,
}

impl Weight {
    fn of(replica: &Replica, map: &Map) -> Self {
        let (key_bytes, producer_bytes) = if is_open(replica, map) {
            (replica.key_table_bytes(), replica.producer_table_bytes())
        } else {
            (0, 0)
        };
        let receipt_bytes = replica.receipt_bytes();
        Self { key_bytes, producer_bytes, receipt_bytes, all_bytes: replica.table_bytes() + receipt_bytes }
    }
}

/// A parent and its children hold the same keys for a while, and that is no reason to refuse any. But the map may
/// not hear for long that the children have opened.
fn is_open(replica: &Replica, map: &Map) -> bool {
    match map.standing(replica.spec().id) {
        Standing::Open(_) => !replica.is_final(),
        Standing::Reserved(..) => *replica.phase() != Phase::Reserved,
        _ => false,
    }
}

#[derive(Default)]
pub(crate) struct Tables {
    /// What all replicas' tables and receipts hold here.
    pub all_bytes: usize,
    /// What the open partitions' tables hold here.
    pub key_bytes: usize,
    pub producer_bytes: usize,
    pub receipt_bytes: usize,
    /// How much of that each may hold.
    pub room_for_receipts: Option<usize>,
    /// What is left of twice the producers' share. Rolls keep them within that, unless there can be none.
    room_for_producers: Option<usize>,
    /// While they are over their share, each stream's equal part of a reserve beyond that.
    reserve_of_each: Option<usize>,
    producer_bytes_of: FastMap<StreamId, usize>,
    shared_out_receipt_bytes: usize,
    /// Whether the keys and the producers were over their shares at the last review.
    are_over: (bool, bool),
    weighed_key_bytes: usize,
    /// Followers list no readings, so that keys can have all of their share.
    is_nearly_full: bool,
    /// One has grown or shrunk since then.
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
        let left_of = |reserve: usize| Some(reserve.saturating_sub(*self.producer_bytes_of.get(&stream)?));
        self.room_for_producers.max(self.reserve_of_each.and_then(left_of))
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

    /// Brings the totals up to date with a replica that has just been advanced.
    pub(super) fn reweigh(&mut self, hosted: &mut Hosted, map: &Map) {
        if hosted.weight.all_bytes == hosted.replica.table_bytes() + hosted.replica.receipt_bytes() {
            return;
        }
        let after = Weight::of(&hosted.replica, map);
        let before = std::mem::replace(&mut hosted.weight, after);
        self.have_changed = true;
        self.key_bytes = self.key_bytes + after.key_bytes - before.key_bytes;
        self.producer_bytes = self.producer_bytes + after.producer_bytes - before.producer_bytes;
        self.receipt_bytes = self.receipt_bytes + after.receipt_bytes - before.receipt_bytes;
        self.all_bytes = self.all_bytes + after.all_bytes - before.all_bytes;
        if before.producer_bytes != after.producer_bytes {
            let of_stream = self.producer_bytes_of.entry(hosted.replica.spec().stream).or_default();
            *of_stream = *of_stream + after.producer_bytes - before.producer_bytes;
        }
    }

    /// Sets the limits that follow from the totals. Returns whether those have moved so far that all must be [weighed](Self::weigh).
    pub(super) fn review(&mut self, budget: Budget) -> bool {
        let share_bytes = budget.for_producers(self.key_bytes);
        self.room_for_producers = Some((2 * share_bytes).saturating_sub(self.producer_bytes));
        self.have_changed = false;
        let are_over = (self.key_bytes >= budget.for_keys(), self.producer_bytes > share_bytes);
        std::mem::replace(&mut self.are_over, are_over) != are_over
            || self.key_bytes.abs_diff(self.weighed_key_bytes) > budget.for_keys() / STEPS
            || self.receipt_bytes.abs_diff(self.shared_out_receipt_bytes) > budget.for_receipts() / STEPS
    }

    /// Adds the tables up afresh, and tells the nodes that share a partition with this one if they are too large.
    pub(super) fn weigh(&mut self, replicas: &mut Replicas, budget: Budget, map: &Map, cx: &mut Context) {
        let is_nearly_full = is_nearly_full(self.is_nearly_full, self.key_bytes, budget.for_keys());
        *self = Self { shortages: std::mem::take(&mut self.shortages), is_nearly_full, ..Self::default() };
        self.shortages.retain(|_, (heard_at, _)| cx.now.instant - *heard_at < RECENT);
        for hosted in replicas.hosted.values_mut() {
            hosted.weight = Weight::default();
            if !hosted.is_finalizing {
                hosted.replica.set_room_to_defer(!is_nearly_full);
                self.reweigh(hosted, map);
            }
        }
        let receipts = replicas.active().map(Replica::receipt_bytes).filter(|bytes| *bytes > 0);
        self.room_for_receipts = Some(room_for_each(receipts.collect(), budget.for_receipts()));
        (self.weighed_key_bytes, self.shared_out_receipt_bytes) = (self.key_bytes, self.receipt_bytes);
        self.review(budget);

        let (_, is_crowded) = self.are_over;
        let open = || replicas.active().filter(|it| is_open(it, map));
        if is_crowded {
            open().for_each(|it| _ = self.producer_bytes_of.entry(it.spec().stream).or_default());
            self.reserve_of_each = Some(budget.reserve_for_producers() / self.producer_bytes_of.len());
        }
        let crowding = crowding_streams(open(), self.key_bytes, budget.for_keys());
        let shortage = Shortage {
            refuses_new_keys: is_full_for_all(self.key_bytes, crowding.values().sum(), budget.for_keys()),
            crowding_streams: crowding.into_keys().collect(),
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

/// It begins before any warning. The lists that it frees are too small to end it.
fn is_nearly_full(was_so: bool, key_bytes: usize, room_bytes: usize) -> bool {
    key_bytes >= room_bytes / 10 * if was_so { 6 } else { 7 }
}

/// Once the `open` partitions' `key_bytes` leave only a tenth of the room, the streams that have more than a tenth themselves,
/// and how much.
fn crowding_streams<'a>(
    open: impl Iterator<Item = &'a Replica>,
    key_bytes: usize,
    room_bytes: usize,
) -> BTreeMap<StreamId, usize> {
    let (tenth_bytes, mut streams) = (room_bytes / 10, BTreeMap::<_, usize>::new());
    if key_bytes + tenth_bytes >= room_bytes {
        open.for_each(|replica| {
            *streams.entry(replica.spec().stream).or_default() += replica.key_table_bytes()
        });
    }
    streams.retain(|_, bytes| *bytes > tenth_bytes);
    streams
}

/// Whether small streams are refused too. Keys that were in flight may have taken the large ones past the room, and then the
/// small ones still get their tenth, within a fifth more in all.
fn is_full_for_all(key_bytes: usize, large_streams_bytes: usize, room_bytes: usize) -> bool {
    let is_tenth_used = key_bytes.saturating_sub(large_streams_bytes) >= room_bytes / 10;
    key_bytes >= room_bytes + if is_tenth_used { 0 } else { room_bytes / 5 }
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
    fn small_streams_get_their_tenth_and_no_more() {
        let are_full = [(99, 0), (100, 0), (110, 105), (115, 105), (120, 119)];
        assert_eq!(
            are_full.map(|(all, large)| is_full_for_all(all, large, 100)),
            [false, true, false, true, true]
        );
    }

    #[test]
    fn quiet_tables_leave_their_room_to_a_busy_one() {
        let quiet = vec![80; 256];
        assert!(room_for_each([&quiet[..], &[3 << 20]].concat(), 8 << 20) > 3 << 20);
        let room = room_for_each([&quiet[..], &[3 << 20; 9]].concat(), 8 << 20);
        assert_eq!(room, ((8 << 20) - 80 * 256) / 10);
    }
}
