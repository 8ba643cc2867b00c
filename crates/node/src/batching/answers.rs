//! Answers that wait for this node's own clients.
//!
//! Acks come back from the leaders a few at a time, and a send is dear. So each client gets all that have come in one
//! frame. One that lingers sends a few records in one packet, and may ask for their acks in one too.

use indexmap::IndexMap;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::HEARTBEAT;
use tidelog_protocol::wire::{Ack, AckStatus, Acks, NodeFrame, Response, WriteAcks};
use tidelog_protocol::{Instant, KeyedHasher};

/// A client that lets this much pile up is not reading, and is cut off.
pub(crate) const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// A redirect can name hundreds of partitions, so this keeps a frame well under that.
const MAX_ACKS_IN_FRAME: usize = 1024;

pub(super) struct Answers {
    held: IndexMap<ConnId, Held, KeyedHasher>,
    due_at: Instant,
    /// The clients that are stuck until they have what is held.
    urgent: Vec<ConnId>,
}

#[derive(Default)]
struct Held {
    frames: Vec<NodeFrame>,
    acks: Acks,
    is_urgent: bool,
    /// How many more acks the client wants these to wait for, and until when.
    awaited: u8,
    awaited_until: Instant,
}

impl Default for Answers {
    fn default() -> Self {
        Self { held: IndexMap::default(), due_at: Instant::NEVER, urgent: Vec::new() }
    }
}

impl Answers {
    /// Only what every client is sent all the time is worth holding, and it is small.
    pub fn add(&mut self, conn: ConnId, frame: NodeFrame, deadline: Instant) {
        self.due_at = self.due_at.min(deadline);
        let may_wait = matches!(frame, NodeFrame::Pong | NodeFrame::Reply(_, Ok(Response::Group(_))));
        let held = self.hold(conn, !may_wait);
        held.frames.push(frame);
        held.awaited = 0;
    }

    pub fn add_acks(&mut self, WriteAcks { acks, is_overloaded, .. }: WriteAcks, deadline: Instant) {
        self.due_at = self.due_at.min(deadline);
        for (conn, ack) in acks {
            let held = self.hold(conn, ack.status.is_redirect());
            // One that calls for action ends the wait for the others.
            let is_saved = matches!(ack, Ack { status: AckStatus::Committed { .. }, .. });
            held.awaited = if is_saved { held.awaited.saturating_sub(1) } else { 0 };
            held.acks.is_overloaded |= is_overloaded;
            held.acks.acks.push(ack);
        }
    }

    #[inline]
    fn hold(&mut self, conn: ConnId, is_urgent: bool) -> &mut Held {
        let held = self.held.entry(conn).or_default();
        if is_urgent && !std::mem::replace(&mut held.is_urgent, true) {
            self.urgent.push(conn);
        }
        held
    }

    /// Holds the next `count` acks for `conn`. While anything is held for it, this changes nothing. They go before the
    /// client would ping or probe, whether or not all have come.
    pub fn gather(&mut self, now: Instant, conn: ConnId, count: u8) {
        let held = self.held.entry(conn).or_default();
        if held.awaited == 0 && held.acks.acks.is_empty() && held.frames.is_empty() {
            (held.awaited, held.awaited_until) = (count, now + HEARTBEAT);
            self.due_at = self.due_at.min(held.awaited_until);
        }
    }

    /// Sends what is due. Returns the clients that are not reading.
    pub fn send(&mut self, now: Instant, net: &mut dyn Network) -> Vec<ConnId> {
        let mut not_reading = Vec::new();
        let mut send =
            |(conn, held): (ConnId, Held)| not_reading.extend((!held.send(conn, net)).then_some(conn));
        self.urgent.drain(..).filter_map(|conn| self.held.swap_remove_entry(&conn)).for_each(&mut send);
        if now >= self.due_at {
            self.held
                .extract_if(.., |_, held| held.awaited == 0 || held.awaited_until <= now)
                .for_each(&mut send);
            self.due_at = self.held.values().map(|held| held.awaited_until).min().unwrap_or(Instant::NEVER);
        } else if self.held.is_empty() {
            self.due_at = Instant::NEVER;
        }
        not_reading
    }

    pub fn wake_at(&self) -> Instant {
        self.due_at
    }
}

impl Held {
    /// Says whether the client had room for it all.
    fn send(self, conn: ConnId, net: &mut dyn Network) -> bool {
        let Acks { mut acks, is_overloaded } = self.acks;
        let ack_frames = std::iter::from_fn(|| {
            let rest = acks.split_off(acks.len().min(MAX_ACKS_IN_FRAME));
            let acks = std::mem::replace(&mut acks, rest);
            (!acks.is_empty()).then_some(NodeFrame::Acks(Acks { acks, is_overloaded }))
        });
        ack_frames.chain(self.frames).all(|frame| {
            let has_room = net.backlog(conn) <= MAX_BACKLOG_BYTES;
            has_room.then(|| net.send(conn, &frame)).is_some()
        })
    }
}
