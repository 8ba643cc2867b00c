//! The partitions that this node has from a history which the cluster has left.
//!
//! If the two had forked before the branch, the map may have other partitions of the same ids. So each is set aside and
//! deleted before the map is acted on, and is remembered until then.

use std::collections::BTreeSet;

use tidelog_protocol::{PartitionId, codec};
use tidelog_storage::Store;

pub(crate) const LEFT_BEHIND: &str = "left behind";
/// The sealed files that both histories have, and that the map's holders may all have handed on. So too the files and logs
/// that an old disk has, and that the map has moved since. Each is kept instead, until this node has been made a holder too.
pub(crate) const HANDED_ON: &str = "handed on";

/// The partitions, and the name of their note.
pub(crate) struct LeftBehind(BTreeSet<PartitionId>, &'static str);

impl LeftBehind {
    pub fn load(name: &'static str, store: &Store) -> Self {
        Self(store.note(name).and_then(|note| codec::decode(&note).ok()).unwrap_or_default(), name)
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
        store.set_note(self.1, codec::encode(&self.0).into());
    }
}
