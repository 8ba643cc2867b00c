//! Kafka's consumer groups: what the node that a Kafka client is connected to asks of the group's coordinator.
//!
//! A Kafka broker sees each request once, and in order. A call here may come twice, late, or after its client has
//! moved to another node. So joins and commits carry a [`Ticket`], by which the coordinator tells the older from the newer.
//! No call is held either: while a rebalance goes on the answer is [`Answer::Wait`], and the node asks again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Nonce;
use super::kafka_consumers::{Assigned, Beat, ConsumerGroup, Topics};
use crate::StreamId;

/// The longest text that may be committed with an offset, as in Kafka.
pub const MAX_METADATA_BYTES: usize = 4096;

/// Something to do to one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Answered with [`Answer::Ticket`].
    TakeTicket,
    /// Answered with [`Answer::Joined`], or with [`Answer::Wait`].
    Join(Join),
    /// Asks again how a join has ended. It changes nothing.
    AwaitJoin(MemberName),
    /// Answered with [`Answer::Synced`], or with [`Answer::Wait`]. The leader gives each member's assignment.
    Sync(Speaker, BTreeMap<String, Bytes>),
    /// Keeps a member's session alive.
    Heartbeat(Speaker),
    /// Removes a member. A static one may be named by its instance alone.
    Leave(Nonce, MemberName),
    /// Stores offsets. Only a member may, unless the group has none.
    Commit(Option<Speaker>, Stamp, Offsets),
    /// Answered with [`Answer::Offsets`]: those of these topics' slots, or all.
    Fetch(Option<Slots>),
    /// Answered with [`Answer::Description`], or with [`Answer::Consumers`].
    Describe,
    /// Forgets the offsets of these slots.
    DeleteOffsets(Nonce, Slots),
    /// Forgets a group without members.
    Delete(Nonce),
    /// As [`Self::Join`], but a static consumer that comes back with other topics causes a rebalance. Gateways send only
    /// this. The logs from before cluster version 4 have the other.
    JoinComparingTopics(Join),
    /// A heartbeat of the consumer protocol. Answered with [`Answer::Assigned`], unless it leaves.
    Beat(Beat),
    /// The topics that the subscription of the member with this id stands for, after its beat with this stamp.
    Resolve(String, Stamp, Topics),
    /// As [`Self::Fetch`], but answered with [`Answer::StableOffsets`], or with [`Answer::HeldOffsets`] if it names slots.
    FetchStable(Option<Slots>),
}

/// The names of the streams on which the caller has the right that its action needs. A secured node fills this in,
/// whatever its client has put there. A group is closed to whoever lacks one of the topics that it has offsets of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rights {
    /// Every stream.
    All,
    /// Only these.
    Only(Vec<String>),
    /// Those that match any of these [patterns](crate::matches_pattern). In old entries a pattern is among [`Only`](Self::Only), and matches nothing.
    Matching(Vec<String>),
}

/// A place in the log of a group's shard. Whoever asks later gets a higher one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    /// The entry.
    pub index: u64,
    /// The request's place in it.
    pub step: u32,
}

/// Orders commits: by their connection's ticket, and then as they arrived on that connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// Taken before the connection's first commit, and again at each sync.
    pub ticket: Ticket,
    /// Rises with each commit.
    pub seq: u64,
}

/// Names a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberName {
    /// Kafka's member id. It is never used for a second member.
    pub id: String,
    /// A static member's `group.instance.id`, which outlives its restarts.
    pub instance: Option<String>,
}

/// A member, and the generation that it believes in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Speaker {
    /// Who it is.
    pub name: MemberName,
    /// What its last join gave it.
    pub generation: i32,
}

/// A member asks to be part of the next generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    /// Who asks.
    pub name: MemberName,
    /// Its id has only just been made. Otherwise an id that the group does not know is that of a member that it has expelled.
    pub is_new: bool,
    /// Taken for this join.
    pub ticket: Ticket,
    /// `consumer` or `connect`, for example. All members must agree.
    pub protocol_type: String,
    /// The rest of what it says of itself.
    pub profile: Profile,
}

/// What a member said of itself when it last joined.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// Its `client.id`.
    pub client_id: String,
    /// Where it connected from.
    pub host: String,
    /// It is expelled once it has been quiet for this long.
    pub session_timeout: Duration,
    /// A rebalance waits this long for it.
    pub rebalance_timeout: Duration,
    /// The assignors that it has, its favourite first, each with a subscription that only the leader reads.
    pub protocols: Vec<(String, Bytes)>,
}

/// Some slots of some topics, by the topic's name.
pub type Slots = BTreeMap<String, BTreeSet<u32>>;
/// Offsets, by the topic's name.
pub type Offsets = BTreeMap<String, TopicOffsets>;

/// Offsets in one topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicOffsets {
    /// They mean nothing in a later stream of the same name.
    pub stream: StreamId,
    /// By slot.
    pub slots: BTreeMap<u32, Committed>,
}

/// What a client commits for one slot. The coordinator reads none of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// The next slot offset to read.
    pub offset: i64,
    /// Whatever the application keeps with it.
    pub metadata: String,
}

/// What came of an [`Action`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It is done.
    Done,
    /// Other members have yet to do their part.
    Wait,
    /// Higher than any that was given before.
    Ticket(Ticket),
    /// The member is part of a generation.
    Joined(Joined),
    /// The member's assignment, which the group has committed.
    Synced(Synced),
    /// Those that there are.
    Offsets(Offsets),
    /// The group and its members.
    Description(Summary, Vec<MemberDescription>),
    /// The groups of one shard, by name, and how many shards there are.
    Groups(Vec<(String, Summary)>, u32),
    /// What a member of the consumer protocol may read.
    Assigned(Assigned),
    /// A group of such members.
    Consumers(ConsumerGroup),
    /// Those that there are, and the slots whose offsets a transaction may be about to change.
    StableOffsets(Offsets, Slots),
    /// The same, from a coordinator that has gone on after a loss, where the group may have to wait for an operator.
    HeldOffsets(Offsets, Slots, Held),
}

