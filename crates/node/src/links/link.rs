//! This node's dealings with one other: connections, and what waits to be sent.

use std::time::Duration;

use tidelog_protocol::net::ConnId;
use tidelog_protocol::{Address, BootId, Instant};
use tidelog_storage::Watermark;

use super::delay::Delay;
use super::frame_buffers::FrameBuffers;
use super::pulse::{Pulse, STALL_TIME};

const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// A dead metadata leader is dialled by every node, so those that share no group with it back off to this.
const LONGEST_REDIAL_AFTER: Duration = Duration::from_secs(1);
/// How often a peer that is sent nothing else is told of a new watermark.
const WATERMARK_EVERY: Duration = Duration::from_millis(500);

pub(super) struct Link {
    pub address: Option<Address>,
    pub boot: Option<BootId>,
    /// Usually one. Two, if both sides dialled at once, or if the peer gave up on the first and
    /// word of that has not arrived. So the newest is sent on.
    pub conns: Vec<ConnId>,
    pub dialling: Option<(ConnId, Instant)>,
    /// The boot whose watermark the last dial showed.
    pub shown_boot: Option<BootId>,
    redial_at: Instant,
    failed_dials: u32,
    /// Encoded messages for the next envelope.
    pub outbox: FrameBuffers,
    /// What the network had not taken yet, when last asked.
    pub backlog: usize,
    /// All that has ever been put in the outbox.
    pub posted_bytes: usize,
    /// Where among those the last bulky message ends.
    bulk_ends_at: usize,
    /// When it last said that it could find nobody to deal with a request.
    pub turned_away_at: Option<Instant>,
    /// When it last went out of reach.
    pub lost_at: Option<Instant>,
    pub owes_envelope: bool,
    /// The watermark in the last envelope, and when that was sent.
    pub told: Option<(Watermark, Instant)>,
    pub pulse: Pulse,
    pub delay: Delay,
}

impl Link {
    pub fn new(now: Instant) -> Self {
        Self {
            address: None,
            boot: None,
            conns: Vec::new(),
            dialling: None,
            shown_boot: None,
            redial_at: now,
            failed_dials: 0,
            outbox: FrameBuffers::default(),
            backlog: 0,
            posted_bytes: 0,
            bulk_ends_at: 0,
            turned_away_at: None,
            lost_at: None,
            owes_envelope: false,
            told: None,
            pulse: Pulse::new(now),
            delay: Delay::default(),
        }
    }

    pub fn is_connected(&self) -> bool {
        self.pulse.reachable && !self.conns.is_empty()
    }

    pub fn waiting_bytes(&self) -> usize {
        self.outbox.len() + self.backlog
    }

    /// Lets a bulky message be posted next, unless the last one is still waiting.
    pub fn admit_bulk(&mut self, bytes: usize) -> bool {
        let has_left = self.waiting_bytes() <= self.posted_bytes.saturating_sub(self.bulk_ends_at);
        let is_admitted = has_left || self.bulk_ends_at == 0;
        if is_admitted {
            self.bulk_ends_at = self.posted_bytes + bytes;
        }
        is_admitted
    }

    /// Two followers have nothing to say to each other, but each is a keeper of the other's watermark.
    pub fn should_tell(&self, now: Instant, watermark: Watermark) -> bool {
        self.pulse.is_shared(now)
            && self.told.is_some_and(|(told, at)| told != watermark && now - at >= WATERMARK_EVERY)
    }

    pub fn should_dial(&self, now: Instant) -> bool {
        self.conns.is_empty() && self.dialling.is_none() && self.pulse.is_wanted(now) && now >= self.redial_at
    }

    pub fn take_overdue_dial(&mut self, now: Instant) -> Option<ConnId> {
        self.dialling.take_if(|(_, began)| now - *began >= STALL_TIME).map(|(conn, _)| conn)
    }

    pub fn on_established(&mut self, now: Instant, conn: ConnId) {
        self.conns.push(conn);
        self.pulse.on_heard(now, true);
        (self.owes_envelope, self.failed_dials) = (true, 0);
    }

    pub fn on_closed(&mut self, now: Instant, conn: ConnId) {
        self.conns.retain(|open| *open != conn);
        if self.dialling.take_if(|(dialled, _)| *dialled == conn).is_some() {
            self.failed_dials = if self.pulse.is_shared(now) { 1 } else { self.failed_dials + 1 };
            self.redial_at = now + LONGEST_REDIAL_AFTER.min(REDIAL_AFTER * self.failed_dials);
        }
    }
}
