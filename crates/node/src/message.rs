//! What nodes say to each other.
//!
//! The one that dials sends a greeting and a [`Hello`], and the other answers with its own. After that,
//! each frame is an [`Envelope`] followed by the [`PeerMessage`]s of one turn, whichever groups and clients
//! they are for. A turn with many records makes several frames.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_control::{Cause, Point, Report};
use tidelog_protocol::wire::{Bootstrap, Call, Caller, Commits, GroupRequest, Request, WriteAcks, Writes};
use tidelog_protocol::{
    Address, BootId, Decision, Ending, IntentId, LogId, Member, NodeId, PartitionId, TimeOfDay, Version,
    codec,
};
use tidelog_replica::{Answer, PartitionRequest, Signal, Task};
use tidelog_storage::Watermark;

/// Requests pass an entry node, perhaps a follower or two, and reach the leader. More is a loop.
pub(crate) const MAX_HOPS: u8 = 4;
/// Two nodes that are each partly cut off may have no neighbour in common.
pub(crate) const MAX_DETOURS: u8 = 2;

/// This is how any two builds find out whether they can talk, so it is the same in all versions.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The cluster version, as far as the sender knows it.
    pub version: Version,
    pub member: Member,
    pub boot: BootId,
    pub bootstrap: Option<Bootstrap>,
    /// Whom the sender believes it is talking to. It does not know who a seed is.
    pub to: Option<NodeId>,
    /// The last that the sender heard of that node.
    pub watermark: Option<Sighting>,
    /// How far the sender's map has got.
    pub map_index: u64,
    /// In the answer to a hello of its own id: whether the sender is itself looking for [a copy](crate::identity).
    /// In any other it is set, except by [earlier builds](Self::is_of_an_earlier_build).
    pub is_checking_identity: bool,
}

impl Hello {
    /// Whether its sender is of release 0.2, or from before the messages of [`Version::SAFEGUARDS`] were settled. Such a
    /// build may say that it speaks that version, and would misread them.
    pub fn is_of_an_earlier_build(&self) -> bool {
        !self.is_checking_identity
    }
}

/// A node's latest watermark, and the address that it had then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sighting {
    pub watermark: Watermark,
    pub address: Address,
}

/// What a node that has been given up is shown. No disk has made this write, so an older build stops voting too.
pub(crate) const GIVEN_UP: Watermark = Watermark { boot: BootId(0), write: u64::MAX };

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    /// The cluster version that the frame is written at. It stays first, so that any build can read it.
    pub version: Version,
    /// The sender's boot, and how far its disk had got when it last promised anything.
    pub watermark: Watermark,
    /// What is meant for one boot must not reach another, which may have forgotten what it rests on.
    pub to: BootId,
    /// How far the sender's map has got, so that news spreads along every link.
    pub map_index: u64,
    pub heartbeat: Heartbeat,
    /// Which history that map is of. It follows the rest, from [`Version::SAFEGUARDS`] on.
    #[serde(skip)]
    pub stamp: u32,
}

/// Tells apart the builds that have spoken [`Version::SAFEGUARDS`] before its release. Raise it when their messages change.
/// It is mixed into the low bits of each envelope's `to`, so that no other edition takes what that holds to be meant for it.
pub(crate) const EDITION: u64 = 3;
const EDITIONS: u64 = 64;

impl Envelope {
    /// Decodes the one at the front of a frame, and steps past it.
    pub fn take(body: &mut &[u8]) -> Result<Self, codec::Malformed> {
        let envelope: Self = codec::take(body)?;
        let stamp = if envelope.version >= Version::SAFEGUARDS { codec::take(body)? } else { [0; 4] };
        Ok(Self { stamp: u32::from_le_bytes(stamp), ..envelope }.mixed())
    }

    /// Mixes the edition in, or out again.
    pub fn mixed(self) -> Self {
        let edition = if self.version >= Version::SAFEGUARDS { EDITION } else { 0 };
        Self { to: BootId(self.to.0 ^ edition), ..self }
    }

    /// Whether it is meant for `boot`, by a build of another edition.
    pub fn is_of_another_edition(&self, boot: BootId) -> bool {
        (1..EDITIONS).contains(&(self.to.0 ^ boot.0))
    }

    pub fn point(&self) -> Point {
        Point { index: self.map_index, stamp: self.stamp }
    }
}

/// What one failure detector tells another.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// Whether the sender has heard from the receiver lately. This is what exposes a one-way cut.
    pub hears_you: bool,
    /// The receiver's answers have lately come far too late.
    pub finds_you_lagging: bool,
    /// Whether the sender wants an envelope back, even an empty one.
    pub ping: bool,
    /// Now and then, what the receiver needs to tell whether the sender is slow.
    pub timing: Option<Timing>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Timing {
    /// The sender's clock.
    pub sent_at_us: u64,
    /// The receiver's last `sent_at_us`, and how long the sender has sat on it.
    pub echo: Option<(u64, Duration)>,
    pub disk: DiskTimes,
}

