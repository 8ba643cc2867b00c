//! Connections straight to leaders, for [`Routing::Direct`].
//!
//! They are only ever a short cut. A node that has stopped leading relays like any other, and at the first
//! sign of trouble the pool goes back through its entry node.

use std::time::Duration;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{CallId, Request, Response};
use tidelog_protocol::{FastMap, Instant, NodeId, PartitionId};

use super::Routing;
use crate::machine::{Answer, EntryNode, Link};

/// How long a node that has let us down is reached only through the entry node.
const QUARANTINED_FOR: Duration = Duration::from_secs(5);
/// Sealed partitions pile up among the known leaders, so at this many all are forgotten.
const MAX_LEADERS: usize = 16 << 10;

#[derive(Debug)]
pub(super) struct Direct {
    routing: Routing,
    leaders: FastMap<PartitionId, NodeId>,
    nodes: FastMap<NodeId, Path>,
}

#[derive(Debug)]
enum Path {
    Locating(CallId),
    Dialled(Link),
    QuarantinedUntil(Instant),
}

impl Direct {
    pub fn new(routing: Routing) -> Self {
        Self { routing, leaders: FastMap::default(), nodes: FastMap::default() }
    }

    /// The connection to the partition's leader, if there is one.
    pub fn conn(&self, partition: PartitionId) -> Option<ConnId> {
        match self.nodes.get(self.leaders.get(&partition)?)? {
            Path::Dialled(link) => Some(link.conn()),
            _ => None,
        }
    }

    pub fn hear_of(
        &mut self,
        now: Instant,
        partition: PartitionId,
        leader: NodeId,
        entry_node: &mut EntryNode,
    ) {
        if self.routing == Routing::Relay {
            return;
        }
        if self.leaders.len() >= MAX_LEADERS {
            self.leaders.clear();
        }
        self.leaders.insert(partition, leader);
        if self.nodes.get(&leader).is_none_or(|path| matches!(path, Path::QuarantinedUntil(at) if *at <= now))
        {
            self.nodes.insert(leader, Path::Locating(entry_node.call(Request::Locate(leader))));
        }
    }

    pub fn on_answer(&mut self, now: Instant, call: CallId, answer: Answer, net: &mut dyn Network) {
        if let Some(path) =
            self.nodes.values_mut().find(|path| matches!(path, Path::Locating(id) if *id == call))
        {
            *path = match answer {
                Ok(Response::Locate(member)) => Path::Dialled(Link::dial(&member.address, net)),
                _ => Path::QuarantinedUntil(now + QUARANTINED_FOR),
            };
        }
    }

    /// Goes back to the entry node for this partition. A former leader that is cut off would go on answering.
    pub fn forget_leader(&mut self, partition: PartitionId) {
        self.leaders.remove(&partition);
    }

    /// Closes `conn` if it is one of these, and says whether it was.
    pub fn quarantine(&mut self, now: Instant, conn: ConnId, net: &mut dyn Network) -> bool {
        let path =
            self.nodes.values_mut().find(|path| matches!(path, Path::Dialled(link) if link.conn() == conn));
        let Some(path) = path else { return false };
        *path = Path::QuarantinedUntil(now + QUARANTINED_FOR);
        net.close(conn);
        true
    }
}
