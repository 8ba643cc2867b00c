//! How a node reads its sockets. It pushes back as the real shell does.
//!
//! Nodes are heard first, and a few new connections last. Clients share the rest of the turn in rotation, so under overload their
//! frames and pings wait unread, and fill their windows. Those that wait are [told so](Reassurance).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_flow::Line;
use tidelog_node::{HANDSHAKES_PER_TURN, LONG_TURN, Node, Reassurance};
use tidelog_ports::Gate;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::ClientFrame;
use tidelog_protocol::{Instant, Now, Random, frame};

use super::hand_over;
use super::meter::Meter;
use crate::Checked;
use crate::dice::Dice;
use crate::net::{Arrival, Sockets};

/// Clients get this much of a turn, however long the nodes have taken.
const LEAST_FOR_CLIENTS: Duration = LONG_TURN.checked_div(4).unwrap();
/// One read of a client takes no more frames once it has this much.
const SLICE_BYTES: usize = 1 << 10;
/// A connection must be accepted, secured and in the end closed.
const CALLS_A_CONNECTION: u32 = 20;

/// What a node's time goes on. Unless it is starved, its turns take none.
#[derive(Clone, Copy, Default)]
pub(super) struct Costs {
    pub per_byte: Duration,
    pub per_call: Duration,
    pub per_led_record: Duration,
    /// A client whose frame is larger than a slice then misses some turns, as it would if the frame were read in slices.
    /// A compressed frame counts as it is once unpacked.
    pub counts_whole_frames: bool,
    /// Its host takes the processor away for the first of these, and then leaves it for the second.
    pub withheld: Option<(Duration, Duration)>,
}

impl Costs {
    /// When so much `work` is done, if it may begin `now`.
    pub fn end_of(self, mut now: Instant, mut work: Duration) -> Instant {
        let Some((away, back)) = self.withheld else { return now + work };
        loop {
            let into = Duration::from_micros(now.0 % (away + back).as_micros() as u64);
            let (begins_at, left) = (now + away.saturating_sub(into), away + back - into.max(away));
            if work < left {
                return begins_at + work;
            }
            (now, work) = (begins_at + left, work - left);
        }
    }

    pub fn of_writes(self, sockets: &mut Sockets<'_>) -> Duration {
        if self.per_call.is_zero() {
            Duration::ZERO
        } else {
            self.per_call * sockets.count_written_to() as u32
        }
    }

    fn of(self, arrival: &Arrival) -> Duration {
        match arrival {
            Arrival::Accepted(_) => self.per_call * CALLS_A_CONNECTION,
            Arrival::Frame(_, frame) => self.per_byte * frame.len() as u32,
            Arrival::Bytes(_) | Arrival::Closed(..) => Duration::ZERO,
        }
    }
}

/// What clients have sent, and the node has yet to read.
#[derive(Default)]
pub(super) struct Unread {
    sockets: BTreeMap<ConnId, (VecDeque<Arrival>, Reassurance)>,
    /// What each has been read beyond its slices.
    overdrawn_bytes: BTreeMap<ConnId, usize>,
    /// Those of them that are not empty.
    line: Line,
    /// Connections that await their handshake, oldest first, with what has come on them. There are none while it costs no time.
    handshakes: Vec<(ConnId, Vec<Arrival>)>,
    reassure_at: Instant,
}

impl Unread {
    pub fn is_empty(&self) -> bool {
        self.line.is_empty()
    }

    pub fn has_handshakes(&self) -> bool {
        !self.handshakes.is_empty()
    }

    pub fn conns(&self) -> impl Iterator<Item = ConnId> {
        self.sockets.iter().filter(|(_, socket)| !socket.0.is_empty()).map(|(conn, _)| *conn)
    }

    fn push(&mut self, arrival: Arrival) {
        let (arrivals, _) = self.sockets.entry(arrival.conn()).or_default();
        if arrivals.is_empty() {
            self.line.push(arrival.conn());
        }
        arrivals.push_back(arrival);
    }

    /// One read of the first client in line, which then goes to the back.
    fn next_slice(&mut self, node: &mut Node, costs: Costs) -> Option<Vec<Arrival>> {
        let conn = self.line.pop().or_else(|| {
            self.line.begin_turn(|conn| node.stream_of_client(conn));
            self.line.pop()
        })?;
        let (mut slice, mut bytes) = (Vec::new(), self.overdrawn_bytes.remove(&conn).unwrap_or(0));
        let (arrivals, reassurance) = self.sockets.get_mut(&conn)?;
        while let Some(arrival) = arrivals.pop_front_if(|_| bytes < SLICE_BYTES) {
            if let Arrival::Frame(_, frame) = &arrival {
                let body = frame.get(frame::HEADER_BYTES..).filter(|_| costs.counts_whole_frames);
                bytes += frame.len() + body.map_or(0, ClientFrame::growth_bytes);
            }
            slice.push(arrival);
        }
        if arrivals.is_empty() {
            reassurance.on_served()
        } else {
            self.line.push(conn)
        }
        if costs.counts_whole_frames && bytes > SLICE_BYTES {
            self.overdrawn_bytes.insert(conn, bytes - SLICE_BYTES);
        }
        Some(slice)
    }

