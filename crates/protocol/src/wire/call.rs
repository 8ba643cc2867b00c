//! Questions and their answers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    AdminRequest, AdminResponse, End, GroupKey, GroupRequest, GroupResponse, HistoryPage, LineagePage,
    PartitionStatus, Probe, Restored, Routes, SlotEnds, StorePlan,
};
use crate::net::ConnId;
use crate::{Address, BootId, Checkpoint, Located, Member, NodeId, PartitionId, Stream, Version, Versions};

/// Chosen by the client. It repeats only when the same question is asked again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallId(pub u64);

impl CallId {
    /// A [`Request::Identify`] with this id may be answered with [`Response::IdentifyRestored`]. Every build can read that request.
    pub const WITH_FOREBEARS: Self = Self(u64::MAX - 2);
    /// The top two bits of an id that is a nonce too. No client counts so high, and a few fixed ids are higher.
    const NONCE_MARK: u64 = 0b10;

    /// The top two bits of the id under which a secured node's gate passes a change on. No client may use one.
    const GATES_MARK: u64 = 0b01;

    /// The id of a gate's change that has this number.
    pub fn of_gate(number: u64) -> Self {
        Self(Self::GATES_MARK << 62 | number)
    }

    /// Whether it is such an id.
    pub fn is_gates(self) -> bool {
        self.0 >> 62 == Self::GATES_MARK
    }

    /// An id that tells its question from every other client's too. It is for a request that has no room for a nonce, from a
    /// client that does not know the cluster's version.
    pub fn unique(random: u64) -> Self {
        Self(Self::NONCE_MARK << 62 | random >> 2)
    }

    /// Its nonce, if it is [unique](Self::unique).
    pub fn nonce(self) -> Option<super::Nonce> {
        (self.0 >> 62 == Self::NONCE_MARK).then_some(super::Nonce(self.0))
    }
}

/// The return address of a client, which travels with whatever is relayed for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Caller {
    /// The node that the client is connected to.
    pub node: NodeId,
    /// That node's boot, since the next one numbers its connections anew.
    pub boot: BootId,
    /// The client's connection there, or [`ConnId::SEVERAL`] for [`Writes`](super::Writes), which name their own.
    pub conn: ConnId,
    /// The node that acts for that one, in a very large cluster. Answers go back through it.
    pub relay: Option<NodeId>,
}

/// A call that is waiting for its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Call {
    /// Who asked.
    pub caller: Caller,
    /// What they named the question.
    pub id: CallId,
}

