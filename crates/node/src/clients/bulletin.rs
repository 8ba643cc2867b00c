//! Telling clients of the cluster's nodes, and again when those change.
//!
//! A client asks for the members when it connects, and may then stay for weeks. If every node that it heard of has left
//! by the time that its entry node does, it is lost. So its question stays open, and is answered again. It also is when
//! the node finds itself cut off, or no longer so.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use tidelog_control::{Map, NodeInfo};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{Call, Contact, Members, Response};
use tidelog_protocol::{Instant, Member};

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
    askers: BTreeMap<ConnId, Call>,
    /// The nodes that were there to stay, at the last bulletin.
    members: Vec<Member>,
    was_cut_off: bool,
    next_at: Instant,
}

impl Bulletin {
    pub fn new(zone: String) -> Self {
        Self { zone, ..Self::default() }
    }

    pub fn on_call(&mut self, call: Call, map: &Map, cx: &mut Context) {
        self.askers.insert(call.caller.conn, call);
        self.name_members(call, map, cx);
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.askers.remove(&conn);
    }

    pub fn announce_changes(&mut self, map: &Map, cx: &mut Context) {
        let (now, members) = (cx.now.instant, || staying(map).map(|it| &it.member));
        if now >= self.next_at && (is_cut_off(cx) != self.was_cut_off || !members().eq(&self.members)) {
            (self.members, self.was_cut_off) = (members().cloned().collect(), is_cut_off(cx));
            self.next_at = now + PAUSE_A_CLIENT * self.askers.len() as u32;
            self.askers.values().for_each(|call| self.name_members(*call, map, cx));
        }
    }

    /// Clients should not have to wait for the next maintenance to hear this.
    pub fn announce_if_cut_off(&mut self, map: &Map, cx: &mut Context) {
        if !self.was_cut_off && is_cut_off(cx) {
            self.announce_changes(map, cx);
        }
    }

    fn name_members(&self, call: Call, map: &Map, cx: &mut Context) {
        let (health, random) = (cx.peers.health(), &mut cx.random);
        // A node that reaches nobody says so, and does not vouch for those that it has merely not tried.
        let is_alone = health.connected().next().is_none();
        let is_in_reach = |node| if is_alone { node == cx.me } else { health.is_reachable(node) };
        let usable = staying(map).filter(|it| is_alone || !health.is_slow(it.member.id));
        let (near, far): (Vec<_>, Vec<_>) = usable.partition(|it| is_in_reach(it.member.id));
        let mut chosen: Vec<_> = near.choose_multiple(random, NAMED_IN_REACH).collect();
        chosen.extend(far.choose_multiple(random, NAMED_OUT_OF_REACH));
        chosen.shuffle(random);
        let contacts = chosen.into_iter().map(|it| Contact {
            address: it.member.address.clone(),
            zone: it.zone.clone(),
            is_in_reach: is_in_reach(it.member.id),
        });
        let contacts = contacts.collect();
        let members = Members { zone: self.zone.clone(), is_cut_off: is_cut_off(cx), contacts };
        cx.reply(call, Ok(Response::Members(members)));
    }
}

fn staying(map: &Map) -> impl Iterator<Item = &NodeInfo> {
    map.nodes().filter(|it| !it.superseded && !it.draining)
}

/// An overloaded node is late in hearing its peers, and clients that moved would only add to the load.
fn is_cut_off(cx: &Context) -> bool {
    !cx.is_overloaded && !cx.peers.health().reaches_most_voters()
}
