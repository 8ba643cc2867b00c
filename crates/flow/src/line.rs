//! The clients that wait for a node's loop to read them.
//!
//! While the loop keeps up, they are read as they came. Once a turn leaves some unread, they share the reads by the stream that
//! each writes to, and then by connection. So ten thousand gateways of one stream hold another's producer up by a single read.

use std::collections::VecDeque;

use tidelog_protocol::StreamId;
use tidelog_protocol::net::ConnId;

use crate::ByStream;

/// Reads count alike, whatever they bring. To favour small ones would spend the loop on system calls.
const READ_BYTES: usize = 1 << 20;

/// Connections that have bytes to read. Each must be in it at most once.
#[derive(Debug, Default)]
pub struct Line {
    arrived: VecDeque<ConnId>,
    /// Those that write to no stream, such as readers and operators, count as one more.
    kept_waiting: ByStream<Option<StreamId>, ConnId, ConnId>,
    /// How many of those that waited when this turn began have yet to be read.
    owed: usize,
}

impl Line {
    /// How many wait.
    pub fn len(&self) -> usize {
        self.arrived.len() + self.kept_waiting.len()
    }

    /// Whether none does.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Adds a connection, to be read from the next turn on.
    pub fn push(&mut self, conn: ConnId) {
        self.arrived.push_back(conn);
    }

    /// Call it before a turn's reads.
    pub fn begin_turn(&mut self, mut stream_of: impl FnMut(ConnId) -> Option<StreamId>) {
        if self.owed > 0 {
            for conn in self.arrived.drain(..) {
                self.kept_waiting.push((stream_of(conn), conn), READ_BYTES, conn);
            }
        }
        self.owed = self.len();
    }

    /// The next to read in this turn.
    pub fn pop(&mut self) -> Option<ConnId> {
        self.owed = self.owed.checked_sub(1)?;
        self.kept_waiting.pop().or_else(|| self.arrived.pop_front())
    }

    /// All that wait, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = ConnId> {
        self.kept_waiting.iter().chain(&self.arrived).copied()
    }
}

#[test]
fn a_crowd_holds_another_streams_client_up_by_one_read_and_keeps_its_own_order() {
    let (mut line, stream_of) = (Line::default(), |conn: ConnId| Some(StreamId(conn.0 / 1000)));
    (0..1000).for_each(|conn| line.push(ConnId(conn)));
    line.begin_turn(stream_of);
    assert_eq!(line.pop(), Some(ConnId(0)));
    [0, 1000].into_iter().for_each(|conn| line.push(ConnId(conn)));
    line.begin_turn(stream_of);
    let order = Vec::from_iter(std::iter::from_fn(|| line.pop()).map(|conn| conn.0));
    assert_eq!((&order[..4], order.last()), (&[1, 1000, 2, 3][..], Some(&0)));
}
