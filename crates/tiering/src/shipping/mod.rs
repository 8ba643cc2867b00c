//! *Shipping*: putting the committed entries of unarchived partitions in the store, so that a [cut](crate::cut) has their records.
//!
//! | step | the metadata leader's [`Dispatcher`] | the other nodes |
//! |---|---|---|
//! | mark | after the cut's instant, asks how far each log is committed | each partition's leader answers once a majority has confirmed it |
//! | ship | orders the entries up to each mark from one holder, and from the next if that is slow | its [`Shipper`] writes them as one *tail* |
//! | look | finds the tail in its own store | |
//! | commit | writes the catalogue, whose [`Manifest`] names every tail that is still needed | |
//!
//! The catalogue is the only commit point, so its chain fences cuts too, and keeps a clone's out. Nobody but the leader keeps any state.
//! A cut that has to go on without some log is *ragged*, and names it.

mod dispatcher;
mod flush;
mod manifest;
mod orders;
mod piece;
mod shipper;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Ending, PartitionId, StreamId};

pub(crate) use dispatcher::{Base, Dispatcher, Flushed};
pub use manifest::{Manifest, TailId};
pub use piece::Piece;
pub(crate) use piece::{LogReader, digest_with};
pub(crate) use shipper::{Shipped, Shipper};
#[cfg(test)]
pub(crate) use {manifest::Tail, piece::sample as sample_of_a_piece};

/// Between the metadata leader and the holders of logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shipping {
    /// "Mark those of these logs that you lead."
    WantMarks(MarkId, Vec<PartitionId>),
    /// Some of the answers.
    Marks(MarkId, Vec<Mark>),
    /// "Write these entries as this tail."
    Ship(TailId, Runs),
    /// What came of that.
    Shipped(TailId, Receipt),
}

/// Names one cut's request for marks. A mark that was asked for earlier may be from before its instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkId(u32);

/// A committed entry of a log, which is no earlier than any that was committed when it was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Whose log it is.
    pub partition: PartitionId,
    /// How the partition would end there.
    pub end: Ending,
    /// It has been sealed by then, so its children may have records.
    pub is_sealed: bool,
}

/// The entries of one log after one mark, up to and including another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    stream: StreamId,
    after: Ending,
    to: Ending,
}

/// What one tail is to have.
pub type Runs = BTreeMap<PartitionId, Run>;

/// What a node has made of an order. A run that it does not name is one that the node could not ship.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The size of the tail.
    bytes: u64,
    pieces: Vec<Piece>,
    /// The logs whose entries do not lead from the one mark to the other.
    forked: Vec<PartitionId>,
}

/// The mark before a log's first entry.
fn start() -> Ending {
    Ending::empty_at(0)
}
