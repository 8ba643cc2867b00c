//! Which node to send something to, when the leader is not known or the direct link is cut.

use rand::Rng;
use rand::seq::IteratorRandom;
use tidelog_protocol::wire::{NodeFrame, Refusal, Response};
use tidelog_protocol::{LogId, NodeId, codec};
use tidelog_replica::PartitionRequest;

use crate::base::Base;
use crate::message::PeerMessage;

/// Two nodes that are each partly cut off may have no neighbour in common.
const MAX_DETOURS: u8 = 2;
/// An answer to an operator that is this large, such as a long lineage, must wait its turn on a link.
const BULKY_BYTES: usize = 8 << 10;

impl Base {
    /// Sends `message` to `to`, or if only the link between the two is cut, may get it there by way of another.
    pub fn post_or_detour(&mut self, to: NodeId, message: PeerMessage) {
        self.pass_on(to, 0, message);
    }

    /// The same, to one of a group's `members`. If it leads, it is in touch with some of the others, so they are
    /// the likeliest way round.
    pub fn post_to_member(&mut self, to: NodeId, members: &[NodeId], message: impl Fn() -> PeerMessage) {
        self.post_or_detour(to, message());
        if self.needs_detour(to) {
            for via in members {
                if self.links.is_reachable(*via) {
                    self.links
                        .post(*via, PeerMessage::Detour(to, MAX_DETOURS, codec::encode(&message()).into()));
                }
            }
        }
    }

    fn needs_detour(&self, to: NodeId) -> bool {
        !self.links.is_reachable(to)
    }

    /// The same as [`post_or_detour`](Self::post_or_detour), for a message that has been through this many others already.
    pub fn pass_on(&mut self, to: NodeId, detours: u8, mut message: PeerMessage) {
        if !self.needs_detour(to) {
            self.put_off_if_bulky(to, &mut message);
            self.links.post(to, message);
        } else if detours < MAX_DETOURS
            && let Some(other) = self.links.connected().choose(&mut self.random)
        {
            self.put_off_if_bulky(other, &mut message);
            self.links.post(other, PeerMessage::Detour(to, detours + 1, codec::encode(&message).into()));
        }
    }

    /// A caller asks again while its answer is on the way, so large answers would pile up on a narrow link.
    fn put_off_if_bulky(&mut self, via: NodeId, message: &mut PeerMessage) {
        let PeerMessage::Answer(_, NodeFrame::Reply(_, reply @ Ok(Response::Admin(_)))) = message else {
            return;
        };
        let bytes = codec::encoded_bytes(reply);
        if bytes >= BULKY_BYTES && !self.links.admit_bulk(via, bytes) {
            *reply = Err(Refusal::Unavailable("another large answer is on its way between the nodes".into()));
        }
    }

    /// The best guess at who leads `log`, other than this node. Any member would pass a message on.
    pub fn likely_leader(&self, log: LogId, members: &[NodeId]) -> Option<NodeId> {
        self.likely_leader_except(log, members, self.me)
    }

    /// The same, leaving out one more node.
    pub fn likely_leader_except(&self, log: LogId, members: &[NodeId], except: NodeId) -> Option<NodeId> {
        // A member that has never been tried is presumed reachable, and finding out costs most of a second.
        let answering = members.iter().filter(|member| self.links.is_connected(**member));
        let guesses = self.leader_hints.get(&log).into_iter().chain(answering).chain(members);
        let mut guesses = guesses
            .copied()
            .filter(|node| ![self.me, except].contains(node) && self.links.is_reachable(*node));
        // A slow node is about to lose what it leads, and would be slow to pass anything on.
        guesses.clone().find(|node| !self.links.is_slow(*node)).or_else(|| guesses.next())
    }

    /// One of the other `members`, for a request that any would pass on. It is drawn from those that look best.
    pub fn any_other(&mut self, members: &[NodeId]) -> Option<NodeId> {
        let Self { me, links, random, .. } = self;
        members.iter().copied().filter(|node| node != me && links.is_reachable(*node)).min_by_key(|node| {
            let turned_away_at = links.turned_away_at(*node);
            (links.is_overdue(*node), turned_away_at, links.is_slow(*node), random.random::<u32>())
        })
    }

    /// A neighbour, for a request whose entry node reaches no replica. Only the entry node's own links may be at fault.
    pub fn way_round(&mut self, request: &PartitionRequest) -> Option<NodeId> {
        if !request.is_at_entry_node() {
            return None;
        }
        self.any_other(&self.links.connected().collect::<Vec<_>>())
    }

    /// `tried` found no leader for `log`, perhaps because it is cut off. The next member may do better.
    pub fn try_another(&mut self, log: LogId, members: &[NodeId], tried: NodeId) {
        let after = members.iter().position(|member| *member == tried).map_or(0, |place| place + 1);
        let mut others = members[after..].iter().chain(&members[..after]);
        if let Some(next) = others.find(|node| **node != self.me && self.links.is_reachable(**node)) {
            self.leader_hints.insert(log, *next);
        }
    }
}
