//! Answers that wait for this node's own clients. Acks come back from the leaders a few at a time, and a send is dear.

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{NodeFrame, Response};
use tidelog_protocol::{FastSet, Instant};

use super::gathering::Gatherings;

/// A client that lets this much pile up is not reading, and is cut off.
pub(crate) const MAX_BACKLOG_BYTES: usize = 64 << 20;

pub(super) struct Answers {
    held: Vec<(ConnId, NodeFrame)>,
    due_at: Instant,
    /// The clients that are stuck until they have one of those.
    urgent: FastSet<ConnId>,
    gatherings: Gatherings,
    gathered_at: Instant,
}

impl Default for Answers {
    fn default() -> Self {
        let (held, urgent, gatherings) = Default::default();
        Self { held, due_at: Instant::NEVER, urgent, gatherings, gathered_at: Instant::NEVER }
    }
}

impl Answers {
    pub fn add(&mut self, conn: ConnId, frame: NodeFrame, deadline: Instant) {
        self.due_at = self.due_at.min(deadline);
        self.urgent.extend((!may_wait(&frame)).then_some(conn));
        self.gatherings.add(conn, frame, &mut self.held);
    }

    pub fn gather(&mut self, now: Instant, conn: ConnId, count: u8) {
        self.gatherings.begin(now, conn, count);
    }

    /// Each client gets its answers in order. Returns those that are not reading.
    pub fn send(&mut self, now: Instant, net: &mut dyn Network) -> Vec<ConnId> {
        let before = self.held.len();
        self.gathered_at = self.gatherings.expire(now, &mut self.held);
        self.urgent.extend(self.held[before..].iter().map(|(conn, _)| *conn));
        let (are_all_due, mut not_reading) = (now >= self.due_at, Vec::new());
        if are_all_due || !self.urgent.is_empty() {
            for (conn, frame) in
                self.held.extract_if(.., |(conn, _)| are_all_due || self.urgent.contains(conn))
            {
                if net.backlog(conn) <= MAX_BACKLOG_BYTES {
                    net.send(conn, &frame)
                } else {
                    not_reading.push(conn)
                }
            }
        }
        self.urgent.clear();
        if self.held.is_empty() {
            self.due_at = Instant::NEVER;
        }
        not_reading
    }

    pub fn wake_at(&self) -> Instant {
        self.due_at.min(self.gathered_at)
    }
}

/// Only what every client is sent all the time is worth holding, and it is small.
fn may_wait(frame: &NodeFrame) -> bool {
    match frame {
        NodeFrame::Ack(ack) => !ack.status.is_redirect(),
        NodeFrame::Pong | NodeFrame::Reply(_, Ok(Response::Group(_))) => true,
        _ => false,
    }
}
