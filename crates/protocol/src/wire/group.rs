//! Consumer groups: members' heartbeats, and what an operator may ask. A coordinator answers them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::kafka_group::{self, Action, Offsets, Rights, Slots, TopicOffsets};
use super::{Nonce, Refusal, kafka_transaction};
use crate::{
    HashRange, KeyHash, MemberId, Numbered, Offset, PartitionId, RangeMap, StreamId, TransactionId,
    TransactionRun, codec,
};

/// How long after *sending* a heartbeat that was accepted a member may go on delivering.
pub const LEASE: Duration = Duration::from_secs(5);
/// While the group relies on a member's [`Lifeline`], it delivers only for this long after sending a probe or a
/// heartbeat that was answered.
pub const LIFELINE_LEASE: Duration = Duration::from_millis(550);
/// The longest name of a group, and the longest label of a member.
pub const MAX_NAME_BYTES: usize = 255;

/// Names a group. Each stream has its own names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupKey {
    /// The stream that it reads.
    pub stream: StreamId,
    /// What people call it.
    pub name: String,
}

/// Names a group of either kind.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum GroupName {
    /// One of a stream's own.
    Native(GroupKey),
    /// One of Kafka's, which may read many topics.
    Kafka(String),
}

impl GroupName {
    /// What people call it.
    pub fn name(&self) -> &str {
        let (Self::Native(GroupKey { name, .. }) | Self::Kafka(name)) = self;
        name
    }

    /// Which of `shards` shards has the group.
    pub fn shard(&self, shards: u32) -> u32 {
        match self {
            Self::Native(key) => key.shard(shards),
            Self::Kafka(name) => shard_of(name, shards),
        }
    }
}

/// Something to ask of a coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupRequest {
    /// Answered with [`GroupResponse::Groups`]: those in this shard of the groups' state.
    List(u32),
    /// Answered with [`GroupResponse::Description`].
    Describe(GroupKey),
    /// Makes a change, and is answered once that is committed.
    Change(GroupKey, GroupChange),
    /// Answered with [`GroupResponse::Kafka`]: the Kafka groups in this shard.
    ListKafka(u32, Rights),
    /// Something for the Kafka group of this name. It is answered with [`GroupResponse::Kafka`].
    Kafka(String, Rights, Box<Action>),
    /// Something about Kafka's transactions. It is answered with [`GroupResponse::Transaction`].
    Transaction(Box<kafka_transaction::Request>),
}

impl GroupRequest {
    /// The group that it is about, if it is about one.
    pub fn group(&self) -> Option<GroupName> {
        use kafka_transaction::Action::{Notify, NotifyAt, Stage};
        match self {
            Self::Describe(key) | Self::Change(key, _) => Some(GroupName::Native(key.clone())),
            Self::Kafka(name, ..) => Some(GroupName::Kafka(name.clone())),
            Self::Transaction(it) if matches!(it.action, Stage(..) | Notify(_) | NotifyAt(..)) => {
                Some(GroupName::Kafka(it.name.clone()))
            }
            Self::List(_) | Self::ListKafka(..) | Self::Transaction(_) => None,
        }
    }

    /// Which of `shards` shards can answer.
    pub fn shard(&self, shards: u32) -> u32 {
        match self {
            Self::List(shard) | Self::ListKafka(shard, _) => shard % shards.max(1),
            Self::Describe(key) | Self::Change(key, _) => key.shard(shards),
            Self::Kafka(name, ..) => shard_of(name, shards),
            Self::Transaction(it) if it.action == kafka_transaction::Action::List => it.shard % shards.max(1),
            Self::Transaction(it) => shard_of(&it.name, shards),
        }
    }
}

impl GroupKey {
    /// Which of `shards` shards has the group.
    pub fn shard(&self, shards: u32) -> u32 {
        shard_of(self, shards)
    }

    /// How a restored cluster refuses to describe a group that it has deleted. Members compare it, so the words must not change.
    pub fn as_deleted(&self) -> Refusal {
        Refusal::NotFound(format!("there is no group `{}`: it has been deleted", self.name))
    }

    /// How a cluster that has gone on after a loss refuses to describe a group that it has not deleted since. These words must not
    /// change either.
    pub fn as_perhaps_lost(&self) -> Refusal {
        Refusal::NotFound(format!(
            "there is no group `{}`, unless it was newer than the restore or the backup that this cluster went on from: \
             `tidelog group list` lists them all, apart from Kafka's",
            self.name
        ))
    }
}

