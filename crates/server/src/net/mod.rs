//! The node's sockets, all served by one thread.
//!
//! System calls are the cost, so a turn makes at most one read and one write for each ready connection,
//! and none for the others. Every read lands in one shared buffer, and an idle connection holds none.
//!
//! A turn is bounded by a [`Ration`], and fair. Every node is heard in every turn. Clients share a budget in
//! rotation, so a firehose delays a trickle by one slice, and under overload the queue forms in the clients'
//! own sockets while replication and heartbeats go on. A crowd of clients is served on a [`Beat`].

mod beat;
mod connection;
mod couriers;
mod crowd;
mod delivery;
mod door;
mod listener;
mod nonblocking;
mod outbox;
mod ration;
mod resolver;
mod sending;
mod table;
#[cfg(test)]
mod tests;
mod tls;
mod transport;

use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::time::Duration;

use mio::{Events, Poll};
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::wire::NodeFrame;
use tidelog_protocol::{CredentialId, Instant, Now, frame};

use crate::clock::Clock;
use crate::mailbox::MAIL;
use beat::Beat;
use connection::Party;
use crowd::{CROWD, Crowd};
use delivery::Delivery;
use door::{DOOR, Door};
use ration::Ration;
use table::Table;
use transport::ReadBuffers;

pub(crate) use beat::Stroke;
pub(crate) use couriers::Couriers;
pub(crate) use door::Limits;
pub(crate) use listener::listen;
pub(crate) use resolver::{Resolver, resolve};
pub(crate) use tls::Keys;

const EVENTS_PER_TURN: usize = 2048;
const NODE_SLICE_BYTES: usize = 2 << 20;
const CLIENT_BYTES_PER_TURN: usize = 1 << 20;
/// What a read counts for in that budget however little it brings.
const READ_COST_BYTES: usize = 1 << 10;
const HANDSHAKE_STEPS_PER_TURN: usize = 8;
const MIN_CLIENT_SLICE_BYTES: usize = 16 << 10;
const MAX_CLIENT_SLICE_BYTES: usize = 256 << 10;

/// What has passed through the sockets.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    pub received_bytes: u64,
    pub sent_bytes: u64,
    /// Connections that the shell closed: for bad bytes, slowness or want of room.
    pub turned_away: u64,
}

/// An endpoint that others dial.
pub(crate) trait Service: Endpoint {
    fn on_accepted(&mut self, now: Now, conn: ConnId);

    /// From its greeting on, the client on `conn` may do only what this credential allows.
    fn restrict(&mut self, conn: ConnId, id: CredentialId);
}

pub(crate) struct Sockets {
    poll: Poll,
    events: Events,
    crowd: Crowd,
    beat: Beat,
    /// Clients whose answers wait for the next stroke.
    held: Vec<ConnId>,
    answers_are_due: bool,
    couriers: Couriers,
    door: Door,
    table: Table,
    buffers: ReadBuffers,
    relieved: bool,
    pub ration: Ration,
}

impl Sockets {
    pub fn new(
        poll: Poll,
        listener: TcpListener,
        resolver: Resolver,
        couriers: Couriers,
        limits: Limits,
        keys: Option<Keys>,
        longest_beat: Duration,
    ) -> io::Result<Self> {
        let crowd = Crowd::new()?;
        Ok(Self {
            door: Door::new(listener, poll.registry(), limits)?,
            table: Table::new(poll.registry().try_clone()?, crowd.registry().try_clone()?, resolver, keys),
            poll,
            crowd,
            beat: Beat::new(longest_beat),
            held: Vec::new(),
            answers_are_due: false,
            couriers,
            events: Events::with_capacity(EVENTS_PER_TURN),
            buffers: ReadBuffers { wire: vec![0; NODE_SLICE_BYTES], decrypted: Vec::new() },
            relieved: false,
            ration: Ration::default(),
        })
    }

    pub fn network(&mut self) -> &mut dyn Network {
        &mut self.table
    }

    pub fn traffic(&self) -> Traffic {
        self.table.traffic
    }

    pub fn connections(&self) -> usize {
        self.table.open.len()
    }

    /// The time between beats, or zero while clients are served at once.
    pub fn beat(&self) -> Duration {
        self.beat.period()
    }

    /// Whether the last beat's writes have had their time to be synced, or there is no beat.
    pub fn is_lull(&self, now: Instant) -> bool {
        self.beat.is_lull(now)
    }

    /// Sleeps until `due`, unless a socket is ready, mail arrives, the last turn left work or it is time to
    /// serve the crowd. In that last case it gives the stroke.
    pub fn wait(&mut self, clock: &Clock, due: Instant) -> io::Result<Option<Stroke>> {
        self.beat.adapt(clock.instant());
        self.crowd.set_waking(!self.beat.is_on(), self.poll.registry())?;
        let is_busy = self.table.has_work() || self.relieved;
        let due = if is_busy { Instant(0) } else { due.min(self.door.due()).min(self.beat.due()) };
        self.poll_until(due, clock)?;
        let Some(stroke) = self.beat.strike(clock.instant(), clock.wall()) else { return Ok(None) };
        self.crowd.drain(|event| self.table.on_event(event))?;
        self.answers_are_due = true;
        Ok(Some(stroke))
    }

