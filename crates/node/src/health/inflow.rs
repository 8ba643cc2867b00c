//! How quickly bytes arrive on a peer's main connection.
//!
//! A long frame or a long round trip can mean two things. A link that is *full* still carries many bytes, and an election across
//! it would cost more than it gains. One that *trickles* carries so few that its peer should lead nothing.

use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::{DOWN_AFTER, PING_AFTER};

/// A link trickles if it needs [`DOWN_AFTER`] for this much, which is under 400 kbit/s.
const STEP_BYTES: u64 = 32 << 10;

#[derive(Default)]
pub(super) struct Inflow {
    /// When the first and the latest bytes of the unfinished frame came.
    frame: Option<(Instant, Instant)>,
    /// All that had been received when the last step was complete, and until when that shows a wide link.
    step: (u64, Instant),
    answered_at: Instant,
}

impl Inflow {
    /// Part of a frame has come. Returns whether to tell the peer that it is heard.
    pub fn on_bytes(&mut self, now: Instant) -> bool {
        // After a silence they are the rest of a frame that was held up, or the start of one on a new connection.
        self.frame = Some((self.frame_in_progress(now).map_or(now, |(began, _)| began), now));
        let is_due = now - self.answered_at >= PING_AFTER;
        if is_due {
            self.answered_at = now;
        }
        is_due
    }

    pub fn on_frame(&mut self) {
        self.frame = None;
    }

    /// The connection has received so much in all.
    pub fn observe(&mut self, now: Instant, received_bytes: u64) {
        self.step.0 = self.step.0.min(received_bytes);
        if received_bytes - self.step.0 >= STEP_BYTES {
            self.step = (received_bytes, now + DOWN_AFTER);
        }
    }

    /// Whether it has lately carried more than a trickle.
    pub fn is_wide(&self, now: Instant) -> bool {
        now < self.step.1
    }

    /// How long the frame that is arriving has taken so far.
    pub fn frame_time(&self, now: Instant) -> Duration {
        self.frame_in_progress(now).map_or(Duration::ZERO, |(began, latest)| latest - began)
    }

    fn frame_in_progress(&self, now: Instant) -> Option<(Instant, Instant)> {
        self.frame.filter(|(_, latest)| now - *latest < DOWN_AFTER)
    }
}
