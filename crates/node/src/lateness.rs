//! How late a node is for its own ticks.
//!
//! Peers judge a node by its quickest answer. One that gets the processor only in snatches answers some things
//! at once, so it has to tell on itself.

use std::time::Duration;

/// Most of this many ticks must be late, so a hiccup or a pause counts for nothing, however long it is.
const TICKS: usize = 9;

#[derive(Default)]
pub(crate) struct Lateness {
    of_last_ticks: [Duration; TICKS],
}

impl Lateness {
    pub fn record(&mut self, late_by: Duration) {
        self.of_last_ticks.rotate_right(1);
        self.of_last_ticks[0] = late_by;
    }

    /// The median.
    pub fn usual(&self) -> Duration {
        let mut sorted = self.of_last_ticks;
        sorted.sort_unstable();
        sorted[TICKS / 2]
    }
}
