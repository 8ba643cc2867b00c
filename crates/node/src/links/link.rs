//! This node's dealings with one other: connections, what waits to be sent, and whether it is there.

use std::time::Duration;

use tidelog_protocol::net::ConnId;
use tidelog_protocol::{Address, BootId, Instant};

use super::delay::Delay;

/// How long a peer that matters may be quiet before it is pinged.
const PING_AFTER: Duration = Duration::from_millis(150);
/// How long after its last frame a peer is still told that it is heard.
const HEARING_TIME: Duration = Duration::from_millis(600);
/// How long a peer may go without saying that it hears us before it counts as out of reach.
const SILENCE: Duration = Duration::from_millis(700);
/// How long a dial may take, or a connection stay silent. TCP's own retries back off much further.
const STALL_TIME: Duration = Duration::from_millis(1500);
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// How long a peer matters after the last message for it, or the last word that a group needs it.
const INTEREST_TIME: Duration = Duration::from_secs(3);
/// How long a link that matters to neither side is kept.
const IDLE_TIME: Duration = Duration::from_secs(30);

pub(super) struct Link {
    pub address: Option<Address>,
    pub boot: Option<BootId>,
    /// Usually one. Two, if both sides dialled at once, or if the peer gave up on the first and
    /// word of that has not arrived. So the newest is sent on.
    pub conns: Vec<ConnId>,
    pub dialling: Option<(ConnId, Instant)>,
    redial_at: Instant,
    /// Encoded messages for the next envelope.
    pub outbox: Vec<u8>,
    /// What the network had not taken yet, when last asked.
    pub backlog: usize,
    /// A peer is presumed reachable until it has been given the chance to answer and has not.
    pub reachable: bool,
    pub owes_envelope: bool,
    pub delay: Delay,
    wanted_at: Instant,
    heard_at: Option<Instant>,
    /// When it last said that it hears us, or when we began to wait for that.
    confirmed_at: Instant,
    pinged_at: Instant,
}

impl Link {
    pub fn new(now: Instant) -> Self {
        Self {
            address: None,
            boot: None,
            conns: Vec::new(),
            dialling: None,
            redial_at: now,
            outbox: Vec::new(),
            backlog: 0,
            reachable: true,
            owes_envelope: false,
            delay: Delay::default(),
            wanted_at: now,
            heard_at: None,
            confirmed_at: now,
            pinged_at: now,
        }
    }

    pub fn want(&mut self, now: Instant) {
        if !self.is_wanted(now) {
            self.forgive(now);
        }
        self.wanted_at = now;
    }

    /// A peer that is out of reach is tried for longer, since nothing is sent to it that would renew the
    /// interest, and nothing will be until it has answered.
    pub fn is_wanted(&self, now: Instant) -> bool {
        now - self.wanted_at < if self.reachable { INTEREST_TIME } else { IDLE_TIME }
    }

    /// Starts the wait for an answer afresh, because the silence so far was this node's own doing.
    pub fn forgive(&mut self, now: Instant) {
        self.confirmed_at = now;
    }

    pub fn on_heard(&mut self, now: Instant, hears_us: bool) {
        self.heard_at = Some(now);
        if hears_us {
            self.confirmed_at = now;
        }
    }

    pub fn hears_it(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|heard_at| now - heard_at < HEARING_TIME)
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.is_wanted(now) && now - self.confirmed_at >= SILENCE
    }

    pub fn has_stalled(&self, now: Instant) -> bool {
        self.is_wanted(now) && now - self.confirmed_at >= STALL_TIME
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.wanted_at.max(self.heard_at.unwrap_or_default()) >= IDLE_TIME
    }

    pub fn needs_ping(&self, now: Instant) -> bool {
        self.is_wanted(now) && now - self.confirmed_at.max(self.pinged_at) >= PING_AFTER
    }

    /// Whether the envelope being sent now should ask for an answer.
    pub fn take_ping(&mut self, now: Instant) -> bool {
        let due = self.needs_ping(now);
        if due {
            self.pinged_at = now;
        }
        due
    }

    pub fn should_dial(&self, now: Instant) -> bool {
        self.conns.is_empty() && self.dialling.is_none() && self.is_wanted(now) && now >= self.redial_at
    }

    pub fn take_overdue_dial(&mut self, now: Instant) -> Option<ConnId> {
        self.dialling.take_if(|(_, began)| now - *began >= STALL_TIME).map(|(conn, _)| conn)
    }

    pub fn on_closed(&mut self, now: Instant, conn: ConnId) {
        self.conns.retain(|open| *open != conn);
        if self.dialling.take_if(|(dialled, _)| *dialled == conn).is_some() {
            self.redial_at = now + REDIAL_AFTER;
        }
    }
}
