//! Who is let in, and who is shown out when the node runs short of descriptors or memory.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::time::Duration;

use mio::net::TcpListener;
use mio::{Interest, Registry, Token};
use tidelog_protocol::net::{ConnId, Network, Pressure};
use tidelog_protocol::timing::RETRY;
use tidelog_protocol::wire::NodeFrame;
use tidelog_protocol::{Headroom, Instant};

use super::connection::Party;
use super::table::Table;
use crate::descriptors::{Purpose, spare_for};
use crate::heap::{headroom, headroom_for_callers};

pub(super) const DOOR: Token = Token(0);

const ACCEPTS_PER_TURN: usize = 128;
const LEAST_CLIENT_BYTES: usize = 12 << 20;
const NOT_KEEPING_UP: &str = "the node is short of memory, and this connection is not keeping up";

/// What connections may take up.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    /// At this many, nobody more is accepted.
    pub connections: usize,
    /// At this many connections no more clients are served, which leaves room for nodes.
    pub connections_for_clients: usize,
    /// While memory is short, only a credential that has few gets a connection beyond what is left of this many.
    pub affordable_clients: usize,
    /// What all clients together may hold in unfinished frames and unread answers. Readers are fed up to half of it.
    pub client_bytes: usize,
    /// At this many that have yet to greet, nobody more is accepted.
    pub strangers: usize,
    /// How long a connection may take over its handshake and greeting.
    pub greeting_time: Duration,
}

pub(super) struct Door {
    listener: TcpListener,
    pub limits: Limits,
    /// When to accept next. `NEVER` while the backlog is known to be empty.
    accept_at: Instant,
    is_failing: bool,
    /// By deadline. Those that have greeted are skipped when they reach the front.
    strangers: VecDeque<(Instant, ConnId)>,
    swept_at: Instant,
    /// The traffic up to the last sweep. Inboxes cannot have grown by more than has moved since.
    swept_bytes: u64,
    /// How much clients' unfinished frames have grown since then.
    grown_bytes: usize,
}

