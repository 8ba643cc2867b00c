//! When a node that has been told to stop may end. Kafka's and HTTP's writes go on during its handover, and are then left time to end.

use std::time::Duration;

use tidelog_node::Node;
use tidelog_protocol::timing::{RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::{Instant, Now};

use crate::{Writes, kafka};

/// How long past its handover a stopping node may wait for the writes that it has begun. Service managers allow 10 s in all.
const OVERTIME: Duration = Duration::from_secs(6);

/// A stop that is under way.
#[derive(Clone, Copy, Debug)]
pub struct Stop {
    /// The node ends then, unless it has writes to answer.
    stop_by: Instant,
    /// It ends then regardless. The clients of unanswered writes may store them twice.
    end_by: Instant,
}

impl Stop {
    /// Has the node begin to hand over what it leads.
    pub fn begin(now: Now, node: &mut Node) -> Self {
        node.begin_shutdown(now);
        Self { stop_by: now.instant + RECENT, end_by: now.instant + RECENT + OVERTIME }
    }

    /// One that waits for nothing more.
    pub fn at_once(now: Instant) -> Self {
        Self { stop_by: now, end_by: now }
    }

    /// Whether it may still wait for the audit trail to save its last entries.
    pub fn has_time(&self, now: Instant) -> bool {
        now + REQUEST_TIMEOUT < self.stop_by
    }

    /// Says whether it is time to end. Call it after each turn, and at least every [`POLL`](tidelog_protocol::timing::POLL).
    pub fn advance(&self, now: Instant, node: &mut Node, kafka: Option<&kafka::Port>, http: &Writes) -> bool {
        let (may_stop, is_late) = (node.may_stop(), now + REQUEST_TIMEOUT >= self.stop_by);
        let is_drained = (may_stop || is_late) && kafka.is_none_or(|it| it.drain(is_late)) & http.drain();
        // A write to a partition that needs this node would wait in vain, and only put off its return.
        let awaits_writes = !is_drained && now < self.end_by && node.is_dispensable();
        node.prolong_handover(awaits_writes);
        let is_over = is_drained && may_stop || now >= self.stop_by && !awaits_writes;
        if is_over {
            tracing::info!(handed_over = may_stop, answered = is_drained, "stopped");
        }
        is_over
    }
}
