//! What happens to a segment between leaving one machine and reaching another.

use std::time::Duration;

use tidelog_protocol::net::ConnId;
use tidelog_protocol::{Instant, frame};
use twox_hash::XxHash3_64;

use super::pipe::{Closing, PipeId, Segment};
use super::{Conditions, Net, PortState};
use crate::Host;
use crate::dice::{Dice, ms, secs};

/// The frames in which two nodes introduce themselves. These are never lost, repeated or overtaken.
const HANDSHAKE_FRAMES: u64 = 3;
/// Linux's shortest retransmission timeout.
const FIRST_BACKOFF: Duration = ms(200);
/// A sender whose waits have grown to this gives the connection up.
const LAST_BACKOFF: Duration = secs(30);
/// A frame that will take longer than this counts as held up.
const LONG_QUEUE: Duration = ms(100);
/// A node's frame that takes longer than this is seen to arrive, so often.
const BYTES_EVERY: Duration = ms(25);
/// A longer frame has a full-sized packet.
const SMALL_FRAME_BYTES: usize = 1400;

pub(super) enum Transit {
    /// The first segment of the pipe is due.
    Attempt(PipeId),
    /// A frame that was held back or copied joins its pipe again.
    Straggler(PipeId, Vec<u8>),
}

impl Net {
    pub fn next_at(&self) -> Instant {
        self.agenda.next_at()
    }

    pub fn step(&mut self) {
        match self.agenda.pop() {
            Some(Transit::Attempt(pipe)) => self.attempt(pipe),
            Some(Transit::Straggler(pipe, frame)) => self.send(pipe, Segment::Frame(frame)),
            None => {}
        }
    }

    /// From now on frames arrive once and in order. Those that were being held back are lost.
    pub fn calm(&mut self) {
        self.conditions = self.conditions.calmed();
        self.handicaps.clear();
        self.narrowed.clear();
        self.small_only.clear();
        self.agenda.retain(|event| !matches!(event, Transit::Straggler(..)));
    }

    /// Takes as much of the outbox as the window allows.
    pub(super) fn flush(&mut self, id: PipeId) {
        let between_nodes = self.is_between_nodes(id);
        let count =
            if between_nodes { &mut self.packets.between_nodes } else { &mut self.packets.of_clients };
        *count += u64::from(!self.pipes[id.0].outbox.is_empty());
        while let Some(frame) = self.pipes[id.0].take_frame(self.conditions.window_bytes) {
            let header = &frame[..frame::HEADER_BYTES];
            self.fingerprint = XxHash3_64::oneshot_with_seed(self.fingerprint ^ self.now.0, header);
            self.pipes[id.0].frames_sent += 1;
            let is_native = self.pipes[id.0].from.is_node() || self.pipes[id.reverse().0].from.is_node();
            let frame = if is_native { self.sift(id, frame) } else { frame };
            if between_nodes && self.pipes[id.0].frames_sent > HANDSHAKE_FRAMES {
                self.send_unreliably(id, frame);
            } else {
                self.send(id, Segment::Frame(frame));
            }
        }
        let pipe = &self.pipes[id.0];
        let has_long_queue = pipe.in_flight.back().is_some_and(|(due, _)| *due > self.now + LONG_QUEUE);
        self.has_held_up |= between_nodes && (has_long_queue || !pipe.outbox.is_empty());
    }

    fn is_between_nodes(&self, id: PipeId) -> bool {
        self.pipes[id.0].from.is_node() && self.pipes[id.reverse().0].from.is_node()
    }

    /// The receiver has read this much.
    pub(super) fn open_window(&mut self, id: PipeId, bytes: usize) {
        let pipe = &mut self.pipes[id.0];
        pipe.unread_bytes -= bytes;
        if !pipe.outbox.is_empty() {
            self.to_wake.push(pipe.from);
            self.flush(id);
        }
    }

    pub(super) fn end(&mut self, id: PipeId, closing: Closing) {
        self.send(id, Segment::End(closing));
        self.pipes[id.0].has_hung_up = true;
    }

    fn machines_of(&self, id: PipeId) -> (Host, Host) {
        (self.pipes[id.0].from.machine(), self.pipes[id.reverse().0].from.machine())
    }

    fn distance(&self, id: PipeId) -> Duration {
        let [from, to] = [id, id.reverse()].map(|pipe| self.zones.get(&self.pipes[pipe.0].from.machine()));
        if from.zip(to).is_some_and(|(from, to)| from != to) {
            self.conditions.between_zones
        } else {
            Duration::ZERO
        }
    }

