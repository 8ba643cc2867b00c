//! Where a client is.

use serde::{Deserialize, Serialize};

/// A client's zone. The client says it on each of its connections, as soon as it has one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientZone {
    /// As nodes are given it with `--zone`.
    pub name: String,
    /// The client was given none, and this is the zone of the first node that answered it.
    pub is_guess: bool,
}

impl ClientZone {
    /// A node keeps no more of a name than this.
    pub const MAX_NAME_BYTES: usize = 255;
}

/// More zones than this are racks or machines. Clients are not guessed to be in one, and released partitions are not served
/// in each.
pub const MAX_ZONES: usize = 6;

/// The bytes that a node has handled since it started, of the kinds that are billed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteCounts {
    /// What it has sent to nodes in other zones, and exchanged with clients there.
    pub across_zones: u64,
    /// The records that it has committed as their leader.
    pub saved: u64,
    /// The blocks that hold those.
    pub packed: u64,
}
