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
