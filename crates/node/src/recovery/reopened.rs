//! The partitions that a history which the cluster has left had ended, or was ending, and that are open in the map.
//!
//! Their groups must not go on, at offsets that the other history has used. So their seals are forced. What is here of
//! each is still that partition's own log, and counts as a survivor even if it has become a file.

use tidelog_control::Survivor;
use tidelog_protocol::{PartitionId, codec};
use tidelog_storage::Store;

use crate::map_copy::ReopenedFiles;

const NOTE: &str = "reopened";

pub(crate) struct Reopened(ReopenedFiles);

impl Reopened {
    pub fn load(store: &Store) -> Self {
        Self(store.note(NOTE).and_then(|note| codec::decode(&note).ok()).unwrap_or_default())
    }

    pub fn add(&mut self, more: ReopenedFiles, store: &mut Store) {
        if !more.is_empty() {
            self.0.extend(more);
            self.save(store);
        }
    }

    pub fn remove(&mut self, id: PartitionId, store: &mut Store) {
        if self.0.remove(&id).is_some() {
            self.save(store);
        }
    }

    pub fn contains(&self, id: PartitionId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn file(&self, id: PartitionId) -> Option<&Survivor> {
        self.0.get(&id)?.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = PartitionId> {
        self.0.keys().copied()
    }

    fn save(&self, store: &mut Store) {
        store.set_note(NOTE, codec::encode(&self.0).into());
    }
}
