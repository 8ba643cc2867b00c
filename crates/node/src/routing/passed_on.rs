//! The writes that this node has lately passed on, so that no producer waits out a timeout when the peer that had them is lost.
//!
//! Nodes find a failure at slightly different moments, and an entry node may have no link to the lost node at all. So the last
//! node that had a write acts for it: it routes a probe again, and tells the entry node of any other batch.

use std::collections::{BTreeMap, VecDeque};

use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{FastMap, Instant, NodeId, PartitionId};
use tidelog_replica::{PartitionRequest, Task};

use crate::message::LostWrites;

const MAX_PROBE_BYTES: usize = 1 << 20;
/// This outlasts the detection of a failure.
const KEPT_FOR: std::time::Duration = REQUEST_TIMEOUT;

#[derive(Default)]
pub(crate) struct PassedOn {
    /// When batches last left, by the peer that got them, their entry node and their partition.
    batches: FastMap<(NodeId, NodeId, PartitionId), Instant>,
    /// Oldest first, each with when it left and for whom.
    probes: VecDeque<(Instant, NodeId, PartitionRequest)>,
    probe_bytes: usize,
    lost_probes: Vec<PartitionRequest>,
}

impl PassedOn {
    pub fn on_sent(&mut self, now: Instant, to: NodeId, request: &PartitionRequest) {
        let Task::Write(writes) = &request.task else { return };
        if !writes.is_probe() {
            self.batches.insert((to, request.caller.node, writes.partition), now);
        // A slot writer's probe is not repeated, since it must keep its place among its batches.
        } else if writes.iter().all(|(_, batch)| batch.slot().is_none()) {
            let mut probe = request.clone();
            probe.unshare();
            self.probe_bytes += probe.bytes();
            self.probes.push_back((now, to, probe));
            self.forget_old_probes(now);
        }
    }

    /// Gives what each entry node must be told.
    pub fn on_peer_lost(&mut self, now: Instant, peer: NodeId) -> BTreeMap<NodeId, LostWrites> {
        self.maintain(now);
        let lost: VecDeque<_>;
        (lost, self.probes) = self.probes.drain(..).partition(|(_, to, _)| *to == peer);
        for (.., probe) in lost {
            self.probe_bytes -= probe.bytes();
            self.lost_probes.push(probe);
        }
        let mut news = BTreeMap::<_, LostWrites>::new();
        self.batches.retain(|&(to, entry_node, partition), at| {
            if to == peer {
                news.entry(entry_node).or_default().push((partition, now - *at));
            }
            to != peer
        });
        news
    }

    /// Those to route again. Call this once the groups here have given up their lost leaders.
    pub fn take_lost_probes(&mut self) -> Vec<PartitionRequest> {
        std::mem::take(&mut self.lost_probes)
    }

    pub fn maintain(&mut self, now: Instant) {
        self.batches.retain(|_, at| now - *at < KEPT_FOR);
        self.forget_old_probes(now);
    }

    fn forget_old_probes(&mut self, now: Instant) {
        while let Some((.., probe)) =
            self.probes.pop_front_if(|(at, ..)| now - *at >= KEPT_FOR || self.probe_bytes > MAX_PROBE_BYTES)
        {
            self.probe_bytes -= probe.bytes();
        }
    }
}