/// A question. Each is safe to ask twice.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Some of the nodes, for a client to spread its connections over, and to turn to if its entry node fails. It
    /// is answered again whenever nodes have come or gone, for as long as the connection lasts.
    Members,
    /// The stream with this name, and all its routes. The node answers from its own map, and troubles
    /// the metadata group only before it says that there is no such stream.
    Resolve(String),
    /// The same, from the metadata group, for a client that has reason to distrust a node's own answer.
    ResolveAfresh(String),
    /// The partitions that a reader at `from` has yet to finish: those that overlap its range and are
    /// open, or end above its offset for some hash that they share.
    Lineage {
        /// The reader's place.
        from: Checkpoint,
        /// Only higher ids are wanted.
        after: PartitionId,
    },
    /// Where this partition ends, from a leader that a majority has just confirmed.
    End(PartitionId),
    /// The last `key_seq` saved for a key, from a leader that a majority has just confirmed.
    LastKeySeq {
        /// The stream's name.
        stream: String,
        /// The key.
        key: Bytes,
    },
    /// Something for the controller.
    Admin(AdminRequest),
    /// Bootstraps a cluster. It is answered with [`AdminResponse::Done`].
    Bootstrap(Bootstrap),
    /// Who the node is, whether or not it is part of a cluster.
    Identify,
    /// Something for a consumer group's coordinator.
    Group(GroupRequest),
    /// Makes this connection a member's lifeline, or probes it. The node answers by itself, with
    /// [`GroupResponse::Done`].
    Lifeline(GroupKey, Probe),
    /// One partition of the stream with this name, from the node's own map.
    Partition(String, PartitionId),
    /// A stream's sealed partitions in the order of their seals, from the node's own map. Of those in the
    /// object store it has only the latest few thousand.
    History {
        /// The stream's name.
        stream: String,
        /// The last one that is known already.
        after: Option<PartitionId>,
    },
    /// The partitions that a description has left out, in id order.
    LeftOut {
        /// The stream's name.
        stream: String,
        /// As the description gave it.
        newest: PartitionId,
        /// Only higher ids are wanted.
        after: PartitionId,
    },
    /// Has the node try an object store, whether or not it is part of a cluster.
    PrepareStore(StorePlan),
    /// As [`End`](Self::End), for each slot of a topic's partition. One that is sealed is answered as that is.
    SlotEnds(PartitionId),
    /// What this node's groups wait for, because a disk may have gone back in time.
    Waits,
    /// Has this node wait no more. It is answered with [`AdminResponse::Done`].
    GiveUp(super::GiveUp),
    /// As [`SlotEnds`](Self::SlotEnds), with their jumps.
    SlotJumps(PartitionId),
    /// A place in a stream that is past the pages of the map that have nothing from this time on.
    PastPages(crate::StreamId, crate::HashRange, crate::Timestamp),
    /// As [`Lineage`](Self::Lineage), but it leaves out all that was sealed from the first missing or damaged page of the map on,
    /// whatever its id. Ask it only after a refusal that [says to](Refusal::is_of_a_bad_page).
    EarlierLineage(Checkpoint, PartitionId),
    /// How far the lineage of the stream with this name is settled, from the node's own map alone.
    Outline(String),
    /// What an id is to the stream with this name, on the same terms.
    Kin(String, PartitionId),
    /// Whether a restore or a backup may have lost groups of this stream, by the node's own map. Ask it only after a
    /// refusal that [says that it may have](GroupKey::as_perhaps_lost).
    HasLatelyLostGroups(crate::StreamId),
    /// One step of a search of a partition's log, newest first, for the records that came with some receipts.
    FindReceipts(PartitionId, ReceiptSearch),
    /// The zone of the Kafka client whose address and `client.id` have this checksum. Every node gives the same answer. A client
    /// that is new to the cluster is placed in this node's zone, unless that is crowded.
    KafkaZone(u64),
    /// As [`SlotEnds`](Self::SlotEnds), with what the slots know of the transactions that have records from this native offset on.
    SlotLedgers(PartitionId, crate::Offset),
    /// What each node that is up has sent across zones, and saved, by its last report.
    ByteCounts,
    /// Who sends this node the most of a stream's records. The first such call starts a count.
    Busiest(crate::StreamId),
    /// As [`SlotJumps`](Self::SlotJumps), with their voids.
    SlotVoids(PartitionId),
    /// As [`End`](Self::End), with how the records after it will be dated.
    DatedEnd(PartitionId),
    /// Has the node read every object back, unless it has begun to, and asks how far it has got.
    CheckObjects {
        /// If it has finished, it is to try those again that were not whole.
        retries: bool,
    },
    /// Has a node that a restore has closed serve clients again, and tell its peers. It is answered with [`AdminResponse::Done`].
    Reopen,
    /// Whether compaction has ever rewritten any of this topic, from the metadata group.
    HasBeenCompacted(crate::StreamId),
    /// Has a node that is about to be restored begin its share of a cut's logs, unless it has, and asks how far it has got.
    ReplayCut(StorePlan, super::CutShare),
    /// Those of these partitions of the stream that are open, in the same order. A node that doubts its own map names none.
    OpenAmong(crate::StreamId, Vec<PartitionId>),
}

/// What [`Request::FindReceipts`] looks for, and where.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptSearch {
    /// The [receipts](crate::Record::slot_offset), ascending.
    pub receipts: Vec<u64>,
    /// The index of the newest entry to search. A search begins with `u64::MAX`.
    pub through: u64,
}

/// One node's view of some of the cluster's nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// The zone of the node that is speaking.
    pub zone: String,
    /// It reaches no majority of the metadata group's voters. Either they are down, or it is a poor entry node.
    pub is_cut_off: bool,
    /// In random order. It may be among them itself.
    pub contacts: Vec<Contact>,
    /// The node that this client should use from now on, because that one is new or the speaker is draining.
    pub move_to: Option<Contact>,
}

