//! What the map has gained in [`Version::FOURTH`](tidelog_protocol::Version::FOURTH).

use serde::{Deserialize, Serialize};

/// Encoded last, and only from that version on, so a map from an older snapshot or catalogue has the defaults.
///
/// A restore carries every field over. A field that names nodes must be reset in `forget_the_old_cluster`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Additions {
    pub(super) used_names: super::used_names::UsedNames,
    /// The partitions in pages whose objects an operator has given up. A page never changes, so it still names those.
    pub(super) given_up_objects: std::collections::BTreeSet<tidelog_protocol::PartitionId>,
}
