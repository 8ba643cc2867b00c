//! A *round* of compaction: the work on some sealed partitions of one topic, which the map commits whole or not at all.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{
    BootId, Compaction, Ending, HashRange, NodeId, Offset, PartitionId, StreamId, Timestamp,
};

use crate::{Attempt, Object};

/// The index of the change that began a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RoundId(pub u64);

/// What one node is to read and write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Round {
    /// The topic.
    pub stream: StreamId,
    /// The settings that it was planned by. It commits only while they stand.
    pub settings: Compaction,
    /// The node that does the work.
    pub worker: NodeId,
    /// The one run of that node which may.
    pub boot: BootId,
    /// The partitions whose records from these offsets on supersede earlier ones, parents first.
    pub sources: Vec<(Sealed, Offset)>,
    /// The files to write, if they have anything to lose.
    pub targets: Vec<Target>,
    /// Beside an object store, the attempt that names each new file's object. The map sets it.
    pub attempt: Option<Attempt>,
    /// Present once the worker has finished, and the holders are copying.
    pub outcome: Option<Outcome>,
}

/// One generation of a sealed partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    /// The partition.
    pub id: PartitionId,
    /// Its hashes.
    pub range: HashRange,
    /// Its ending, whose digest tells one generation from another.
    pub ending: Ending,
}

/// The partitions that are to become one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    /// A partition, and any that followed it by rolls alone. The first *absorbs* the others, which leave the lineage.
    pub members: Vec<Sealed>,
    /// The nodes that must have the new file before the round commits.
    pub holders: Vec<NodeId>,
    /// Tombstones below this offset have had their time.
    pub drops_tombstones_below: Offset,
}

/// What a round's worker has done.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// With the new files, no key of these hashes has two records below the offset.
    pub cleaned: Vec<(HashRange, Offset)>,
    /// The targets that it has gone through.
    pub filtered: Vec<Filtered>,
}

/// What has become of one target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filtered {
    /// Its place among the round's targets.
    pub target: usize,
    /// Whether it has tombstones left.
    pub has_tombstones: bool,
    /// Its new file, unless nothing has changed.
    pub draft: Option<Draft>,
}

/// A partition's next generation, which the worker has on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft {
    /// The ending that the partition is to have.
    pub ending: Ending,
    /// The file's size.
    pub bytes: u64,
    /// A checksum of all of it, which is part of its name.
    pub checksum: u64,
    /// Its object, which has been read back.
    pub object: Option<Object>,
}

/// A node's word on its part in a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoundProgress {
    /// The worker's drafts are durable.
    Made(Outcome),
    /// So are all those that this node is to hold.
    Copied,
    /// It cannot do its part.
    Failed,
}

/// A step of a round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RoundStep {
    /// Begins it, unless its partitions have changed, or are in another.
    Begin(Box<Round>),
    /// Has the holders copy the worker's drafts.
    Made(RoundId, Outcome),
    /// Makes each draft its partition's file, at this [steady time](crate::Map::steady_time).
    Commit(RoundId, Timestamp),
    /// Ends it, and changes nothing.
    Abandon(RoundId),
}

impl Round {
    /// Every partition that it reads. Some come more than once.
    pub fn partitions(&self) -> impl Iterator<Item = &Sealed> {
        let members = self.targets.iter().flat_map(|target| &target.members);
        self.sources.iter().map(|(source, _)| source).chain(members)
    }

    /// Whether it is only to bring released partitions back to nodes. It then writes every target, and has nothing to drop.
    pub fn only_fetches(&self) -> bool {
        self.sources.is_empty()
            && self.targets.iter().all(|it| it.members.len() == 1 && it.drops_tombstones_below == 0)
    }

    /// The new files, once they have been made.
    pub fn drafts(&self) -> impl Iterator<Item = (&Target, Draft)> {
        let filtered = self.outcome.iter().flat_map(|outcome| &outcome.filtered);
        filtered.filter_map(|it| self.targets.get(it.target).zip(it.draft))
    }
}

impl Target {
    /// The partition that is left afterwards.
    pub fn id(&self) -> PartitionId {
        self.members[0].id
    }
}
