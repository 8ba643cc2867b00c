//! P4, the half about safety: a partition without a majority saves nothing.

use tidelog_protocol::{FastMap, Instant, NodeId, PartitionId};

use super::{Checked, Checker};
use crate::{WriteId, require};

/// When each incarnation has run.
#[derive(Default)]
pub(crate) struct Uptime(FastMap<NodeId, Runs>);

#[derive(Default)]
struct Runs {
    /// More than one, if its folder has been copied.
    running: usize,
    was_shared: bool,
    last_stopped_at: Instant,
}

impl Uptime {
    pub fn on_started(&mut self, node: NodeId) {
        let runs = self.0.entry(node).or_default();
        runs.running += 1;
        runs.was_shared |= runs.running > 1;
    }

    pub fn on_stopped(&mut self, now: Instant, node: NodeId) {
        self.0.entry(node).and_modify(|runs| (runs.running, runs.last_stopped_at) = (runs.running - 1, now));
    }

    /// Whether two processes have ever run as `node` at once.
    pub fn was_ever_shared(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|runs| runs.was_shared)
    }

    fn ran_since(&self, node: NodeId, since: Instant) -> bool {
        self.0.get(&node).is_some_and(|runs| runs.running > 0 || runs.last_stopped_at >= since)
    }
}

impl Checker {
    pub(super) fn check_had_majority(&self, id: WriteId, partition: PartitionId) -> Checked {
        let group = self.lineage.get(partition).map_or(&[][..], |known| &known.group);
        let ran = group.iter().filter(|node| self.uptime.ran_since(**node, self.history[id].sent_at)).count();
        require!(
            Majority,
            ran > group.len() / 2,
            "{id} was saved in p{partition} while only {ran} of its replicas ran"
        );
        Ok(())
    }
}
