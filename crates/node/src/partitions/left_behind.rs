//! The partitions that this node has from a history which the cluster has left.
//!
//! If the two had forked before the branch, the map may have other partitions of the same ids. So each is set aside and
//! deleted before the map is acted on, and is remembered until then.

use std::collections::BTreeSet;

use tidelog_protocol::{PartitionId, codec};
use tidelog_storage::Store;

const NOTE: &str = "left behind";

pub(super) struct LeftBehind(BTreeSet<PartitionId>);

impl LeftBehind {
    pub fn load(store: &Store) -> Self {
        Self(store.note(NOTE).and_then(|note| codec::decode(&note).ok()).unwrap_or_default())
    }

    pub fn add(&mut self, ids: Vec<PartitionId>, store: &mut Store) {
        if !ids.is_empty() {
            self.0.extend(ids);
            self.save(store);
        }
    }

    /// Returns whether it was one of them.
    pub fn remove(&mut self, id: PartitionId, store: &mut Store) -> bool {
        self.0.remove(&id).then(|| self.save(store)).is_some()
    }

    pub fn contains(&self, id: PartitionId) -> bool {
        self.0.contains(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = PartitionId> {
        self.0.iter().copied()
    }

    fn save(&self, store: &mut Store) {
        store.set_note(NOTE, codec::encode(&self.0).into());
    }
}
