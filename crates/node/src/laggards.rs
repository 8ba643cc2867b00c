//! Which replicas this node cannot count on, for its report to the controller.

use std::time::Duration;

use tidelog_consensus::Group;
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{FastMap, Instant, LogId, NodeId};

use crate::context::Context;

/// A follower should have all that was committed this long ago, and no one sync should take longer.
const PATIENCE: Duration = REQUEST_TIMEOUT;

/// How far the groups that this node leads had got at two moments, which are at least [`PATIENCE`] apart.
#[derive(Default)]
pub(crate) struct Laggards {
    due: FastMap<LogId, u64>,
    noted: FastMap<LogId, u64>,
    noted_at: Instant,
}

impl Laggards {
    /// Makes [`Report::lagging`](tidelog_control::Report::lagging).
    pub fn find(&mut self, groups: &[&Group], cx: &Context) -> Vec<(LogId, NodeId)> {
        if cx.now.instant - self.noted_at >= PATIENCE {
            let led = groups.iter().filter(|group| group.leading_term().is_some());
            let applied = led.map(|group| (group.id(), group.applied().index)).collect();
            (self.due, self.noted_at) = (std::mem::replace(&mut self.noted, applied), cx.now.instant);
        }
        let others = groups.iter().flat_map(|group| {
            let due = self.due.get(&group.id()).copied().unwrap_or(0);
            group.lagging_voters(due, &cx.peers).map(|node| (group.id(), node))
        });
        others.chain((cx.peers.own_sync_time() >= PATIENCE).then_some((LogId::Map, cx.me))).collect()
    }
}
