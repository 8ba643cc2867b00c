//! The client's own timeouts. They follow from [those that it shares with the nodes](tidelog_protocol::timing).
//!
//! A wait for a node is longer by that connection's [slack](super::Endpoints::slack), which is measured.

use std::time::Duration;

use rand::Rng;
use tidelog_protocol::Random;
use tidelog_protocol::timing::{
    ACK_TIMEOUT, BACKOFF, DOWN_AFTER, PING_AFTER, PINGS_TO_FAIL, POLL, REQUEST_TIMEOUT, RETRY,
};

/// A healthy node answers from its own memory or disk in less than this. One that stays quiet is pinged.
pub(super) const SLOW_AFTER: Duration = PING_AFTER.saturating_add(RETRY);
/// How long a node has to answer that ping.
pub(super) const PING_TIMEOUT: Duration = DOWN_AFTER.saturating_sub(ACK_TIMEOUT);
/// The same for an entry node that has been prompt, if there is another to go to. A busy one says so sooner than this.
pub(super) const QUICK_PING_TIMEOUT: Duration = RETRY.saturating_mul(PINGS_TO_FAIL);
/// How long to wait for an ack that the entry node owes. Only a broken node lets this run out without saying that it is busy.
pub(super) const OWED_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_mul(10);
/// How long a failure counts against a node.
pub(super) const FAILURE_MEMORY: Duration = REQUEST_TIMEOUT.saturating_mul(10);

const _: () = assert!(
    SLOW_AFTER.as_millis() + PING_TIMEOUT.as_millis() <= DOWN_AFTER.as_millis(),
    "a client waits no longer for a silent node than its peers may"
);

/// Doubling waits, with jitter so that clients which failed together do not return together.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Backoff {
    failures: u8,
}

impl Backoff {
    /// Counts a failure, and says how long to wait after it.
    pub fn next(&mut self, random: &mut Random) -> Duration {
        let limit = BACKOFF.min(POLL * (2 << self.failures.min(8)));
        self.failures = self.failures.saturating_add(1);
        random.random_range(limit / 2..=limit)
    }

    /// How many failures there have been in a row.
    #[inline]
    pub fn failures(self) -> u8 {
        self.failures
    }

    /// Goes back to short waits, without counting a success.
    pub fn relent(&mut self) {
        self.failures = self.failures.min(1);
    }

    /// Counts a success.
    #[inline]
    pub fn reset(&mut self) {
        self.failures = 0;
    }
}
