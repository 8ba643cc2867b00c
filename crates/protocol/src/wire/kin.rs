//! What a map knows of a stream beyond the partitions that it lists.

use serde::{Deserialize, Serialize};

use crate::{HashRange, PartitionId, StreamId, Timestamp};

/// How far a stream's lineage is settled, in one map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// The stream.
    pub stream: StreamId,
    /// That of its routes.
    pub epoch: u64,
    /// It will gain no partition with an id up to this one. Reshards are given their ids as they begin, and end in any order.
    pub settled: PartitionId,
    /// The latest date of any seal or record in its pages, if it has some and that is known.
    pub pages_end: Option<Timestamp>,
}

/// What an id is to a stream, in one map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kin {
    /// It is open or sealed.
    Kept,
    /// It is reserved for a reshard of this partition, whose outcome is not published.
    ChildOf(PartitionId),
    /// It has expired, and these follow it. They may have expired too.
    Gone(Vec<Relative>),
    /// It never was the stream's, or a restore has lost it, or it expired long ago.
    Unknown,
}

/// A partition's place in the lineage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relative {
    /// The partition.
    pub id: PartitionId,
    /// Its hashes.
    pub range: HashRange,
    /// Those that a reader must finish first.
    pub parents: Vec<PartitionId>,
}