fn shard_of(key: &impl Serialize, shards: u32) -> u32 {
    (twox_hash::XxHash3_64::oneshot(&codec::encode(key)) % u64::from(shards.max(1))) as u32
}

/// Groups and their commits: all of them that a restore brings back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Commits {
    /// The native groups.
    pub native: Vec<(GroupKey, RangeMap<Offset>)>,
    /// The Kafka groups, by name.
    pub kafka: Vec<(String, Offsets)>,
    /// The Kafka groups that are [in doubt](Self::doubt), each with those of its offsets that no commit has replaced since.
    #[number(1)]
    pub doubted: BTreeMap<String, Slots>,
    /// The transactions that are known to have committed. Their markers may never reach the store.
    #[number(2)]
    pub transactions: Vec<TransactionRun>,
    /// What the transactions of which a group has yet to hear the end would add, in the order in which it was staged.
    #[number(3)]
    pub staged: Vec<StagedCommit>,
    /// The transactions that had no outcome yet, with all that had yet to begin. A log that ends one is later than these commits.
    #[number(4)]
    pub undecided: Vec<TransactionRun>,
    /// The name of the credential that each belongs to, or `None` if it is free. A group from before there were owners is not here.
    #[number(9)]
    pub owners: Vec<(GroupName, Option<String>)>,
}

/// The offsets that a Kafka group gets if a transaction commits, of which it has yet to hear.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct StagedCommit {
    /// That transaction.
    pub transaction: TransactionId,
    /// The group's name.
    pub group: String,
    /// The topic's name.
    pub topic: String,
    /// They replace the group's.
    pub offsets: TopicOffsets,
}

impl Commits {
    /// Puts a Kafka group's offsets in a topic in doubt, if `is_doubted` says so. They are shown and catalogued as usual, but no
    /// consumer resumes from one until a commit has replaced it.
    pub fn doubt(&mut self, is_doubted: impl Fn(&str, StreamId) -> bool) {
        for (group, offsets) in &self.kafka {
            for (name, topic) in offsets.iter().filter(|(_, topic)| is_doubted(group, topic.stream)) {
                self.doubted
                    .entry(group.clone())
                    .or_default()
                    .insert(name.clone(), topic.slots.keys().copied().collect());
            }
        }
    }

    /// The name of every Kafka group that it knows of, whether or not that has offsets. Some come twice.
    pub fn kafka_groups(&self) -> impl Iterator<Item = &String> {
        let owned = self.owners.iter().filter_map(|(group, _)| match group {
            GroupName::Kafka(name) => Some(name),
            GroupName::Native(_) => None,
        });
        self.kafka.iter().map(|(name, _)| name).chain(self.staged.iter().map(|it| &it.group)).chain(owned)
    }

    /// Takes in the staged offsets of the transactions that have committed, and gives the others.
    pub fn settle(&mut self) -> Vec<StagedCommit> {
        let wanted = BTreeSet::from_iter(self.staged.iter().map(|it| it.transaction));
        let within = |run: &TransactionRun| {
            let shard = run.first.shard();
            wanted.range(run.first..=run.last()).filter(move |it| it.shard() == shard)
        };
        let committed = BTreeSet::from_iter(self.transactions.iter().flat_map(within));
        let (settled, others): (Vec<_>, _) =
            self.staged.drain(..).partition(|it| committed.contains(&it.transaction));
        let mut groups = BTreeMap::from_iter(self.kafka.drain(..));
        for it in &settled {
            let group = groups.entry(it.group.clone()).or_default();
            match group.get_mut(&it.topic) {
                Some(old) if old.stream > it.offsets.stream => {}
                Some(old) if old.stream == it.offsets.stream => old.slots.extend(it.offsets.slots.clone()),
                _ => _ = group.insert(it.topic.clone(), it.offsets.clone()),
            }
        }
        self.kafka.extend(groups);
        others
    }

    /// Which of `shards` has the Kafka group of this name.
    pub fn shard_of_kafka_group(name: &str, shards: u32) -> u32 {
        shard_of(&name, shards)
    }

