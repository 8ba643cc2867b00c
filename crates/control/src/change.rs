//! The entries of the metadata group's log.
//!
//! A change may be stale by the time it commits, so the map checks each one as it applies it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{Bootstrap, Nonce, Refusal, Reshard};
use tidelog_protocol::{
    Address, BootId, ClusterId, Credential, CredentialId, Decision, Ending, HashFunction, Intent, IntentId,
    KinesisChange, LogId, LogPosition, Member, NodeId, Numbered, PartitionId, StreamId, StreamSettings,
    Timestamp, Version, Versions,
};

use crate::{Attempt, Map, Object, Remains};

/// One step in the life of the map.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Names the cluster and its first nodes. Only the first one counts.
    Bootstrap(Bootstrap),
    /// A node has joined or restarted.
    Register(Registration),
    /// Drops a node, if nothing names it any more.
    Forget(NodeId),
    /// What a client asked for, or why it cannot be had. Refusals go through the log too, or a late
    /// duplicate of the request could succeed after the client had been told no. It is refused if the
    /// client's credential has been revoked by then.
    Asked(Nonce, Result<Edit, Refusal>, Option<CredentialId>),
    /// Begins a reshard that nobody asked for.
    Reshard(Plan),
    /// Ends an intent with what its deciding parent made of it.
    Publish {
        /// The intent.
        intent: IntentId,
        /// Its outcome.
        decision: Decision,
        /// When the controller heard.
        at: Timestamp,
    },
    /// Moves sealed files. No partition is left with fewer holders than it had replicas.
    MoveFiles {
        /// Nodes that are to fetch a copy.
        add: Vec<(PartitionId, NodeId)>,
        /// Nodes that may delete theirs.
        drop: Vec<(PartitionId, NodeId)>,
    },
    /// Deletes a stream's oldest sealed partitions.
    Expire {
        /// The stream.
        stream: StreamId,
        /// The newest one to go, in the order in which they were sealed.
        through: PartitionId,
    },
    /// Names the nodes that should vote in the metadata group, or in a coordinator shard.
    SetVoters(LogId, Vec<NodeId>),
    /// Ends a forced seal.
    ForcedSeal(ForcedSeal),
    /// Names the nodes that are too slow to lead, or to be a client's entry node.
    Slow(BTreeSet<NodeId>),
    /// These nodes, and no others, have stopped reporting.
    Silent(BTreeSet<NodeId>),
    /// Moves history towards the object store.
    Archive(Archival),
    /// Begins the cluster with a [restored](Map::restored) map, unless it has begun.
    Restore(Box<Map>),
    /// The load calls for this many nodes.
    WantedNodes(usize),
    /// As [`Expire`](Self::Expire), unless the stream's retention has changed since. From [`Version::SAFEGUARDS`] on.
    ExpireUnder {
        /// The stream.
        stream: StreamId,
        /// The newest one to go.
        through: PartitionId,
        /// What the controller went by.
        retention: tidelog_protocol::Retention,
    },
    /// These sealed partitions are to keep so many of their holders. Since [`Version::SAFEGUARDS`].
    Recount(Vec<(PartitionId, u8)>),
    /// The [steady time](Map::steady_time) has reached this. Since [`Version::SAFEGUARDS`].
    Elapsed(Timestamp),
    /// None of this deleted stream's partitions can save a record any more, so its name is free.
    DeletionHeard(StreamId),
    /// Every shard has taken in the groups of a restore, so the map need not keep them. Since [`Version::SAFEGUARDS`].
    Inherited,
    /// As [`ForcedSeal`](Self::ForcedSeal), with the first entry of each term in the logs that it keeps. From
    /// [`Version::SAFEGUARDS`] on.
    ForcedSealWithTerms(ForcedSeal, Vec<(PartitionId, Vec<LogPosition>)>),
    /// The same, where these parents are cut short of what a child of theirs has inherited.
    ForcedSealWithGaps(ForcedSeal, Vec<(PartitionId, Vec<LogPosition>)>, Vec<PartitionId>),
    /// A leader has taken office, and this is its [stamp](crate::Point). From [`Version::SAFEGUARDS`] on.
    Elected(u32),
    /// Begins a new history. From [`Version::SAFEGUARDS`] on.
    Branch(crate::Branch),
    /// As [`ForcedSealWithTerms`](Self::ForcedSealWithTerms), where folders have been moved and nothing is known to be lost.
    ForcedSealOfAMove(ForcedSeal, Vec<(PartitionId, Vec<LogPosition>)>),
    /// As [`MigrateWhole`](Self::MigrateWhole), from each replica's own map. It is only replayed.
    Migrate(Version, crate::Branch),
    /// Moves a round of compaction on.
    Compact(crate::RoundStep),
    /// A transaction is about to begin in this topic, or else in a group.
    Transacting(Option<StreamId>),
    /// As [`ExpireUnder`](Self::ExpireUnder), unless a partition has been rewritten since. From [`Version::FIFTH`] on.
    ExpireAsJudged(Expiry),
    /// Adds to the [late commits](Map::late_commits). Only cluster version 5 wrote it.
    LateCommits(std::collections::BTreeSet<tidelog_protocol::TransactionId>),
    /// Every node has reported a map that has a topic's unheard settings.
    SettingsHeard {
        /// The topic.
        stream: StreamId,
        /// The index of those settings.
        index: u64,
        /// The [steady time](Map::steady_time).
        at: Timestamp,
    },
    /// Holders have measured these sealed files.
    Measured(Vec<(PartitionId, crate::StoredSize)>),
    /// Raises this map, the leader's, from an older build to this version, whatever its nodes last registered. Replicas that began
    /// from different snapshots may have made different maps of the old entries, and all take this one.
    ///
    /// It is its leader's first change, so it does the work of a [`Branch`](Self::Branch) too, or of [`Elected`](Self::Elected) if
    /// that has no causes.
    MigrateWhole(Version, crate::Branch, Box<Map>),
}

