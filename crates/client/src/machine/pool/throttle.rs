//! How many lanes a pool may have in flight, when the cluster is short of processor time.
//!
//! A node's work goes by the batch, and a window of bytes holds thousands of small ones. So an *overloaded* node
//! says so on its acks, and a pool whose acks are both marked and late has fewer lanes in flight. The
//! queue then stands in the pool, where it costs nothing, makes batches larger, and cannot be lost.
//!
//! Lateness alone does nothing. A slow disk or a far zone needs more in flight, and not less.

use std::time::Duration;

use tidelog_protocol::{Instant, marks};

/// A wait that is longer than this in an overloaded cluster was mostly spent in queues.
const LATE: Duration = Duration::from_millis(200);
/// So many lanes may always be in flight.
const FEWEST_LANES: usize = 16;
/// The usual wait is an average over about this many acks.
const AVERAGED_OVER: u32 = 16;
/// Unless a node is overloaded, a longer wait than this was for an outage, and says nothing of the next.
const LONGEST_USUAL_WAIT: Duration = Duration::from_secs(1);
/// With no ack for this long, the cluster is not slow but stuck.
const EVIDENCE_LASTS: Duration = Duration::from_secs(1);
/// An overloaded node's acks may be this far apart.
const OVERLOAD_LASTS: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Throttle {
    lanes: usize,
    usual_wait: Duration,
    heard_at: Instant,
    /// When an ack last spoke of overload.
    overloaded_at: Option<Instant>,
}

impl Throttle {
    pub fn new() -> Self {
        Self { lanes: usize::MAX, usual_wait: Duration::ZERO, heard_at: Instant(0), overloaded_at: None }
    }

    pub fn lanes(&self) -> usize {
        self.lanes
    }

    /// Takes in an ack that a lane has `waited` for, while so many lanes were in flight.
    pub fn on_ack(&mut self, now: Instant, waited: Duration, is_overloaded: bool, in_flight: usize) {
        if !is_overloaded {
            self.lanes = self.lanes.saturating_add(1);
        } else if waited > LATE {
            marks::reached("pool throttled itself");
            self.lanes = FEWEST_LANES.max(self.lanes.min(in_flight).saturating_sub(1));
        }
        self.usual_wait = (self.usual_wait * (AVERAGED_OVER - 1) + waited) / AVERAGED_OVER;
        if !is_overloaded {
            self.usual_wait = self.usual_wait.min(LONGEST_USUAL_WAIT);
        }
        self.heard_at = now;
        self.overloaded_at = is_overloaded.then_some(now).or(self.overloaded_at);
    }

    /// Whether acks are late only for slow disks or long ways, so that one more batch would hold nobody up.
    pub fn has_time_to_spare(&self, now: Instant) -> bool {
        self.overloaded_at.is_none_or(|at| now - at >= OVERLOAD_LASTS)
    }

    /// Whether an ack that is this late is most likely still in a queue that moves.
    pub fn excuses(&self, now: Instant, waited: Duration) -> bool {
        now - self.heard_at < EVIDENCE_LASTS && waited < self.usual_wait * 3
    }
}
