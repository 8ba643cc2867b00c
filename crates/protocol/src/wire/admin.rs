//! Requests that change or describe the cluster. The controller answers them.

use serde::{Deserialize, Serialize};

use crate::{
    Address, ClusterId, HashFunction, KeyHash, Member, NodeId, Numbered, Offset, Partition, PartitionId,
};
use crate::{Credential, CredentialId, Hidden, KinesisChange, Stream, StreamSettings, Version, Versions};

/// New for each change that a client wants, and repeated when it asks again. It lets the
/// controller give a retry the first attempt's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Nonce(pub u64);

/// The one obstacle to a stop that an operator may overrule. Clients compare it, so the words must not change.
pub const SLOW_DISKS: &str = "the nodes' disks are slow, so writes may wait over 5 s for a failover";

/// Something to ask of the controller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a request lives only until it is answered")]
pub enum AdminRequest {
    /// Answered with [`AdminResponse::Status`].
    Status,
    /// Answered with [`AdminResponse::Streams`].
    ListStreams,
    /// Answered with [`AdminResponse::Description`].
    Describe {
        /// The stream's name.
        stream: String,
        /// Whether sealed partitions are wanted too.
        lineage: bool,
    },
    /// Makes a change, once. A secured node fills in whose it is, so that the metadata group can refuse a credential
    /// that the node does not yet know to be revoked.
    Change(Nonce, AdminChange, Option<CredentialId>),
    /// What [`AdminChange::ForceSeal`] would put at risk. Answered with [`AdminResponse::Risks`].
    AssessForceSeal(String, PartitionId),
    /// Answered with [`AdminResponse::Credentials`].
    ListCredentials,
    /// Trades a ticket for the secret of the credential that it claims. The node that is asked answers,
    /// with [`AdminResponse::Secret`].
    Claim(Hidden),
    /// What stopping the node at this address would halt. Answered with [`AdminResponse::Obstacles`].
    SafeToStop(Address),
    /// The topics from before [`Version::SAFEGUARDS`] that have yet to be read. Answered with [`AdminResponse::Streams`],
    /// from that version on.
    ListUnreadTopics,
    /// As [`Self::ListStreams`], but only those that the caller may write or read. A secured node fills in which those are.
    ListUsableStreams(super::kafka_group::Rights),
    /// Answered with [`AdminResponse::Sizes`].
    Sizes(String),
}