    /// Those that belong in `shard`, which is one of `shards`.
    pub fn of_shard(&self, shard: u32, shards: u32) -> Self {
        Self {
            native: self.native.iter().filter(|(key, _)| key.shard(shards) == shard).cloned().collect(),
            kafka: self.kafka.iter().filter(|(name, _)| shard_of(name, shards) == shard).cloned().collect(),
            transactions: self.transactions.iter().filter(|it| it.first.shard() == shard).copied().collect(),
            undecided: self.undecided.iter().filter(|it| it.first.shard() == shard).copied().collect(),
            staged: self.staged.iter().filter(|it| shard_of(&it.group, shards) == shard).cloned().collect(),
            doubted: self
                .doubted
                .clone()
                .into_iter()
                .filter(|(name, _)| shard_of(name, shards) == shard)
                .collect(),
            owners: self.owners.iter().filter(|(group, _)| group.shard(shards) == shard).cloned().collect(),
        }
    }
}

impl<'a> FromIterator<&'a Self> for Commits {
    fn from_iter<I: IntoIterator<Item = &'a Self>>(shards: I) -> Self {
        let mut all = Self::default();
        for shard in shards {
            all.native.extend_from_slice(&shard.native);
            all.kafka.extend_from_slice(&shard.kafka);
            all.transactions.extend_from_slice(&shard.transactions);
            all.undecided.extend_from_slice(&shard.undecided);
            all.staged.extend_from_slice(&shard.staged);
            all.doubted.extend(shard.doubted.clone());
            all.owners.extend_from_slice(&shard.owners);
        }
        all
    }
}

/// A change to one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupChange {
    /// Answered with [`GroupResponse::Assigned`], [`GroupResponse::Dismissed`] or
    /// [`GroupResponse::Missing`].
    Heartbeat(Heartbeat),
    /// Makes the group at these offsets, unless it exists.
    Create(RangeMap<Offset>),
    /// Moves a group without members to these offsets, or makes it there.
    Reset(Nonce, RangeMap<Offset>),
    /// Forgets a group without members.
    Delete(Nonce),
    /// From a node: the member's end of the caller's connection, which has carried its heartbeats, has closed.
    ConnectionClosed(MemberId),
    /// From a node: a member's end of its lifeline has closed in good order. A reset is not reported.
    LifelineClosed {
        /// The last that came on it.
        probe: Probe,
        /// It had been this long, or longer, since the member sent that.
        since_probe: Duration,
    },
    /// What a coordinator makes of a [`Create`](Self::Create) whose call [has a nonce](super::CallId::nonce), from
    /// [`Version::SAFEGUARDS`](crate::Version::SAFEGUARDS) on. A late copy does nothing, even if the group has gone since.
    CreateOnce(Nonce, RangeMap<Offset>),
    /// Has the group's members pass over one record.
    Skip(Nonce, RecordId),
    /// A [`Reset`](Self::Reset) or a [`Delete`](Self::Delete) that is answered with [`GroupResponse::Outdated`] if the group may have
    /// changed since its date.
    Dated {
        /// From such an answer, or else zero.
        date: u64,
        /// The same for every date.
        nonce: Nonce,
        /// Without any, the group is deleted.
        start: Option<RangeMap<Offset>>,
    },
    /// As [`CreateOnce`](Self::CreateOnce), for a group that begins at the earliest record, or the earliest since some time.
    CreateAtEarliest(Nonce, Earliest),
    /// The same for [`Reset`](Self::Reset).
    ResetToEarliest(Nonce, Earliest),
    /// That, with a date as [`Dated`](Self::Dated) has.
    DatedToEarliest(u64, Nonce, Earliest),
}

/// Where a stream's earliest record was. Retention may move that before the group has read anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Earliest {
    /// Retention's floor, or where that time was found.
    pub start: RangeMap<Offset>,
    /// The partitions that were open before then. Whatever expires before them was saved before the group began, so its first
    /// reader follows the floor as far as these.
    pub open: RangeMap<PartitionId>,
}

impl GroupChange {
    /// Its date, if it has one.
    pub fn date(&self) -> Option<u64> {
        match self {
            Self::Dated { date, .. } | Self::DatedToEarliest(date, ..) => Some(*date),
            _ => None,
        }
    }

    /// Makes it the same change without a date.
    pub fn drop_date(&mut self) {
        match self {
            Self::Dated { nonce, start, .. } => {
                *self = start.take().map_or(Self::Delete(*nonce), |start| Self::Reset(*nonce, start))
            }
            Self::DatedToEarliest(_, nonce, earliest) => {
                *self = Self::ResetToEarliest(*nonce, earliest.clone())
            }
            _ => {}
        }
    }
}

