//! What nodes say to each other.
//!
//! The one that dials sends a greeting and a [`Hello`], and the other answers with its own. After that,
//! each frame is an [`Envelope`] followed by the [`PeerMessage`]s of one turn, whichever groups and clients
//! they are for. A turn with many records makes several frames. An empty frame is the word of a [deputy](crate::Deputy).

mod burst;
mod controller;
mod health;
mod link;
mod recovery;
pub(crate) mod witness;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_control::Cause;
use tidelog_protocol::wire::{Call, Caller, GroupRequest, Request, WriteAcks, Writes};
use tidelog_protocol::{Ending, LogId, NodeId, PartitionId, TimeOfDay, Timestamp};
use tidelog_replica::{Answer, PartitionRequest, Signal, Task};

pub(crate) use self::burst::{Burst, BurstEnd, IntervalWish};
pub(crate) use self::controller::{ControllerRequest, MapUpdate};
pub(crate) use self::health::{DiskTimes, Heartbeat, Timing};
pub(crate) use self::link::{ANY_SEED, Channel, Envelope, Fragment, FragmentBody, GIVEN_UP, Hello, Sighting};
pub(crate) use self::recovery::{Notices, TableMessage, TablePart};

/// Requests pass an entry node, perhaps a follower or two, and reach the leader. More is a loop.
pub(crate) const MAX_HOPS: u8 = 4;
/// Two nodes that are each partly cut off may have no neighbour in common.
pub(crate) const MAX_DETOURS: u8 = 2;

/// Partitions, each with how long ago the last of its lost writes was passed on.
pub(crate) type LostWrites = Vec<(PartitionId, std::time::Duration)>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    /// Between the replicas of a group.
    Raft(LogId, tidelog_consensus::Message),
    /// On its way to a partition's leader.
    PartitionRequest(PartitionRequest),
    /// On its way back to a client of the receiver.
    Answer(Caller, Answer),
    /// "That node leads this: next time, go the shortest way to it."
    Leader(LogId, NodeId),
    /// Between the partitions in a reshard.
    Signal(PartitionId, Signal),
    /// An encoded answer or signal for that node, which the sender cannot reach, and its detours so far.
    Detour(NodeId, u8, Bytes),
    /// "This client is held up by a reshard, and has forwarded a signal across a cut."
    Forwarder(Caller),
    /// On its way to the leader of the metadata group, after so many hops.
    ControllerRequest(u8, Box<ControllerRequest>),
    /// On its way to a coordinator of consumer groups, after so many hops.
    GroupCall(u8, Call, Box<GroupRequest>, Option<tidelog_protocol::CredentialId>),
    /// "I know of nobody who leads this coordinator shard: try another of its voters."
    NoCoordinator(u32),
    /// From the controller: hand this leadership to that node.
    TransferLeadership(LogId, NodeId),
    /// From the controller, in answer to a report: the time by which keys age.
    Time(TimeOfDay),
    /// "Send me what follows this index of the map."
    WantMap(u64),
    /// Some of the map.
    Map(MapUpdate),
    /// Part of a large map or snapshot, or the ack of one.
    Fragment(Fragment),
    /// About copying or repairing a partition's file.
    Archive(tidelog_archive::Message),
    /// About the records and drafts that a round of compaction needs.
    Compaction(Box<tidelog_compaction::Message>),
    /// "My tables have outgrown my memory."
    Shortage(Shortage),
    /// A `PartitionRequest` on its first hop, for the sender's own clients.
    DirectWrites(Writes),
    /// An `Answer` for the receiver's own clients.
    DirectAcks(WriteAcks),
    /// About the tables of an heir's ancestor.
    Tables(TableMessage),
    /// Between a node that stops or has started, and its witnesses.
    Witness(witness::Message),
    /// From the controller, in answer to a report: the nodes that have been given up.
    GivenUp(Vec<NodeId>),
    /// About the zone of a Kafka client.
    KafkaZone(crate::clients::KafkaZoneMessage),
    /// From the controller, in answer to a report: how many clients have their entry nodes in each zone.
    ZoneCounts(crate::clients::ZoneCounts),
    /// The same, to a node whose loop is full: the nodes that could take some of its writers.
    Offers(Vec<crate::clients::Offer>),
    /// About whether the store has some objects.
    Look(tidelog_tiering::Look),
    /// "These have just left my pings unanswered."
    Verdicts(Vec<NodeId>),
    /// From the controller, which cannot fetch the pages of the map that this call needs.
    Listing(Call, Box<Request>),
    /// On behalf of a node that was given up.
    WantHistory(PartitionId),
    /// The answer, from a holder that has one.
    History(PartitionId, tidelog_storage::History),
    /// Goes ahead of all that the metadata group and the shards say while a branch is due.
    Causes(Vec<Cause>),
    /// From a node whose log of the metadata group is superseded: "which map has your log led to?"
    WantLogPoint,
    /// The answer. A node without a log gives the empty map's point.
    LogPoint(tidelog_control::Point),
    /// "A node is in touch with a fork of our history, whose latest branch has this index."
    Disputed(u64),
    /// From the controller: "what have you of the sealed partition that has this ending?" Since [`Version::SAFEGUARDS`].
    WantHolding(PartitionId, Ending),
    /// A [bundle](crate::transport::bundle) of writes follows this in its envelope.
    Bundle,
    /// It follows all that the sender has for the receiver in one step of a batch interval.
    BurstEnd(BurstEnd),
    /// To an entry node: "I passed your clients' writes to a node that is now down."
    LostWrites(LostWrites),
    /// From the controller, in answer to the report that had `shown`: what most nodes' clocks show.
    AgreedTime { shown: Timestamp, agreed: Timestamp },
    /// "What does your own clock show?", with a number for the answer.
    WantClock(u64),
    /// The answer.
    Clock(u64, Timestamp),
    /// From the metadata leader, for whoever leads this coordinator shard.
    Cut(u32, tidelog_tiering::CutId, tidelog_tiering::CutRequest),
    /// "A restore has replaced our cluster."
    Closure(crate::recovery::closure::Closure),
    /// About the logs of a cut.
    Shipping(tidelog_tiering::Shipping),
}

