//! P4, the half about safety: a partition without a majority saves nothing.

use tidelog_protocol::{FastMap, Instant, NodeId, PartitionId};

use super::{Checked, Checker};
use crate::{WriteId, require};

/// Until when each incarnation's process last ran.
#[derive(Default)]
pub(crate) struct Uptime(FastMap<NodeId, Instant>);

impl Uptime {
    pub fn on_started(&mut self, node: NodeId) {
        self.0.insert(node, Instant::NEVER);
    }

    pub fn on_stopped(&mut self, now: Instant, node: NodeId) {
        self.0.insert(node, now);
    }

    fn ran_since(&self, node: NodeId, since: Instant) -> bool {
        self.0.get(&node).is_some_and(|until| *until >= since)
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
