//! How changes of the map get round.
//!
//! They flow down a tree, from the metadata leader to a few nodes and from each of those to a few more.
//! Every envelope also says how far its sender's map has got, and a node that stays behind asks that sender.
//! So news spreads with a broken tree, and with no metadata group at all.
//!
//! Each delivery costs every node a wake-up and a sync. So in a large cluster a change that follows
//! another closely waits a little, and travels with the next ones.

use std::time::Duration;

use tidelog_protocol::timing::{ACK_TIMEOUT, BACKOFF, POLL};
use tidelog_protocol::{Instant, LogId, NodeId};

use super::MapCopy;
use crate::message::PeerMessage;
use crate::peers::Peers;

const FAN_OUT: usize = 16;
/// Beyond the tree's first level, each node adds this much to the time between deliveries.
const INTERVAL_PER_NODE: Duration = Duration::from_micros(250);

#[derive(Default)]
pub(super) struct Spreading {
    /// The last index that was passed down the tree.
    pub relayed: u64,
    relay_at: Instant,
    behind: Option<Behind>,
}

/// What is known of maps that are newer than this one.
struct Behind {
    /// The peer that was last seen to be ahead, and how far.
    peer: NodeId,
    peer_index: u64,
    /// The index that should have come by `ask_at`.
    awaited: u64,
    ask_at: Instant,
    has_asked: bool,
}

impl MapCopy {
    /// A peer's envelope says that its map has got to `index`.
    pub fn on_peer_index(&mut self, now: Instant, peer: NodeId, index: u64) {
        self.note_catching_up(now);
        if index <= self.map.index() {
            return;
        }
        match &mut self.spreading.behind {
            Some(behind) => (behind.peer, behind.peer_index) = (peer, index),
            None => self.fall_behind(now, peer, index),
        }
    }

    /// The peers that were ahead may have been of another history.
    pub fn stop_asking(&mut self) {
        self.spreading.behind = None;
    }

    /// A client is waiting for something that this copy lacks.
    pub fn hurry(&mut self, now: Instant) {
        if let Some(behind) = self.spreading.behind.as_mut().filter(|behind| !behind.has_asked) {
            behind.ask_at = behind.ask_at.min(now + POLL);
        }
    }

    /// Passes new changes down the tree, asks for missing ones, and says when it next has work.
    pub fn turn(&mut self, now: Instant, me: NodeId, is_root: bool, peers: &mut Peers) -> Instant {
        self.relay(now, me, is_root, peers).min(self.ask(now, peers))
    }

    fn relay(&mut self, now: Instant, me: NodeId, is_root: bool, peers: &mut Peers) -> Instant {
        let Spreading { relayed, relay_at, .. } = self.spreading;
        if relayed >= self.map.index() {
            return Instant::NEVER;
        } else if now < relay_at {
            return relay_at;
        }
        let nodes: Vec<_> = self.map.nodes().filter(|it| !it.superseded).map(|it| it.member.id).collect();
        let health = peers.health();
        let fed = branches(&nodes, me, is_root, |node| health.is_reachable(node) && !health.is_slow(node));
        if !fed.is_empty() {
            let update = self.update_after(relayed.max(self.recent_after));
            fed.into_iter().for_each(|node| peers.post(node, PeerMessage::Map(update.clone())));
        }
        (self.spreading.relayed, self.spreading.relay_at) = (self.map.index(), now + self.interval());
        Instant::NEVER
    }

    fn ask(&mut self, now: Instant, peers: &mut Peers) -> Instant {
        self.note_catching_up(now);
        let Some(behind) = &mut self.spreading.behind else { return Instant::NEVER };
        if now >= behind.ask_at {
            // A peer that is still sending ignores the question, which then only shows whether that peer is lost.
            let (health, senders) = (peers.health(), peers.transfers().senders(now, LogId::Map));
            let answering = health.connected().filter(|_| !health.is_reachable(behind.peer));
            let source =
                senders.chain([behind.peer]).chain(answering).find(|peer| health.is_reachable(*peer));
            peers.post(source.unwrap_or(behind.peer), PeerMessage::WantMap(self.map.index()));
            (behind.ask_at, behind.has_asked) = (now + BACKOFF, true);
        }
        behind.ask_at
    }

    /// While changes keep coming a node is always a little behind, and that is no reason to ask.
    fn note_catching_up(&mut self, now: Instant) {
        if let Some(behind) = self.spreading.behind.take_if(|behind| behind.awaited <= self.map.index())
            && behind.peer_index > self.map.index()
        {
            self.fall_behind(now, behind.peer, behind.peer_index);
        }
    }

    fn fall_behind(&mut self, now: Instant, peer: NodeId, index: u64) {
        let ask_at = now + POLL + self.interval() * 3;
        self.spreading.behind =
            Some(Behind { peer, peer_index: index, awaited: index, ask_at, has_asked: false });
    }

    /// The least time between two deliveries. A change may wait this long at each level of the tree, and 4,000 nodes
    /// have three.
    fn interval(&self) -> Duration {
        ACK_TIMEOUT.min(INTERVAL_PER_NODE * self.map.nodes().len().saturating_sub(FAN_OUT) as u32)
    }
}

/// The nodes that `me` feeds, in a tree that is laid over `nodes` like a heap. It also feeds the branches of
/// any that cannot be relied on, or one dead relay would hold up hundreds.
fn branches(
    nodes: &[NodeId],
    me: NodeId,
    is_root: bool,
    is_reliable: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let first_below = |place| (place + 1) * FAN_OUT;
    let own = nodes.iter().position(|node| *node == me).map(first_below);
    let mut firsts: Vec<_> = own.into_iter().chain(is_root.then_some(0)).collect();
    let mut fed = Vec::new();
    while let Some(first) = firsts.pop() {
        for (place, node) in nodes.iter().enumerate().skip(first).take(FAN_OUT).filter(|(_, it)| **it != me) {
            fed.push(*node);
            firsts.extend((!is_reliable(*node)).then(|| first_below(place)));
        }
    }
    fed
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_tree_reaches_every_node_whichever_relays_are_dead() {
        let nodes: Vec<_> = (0..1000).map(NodeId).collect();
        let (root, is_alive) = (NodeId(500), |node: NodeId| !node.0.is_multiple_of(3));
        let (mut reached, mut relays) = (BTreeSet::from([root]), vec![root]);
        while let Some(relay) = relays.pop() {
            let fed = branches(&nodes, relay, relay == root, is_alive);
            relays.extend(fed.into_iter().filter(|node| reached.insert(*node) && is_alive(*node)));
        }
        assert_eq!(reached.len(), nodes.len());
    }
}
