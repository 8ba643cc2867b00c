//! The form in which a key table travels from a parent to a child, in signals and in the logs of both.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::PartitionId;

/// Part of the stream of rows that a parent's leader transfers to one child.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub(crate) source: Source,
    /// Where in the stream it begins and ends. A child takes it only if that leaves no gap.
    pub(crate) from: u64,
    pub(crate) to: u64,
    /// The rows in that stretch whose keys are the child's.
    pub(crate) rows: Bytes,
}

/// A parent, and the term of the leader whose stream it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Source(pub(crate) PartitionId, pub(crate) u64);
