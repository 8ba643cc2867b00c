//! The node's sockets, all served by one thread.
//!
//! System calls are the cost, so a turn makes one read and one write for each ready connection, and none for
//! the others. Reads land in one common buffer, and an idle connection holds none. Only a node that sends in bulk is read
//! more often: each of its large frames goes into a buffer of its own, which then becomes the log's.
//!
//! The node says how much a turn may read, and when its clients are read at all.

mod backlogs;
mod congestion;
mod connection;
mod crowd;
mod delivery;
mod deputy;
mod door;
pub(crate) mod drill;
mod large_frames;
mod listener;
mod nonblocking;
mod outbox;
mod pipes;
mod receiving;
mod resolver;
mod sending;
mod table;
#[cfg(test)]
mod tests;
mod tls;
mod transport;
mod writer_threads;

use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::time::Duration;

use mio::{Events, Poll, Registry};
use rustix::event::{PollFd, PollFlags};
use tidelog_ports::{Gate, Visitor};
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::timing::POLL;
use tidelog_protocol::{CredentialId, Instant, Now};

use crate::clock::Clock;
use crate::mailbox::MAIL;

use crowd::Crowd;
use door::{DOOR, Door};

use receiving::READ_BYTES;
use table::Table;
use transport::ReadBuffers;

pub(crate) use door::Limits;
pub(crate) use listener::listen;
pub(crate) use resolver::{Resolver, resolve};
pub(crate) use tls::Keys;
pub(crate) use writer_threads::WriterThreads;

const EVENTS_PER_TURN: usize = 2048;

/// What has passed through the sockets.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    pub received_bytes: u64,
    pub sent_bytes: u64,
    /// Connections that the shell closed: for bad bytes, slowness or want of room.
    pub turned_away: u64,
    /// Sent to nodes in other zones. What comes from them is in their counts.
    pub cross_zone_node_bytes: u64,
    /// Sent to clients in other zones, or received from them.
    pub cross_zone_client_bytes: u64,
}

impl Traffic {
    fn on_sent(&mut self, bytes: usize, connection: &connection::Connection) {
        self.sent_bytes += bytes as u64;
        match connection.party {
            _ if !connection.crosses_zones => {}
            connection::Party::Node => self.cross_zone_node_bytes += bytes as u64,
            _ => self.cross_zone_client_bytes += bytes as u64,
        }
    }
}

/// An endpoint that others dial.
pub(crate) trait Service: Endpoint {
    fn on_accepted(&mut self, now: Now, conn: ConnId);

    /// Whether the other end of `conn` is known to be in another zone.
    fn crosses_zones(&self, _conn: ConnId) -> bool {
        false
    }

    /// The stream by which a client shares the loop with others.
    fn stream_of_client(&mut self, _conn: ConnId) -> Option<tidelog_protocol::StreamId> {
        None
    }

    /// Who is on `conn`, once the deputy may speak there.
    fn audience_on(&self, _conn: ConnId) -> Option<tidelog_node::Audience> {
        None
    }

    /// From its greeting on, the client on `conn` may do only what this credential allows.
    fn restrict(&mut self, now: Now, conn: ConnId, id: CredentialId, net: &mut dyn Network);

    /// The client that is about to be restricted is this node's own Kafka gateway.
    fn on_gateway(&mut self, _: ConnId) {}

    /// Says who is on a connection that has shown a proof.
    fn on_visitor(&mut self, _: ConnId, _: Visitor) {}

    /// That visitor, who claimed to be this credential, is being turned away.
    fn on_failed_login(&mut self, _: ConnId, _: Option<CredentialId>, _why: &str) {}
}

impl Service for Gate {
    fn on_accepted(&mut self, now: Now, conn: ConnId) {
        self.node.on_accepted(now, conn);
    }

    fn crosses_zones(&self, conn: ConnId) -> bool {
        self.node.crosses_zones(conn)
    }

    fn stream_of_client(&mut self, conn: ConnId) -> Option<tidelog_protocol::StreamId> {
        self.node.stream_of_client(conn)
    }

    fn audience_on(&self, conn: ConnId) -> Option<tidelog_node::Audience> {
        self.node.audience_on(conn)
    }

    fn restrict(&mut self, now: Now, conn: ConnId, id: CredentialId, net: &mut dyn Network) {
        Gate::restrict(self, now, conn, id, net);
    }

    fn on_gateway(&mut self, conn: ConnId) {
        Gate::on_gateway(self, conn);
    }

