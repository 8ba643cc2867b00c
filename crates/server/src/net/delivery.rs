//! Takes one connection's frames to the service, once it is known who sends them.

use tidelog_ports::Visitor;
use tidelog_protocol::inbox::Frames;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{ClientFrame, Greeting, NO_ROOM, NodeFrame, Role};
use tidelog_protocol::{Headroom, Now, codec, frame};
use tidelog_security::Proof;

use super::connection::{Party, Trust};
use super::table::Table;
use super::{Keys, Limits, Service};
use crate::descriptors::{Purpose, spare_for};
use crate::places;

pub(super) struct Delivery<'a, S> {
    pub now: Now,
    pub conn: ConnId,
    pub service: &'a mut S,
    pub table: &'a mut Table,
    pub limits: &'a Limits,
    pub party: Party,
    /// Whether any frame has been completed.
    pub has_delivered: bool,
    /// What a client's frames have gained by being unpacked.
    pub growth_bytes: usize,
}

impl<S: Service> Frames for Delivery<'_, S> {
    fn limit(&self) -> Option<usize> {
        self.table.open.contains_key(&self.conn).then(|| match self.party {
            Party::Stranger(_) => frame::MAX_GREETING_BYTES,
            Party::Client | Party::Node => self.service.frame_limit(self.conn),
        })
    }

    fn take(&mut self, body: &[u8]) {
        self.has_delivered = true;
        if self.party == Party::Client {
            self.growth_bytes += ClientFrame::growth_bytes(body);
        }
        let outcome = match self.party {
            Party::Stranger(Trust::None) => self.check_proof(body),
            Party::Stranger(trust) => self.greet(trust, body),
            Party::Client | Party::Node => {
                return self.service.on_frame(self.now, self.conn, body, self.table);
            }
        };
        match outcome {
            Ok(party) => self.party = party,
            Err(farewell) => self.table.turn_away(self.conn, &farewell),
        }
    }
}

#[allow(clippy::result_large_err, reason = "it happens once to a connection")]
impl<S: Service> Delivery<'_, S> {
    fn check_proof(&mut self, body: &[u8]) -> Result<Party, NodeFrame> {
        let proof = codec::decode::<Proof>(body).ok();
        let shown = proof.as_ref().zip(self.table.keys.as_ref().map(Keys::cluster_key));
        let visitor = match self.table.open.get(&self.conn).and_then(|it| it.peer) {
            Some(address) if !shown.is_some_and(|(proof, key)| proof.is_a_deputys(key)) => {
                Visitor::At(address)
            }
            _ => Visitor::Deputy(None),
        };
        self.service.on_visitor(self.conn, visitor);
        let Some(id) = shown.and_then(|(proof, key)| proof.verify(key)) else {
            let why = "these are not credentials of this cluster";
            self.service.on_failed_login(self.conn, proof.map(|it| it.id), why);
            return Err(NodeFrame::Denied(why.into()));
        };
        Ok(Party::Stranger(Trust::Credential(id)))
    }

    fn has_room_for(&self, trust: Trust) -> bool {
        let (open, headroom) = (self.table.open.len(), crate::heap::headroom_for_callers());
        let Some(left) = self.limits.connections_for_clients.checked_sub(open) else { return false };
        let (own, is_fair) = match trust {
            Trust::Credential(id) => {
                let own = self.table.connections_of(id);
                (own, places::is_fair(own, left))
            }
            Trust::None | Trust::Full => (open, true),
        };
        let is_dear = headroom < Headroom::AMPLE && open > headroom.of_limit(self.limits.affordable_clients);
        is_fair && (own < places::FEW || !is_dear) && spare_for(Purpose::Client) > 0
    }

    fn greet(&mut self, trust: Trust, body: &[u8]) -> Result<Party, NodeFrame> {
        let role = match Greeting::accept(body) {
            // The service knows what to tell an old build.
            Ok(role) | Err(tidelog_protocol::wire::BadGreeting::OldBuild(role, _)) => role,
            Err(bad @ tidelog_protocol::wire::BadGreeting::Draft(_)) if trust == Trust::Full => {
                tracing::warn!("{bad}");
                return Err(NodeFrame::Goodbye(bad.to_string()));
            }
            Err(bad) => return Err(NodeFrame::Goodbye(bad.to_string())),
        };
        let party = match role {
            Role::Node | Role::WaitingNode(_) if trust == Trust::Full => Party::Node,
            Role::Node | Role::WaitingNode(_) => {
                let why = "only a node's certificate lets a node in";
                let claimed = if let Trust::Credential(id) = trust { Some(id) } else { None };
                self.service.on_failed_login(self.conn, claimed, why);
                return Err(NodeFrame::Denied(why.into()));
            }
            Role::Client if !self.has_room_for(trust) => {
                return Err(NodeFrame::Goodbye(NO_ROOM.into()));
            }
            Role::Client => Party::Client,
        };
        self.service.on_frame(self.now, self.conn, body, self.table);
        if let Trust::Credential(id) = trust {
            self.table.count_for(id, self.conn);
            if self.table.open.get(&self.conn).is_some_and(|it| it.pipe.is_some()) {
                self.service.on_gateway(self.conn);
            }
            self.service.restrict(self.now, self.conn, id, self.table);
        }
        Ok(party)
    }
}