/// A node that a client could connect to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// Where it is.
    pub address: Address,
    /// Its zone.
    pub zone: String,
    /// If not, either it is down, or the node that names it is cut off.
    pub is_in_reach: bool,
}

/// An answer. Each variant goes with the request of the same name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// The nodes.
    Members(Members),
    /// The stream and its routes.
    Resolve(Stream, Routes),
    /// A page of lineage.
    Lineage(LineagePage),
    /// The end.
    End(End),
    /// The number, unless the key has never had one or has expired.
    LastKeySeq(Option<u64>),
    /// The controller's answer.
    Admin(AdminResponse),
    /// The node that was asked.
    Identify(Identity),
    /// The coordinator's answer.
    Group(GroupResponse),
    /// The partition.
    Partition(Located),
    /// A page of history.
    History(HistoryPage),
    /// The next few partitions. There are none after the last.
    LeftOut(Vec<PartitionStatus>),
    /// The store will do. A claim for a cluster that is being restored says what it found.
    PrepareStore(Option<Restored>),
    /// The ends.
    SlotEnds(SlotEnds),
    /// The groups that wait.
    Waits(super::Waits),
    /// The ends, and each jump after its slot, in order.
    SlotJumps(SlotEnds, Vec<(u32, super::Jump)>),
    /// The place.
    PastPages(Checkpoint),
    /// The outline, unless the node knows no such stream.
    Outline(Option<super::Outline>),
    /// The stream, and what the id is to it, on the same terms.
    Kin(Option<(crate::StreamId, super::Kin)>),
    /// A node of a restored cluster, to a call [that can read this](CallId::WITH_FOREBEARS). It names none until it has a map.
    IdentifyRestored(Identity, Vec<super::Forebear>),
    /// Whether it may have.
    HasLatelyLostGroups(bool),
    /// The zone, if the cluster has zones to choose between.
    KafkaZone(Option<String>),
    /// The ends, the offset that was asked about, and each ledger that is not empty after its slot.
    SlotLedgers(SlotEnds, crate::Offset, Vec<(u32, super::SlotLedger)>),
    /// Each node's.
    ByteCounts(Vec<(Address, super::ByteCounts)>),
    /// What one step has found.
    FindReceipts {
        /// Receipts, each with its record's offset.
        found: Vec<(u64, crate::Offset)>,
        /// The next step's [`through`](ReceiptSearch::through). It is zero once there is nothing left to search.
        rest: u64,
    },
    /// The count, once it has ended.
    Busiest(Option<super::Busiest>),
    /// The ends, and each jump, void and summary of postdated records after its slot, and then the lulls.
    SlotVoids(
        SlotEnds,
        Vec<(u32, super::Jump)>,
        Vec<(u32, super::Void)>,
        Vec<(u32, super::Postdated)>,
        Vec<super::Lull>,
    ),
    /// The end of a partition that is open.
    DatedEnd {
        /// Where its saved records end.
        offset: crate::Offset,
        /// This leader dates none of the later ones before this.
        next_date: crate::Timestamp,
        /// It has given that date to records which are still being saved.
        is_saving: bool,
    },
    /// What it has found so far.
    CheckObjects(super::ObjectCheck),
    /// Whether it has.
    HasBeenCompacted(bool),
    /// How far it has got.
    ReplayCut(super::CutProgress),
    /// See [`Request::OpenAmong`].
    OpenAmong(Vec<PartitionId>),
}

impl Response {
    /// Whether it is a coordinator's word that the caller may not use a group or a transactional id.
    pub fn is_denial(&self) -> bool {
        use super::kafka_group::Error::Unauthorized;
        use super::kafka_transaction::Error;
        matches!(
            self,
            Self::Group(
                GroupResponse::Kafka(Err(Unauthorized))
                    | GroupResponse::Transaction(Err(Error::Unauthorized | Error::Group(Unauthorized)))
            )
        )
    }
}

