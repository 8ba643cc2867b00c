//! Whether a peer answers on its main connection, and how hard to find out.
//!
//! Pinging every peer quickly would be most of an idle node's work. So a peer is *watched*, and pinged quickly, only
//! while somebody may be waiting on it:
//! - from when it is sent a message other than an ack until it next says that it hears us;
//! - for a while after any Raft message, so that a group in use fails over at full speed;
//! - while it is down.
//!
//! Otherwise it is checked every few seconds if the two share a group, and else never.

use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::{BACKOFF, IDLE_TIMEOUT, PING_AFTER, RECENT, RETRY};

use crate::MAINTENANCE_EVERY;

/// Why a peer matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Interest {
    /// The two nodes share a group.
    CommonGroup,
    /// It is being sent an ack. It is the peer that waits for that, and that will look for another way.
    Ack,
    /// It is being sent any other message.
    Message,
    /// That message is a group's.
    Raft,
}

#[derive(Default)]
pub(super) struct Liveness {
    /// A peer is presumed up until it has been given the chance to answer and has not.
    pub is_down: bool,
    wanted_at: Instant,
    /// The map calls it silent too, and will say when it is back.
    is_given_up: bool,
    common_group_until: Instant,
    watched_until: Instant,
    is_awaited: bool,
    was_pinged: bool,
    heard_at: Option<Instant>,
    /// When it last said that it hears us, or when we began to wait for that.
    confirmed_at: Instant,
    ping_at: Instant,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self {
            is_down: false,
            wanted_at: now,
            is_given_up: false,
            common_group_until: now,
            watched_until: now,
            is_awaited: true,
            was_pinged: false,
            heard_at: None,
            confirmed_at: now,
            ping_at: now + PING_AFTER,
        }
    }

    pub fn want(&mut self, now: Instant, interest: Interest) {
        match interest {
            Interest::CommonGroup => self.common_group_until = now + RECENT,
            Interest::Ack => {}
            Interest::Message | Interest::Raft => self.await_answer(now),
        }
        if interest == Interest::Raft {
            self.watched_until = now + RECENT;
        }
        (self.wanted_at, self.is_given_up) = (now, false);
    }

    /// It is down, and the map calls it silent.
    pub fn on_given_up(&mut self) {
        self.is_given_up = true;
    }

    fn await_answer(&mut self, now: Instant) {
        if !self.is_watched(now) {
            // On a busy link the answer comes by itself. On a quiet one, a far peer needs all the time.
            let was_quiet = now - self.confirmed_at >= BACKOFF;
            (self.confirmed_at, self.ping_at) = (now, if was_quiet { now } else { now + PING_AFTER });
        }
        self.is_awaited = true;
    }

    /// Pings a peer that is not watched, if it is time that it was checked.
    pub fn check_if_due(&mut self, now: Instant) {
        if self.has_common_group(now)
            && !self.is_watched(now)
            && now - self.confirmed_at >= MAINTENANCE_EVERY * 2
        {
            self.await_answer(now);
        }
    }

    /// Starts the wait for an answer afresh.
    pub fn restart_wait(&mut self, now: Instant) {
        (self.confirmed_at, self.ping_at) = (now, now + PING_AFTER);
    }

    pub fn on_heard(&mut self, now: Instant, hears_us: bool) {
        self.heard_at = Some(now);
        if hears_us {
            self.is_awaited = false;
            self.restart_wait(now);
            // Pings are all that a quiet link carries, so they are a little further apart until it has work again.
            if std::mem::take(&mut self.was_pinged) {
                self.ping_at = self.ping_at + RETRY;
            }
        }
    }

    pub fn is_heard(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|heard_at| now - heard_at < BACKOFF)
    }

    /// A peer that is down is tried for longer, since nothing is sent to it that would renew the interest, and
    /// nothing will be until it has answered.
    pub fn is_wanted(&self, now: Instant) -> bool {
        now - self.wanted_at < if self.is_down && !self.is_given_up { IDLE_TIMEOUT } else { RECENT }
    }

    /// Whether it is down, and nothing has needed it for a while.
    pub fn is_unneeded(&self, now: Instant) -> bool {
        self.is_down && now - self.wanted_at >= RECENT
    }

    pub fn has_common_group(&self, now: Instant) -> bool {
        now < self.common_group_until
    }

    pub fn is_watched(&self, now: Instant) -> bool {
        self.is_wanted(now) && (self.is_awaited || self.is_down || now < self.watched_until)
    }

    /// Whether it has just shown that the link works both ways.
    pub fn is_confirmed(&self, now: Instant) -> bool {
        !self.is_down && !self.is_awaited && now - self.confirmed_at < BACKOFF
    }

    /// How long it has owed the answer to a message.
    pub fn owed_for(&self, now: Instant) -> Duration {
        if self.is_awaited { now - self.confirmed_at } else { Duration::ZERO }
    }

    /// How long it has been watched without saying that it hears us.
    pub fn silent_for(&self, now: Instant) -> Duration {
        if self.is_watched(now) { now - self.confirmed_at } else { Duration::ZERO }
    }

    /// Whether neither side has cared for so long that the peer can be forgotten.
    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.wanted_at.max(self.heard_at.unwrap_or_default()) >= IDLE_TIMEOUT
    }

    /// Brings the next ping forward, unless the peer has only just been heard.
    pub fn ping_now(&mut self, now: Instant) {
        self.ping_at = self.ping_at.min(now.max(self.heard_at.unwrap_or_default() + RETRY));
    }

    /// When the next ping is due, after any that is due now.
    pub fn next_ping_at(&self, now: Instant) -> Instant {
        if self.is_watched(now) && now < self.ping_at { self.ping_at } else { Instant::NEVER }
    }

    pub fn needs_ping(&self, now: Instant) -> bool {
        self.is_watched(now) && now >= self.ping_at
    }

    /// Whether the heartbeat being sent now should ask for an answer.
    pub fn take_ping(&mut self, now: Instant) -> bool {
        let is_due = self.needs_ping(now);
        if is_due {
            (self.ping_at, self.was_pinged) = (now + PING_AFTER, true);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{at, ms};

    fn answered(interest: Interest) -> Liveness {
        let mut peer = Liveness::new(at(0));
        peer.want(at(0), interest);
        peer.on_heard(at(0), true);
        peer
    }

    #[test]
    fn a_quiet_peer_is_checked_only_if_it_shares_a_group() {
        for (interest, is_checked) in [(Interest::CommonGroup, true), (Interest::Message, false)] {
            let mut peer = answered(interest);
            peer.check_if_due(at(1900));
            assert!(!peer.needs_ping(at(1900)) && peer.silent_for(at(1900)).is_zero());
            peer.check_if_due(at(2000));
            assert_eq!(peer.take_ping(at(2000)), is_checked);
            assert_eq!(peer.silent_for(at(2700)) == ms(700), is_checked);
        }
    }

    #[test]
    fn silence_counts_from_the_first_unanswered_message() {
        let mut peer = answered(Interest::CommonGroup);
        peer.want(at(1000), Interest::Message);
        peer.want(at(1600), Interest::Message);
        assert_eq!(peer.silent_for(at(1700)), ms(700));
    }

    #[test]
    fn an_ack_is_not_followed_by_a_ping() {
        let mut peer = answered(Interest::Message);
        peer.want(at(20), Interest::Ack);
        assert!(!peer.needs_ping(at(1000)) && peer.silent_for(at(1000)).is_zero());
    }

    #[test]
    fn a_group_in_use_notices_silence_with_nothing_to_send() {
        assert_eq!(answered(Interest::Raft).silent_for(at(700)), ms(700));
    }
}
