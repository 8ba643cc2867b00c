//! Telling clients of the cluster's nodes, and again when those change.
//!
//! A client asks for the members when it connects, and may then stay for weeks. If every node that it heard
//! of has left by the time that its entry node does, it is lost. So its question stays open, and is answered again.
//! It also is when the node finds itself cut off, or no longer so.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{Call, Contact, Members, NodeFrame, Response};
use tidelog_protocol::{Instant, Member};

use crate::Node;
use crate::base::Base;

/// A node with many clients waits longer between two bulletins.
const PAUSE_A_CLIENT: Duration = Duration::from_millis(1);
const NAMED_IN_REACH: usize = 12;
/// If it is this node that is cut off, these are the way out.
const NAMED_OUT_OF_REACH: usize = 4;

#[derive(Default)]
pub(super) struct Bulletin {
    pub askers: BTreeMap<ConnId, Call>,
    /// The nodes that were there to stay, at the last bulletin.
    members: Vec<Member>,
    was_cut_off: bool,
    next_at: Instant,
}

impl Node {
    pub(super) fn on_members_call(&mut self, call: Call) {
        self.clients.bulletin.askers.insert(call.caller.conn, call);
        self.name_members(call);
    }

    pub(crate) fn announce_members(&mut self) {
        let is_cut_off = self.is_cut_off();
        let (now, bulletin) = (self.base.now.instant, &mut self.clients.bulletin);
        let staying =
            || self.map.map().nodes().filter(|it| !it.superseded && !it.draining).map(|it| &it.member);
        if now < bulletin.next_at || (is_cut_off == bulletin.was_cut_off && staying().eq(&bulletin.members)) {
            return;
        }
        (bulletin.members, bulletin.was_cut_off) = (staying().cloned().collect(), is_cut_off);
        bulletin.next_at = now + PAUSE_A_CLIENT * bulletin.askers.len() as u32;
        let calls: Vec<_> = bulletin.askers.values().copied().collect();
        calls.into_iter().for_each(|call| self.name_members(call));
    }

    /// Clients should not have to wait for the next round of maintenance to hear this.
    pub(crate) fn announce_if_cut_off(&mut self) {
        if !self.clients.bulletin.was_cut_off && self.is_cut_off() {
            self.announce_members();
        }
    }

    /// An overloaded node is late in hearing its peers, and clients that moved would only add to the load.
    fn is_cut_off(&self) -> bool {
        !self.base.links.reaches_most_voters() && !self.is_overloaded()
    }

    fn name_members(&mut self, call: Call) {
        let members = Response::Members(self.some_members());
        self.answer(call.caller, NodeFrame::Reply(call.id, Ok(members)));
    }

    fn some_members(&mut self) -> Members {
        let Base { me, links, random, .. } = &mut self.base;
        // A node that reaches nobody says so, and does not vouch for those that it has merely not tried.
        let is_alone = links.connected().next().is_none();
        let is_in_reach = |node| if is_alone { node == *me } else { links.is_reachable(node) };
        let staying = self.map.map().nodes().filter(|it| !it.superseded && !it.draining);
        let usable = staying.filter(|it| is_alone || !links.is_slow(it.member.id));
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
        Members { zone: self.config.zone.clone(), is_cut_off: self.is_cut_off(), contacts }
    }
}
