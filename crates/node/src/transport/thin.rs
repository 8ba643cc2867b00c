//! Keeping the queue on a thin link to one large frame.
//!
//! The network takes more than it can carry at once, and a vote or a light writer's record waits behind all of that. So once a
//! full link has carried little for a second, each large frame must reach the peer before the next is posted. The
//! echoes in its heartbeats tell. A link that is merely far or starved would be held back by that, so it does not last.

use std::time::Duration;

use tidelog_protocol::timing::{CONNECT_TIMEOUT, HEARTBEAT, RECENT, REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::{Instant, marks};

/// A full link is thin if it takes longer than `JUDGED_AFTER` over so much.
const WIDE_BYTES: usize = 1 << 20;
const JUDGED_AFTER: Duration = REQUEST_TIMEOUT;
/// It is then judged afresh after this long.
const THIN_FOR: Duration = RECENT;
/// A *round* of records ends at this size, and then waits for its echo.
const ROUND_BYTES: usize = 128 << 10;
/// A link that carries a round in this time has only been held up.
const QUICK_ROUND: Duration = HEARTBEAT.saturating_add(RETRY);
/// An echo can be lost, or be behind a long frame.
const LONGEST_WAIT: Duration = CONNECT_TIMEOUT;

#[derive(Default)]
pub(super) struct Thinness {
    /// Since when it has been full, and all that it had taken by then.
    full_since: Option<(Instant, usize)>,
    thin_until: Instant,
    round: Option<Round>,
}

struct Round {
    began: Instant,
    last_posted: Instant,
    bytes: usize,
}

impl Thinness {
    pub fn observe(&mut self, now: Instant, is_full: bool, taken_bytes: usize) {
        if now < self.thin_until {
            self.round.take_if(|round| now - round.last_posted >= LONGEST_WAIT);
            return;
        }
        self.round = None;
        self.full_since.take_if(|(_, before)| taken_bytes.saturating_sub(*before) >= WIDE_BYTES);
        self.full_since = is_full.then(|| self.full_since.unwrap_or((now, taken_bytes)));
        if self.full_since.take_if(|(since, _)| now - *since >= JUDGED_AFTER).is_some() {
            marks::reached("a link was found to be thin");
            self.thin_until = now + THIN_FOR;
            // It has enough to go on with.
            self.round = Some(Round { began: Instant(0), last_posted: now, bytes: ROUND_BYTES });
        }
    }

    pub fn on_records_posted(&mut self, now: Instant, bytes: usize) {
        if now < self.thin_until {
            let round = self.round.get_or_insert(Round { began: now, last_posted: now, bytes: 0 });
            if round.bytes < ROUND_BYTES {
                (round.last_posted, round.bytes) = (now, round.bytes + bytes);
            }
        }
    }

    /// The peer has had all that was sent by `sent_at`.
    pub fn on_echo(&mut self, now: Instant, sent_at: Instant) {
        let ended = self.round.take_if(|round| round.last_posted <= sent_at);
        if ended.is_some_and(|round| round.bytes >= ROUND_BYTES && now - round.began < QUICK_ROUND) {
            self.thin_until = now;
        }
    }

    /// Whether large messages of records must wait.
    pub fn awaits_echo(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.bytes >= ROUND_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::at;

    /// It has been full for a second, in which it has taken so much.
    fn after_taking(bytes: usize) -> Thinness {
        let mut link = Thinness::default();
        link.observe(at(10_000), true, 0);
        link.observe(at(11_000), true, bytes);
        link
    }

    #[test]
    fn only_a_link_that_carries_little_waits_for_echoes() {
        assert!(after_taking(WIDE_BYTES / 2).awaits_echo() && !after_taking(WIDE_BYTES).awaits_echo());
    }

    #[test]
    fn a_link_that_was_only_held_up_is_free_after_one_round() {
        for (round_ms, is_thin) in [(100, false), (500, true)] {
            let mut link = after_taking(0);
            link.on_echo(at(11_010), at(11_000));
            link.on_records_posted(at(11_010), ROUND_BYTES);
            link.on_echo(at(11_020), at(11_005));
            assert!(link.awaits_echo());
            link.on_echo(at(11_010 + round_ms), at(11_010));
            link.on_records_posted(at(11_600), ROUND_BYTES);
            assert_eq!(link.awaits_echo(), is_thin);
        }
    }

    #[test]
    fn no_wait_or_verdict_lasts() {
        let mut link = after_taking(0);
        link.observe(at(11_000) + LONGEST_WAIT, true, 0);
        assert!(!link.awaits_echo());
        link.on_records_posted(at(10_999) + THIN_FOR, ROUND_BYTES);
        link.observe(at(11_000) + THIN_FOR, true, 0);
        assert!(!link.awaits_echo());
    }
}
