//! The node's sockets, all served by one thread.
//!
//! System calls are the cost, so a turn makes at most one read and one write for each ready connection,
//! and none for the others. Every read lands in one shared buffer, and an idle connection holds none.
//!
//! What a turn reads is bounded by a [`ReadBudget`]. A crowd of clients is served on a [`Beat`].

mod beat;
mod connection;
mod crowd;
mod delivery;
mod door;
mod listener;
mod nonblocking;
mod outbox;
mod read_budget;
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

use mio::{Events, Poll};
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::{CredentialId, Instant, Now};

use crate::clock::Clock;
use crate::mailbox::MAIL;
use beat::Beat;
use crowd::{CROWD, Crowd};
use door::{DOOR, Door};
use read_budget::ReadBudget;
use receiving::NODE_SLICE_BYTES;
use table::Table;
use transport::ReadBuffers;

pub(crate) use beat::Stroke;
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
    writer_threads: WriterThreads,
    door: Door,
    table: Table,
    buffers: ReadBuffers,
    relieved: bool,
    pub read_budget: ReadBudget,
}

impl Sockets {
    pub fn new(
        poll: Poll,
        listener: TcpListener,
        resolver: Resolver,
        writer_threads: WriterThreads,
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
            writer_threads,
            events: Events::with_capacity(EVENTS_PER_TURN),
            buffers: ReadBuffers { wire: vec![0; NODE_SLICE_BYTES], decrypted: Vec::new() },
            relieved: false,
            read_budget: ReadBudget::default(),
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
}