/// The topics in which a group's consumers are not told where to resume, since a loss may have taken their commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// The group's name.
    pub group: String,
    /// By name.
    pub topics: BTreeMap<String, Hold>,
}

/// Why a group waits in a topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    /// A slot that it asks for has no commit. Nothing tells one that never had any from one whose first is lost, so it waits to be
    /// reset or admitted.
    NoCommits,
    /// Its commits there are [in doubt](super::Commits::doubt), so it waits to be reset.
    InDoubt,
    /// A slot that it asks for has no commit, and the group is in doubt. Its job may have written that slot's output, so it waits to be reset.
    FirstCommitInDoubt,
}

/// A generation, as one of its members is told of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joined {
    /// Its number.
    pub generation: i32,
    /// The assignor that was chosen.
    pub protocol: String,
    /// The id of the member that assigns.
    pub leader: String,
    /// The generation has its assignments already.
    pub is_assigned: bool,
    /// For the leader alone: each member and its subscription.
    pub members: Vec<(MemberName, Bytes)>,
}

/// A member's part in a generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Synced {
    /// As the leader gave it.
    pub assignment: Bytes,
    /// The group's.
    pub summary: Summary,
    /// For the member's commits. It is higher than that of any commit of an earlier generation.
    pub ticket: Ticket,
}

/// A group in a few words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Where it is in a rebalance.
    pub phase: Phase,
    /// That of its latest members. It is empty if there have been none.
    pub protocol_type: String,
    /// The assignor of its generation.
    pub protocol: String,
    /// How many members it has.
    pub members: u32,
}

/// The states of a group, by Kafka's names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It has only offsets.
    #[default]
    Empty,
    /// It waits for its members to join again.
    PreparingRebalance,
    /// It waits for the leader's assignments.
    CompletingRebalance,
    /// Each member has its assignment.
    Stable,
    /// Under the consumer protocol, some member has slots to release or to gain.
    Reconciling,
    /// None has. Kafka calls this `Stable` too.
    Reconciled,
    /// It has only offsets, and its last members were of the consumer protocol. Kafka calls this `Empty` too.
    Deserted,
}

/// One member of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberDescription {
    /// Who it is.
    pub name: MemberName,
    /// Its `client.id`.
    pub client_id: String,
    /// Where it connected from.
    pub host: String,
    /// What it said for the group's assignor.
    pub subscription: Bytes,
    /// What the leader last gave it.
    pub assignment: Bytes,
}

/// Why an [`Action`] was not done. All but the first have a Kafka error code of nearly the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Error {
    /// Something with a later ticket has been done. Only the client can say whether it still wants this.
    Superseded,
    /// It is not a member, or no longer is.
    UnknownMember,
    /// Its instance has been taken over by another member.
    FencedInstance,
    /// The group has moved on to another generation.
    IllegalGeneration,
    /// The member must join again.
    RebalanceInProgress,
    /// It has no assignor in common with the others.
    InconsistentProtocol,
    /// The name is empty or too long.
    InvalidGroupId,
    /// The session timeout is out of bounds.
    InvalidSessionTimeout,
    /// The request is too large, or the group or its shard has no room for it.
    TooLarge,
    /// There is no such group.
    GroupNotFound,
    /// The group has members.
    NonEmptyGroup,
    /// The group is another credential's, or has offsets of a topic on which the caller has no right.
    Unauthorized,
    /// The member was never given that epoch, and must join again.
    FencedEpoch,
    /// The member has released slots since that epoch.
    StaleEpoch,
    /// Its instance's last member has not left.
    UnreleasedInstance,
}

impl Action {
    /// The join, if it is either kind.
    pub fn join(&self) -> Option<&Join> {
        if let Self::Join(join) | Self::JoinComparingTopics(join) = self { Some(join) } else { None }
    }

    /// The member that it comes from.
    pub fn member(&self) -> Option<&MemberName> {
        match self {
            Self::Join(Join { name, .. })
            | Self::JoinComparingTopics(Join { name, .. })
            | Self::AwaitJoin(name) => Some(name),
            Self::Sync(it, _) | Self::Heartbeat(it) | Self::Commit(Some(it), ..) => Some(&it.name),
            Self::Beat(beat) => Some(&beat.speaker.name),
            _ => None,
        }
    }
}

impl Rights {
    /// Whether they cover the topic.
    pub fn cover(&self, topic: &str) -> bool {
        match self {
            Self::All => true,
            Self::Only(topics) => topics.iter().any(|it| it == topic),
            Self::Matching(patterns) => patterns.iter().any(|it| crate::matches_pattern(it, topic)),
        }
    }

    /// The rights over these names and patterns.
    pub fn over(streams: Vec<String>) -> Self {
        if streams.iter().any(|it| it.contains('*')) { Self::Matching(streams) } else { Self::Only(streams) }
    }

    /// Those names and patterns, unless they are over every stream.
    pub fn streams(&self) -> Option<&[String]> {
        match self {
            Self::All => None,
            Self::Only(streams) | Self::Matching(streams) => Some(streams),
        }
    }
}

impl Stamp {
    /// Gives the stamp for a commit, and moves on.
    pub fn take(&mut self) -> Self {
        self.seq += 1;
        *self
    }
}

impl From<Ticket> for Stamp {
    fn from(ticket: Ticket) -> Self {
        Self { ticket, seq: 0 }
    }
}
