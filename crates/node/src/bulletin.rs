//! Telling clients when the cluster's nodes change.
//!
//! A client asks for the members when it connects, and may then stay for weeks. If every node that it heard
//! of has left by the time that its home does, it is lost. So its question stays open, and is answered again.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{Call, NodeFrame, Response};
use tidelog_protocol::{Instant, Member, marks};

use crate::Node;

/// A node with many clients waits longer between two bulletins.
const PAUSE_A_CLIENT: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Bulletin {
    pub askers: BTreeMap<ConnId, Call>,
    /// The nodes that were there to stay, at the last bulletin.
    members: Vec<Member>,
    next_at: Instant,
}

impl Node {
    pub(crate) fn on_members_call(&mut self, call: Call) {
        self.clients.bulletin.askers.insert(call.caller.conn, call);
        self.name_members(call);
    }

    pub(crate) fn announce_members(&mut self) {
        let (now, bulletin) = (self.base.now.instant, &mut self.clients.bulletin);
        let staying =
            || self.map.map().nodes().filter(|it| !it.superseded && !it.draining).map(|it| &it.member);
        if now < bulletin.next_at || staying().eq(&bulletin.members) {
            return;
        }
        bulletin.members = staying().cloned().collect();
        bulletin.next_at = now + PAUSE_A_CLIENT * bulletin.askers.len() as u32;
        if marks::rule("clients are told of new nodes") {
            let calls: Vec<_> = bulletin.askers.values().copied().collect();
            calls.into_iter().for_each(|call| self.name_members(call));
        }
    }

    fn name_members(&mut self, call: Call) {
        let members = Response::Members(self.some_members());
        self.answer(call.caller, NodeFrame::Reply(call.id, Ok(members)));
    }
}
