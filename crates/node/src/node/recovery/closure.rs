//! The node's part in a [`Closure`]: hearing of it, passing it on, and taking no write before it has looked.

use tidelog_protocol::wire::{AdminResponse, Refusal, Response, Writes, closed_by};
use tidelog_protocol::{ClusterId, marks};

use crate::message::PeerMessage;
use crate::node::Node;
use crate::recovery::closure::Closure;

impl Node {
    /// The cluster that has been restored in the place of its own, unless an operator has reopened that.
    pub fn closed_by(&self) -> Option<ClusterId> {
        self.cx.closed_by()
    }

    pub(in crate::node) fn on_closure(&mut self, closure: Closure) {
        if self.cx.closure >= Some(closure) {
            return;
        }
        self.cx.closure = Some(closure);
        closure.save(&mut self.cx.store);
        match self.closed_by() {
            Some(by) => {
                marks::reached("a node closed for a restore");
                tracing::error!("{}", closed_by(by))
            }
            None => tracing::warn!("an operator has reopened this cluster, which archives nothing"),
        }
        self.tell_of_closure();
    }

    /// Its peers hear of that from it.
    pub(in crate::node) fn reopen(&mut self) -> Result<Response, Refusal> {
        let not_closed =
            || Refusal::Invalid("this node is not closed: it knows of no restore of its cluster".into());
        self.on_closure(Closure { is_reopened: true, ..self.cx.closure.ok_or_else(not_closed)? });
        Ok(Response::Admin(AdminResponse::Done))
    }

    /// A peer may be unable to use the store, or may have been down when the cluster was reopened.
    pub(super) fn tell_of_closure(&mut self) {
        let Some(closure) = self.cx.closure else { return };
        for peer in Vec::from_iter(self.cx.peers.health().connected()) {
            self.cx.peers.post(peer, PeerMessage::Closure(closure));
        }
    }

    /// The writes of its own clients that are to be routed now. A lost region's nodes may start long after the restore.
    pub(in crate::node) fn take_writes_unless_replaced(&mut self) -> Vec<Writes> {
        let (mut writes, is_closed) = (self.batcher.take_writes(), self.closed_by().is_some());
        let early = &mut self.recovery.early_writes;
        if is_closed {
            early.clear();
            writes.clear();
        } else if self.cx.tiering.may_have_missed_a_fence() {
            early.append(&mut writes);
        } else if !early.is_empty() {
            writes.splice(..0, std::mem::take(early));
        }
        writes
    }

    /// Whether it has writes that need wait no longer.
    pub(in crate::node) fn has_early_writes_to_take(&self) -> bool {
        !self.recovery.early_writes.is_empty() && !self.cx.tiering.may_have_missed_a_fence()
    }
}
