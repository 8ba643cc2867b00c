//! Frames that take long to arrive.
//!
//! A peer whose bytes keep coming is alive. But its link may be so thin that it should lead nothing, and no round trip
//! can be timed until the frame ends. So it is *late* when its frame has taken as long as a silence may, and longer than any
//! other peer's has lately. Without that last condition, on links that are all thin each leader in turn would be deposed
//! before its first large entry had crossed. Only a peer that may have led before it counts: one that was slow already when
//! this frame began, and is not behind the same link to another zone. Or else two that trickle would excuse each other.
//! Nor does an excuse stand if this node finds [its own links](super::gauge) wide.
//!
//! A link that is merely *full* brings one large frame after another, and its round trips are as long as two of them. Writes still
//! get through in good time, and an election across it would not. So such a peer is given more time before it is late.

use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::{DOWN_AFTER, HEARTBEAT, IDLE_TIMEOUT, RECENT};

const LARGE_FRAME_BYTES: usize = 64 << 10;
/// With more, a leader stays whose full links hold writes up for longer than an election would.
const PATIENCE_WHEN_FULL: Duration = DOWN_AFTER.saturating_mul(2);

#[derive(Default)]
pub(super) struct Arrival {
    /// When the first and the latest bytes of the unfinished frame came.
    frame: Option<(Instant, Instant)>,
    /// The longest that a frame has lately taken, if that was long, and when.
    longest: Option<(Duration, Instant)>,
    /// Since when there has been such a frame.
    slow_since: Instant,
    full_until: Instant,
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
            self.slow_since = if self.longest(now).is_some() { self.slow_since } else { now };
            self.longest = Some((now - began, now));
        }
        let is_due = now - self.answered_at >= HEARTBEAT;
        if is_due {
            self.answered_at = now;
        }
        is_due
    }

    /// A frame of so many `bytes` has ended, and is about to be read.
    pub fn on_frame_ended(&mut self, now: Instant, bytes: usize) {
        let took = self.frame.map_or(Duration::ZERO, |(began, _)| now - began);
        if bytes >= LARGE_FRAME_BYTES && (HEARTBEAT..PATIENCE_WHEN_FULL).contains(&took) {
            self.full_until = now + RECENT;
        }
    }

    /// How long a frame or a round trip may take.
    pub fn patience(&self, now: Instant) -> Duration {
        if now < self.full_until { PATIENCE_WHEN_FULL } else { DOWN_AFTER }
    }

    pub fn on_frame(&mut self) {
        self.frame = None;
    }

    /// Since when its frames have been slow, and the longest that one has taken.
    pub fn slowness(&self, now: Instant) -> Option<(Instant, Duration)> {
        Some((self.slow_since, self.longest(now)?))
    }

    fn longest(&self, now: Instant) -> Option<Duration> {
        self.longest.filter(|(_, at)| now - *at < IDLE_TIMEOUT).map(|(took, _)| took)
    }

    /// How long the slownesses of `others`, the peers that could excuse it, allow its frame to take.
    pub fn excuse(&self, others: impl Iterator<Item = (Instant, Duration)>) -> Duration {
        let Some((began, _)) = self.frame else { return Duration::ZERO };
        others.filter(|(since, _)| *since <= began).map(|(_, took)| took * 2).max().unwrap_or_default()
    }

    pub fn is_late(&self, now: Instant, excuse: Duration) -> bool {
        let Some((began, latest)) = self.frame else { return false };
        latest - began >= excuse.max(self.patience(now)) && now - latest < DOWN_AFTER
    }

    pub fn is_in_mid_frame(&self) -> bool {
        self.frame.is_some()
    }
}