/// Names one of a stream's records. A hash's offsets rise through all its partitions, so no two records share both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordId {
    /// The record's hash.
    pub hash: KeyHash,
    /// Its offset.
    pub offset: Offset,
}

impl RecordId {
    /// That of this record.
    pub fn of(saved: &crate::SavedRecord<'_>) -> Self {
        Self { hash: saved.record.hash, offset: saved.offset }
    }
}

/// A connection that a member holds to some node, and keeps open for as long as its heartbeats name it. If it
/// closes, and so does the one that carries its heartbeats, the member has probably died, and can be replaced without waiting for [`LEASE`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifeline {
    /// Whose it is.
    pub member: MemberId,
    /// Tells it from that member's others.
    pub number: u64,
}

/// What a member sends on its lifeline, to show that it is open. The node keeps the latest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// Which lifeline it is.
    pub lifeline: Lifeline,
    /// As [`Heartbeat::progress`]. It is committed only if the lifeline closes, so that a death repeats less.
    pub progress: Vec<(HashRange, Offset)>,
}

/// All that a member ever says to its coordinator: it joins, commits, lets go and leaves with this one message.
///
/// It states how things are rather than what has changed, so any but the latest may be lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Who speaks.
    pub member: MemberId,
    /// On what footing.
    pub tenure: Tenure,
    /// Rises with each heartbeat. A member acts only on the answer to its latest.
    pub seq: u64,
    /// Everything below these offsets has been processed. Each range lies above the last.
    pub progress: Vec<(HashRange, Offset)>,
    /// The hashes that it may still deliver. It lets go of all others.
    pub holding: RangeMap<bool>,
    /// The number of the [`Lifeline`] that the group may rely on.
    pub lifeline: Option<u64>,
    /// It is leaving the group.
    pub leaving: bool,
}

/// Whether a member has been let in yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tenure {
    /// It asks to join, under this label for people.
    Joining(String),
    /// It was given this [`Assignment::since`].
    Since(u64),
}

/// A coordinator's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupResponse {
    /// The change is made.
    Done,
    /// The heartbeat is committed.
    Assigned(Assignment),
    /// The sender is not a member: it has left or been replaced.
    Dismissed {
        /// Whether it was its own leaving that ended it, so that its last progress is committed.
        cleanly: bool,
    },
    /// There is no such group to join.
    Missing,
    /// The groups of one shard, and how many members each has.
    Groups(Vec<(GroupKey, u32)>, Shards),
    /// One group.
    Description(GroupState),
    /// What came of a request about Kafka groups.
    Kafka(Result<kafka_group::Answer, kafka_group::Error>),
    /// What came of one about transactions.
    Transaction(Result<kafka_transaction::Answer, kafka_transaction::Error>),
    /// Nothing has changed. A caller that still wants its [change](GroupChange::Dated) asks again with this date.
    Outdated(u64),
}

/// How many shards the groups' state has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shards(pub u32);

/// What a member should read.
#[derive(Clone, Debug, PartialEq, Eq, crate::Numbered)]
#[named_in_text]
pub struct Assignment {
    /// Names this spell of membership.
    pub since: u64,
    /// Higher than in any assignment by which another member had these hashes before.
    pub fence: u64,
    /// The hashes that are meant for it.
    pub share: HashRange,
    /// Those of them that nobody else has any more, with their committed offsets. It should finish with
    /// any other hashes that it holds, and let go of them.
    pub ranges: Vec<(HashRange, Offset)>,
    /// How long after this heartbeat to send the next.
    pub next_heartbeat_in: Duration,
    /// The records in its share that it must not deliver.
    pub skipped: Vec<RecordId>,
    /// Present if the group began at the [earliest](Earliest::open) record, and nobody else has ever had these ranges.
    #[number(1)]
    pub follows_floor: Option<RangeMap<PartitionId>>,
}

/// A group at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupState {
    /// Everything below these offsets has been processed.
    pub committed: RangeMap<Offset>,
    /// Its members, in the order of their shares.
    pub members: Vec<MemberState>,
    /// The last records that it has been told to pass over.
    pub skipped: Vec<RecordId>,
}

/// One member of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberState {
    /// Its identity.
    pub id: MemberId,
    /// What it calls itself.
    pub label: String,
    /// The hashes that are meant for it.
    pub share: HashRange,
    /// The hashes that it owns now. They differ from its share while keys are changing hands.
    pub owned: Vec<HashRange>,
}
