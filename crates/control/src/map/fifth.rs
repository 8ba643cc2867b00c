//! What the map has gained in [`Version::FIFTH`](tidelog_protocol::Version::FIFTH).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::NodeId;

/// Encoded last, and only from that version on. Below it, it must stay as it begins, since no snapshot would keep it.
///
/// A restore carries every field over. A field that names nodes must be reset in `forget_the_old_cluster`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fifth {
    pub(super) last_copies: super::last_copies::LastCopies,
    pub(super) forgotten_names: super::used_names::ForgottenNames,
    /// How many times each stream has been configured, if it has. It tells settings that were set back from those that never changed.
    pub(super) revisions: BTreeMap<tidelog_protocol::StreamId, u64>,
    /// A coordinator whose first fence is below this has yet to act on the latest loss that has torn a topic.
    pub(super) fence_after_tears: u64,
    /// When the cluster last went on after a loss, if its folders have been moved since.
    pub(super) loss_before_moves: Option<tidelog_protocol::Timestamp>,
    /// The index at which each node last ceased to be silent or slow.
    pub(super) returns: BTreeMap<NodeId, u64>,
    /// The last partition that was planned at an earlier version.
    pub(super) last_older_partition: tidelog_protocol::PartitionId,
    /// Where the clients of each forebear that it has not replaced dial their nodes. Only builds of that version noted any.
    pub(super) forebears_addresses: std::collections::BTreeSet<tidelog_protocol::Address>,
    /// See [`Map::was_fetched_from`](super::Map::was_fetched_from).
    pub(super) fetched_from:
        BTreeMap<tidelog_protocol::PartitionId, (Vec<super::Attempt>, super::compaction::Generation)>,
    /// See [`Map::late_commits`](super::Map::late_commits).
    pub(super) late_commits: Vec<tidelog_protocol::TransactionId>,
}