    pub(super) fn send(&mut self, id: PipeId, segment: Segment) {
        let distance = self.distance(id);
        let (from, to) = self.machines_of(id);
        let narrowed = self.narrowed.get(&(from, to));
        let link =
            narrowed.map_or(self.conditions, |&bytes_per_ms| Conditions { bytes_per_ms, ..self.conditions });
        let is_own_gateways = from == to && !self.is_between_nodes(id);
        let pipe = &mut self.pipes[id.0];
        if pipe.has_hung_up {
            return;
        }
        let bytes = if let Segment::Frame(frame) = &segment { frame.len() } else { 0 };
        let handicap = self.handicaps.get(&from).copied().unwrap_or_default();
        let unhindered = self.now + handicap + distance + self.conditions.delay(&mut self.random);
        let behind = pipe.in_flight.back().map_or(unhindered, |(due, _)| *due);
        // A gateway reaches its own node within their process.
        let (begins_at, takes) = if is_own_gateways {
            (self.now, Duration::ZERO)
        } else {
            (unhindered.max(behind), link.time_to_send(bytes))
        };
        let is_from_node = pipe.from.is_node();
        let parts = (1..).map(|n| BYTES_EVERY * n).take_while(|after| is_from_node && *after < takes);
        let part = |after: Duration| Segment::Bytes((bytes as f64 * after.div_duration_f64(takes)) as usize);
        pipe.in_flight.extend(parts.map(|after| (begins_at + after, part(after))));
        pipe.in_flight.push_back((begins_at + takes, segment));
        pipe.unread_bytes += bytes;
        self.schedule(id, self.now);
    }

    fn send_unreliably(&mut self, id: PipeId, frame: Vec<u8>) {
        if self.random.chance(self.conditions.duplication) {
            self.hold_back(id, frame.clone());
        }
        if self.random.chance(self.conditions.reordering) {
            self.hold_back(id, frame);
        } else if !self.random.chance(self.conditions.loss) {
            self.send(id, Segment::Frame(frame));
        }
    }

    fn hold_back(&mut self, id: PipeId, frame: Vec<u8>) {
        let at = self.now + self.random.span(ms(1), self.conditions.lateness);
        self.has_held_up = true;
        self.agenda.add(at, Transit::Straggler(id, frame));
    }

    fn schedule(&mut self, id: PipeId, earliest: Instant) {
        let pipe = &mut self.pipes[id.0];
        if let Some((due, _)) = pipe.in_flight.front().filter(|_| !pipe.is_scheduled) {
            pipe.is_scheduled = true;
            self.agenda.add(earliest.max(*due), Transit::Attempt(id));
        }
    }

    fn attempt(&mut self, id: PipeId) {
        let pipe = &mut self.pipes[id.0];
        pipe.is_scheduled = false;
        // A dial that was given up is not tried again.
        if pipe.conn.is_none() && !pipe.backoff.is_zero() && pipe.is_dialling() {
            return pipe.in_flight.clear();
        }
        let is_small_only = self.small_only.contains(&self.machines_of(id));
        let is_lost = |segment: &Segment| match segment {
            Segment::Frame(frame) => is_small_only && frame.len() > SMALL_FRAME_BYTES,
            Segment::Bytes(_) => is_small_only,
            Segment::Connect | Segment::End(_) => false,
        };
        if self.is_blocked(id) || self.pipes[id.0].in_flight.front().is_some_and(|(_, first)| is_lost(first))
        {
            return self.back_off(id);
        }
        self.pipes[id.0].backoff = Duration::ZERO;
        let now = self.now;
        while let Some((_, segment)) =
            self.pipes[id.0].in_flight.pop_front_if(|(due, it)| *due <= now && !is_lost(it))
        {
            self.arrive(id, segment);
        }
        self.schedule(id, now);
    }

    fn is_blocked(&mut self, id: PipeId) -> bool {
        let (pipe, (from, to)) = (&self.pipes[id.0], self.machines_of(id));
        self.now < pipe.stalled_until
            || self.cuts.contains(&(from, to))
            || (pipe.is_dialling() && self.cuts.contains(&(to, from)))
            || self.port(to).state == PortState::Dark
    }

    fn back_off(&mut self, id: PipeId) {
        self.has_held_up |= self.is_between_nodes(id);
        let pipe = &mut self.pipes[id.0];
        pipe.backoff = FIRST_BACKOFF.max(pipe.backoff * 2);
        if pipe.backoff < LAST_BACKOFF {
            let retry_at = self.now + pipe.backoff;
            return self.schedule(id, retry_at);
        }
        pipe.in_flight.clear();
        pipe.has_hung_up = true;
        if pipe.conn.is_some() {
            self.deliver(id.reverse(), Segment::End(Closing::Reset));
        }
    }

    fn arrive(&mut self, id: PipeId, segment: Segment) {
        let back = id.reverse();
        let port = self.ports.of(self.pipes[back.0].from);
        if matches!(segment, Segment::Connect) && port.state == PortState::Listening {
            self.pipes[back.0].conn = Some(ConnId(port.conns.len() as u64));
            port.conns.push(back);
        }
        match self.pipes[back.0].conn {
            Some(_) => self.deliver(id, segment),
            None => self.end(back, Closing::Reset),
        }
    }

    fn deliver(&mut self, id: PipeId, segment: Segment) {
        self.pipes[id.0].frames_taken += u64::from(matches!(segment, Segment::Frame(_)));
        let arrived = &mut self.pipes[id.0].arrived_bytes;
        match &segment {
            Segment::Bytes(part) => arrived.1 = *part,
            Segment::Frame(frame) => *arrived = (arrived.0 + frame.len(), 0),
            Segment::Connect | Segment::End(_) => {}
        }
        let to = self.pipes[id.reverse().0].from;
        self.port(to).inbox.push_back((id, segment));
        self.to_wake.push(to);
    }
}
