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

    /// The full form of a message that came from `from` in `envelope`.
    pub fn expand(&self, from: NodeId, envelope: &Envelope, message: PeerMessage) -> PeerMessage {
        match message {
            PeerMessage::DirectWrites(writes) => {
                let caller = entry_node(from, envelope.watermark.boot);
                PeerMessage::PartitionRequest(PartitionRequest { caller, hops: 1, task: Task::Write(writes) })
            }
            PeerMessage::DirectAcks(acks) => {
                PeerMessage::Answer(entry_node(self.me.id, envelope.to), acks.into())
            }
            _ => message,
        }
    }
}

fn entry_node(node: NodeId, boot: BootId) -> Caller {
    Caller { node, boot, conn: ConnId::SEVERAL, relay: None }
}
