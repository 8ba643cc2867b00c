//! The tails that a leader has ordered, and whom to ask when one fails or is slow.
//!
//! Every run in an order would still fit the manifest. One that no longer does is taken out, and an order without runs is dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_control::Map;
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::timing::{ACK_TIMEOUT, HEARTBEAT, IDLE_TIMEOUT, RETRY};
use tidelog_protocol::{Instant, NodeId, PartitionId, StreamId, marks};

use super::flush::holders;
use super::{Receipt, Run, Runs, Shipping, TailId};

/// Of records before compression. A node writes several tails at once, which is quicker than one large one.
pub(super) const TAIL_BYTES: Threshold = Threshold::new("a full tail", 256, 16 << 20);
/// A tail is ordered again once it has taken this many times as long as usual, and the time to carry it at this rate.
const SLACK: u32 = 3;
const SLOWEST_BYTES_PER_MS: u64 = 64 << 10;
/// Each further try of a log gets twice as long as the last, up to so many times.
const MOST_DOUBLINGS: u32 = 6;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// The logs go on, or begin anew.
    Cut,
    /// They are written again as far as they go, so that older tails can be deleted.
    Repack,
}

pub(super) struct Order {
    pub purpose: Purpose,
    pub runs: Runs,
    /// Those of all the runs that it has had.
    pub streams: BTreeSet<StreamId>,
    node: NodeId,
    placed_at: Instant,
    overdue_at: Instant,
    pub stage: Stage,
}

pub(super) enum Stage {
    Placed,
    /// Its node has written it, and the leader is looking for it.
    Written(Receipt),
    Found(Receipt),
}

/// How a log's shipping has gone since its last piece.
#[derive(Clone, Copy, Default)]
struct Tries {
    count: u32,
    /// No other is begun before then.
    rests_until: Instant,
}

pub(super) struct Orders {
    placed: BTreeMap<TailId, Order>,
    tries: BTreeMap<PartitionId, Tries>,
    /// The node that last marked each log. It has the entries for sure, and may have them in memory.
    pub leaders: BTreeMap<PartitionId, NodeId>,
    /// How long a tail takes, from its order until it has been found.
    usual: Duration,
}

impl Orders {
    pub fn new() -> Self {
        Self { placed: BTreeMap::new(), tries: BTreeMap::new(), leaders: BTreeMap::new(), usual: ACK_TIMEOUT }
    }

    pub fn ids(&self) -> impl Iterator<Item = TailId> {
        self.placed.keys().copied()
    }

    /// The logs that are being repacked.
    pub fn repacking(&self, now: Instant) -> impl Iterator<Item = &Runs> {
        let current = self.placed.values().filter(move |it| now < it.overdue_at);
        current.filter(|it| it.purpose == Purpose::Repack).map(|it| &it.runs)
    }

    /// The logs that have been ordered for a cut since then, and may still come in time.
    pub fn expected_since(&self, since: Instant, now: Instant) -> impl Iterator<Item = PartitionId> {
        let current = self.placed.values().filter(move |it| since <= it.placed_at && now < it.overdue_at);
        current.filter(|it| it.purpose == Purpose::Cut).flat_map(|it| it.runs.keys().copied())
    }

    pub fn may_try(&self, id: PartitionId, now: Instant) -> bool {
        self.tries.get(&id).is_none_or(|it| it.rests_until <= now)
    }

    /// Orders each run from the holder whose turn it is, and gives the messages that say so.
    pub fn place(
        &mut self,
        (now, map): (Instant, &Map),
        (purpose, runs): (Purpose, Runs),
        mut next_id: impl FnMut() -> TailId,
    ) -> Vec<(NodeId, Shipping)> {
        let mut tails = BTreeMap::<NodeId, Vec<(u64, Runs)>>::new();
        for (id, run) in runs {
            let tries = match purpose {
                Purpose::Cut => self.tries.get(&id).map_or(0, |it| it.count),
                Purpose::Repack => next_id().draw,
            };
            let Some(node) = self.holder_for(id, tries, map) else { continue };
            let its = tails.entry(node).or_default();
            match its.last_mut().filter(|(bytes, _)| bytes + run.bytes() <= TAIL_BYTES.get() as u64) {
                Some((bytes, runs)) => (*bytes, _) = (*bytes + run.bytes(), runs.insert(id, run)),
                None => its.push((run.bytes(), [(id, run)].into())),
            }
        }
        let mut messages = Vec::new();
        for (node, its) in tails {
            let carrying = its.iter().map(|(bytes, _)| bytes).sum::<u64>() / SLOWEST_BYTES_PER_MS;
            let allowed = (self.usual * SLACK).max(HEARTBEAT) + Duration::from_millis(carrying);
            for (_, runs) in its {
                let (id, streams) = (next_id(), runs.values().map(|it| it.stream).collect());
                let overdue_at = match purpose {
                    Purpose::Cut => self.note_try(&runs, now, allowed),
                    Purpose::Repack => now + allowed * SLACK + IDLE_TIMEOUT,
                };
                messages.push((node, Shipping::Ship(id, runs.clone())));
                let stage = Stage::Placed;
                self.placed
                    .insert(id, Order { purpose, runs, streams, node, placed_at: now, overdue_at, stage });
            }
        }
        messages
    }

