//! The probes that this node has lately passed on.
//!
//! Nodes find a failure at slightly different moments, so a probe that follows one node's verdict may be passed to the dead leader
//! by another. Its producer would then wait a whole timeout more. So probes are routed again when the peer that had them is lost.

use std::collections::VecDeque;

use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::{Instant, NodeId};
use tidelog_replica::{PartitionRequest, Task};

const MAX_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct RecentProbes {
    /// Oldest first, each with when it left and for whom.
    sent: VecDeque<(Instant, NodeId, PartitionRequest)>,
    bytes: usize,
    lost: Vec<PartitionRequest>,
}

impl RecentProbes {
    /// Keeps `request` if it is a probe. A slot writer's is not repeated, since it must keep its place among its batches.
    pub fn on_sent(&mut self, now: Instant, to: NodeId, request: &PartitionRequest) {
        if matches!(&request.task, Task::Write(it) if it.is_probe() && it.iter().all(|(_, batch)| batch.slot.is_none()))
        {
            let mut probe = request.clone();
            probe.unshare();
            self.bytes += probe.bytes();
            self.sent.push_back((now, to, probe));
            self.forget_old(now);
        }
    }

    pub fn on_peer_lost(&mut self, now: Instant, peer: NodeId) {
        self.forget_old(now);
        let lost: VecDeque<_>;
        (lost, self.sent) = self.sent.drain(..).partition(|(_, to, _)| *to == peer);
        self.lost
            .extend(lost.into_iter().map(|(.., probe)| probe).inspect(|probe| self.bytes -= probe.bytes()));
    }

    /// Those to route again. Call this once the groups here have given up their lost leaders.
    pub fn take_lost(&mut self) -> Vec<PartitionRequest> {
        std::mem::take(&mut self.lost)
    }

    /// By then their producers have asked again.
    fn forget_old(&mut self, now: Instant) {
        while let Some((.., probe)) =
            self.sent.pop_front_if(|(at, ..)| now - *at >= ACK_TIMEOUT || self.bytes > MAX_BYTES)
        {
            self.bytes -= probe.bytes();
        }
    }
}
