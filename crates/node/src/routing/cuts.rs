//! Ways round a cut.
//!
//! If only the link between two nodes is cut, a message takes a *detour* through a third. But a cut that does not
//! follow the zones leaves some groups with their majority on one side, and some on the other. No node can relay to
//! both, but a client may well reach both. So a node that reaches no majority of a group *refers* the client to a
//! member that it cannot reach. That is only advice, and the request goes on as it would have.

use std::ops::RangeInclusive;

use rand::seq::{IndexedRandom, IteratorRandom};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{Instant, LogId, NodeId};

use super::Router;
use crate::health::{Detector, Status};

/// With half of the cluster cut off, one of so many relays is nearly always on this side.
const CHECKED_AT_ONCE: usize = 5;
/// In a small cluster, every node may be checked at once.
const FEWEST_STRANGERS: usize = 16;
const WITNESSES: usize = 12;
/// A cut that follows no zone can leave nearly all of so few on the smaller side, by chance.
const MORE_WITNESSES: usize = 4 * WITNESSES;
/// With so many of those lost, a node may still be on the smaller side.
const CLOSE_CALL: RangeInclusive<usize> = 20..=MORE_WITNESSES / 2;

impl Router {
    /// A node to take a message to one that is down. One drawn at random is often on this side of the cut.
    pub fn detour(&mut self, to: NodeId, health: &Detector) -> Option<NodeId> {
        let peers = || health.connected().filter(|peer| health.is_within_reach(*peer));
        let way_back = self.ways_back.get(&to).map(|(peer, _)| *peer);
        let way_back = way_back.filter(|peer| health.is_connected(*peer) && health.is_within_reach(*peer));
        // What parts this node from a whole zone is likely to part its neighbours from it too.
        let elsewhere = peers().filter(|peer| health.is_in_a_lost_zone(to) && !health.zones().is_near(*peer));
        way_back.or_else(|| elsewhere.choose(&mut self.random)).or_else(|| peers().choose(&mut self.random))
    }

    /// `peer` has brought a request from a client of `entry`.
    pub fn on_request(&mut self, now: Instant, entry: NodeId, peer: NodeId) {
        match peer == entry {
            true => self.ways_back.remove(&entry),
            false => self.ways_back.insert(entry, (peer, now)),
        };
    }

    /// A few other nodes, drawn evenly from the zones. A node's own peers are mostly in its cell, and so on its side.
    /// If some of those are lost but not most, there are more.
    pub fn witnesses(&self, health: &Detector) -> impl Iterator<Item = NodeId> {
        let lost = |count| self.drawn_evenly(count).filter(|node| !health.is_within_reach(*node)).count();
        self.drawn_evenly(if !(1..=WITNESSES / 2).contains(&lost(WITNESSES)) {
            WITNESSES
        } else if !CLOSE_CALL.contains(&lost(MORE_WITNESSES)) {
            MORE_WITNESSES
        } else {
            MORE_WITNESSES * 4
        })
    }

    fn drawn_evenly(&self, count: usize) -> impl Iterator<Item = NodeId> + use<> {
        let others: Vec<_> = self.by_zone.iter().copied().filter(|node| *node != self.me).collect();
        let (count, shift) = (count.min(others.len()), self.me.0 as usize % others.len().max(1));
        (0..count).map(move |n| others[(shift + n * others.len() / count) % others.len()])
    }

    /// Whether a suspect node may be checked now. When a zone is lost every partition has some, and checking them all would
    /// have each entry node dial the whole cluster. So only as many strangers are dialled in a second as a cell has nodes.
    /// An overloaded node dials none, since its doubts are likelier due to that, and dials would add to it.
    pub fn may_check(&mut self, now: Instant, node: NodeId, health: &Detector) -> bool {
        if health.knows(node) || seems_lost(node, health) || health.is_overloaded() {
            return health.knows(node);
        }
        let (since, count) = &mut self.strangers_checked;
        if now - *since >= REQUEST_TIMEOUT {
            (*since, *count) = (now, 0);
        }
        *count += 1;
        *count <= FEWEST_STRANGERS.max(self.nodes.len().isqrt())
    }

    /// Where to send a client whose business is with `group`, if most of that seems out of reach.
    pub fn referral(&mut self, group: &[NodeId], health: &Detector) -> Option<NodeId> {
        let lost: Vec<_> = group.iter().copied().filter(|member| seems_lost(*member, health)).collect();
        lost.choose(&mut self.random).copied().filter(|_| lost.len() > group.len() / 2)
    }

    /// Whether most of `replicas` are down, and the rest have lately found no leader. Some third node may reach them all.
    pub(super) fn is_on_the_wrong_side(&self, replicas: &[NodeId], health: &Detector) -> bool {
        let mut within_reach =
            replicas.iter().filter(|node| health.is_reachable(**node) && !health.is_said_to_be_down(**node));
        !self.refusals.is_empty()
            && within_reach.clone().count() <= replicas.len() / 2
            && within_reach.all(|node| self.refusals.contains_key(node))
    }

    /// The members of `group` to check at once. Trying them in turn would take longer than a client stays.
    pub fn suspect_members<'a>(&self, group: &'a [NodeId], health: &Detector) -> &'a [NodeId] {
        let may_be_cut_off =
            !health.reaches_most_voters() || group.iter().any(|member| seems_lost(*member, health));
        if may_be_cut_off { group } else { &[] }
    }

    /// Whether this node has lost its first two relays to `node`, and is in touch with nobody in that cell.
    pub(super) fn is_behind_a_cut(&self, node: NodeId, health: &Detector) -> bool {
        let relays = self.topology.relays_to(node);
        let answers = |relay: &NodeId| health.is_connected(*relay) && !seems_lost(*relay, health);
        relays.iter().take_while(|relay| seems_lost(**relay, health)).count() >= 2
            && !relays.iter().any(answers)
    }

    /// If a relay has been lost and the next has never answered, many may be behind one cut, and each would cost a
    /// retry to rule out. So several are to be checked at once, and the replicas too.
    pub fn suspect_relays(&self, log: LogId, replicas: &[NodeId], health: &Detector) -> Vec<NodeId> {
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
