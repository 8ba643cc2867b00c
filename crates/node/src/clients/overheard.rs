//! The replies that a secured node's gate needs for the audit trail.

use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{NodeFrame, Refusal, Response};

/// `None` unless the node keeps a trail.
#[derive(Default)]
pub(crate) struct Overheard(pub Option<Vec<(ConnId, NodeFrame)>>);

impl Overheard {
    /// Whether the gate is to send `frame`, since it is about a call of the gate's own or refuses one.
    pub fn wants(&self, frame: &NodeFrame) -> bool {
        self.0.is_some()
            && match frame {
                NodeFrame::Reply(id, _) | NodeFrame::Pending(id) if id.is_gates() => true,
                NodeFrame::Reply(_, reply) => {
                    matches!(reply, Err(Refusal::Denied(_))) || reply.as_ref().is_ok_and(Response::is_denial)
                }
                _ => false,
            }
    }

    pub fn push(&mut self, conn: ConnId, frame: NodeFrame) {
        self.0.get_or_insert_default().push((conn, frame));
    }
}