/// A deletion of a stream's oldest sealed partitions, and what the controller went by.
#[derive(Clone, Debug, PartialEq, tidelog_protocol::Numbered)]
pub struct Expiry {
    /// The stream.
    pub stream: StreamId,
    /// The newest one to go, in the order in which they were sealed.
    pub through: PartitionId,
    /// The stream's retention.
    pub retention: tidelog_protocol::Retention,
    /// The [index](Map::index) of the map.
    pub judged_at: u64,
    /// Whether the retention's limit counted stored bytes.
    #[number(1)]
    pub counts_stored_bytes: bool,
    /// With these, the map checks that nothing in it is still needed. An older release's entry has none.
    #[number(2)]
    pub grounds: Option<crate::Grounds>,
}

impl Change {
    /// Whether it begins a new history.
    pub fn is_branch(&self) -> bool {
        matches!(self, Self::Branch(_))
            || matches!(self, Self::Migrate(_, it) | Self::MigrateWhole(_, it, _) if !it.causes.is_empty())
    }

    /// The stamp that it gives the map, if any.
    pub fn stamp(&self) -> Option<u32> {
        match self {
            Self::Elected(stamp) => Some(*stamp),
            Self::Branch(it) | Self::Migrate(_, it) | Self::MigrateWhole(_, it, _) => Some(it.stamp),
            _ => None,
        }
    }
}