/// A change to the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminChange {
    /// Makes a stream.
    CreateStream {
        /// Its name.
        name: String,
        /// How many equal partitions it starts with.
        partitions: u32,
        /// How it places keys.
        hash: HashFunction,
        /// How it is kept.
        settings: StreamSettings,
    },
    /// Replaces a stream's settings.
    ConfigureStream(String, StreamSettings),
    /// Deletes a stream and all its records.
    DeleteStream(String),
    /// Answered with [`AdminResponse::Resharded`] once the outcome is published.
    Reshard(String, Reshard),
    /// Moves everything off the node at this address. [`NodeStatus::drained`] says when that is done.
    Drain(Address),
    /// Lets a draining node take load again.
    Undrain(Address),
    /// Ends a partition that has lost its majority for good, with whatever its best surviving replica
    /// holds. **Saved records may be lost.** Answered with [`AdminResponse::Resharded`]. It is taken as consent to what is
    /// at risk when it arrives, but never to giving up a sealed partition.
    ForceSeal(String, PartitionId),
    /// Gives a new credential its rights.
    Issue(Credential),
    /// Takes them away for good.
    Revoke(CredentialId),
    /// Changes what a stream keeps for the Kinesis API.
    Kinesis(String, KinesisChange),
    /// Begins to archive to the object store at this URL, which a node has [claimed](super::StorePlan).
    UseStore(String),
    /// Forgets the node at this address, which must have stopped and hold nothing.
    RemoveNode(Address),
    /// Takes so many ids for Kafka's idempotent producers. Answered with [`AdminResponse::ProducerIds`].
    IssueProducerIds(u16),
    /// Raises the cluster version, for good. Every node must be up, and speak the new one.
    Upgrade(Version),
    /// Changes the settings of the stream with this name, or is answered [`AdminResponse::Outdated`].
    AmendStream(String, Box<Amendment>),
    /// Says that this is the real cluster, and no backup of it, so that it is to have the object store.
    TakeOverStore,
    /// Says that this topic's keys from before [`Version::SAFEGUARDS`] have all been claimed, from the partitions that were
    /// open in this [epoch](super::Routes::epoch), and whose they are.
    OldKeysClaimed(crate::StreamId, u64, super::Writers),
    /// A [`ForceSeal`](Self::ForceSeal) that does no more than this.
    ForceSealAsAgreed(String, PartitionId, Box<super::Consent>, super::OldCommits),
    /// Deletes the stream with this name, if it is still this one.
    DeleteThisStream(String, crate::StreamId),
    /// The same for [`Kinesis`](Self::Kinesis).
    KinesisOfThisStream(String, crate::StreamId, KinesisChange),
    /// Changes a credential's quota.
    ChangeQuota(CredentialId, crate::QuotaChange),
    /// Deletes the start of some slots of the topic that has this name and id.
    DeleteRecords(String, crate::StreamId, Vec<SlotCut>),
    /// Lets this topic be read again, though a loss may have left it with only a part of some of Kafka's transactions.
    AcceptTornTransactions(String),
    /// As [`AmendStream`](Self::AmendStream), but only if the stream has been configured so many times. Otherwise it is answered with
    /// [`AdminResponse::Revision`].
    AmendRevision(String, Box<Amendment>, u64),
    /// Lets a [drill](super::RestoreAs::Drill) take records.
    AllowWrites,
    /// Lets groups that have no commits in this stream begin where they choose, though a loss may have taken their commits.
    AdmitGroups(String),
    /// Changes a credential's rights. A withdrawal is answered as a [revocation](Self::Revoke) is.
    ChangeRights(CredentialId, crate::RightsChange),
}

/// New settings, and those that they were made from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Amendment {
    /// The stream that was read.
    pub stream: crate::StreamId,
    /// What it had then, and must still have.
    pub from: StreamSettings,
    /// What it is to have.
    pub to: StreamSettings,
}

/// A way to seal partitions and open others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reshard {
    /// One into two. The hash begins the right child, and by default halves the range.
    Split(PartitionId, Option<KeyHash>),
    /// Two neighbours, in either order, into one.
    Merge(PartitionId, PartitionId),
    /// One into one.
    Roll(PartitionId),
}

/// The controller's answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminResponse {
    /// The change is made.
    Done,
    /// How the cluster is.
    Status(ClusterStatus),
    /// Every stream, by name.
    Streams(Vec<Stream>),
    /// One stream.
    Description(Description),
    /// How a reshard ended.
    Resharded(ReshardOutcome),
    /// Each partition that a forced seal would end.
    Risks(Vec<Risk>),
    /// Every credential, revoked or not.
    Credentials(Vec<Credential>),
    /// A credential's secret.
    Secret(Hidden),
    /// Ids that are above all earlier ones.
    ProducerIds(std::ops::Range<u64>),
    /// Why a node should not be stopped now. There are none if that is safe. Or why a stream that is deleted may still save records.
    Obstacles(Vec<String>),
    /// Nothing has changed, since the settings are no longer those that were read.
    Outdated,
    /// What one copy of a stream's records takes before compression, by the hashes of its partitions, which may overlap.
    Sizes(Vec<(crate::HashRange, u64)>),
    /// Nothing has changed, since the stream has been configured this many times.
    Revision(u64),
}

/// What forcing a seal would mean for one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Risk {
    /// The partition: the one named, or another in the same unfinished reshard.
    pub partition: PartitionId,
    /// Its hashes.
    pub range: crate::HashRange,
    /// Its replicas that are gone. Records that only they hold will be lost.
    pub lost: Vec<Address>,
    /// Its other replicas.
    pub survivors: Vec<Address>,
    /// The offsets that its last leader reported, if one did. It may have saved more after that. Of a sealed partition,
    /// those that would be lost: the survivors have the ones before.
    pub reported: Option<std::ops::Range<Offset>>,
}

