//! Reading what has arrived, fairly.
//!
//! Every node is heard in every turn. Clients share a budget in a [fair line](tidelog_flow::Line), so a firehose delays a trickle by one
//! slice, and under overload the queue forms in the clients' own sockets while replication and heartbeats go on.
//! [Large frames](super::large_frames) are finished one after another. Clients that wait are [told so](Reassurance).

use std::io::ErrorKind;

use tidelog_node::{HANDSHAKES_PER_TURN, ReadBudget, Reassurance};
use tidelog_protocol::Now;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::NodeFrame;

use super::connection::Party;
use super::delivery::Delivery;
use super::table::Table;
use super::transport::Transport;
use super::{Service, Sockets, drill};

/// The most that is read into the common buffer at once, so that it stays in the processor's cache.
pub(super) const READ_BYTES: usize = MAX_CLIENT_SLICE_BYTES;
const NODE_SLICE_BYTES: usize = 2 << 20;
const CLIENT_BYTES_PER_TURN: usize = 1 << 20;
/// What a read counts for in that budget however little it brings.
const READ_COST_BYTES: usize = 1 << 10;
const GREETINGS_PER_TURN: usize = 128;
const MIN_CLIENT_SLICE_BYTES: usize = 16 << 10;
const MAX_CLIENT_SLICE_BYTES: usize = 256 << 10;
/// While so many large frames wait, a client's slice is only a glance, since it may well begin another.
const MANY_LARGE_FRAMES: usize = 16;
const GLANCE_BYTES: usize = 4 << 10;

impl Sockets {
    /// Hands the service this turn's share of what has arrived.
    pub fn receive(&mut self, now: Now, budget: ReadBudget, service: &mut impl Service) {
        self.table.backlogs.now = now.instant;
        self.table.connect_resolved();
        self.take_back_write_jobs();
        if drill::is_deaf() {
            return;
        }
        self.door.admit(now.instant, &mut self.table, |conn| service.on_accepted(now, conn));
        self.accept_pipes(now, service);
        self.hear_nodes(now, budget, service);
        self.hear_clients(now, budget, service);
        self.hear_greetings(now, service);
        self.shake_hands(now, service);
        self.door.show_out(now.instant, &mut self.table);
        while let Some(conn) = self.table.failed.pop_first() {
            service.on_closed(now, conn, &mut self.table);
        }
    }

    fn hear_nodes(&mut self, now: Now, budget: ReadBudget, service: &mut impl Service) {
        for _ in 0..self.table.readable_nodes.len() {
            let Some(conn) = self.table.readable_nodes.pop_front() else { return };
            let mut left_bytes = budget.of(NODE_SLICE_BYTES);
            loop {
                let bytes = self.hear(now, conn, left_bytes.min(READ_BYTES), service);
                left_bytes = left_bytes.saturating_sub(bytes.max(READ_COST_BYTES));
                // It has gone to the back of the queue if it has more.
                if left_bytes == 0 || self.table.readable_nodes.pop_back_if(|last| *last == conn).is_none() {
                    break;
                }
            }
        }
    }

    fn hear_clients(&mut self, now: Now, budget: ReadBudget, service: &mut impl Service) {
        let (waiting, large_frames) = (self.table.readable_clients.len(), self.table.large_frames.len());
        let slice_bytes = match large_frames {
            MANY_LARGE_FRAMES.. => GLANCE_BYTES,
            _ => {
                (CLIENT_BYTES_PER_TURN / waiting.max(1)).clamp(MIN_CLIENT_SLICE_BYTES, MAX_CLIENT_SLICE_BYTES)
            }
        };
        let (turn_bytes, mut spent_bytes) = (budget.of(CLIENT_BYTES_PER_TURN), 0);
        self.table.readable_clients.begin_turn(|conn| service.stream_of_client(conn));
        while let Some(conn) = self.table.readable_clients.pop() {
            spent_bytes += self.hear(now, conn, budget.of(slice_bytes), service).max(READ_COST_BYTES);
            if spent_bytes >= if large_frames > 0 { turn_bytes / 2 } else { turn_bytes } {
                break;
            }
        }
        for _ in 0..large_frames {
            let Some(conn) = self.table.large_frames.pop() else { break };
            let missing_bytes = self.table.open.get(&conn).map_or(0, |it| it.inbox.missing_bytes());
            let slice_bytes = (missing_bytes + slice_bytes).min(budget.of(MAX_CLIENT_SLICE_BYTES));
            spent_bytes += self.hear(now, conn, slice_bytes, service).max(READ_COST_BYTES);
            if spent_bytes >= turn_bytes {
                break;
            }
        }
        if now.instant >= self.reassure_at {
            self.reassure_at = now.instant + Reassurance::EVERY;
            self.table.reassure_all(now.instant);
        }
    }

