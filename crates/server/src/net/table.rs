//! Every open connection, and which of them are owed a read or a write. This is the real [`Network`].

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Weak;

use bytes::Bytes;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Registry, Token};
use tidelog_flow::Line;
use tidelog_protocol::net::{ConnId, Network, Pressure};
use tidelog_protocol::wire::NodeFrame;
use tidelog_protocol::{Address, CredentialId, FastMap, Instant, frame};

use super::Traffic;
use super::backlogs::Backlogs;
use super::congestion::{avoid_bbr, keep_queue_short};
use super::connection::{Connection, Party, Trust};
use super::deputy::DeputyThread;
use super::large_frames::LargeFrames;
use super::outbox::Outbox;
use super::pipes::{PIPES, Pipes};
use super::resolver::Resolver;
use super::tls::Keys;
use super::transport::Transport;

pub(super) struct Table {
    registry: Registry,
    crowd_registry: Registry,
    resolver: Resolver,
    pub keys: Option<Keys>,
    last_id: u64,
    pub open: FastMap<ConnId, Connection>,
    /// Nodes have a queue of their own, so that no crowd of clients can delay a heartbeat.
    pub readable_nodes: VecDeque<ConnId>,
    pub readable_clients: Line,
    pub large_frames: LargeFrames,
    /// Strangers that are about to greet. They cannot be told that the node is busy, and some are nodes, so they do not
    /// wait behind the clients. Nor behind new handshakes, or the work on their own would be wasted.
    pub greetings: VecDeque<ConnId>,
    /// A handshake is dear to begin, so those wait apart, and the newest goes first: in a storm, whoever
    /// has waited longest is about to give up.
    pub handshakes: VecDeque<ConnId>,
    pub to_write: Vec<ConnId>,
    /// Gone, and the endpoint has yet to be told.
    pub failed: BTreeSet<ConnId>,
    pub traffic: Traffic,
    pub backlogs: Backlogs,
    pub deputy: DeputyThread,
    pub pipes: Option<Pipes>,
    /// The client whose outbox was handed out last, and may have grown since.
    latest: Option<ConnId>,
    /// Each of a credential's connections holds a clone.
    tokens: FastMap<CredentialId, Weak<()>>,
}

impl Table {
    pub fn new(
        registry: Registry,
        crowd_registry: Registry,
        resolver: Resolver,
        keys: Option<Keys>,
        backlog_bytes: usize,
    ) -> Self {
        Self {
            registry,
            crowd_registry,
            resolver,
            keys,
            last_id: 0,
            open: FastMap::default(),
            readable_nodes: VecDeque::new(),
            readable_clients: Line::default(),
            large_frames: LargeFrames::default(),
            greetings: VecDeque::new(),
            handshakes: VecDeque::new(),
            to_write: Vec::new(),
            failed: BTreeSet::new(),
            traffic: Traffic::default(),
            backlogs: Backlogs::new(backlog_bytes),
            deputy: DeputyThread::default(),
            pipes: None,
            latest: None,
            tokens: FastMap::default(),
        }
    }

    pub fn accept(&mut self, socket: TcpStream, now: Instant) -> io::Result<ConnId> {
        let conn = self.next_id();
        let session = self.keys.as_ref().map(Keys::accept).transpose()?;
        let trust = if session.is_some() { Trust::None } else { Trust::Full };
        let transport = Transport::new(socket, session, &self.registry, token(conn))?;
        self.open.insert(conn, Connection::new(Some(transport), Party::Stranger(trust), now));
        Ok(conn)
    }

    pub fn on_event(&mut self, event: &Event) {
        if event.token() == PIPES {
            return self.on_pipe_events();
        }
        let conn = ConnId(event.token().0 as u64);
        let Some(connection) = self.open.get_mut(&conn) else { return };
        connection.hung_up |= event.is_read_closed() || event.is_error();
        if connection.hung_up && connection.party != Party::Node && connection.is_handshaking() {
            return self.fail(conn, &io::ErrorKind::ConnectionAborted.into());
        }
        connection.readable |= event.is_readable() || connection.hung_up;
        // A hang-up is read once the write job is back, and only one that holds up a write is waited for.
        let awaits_write_job = connection.hung_up && connection.lent_bytes > 0;
        if event.is_writable() && !std::mem::replace(&mut connection.writable, true) || awaits_write_job {
            self.queue_write(conn);
        }
        self.queue_read(conn);
    }

