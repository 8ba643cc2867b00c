//! A connection that the member never closes while it is relied on, so that its closing tells of the member's death.
//!
//! When a process dies its kernel closes its connections. But so may a proxy, and the member may not hear
//! of that. So while the group relies on a lifeline, the member delivers only for [`LIFELINE_LEASE`] after a probe or a
//! heartbeat that was answered, and the group waits for that long. If the lifeline closes or is slow, the member
//! withdraws it in a heartbeat, and is back on its long lease. So the loss of a node or a link replaces nobody.

use std::time::Duration;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{
    CallId, ClientFrame, Greeting, GroupKey, LIFELINE_LEASE, NodeFrame, Probe, Request, Role,
};
use tidelog_protocol::{Instant, codec, marks, timing};

use crate::machine::Endpoints;

/// A probe is sent this long before the lease ends. It has half of that to be answered, which leaves the other half to
/// withdraw the lifeline without a break in delivery.
const MARGIN: Duration = timing::HEARTBEAT;

#[derive(Debug, Default)]
pub(super) struct Lifeline {
    line: Option<Line>,
    /// That of the latest line. There is no new one while an old one is relied on.
    number: u64,
    /// When the last probe or heartbeat that was answered was sent.
    renewed_at: Instant,
    /// The last heartbeat that was sent names it, and the last that was answered does.
    is_offered: bool,
    is_accepted: bool,
    dial_at: Instant,
}

#[derive(Debug)]
struct Line {
    conn: ConnId,
    probed_at: Option<Instant>,
    /// No probe is waiting for its answer.
    is_answered: bool,
    /// Its last probe to be answered, or to run out of time, was answered in time.
    is_quick: bool,
    /// How long after a late probe the next is sent. It grows faster than it shrinks, so that in an overloaded
    /// cluster members stop probing, and stay on their long leases.
    backoff: Duration,
}

impl Lifeline {
    /// Whether the group cannot have replaced the member on account of it.
    pub fn allows_delivery(&self, now: Instant) -> bool {
        !self.is_relied_on() || now < self.renewed_at + LIFELINE_LEASE
    }

    pub fn is_on(&self, conn: ConnId) -> bool {
        self.line.as_ref().is_some_and(|line| line.conn == conn)
    }

    /// Whether the next heartbeat would say something new of it.
    pub fn has_news(&self) -> bool {
        self.is_sound() != self.is_offered
    }

    /// What to name in a heartbeat that is being sent.
    pub fn offer(&mut self) -> Option<u64> {
        if self.is_offered && !self.is_sound() {
            marks::reached("member withdrew its lifeline");
        }
        self.is_offered = self.is_sound();
        self.is_offered.then_some(self.number)
    }

    pub fn on_heartbeat_answered(&mut self, sent_at: Instant) {
        self.is_accepted = self.is_offered;
        self.renewed_at = self.renewed_at.max(sent_at);
    }

    pub fn on_frame(&mut self, now: Instant, body: &[u8]) {
        if let (Some(line), Ok(NodeFrame::Reply(_, Ok(_)))) = (&mut self.line, codec::decode(body))
            && let Some(probed_at) = line.probed_at
        {
            (line.is_answered, line.is_quick) = (true, now - probed_at < MARGIN / 2);
            let backoff = if line.is_quick { line.backoff / 2 } else { line.backoff * 4 };
            line.backoff = backoff.clamp(MARGIN / 4, timing::IDLE_TIMEOUT / 3);
            self.renewed_at = self.renewed_at.max(probed_at);
        }
    }

    pub fn on_closed(&mut self) {
        self.line = None;
    }

    /// Dials and probes as is due, and says when something next is. `probe` makes one for the line with that number.
    pub fn turn(
        &mut self,
        now: Instant,
        key: &GroupKey,
        probe: impl Fn(u64) -> Probe,
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) -> Instant {
        while self.due() <= now {
            match &mut self.line {
                None => self.dial(now, endpoints, net),
                Some(line) if line.is_answered => {
                    net.send(
                        line.conn,
                        &ClientFrame::Call(CallId(0), Request::Lifeline(key.clone(), probe(self.number))),
                    );
                    (line.probed_at, line.is_answered) = (Some(now), false);
                }
                Some(line) if line.is_quick => line.is_quick = false,
                Some(_) => self.close(net),
            }
        }
        self.due()
    }

    fn due(&self) -> Instant {
        let Some(line) = &self.line else {
            return if self.is_relied_on() { Instant::NEVER } else { self.dial_at };
        };
        let Some(probed_at) = line.probed_at else { return Instant(0) };
        match (line.is_answered, line.is_quick) {
            (true, true) => self.renewed_at + (LIFELINE_LEASE - MARGIN),
            (true, false) => probed_at + line.backoff,
            (false, true) => probed_at + MARGIN / 2,
            (false, false) if self.is_relied_on() => Instant::NEVER,
            (false, false) => probed_at + timing::RECENT,
        }
    }

    fn dial(&mut self, now: Instant, endpoints: &mut Endpoints, net: &mut dyn Network) {
        (self.number, self.dial_at) = (self.number + 1, now + timing::BACKOFF);
        self.line = endpoints.second_node(now).map(|address| {
            let conn = net.dial(&address);
            net.send(conn, &Greeting::from(Role::Client));
            Line { conn, probed_at: None, is_answered: true, is_quick: false, backoff: MARGIN / 4 }
        });
    }

    fn is_relied_on(&self) -> bool {
        self.is_offered || self.is_accepted
    }

    fn is_sound(&self) -> bool {
        self.line.as_ref().is_some_and(|line| line.is_quick)
    }

    pub fn close(&mut self, net: &mut dyn Network) {
        self.line.take().into_iter().for_each(|line| net.close(line.conn));
    }
}
