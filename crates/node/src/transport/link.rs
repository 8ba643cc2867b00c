//! The connections to one peer, and what waits to be sent on them.

use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::{CONNECT_TIMEOUT, REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::{Address, BootId, Instant};
use tidelog_storage::Watermark;

use super::outbox::Outbox;

#[derive(Default)]
pub(super) struct Link {
    pub address: Option<Address>,
    /// Whether the next dial goes there, whatever the map says.
    pub tries_heard_address: bool,
    pub dialled_address: Option<Address>,
    pub boot: Option<BootId>,
    /// Usually one. Two, if both sides dialled at once, or if the peer gave up on the first and word of that has not
    /// arrived. So the newest is sent on.
    pub conns: Vec<ConnId>,
    pub dialling: Option<(ConnId, Instant)>,
    /// The boot whose watermark the last dial showed.
    pub shown_boot: Option<BootId>,
    /// When the last dial failed, and how many in a row have.
    pub failed_dials: (Instant, u32),
    /// Whether it is listed for the next flush.
    pub is_ready: bool,
    /// Encoded messages for the next envelope.
    pub outbox: Outbox,
    /// What the network had not taken yet, when last asked.
    pub backlog: usize,
    /// All that has ever been put in the outbox.
    pub posted_bytes: usize,
    /// Where among those the last bulky message ends.
    bulk_ends_at: usize,
    /// The watermark in the last envelope, and when that was sent.
    pub told: Option<(Watermark, Instant)>,
    pub owes_envelope: bool,
}

impl Link {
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

    /// A dead metadata leader is dialled by every node, so only dials that are `urgent` do not back off.
    pub fn may_dial(&self, now: Instant, is_urgent: bool) -> bool {
        let (failed_at, failures) = self.failed_dials;
        let pause = RETRY * 2 * if is_urgent { failures.min(1) } else { failures };
        self.conns.is_empty() && self.dialling.is_none() && now - failed_at >= pause.min(REQUEST_TIMEOUT)
    }

    /// Gives the dial that is under way, if that is to somewhere else.
    pub fn on_address_heard(&mut self, address: &Address) -> Option<ConnId> {
        (self.address, self.tries_heard_address) = (Some(address.clone()), true);
        self.dialling.map(|(conn, _)| conn).filter(|_| self.dialled_address != self.address)
    }

    pub fn take_overdue_dial(&mut self, now: Instant) -> Option<ConnId> {
        self.dialling.take_if(|(_, began)| now - *began >= CONNECT_TIMEOUT).map(|(conn, _)| conn)
    }

    pub fn on_closed(&mut self, now: Instant, conn: ConnId) {
        self.conns.retain(|open| *open != conn);
        if self.dialling.take_if(|(dialled, _)| *dialled == conn).is_some() {
            self.failed_dials = (now, self.failed_dials.1 + 1);
        }
    }
}