    /// The connection has turned out to be a client's.
    pub fn move_to_crowd(&mut self, conn: ConnId) {
        let Some(transport) = self.open.get_mut(&conn).and_then(|it| it.transport.as_mut()) else { return };
        if let Err(error) = transport.move_between(&self.registry, &self.crowd_registry, token(conn)) {
            self.fail(conn, &error);
        }
    }

    /// Carries on with the dials whose names have been looked up.
    pub fn connect_resolved(&mut self) {
        while let Some((conn, found)) = self.resolver.next_answer() {
            self.connect(conn, found);
        }
    }

    pub fn connections_of(&self, id: CredentialId) -> usize {
        self.tokens.get(&id).map_or(0, Weak::strong_count)
    }

    /// Counts a connection as a credential's, for as long as it is open.
    pub fn count_for(&mut self, id: CredentialId, conn: ConnId) {
        let Some(connection) = self.open.get_mut(&conn) else { return };
        let token = connection.token.insert(self.tokens.get(&id).and_then(Weak::upgrade).unwrap_or_default());
        if self.tokens.len() == self.tokens.capacity() {
            self.tokens.retain(|_, it| it.strong_count() > 0);
        }
        self.tokens.insert(id, std::sync::Arc::downgrade(token));
    }

    pub fn is_stranger(&self, conn: ConnId) -> bool {
        self.open.get(&conn).is_some_and(|connection| matches!(connection.party, Party::Stranger(_)))
    }

    /// Whether anything is left over for the next turn.
    pub fn has_work(&self) -> bool {
        let queues = [&self.readable_nodes, &self.greetings, &self.handshakes];
        !self.failed.is_empty()
            || self.readable_clients.len() + self.large_frames.len() > 0
            || queues.iter().any(|queue| !queue.is_empty())
    }

    pub fn queue_read(&mut self, conn: ConnId) {
        let Some(connection) = self.open.get_mut(&conn) else { return };
        if connection.wants_reading() && !std::mem::replace(&mut connection.in_read_queue, true) {
            match connection.party {
                Party::Node => self.readable_nodes.push_back(conn),
                Party::Client if let Some(since) = connection.large_frame_since => {
                    self.large_frames.push(since, conn)
                }
                Party::Client => self.readable_clients.push(conn),
                Party::Stranger(_) if connection.awaits_hello() => self.handshakes.push_front(conn),
                Party::Stranger(_) => self.greetings.push_back(conn),
            }
        }
    }

    /// Tells the clients that have long waited to be read that the node is alive.
    pub fn reassure_all(&mut self, now: Instant) {
        let waiting: Vec<_> = self.readable_clients.iter().chain(self.large_frames.iter()).collect();
        waiting.into_iter().for_each(|conn| self.reassure(now, conn));
    }

    /// The same for one client, which waits.
    pub fn reassure(&mut self, now: Instant, conn: ConnId) {
        let waiting = self.readable_clients.len() + self.large_frames.len();
        let Some(reassurance) = self.open.get_mut(&conn).map(|it| &mut it.reassurance) else { return };
        if let Some(word) = reassurance.on_waiting(now, waiting) {
            (self as &mut dyn Network).send(conn, &word);
        }
    }

    pub fn queue_write(&mut self, conn: ConnId) -> Option<&mut Connection> {
        let connection = self.open.get_mut(&conn)?;
        if !std::mem::replace(&mut connection.in_write_queue, true) {
            self.to_write.push(conn);
        }
        Some(connection)
    }

    /// Call this when a connection's outbox may have changed. Gives its backlog, if it is a client's.
    pub fn recount(&mut self, conn: ConnId) -> usize {
        let Some(connection) = self.open.get_mut(&conn).filter(|it| it.party == Party::Client) else {
            return 0;
        };
        let bytes = connection.backlog();
        self.backlogs.replace(std::mem::replace(&mut connection.counted_bytes, bytes), bytes);
        bytes
    }