    /// Gives the time by which these runs should have come.
    fn note_try(&mut self, runs: &Runs, now: Instant, allowed: Duration) -> Instant {
        let earlier = runs.keys().filter_map(|id| self.tries.get(id)).map(|it| it.count).max().unwrap_or(0);
        if earlier > 0 {
            marks::reached("a tail was ordered again");
        }
        let rests_until = now + allowed * (1 << earlier.min(MOST_DOUBLINGS));
        for id in runs.keys() {
            let tries = self.tries.entry(*id).or_default();
            *tries = Tries { count: tries.count + 1, rests_until };
        }
        rests_until
    }

    fn holder_for(&self, id: PartitionId, tries: u32, map: &Map) -> Option<NodeId> {
        let leader = self.leaders.get(&id);
        let mut nodes = holders(id, map).to_vec();
        nodes.retain(|node| Some(node) == leader || !map.silent().contains(node));
        nodes.sort_by_key(|node| Some(node) != leader);
        nodes.get(tries as usize % nodes.len().max(1)).copied()
    }

    /// Takes in a node's answer. It gives the size of the tail, if there is one to look for.
    pub fn on_receipt(
        &mut self,
        now: Instant,
        (from, id): (NodeId, TailId),
        receipt: Receipt,
    ) -> Option<u64> {
        let order =
            self.placed.get_mut(&id).filter(|it| it.node == from && matches!(it.stage, Stage::Placed))?;
        let (bytes, shipped) =
            (receipt.bytes, BTreeSet::from_iter(receipt.pieces.iter().map(|it| it.partition)));
        order.stage = Stage::Written(receipt);
        self.fail(now, id, |partition| !shipped.contains(&partition));
        self.placed.contains_key(&id).then_some(bytes)
    }

    pub fn on_looked(&mut self, now: Instant, id: TailId, is_found: bool) {
        let Some(order) = self.placed.get_mut(&id) else { return };
        match std::mem::replace(&mut order.stage, Stage::Placed) {
            Stage::Written(receipt) if is_found => order.stage = Stage::Found(receipt),
            _ => return self.fail(now, id, |_| true),
        }
        // One slow answer must not put the next hedge off.
        self.usual = (self.usual * 7 + (now - order.placed_at).min(self.usual * 2)) / 8;
    }

    /// Some of an order's runs will not come, so the next holder need not wait for them.
    fn fail(&mut self, now: Instant, id: TailId, has_failed: impl Fn(PartitionId) -> bool) {
        let Some(order) = self.placed.get_mut(&id) else { return };
        for (partition, _) in order.runs.extract_if(.., |partition, _| has_failed(*partition)) {
            if let Some(tries) =
                self.tries.get_mut(&partition).filter(|it| it.rests_until == order.overdue_at)
            {
                tries.rests_until = now + RETRY * (1 << (tries.count - 1).min(MOST_DOUBLINGS));
            }
        }
        if order.runs.is_empty() {
            self.placed.remove(&id);
        }
    }

    /// An order whose tail has been found.
    pub fn take_found(&mut self) -> Option<(TailId, Order)> {
        self.placed.extract_if(.., |_, it| matches!(it.stage, Stage::Found(_))).next()
    }

    /// These logs have gone on, so what else was ordered for a cut no longer follows them.
    pub fn on_extended(&mut self, ids: &BTreeSet<PartitionId>) {
        self.tries.retain(|id, _| !ids.contains(id));
        self.take_out(|purpose, id| purpose == Purpose::Cut && ids.contains(&id));
    }

    /// These logs have left the manifest, and nothing that was ordered of them is of use.
    pub fn on_forgotten(&mut self, is_forgotten: impl Fn(PartitionId) -> bool) {
        self.tries.retain(|id, _| !is_forgotten(*id));
        self.leaders.retain(|id, _| !is_forgotten(*id));
        self.take_out(|_, id| is_forgotten(id));
    }

    /// A node that has died never answers.
    pub fn expire(&mut self, now: Instant) {
        self.placed
            .retain(|_, it| now < it.overdue_at + (it.overdue_at - it.placed_at) * SLACK + IDLE_TIMEOUT);
    }

    fn take_out(&mut self, is_void: impl Fn(Purpose, PartitionId) -> bool) {
        self.placed.retain(|_, order| {
            order.runs.retain(|id, _| !is_void(order.purpose, *id));
            !order.runs.is_empty()
        });
    }
}

impl Run {
    /// The size of its records before compression.
    pub(super) fn bytes(&self) -> u64 {
        self.to.bytes.saturating_sub(self.after.bytes)
    }
}
