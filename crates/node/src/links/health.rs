//! What this node thinks of each peer: in reach or not, quick or slow.

use std::time::Duration;

use tidelog_consensus::Peers;
use tidelog_protocol::{Address, Instant, NodeId};

use super::{Link, LinkEvent, Links, delay};

/// Longer than the wait between two probes.
const TURNING_AWAY_COUNTS_FOR: Duration = Duration::from_secs(2);
/// Long enough for every follower of a leader behind a flapping link to have lost it once.
const LOSS_COUNTS_FOR: Duration = Duration::from_secs(3);

impl Links {
    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.links.get(&node).is_none_or(|link| link.pulse.reachable)
    }

    pub fn was_lately_lost(&self, node: NodeId) -> bool {
        self.links.get(&node).and_then(|link| link.lost_at).is_some_and(|at| self.now - at < LOSS_COUNTS_FOR)
    }

    /// Whether `node` has owed an answer for a while. That is too little to give up on it, but another is
    /// the better bet.
    pub fn is_overdue(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.pulse.is_overdue(self.now))
    }

    /// `node` could find nobody to deal with a request. It may be cut off from those that this node needs.
    pub fn on_turned_away(&mut self, node: NodeId) {
        self.links.entry(node).and_modify(|link| link.turned_away_at = Some(self.now));
    }

    /// When it last did so, if that was lately.
    pub fn turned_away_at(&self, node: NodeId) -> Option<Instant> {
        self.links.get(&node)?.turned_away_at.filter(|at| self.now - *at < TURNING_AWAY_COUNTS_FOR)
    }

    pub fn is_connected(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(Link::is_connected)
    }

    /// Whether the map says that `node` is slow, or it says itself that its disk has stalled. One that the map
    /// says is silent counts too, until it answers here. The map may be old, so it is still tried as a last
    /// resort.
    pub fn is_slow(&self, node: NodeId) -> bool {
        self.is_presumed_dead(node) || self.quarantined.contains(&node) || self.has_stalled(node)
    }

    /// The peers that are connected and answering.
    pub fn connected(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(|(_, link)| link.is_connected()).map(|(node, _)| *node)
    }

    /// The peers that have been much slower than the others ever since the last call, and the others.
    pub fn take_statuses(&mut self) -> (Vec<NodeId>, Vec<NodeId>) {
        let is_suspect = |node| self.quarantined.contains(node) || self.accused.contains(node);
        let links = self.links.iter_mut();
        let findings = links.filter_map(|(node, link)| Some((*node, link.delay.take(is_suspect(node))?)));
        let (slow, quick) = delay::outliers(findings.collect());
        self.accused.clone_from(&slow);
        (slow, quick)
    }

    pub(super) fn set_reachable(&mut self, node: NodeId, reachable: bool) {
        let Some(link) = self.links.get_mut(&node).filter(|link| link.pulse.reachable != reachable) else {
            return;
        };
        let address = link.address.as_ref().map(Address::as_str);
        tracing::info!(peer = %node, address, reachable, "link changed");
        link.pulse.reachable = reachable;
        link.lost_at = link.lost_at.max((!reachable).then_some(self.now));
        self.is_calm = false;
        link.outbox.clear();
        self.events.push_back(LinkEvent::Health(node));
    }
}