    fn reassure(&mut self, now: Instant, net: &mut dyn Network) {
        if now < self.reassure_at {
            return;
        }
        self.reassure_at = now + Reassurance::EVERY;
        for conn in self.line.iter() {
            let Some((_, reassurance)) = self.sockets.get_mut(&conn) else { continue };
            reassurance.on_waiting(now, self.line.len()).iter().for_each(|word| net.send(conn, word));
        }
    }
}

/// The first half of one turn.
pub(super) struct Receiving<'a, 'net> {
    pub now: Now,
    pub gate: &'a mut Gate,
    pub sockets: &'a mut Sockets<'net>,
    pub costs: Costs,
    pub meter: Meter,
    pub random: &'a mut Random,
}

impl Receiving<'_, '_> {
    /// Hands the node this turn's share of what has arrived, and says how long that took.
    pub fn receive(mut self, unread: &mut Unread, reads_clients: bool) -> Checked<Duration> {
        let (mut took, mut is_whole) = (Duration::ZERO, true);
        if self.is_cut_short() {
            return Ok(took);
        }
        // A real turn reads some of every peer's connection, however long the others' queues are.
        if !self.costs.per_byte.is_zero() {
            self.sockets.prefer(|conn| self.gate.node.is_control(conn));
        }
        while took < LONG_TURN
            && let Some(arrival) = self.sockets.next_unread()
        {
            if self.gate.node.is_client(arrival.conn()) {
                unread.push(arrival);
                continue;
            }
            if matches!(arrival, Arrival::Accepted(_)) && !self.costs.per_call.is_zero() {
                unread.handshakes.push((arrival.conn(), Vec::new()));
            }
            if let Some((_, held)) = unread.handshakes.iter_mut().rfind(|(conn, _)| *conn == arrival.conn()) {
                held.push(arrival);
                continue;
            }
            took += self.read(arrival)?;
            if self.is_cut_short() {
                is_whole = false;
                break;
            }
        }
        let limit = LONG_TURN.max(took + LEAST_FOR_CLIENTS);
        if reads_clients {
            unread.line.begin_turn(|conn| self.gate.node.stream_of_client(conn));
        }
        while reads_clients
            && took < limit
            && let Some(slice) = unread.next_slice(&mut self.gate.node, self.costs)
        {
            took += self.costs.per_call;
            for arrival in slice {
                // The node may have closed the connection since this arrived.
                match self.gate.node.is_client(arrival.conn()) {
                    true => took += self.read(arrival)?,
                    false => self.sockets.on_read(&arrival),
                }
            }
            if self.is_cut_short() {
                break;
            }
        }
        for _ in 0..HANDSHAKES_PER_TURN {
            let Some((_, held)) = unread.handshakes.pop() else { break };
            for arrival in held {
                match self.sockets.is_open(arrival.conn())
                    || matches!(arrival, Arrival::Closed(..) | Arrival::Accepted(_))
                {
                    true => took += self.read(arrival)?,
                    false => self.sockets.on_read(&arrival),
                }
            }
        }
        if reads_clients && is_whole && unread.is_empty() {
            self.gate.node.on_clients_read(self.now.instant);
        }
        unread.reassure(self.now.instant, self.sockets);
        Ok(took)
    }

    /// A real loop may find its timers due before it has read all its sockets.
    fn is_cut_short(&mut self) -> bool {
        self.random.chance(0.02)
    }

    fn read(&mut self, arrival: Arrival) -> Checked<Duration> {
        let took = self.costs.of(&arrival);
        self.sockets.on_read(&arrival);
        // A node that is about to start again ignores every frame. That may have been the hello which would lift the limit.
        if self.gate.node.suspended().is_some() && matches!(arrival, Arrival::Frame(..)) {
            return Ok(took);
        }
        if let Arrival::Accepted(conn) = arrival {
            self.gate.node.on_accepted(self.now, conn);
        }
        let (conn, is_frame) = (arrival.conn(), matches!(arrival, Arrival::Frame(..)));
        self.meter.run(|| hand_over(arrival, self.now, self.gate, self.sockets))?;
        // That was its greeting.
        if is_frame && let Some(id) = self.sockets.take_bearer(conn) {
            if self.sockets.is_own_kafka_gateway(conn) {
                self.gate.on_gateway(conn);
            }
            self.gate.restrict(self.now, conn, id, self.sockets);
        }
        Ok(took)
    }
}
