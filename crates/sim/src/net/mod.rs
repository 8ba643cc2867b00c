//! The fake network: connections that behave like TCP, and worse between nodes.
//!
//! A blocked segment is tried again after ever longer waits, as TCP would, so a connection may stay
//! silent for long after its link has healed. A killed process's connections are closed. Those of a
//! machine that lost power say nothing until it is back and is sent something.
//!
//! Between nodes whole frames are also lost, repeated and reordered. TCP does none of that, but a node
//! that reconnects or relays does, and this makes it common.

mod conditions;
mod pipe;
mod transit;
mod traps;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{ClientFrame, Greeting, NodeFrame};
use tidelog_protocol::{Address, CredentialId, FastMap, FastSet, Instant, Random, codec};

pub use self::conditions::Conditions;
pub use self::pipe::Closing;
use self::pipe::{Pipe, PipeId, Segment};
use self::transit::Transit;
use self::traps::Snare;
pub use self::traps::{Catch, Letter, Trap};
use crate::Host;
use crate::agenda::Agenda;
use crate::dice::Dice;
use crate::host::PerHost;

/// Something that the network has for a process.
pub(crate) enum Arrival {
    Accepted(ConnId),
    /// Part of a frame.
    Bytes(ConnId),
    /// Header and body.
    Frame(ConnId, Vec<u8>),
    Closed(ConnId, Closing),
}

impl Arrival {
    pub fn conn(&self) -> ConnId {
        let (Self::Accepted(conn) | Self::Bytes(conn) | Self::Frame(conn, _) | Self::Closed(conn, _)) = self;
        *conn
    }
}

/// One machine's side of the network.
#[derive(Default)]
struct Port {
    state: PortState,
    /// The pipe that each connection writes to. Every process numbers its connections from 0.
    conns: Vec<PipeId>,
    /// What has arrived, with the pipe that it came through.
    inbox: VecDeque<(PipeId, Segment)>,
    written_to: Vec<PipeId>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum PortState {
    #[default]
    Listening,
    Refusing,
    Dark,
}

/// How many times a connection has been written to. TCP's own acknowledgements are not counted.
#[derive(Clone, Copy, Debug, Default)]
pub struct Packets {
    /// By a node, for another.
    pub between_nodes: u64,
    /// By a client or for one.
    pub of_clients: u64,
}

pub(crate) struct Net {
    pub conditions: Conditions,
    /// Sums up everything that was sent, and when. Two runs of a seed must agree on it.
    pub fingerprint: u64,
    pub packets: Packets,
    /// What is added to the journey of all that a host sends.
    pub handicaps: BTreeMap<Host, Duration>,
    /// The links that carry less than the others, and how many bytes in a millisecond.
    pub narrowed: BTreeMap<(Host, Host), u64>,
    /// The links that lose every full-sized packet. A connection gets no further than its first large frame.
    pub small_only: BTreeSet<(Host, Host)>,
    /// Where each node is.
    pub zones: FastMap<Host, usize>,
    /// Something between two nodes has been blocked, held back or long queued, so news may be stale.
    pub has_held_up: bool,
    now: Instant,
    random: Random,
    pipes: Vec<Pipe>,
    ports: PerHost<Port>,
    /// Nothing gets from the first to the second.
    cuts: FastSet<(Host, Host)>,
    snares: Vec<Snare>,
    agenda: Agenda<Transit>,
    /// Hosts that have something new to look at.
    to_wake: Vec<Host>,
}

impl Net {
    pub fn new(conditions: Conditions, random: Random) -> Self {
        let (
            fingerprint,
            packets,
            handicaps,
            zones,
            has_held_up,
            now,
            pipes,
            ports,
            cuts,
            snares,
            agenda,
            to_wake,
        ) = Default::default();
        Self {
            conditions,
            narrowed: BTreeMap::new(),
            small_only: BTreeSet::new(),
            fingerprint,
            packets,
            handicaps,
            zones,
            has_held_up,
            now,
            random,
            pipes,
            ports,
            cuts,
            snares,
            agenda,
            to_wake,
        }
    }

    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
    }

    pub fn next_to_wake(&mut self) -> Option<Host> {
        self.to_wake.pop()
    }

    pub fn has_arrivals(&self, host: Host) -> bool {
        self.ports.get(host).is_some_and(|port| !port.inbox.is_empty())
    }