impl Door {
    pub fn new(listener: std::net::TcpListener, registry: &Registry, limits: Limits) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        registry.register(&mut listener, DOOR, Interest::READABLE)?;
        let start = Instant(0);
        Ok(Self {
            listener,
            limits,
            accept_at: start,
            is_failing: false,
            strangers: VecDeque::new(),
            swept_at: start,
            swept_bytes: 0,
            grown_bytes: 0,
        })
    }

    pub fn on_knock(&mut self, now: Instant) {
        if self.accept_at == Instant::NEVER {
            self.accept_at = now;
        }
    }

    /// When it next has something to do.
    pub fn due(&self) -> Instant {
        self.accept_at.min(self.strangers.front().map_or(Instant::NEVER, |&(deadline, _)| deadline))
    }

    pub fn admit(&mut self, now: Instant, table: &mut Table, mut on_accepted: impl FnMut(ConnId)) {
        for _ in 0..ACCEPTS_PER_TURN {
            if self.accept_at > now {
                return;
            }
            if self.is_crowded_by_strangers(table)
                || table.open.len() >= self.limits.connections
                || spare_for(Purpose::Caller) == 0
            {
                self.accept_at = now + RETRY;
                return self.hurry_strangers(now, table);
            }
            match self.listener.accept().and_then(|(socket, peer)| Ok((table.accept(socket, now)?, peer))) {
                Ok((conn, peer)) => {
                    table.open.get_mut(&conn).into_iter().for_each(|it| it.peer = Some(peer.ip()));
                    self.is_failing = false;
                    self.strangers.push_back((now + self.limits.greeting_time, conn));
                    on_accepted(conn);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.accept_at = Instant::NEVER,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    if !std::mem::replace(&mut self.is_failing, true) {
                        tracing::warn!(%error, "cannot accept connections just now");
                    }
                    self.accept_at = now + RETRY;
                }
            }
        }
    }

    /// A read has left a client's inbox with so much, where it had `before_bytes`.
    pub fn on_inbox_changed(&mut self, before_bytes: usize, bytes: usize) {
        self.grown_bytes = (self.grown_bytes + bytes).saturating_sub(before_bytes);
    }

    pub fn show_out(&mut self, now: Instant, table: &mut Table) {
        self.expire_strangers(now, table);
        let moved_bytes = table.traffic.received_bytes + table.traffic.sent_bytes;
        let (headroom, client_bytes) = (headroom(), self.client_bytes());
        table.backlogs.limit_bytes = client_bytes / 2;
        let may_have_grown = moved_bytes - self.swept_bytes > client_bytes as u64 / 4;
        let is_pressed = table.pressure() > Pressure::Low || headroom < Headroom::AMPLE;
        // A quick loop can read several times the limit between two sweeps that go by the clock.
        let is_urgent = self.grown_bytes > client_bytes / 2;
        if is_urgent || (may_have_grown || is_pressed) && now - self.swept_at >= RETRY {
            (self.swept_at, self.swept_bytes, self.grown_bytes) = (now, moved_bytes, 0);
            for conn in table.backlogs.to_shed() {
                table.turn_away(conn, &NodeFrame::Goodbye(NOT_KEEPING_UP.into()));
            }
            self.shed_hoarders(table);
            if headroom_for_callers() == Headroom::OVERDRAWN {
                self.shed_the_silent(table);
            }
        }
    }

    /// A few of the largest frames can always be under way.
    fn client_bytes(&self) -> usize {
        headroom().of_limit(self.limits.client_bytes).max(self.limits.client_bytes.min(LEAST_CLIENT_BYTES))
    }

    /// A connection takes some memory that no limit counts, such as a part of a TLS record.
    fn shed_the_silent(&self, table: &mut Table) {
        let clients = table.open.iter().filter(|(_, connection)| connection.party == Party::Client);
        let mut clients: Vec<_> = clients.map(|(&conn, connection)| (connection.heard_at, conn)).collect();
        clients.sort_unstable();
        let excess = clients.len().saturating_sub(Headroom::LEAST.of_limit(self.limits.affordable_clients));
        for &(_, conn) in &clients[..excess.div_ceil(8)] {
            table.turn_away(conn, &NodeFrame::Goodbye("the node is short of memory".into()));
        }
    }

    /// Those that have greeted or gone are weeded out only when the queue is long, and then make it much shorter.
    fn is_crowded_by_strangers(&mut self, table: &Table) -> bool {
        let limit = headroom().of_limit(self.limits.strangers);
        if self.strangers.len() < limit {
            return false;
        }
        self.strangers.retain(|(_, conn)| table.is_stranger(*conn));
        self.strangers.len() > limit / 8 * 7
    }

    /// With every place taken, silent connections get a tenth of their time, so they cannot keep nodes out.
    fn hurry_strangers(&mut self, now: Instant, table: &mut Table) {
        self.expire_strangers(now + self.limits.greeting_time * 9 / 10, table);
    }

    fn expire_strangers(&mut self, until: Instant, table: &mut Table) {
        while let Some(&(deadline, conn)) = self.strangers.front() {
            if table.is_stranger(conn) {
                if deadline > until {
                    return;
                }
                table.turn_away(conn, &NodeFrame::Goodbye("no greeting came in time".into()));
            }
            self.strangers.pop_front();
        }
    }

    /// Brings clients' buffers back under the limit, beginning with those that have been silent longest.
    fn shed_hoarders(&self, table: &mut Table) {
        let clients = table.open.iter().filter(|(_, connection)| connection.party != Party::Node);
        let mut hoarders: Vec<_> = clients
            .map(|(&conn, connection)| (connection.heard_at, conn, connection.held_bytes()))
            .filter(|&(.., held_bytes)| held_bytes > 0)
            .collect();
        hoarders.sort_unstable();
        let (mut total_bytes, limit_bytes) = (0, self.client_bytes());
        for &(_, conn, held_bytes) in hoarders.iter().rev() {
            total_bytes += held_bytes;
            if total_bytes > limit_bytes && total_bytes > held_bytes {
                table.turn_away(conn, &NodeFrame::Goodbye(NOT_KEEPING_UP.into()));
            }
        }
    }
}
