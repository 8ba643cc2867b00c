//! The clock that a cluster's batch intervals go by.
//!
//! Each node runs its own from its monotonic clock, and moves it forward whenever a peer's is ahead. Nodes that exchange
//! writes therefore agree to within their quickest message, whatever their wall clocks say. The wall clock gives only the
//! first reading, so that nodes whose clocks do agree are in step from the start.

use tidelog_protocol::{Instant, Now};

pub(super) struct SharedClock {
    /// What it is ahead of the monotonic clock, modulo 2^64.
    offset_us: u64,
}

impl SharedClock {
    pub fn new(now: Now) -> Self {
        Self { offset_us: now.wall.0.wrapping_mul(1000).wrapping_sub(now.instant.0) }
    }

    pub fn reading_at(&self, instant: Instant) -> u64 {
        instant.0.wrapping_add(self.offset_us)
    }

    /// When it shows `reading_us`, or the start of the process if that is later.
    pub fn instant_of(&self, reading_us: u64) -> Instant {
        Instant(reading_us.wrapping_sub(self.offset_us).cast_signed().max(0).cast_unsigned())
    }

    /// A peer's clock showed `reading_us` at some time before `now`.
    pub fn catch_up(&mut self, now: Instant, reading_us: u64) {
        let behind_us = reading_us.wrapping_sub(self.reading_at(now)).cast_signed().max(0);
        self.offset_us = self.offset_us.wrapping_add_signed(behind_us);
    }
}
