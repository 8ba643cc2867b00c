//! Whether a peer is there, and how hard to find out.
//!
//! Pinging every peer quickly would be most of an idle node's work. So a link is *alert*, and pinged
//! quickly, only while somebody may be waiting on it:
//! - from when a message other than an ack is sent until the peer next says that it hears us;
//! - for a while after any Raft message, so that a group in use fails over at full speed;
//! - while the peer is out of reach.
//!
//! Otherwise it is *calm*. A calm link is checked every few seconds if a group shares it, and else never.

use std::time::Duration;

use tidelog_protocol::Instant;

/// How long an alert link may be quiet before it is pinged.
const PING_AFTER: Duration = Duration::from_millis(150);
/// How long a calm link that a group needs may be quiet before it is checked.
const CHECK_AFTER: Duration = Duration::from_secs(2);
/// How long after its last frame a peer is still told that it is heard.
const HEARING_TIME: Duration = Duration::from_millis(600);
/// How long an answer may take before other peers are preferred. A producer's first probe comes just after.
const OVERDUE: Duration = Duration::from_millis(240);
/// How long an alert link may go without word that the peer hears us before it counts as out of reach.
const SILENCE: Duration = Duration::from_millis(700);
/// How long a dial may take, or a connection stay silent. TCP's own retries back off much further.
pub(super) const STALL_TIME: Duration = Duration::from_millis(1500);
/// How long a peer matters after the last message for it, or the last word that a group needs it.
const INTEREST_TIME: Duration = Duration::from_secs(3);
/// How long a link that matters to neither side is kept.
const IDLE_TIME: Duration = Duration::from_secs(30);

/// Why a peer matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Interest {
    /// The two nodes share a group.
    Shared,
    /// It is being sent an ack. It is the peer that waits for that, and that will look for another way.
    Ack,
    /// It is being sent any other message.
    Message,
    /// That message is a group's.
    Raft,
}

pub(super) struct Pulse {
    /// A peer is presumed reachable until it has been given the chance to answer and has not.
    pub reachable: bool,
    wanted_at: Instant,
    shared_until: Instant,
    lively_until: Instant,
    is_awaited: bool,
    heard_at: Option<Instant>,
    /// When it last said that it hears us, or when we began to wait for that.
    confirmed_at: Instant,
    ping_at: Instant,
}

impl Pulse {
    pub fn new(now: Instant) -> Self {
        Self {
            reachable: true,
            wanted_at: now,
            shared_until: now,
            lively_until: now,
            is_awaited: true,
            heard_at: None,
            confirmed_at: now,
            ping_at: now + PING_AFTER,
        }
    }

    pub fn want(&mut self, now: Instant, interest: Interest) {
        match interest {
            Interest::Shared => self.shared_until = now + INTEREST_TIME,
            Interest::Ack => {}
            Interest::Message | Interest::Raft => self.await_answer(now),
        }
        if interest == Interest::Raft {
            self.lively_until = now + INTEREST_TIME;
        }
        self.wanted_at = now;
    }

    fn await_answer(&mut self, now: Instant) {
        if !self.is_alert(now) {
            // On a busy link the answer comes by itself. On a quiet one, a far peer needs all the time.
            let was_quiet = now - self.confirmed_at >= HEARING_TIME;
            (self.confirmed_at, self.ping_at) = (now, if was_quiet { now } else { now + PING_AFTER });
        }
        self.is_awaited = true;
    }

    /// Pings a calm link at once, if it is time that it was checked.
    pub fn check_if_due(&mut self, now: Instant) {
        if self.is_shared(now) && !self.is_alert(now) && now - self.confirmed_at >= CHECK_AFTER {
            self.await_answer(now);
        }
    }

    /// Starts the wait for an answer afresh, because the silence so far was this node's own doing.
    pub fn forgive(&mut self, now: Instant) {
        (self.confirmed_at, self.ping_at) = (now, now + PING_AFTER);
    }

    pub fn on_heard(&mut self, now: Instant, hears_us: bool) {
        self.heard_at = Some(now);
        if hears_us {
            self.is_awaited = false;
            self.forgive(now);
        }
    }

    pub fn hears_it(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|heard_at| now - heard_at < HEARING_TIME)
    }

    /// A peer that is out of reach is tried for longer, since nothing is sent to it that would renew the
    /// interest, and nothing will be until it has answered.
    pub fn is_wanted(&self, now: Instant) -> bool {
        now - self.wanted_at < if self.reachable { INTEREST_TIME } else { IDLE_TIME }
    }

    pub fn is_shared(&self, now: Instant) -> bool {
        now < self.shared_until
    }

    pub fn is_alert(&self, now: Instant) -> bool {
        self.is_wanted(now) && (self.is_awaited || !self.reachable || now < self.lively_until)
    }

    /// Whether it has just shown that the link works both ways.
    pub fn is_confirmed(&self, now: Instant) -> bool {
        !self.is_awaited && now - self.confirmed_at < HEARING_TIME
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        self.is_awaited && now - self.confirmed_at >= OVERDUE
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.is_alert(now) && now - self.confirmed_at >= SILENCE
    }

    pub fn has_stalled(&self, now: Instant) -> bool {
        self.is_alert(now) && now - self.confirmed_at >= STALL_TIME
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.wanted_at.max(self.heard_at.unwrap_or_default()) >= IDLE_TIME
    }

    pub fn needs_ping(&self, now: Instant) -> bool {
        self.is_alert(now) && now >= self.ping_at
    }

    /// Whether the envelope being sent now should ask for an answer.
    pub fn take_ping(&mut self, now: Instant) -> bool {
        let due = self.needs_ping(now);
        if due {
            self.ping_at = now + PING_AFTER;
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(0) + Duration::from_millis(ms)
    }

    fn answered_at(ms: u64, interest: Interest) -> Pulse {
        let mut pulse = Pulse::new(at(ms));
        pulse.want(at(ms), interest);
        pulse.on_heard(at(ms), true);
        pulse
    }

    #[test]
    fn a_calm_link_is_checked_only_if_a_group_shares_it() {
        for (interest, is_checked) in [(Interest::Shared, true), (Interest::Message, false)] {
            let mut pulse = answered_at(0, interest);
            pulse.check_if_due(at(1900));
            assert!(!pulse.needs_ping(at(1900)) && !pulse.is_silent(at(1900)));
            pulse.check_if_due(at(2000));
            assert_eq!(pulse.take_ping(at(2000)), is_checked);
            assert_eq!(pulse.is_silent(at(2700)), is_checked);
        }
    }

    #[test]
    fn a_message_on_a_calm_link_gets_the_usual_time_and_no_more() {
        let mut pulse = answered_at(0, Interest::Shared);
        pulse.want(at(1000), Interest::Message);
        pulse.want(at(1600), Interest::Message);
        assert!(!pulse.is_silent(at(1699)) && pulse.is_silent(at(1700)));
    }

    #[test]
    fn an_ack_is_not_followed_by_a_ping() {
        let mut pulse = answered_at(0, Interest::Message);
        pulse.want(at(20), Interest::Ack);
        assert!(!pulse.needs_ping(at(1000)) && !pulse.is_silent(at(1000)));
    }

    #[test]
    fn a_group_in_use_notices_silence_with_nothing_to_send() {
        assert!(answered_at(0, Interest::Raft).is_silent(at(700)));
    }
}
