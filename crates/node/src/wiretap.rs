//! Looking into the frames that nodes send each other, for the simulator's traces and scenarios.

use tidelog_consensus::Purpose;
use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::{LogId, PartitionId};
use tidelog_replica::Signal;

use crate::message::{ControllerRequest, Envelope, Hello, PeerMessage};
use crate::transport::bundle;

/// What a message between two nodes is about.
#[derive(Clone, Debug)]
pub enum Gist {
    /// It is between the replicas of a group.
    Raft(LogId, Purpose),
    /// A client's write or question, on its way to this partition.
    PartitionRequest(PartitionId),
    /// A coordinator's notice of a transaction, on its way to this partition.
    Notice(PartitionId),
    /// A call on its way to a coordinator of consumer groups.
    GroupCall,
    /// An answer on its way back to a client.
    Answer,
    /// A step in a reshard, for this partition.
    Signal(PartitionId, Signal),
    /// A reshard's outcome, on its way to the controller.
    Outcome,
    /// A node's offer to hold sealed files again, on its way there too.
    Offer,
    /// The controller's order to hand a leadership over.
    TransferLeadership,
    /// Some of the map.
    Map,
    /// The controller's word on the time.
    Time,
    /// It is about the logs of a cut.
    Shipping(tidelog_tiering::Shipping),
    /// Anything else.
    Other,
}

/// A frame between two nodes, taken apart. The envelope followed by any of the messages is a frame again.
pub struct PeerFrame<'a> {
    /// The encoded envelope.
    pub envelope: &'a [u8],
    /// The encoded messages. Those of a bundle are each given alone.
    pub messages: Vec<(Gist, Vec<u8>)>,
}

impl<'a> PeerFrame<'a> {
    /// Takes apart a frame that was sent after the handshake.
    pub fn parse(mut body: &'a [u8]) -> Result<Self, Malformed> {
        let frame = body;
        codec::take::<Envelope>(&mut body)?;
        let envelope = &frame[..frame.len() - body.len()];
        let mut messages = Vec::new();
        for_each_message(body, |message| {
            let encoded = codec::encode(&message);
            messages.push((gist(message), encoded));
        })?;
        Ok(Self { envelope, messages })
    }
}

fn gist(message: PeerMessage) -> Gist {
    match message {
        PeerMessage::Raft(log, message) => Gist::Raft(log, message.purpose()),
        PeerMessage::PartitionRequest(request) if request.caller.conn == ConnId::COORDINATOR => {
            Gist::Notice(request.partition())
        }
        PeerMessage::PartitionRequest(request) => Gist::PartitionRequest(request.partition()),
        PeerMessage::DirectWrites(writes) => Gist::PartitionRequest(writes.partition),
        PeerMessage::GroupCall(..) => Gist::GroupCall,
        PeerMessage::Answer(..) | PeerMessage::DirectAcks(_) => Gist::Answer,
        PeerMessage::Signal(to, signal) => Gist::Signal(to, signal),
        PeerMessage::Detour(.., encoded) => codec::decode(&encoded).map_or(Gist::Other, gist),
        PeerMessage::ControllerRequest(_, request) if matches!(*request, ControllerRequest::HandedOn(..)) => {
            Gist::Offer
        }
        PeerMessage::ControllerRequest(_, request) if matches!(*request, ControllerRequest::Outcome(..)) => {
            Gist::Outcome
        }
        PeerMessage::TransferLeadership(..) => Gist::TransferLeadership,
        PeerMessage::Map(_) => Gist::Map,
        PeerMessage::Time(_) => Gist::Time,
        PeerMessage::Shipping(message) => Gist::Shipping(message),
        _ => Gist::Other,
    }
}

/// Spells out a frame that one node sent another, for traces.
pub fn describe_peer_frame(mut body: &[u8]) -> String {
    if let Ok(hello) = codec::decode::<Hello>(body) {
        return format!("{hello:?}");
    }
    let Ok(envelope) = codec::take::<Envelope>(&mut body) else { return "(not a peer frame)".into() };
    let mut messages = Vec::new();
    _ = for_each_message(body, |message| messages.push(message));
    format!("{envelope:?} {messages:?}")
}

/// Gives each message in the rest of an envelope to `take`, those in its bundles included.
fn for_each_message(mut rest: &[u8], mut take: impl FnMut(PeerMessage)) -> Result<(), codec::Malformed> {
    while !rest.is_empty() {
        match bundle::Item::take(&mut rest)? {
            bundle::Item::Message(message) => take(message),
            bundle::Item::Bundle { encoded, .. } => bundle::open(encoded, &mut take)?,
        }
    }
    Ok(())
}
