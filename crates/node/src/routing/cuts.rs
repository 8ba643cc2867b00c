//! Ways round a cut.
//!
//! If only the link between two nodes is cut, a message takes a *detour* through a third. But a cut that does not
//! follow the zones leaves some groups with their majority on one side, and some on the other. No node can relay to
//! both, but a client may well reach both. So a node that reaches no majority of a group *refers* the client to a
//! member that it cannot reach. That is only advice, and the request goes on as it would have.

use rand::seq::{IndexedRandom, IteratorRandom};
use tidelog_protocol::{LogId, NodeId};

use super::Router;
use crate::health::{Detector, Status};

/// With half of the cluster cut off, one of so many relays is nearly always on this side.
const CHECKED_AT_ONCE: usize = 5;

impl Router {
    /// A node to take a message to one that is down.
    pub fn detour(&mut self, health: &Detector) -> Option<NodeId> {
        health.connected().choose(&mut self.random)
    }

    /// Where to send a client whose business is with `group`, if most of that seems out of reach.
    pub fn referral(&mut self, group: &[NodeId], health: &Detector) -> Option<NodeId> {
        let lost: Vec<_> = group.iter().copied().filter(|member| seems_lost(*member, health)).collect();
        lost.choose(&mut self.random).copied().filter(|_| lost.len() > group.len() / 2)
    }

    /// The members of `group` to check at once. Trying them in turn would take longer than a client stays.
    pub fn doubted_members<'a>(&self, group: &'a [NodeId], health: &Detector) -> &'a [NodeId] {
        let is_in_doubt =
            !health.reaches_most_voters() || group.iter().any(|member| seems_lost(*member, health));
        if is_in_doubt { group } else { &[] }
    }

    /// If a relay has been lost and the next has never answered, many may be behind one cut, and each would cost a
    /// retry to rule out. So several are to be checked at once, and the replicas too.
    pub fn doubted_relays(&self, log: LogId, replicas: &[NodeId], health: &Detector) -> Vec<NodeId> {
        let relays = self.relays_for(log, replicas, health).map_or(&[][..], |(_, relays)| relays);
        let (lost, rest) =
            relays.split_at(relays.iter().take_while(|node| seems_lost(**node, health)).count());
        if lost.is_empty() || rest.first().is_some_and(|next| health.is_connected(*next)) {
            return Vec::new();
        }
        rest.iter().take(CHECKED_AT_ONCE).chain(replicas).copied().collect()
    }
}

fn seems_lost(node: NodeId, health: &Detector) -> bool {
    health.status(node) >= Status::Suspect
}
