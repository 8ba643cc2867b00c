//! The credit that acks give back to a producer.
//!
//! A batch uses up its size in credit until it is acknowledged. The nodes on its way then grant more than that if it has not
//! queued, and less if it has. So credit needs no packet of its own, and no node keeps anything for an idle connection.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How much a producer may send for the bytes that some acks settle, in sixty-fourths. The least grant on their way counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Credit(u8);

const WHOLE: u8 = 64;

impl Default for Credit {
    fn default() -> Self {
        Self::AMPLE
    }
}

impl Credit {
    /// Twice as much: nothing has queued.
    pub const AMPLE: Self = Self(2 * WHOLE);
    /// From a node that is short of processor time. Its queues are in sockets, where it cannot time them. So the grant is for
    /// a batch that has queued for as long as its producer has waited.
    pub const UNTIMED: Self = Self(2 * WHOLE - 1);
    /// The target for that wait.
    pub const UNTIMED_TARGET: Duration = Duration::from_millis(200);

    /// The grant for a batch that has `queued` for so long, where a wait of `target` just keeps the resource busy.
    ///
    /// A batch's way without the queue takes about twice the target, so this brings the wait to the target in one round trip.
    pub fn after(queued: Duration, target: Duration) -> Self {
        if queued <= target / 4 {
            return Self::AMPLE;
        }
        Self((f32::from(WHOLE) * (target * 3).div_duration_f32(target * 2 + queued)) as u8)
    }

    /// Whether the acks have met neither a queue nor a node that is short of time.
    pub fn is_ample(self) -> bool {
        self >= Self::AMPLE
    }

    /// Whether it is for less than was settled.
    pub fn is_cut(self) -> bool {
        self.0 < WHOLE
    }

    /// How much may be sent in place of `settled_bytes`.
    pub fn for_bytes(self, settled_bytes: usize) -> usize {
        settled_bytes * usize::from(self.0) / usize::from(WHOLE)
    }
}

#[test]
fn credit_is_whole_at_the_target_and_falls_with_the_wait() {
    let after = |ms| Credit::after(Duration::from_millis(ms), Duration::from_millis(250)).for_bytes(6400);
    assert_eq!([0, 100, 250, 1000, 60_000].map(after), [12_800, 8000, 6400, 3200, 0]);
}
