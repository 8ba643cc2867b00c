//! A limit on a rate of bytes.

use std::time::Duration;

use crate::Instant;

/// Work may start whenever the work before it has been paid for. Time spent idle counts, up to a limit.
pub struct RateLimit {
    bytes_per_s: u64,
    burst: Duration,
    /// Runs ahead of the clock by what has been spent and not yet earned.
    paid_at: Instant,
}

impl RateLimit {
    /// A limit that starts with its whole burst in hand.
    pub fn new(bytes_per_s: u64, burst_bytes: u64) -> Self {
        let mut limit = Self { bytes_per_s: bytes_per_s.max(1), burst: Duration::ZERO, paid_at: Instant(0) };
        limit.burst = limit.price(burst_bytes);
        limit
    }

    /// Changes the price of later work.
    pub fn set_rate(&mut self, bytes_per_s: u64) {
        self.bytes_per_s = bytes_per_s.max(1);
    }

    /// When more work may start.
    pub fn ready_at(&self) -> Instant {
        Instant(self.paid_at.0.saturating_sub(self.burst.as_micros() as u64))
    }

    /// Work of this size has been done.
    pub fn spend(&mut self, now: Instant, bytes: u64) {
        self.paid_at = self.paid_at.max(now) + self.price(bytes);
    }

    fn price(&self, bytes: u64) -> Duration {
        Duration::from_micros(bytes.saturating_mul(1_000_000) / self.bytes_per_s)
    }
}
