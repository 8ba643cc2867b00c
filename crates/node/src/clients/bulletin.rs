//! Telling clients of the cluster's nodes, and again when those change.
//!
//! A client asks for the members when it connects, and may then stay for weeks. If every node that it heard of has left
//! by the time that its entry node does, it is lost. So its question stays open, and is answered again. It also is when
//! the node finds itself cut off, or no longer so.
//!
//! That is also how clients are spread. A client moves from its seed to the first node named, so each node is first in
//! turn: by chance, some of a hundred would get twice their share. Later, a new node is sent its share of each
//! node's clients, and all are sent away from one that is draining. A node whose loop is full [sheds](super::shedding) some.
//!
//! All of that keeps to a client's zone, if a node there is well, and for a guessed zone if it is not [crowded](super::crowding).
//! A client whose entry node is outside its zone is a *stray*, and is invited back every few seconds on the same terms.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidelog_control::{Map, NodeInfo};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::{RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{Call, ClientZone, Contact, MAX_ZONES, Members, NodeFrame, Response};
use tidelog_protocol::{FastMap, Instant, Member, NodeId};

use super::crowding::Crowding;
use super::shedding::Offer;
use crate::context::Context;

/// A node with many clients waits longer between two bulletins.
const PAUSE_A_CLIENT: Duration = Duration::from_millis(1);
/// After an outage most of a fleet has strayed, just as its backlog fills the nodes. A return takes two handshakes, and saves only traffic.
const STRAYS_A_SECOND: usize = 128;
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
    /// How many times it has named a node of each zone first, or with no zone one of any.
    namings: BTreeMap<Option<String>, usize>,
    pub crowding: Crowding,
    /// When each stray is next considered for an invitation.
    strays: BTreeSet<(Instant, ConnId)>,
    next_at: Instant,
}

impl Bulletin {
    pub fn new(zone: String) -> Self {
        Self { zone, ..Self::default() }
    }

    pub fn on_call(&mut self, call: Call, map: &Map, cx: &mut Context) {
        let conn = call.caller.conn;
        let is_new = self.askers.insert(conn, call).is_none();
        let zone = self.client_zones.get(&conn);
        if let Some(zone) = zone.filter(|zone| is_new && zone.name != self.zone) {
            self.strays.insert((soon(cx) + RECENT, conn));
            if !zone.is_guess
                && map.node(cx.me).is_some()
                && map.nodes().all(|it| it.boot.0 != 0 && it.zone != zone.name)
            {
                let zones = zones_of(map.nodes()).into_iter().filter(|zone| !zone.is_empty());
                cx.answer(call.caller, NodeFrame::NoSuchZone(zones.take(NAMED_IN_REACH).cloned().collect()));
            }
        }
        // One that has a guess already has been spread, and stays here.
        let will_move = is_new && zone.is_none_or(|zone| !zone.is_guess && zone.name != self.zone);
        if let Some(first) = self.name_members(call, None, map, cx).filter(|_| will_move) {
            self.crowding.on_sent(&first.zone);
        }
    }

    pub fn count_askers(&self) -> usize {
        self.askers.len()
    }

    pub fn askers(&self) -> impl Iterator<Item = ConnId> {
        self.askers.keys().copied()
    }

    /// Invites some of the `writers` to the nodes that are offered. None leaves a zone that is its own and has a sound node.
    pub fn invite_to_roomier(
        &self,
        mut writers: Vec<ConnId>,
        mut offers: Vec<Offer>,
        map: &Map,
        cx: &mut Context,
    ) {
        let sound: Vec<_> = staying(map).filter(|it| is_sound(it.member.id, map, cx)).collect();
        let mut moves = offers.iter().map(|it| it.writers).max().unwrap_or(0);
        writers.shuffle(&mut cx.random);
        for conn in &writers {
            let (choices, _) = self.choices_for(*conn, &sound);
            let choice = |offer: &Offer| choices.iter().find(|it| it.member.id == offer.node);
            let open = offers.iter_mut().filter(|it| moves > 0 && it.writers > 0);
            if let Some((node, offer)) = open.filter_map(|it| Some((choice(it)?, it))).next() {
                (moves, offer.writers) = (moves - 1, offer.writers - 1);
                cx.answer(self.askers[conn].caller, NodeFrame::Invitation(contact(node, true)));
            }
        }
    }