/// Who a node is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Its incarnation and address.
    pub member: Member,
    /// Its zone, which is empty if it was given none.
    pub zone: String,
    /// How its cluster was bootstrapped, if it has one.
    pub bootstrap: Option<Bootstrap>,
    /// The cluster versions that its build speaks.
    pub versions: Versions,
    /// The cluster that has been restored in the place of its own, if it serves only an operator for that.
    pub closed_by: Option<crate::ClusterId>,
}

/// The birth certificate of a cluster. It names incarnations, so a wiped bootstrap node cannot bootstrap it again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bootstrap {
    /// The cluster's name.
    pub cluster: crate::ClusterId,
    /// The first voters of its metadata group.
    pub voters: Vec<Member>,
    /// The object store that has its first map, if it takes over from a cluster that is gone.
    pub restore_from: Option<String>,
    /// The cluster version that it begins at.
    pub version: Version,
}

impl Bootstrap {
    /// The id alone does not say, since whoever bootstraps a cluster chooses it. Its first voters cannot be borrowed.
    pub fn is_of_same_cluster(&self, other: &Self) -> bool {
        self.cluster == other.cluster && self.voters == other.voters
    }
}

/// Older clients could not decode a new kind of refusal, so these words tell them apart.
const ONLY_EARLIER: &str = "only earlier history can be listed";

const NOT_YET_GONE: &str = "its holders are down or are trying to repair it, but not yet for long enough";

impl Refusal {
    /// A sealed partition can be given up soon, unless a holder returns.
    pub fn not_yet_gone(id: PartitionId) -> Self {
        Self::Invalid(format!("partition {id} cannot be given up: {NOT_YET_GONE}"))
    }

    /// Whether it is [that](Self::not_yet_gone).
    pub fn is_not_yet_gone(&self) -> bool {
        matches!(self, Self::Invalid(why) if why.ends_with(NOT_YET_GONE))
    }

    /// A listing needs this page of the map, which is missing or damaged. What comes before it can be listed.
    pub fn bad_page(name: impl std::fmt::Display) -> Self {
        Self::Invalid(format!("{ONLY_EARLIER}: the object {name} is missing or damaged"))
    }

    /// Whether [`Request::EarlierLineage`] would be answered instead.
    pub fn is_of_a_bad_page(&self) -> bool {
        matches!(self, Self::Invalid(why) if why.starts_with(ONLY_EARLIER))
    }
}

/// Why a question was not answered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Whoever could answer is out of reach just now. Ask again, perhaps another node.
    #[error("{0}")]
    Unavailable(String),
    /// The node has not bootstrapped or joined a cluster yet.
    #[error("this node is not part of a cluster yet: run `tidelog init`, or check its --seeds")]
    NoCluster,
    /// The stream does not exist, or no longer does.
    #[error("there is no stream `{0}`: `tidelog stream list` lists them all")]
    UnknownStream(String),
    /// The name is taken.
    #[error("stream `{0}` already exists")]
    StreamExists(String),
    /// The partition, node or group does not exist, or no longer does.
    #[error("{0}")]
    NotFound(String),
    /// The request makes no sense, and would make none later.
    #[error("{0}")]
    Invalid(String),
    /// The client's credentials do not allow it.
    #[error("{0}")]
    Denied(String),
}

impl Refusal {
    /// The same, with no more text than a person would read. It may repeat a name, which the caller chose.
    #[must_use]
    pub fn shortened(mut self) -> Self {
        const MAX_BYTES: usize = 1 << 10;
        if let Self::Unavailable(text)
        | Self::UnknownStream(text)
        | Self::StreamExists(text)
        | Self::NotFound(text)
        | Self::Invalid(text)
        | Self::Denied(text) = &mut self
            && text.len() > MAX_BYTES
        {
            *text = format!("{}...", &text[..text.floor_char_boundary(MAX_BYTES)]);
        }
        self
    }

    /// A change was planned for a node that had left by the time that it was made.
    pub fn nodes_changed() -> Self {
        Self::NotFound("a node left the cluster just as this was asked: try again".into())
    }

    /// What the holder of a revoked credential is told.
    pub fn revoked() -> Self {
        Self::Denied("these credentials have been revoked".into())
    }
}
