//! Reading every file now and then, so that damage is found while other replicas are still good.

use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_storage::{ScrubCursor, Store};

use crate::Options;
use crate::pace::Pace;

/// Opening a file costs about as much as reading this, and a node may have thousands of tiny ones.
const LEAST_BYTES_A_STEP: u64 = 256 << 10;

/// The first round starts at once, with a burst. A node that has been down is the likeliest to be damaged,
/// and a small one is thereby checked through within seconds.
pub struct Scrubber {
    cursor: ScrubCursor,
    pace: Pace,
    rest: Duration,
    /// Never, while a step is under way.
    next_step_at: Instant,
}

impl Scrubber {
    pub fn new(options: &Options) -> Self {
        let pace = Pace::new(options.scrub_bytes_per_s, options.scrub_burst_bytes);
        Self { cursor: ScrubCursor::default(), pace, rest: options.scrub_rest, next_step_at: Instant(0) }
    }

    pub fn turn(&mut self, now: Instant, store: &mut Store) -> Instant {
        if now >= self.next_step_at {
            let is_round_over = !store.scrub(std::mem::take(&mut self.cursor));
            self.next_step_at = if is_round_over { now + self.rest } else { Instant::NEVER };
        }
        self.next_step_at
    }

    pub fn on_step(&mut self, now: Instant, bytes: u64, next: ScrubCursor) {
        self.pace.spend(now, bytes.max(LEAST_BYTES_A_STEP));
        (self.cursor, self.next_step_at) = (next, self.pace.ready_at());
    }
}