impl PeerMessage {
    /// Whether it takes the control connection, if there is one. It can then overtake any other message, or be overtaken.
    pub fn is_control(&self) -> bool {
        match self {
            Self::Raft(log, message) => *log == LogId::Metadata || message.decides_an_election(),
            Self::Map(_) | Self::WantMap(_) | Self::Verdicts(_) | Self::Causes(_) => true,
            Self::WantClock(_) | Self::Clock(..) => true,
            _ => false,
        }
    }

    /// More than fits in a jumbo packet, and of no effect: every release ignores a verdict on itself.
    pub fn padding_for(receiver: NodeId) -> Self {
        const BYTES: usize = 9000;
        Self::Verdicts(vec![receiver; BYTES.div_ceil(tidelog_protocol::codec::encoded_bytes(&receiver))])
    }

    /// See [`Writes::unshare`].
    pub fn unshare(&mut self) {
        match self {
            Self::PartitionRequest(request) => request.unshare(),
            Self::DirectWrites(writes) => writes.unshare(),
            _ => {}
        }
    }

    /// The runs of records inside it, in order.
    pub fn records(&self) -> impl Iterator<Item = &Bytes> {
        let (blocks, writes) = match self {
            Self::Raft(_, message) => (Some(message.blocks()), None),
            Self::PartitionRequest(PartitionRequest { task: Task::Write(writes), .. })
            | Self::DirectWrites(writes) => (None, Some(&writes.encoded)),
            _ => (None, None),
        };
        blocks.into_iter().flatten().chain(writes)
    }
}

/// What a node that is short of memory asks of its partitions' leaders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shortage {
    pub refuses_new_keys: bool,
    /// These streams' new keys are refused already, so that what is left of the room goes to others.
    pub crowding_streams: Vec<tidelog_protocol::StreamId>,
    /// Partitions with this many sessions should roll.
    pub too_many_producers: Option<usize>,
}