    /// The network as the process on `host` sees it. What it writes is sent when this is dropped.
    pub fn sockets(&mut self, host: Host) -> Sockets<'_> {
        Sockets { net: self, host }
    }

    pub fn cut(&mut self, from: Host, to: Host) {
        self.cuts.insert((from, to));
    }

    /// Reconnects the links that `is_reconnected` picks.
    pub fn reconnect(&mut self, is_reconnected: impl Fn(Host, Host) -> bool) {
        self.cuts.retain(|&(from, to)| !is_reconnected(from, to));
    }

    pub fn process_started(&mut self, host: Host) {
        // A machine that has never run a process may have been dialled. Those connections' ids are about to be reused.
        self.process_ended(host);
        *self.port(host) = Port::default();
    }

    /// The kernel outlives the process, and tells its peers. It resets a connection that has unread bytes.
    pub fn process_ended(&mut self, host: Host) {
        let unread: Vec<_> = self.port(host).inbox.iter().map(|(pipe, _)| pipe.reverse()).collect();
        for pipe in self.abandon_conns(host, PortState::Refusing) {
            self.end(pipe, if unread.contains(&pipe) { Closing::Reset } else { Closing::Hangup });
        }
    }

    pub fn power_lost(&mut self, host: Host) {
        for pipe in self.abandon_conns(host, PortState::Dark) {
            let pipe = &mut self.pipes[pipe.0];
            if !pipe.backoff.is_zero() {
                pipe.in_flight.clear();
            }
        }
    }

    /// Ends one of `host`'s connections, as a middlebox might. Both ends are told.
    pub fn break_one(&mut self, host: Host, closing: Closing) {
        self.any_conn(host).into_iter().for_each(|pipe| self.break_off(pipe, closing));
    }

    /// The same for all of them.
    pub fn break_all(&mut self, host: Host, closing: Closing) {
        let mut open = self.port(host).conns.clone();
        open.retain(|pipe| self.pipes[pipe.0].conn.is_some());
        open.into_iter().for_each(|pipe| self.break_off(pipe, closing));
    }

    fn break_off(&mut self, pipe: PipeId, closing: Closing) {
        for pipe in [pipe, pipe.reverse()] {
            self.lose_tail(pipe);
            self.end(pipe, closing);
        }
    }

    /// Holds up one direction of one of `host`'s connections. Others, and new ones, are not affected.
    pub fn stall_one(&mut self, host: Host, until: Instant) {
        let Some(pipe) = self.any_conn(host) else { return };
        let pipe = self.random.one_of([pipe, pipe.reverse()]);
        self.pipes[pipe.0].stalled_until = until;
    }

    /// Holds up what `host` sends on the connections that are `chosen`.
    pub fn stall_sending(&mut self, host: Host, chosen: impl Fn(ConnId) -> bool, until: Instant) {
        let conns = self.ports.get(host).into_iter().flat_map(|port| &port.conns);
        for (_, pipe) in (0..).zip(conns).filter(|(conn, _)| chosen(ConnId(*conn))) {
            self.pipes[pipe.0].stalled_until = until;
        }
    }

    /// The far ends of `host`'s open connections.
    pub fn peers_of(&self, host: Host) -> impl Iterator<Item = Host> {
        let conns = self.ports.get(host).into_iter().flat_map(|port| &port.conns);
        conns.filter(|pipe| self.pipes[pipe.0].conn.is_some()).map(|pipe| self.pipes[pipe.reverse().0].from)
    }

    /// How many connections `host`'s present process has had, open or not.
    pub fn conns_made(&self, host: Host) -> usize {
        self.ports.get(host).map_or(0, |port| port.conns.len())
    }

    fn port(&mut self, host: Host) -> &mut Port {
        self.ports.of(host)
    }

    /// Whether a dial would be answered, with an accept or a refusal.
    pub fn reaches(&self, from: Host, to: Host) -> bool {
        !self.cuts.contains(&(from, to))
            && !self.cuts.contains(&(to, from))
            && self.ports.get(to).is_none_or(|it| it.state != PortState::Dark)
    }

    /// No fault strikes one between a node and its own gateway.
    fn any_conn(&mut self, host: Host) -> Option<PipeId> {
        let conns = self.ports.get(host)?.conns.iter().copied();
        let pipes = &self.pipes;
        let is_exposed = |pipe: &PipeId| !host.ports().any(|it| it == pipes[pipe.reverse().0].from);
        self.random.any_of(conns.filter(|pipe| pipes[pipe.0].conn.is_some()).filter(is_exposed))
    }

    fn abandon_conns(&mut self, host: Host, state: PortState) -> Vec<PipeId> {
        let mut conns = std::mem::replace(self.port(host), Port { state, ..Port::default() }).conns;
        conns.retain(|pipe| self.pipes[pipe.0].conn.take().is_some());
        conns.iter().for_each(|&pipe| self.lose_tail(pipe));
        conns
    }

    fn lose_tail(&mut self, pipe: PipeId) {
        let pipe = &mut self.pipes[pipe.0];
        pipe.outbox = Vec::new();
        if !pipe.has_hung_up {
            pipe.in_flight.truncate(self.random.random_range(0..=pipe.in_flight.len()));
        }
    }
}