/// How long the sender's disk is taking.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DiskTimes {
    /// To make a write durable.
    pub write: Duration,
    /// For each of the syncs in that.
    pub sync: Duration,
}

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
    GroupCall(u8, Call, Box<GroupRequest>),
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
    /// "My tables have outgrown my memory."
    Shortage(Shortage),
    /// A `PartitionRequest` on its first hop, for the sender's own clients. Since [`Version::DIRECT_WRITES`].
    DirectWrites(Writes),
    /// An `Answer` for the receiver's own clients. Since [`Version::DIRECT_WRITES`].
    DirectAcks(WriteAcks),
    /// About the tables of an heir's ancestor. Since [`Version::SAFEGUARDS`].
    Tables(crate::partitions::TableMessage),
    /// Between a node that stops or has started, and its witnesses. Since [`Version::SAFEGUARDS`].
    Witness(crate::witness::Message),
    /// From the controller, in answer to a report: the nodes that have been given up. Since [`Version::SAFEGUARDS`].
    GivenUp(Vec<NodeId>),
    /// About whether the store has some objects. Since [`Version::SAFEGUARDS`], and before it between builds that speak it.
    Look(tidelog_tiering::Look),
    /// The sender is timing its link, and wants an answer. Since [`Version::SAFEGUARDS`].
    Padding(Bytes),
    /// That answer.
    PaddingArrived,
    /// From the controller, which cannot fetch the pages of the map that this call needs. Since [`Version::SAFEGUARDS`].
    Listing(Call, Box<Request>),
    /// On behalf of a node that was given up. Since [`Version::SAFEGUARDS`].
    WantHistory(PartitionId),
    /// The answer, from a holder that has one.
    History(PartitionId, tidelog_storage::History),
    /// Goes ahead of all that the metadata group and the shards say while a branch is due. Since [`Version::SAFEGUARDS`].
    Causes(Vec<Cause>),
    /// "A node is in touch with a fork of our history, whose latest branch has this index." Since [`Version::SAFEGUARDS`].
    Disputed(u64),
    /// From the controller: "what have you of the sealed partition that has this ending?" Since [`Version::SAFEGUARDS`].
    WantShare(PartitionId, Ending),
}

impl PeerMessage {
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MapUpdate {
    /// Encoded changes with their indexes: all that there are from the first index to the last.
    Changes { after: u64, changes: Vec<(u64, Bytes)> },
    /// An encoded map.
    Whole(Bytes),
    /// As `Changes`, from a map that has a stamp. Since [`Version::SAFEGUARDS`].
    Following { after: Point, changes: Vec<(u64, Bytes)> },
}

/// What a node that is short of memory asks of its partitions' leaders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shortage {
    pub refuses_new_keys: bool,
    /// Partitions with this many sessions should roll.
    pub too_many_producers: Option<usize>,
}

/// Business for the leader of the metadata group.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ControllerRequest {
    Report(Report),
    Outcome(IntentId, Decision),
    /// For the next catalogue: a coordinator shard, how far it has got, and its groups' commits.
    Commits(u32, u64, Commits),
    /// A call that only the latest map can answer.
    Call(Call, Request),
    /// What a run of a node has of the partitions that are being sealed by force.
    Survivors(NodeId, BootId, Vec<tidelog_control::Survivor>),
    /// What `status` should say of a node's disk. Since [`Version::SAFEGUARDS`].
    Notices(NodeId, crate::notices::Notices),
    /// The nodes that the sender has been told to give up. Since [`Version::SAFEGUARDS`].
    GivenUp(Vec<NodeId>),
    /// A report that has [waits](Report::waits). Only heirs wait, so it is not sent before [`Version::SAFEGUARDS`].
    ReportWithWaits(Report, Vec<tidelog_control::Wait>),
    /// Open partitions that wait for a jump, since their logs may have gone back in time. Since [`Version::SAFEGUARDS`].
    Copied(Vec<PartitionId>),
    /// Sealed partitions that a node has from a history which is left, and is to be a holder of. Since [`Version::SAFEGUARDS`].
    HandedOn(NodeId, Vec<PartitionId>),
    /// The answer to [`PeerMessage::WantShare`].
    Share((NodeId, BootId), (PartitionId, Ending), tidelog_control::Holding),
}

impl ControllerRequest {
    pub fn of(mut report: Report) -> Self {
        match std::mem::take(&mut report.waits) {
            waits if waits.is_empty() => Self::Report(report),
            waits => Self::ReportWithWaits(report, waits),
        }
    }
}

/// A step in the transfer of one message, which is about the map or about a group's log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Fragment {
    pub subject: LogId,
    /// Counts the sender's transfers.
    pub transfer: u64,
    pub body: FragmentBody,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FragmentBody {
    Data {
        at: usize,
        bytes: Bytes,
        total_bytes: usize,
    },
    /// The receiver has this many bytes.
    Ack(usize),
}
