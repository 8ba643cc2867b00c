//! When a peer is sent a *padded* ping, which shows whether its link could carry records.
//!
//! A link that is narrow, or loses large packets, carries plain pings well. A sick node's quiet links would thus be found out one
//! by one, as work was moved to them, and it takes a majority to act. So a node that has one sick link tries its others at once.
//! Padding is answered with padding, since either direction may be the bad one.

use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::RECENT;

/// Padding can itself make a narrow link lag. That is over by then, so it does not keep itself going.
const ALARMS_EVERY: Duration = RECENT.saturating_mul(3);

#[derive(Default)]
pub(super) struct Padding {
    is_owed: bool,
    next_at: Instant,
    next_alarm_at: Instant,
    /// The next that comes is the answer to this node's.
    is_awaited: bool,
}

impl Padding {
    /// This link seems sick. Returns whether to try the others.
    pub fn raise_alarm(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_alarm_at;
        if is_due {
            self.next_alarm_at = now + ALARMS_EVERY;
        }
        is_due
    }

    /// Has some sent, unless that has just been done. Returns whether it will be.
    pub fn ask(&mut self, now: Instant) -> bool {
        if now >= self.next_at {
            self.insist(now);
        }
        self.is_owed
    }

    /// The peer may have put a new connection on trial, so its padding must be answered.
    pub fn on_connected(&mut self) {
        *self = Self { next_alarm_at: self.next_alarm_at, ..Self::default() };
    }

    pub fn insist(&mut self, now: Instant) {
        (self.is_owed, self.is_awaited, self.next_at) = (true, true, now + RECENT);
    }

    /// Returns whether it is to be answered.
    pub fn on_received(&mut self, now: Instant) -> bool {
        let is_answered = !self.is_awaited && self.ask(now);
        self.is_awaited = false;
        is_answered
    }

    pub fn take(&mut self) -> bool {
        std::mem::take(&mut self.is_owed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::at;

    #[test]
    fn an_answer_is_not_answered_however_late_it_comes() {
        let (mut asker, mut asked) = (Padding::default(), Padding::default());
        assert!(asker.ask(at(0)) && asker.take());
        assert!(asked.on_received(at(10_000)) && asked.take());
        assert!(!asker.on_received(at(20_000)) && !asker.take());
    }
}
