//! What nodes say of their disks, and of the tables that a partition inherits after a forced seal.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::PartitionId;

/// What one node has to say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Notices {
    pub problems: BTreeSet<String>,
    pub warnings: BTreeSet<String>,
    /// Problems that nothing else shows.
    pub faults: BTreeSet<String>,
    /// It is draining, has set aside all that its map calls for, and warns of that.
    pub has_searched_folder: bool,
}

/// Which piece of whose table is meant, and for whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TablePart {
    pub heir: PartitionId,
    pub ancestor: PartitionId,
    pub piece: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum TableMessage {
    Want(TablePart),
    /// With the piece that follows these bytes, if any does.
    Give(TablePart, Bytes, Option<usize>),
}
