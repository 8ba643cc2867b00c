//! Clients that are in the middle of a large frame.
//!
//! Were thousands of them read in rotation, all their frames would be unfinished together, and be shed for want of memory
//! before any was whole. So these are read oldest frame first, and the rest of the others' stays in their sockets.
//! Nothing is reserved for a frame, so one that only trickles holds up no other.

use std::collections::BTreeSet;

use tidelog_protocol::Instant;
use tidelog_protocol::net::ConnId;

/// Those that have something to read, by when their frames began.
#[derive(Default)]
pub(super) struct LargeFrames {
    readable: BTreeSet<(Instant, ConnId)>,
}

impl LargeFrames {
    pub fn len(&self) -> usize {
        self.readable.len()
    }

    pub fn push(&mut self, began_at: Instant, conn: ConnId) {
        self.readable.insert((began_at, conn));
    }

    pub fn pop(&mut self) -> Option<ConnId> {
        self.readable.pop_first().map(|(_, conn)| conn)
    }

    pub fn iter(&self) -> impl Iterator<Item = ConnId> {
        self.readable.iter().map(|(_, conn)| *conn)
    }
}
