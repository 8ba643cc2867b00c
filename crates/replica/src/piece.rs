//! The form in which the tables of keys and of slots travel from a parent to a child, in signals and in the logs of both.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::PartitionId;

use crate::slots::SlotRows;

/// Part of the stream of rows that a parent's leader transfers to one child.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub(crate) source: Source,
    /// Where in the stream it begins and ends. A child takes it only if that leaves no gap.
    pub(crate) from: Reach,
    pub(crate) to: Reach,
    /// The rows in that stretch whose keys are the child's.
    pub(crate) rows: Bytes,
    pub(crate) slot_rows: SlotRows,
}

/// A place in that stream, which has a count for each table. One place is at or before another only if it is in both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub(crate) keys: u64,
    pub(crate) slots: u64,
}

impl Reach {
    /// The further of the two for each table.
    pub(crate) fn max(self, other: Self) -> Self {
        Self { keys: self.keys.max(other.keys), slots: self.slots.max(other.slots) }
    }
}

impl PartialOrd for Reach {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        let (keys, slots) = (self.keys.cmp(&other.keys), self.slots.cmp(&other.slots));
        (keys.then(slots) == slots.then(keys)).then_some(keys.then(slots))
    }
}

/// A parent, and the term of the leader whose stream it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Source(pub(crate) PartitionId, pub(crate) u64);