    fn hear_greetings(&mut self, now: Now, service: &mut impl Service) {
        for _ in 0..self.table.greetings.len().min(GREETINGS_PER_TURN) {
            let Some(conn) = self.table.greetings.pop_front() else { return };
            self.hear(now, conn, GLANCE_BYTES, service);
        }
    }

    fn shake_hands(&mut self, now: Now, service: &mut impl Service) {
        let Table { handshakes, open, .. } = &mut self.table;
        // Those at the back may never get a turn, and so have to be cleared away once they are closed.
        while handshakes.pop_back_if(|conn| !open.contains_key(conn)).is_some() {}
        for _ in 0..HANDSHAKES_PER_TURN {
            let Some(conn) = self.table.handshakes.pop_front() else { return };
            self.hear(now, conn, MIN_CLIENT_SLICE_BYTES, service);
        }
    }

    /// Reads once and hands on the frames. Says how many bytes there were, counting a client's frames as they are once unpacked.
    fn hear(&mut self, now: Now, conn: ConnId, slice_bytes: usize, service: &mut impl Service) -> usize {
        let Some(connection) = self.table.open.get_mut(&conn) else { return 0 };
        let (handshaking, held_bytes) = (connection.is_handshaking(), connection.inbox.held_bytes());

        let bytes = match connection.read(now.instant, &mut self.buffers, slice_bytes) {
            Ok(bytes) => bytes,
            Err(error) => {
                if error.kind() == ErrorKind::UnexpectedEof {
                    service.on_hangup(conn);
                }
                self.table.fail(conn, &error);
                return 0;
            }
        };
        let (mut inbox, party) = (std::mem::take(&mut connection.inbox), connection.party);
        let count = bytes.len() + inbox.held_bytes() - held_bytes;
        self.table.traffic.received_bytes += count as u64;

        let (table, limits) = (&mut self.table, &self.door.limits);
        let mut delivery =
            Delivery { now, conn, service, table, limits, party, has_delivered: false, growth_bytes: 0 };
        let fed =
            if bytes.is_empty() { inbox.hand_on(&mut delivery) } else { inbox.feed(bytes, &mut delivery) };
        let Delivery { party, has_delivered, growth_bytes, .. } = delivery;
        if party == Party::Node && inbox.held_bytes() > 0 {
            service.on_bytes(now, conn);
        }
        if party != Party::Node {
            self.door.on_inbox_changed(held_bytes, inbox.held_bytes());
        }
        if let Err(bad) = fed {
            self.table.turn_away(conn, &NodeFrame::Goodbye(bad.to_string()));
        } else if let Some(connection) = self.table.open.get_mut(&conn) {
            connection.received_bytes += count as u64;
            if !connection.has_deputy
                && let Some((audience, transport)) =
                    service.audience_on(conn).zip(connection.transport.as_ref())
            {
                connection.has_deputy = true;
                self.table.deputy.enrol(conn, transport, audience);
            }
            connection.crosses_zones = service.crosses_zones(conn);
            if connection.crosses_zones && party == Party::Client {
                self.table.traffic.cross_zone_client_bytes += bytes.len() as u64;
            }
            let is_new_client = party == Party::Client && connection.party != party;
            if party == Party::Node && connection.party != party {
                connection.transport.iter().for_each(Transport::on_greeted_by_node);
            }
            (connection.inbox, connection.party, connection.in_read_queue) = (inbox, party, false);
            let frame_bytes = connection.inbox.held_bytes() + connection.inbox.missing_bytes();
            let began_at = connection.large_frame_since.filter(|_| !has_delivered).unwrap_or(now.instant);
            connection.large_frame_since = (frame_bytes > MIN_CLIENT_SLICE_BYTES).then_some(began_at);
            let is_in_a_frame = connection.inbox.held_bytes() > 0;
            if connection.readable {
                self.table.queue_read(conn);
            } else if has_delivered || !is_in_a_frame {
                connection.reassurance.on_served();
            } else if party == Party::Client {
                // Its frame trickles in, and any ping is behind that.
                self.table.reassure(now.instant, conn);
            }
            if is_new_client {
                self.table.move_to_crowd(conn);
            }
        }
        if handshaking {
            self.table.queue_write(conn);
        }
        count + growth_bytes
    }
}
