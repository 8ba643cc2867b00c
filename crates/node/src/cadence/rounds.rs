//! In a large cluster, a node deals with writes in rounds.
//!
//! Any node relays to any leader, so among a hundred nodes each link carries a trickle. Handled as it came,
//! each drop would have a packet to its leader, a log entry, a push to every reader, and a packet back to its
//! producer. A packet costs several records' worth of CPU. So in a large cluster a node lets three things wait
//! for its next round: what it relays, what it is to propose, and its own clients' acks.
//!
//! Rounds need no agreement between clocks. After a quiet spell the next one is at once.

use std::time::Duration;

use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::NodeFrame;
use tidelog_protocol::{Instant, marks};
use tidelog_replica::PartitionRequest;

use crate::Node;

/// Each node adds this much to the time between rounds, which holds a node to 5,000 relayed packets a second.
const GAP_PER_NODE: Duration = Duration::from_micros(200);
const SHORTEST_GAP: Duration = Duration::from_millis(10);
/// A write may wait for six rounds, and its producer asks after it in a quarter of a second.
const LONGEST_GAP: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Rounds {
    /// For replicas on this node.
    pub requests: Vec<PartitionRequest>,
    /// For clients of this node.
    pub acks: Vec<(ConnId, NodeFrame)>,
    next_at: Instant,
}

impl Node {
    /// Lets go of all that waits.
    pub(super) fn begin_round(&mut self) {
        marks::reached("work waited for a round");
        let gap = (GAP_PER_NODE * self.map.map().nodes().len() as u32).clamp(SHORTEST_GAP, LONGEST_GAP);
        self.cadence.rounds.next_at = self.base.now.instant + gap;
        for request in std::mem::take(&mut self.cadence.rounds.requests) {
            let is_still_served =
                self.partitions.replica(request.partition()).is_some_and(|it| !it.is_final());
            if is_still_served { self.submit(request) } else { self.route(request) }
        }
        self.cadence.rounds.acks.drain(..).for_each(|(conn, ack)| self.clients.queue(conn, ack));
        self.base.links.release_relayed();
    }

    pub(super) fn round_due(&self) -> Instant {
        let Rounds { requests, acks, next_at } = &self.cadence.rounds;
        let is_idle = requests.is_empty() && acks.is_empty() && !self.base.links.holds_relayed();
        if is_idle { Instant::NEVER } else { *next_at }
    }
}