/// How a reshard that was begun ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReshardOutcome {
    /// These children are open.
    Done(Vec<PartitionId>),
    /// The parents go on as before.
    RolledBack,
}

/// How the cluster is.
#[derive(Clone, Debug, PartialEq, Numbered)]
#[named_in_text]
pub struct ClusterStatus {
    /// Its name.
    pub cluster: ClusterId,
    /// What keeps some data from having its full count of good replicas. Empty when it is healthy.
    pub problems: Vec<String>,
    /// What needs attention, but leaves it healthy.
    pub warnings: Vec<String>,
    /// The leader of the metadata group, if the node that answered could reach one.
    pub leader: Option<Address>,
    /// The voters of the metadata group.
    pub voters: Vec<Address>,
    /// How many nodes the load calls for.
    pub wanted_nodes: usize,
    /// Every node.
    pub nodes: Vec<NodeStatus>,
    /// Its object store, if it has one.
    pub store: Option<super::StoreStatus>,
    /// Which formats and features its nodes may use.
    pub version: Version,
}

/// How one node is.
#[derive(Clone, Debug, PartialEq, Numbered)]
#[named_in_text]
pub struct NodeStatus {
    /// Who and where it is.
    pub member: Member,
    /// The nodes that may fail together with it.
    pub zone: String,
    /// The cluster versions that its build speaks.
    pub versions: Versions,
    /// Whether it has been heard from lately.
    pub up: bool,
    /// Whether it has been told to give up its load.
    pub draining: bool,
    /// Whether it is draining and holds nothing any more, so that it is safe to stop.
    pub drained: bool,
    /// Whether it is one of those to drain, since the cluster has more nodes than it wants.
    pub surplus: bool,
    /// How many open partitions it has a replica of.
    pub open_replicas: u32,
    /// How many of them it leads.
    pub leads: u32,
    /// How many sealed partitions it is to hold.
    pub sealed_replicas: u32,
    /// How many of its replicas are catching up or being copied.
    pub repairing: u32,
    /// How many log entries it acknowledged after about each wait, between its last two reports.
    pub commit_waits: Vec<(std::time::Duration, u64)>,
}

/// A stream at one moment. Its open partitions tile the hash space.
#[derive(Clone, Debug, PartialEq, Numbered)]
#[named_in_text]
pub struct Description {
    /// The stream.
    pub stream: Stream,
    /// Rises with every reshard.
    pub epoch: u64,
    /// Its partitions, in id order.
    pub partitions: Vec<PartitionStatus>,
    /// Every node that is named above.
    pub members: Vec<Member>,
    /// The newest of the sealed partitions that were wanted and are left out, because they may be millions.
    /// [`Request::LeftOut`](super::Request::LeftOut) lists them.
    pub left_out: Option<PartitionId>,
}

/// A partition, and what its leader last reported.
#[derive(Clone, Debug, PartialEq, Numbered)]
#[named_in_text]
pub struct PartitionStatus {
    /// The partition.
    pub partition: Partition,
    /// When it was opened.
    pub opened_at: crate::Timestamp,
    /// When it was sealed, if it has been.
    pub sealed_at: Option<crate::Timestamp>,
    /// Whether it has no parents, or retention has deleted them all.
    pub is_oldest: bool,
    /// Who leads it.
    pub leader: Option<NodeId>,
    /// Whether it is a parent in an intent that has no outcome yet.
    pub resharding: bool,
    /// Whether a restore from the object store would include it.
    pub archived: bool,
    /// One past its last record, when last heard.
    pub next_offset: Offset,
    /// Its recent load.
    pub records_per_s: f64,
    /// Its recent load.
    pub bytes_per_s: f64,
}

/// A place in a slot: all its records from the slot offset on have at least the native offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotCut {
    /// The slot.
    pub slot: u32,
    /// The slot offset.
    pub slot_offset: u64,
    /// The native offset.
    pub offset: crate::Offset,
    /// Whether the records before it are to be deleted. If not, it shows only whether the slot still has any.
    pub deletes: bool,
}