/// One process's connections.
pub(crate) struct Sockets<'a> {
    net: &'a mut Net,
    host: Host,
}

impl Sockets<'_> {
    pub fn next_arrival(&mut self) -> Option<Arrival> {
        self.next_unread().inspect(|arrival| self.on_read(arrival))
    }

    /// What [`next_unread`](Self::next_unread) gave has now been read.
    pub fn on_read(&mut self, arrival: &Arrival) {
        if let Arrival::Frame(conn, frame) = arrival {
            let pipe = self.net.port(self.host).conns[conn.0 as usize];
            self.net.open_window(pipe.reverse(), frame.len());
        }
    }

    /// Whether neither end is known to have closed `conn`.
    pub fn is_open(&self, conn: ConnId) -> bool {
        self.pipe(conn).is_some()
    }

    /// Who is at the other end of `conn`.
    pub fn peer(&self, conn: ConnId) -> Host {
        let pipe = self.net.ports.get(self.host).expect("it has a connection").conns[conn.0 as usize];
        self.net.pipes[pipe.reverse().0].from
    }

    /// Whether that is this node's own Kafka gateway.
    pub fn is_own_kafka_gateway(&self, conn: ConnId) -> bool {
        matches!((self.host, self.peer(conn)), (Host::Node(node), Host::Kafka(its)) if node == its)
    }

    /// Opens or closes its port to new connections.
    pub fn set_listening(&mut self, is_listening: bool) {
        self.net.port(self.host).state =
            if is_listening { PortState::Listening } else { PortState::Refusing };
    }

    /// The connection has shown this credential.
    pub fn set_bearer(&mut self, conn: ConnId, bearer: Option<CredentialId>) {
        self.pipe(conn).into_iter().for_each(|pipe| self.net.pipes[pipe.0].bearer = bearer);
    }

    /// The credential that the other end has shown, once.
    pub fn take_bearer(&mut self, conn: ConnId) -> Option<CredentialId> {
        self.pipe(conn).and_then(|pipe| self.net.pipes[pipe.reverse().0].bearer.take())
    }

    /// Whether all that has been written to `conn` has reached an open socket.
    pub fn is_all_acknowledged(&self, conn: ConnId) -> bool {
        let pipe = self.pipe(conn).map(|pipe| &self.net.pipes[pipe.0]);
        pipe.is_some_and(|it| it.outbox.is_empty() && it.frames_taken == it.frames_sent)
    }

    /// Holds up what is sent on `conn`.
    pub fn stall(&mut self, conn: ConnId, duration: Duration) {
        let until = self.net.now + duration;
        self.pipe(conn).into_iter().for_each(|pipe| self.net.pipes[pipe.0].stalled_until = until);
    }

    /// Closes `conn` with a reset, and drops some of what is on its way.
    pub fn reset(&mut self, conn: ConnId) {
        let Some(pipe) = self.pipe(conn) else { return };
        self.net.lose_tail(pipe);
        self.net.end(pipe, Closing::Reset);
        self.net.pipes[pipe.0].conn = None;
    }

    /// Closes `conn`, and loses the hang-up. What the other end then sends is answered with a reset.
    pub fn close_in_silence(&mut self, conn: ConnId) {
        let Some(pipe) = self.pipe(conn) else { return };
        self.net.flush(pipe);
        (self.net.pipes[pipe.0].conn, self.net.pipes[pipe.0].outbox) = (None, Vec::new());
    }

    /// Whether any connection has been written to in this turn.
    pub fn has_written(&self) -> bool {
        self.net.ports.get(self.host).is_some_and(|port| !port.written_to.is_empty())
    }

    /// How many connections have been written to in this turn.
    pub fn count_written_to(&mut self) -> usize {
        self.net.port(self.host).written_to.iter().map(|pipe| pipe.0).collect::<FastSet<_>>().len()
    }

    /// The connections that have arrivals, some of them many times.
    pub fn unread_conns(&self) -> impl Iterator<Item = ConnId> {
        let inbox = self.net.ports.get(self.host).into_iter().flat_map(|port| &port.inbox);
        inbox.filter_map(|(pipe, _)| self.net.pipes[pipe.reverse().0].conn)
    }

    /// Puts the arrivals of some connections ahead of all others.
    pub fn prefer(&mut self, is_preferred: impl Fn(ConnId) -> bool) {
        let Net { ports, pipes, .. } = &mut *self.net;
        let inbox = ports.of(self.host).inbox.make_contiguous();
        inbox.sort_by_cached_key(|(pipe, _)| !pipes[pipe.reverse().0].conn.is_some_and(&is_preferred));
    }

    /// The next arrival, which goes on filling its sender's window until it is read.
    pub fn next_unread(&mut self) -> Option<Arrival> {
        loop {
            let (pipe, segment) = self.net.port(self.host).inbox.pop_front()?;
            if let (Segment::Frame(frame), None) = (&segment, self.net.pipes[pipe.reverse().0].conn) {
                self.net.open_window(pipe, frame.len());
            }
            let own = &mut self.net.pipes[pipe.reverse().0];
            let Some(conn) = own.conn else { continue };
            return Some(match segment {
                Segment::Connect => Arrival::Accepted(conn),
                Segment::Bytes(_) => Arrival::Bytes(conn),
                Segment::Frame(frame) => Arrival::Frame(conn, frame),
                Segment::End(closing) => {
                    own.conn = None;
                    own.outbox = Vec::new();
                    Arrival::Closed(conn, closing)
                }
            });
        }
    }

    /// Spells out a frame that has arrived, for traces.
    pub fn describe(&self, conn: ConnId, body: &[u8]) -> String {
        let Some(from) = self.pipe(conn).map(|pipe| self.net.pipes[pipe.reverse().0].from) else {
            return String::new();
        };
        let text = match (Greeting::accept(body), from.is_node(), self.host.is_node()) {
            (Ok(_), ..) => "Greeting".into(),
            (_, true, true) => tidelog_node::describe_peer_frame(body),
            (_, true, false) => format!("{:?}", codec::decode::<NodeFrame>(body)),
            (_, false, _) => format!("{:?}", codec::decode::<ClientFrame>(body)),
        };
        format!("from {from} on #{}: {text}", conn.0)
    }

    fn pipe(&self, conn: ConnId) -> Option<PipeId> {
        let pipe = *self.net.ports.get(self.host)?.conns.get(conn.0 as usize)?;
        self.net.pipes[pipe.0].conn.map(|_| pipe)
    }
}