    /// Sleeps until `due` whatever happens meanwhile, and then notes all that has.
    pub fn sleep_until(&mut self, clock: &Clock, due: Instant) -> io::Result<()> {
        std::thread::sleep(due - clock.instant());
        self.poll_until(Instant(0), clock)
    }

    fn poll_until(&mut self, due: Instant, clock: &Clock) -> io::Result<()> {
        match self.poll.poll(&mut self.events, clock.until(due)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => result?,
        }
        for event in &self.events {
            match event.token() {
                DOOR => self.door.on_knock(clock.instant()),
                CROWD => self.crowd.drain(|event| self.table.on_event(event))?,
                MAIL => {}
                _ => self.table.on_event(event),
            }
        }
        Ok(())
    }

    /// Hands the service this turn's share of what has arrived.
    pub fn receive(&mut self, now: Now, service: &mut impl Service) {
        self.table.connect_resolved();
        self.door.admit(now.instant, &mut self.table, |conn| service.on_accepted(now, conn));
        self.hear_nodes(now, service);
        self.hear_clients(now, service);
        self.shake_hands(now, service);
        self.door.show_out(now.instant, &mut self.table);
        while let Some(conn) = self.table.failed.pop_first() {
            service.on_closed(now, conn, &mut self.table);
        }
    }

    fn hear_nodes(&mut self, now: Now, service: &mut impl Service) {
        for _ in 0..self.table.readable_nodes.len() {
            let Some(conn) = self.table.readable_nodes.pop_front() else { return };
            self.hear(now, conn, self.ration.of(NODE_SLICE_BYTES), service);
        }
    }

    /// The clients' part of [`receive`](Self::receive).
    pub fn hear_clients(&mut self, now: Now, service: &mut impl Service) {
        let waiting = self.table.readable_clients.len();
        let slice_bytes =
            (CLIENT_BYTES_PER_TURN / waiting.max(1)).clamp(MIN_CLIENT_SLICE_BYTES, MAX_CLIENT_SLICE_BYTES);
        let mut spent_bytes = 0;
        for _ in 0..waiting {
            let Some(conn) = self.table.readable_clients.pop_front() else { return };
            spent_bytes += self.hear(now, conn, self.ration.of(slice_bytes), service).max(READ_COST_BYTES);
            if spent_bytes >= self.ration.of(CLIENT_BYTES_PER_TURN) {
                return;
            }
        }
    }

    fn shake_hands(&mut self, now: Now, service: &mut impl Service) {
        let Table { handshakes, open, .. } = &mut self.table;
        // Those at the back may never get a turn, and so have to be cleared away once they are closed.
        while handshakes.pop_back_if(|conn| !open.contains_key(conn)).is_some() {}
        for _ in 0..HANDSHAKE_STEPS_PER_TURN {
            let Some(conn) = self.table.handshakes.pop_front() else { return };
            self.hear(now, conn, MIN_CLIENT_SLICE_BYTES, service);
        }
    }

    /// Reads once and hands on the frames. Says how many bytes there were.
    fn hear(&mut self, now: Now, conn: ConnId, slice_bytes: usize, service: &mut impl Service) -> usize {
        let Some(connection) = self.table.open.get_mut(&conn) else { return 0 };
        let handshaking = connection.is_handshaking();
        if connection.party == Party::Client {
            self.beat.count(&mut connection.counted_in);
        }
        let bytes = match connection.read(now.instant, &mut self.buffers, slice_bytes) {
            Ok(bytes) => bytes,
            Err(error) => {
                self.table.fail(conn, &error);
                return 0;
            }
        };
        let (mut inbox, party) = (std::mem::take(&mut connection.inbox), connection.party);
        self.table.traffic.received_bytes += bytes.len() as u64;

        let (table, limits) = (&mut self.table, &self.door.limits);
        let mut delivery = Delivery { now, conn, service, table, limits, party, has_delivered: false };
        let fed = inbox.feed(bytes, &mut delivery);
        let Delivery { party, has_delivered, .. } = delivery;
        if let Err(bad) = fed {
            self.table.turn_away(conn, &NodeFrame::Goodbye(bad.to_string()));
        } else if let Some(connection) = self.table.open.get_mut(&conn) {
            let is_new_client = party == Party::Client && connection.party != party;
            (connection.inbox, connection.party, connection.in_read_queue) = (inbox, party, false);
            let needs_reassuring = connection.needs_reassuring(now.instant, has_delivered);
            if connection.readable {
                self.table.queue_read(conn);
            }
            if needs_reassuring {
                self.table.outbox(conn).into_iter().for_each(|it| frame::write(&NodeFrame::Reading, it));
            }
            if is_new_client {
                self.table.move_to_crowd(conn);
            }
        }
        if handshaking {
            self.table.queue_write(conn);
        }
        bytes.len()
    }
}