    fn remove(&mut self, conn: ConnId) -> Option<Connection> {
        let connection = self.open.remove(&conn)?;
        self.backlogs.replace(connection.counted_bytes, 0);
        self.backlogs.forget(conn);
        self.deputy.forget(conn);
        Some(connection)
    }

    fn outbox_to_fill(&mut self, conn: ConnId) -> Option<&mut Outbox> {
        if let Some(earlier) = self.latest.replace(conn).filter(|earlier| *earlier != conn) {
            self.recount(earlier);
        }
        self.queue_write(conn).map(|connection| &mut connection.outbox)
    }

    /// Closes a connection of our own accord, telling a client why.
    pub fn turn_away(&mut self, conn: ConnId, farewell: &NodeFrame) {
        let Some(connection) = self.open.get_mut(&conn) else { return };
        if connection.party == Party::Node {
            tracing::warn!(conn = conn.0, ?farewell, "closed another node's connection");
        } else {
            frame::write(farewell, connection.outbox.buffer());
            tracing::debug!(conn = conn.0, ?farewell, "turned a connection away");
        }
        self.traffic.turned_away += 1;
        self.close(conn);
        self.failed.insert(conn);
    }

    pub fn fail(&mut self, conn: ConnId, error: &io::Error) {
        if self.remove(conn).is_some() {
            tracing::debug!(conn = conn.0, %error, "a connection has ended");
            self.failed.insert(conn);
        }
    }

    fn connect(&mut self, conn: ConnId, address: io::Result<SocketAddr>) {
        let Some(connection) = self.open.get_mut(&conn) else { return };
        let transport = address.and_then(|address| {
            let session = self.keys.as_ref().map(Keys::dial).transpose()?;
            let socket = TcpStream::connect(address)?;
            avoid_bbr((&socket).into());
            keep_queue_short((&socket).into());
            Transport::new(socket, session, &self.registry, token(conn))
        });
        match transport {
            Ok(transport) => connection.transport = Some(transport),
            Err(error) => self.fail(conn, &error),
        }
    }

    pub fn next_id(&mut self) -> ConnId {
        self.last_id += 1;
        ConnId(self.last_id)
    }
}

impl Network for Table {
    fn dial(&mut self, address: &Address) -> ConnId {
        let conn = self.next_id();
        self.open.insert(conn, Connection::new(None, Party::Node, Instant(0)));
        match address.as_str().parse() {
            Ok(literal) => self.connect(conn, Ok(literal)),
            Err(_) => self.resolver.look_up(conn, address),
        }
        conn
    }

    fn outbox(&mut self, conn: ConnId) -> Option<&mut Vec<u8>> {
        self.outbox_to_fill(conn).map(Outbox::buffer)
    }

    fn send_bytes(&mut self, conn: ConnId, bytes: Bytes) {
        if let Some(outbox) = self.outbox_to_fill(conn) {
            outbox.push(bytes);
        }
    }

    fn backlog(&self, conn: ConnId) -> usize {
        self.open.get(&conn).map_or(0, Connection::backlog)
    }

    fn received_bytes(&self, conn: ConnId) -> u64 {
        self.open.get(&conn).map_or(0, |connection| connection.received_bytes)
    }

    fn name_of(&self, conn: ConnId) -> String {
        let peer = self.open.get(&conn).and_then(|it| it.transport.as_ref()?.stream().peer_addr().ok());
        peer.map_or_else(|| "a client that has gone".into(), |address| address.to_string())
    }

    fn pressure(&self) -> Pressure {
        let latest = self.latest.and_then(|conn| self.open.get(&conn)).filter(|it| it.party == Party::Client);
        self.backlogs.pressure(latest.map_or(0, |it| it.backlog().saturating_sub(it.counted_bytes)))
    }

    fn bytes_across_zones(&self) -> u64 {
        self.traffic.cross_zone_node_bytes + self.traffic.cross_zone_client_bytes
    }

    fn close(&mut self, conn: ConnId) {
        self.failed.remove(&conn);
        if let Some(mut connection) = self.remove(conn) {
            self.traffic.on_sent(connection.write().unwrap_or(0), &connection);
        }
    }
}

fn token(conn: ConnId) -> Token {
    Token(conn.0 as usize)
}
