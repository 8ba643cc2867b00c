//! Reckoning a leader's monotonic clock from one reading of it.

use tidelog_protocol::Instant;
use tidelog_protocol::wire::LeaderTime;

/// The leader's clock is taken to lose one part in so many, so that drift shortens leases and never lengthens them.
const DRIFT: u32 = 2000;

/// A time that a leader has told.
#[derive(Clone, Copy, Debug)]
pub(super) struct LeaderClock {
    pub time: LeaderTime,
    pub heard_at: Instant,
}

impl LeaderClock {
    /// The least that it shows at this moment of ours.
    pub fn at(self, moment: Instant) -> LeaderTime {
        let passed = moment - self.heard_at;
        LeaderTime { micros: (Instant(self.time.micros) + (passed - passed / DRIFT)).0, ..self.time }
    }
}
