//! How many connections a node has to serve. Each costs it a packet or two in every batch interval, so this is what
//! makes a longer interval worth its wait.

use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::{FastSet, Instant};

/// So few peers cost little beside the clients, however often they are sent to.
const FREE_PEERS: usize = 8;

#[derive(Default)]
pub(super) struct Demand {
    /// The cluster's.
    pub nodes: usize,
    /// When a client last sent anything.
    pub client_heard_at: Option<Instant>,
    /// The clients that were busy during the last whole count.
    clients: usize,
    counted: FastSet<ConnId>,
    count_ends_at: Instant,
}

impl Demand {
    pub fn on_client_frame(&mut self, now: Instant, conn: ConnId) {
        self.client_heard_at = Some(now);
        self.counted.insert(conn);
    }

    /// Ends the count if it is time to. Readers say little, so every one counts.
    pub fn count(&mut self, now: Instant, readers: impl Iterator<Item = ConnId>) {
        if now >= self.count_ends_at {
            self.counted.extend(readers);
            (self.clients, self.count_ends_at) = (self.counted.len(), now + ACK_TIMEOUT);
            self.counted.clear();
        }
    }

    /// Its own busy clients, and a figure for the links between nodes. Those grow with the square of the cluster, and
    /// carry less and less each. Every node has the same figure, so in a large cluster all keep the same interval.
    pub fn connections(&self) -> usize {
        self.clients + self.nodes * self.nodes.saturating_sub(FREE_PEERS)
    }
}
