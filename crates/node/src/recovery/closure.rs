//! Whether a restore has replaced this node's cluster. Whatever the node saved from then on, nobody would read.
//!
//! A node closes once it has seen the restore's [`Fence`] in the store, or has heard of it from a peer. That needs no metadata
//! group, and is kept on disk. Its groups go on, so that its folder stays fit for a salvage, but it serves only an operator.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{ClusterId, codec};
use tidelog_storage::Store;
use tidelog_tiering::Fence;

const NOTE: &str = "closure";

/// Peers exchange these and keep the greatest. So an operator's word outlasts the fence that it was about, and a later restore
/// closes the cluster again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Closure {
    pub fence: Fence,
    pub is_reopened: bool,
}

impl Closure {
    pub fn load(store: &Store) -> Option<Self> {
        codec::decode(&store.note(NOTE)?).ok()
    }

    pub fn save(self, store: &mut Store) {
        store.set_note(NOTE, codec::encode(&self).into());
    }

    /// The restored cluster, unless an operator has reopened this one.
    pub fn closed_by(self) -> Option<ClusterId> {
        (!self.is_reopened).then_some(self.fence.by)
    }
}
