//! How long to wait before trying again.

use std::time::Duration;

use rand::Rng;
use tidelog_protocol::Random;

const FIRST: Duration = Duration::from_millis(20);
/// Well inside the five seconds in which writes must resume.
const CAP: Duration = Duration::from_millis(500);

/// Doubling waits, with jitter so that clients which failed together do not return together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    failures: u8,
}

impl Backoff {
    /// Counts a failure, and says how long to wait after it.
    pub fn next(&mut self, random: &mut Random) -> Duration {
        let limit = CAP.min(FIRST * (1 << self.failures.min(8)));
        self.failures = self.failures.saturating_add(1);
        random.random_range(limit / 2..=limit)
    }

    /// How many failures there have been in a row.
    pub fn failures(self) -> u8 {
        self.failures
    }

    /// Goes back to short waits, without counting a success.
    pub fn relent(&mut self) {
        self.failures = self.failures.min(1);
    }

    /// Counts a success.
    pub fn reset(&mut self) {
        self.failures = 0;
    }
}