    /// Those of `nodes` that the client on `conn` should use, and their zone if that is the client's.
    fn choices_for<'m>(
        &self,
        conn: ConnId,
        nodes: &[&'m NodeInfo],
    ) -> (Vec<&'m NodeInfo>, Option<&'m String>) {
        let zone = self.client_zones.get(&conn);
        let (zone, is_guess) = zone.map_or((&self.zone, true), |zone| (&zone.name, zone.is_guess));
        let (inside, outside): (Vec<&NodeInfo>, Vec<_>) = nodes.iter().partition(|node| node.zone == *zone);
        let is_no_choice = inside.is_empty() || outside.is_empty() || zone.is_empty();
        if is_no_choice || is_guess && zones_of(nodes.iter().copied()).len() > MAX_ZONES {
            (nodes.to_vec(), None)
        } else if is_guess && !self.crowding.has_room(zone, nodes.iter().map(|node| &node.zone)) {
            (outside, None)
        } else {
            let zone = &inside[0].zone;
            (inside, Some(zone))
        }
    }

    /// The next of those in turn. Each seed begins its round at its own place.
    fn next_of<'m>(
        &mut self,
        (choices, zone): (Vec<&'m NodeInfo>, Option<&String>),
        me: NodeId,
    ) -> Option<&'m NodeInfo> {
        let namings = self.namings.entry(zone.cloned()).or_default();
        *namings += 1;
        let place = choices.partition_point(|it| it.member.id < me) + *namings;
        place.checked_rem(choices.len()).map(|place| choices[place])
    }

    /// Names a node of its own zone to each stray whose time has come.
    pub fn invite_strays(&mut self, map: &Map, cx: &mut Context) {
        let now = cx.now.instant;
        self.crowding.maintain(now, map);
        let most = if cx.is_overloaded { STRAYS_A_SECOND / 16 } else { STRAYS_A_SECOND };
        let due: Vec<_> = self.strays.extract_if(..=(now, ConnId::SEVERAL), |_| true).take(most).collect();
        if due.is_empty() {
            return;
        }
        let sound: Vec<_> = staying(map).filter(|it| is_sound(it.member.id, map, cx)).collect();
        for (_, conn) in due {
            let Some(call) = self.askers.get(&conn).copied() else { continue };
            self.strays.insert((soon(cx) + RECENT, conn));
            let (choices, Some(zone)) = self.choices_for(conn, &sound) else { continue };
            // Every other node outside the zone sees the same room, and is likely to have as many strays.
            self.crowding.on_invited(zone, sound.len() - choices.len());
            if let Some(node) = self.next_of((choices, Some(zone)), cx.me) {
                cx.answer(call.caller, NodeFrame::Invitation(contact(node, true)));
            }
        }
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
            calls.into_iter().for_each(|call| _ = self.name_members(call, None, map, cx));
        }
    }

    /// The clients are dealt out over all nodes, and go only to new ones. So the spread is even however many join at a time.
    fn plan_moves_to_new_nodes(&mut self, map: &Map, cx: &mut Context) {
        let mut nodes: Vec<_> = staying(map).collect();
        nodes.shuffle(&mut cx.random);
        // Both lists are in the order of ids.
        let is_new = |id: &NodeId| self.members.binary_search_by_key(id, |it| it.id).is_err();
        let old_zones = zones_of(nodes.iter().copied().filter(|it| !is_new(&it.member.id)));
        // Other zones' new nodes get their clients from their own zones, unless a whole zone is new.
        nodes.retain(|it| it.zone == self.zone || !old_zones.contains(&it.zone));
        for (conn, node) in self.askers.keys().zip(nodes.iter().cycle()) {
            let is_given_this_zone = |zone: &ClientZone| !zone.is_guess && zone.name == self.zone;
            let may_go =
                node.zone == self.zone || !self.client_zones.get(conn).is_some_and(is_given_this_zone);
            if !self.members.is_empty() && is_new(&node.member.id) && may_go {
                self.moves.insert(*conn, (soon(cx), node.member.id));
            }
        }
    }

    /// Tells the clients whose time has come where to go.
    pub fn move_clients(&mut self, map: &Map, cx: &mut Context) {
        if map.node(cx.me).is_some_and(|me| me.draining) {
            let is_neighbour = |it: &NodeInfo| it.zone == self.zone && is_sound(it.member.id, map, cx);
            let has_neighbour = staying(map).any(is_neighbour);
            let nodes = staying(map).filter(|it| !has_neighbour || is_neighbour(it));
            let nodes: Vec<_> = nodes.map(|it| it.member.id).collect();
            for conn in self.askers.keys() {
                if let Some(node) = nodes.choose(&mut cx.random) {
                    self.moves.entry(*conn).or_insert((soon(cx), *node));
                }
            }
        }
        let now = cx.now.instant;
        let due: Vec<_> = self.moves.extract_if(.., |_, (at, _)| *at <= now).collect();
        for (conn, (_, node)) in due {
            let is_sound = is_sound(node, map, cx);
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

    /// Returns the node that it has named first.
    fn name_members<'m>(
        &mut self,
        call: Call,
        move_to: Option<Contact>,
        map: &'m Map,
        cx: &mut Context,
    ) -> Option<&'m NodeInfo> {
        let (health, random) = (cx.peers.health(), &mut cx.random);
        // A node that reaches nobody says so, and does not vouch for those that it has merely not tried.
        let is_alone = health.connected().next().is_none();
        let is_in_reach = |node| if is_alone { node == cx.me } else { health.is_reachable(node) };
        let usable = staying(map).filter(|it| is_alone || !health.is_slow_for_clients(it.member.id));
        let (mut near, far): (Vec<_>, Vec<_>) = usable.partition(|it| is_in_reach(it.member.id));
        let first = self.next_of(self.choices_for(call.caller.conn, &near), cx.me);
        if let Some(place) = near.iter().position(|it| Some(&it.member) == first.map(|it| &it.member)) {
            near.swap_remove(place);
        }
        let mut chosen: Vec<_> = near.choose_multiple(random, NAMED_IN_REACH - 1).collect();
        chosen.extend(far.choose_multiple(random, NAMED_OUT_OF_REACH));
        // However large one zone is, a client must know a way out of it.
        if let Some(first) = first.filter(|first| chosen.iter().all(|it| it.zone == first.zone)) {
            chosen.extend(near.iter().find(|it| it.zone != first.zone));
        }
        chosen.shuffle(random);
        let contacts = first.iter().chain(chosen).map(|it| contact(it, is_in_reach(it.member.id))).collect();
        let members = Members { zone: self.zone.clone(), is_cut_off: is_cut_off(cx), contacts, move_to };
        cx.reply(call, Ok(Response::Members(members)));
        first
    }
}

fn zones_of<'m>(nodes: impl Iterator<Item = &'m NodeInfo>) -> BTreeSet<&'m String> {
    let mut zones = BTreeSet::new();
    zones.extend(nodes.map(|node| &node.zone));
    zones
}

fn is_sound(node: NodeId, map: &Map, cx: &Context) -> bool {
    let health = cx.peers.health();
    health.is_within_reach(node) && !health.is_slow(node) && !map.silent().contains(&node)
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

/// An overloaded node is late in hearing its peers, and clients that moved would only add to the load. So it first waits
/// for longer than a turn takes.
pub(crate) fn is_cut_off(cx: &Context) -> bool {
    let patience = if cx.is_overloaded { REQUEST_TIMEOUT } else { Duration::ZERO };
    cx.peers.health().has_lost_most_voters_for(patience)
}
