//! How wide this node's own links are.
//!
//! Two peers whose frames trickle look just like links that are all thin, and an idle link shows nothing. So when one slow
//! peer [excuses](super::arrival) another, this node times some padding to a third. The excuse then lasts only as long as it
//! would need itself for the largest frame.
//!
//! A shaper may let the padding through in one burst. So that it cannot have each leader deposed in turn, a timing counts
//! against one peer only, and there is no other for a long while.

use std::time::Duration;

use tidelog_protocol::timing::IDLE_TIMEOUT;
use tidelog_protocol::{Instant, NodeId};

pub(crate) const PADDING_BYTES: usize = 64 << 10;
/// Twice the largest record.
const PADDINGS_A_FRAME: u32 = 32;

#[derive(Default)]
pub(super) struct Gauge(Option<Timing>);

struct Timing {
    excused: NodeId,
    through: NodeId,
    sent_at: Instant,
    took: Option<Duration>,
}

impl Gauge {
    pub fn is_due(&self, now: Instant) -> bool {
        self.0.as_ref().is_none_or(|it| now - it.sent_at >= IDLE_TIMEOUT)
    }

    pub fn on_sent(&mut self, now: Instant, excused: NodeId, through: NodeId) {
        self.0 = Some(Timing { excused, through, sent_at: now, took: None });
    }

    /// `from` has had the padding. A round trip to it takes `distance` in any case.
    pub fn on_answer(&mut self, now: Instant, from: NodeId, distance: Duration) {
        if let Some(timing) = self.0.as_mut().filter(|it| it.through == from) {
            timing.took.get_or_insert((now - timing.sent_at).saturating_sub(distance));
        }
    }

    /// For how long other peers can excuse a frame of `peer`.
    pub fn longest_excuse(&self, now: Instant, peer: NodeId) -> Duration {
        let timing = self.0.as_ref().filter(|it| it.excused == peer && !self.is_due(now));
        timing.and_then(|it| it.took).map_or(Duration::MAX, |took| took * PADDINGS_A_FRAME)
    }
}
