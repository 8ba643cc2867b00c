//! Answers that wait for this node's own clients.
//!
//! Acks come back from the leaders a few at a time, and a send is dear. So each client gets all that have come in one
//! frame. One that lingers sends a few records in one packet, and may ask for their acks in one too. That must hold
//! when they are late as well, or tens of thousands of such clients would cost the most just when the cluster is full.
//!
//! Two things ride in the packet of a client's acks, and so cost no send: the node's [`Timetable`], and the routes that are
//! newer than its batches were.

use std::collections::BTreeMap;
use std::ops::Range;

use indexmap::IndexMap;
use smallvec::SmallVec;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::timing::{HEARTBEAT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{
    Ack, Acks, Credit, NewRoutes, NodeFrame, Response, Routes, Timetable, WriteAcks,
};
use tidelog_protocol::{FastMap, Instant, KeyedHasher, StreamId};

/// A client that lets this much pile up is not reading, and is cut off.
pub(crate) const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// A redirect can name hundreds of partitions, so a frame takes no more acks once it is this large.
const FULL_FRAME_BYTES: Threshold = Threshold::new("a full frame of acks", 32, 64 << 10);
const USUAL_FRAME_BYTES: usize = 256;
/// A producer that has missed more reshards writes too seldom to use all their routes. It is sent only the stream's epoch,
/// and so knows to doubt those that it has.
const MOST_EPOCHS_PUSHED: u64 = 128;

pub(super) struct Answers {
    held: IndexMap<ConnId, Held, KeyedHasher>,
    due_at: Instant,
    /// The clients that are stuck until they have what is held.
    urgent: Vec<ConnId>,
    /// The clients that are owed acks for batches with old routes, and for each stream the epoch after which to send them its routes.
    old_epochs: FastMap<ConnId, BTreeMap<StreamId, u64>>,
}

#[derive(Default)]
struct Held {
    frames: Vec<NodeFrame>,
    /// A frame's worth each.
    acks: SmallVec<[Acks; 1]>,
    ack_count: usize,
    is_urgent: bool,
    /// Something here is other than an ack of saved records.
    calls_for_action: bool,
    /// Its acks wait until then for more. That happens only once.
    deferred_to: Option<Instant>,
    gathering: Gathering,
}

/// The acks that a client is owed, and wants together.
#[derive(Clone, Copy, Default)]
struct Gathering {
    owed: u8,
    asked_at: Instant,
    /// What has come by then goes without the rest, before the client would ping or probe.
    until: Instant,
}

impl Default for Answers {
    fn default() -> Self {
        Self {
            held: IndexMap::default(),
            due_at: Instant::NEVER,
            urgent: Vec::new(),
            old_epochs: FastMap::default(),
        }
    }
}

impl Answers {
    /// Only what every client is sent all the time is worth holding, and it is small.
    pub fn add(&mut self, conn: ConnId, frame: NodeFrame, deadline: Instant) {
        self.due_at = self.due_at.min(deadline);
        let may_wait = matches!(frame, NodeFrame::Pong | NodeFrame::Reply(_, Ok(Response::Group(_))));
        let held = self.hold(conn, !may_wait);
        held.frames.push(frame);
        held.call_for_action();
    }

    /// Returns whether they are redirects, which go at once.
    pub fn add_acks(&mut self, acks: &WriteAcks, deadline: Instant) -> bool {
        self.due_at = self.due_at.min(deadline);
        let are_saved = acks.are_saved();
        let are_redirects = !are_saved && acks.kind().is_some_and(|status| status.is_redirect());
        acks.for_each(
            #[inline(always)]
            |conn, ack| {
                let held = self.hold(conn, are_redirects);
                held.gathering.owed = held.gathering.owed.saturating_sub(1);
                // One that calls for action does not wait for the others.
                if !are_saved {
                    held.call_for_action();
                }
                held.add_ack(&ack, acks.credit);
            },
        );
        are_redirects
    }

    /// A batch from `conn`, which will get an ack, has `missed` some epochs of its stream.
    pub fn on_old_epoch(&mut self, conn: ConnId, stream: StreamId, missed: Range<u64>) {
        let since = if missed.end - missed.start <= MOST_EPOCHS_PUSHED { missed.start } else { missed.end };
        let oldest = self.old_epochs.entry(conn).or_default().entry(stream).or_insert(since);
        *oldest = since.min(*oldest);
    }

    /// No more acks are to come, so none need wait.
    pub fn release(&mut self, now: Instant) {
        self.held.values_mut().for_each(|held| held.deferred_to = None);
        self.due_at = now;
    }

    #[inline(always)]
    fn hold(&mut self, conn: ConnId, is_urgent: bool) -> &mut Held {
        let at =
            self.held.get_index_of(&conn).unwrap_or_else(|| self.held.insert_full(conn, Held::default()).0);
        let held = &mut self.held[at];
        if is_urgent && !std::mem::replace(&mut held.is_urgent, true) {
            self.urgent.push(conn);
        }
        held
    }

    /// The client on `conn` is waiting for `count` acks, those that are held included.
    pub fn gather(&mut self, now: Instant, conn: ConnId, count: u8) {
        let held = self.held.entry(conn).or_default();
        let owed = usize::from(count).saturating_sub(held.ack_count) as u8;
        let until = if held.is_empty() { now + HEARTBEAT } else { held.gathering.until };
        held.gathering = Gathering { owed, asked_at: now, until };
        self.due_at = self.due_at.min(until);
    }

    /// The client on `conn` is owed more acks, and will get a frame at `deadline` anyway. Those that it has can wait for that.
    pub fn defer(&mut self, conn: ConnId, deadline: Instant) {
        if let Some(held) =
            self.held.get_mut(&conn).filter(|it| !it.calls_for_action && it.gathering.owed == 0)
        {
            held.deferred_to.get_or_insert(deadline);
        }
    }

    /// Sends what is due. Returns the clients that are not reading.
    pub fn send(
        &mut self,
        now: Instant,
        (timetable, routes_since): (Option<Timetable>, impl Fn(StreamId, u64) -> Option<Routes>),
        net: &mut dyn Network,
    ) -> Vec<ConnId> {
        let mut not_reading = Vec::new();
        let mut send = |conn: ConnId, held: &mut Held| {
            let gathering = Gathering { until: now + HEARTBEAT, ..held.gathering };
            let has_acks = held.ack_count > 0;
            let has_room = std::mem::replace(held, Held { gathering, ..Held::default() }).send(conn, net);
            if has_acks {
                timetable.into_iter().for_each(|it| net.send(conn, &NodeFrame::Timetable(it)));
                for (stream, since_epoch) in self.old_epochs.remove(&conn).unwrap_or_default() {
                    if let Some(routes) = routes_since(stream, since_epoch) {
                        net.send(conn, &NodeFrame::NewRoutes(NewRoutes { stream, since_epoch, routes }));
                    }
                }
            }
            not_reading.extend((!has_room).then_some(conn));
            // Acks that have been lost are not waited for for ever.
            gathering.owed > 0 && now - gathering.asked_at < REQUEST_TIMEOUT
        };
        for conn in self.urgent.drain(..) {
            if self.held.get_mut(&conn).is_some_and(|held| !send(conn, held)) {
                self.held.swap_remove(&conn);
            }
        }
        if now >= self.due_at {
            self.held.retain(|conn, held| now < held.waits_until() || send(*conn, held));
            self.due_at = self.held.values().map(Held::waits_until).min().unwrap_or(Instant::NEVER);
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
    #[inline(always)]
    fn add_ack(&mut self, ack: &Ack, credit: Credit) {
        self.ack_count += 1;
        if self.acks.last().is_none_or(|acks| acks.encoded.len() >= FULL_FRAME_BYTES.get()) {
            self.acks.push(Acks { encoded: Vec::with_capacity(USUAL_FRAME_BYTES), credit });
        }
        let acks = self.acks.last_mut().expect("it has one with room");
        ack.encode_into(&mut acks.encoded);
        acks.credit = acks.credit.min(credit);
    }

    fn is_empty(&self) -> bool {
        self.acks.is_empty() && self.frames.is_empty()
    }

    fn call_for_action(&mut self) {
        (self.calls_for_action, self.deferred_to, self.gathering.until) = (true, None, Instant(0));
    }

    fn waits_until(&self) -> Instant {
        if self.gathering.owed > 0 { self.gathering.until } else { self.deferred_to.unwrap_or_default() }
    }

    /// Says whether the client had room for it all.
    fn send(self, conn: ConnId, net: &mut dyn Network) -> bool {
        self.acks.into_iter().map(NodeFrame::Acks).chain(self.frames).all(|frame| {
            let has_room = net.backlog(conn) <= MAX_BACKLOG_BYTES;
            has_room.then(|| net.send(conn, &frame)).is_some()
        })
    }
}