/// A step of archiving.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Archival {
    /// Ends some attempts, and begins others.
    Uploads {
        /// Each with the object that has been read back, or with none if it is given up.
        end: Vec<(PartitionId, Attempt, Option<Object>)>,
        /// Each with the holder that is to upload it.
        begin: Vec<(PartitionId, NodeId)>,
    },
    /// The newest catalogue names these partitions' objects, and their ancestors'.
    Catalogued(Vec<PartitionId>),
    /// Takes archived partitions from their holders. Only now may a node delete its file.
    Release(Vec<PartitionId>),
    /// Begins an attempt to write a page of so many of a stream's oldest partitions.
    BeginPage(StreamId, usize),
    /// Ends it. If the page has been written and read back, those partitions leave the map.
    EndPage {
        /// The attempt.
        attempt: Attempt,
        /// Whether it worked.
        is_written: bool,
    },
    /// The newest catalogue is this other cluster's. If the id is its own, that is a copy of it, or it is the copy.
    Replaced(ClusterId),
    /// Comes before each catalogue, so that no copy of the cluster takes that for [its own](Map::follows).
    Stamp {
        /// A random number.
        stamp: u64,
        /// The index of a stamp that has reached the store, or zero.
        stored: u64,
    },
    /// The store lacks these objects. Those whose partitions still have a holder are uploaded again.
    Missing(Vec<(PartitionId, Attempt)>),
    /// Lets the next catalogue follow this one, which is not in the map's past, if an operator has asked for that.
    TakeOver(crate::Superseded),
    /// Comes before a stamp if the cluster may be a clone. No object so far is deleted, until the next or a takeover.
    Keep,
    /// They have been kept for [long enough](crate::Policy::keep_after_boot), and the cluster still has the store.
    StopKeeping,
    /// The objects that compaction had replaced by this steady time have outlived the [backup window](crate::Policy::backup_window).
    ExpireReplaced(Timestamp),
}

/// One run of one node, as it described itself.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Registration {
    /// Who and where it is.
    pub member: Member,
    /// The nodes that may fail together with it.
    pub zone: String,
    /// Where Kafka clients can dial it, if it listens for them.
    pub kafka: Option<Address>,
    /// The cluster versions that its build speaks.
    pub versions: Versions,
    /// The run.
    pub boot: BootId,
    /// How much of the map it had seen, which proves that it was running at least that late.
    pub map_index: u64,
}

/// A client's request, with the controller's choices filled in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edit {
    /// Makes a stream, whose first partitions are open at once.
    CreateStream(NewStream),
    /// Replaces a stream's settings.
    ConfigureStream(StreamId, StreamSettings),
    /// Deletes a stream, and ends its intents.
    DeleteStream(StreamId),
    /// Begins a reshard. The answer comes with its outcome.
    Reshard(Plan),
    /// Starts or stops moving everything off a node.
    SetDraining(NodeId, bool),
    /// Begins a forced seal. The answer comes with its [`ForcedSeal`].
    Condemn(PartitionId),
    /// Adds a credential.
    Issue(Credential),
    /// Revokes one.
    Revoke(CredentialId),
    /// Changes what a stream keeps for the Kinesis API, as asked at this time.
    Kinesis(StreamId, KinesisChange, Timestamp),
    /// Names the object store.
    UseStore(String),
    /// Drops a node that has stopped, if nothing names it.
    RemoveNode(NodeId),
    /// Takes so many ids for Kafka's idempotent producers.
    IssueProducerIds(u16),
    /// Raises the cluster version, if every node speaks the new one.
    Upgrade(Version),
    /// Empties a sealed partition that has lost every copy, and gives it these holders.
    GiveUpHistory(PartitionId, Vec<NodeId>),
    /// Replaces a stream's settings, if they are still those that were read. From [`Version::SAFEGUARDS`] on.
    AmendStream(Box<tidelog_protocol::wire::Amendment>),
    /// Replaces a stream's settings, unless that may undo another change. From [`Version::SAFEGUARDS`] on.
    ReplaceSettings(StreamId, StreamSettings, Option<tidelog_protocol::Digest>),
    /// Has the leader take the object store over. From [`Version::SAFEGUARDS`] on.
    TakeOverStore,
    /// Notes that a topic's slots know the keys that it had before [`Version::SAFEGUARDS`].
    OldKeysClaimed(StreamId, u64, tidelog_protocol::wire::Writers),
    /// Lets heirs go on without the keys that they wait for. From [`Version::SAFEGUARDS`] on.
    Waive(Vec<crate::Wait>),
    /// As [`GiveUpHistory`](Self::GiveUpHistory), but it keeps what a holder's log has. From [`Version::SAFEGUARDS`] on.
    KeepStart(Box<Cut>),
    /// As [`GiveUpHistory`](Self::GiveUpHistory), for a released partition whose object is missing or damaged. It may be in a page.
    GiveUpObject(Box<tidelog_protocol::Partition>),
    /// Changes a credential's quota.
    ChangeQuota(CredentialId, tidelog_protocol::QuotaChange),
    /// Raises the starts of some of a topic's slots.
    DeleteRecords(StreamId, Vec<tidelog_protocol::wire::SlotCut>),
    /// Lets a [torn](Map::torn_topics) topic be read again.
    AcceptTornTransactions(StreamId),
    /// As [`KeepStart`](Self::KeepStart), but it keeps a holder's draft that has this checksum.
    KeepDraft(Box<Cut>, u64),
    /// Gives up an object that is missing or damaged, and keeps what a node has instead. From [`Version::FIFTH`] on.
    ReplaceObject(Box<Replacement>),
    /// As [`AmendStream`](Self::AmendStream), if the stream has been configured so many times. From [`Version::FIFTH`] on.
    AmendRevision(Box<tidelog_protocol::wire::Amendment>, u64),
    /// As [`ConfigureStream`](Self::ConfigureStream), asked at this time.
    ConfigureStreamAt(StreamId, StreamSettings, Timestamp),
    /// As [`AmendRevision`](Self::AmendRevision), or without a revision [`AmendStream`](Self::AmendStream), asked at this time.
    AmendAt(Box<tidelog_protocol::wire::Amendment>, Option<u64>, Timestamp),
    /// Lets a drill take records.
    AllowWrites,
    /// Takes each group that has no commits in a stream for a new one, until the next loss.
    AdmitGroups(StreamId),
    /// Changes a credential's rights.
    ChangeRights(CredentialId, tidelog_protocol::RightsChange),
}

