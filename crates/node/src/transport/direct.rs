//! A shorter form for the commonest messages: writes that go straight from an entry node to a leader, and their acks.
//!
//! Their return address is the entry node and its boot, which the link and the envelope name already. It takes 27 bytes
//! each way, and with many partitions there are only a record or two for each.

use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::Caller;
use tidelog_protocol::{BootId, NodeId, marks};
use tidelog_replica::{Answer, PartitionRequest, Task};

use super::Transport;
use crate::message::{Envelope, PeerMessage};

impl Transport {
    /// The shortest form of `message` for `to`.
    ///
    /// What waits for a peer is dropped when its boot changes, so the envelope will name the boot that is compared here.
    pub fn shorten(&self, to: NodeId, message: PeerMessage) -> PeerMessage {
        let is_receiver = |caller| {
            self.links.get(&to).and_then(|link| link.boot).is_some_and(|boot| caller == entry_node(to, boot))
        };
        match message {
            PeerMessage::PartitionRequest(PartitionRequest {
                caller,
                hops: 1,
                task: Task::Write(writes),
            }) if caller == entry_node(self.me.id, self.watermark.boot) => {
                marks::reached("writes were sent without a return address");
                PeerMessage::DirectWrites(writes)
            }
            PeerMessage::Answer(caller, Answer::Acks(acks)) if is_receiver(caller) => {
                PeerMessage::DirectAcks(acks)
            }
            _ => message,
        }
    }

    /// The ends of an `envelope` that came from `from`.
    pub fn ends(&self, from: NodeId, envelope: &Envelope) -> Ends {
        Ends { sender: (from, envelope.watermark.boot), receiver: (self.me.id, envelope.to) }
    }
}

/// The two boots between which an envelope has passed.
#[derive(Clone, Copy)]
pub(crate) struct Ends {
    sender: (NodeId, BootId),
    receiver: (NodeId, BootId),
}

impl Ends {
    /// The full form of a message that came in that envelope.
    pub fn expand(self, message: PeerMessage) -> PeerMessage {
        match message {
            PeerMessage::DirectWrites(writes) => {
                let caller = entry_node(self.sender.0, self.sender.1);
                PeerMessage::PartitionRequest(PartitionRequest { caller, hops: 1, task: Task::Write(writes) })
            }
            PeerMessage::DirectAcks(acks) => {
                PeerMessage::Answer(entry_node(self.receiver.0, self.receiver.1), acks.into())
            }
            _ => message,
        }
    }
}

fn entry_node(node: NodeId, boot: BootId) -> Caller {
    Caller { node, boot, conn: ConnId::SEVERAL, relay: None }
}
