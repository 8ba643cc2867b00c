//! Telling clients of the cluster's nodes, and again when those change.
//!
//! A client asks for the members when it connects, and may then stay for weeks. If every node that it heard of has left
//! by the time that its entry node does, it is lost. So its question stays open, and is answered again. It also is when
//! the node finds itself cut off, or no longer so.
//!
//! That is also how clients are spread. A client moves from its seed to the first node named, so each node is first in
//! turn: by chance, some of a hundred would get twice their share. Later, a new node is sent its share of each
//! node's clients, and all are sent away from one that is draining.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidelog_control::{Map, NodeInfo};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::{Call, ClientZone, Contact, Members, Response};
use tidelog_protocol::{FastMap, Instant, Member, NodeId};

use crate::context::Context;

/// A node with many clients waits longer between two bulletins.
const PAUSE_A_CLIENT: Duration = Duration::from_millis(1);
const NAMED_IN_REACH: usize = 12;
/// If it is this node that is cut off, these are the way out.
const NAMED_OUT_OF_REACH: usize = 4;

#[derive(Default)]
pub(super) struct Bulletin {
    /// This node's.
    pub zone: String,
    /// Those of the clients that have said where they are.
    pub client_zones: FastMap<ConnId, ClientZone>,
    askers: BTreeMap<ConnId, Call>,
    /// The clients that are to move: when, so that not all dial at once, and where to.
    moves: BTreeMap<ConnId, (Instant, NodeId)>,
    /// The nodes that were there to stay, at the last bulletin.
    members: Vec<Member>,
    was_cut_off: bool,
    /// How many times it has named the members.
    namings: usize,
    next_at: Instant,
}

impl Bulletin {
    pub fn new(zone: String) -> Self {
        Self { zone, ..Self::default() }
    }

    pub fn on_call(&mut self, call: Call, map: &Map, cx: &mut Context) {
        self.askers.insert(call.caller.conn, call);
        self.name_members(call, None, map, cx);
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.askers.remove(&conn);
        self.client_zones.remove(&conn);
        self.moves.remove(&conn);
    }

    pub fn announce_changes(&mut self, map: &Map, cx: &mut Context) {
        let (now, members) = (cx.now.instant, || staying(map).map(|it| &it.member));
        if now >= self.next_at && (is_cut_off(cx) != self.was_cut_off || !members().eq(&self.members)) {
            self.plan_moves_to_new_nodes(map, cx);
            (self.members, self.was_cut_off) = (members().cloned().collect(), is_cut_off(cx));
            self.next_at = now + PAUSE_A_CLIENT * self.askers.len() as u32;
            let calls: Vec<_> = self.askers.values().copied().collect();
            calls.into_iter().for_each(|call| self.name_members(call, None, map, cx));
        }
    }

    /// The clients are dealt out over all nodes, and go only to new ones. So the spread is even however many join at a time.
    fn plan_moves_to_new_nodes(&mut self, map: &Map, cx: &mut Context) {
        let mut nodes: Vec<_> = staying(map).map(|it| it.member.id).collect();
        nodes.shuffle(&mut cx.random);
        // Both lists are in the order of ids.
        let is_new = |id: &NodeId| self.members.binary_search_by_key(id, |it| it.id).is_err();
        for (conn, node) in self.askers.keys().zip(nodes.iter().cycle()) {
            if !self.members.is_empty() && is_new(node) {
                self.moves.insert(*conn, (soon(cx), *node));
            }
        }
    }

    /// Tells the clients whose time has come where to go.
    pub fn move_clients(&mut self, map: &Map, cx: &mut Context) {
        if map.node(cx.me).is_some_and(|me| me.draining) {
            let nodes: Vec<_> = staying(map).map(|it| it.member.id).collect();
            for conn in self.askers.keys() {
                if let Some(node) = nodes.choose(&mut cx.random) {
                    self.moves.entry(*conn).or_insert((soon(cx), *node));
                }
            }
        }
        let now = cx.now.instant;
        let due: Vec<_> = self.moves.extract_if(.., |_, (at, _)| *at <= now).collect();
        for (conn, (_, node)) in due {
            let health = cx.peers.health();
            let is_sound =
                health.is_reachable(node) && !health.is_slow(node) && !map.silent().contains(&node);
            if let Some(node) = map.node(node).filter(|it| is_sound && is_staying(it) && node != cx.me) {
                self.name_members(self.askers[&conn], Some(contact(node, true)), map, cx);
            }
        }
    }

    /// Clients should not have to wait for the next maintenance to hear this.
    pub fn announce_if_cut_off(&mut self, map: &Map, cx: &mut Context) {
        if !self.was_cut_off && is_cut_off(cx) {
            self.announce_changes(map, cx);
        }
    }

    fn name_members(&mut self, call: Call, move_to: Option<Contact>, map: &Map, cx: &mut Context) {
        let (health, random) = (cx.peers.health(), &mut cx.random);
        // A node that reaches nobody says so, and does not vouch for those that it has merely not tried.
        let is_alone = health.connected().next().is_none();
        let is_in_reach = |node| if is_alone { node == cx.me } else { health.is_reachable(node) };
        let usable = staying(map).filter(|it| is_alone || !health.is_slow(it.member.id));
        let (mut near, far): (Vec<_>, Vec<_>) = usable.partition(|it| is_in_reach(it.member.id));
        self.namings += 1;
        // Each seed begins its round at its own place.
        let place = near.partition_point(|it| it.member.id < cx.me) + self.namings;
        let first = place.checked_rem(near.len()).map(|place| near.swap_remove(place));
        let mut chosen: Vec<_> = near.choose_multiple(random, NAMED_IN_REACH - 1).collect();
        chosen.extend(far.choose_multiple(random, NAMED_OUT_OF_REACH));
        chosen.shuffle(random);
        let contacts = first.iter().chain(chosen).map(|it| contact(it, is_in_reach(it.member.id))).collect();
        let members = Members { zone: self.zone.clone(), is_cut_off: is_cut_off(cx), contacts, move_to };
        cx.reply(call, Ok(Response::Members(members)));
    }
}

fn staying(map: &Map) -> impl Iterator<Item = &NodeInfo> {
    map.nodes().filter(|node| is_staying(node))
}

fn is_staying(node: &NodeInfo) -> bool {
    !node.superseded && !node.draining
}

fn contact(node: &NodeInfo, is_in_reach: bool) -> Contact {
    Contact { address: node.member.address.clone(), zone: node.zone.clone(), is_in_reach }
}

fn soon(cx: &mut Context) -> Instant {
    cx.now.instant + RECENT.mul_f64(cx.random.random_range(0.0..2.0))
}

/// An overloaded node is late in hearing its peers, and clients that moved would only add to the load.
pub(crate) fn is_cut_off(cx: &Context) -> bool {
    !cx.is_overloaded && !cx.peers.health().reaches_most_voters()
}
