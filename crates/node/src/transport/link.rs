//! The connections to one peer, and what waits to be sent on them.

use std::collections::VecDeque;

use tidelog_consensus::{Appending, Purpose};
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::{CONNECT_TIMEOUT, REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::{Address, BootId, Instant, LogId, codec, marks};
use tidelog_replica::Answer;
use tidelog_storage::Watermark;

use super::bundle::Bundler;
use super::control::Control;
use super::lanes::{Lane, Lanes, Pace, appending};
use super::outbox::Outbox;
use super::thin::Thinness;
use crate::message::{BurstEnd, PeerMessage};

/// A smaller append costs less to repeat than to keep track of.
const LARGE_APPEND_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Link {
    pub address: Option<Address>,
    /// Whether the next dial goes there, whatever the map says.
    pub tries_heard_address: bool,
    pub dialled_address: Option<Address>,
    pub boot: Option<BootId>,
    /// Usually one main connection. Two, if both sides dialled at once, or if the peer gave up on the first and word of that has not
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
    /// The writes that will follow those. They count as posted once they are sealed, and by their size then.
    pub bundler: Bundler,
    /// The size of the writes that have been sealed since the last envelope, and of their bundles.
    pub bundled_bytes: (u64, u64),
    /// The latest of each kind. They go behind all the records that wait.
    burst_ends: [Option<BurstEnd>; 3],
    lanes: Lanes,
    pace: Pace,
    pub thinness: Thinness,
    pub control: Control,
    /// Acks then take the control connection, so that the peer's clients can settle their writes and leave.
    pub is_lagging: bool,
    /// The connection that was last given padding.
    pub padded: Option<ConnId>,
    /// What the network had not taken yet, when last asked.
    pub backlog: usize,
    /// All that has ever been put in the outbox.
    posted_bytes: usize,
    /// Where among those the last records end.
    records_end_at: usize,
    /// The large appends that the network has yet to take, and where each ends.
    appends: VecDeque<(usize, LogId, Appending)>,
    /// Where among those the last bulky message ends.
    bulk_ends_at: usize,
    /// The watermark in the last envelope, and when that was sent.
    pub told: Option<(Watermark, Instant)>,
    pub owes_envelope: bool,
}

impl Link {
    pub fn waiting_bytes(&self) -> usize {
        self.lanes.bytes()
            + self.bundler.bytes()
            + self.outbox.len()
            + self.backlog
            + self.control.waiting_bytes()
    }

    /// How much of that waits for the connection that `message` would take.
    pub fn bytes_ahead_of(&self, now: Instant, message: &PeerMessage) -> usize {
        if self.takes_control(now, message) { self.control.waiting_bytes() } else { self.waiting_bytes() }
    }

    fn takes_control(&self, now: Instant, message: &PeerMessage) -> bool {
        let is_awaited = self.is_lagging
            && matches!(message, PeerMessage::DirectAcks(_) | PeerMessage::Answer(_, Answer::Acks(_)));
        (message.is_control() || is_awaited) && self.control.works(now) && !self.conns.is_empty()
    }

    pub fn has_mail(&self) -> bool {
        let ends_a_burst = !self.holds_records() && self.burst_ends.iter().any(Option::is_some);
        self.owes_envelope || ends_a_burst || !self.outbox.is_empty() || !self.bundler.is_empty()
    }

    /// How much of what was posted the network has taken.
    fn taken_bytes(&self) -> usize {
        self.posted_bytes.saturating_sub(self.outbox.len() + self.backlog)
    }

    /// Bundles are waited for only if their writes leave no room, since they may be much smaller.
    fn has_room_for_records(&mut self, now: Instant) -> bool {
        self.is_within_allowance() || {
            self.collect_bundles(now);
            self.is_within_allowance()
        }
    }

    fn is_within_allowance(&self) -> bool {
        let taken_bytes = self.taken_bytes();
        self.records_end_at.saturating_sub(taken_bytes) + self.bundler.bytes()
            < self.pace.allowance_bytes(taken_bytes, self.holds_records())
    }

    /// Whether it has records that the network is yet to take.
    pub fn is_loaded(&self) -> bool {
        !self.lanes.is_empty() || !self.appends.is_empty()
    }

    pub fn holds_records(&self) -> bool {
        !self.lanes.is_empty()
    }

    pub fn waiting_since(&self, lane: Lane) -> Option<Instant> {
        self.lanes.waiting_since(lane)
    }

    /// Puts `message` in the outbox, or in its lane.
    pub fn add(&mut self, now: Instant, mut message: PeerMessage) {
        if let PeerMessage::BurstEnd(end) = message {
            self.burst_ends[end.burst as usize] = Some(end);
            return;
        }
        // What it sent as a leader is of no use once there is an election.
        if let PeerMessage::Raft(log, raft) = &message
            && self.holds_records()
            && ![Purpose::Lead, Purpose::Inquiry].contains(&raft.purpose())
        {
            self.lanes.clear(Lane::Group(*log));
        }
        if self.takes_control(now, &message) {
            self.control.outbox.add(&message);
            // These must be ahead of the next message, whichever connection that takes.
            let are_causes = matches!(message, PeerMessage::Causes(_));
            let is_vote = matches!(&message, PeerMessage::Raft(_, raft) if raft.decides_an_election());
            if !(are_causes || is_vote && self.control.is_slow(now)) {
                return;
            }
        }
        let Some(lane) = Lane::of(&message) else { return self.post(now, &message) };
        if let Some((log, new)) = appending(&message)
            && self.appends.iter().any(|(_, group, old)| *group == log && new.repeats(*old))
        {
            return marks::reached("an append was not repeated while it still waited");
        }
        let is_full = self.holds_records() || !self.has_room_for_records(now) || self.thinness.awaits_echo();
        // In a lane, the answer that follows such entries would drop them, each time.
        let is_urgent = matches!(&message, PeerMessage::Raft(_, it) if it.precedes_commits());
        if is_full && (has_records(&message) && !is_urgent || self.waiting_since(lane).is_some()) {
            marks::reached("records waited for a full link");
            message.unshare();
            self.lanes.push(now, lane, codec::encoded_bytes(&message), message);
        } else {
            if self.conns.is_empty() {
                message.unshare();
            }
            self.post(now, &message);
        }
    }

    /// Has `message` take the main connection, ahead of what waits in the lanes.
    pub fn post(&mut self, now: Instant, message: &PeerMessage) {
        if self.bundler.add(message) {
            return;
        }
        // A partition's requests keep their order.
        if matches!(Lane::of(message), Some(Lane::Requests(_))) {
            self.seal_bundle(now);
        }
        let before = self.outbox.len();
        self.outbox.add(message);
        let bytes = self.outbox.len() - before;
        self.posted_bytes += bytes;
        if has_records(message) {
            self.records_end_at = self.posted_bytes;
            self.thinness.on_records_posted(now, bytes);
        }
        if let Some((log, entries)) = appending(message).filter(|_| bytes >= LARGE_APPEND_BYTES) {
            self.appends.push_back((self.posted_bytes, log, entries));
        }
    }

    /// Moves the writes that have been gathered to the outbox.
    pub fn seal_bundle(&mut self, now: Instant) {
        self.bundler.seal();
        self.collect_bundles(now);
    }

    fn collect_bundles(&mut self, now: Instant) {
        let before = self.outbox.len();
        self.bundled_bytes.0 += self.bundler.collect(|bundle| self.outbox.add_bundle(bundle)) as u64;
        let bytes @ 1.. = self.outbox.len() - before else { return };
        self.bundled_bytes.1 += bytes as u64;
        self.posted_bytes += bytes;
        self.records_end_at = self.posted_bytes;
        self.thinness.on_records_posted(now, bytes);
    }

    /// Call this last before the outbox is sent.
    pub fn post_burst_ends(&mut self, now: Instant) {
        if !self.holds_records() {
            for end in std::mem::take(&mut self.burst_ends).into_iter().flatten() {
                self.post(now, &PeerMessage::BurstEnd(end));
            }
        }
    }

    /// Looks at what the network has taken.
    pub fn observe(&mut self, now: Instant, net: &dyn Network) {
        self.backlog = self.conns.last().map_or(0, |conn| net.backlog(*conn));
        let taken_bytes = self.taken_bytes();
        self.pace.observe(now, taken_bytes);
        self.thinness.observe(now, self.holds_records(), taken_bytes);
        while self.appends.pop_front_if(|(ends_at, ..)| *ends_at <= taken_bytes).is_some() {}
    }

    /// Moves as much from the lanes to the outbox as there is room for. Returns whether that was anything.
    pub fn release(&mut self, now: Instant, map: &tidelog_control::Map) -> bool {
        self.lanes.list(|partition| map.stream_of(partition));
        let before = self.lanes.bytes();
        while self.has_room_for_records(now)
            && (!self.thinness.awaits_echo() || self.lanes.next_bytes() < LARGE_APPEND_BYTES)
            && let Some(message) = self.lanes.pop()
        {
            self.post(now, &message);
        }
        self.lanes.bytes() < before
    }

    /// Drops what has not been given to a connection.
    pub fn discard(&mut self) {
        self.posted_bytes -= self.outbox.len();
        (self.records_end_at, self.bulk_ends_at) =
            (self.records_end_at.min(self.posted_bytes), self.bulk_ends_at.min(self.posted_bytes));
        self.appends.retain(|(ends_at, ..)| *ends_at <= self.posted_bytes);
        self.outbox.clear();
        (self.bundler, self.lanes, self.thinness) = Default::default();
    }

    /// Lets a bulky message be posted next, unless the last one is still waiting.
    pub fn admit_bulk(&mut self, bytes: usize) -> bool {
        let has_left =
            self.outbox.len() + self.backlog <= self.posted_bytes.saturating_sub(self.bulk_ends_at);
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

fn has_records(message: &PeerMessage) -> bool {
    message.records().any(|records| !records.is_empty())
}