impl Network for Sockets<'_> {
    fn dial(&mut self, address: &Address) -> ConnId {
        let callee = Host::at(address).expect("only nodes and their gateways are ever dialled");
        let pipe = PipeId(self.net.pipes.len());
        let conns = &mut self.net.port(self.host).conns;
        let conn = ConnId(conns.len() as u64);
        conns.push(pipe);
        self.net.pipes.extend([Pipe::new(self.host, Some(conn)), Pipe::new(callee, None)]);
        self.net.send(pipe, Segment::Connect);
        conn
    }

    fn is_dialling(&self, conn: ConnId) -> bool {
        self.pipe(conn).is_some_and(|pipe| self.net.pipes[pipe.0].is_dialling())
    }

    fn outbox(&mut self, conn: ConnId) -> Option<&mut Vec<u8>> {
        let pipe = self.pipe(conn)?;
        self.net.port(self.host).written_to.push(pipe);
        Some(&mut self.net.pipes[pipe.0].outbox)
    }

    fn backlog(&self, conn: ConnId) -> usize {
        self.pipe(conn).map_or(0, |pipe| self.net.pipes[pipe.0].outbox.len())
    }

    fn received_bytes(&self, conn: ConnId) -> u64 {
        let arrived = self.pipe(conn).map(|pipe| self.net.pipes[pipe.reverse().0].arrived_bytes);
        arrived.map_or(0, |(whole, part)| (whole + part) as u64)
    }

    fn close(&mut self, conn: ConnId) {
        let Some(pipe) = self.pipe(conn) else { return };
        self.net.flush(pipe);
        self.net.end(pipe, Closing::Hangup);
        self.net.pipes[pipe.0].conn = None;
        self.net.pipes[pipe.0].outbox = Vec::new();
    }
}

impl Drop for Sockets<'_> {
    fn drop(&mut self) {
        while let Some(pipe) = self.net.port(self.host).written_to.pop() {
            self.net.flush(pipe);
        }
    }
}
