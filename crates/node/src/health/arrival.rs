//! Frames that take long to arrive.
//!
//! A peer whose bytes keep coming is alive. But its link may be so thin that it should lead nothing, and no round trip
//! can be timed until the frame ends. So it is *late* when its frame has taken as long as a silence may, and longer than any
//! other peer's has lately. Without that last condition, on links that are all thin each leader in turn would be deposed
//! before its first large entry had crossed.

use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::{DOWN_AFTER, HEARTBEAT, IDLE_TIMEOUT};

#[derive(Default)]
pub(super) struct Arrival {
    /// When the first and the latest bytes of the unfinished frame came.
    frame: Option<(Instant, Instant)>,
    /// The longest that a frame has lately taken, if that was long, and when.
    longest: Option<(Duration, Instant)>,
    answered_at: Instant,
}

impl Arrival {
    /// Returns whether to tell the peer that it is heard.
    pub fn on_bytes(&mut self, now: Instant) -> bool {
        // After a silence they are the rest of a frame that was held up, or the start of one on a new connection.
        let began =
            self.frame.filter(|(_, latest)| now - *latest < DOWN_AFTER).map_or(now, |(began, _)| began);
        self.frame = Some((began, now));
        if now - began >= self.longest(now).unwrap_or(DOWN_AFTER) {
            self.longest = Some((now - began, now));
        }
        let is_due = now - self.answered_at >= HEARTBEAT;
        if is_due {
            self.answered_at = now;
        }
        is_due
    }

    pub fn on_frame(&mut self) {
        self.frame = None;
    }

    pub fn longest(&self, now: Instant) -> Option<Duration> {
        self.longest.filter(|(_, at)| now - *at < IDLE_TIMEOUT).map(|(took, _)| took)
    }

    /// `others` are the longest that the other peers' frames have lately taken.
    pub fn is_late(&self, now: Instant, others: impl Iterator<Item = Duration>) -> bool {
        let limit = others.map(|took| took * 2).fold(DOWN_AFTER, Duration::max);
        self.frame.is_some_and(|(began, latest)| latest - began >= limit && now - latest < DOWN_AFTER)
    }
}