    fn on_visitor(&mut self, conn: ConnId, visitor: Visitor) {
        Gate::on_visitor(self, conn, visitor);
    }

    fn on_failed_login(&mut self, conn: ConnId, claimed: Option<CredentialId>, why: &str) {
        Gate::on_failed_login(self, conn, claimed, why);
    }
}

pub(crate) struct Sockets {
    poll: Poll,
    events: Events,
    crowd: Crowd,
    writer_threads: WriterThreads,
    door: Door,
    table: Table,
    buffers: ReadBuffers,
    relieved: bool,
    /// The clients that had sent anything by then have been queued for a read.
    clients_polled_at: Instant,
    /// When the clients that wait are next looked over.
    reassure_at: Instant,
}

impl Sockets {
    pub fn new(
        poll: Poll,
        listener: TcpListener,
        resolver: Resolver,
        writer_threads: WriterThreads,
        limits: Limits,
        keys: Option<Keys>,
    ) -> io::Result<Self> {
        let crowd = Crowd::new()?;
        Ok(Self {
            door: Door::new(listener, poll.registry(), limits)?,
            table: Table::new(
                poll.registry().try_clone()?,
                crowd.registry().try_clone()?,
                resolver,
                keys,
                limits.client_bytes / 2,
            ),
            poll,
            crowd,
            writer_threads,
            events: Events::with_capacity(EVENTS_PER_TURN),
            buffers: ReadBuffers { wire: vec![0; READ_BYTES], ..Default::default() },
            relieved: false,
            clients_polled_at: Instant(0),
            reassure_at: Instant(0),
        })
    }

    /// From now on a long turn is not silent.
    pub fn start_deputy(&mut self, clock: &Clock) -> io::Result<()> {
        self.table.deputy.start(clock.clone())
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

    /// Sleeps until `due`, unless a socket is ready, mail arrives or the last turn left work. Says what time it is then.
    ///
    /// If there is a time to read `clients_at`, their sockets are looked at only once that has come.
    pub fn wait(&mut self, clock: &Clock, due: Instant, clients_at: Option<Instant>) -> io::Result<Now> {
        let is_busy = self.table.has_work() || self.relieved;
        let due = match is_busy {
            _ if drill::is_deaf() => due.min(clock.instant() + POLL),
            true => Instant(0),
            false => due.min(self.door.due()),
        };
        let (timeout, crowd) = (clock.until(due), clients_at.is_none().then(|| self.crowd.registry()));
        self.table.deputy.expect_turn(due.max(clock.instant()));
        let [has_own, has_clients] = match timeout {
            Some(Duration::ZERO) => [true, crowd.is_some()],
            _ => have_events_within(self.poll.registry(), crowd, timeout)?,
        };
        if has_own {
            self.take_events(clock)?;
        }
        let now = clock.now();
        self.table.deputy.expect_turn(now.instant);
        if has_clients || clients_at.is_some_and(|at| now.instant >= at) {
            self.crowd.drain(|event| self.table.on_event(event))?;
        }
        if clients_at.is_none_or(|at| now.instant >= at) {
            self.clients_polled_at = now.instant;
        }
        Ok(now)
    }

    /// All that clients had sent by then has been handed over, unless some still wait to be read.
    pub fn clients_read_at(&self) -> Option<Instant> {
        self.table.readable_clients.is_empty().then_some(self.clients_polled_at)
    }

    fn take_events(&mut self, clock: &Clock) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => result?,
        }
        for event in &self.events {
            match event.token() {
                DOOR => self.door.on_knock(clock.instant()),
                MAIL => {}
                _ => self.table.on_event(event),
            }
        }
        Ok(())
    }
}

/// The poll's own timeout is rounded up to a millisecond, which is a third of a step of the batch interval.
fn have_events_within(
    own: &Registry,
    crowd: Option<&Registry>,
    timeout: Option<Duration>,
) -> io::Result<[bool; 2]> {
    let timeout = timeout.and_then(|timeout| timeout.try_into().ok());
    let mut polls = [own, crowd.unwrap_or(own)].map(|registry| PollFd::new(registry, PollFlags::IN));
    match rustix::event::poll(&mut polls[..1 + usize::from(crowd.is_some())], timeout.as_ref()) {
        Err(rustix::io::Errno::INTR) => Ok([false; 2]),
        Err(error) => Err(error.into()),
        Ok(_) => Ok(polls.map(|poll| !poll.revents().is_empty())),
    }
}
