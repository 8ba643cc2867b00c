//! Partitions, and the seals that lead from one to the next.

mod stored;

use serde::{Deserialize, Serialize};

use crate::{Address, HashRange, IntentId, NodeId, Offset, PartitionId, StreamId, Timestamp};

/// A hash range, a set of replicas and a log. It is opened once and sealed once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// Its name. A range is not one: a merge and a split can bring the same range back.
    pub id: PartitionId,
    /// The stream that it is part of.
    pub stream: StreamId,
    /// The hashes that it takes.
    pub range: HashRange,
    /// Whom it follows, left first. Retention may have deleted them.
    pub parents: Vec<PartitionId>,
    /// Who follows it, left first. Empty while it is open.
    pub children: Vec<PartitionId>,
    /// While it is open, its Raft group, with the preferred leader first. Afterwards, whoever is to
    /// hold its file: nobody, once it has been released to the object store.
    pub replicas: Vec<NodeId>,
    /// The highest end offset of its parents.
    pub start: Offset,
    /// Set once it is sealed.
    pub ending: Option<Ending>,
}

/// A partition, and where its replicas are, the best one to ask first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    /// The partition.
    pub partition: Partition,
    /// Its replicas, or if it has been released, nodes that will read it from the object store.
    pub holders: Vec<Holder>,
}

/// A node that a partition can be read from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// Its incarnation.
    pub id: NodeId,
    /// Its advertised address.
    pub address: Address,
    /// Its zone, which is empty if it was given none.
    pub zone: String,
}

/// A place in a Raft log. The order is Raft's own for "more up to date".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// The term of the entry.
    pub term: u64,
    /// The index of the entry.
    pub index: u64,
}

/// A running fingerprint of a partition's blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "postcard::fixint::le")] pub u64);

impl Digest {
    /// The digest once `block` has been added.
    #[must_use]
    pub fn then(self, block: &[u8]) -> Self {
        Self(twox_hash::XxHash3_64::oneshot_with_seed(self.0, block))
    }
}

/// All that a partition will ever hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ending {
    /// One past its last record.
    pub offset: Offset,
    /// The committed entry that stopped its writes. Any log that has this entry has every record.
    pub position: LogPosition,
    /// The digest of its blocks.
    pub digest: Digest,
    /// The size of its blocks before compression.
    pub bytes: u64,
    /// When its last block was saved, or zero if it has none.
    pub last_saved_at: Timestamp,
    /// How many of its last offsets hold only [kept readings](crate::Numbering::is_kept), which no reader is owed. It is zero in a
    /// topic, whose slots keep [lulls](crate::wire::Lull) instead.
    pub kept_tail: u64,
}

impl Ending {
    /// The ending of a partition that starts at `start`, and has no log.
    pub fn empty_at(start: Offset) -> Self {
        let (position, digest, bytes, last_saved_at, kept_tail) = Default::default();
        Self { offset: start, position, digest, bytes, last_saved_at, kept_tail }
    }

    /// Where the children of parents with these endings start, so that every key's offsets go on rising.
    pub fn start_after(endings: &[Self]) -> Offset {
        endings.iter().map(|ending| ending.offset).max().unwrap_or(0)
    }
}

/// A plan to seal one or two partitions and open others over the same hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    /// Its name.
    pub id: IntentId,
    /// The stream that it changes.
    pub stream: StreamId,
    /// The parent whose log decides: the only one, or the left one of a merge.
    pub coordinator: PartitionId,
    /// The right parent of a merge.
    pub participant: Option<PartitionId>,
    /// What will follow them, left first.
    pub children: Vec<Child>,
}

/// A partition that an intent reserves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Child {
    /// Its name.
    pub id: PartitionId,
    /// The hashes that it will take.
    pub range: HashRange,
    /// Its Raft group, with the preferred leader first.
    pub replicas: Vec<NodeId>,
}

impl Intent {
    /// The partitions that it would seal, left first.
    pub fn parents(&self) -> impl Iterator<Item = PartitionId> + use<> {
        std::iter::once(self.coordinator).chain(self.participant)
    }

    /// The children as they are once opened at `start`.
    pub fn offspring(&self, start: Offset) -> impl Iterator<Item = Partition> {
        self.children.iter().map(move |child| Partition {
            id: child.id,
            stream: self.stream,
            range: child.range,
            parents: self.parents().collect(),
            children: Vec::new(),
            replicas: child.replicas.clone(),
            start,
            ending: None,
        })
    }
}

/// What the deciding parent's log made of an intent. It is never taken back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    /// The parents are sealed. These are their endings, left first.
    Sealed(Vec<Ending>),
    /// The parents go on, and the children will never open.
    Aborted,
}
