//! Telling participants that are slow from participants that are gone.
//!
//! Writes flow while a reshard is prepared, so waiting for slow ones is free, and an abort would only have
//! the same slow nodes begin again. A partition without a leader cannot say that it is slow. So a coordinator
//! that is kept waiting calls the roll, and each node answers for itself, without touching its disk.

use tidelog_protocol::{Instant, Intent, NodeId, PartitionId};

/// When each replica of the children and the participant last answered.
#[derive(Default)]
pub(super) struct RollCall(Vec<((PartitionId, NodeId), Instant)>);

impl RollCall {
    pub fn on_present(&mut self, now: Instant, partition: PartitionId, node: NodeId) {
        self.0.retain(|(replica, _)| *replica != (partition, node));
        self.0.push(((partition, node), now));
    }

    /// The latest time since which all have answered, if they all have. The intent does not name the participant's
    /// nodes, but each partition of a stream has as many as a child.
    pub fn all_present_at(&self, intent: &Intent) -> Option<Instant> {
        let partitions = intent.children.len() + usize::from(intent.participant.is_some());
        let expected = partitions * intent.children.first()?.replicas.len();
        self.0.first().filter(|_| self.0.len() >= expected).map(|(_, oldest)| *oldest)
    }
}