/// What takes the place of a sealed partition's object.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replacement {
    /// The partition.
    pub partition: PartitionId,
    /// That of the object which was found to be bad.
    pub attempt: Attempt,
    /// What is kept, if anything is, with its checksum if it is a draft.
    pub kept: Option<(Cut, Option<u64>)>,
    /// Its holders, if it has been released.
    pub holders: Vec<NodeId>,
}

/// Where a sealed partition is to end instead.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// The partition.
    pub partition: PartitionId,
    /// The ending that the nodes were asked about.
    pub from: Ending,
    /// The best that one of them has.
    pub to: Ending,
    /// The first entry of each term up to there.
    pub terms: Vec<LogPosition>,
    /// That node, which must still be a holder.
    pub source: NodeId,
}

/// A stream that is about to be made.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct NewStream {
    /// Its name.
    pub name: String,
    /// How it places keys.
    pub hash: HashFunction,
    /// How it is kept.
    pub settings: StreamSettings,
    /// When it was asked for.
    pub at: Timestamp,
    /// The replicas of each of its first partitions, in hash order.
    pub replicas: Vec<Vec<NodeId>>,
}

/// An intent that has no ids yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The stream.
    pub stream: StreamId,
    /// What to do.
    pub reshard: Reshard,
    /// The replicas of each child, left first.
    pub replicas: Vec<Vec<NodeId>>,
}

/// What was left of some condemned partitions, and where their hashes go on.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct ForcedSeal {
    /// The partition that the operator named.
    pub partition: PartitionId,
    /// The best surviving log of each one that has any.
    pub remains: Vec<Remains>,
    /// The replicas of the new partitions, of which there are at most two.
    pub replicas: [Vec<NodeId>; 2],
    /// When the controller decided.
    pub at: Timestamp,
}

/// What applying a change did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// Every partition or reserved child whose standing, intent or holders changed.
    pub touched: Vec<PartitionId>,
    /// The intent that it began.
    pub begun: Option<IntentId>,
    /// The intents that it ended.
    pub ended: Vec<Intent>,
    /// The requests that now have an answer.
    pub answered: Vec<Nonce>,
}
