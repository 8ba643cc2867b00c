//! The peers that have sent this node a burst of writes in each interval lately.
//!
//! A burst that comes after the leaders here have made their entries needs an entry of its own in every partition, with
//! a sync and a push to every reader. That is nearly a whole interval's work again, so it makes more nodes late. It
//! costs less to wait for it.

use tidelog_protocol::{FastMap, FastSet, NodeId};

/// A peer that has sent writes for so many partitions is all but certain to have some in the next interval too.
const BURST_REQUESTS: u32 = 4;

#[derive(Default)]
pub(super) struct Senders {
    /// How many requests each has sent in time, in this interval.
    heard: FastMap<NodeId, u32>,
    awaited: FastSet<NodeId>,
}

impl Senders {
    /// A peer that has died, or is always late, is waited for only once.
    pub fn begin_interval(&mut self) {
        self.awaited.clear();
        self.awaited
            .extend(self.heard.drain().filter(|(_, count)| *count >= BURST_REQUESTS).map(|(peer, _)| peer));
    }

    pub fn on_request(&mut self, from: NodeId) {
        *self.heard.entry(from).or_default() += 1;
        self.awaited.remove(&from);
    }

    pub fn any_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }
}
