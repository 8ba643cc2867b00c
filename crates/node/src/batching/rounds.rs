//! A schedule in which everything waits for the node's next round, at every hop. It needs no agreement between
//! clocks, and after a quiet spell the next round is at once. It is kept to compare with [`Aligned`](super::Aligned).

use std::time::Duration;

use tidelog_protocol::{Instant, Now};

use super::{Schedule, Traffic};

pub(crate) struct Rounds {
    gap: Duration,
    now: Instant,
    began_at: Instant,
}

impl Rounds {
    pub fn new(gap: Duration) -> Self {
        Self { gap, now: Instant(0), began_at: Instant(0) }
    }
}

impl Schedule for Rounds {
    fn advance(&mut self, now: Now, _: usize, _: u32) {
        self.now = now.instant;
        if now.instant >= self.began_at + self.gap {
            self.began_at = now.instant;
        }
    }

    fn deadline(&self, traffic: Traffic) -> Instant {
        let is_in_round = self.now == self.began_at;
        match traffic {
            Traffic::Write | Traffic::Background => self.now,
            _ if is_in_round => self.now,
            _ => self.began_at + self.gap,
        }
    }

    fn interval(&self) -> Duration {
        Duration::ZERO
    }

    fn sleeps_until(&self) -> Instant {
        Instant(0)
    }
}
