//! Clients that are in the middle of a large frame.
//!
//! Were thousands of them read in rotation, all their frames would be unfinished together, and be shed for want of memory
//! before any was whole. So these are read oldest frame first, and the rest of the others' stays in their sockets.
//! Nothing is reserved for a frame, so one that only trickles holds up no other.

use std::collections::BTreeSet;

use tidelog_protocol::Instant;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::HEARTBEAT;

/// Those that have something to read, by when their frames began.
#[derive(Default)]
pub(super) struct LargeFrames {
    readable: BTreeSet<(Instant, ConnId)>,
    reassure_at: Instant,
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

    /// Now and then, all that have waited for a while. They would take a silent node for a dead one.
    pub fn take_due_a_word(&mut self, now: Instant) -> Vec<ConnId> {
        if now < self.reassure_at {
            return Vec::new();
        }
        self.reassure_at = now + HEARTBEAT * 2;
        let waiting = self.readable.iter().take_while(|(began_at, _)| now - *began_at >= HEARTBEAT);
        waiting.map(|(_, conn)| *conn).collect()
    }
}
