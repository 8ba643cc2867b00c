//! The partitions that a history which the cluster has left had ended, or was ending, and that are open in the map.
//!
//! Their groups must not go on, at offsets that the other history has used. So their seals are forced. What is here of
//! each is still that partition's own log, and counts as a survivor even if it has become a file.

use std::collections::BTreeMap;

use tidelog_control::{Map, Remains, Standing, Survivor};
use tidelog_protocol::{PartitionId, codec};
use tidelog_storage::Store;

const NOTE: &str = "reopened";

/// Each with what its file has, if the other history had sealed it.
pub(crate) type ReopenedFiles = BTreeMap<PartitionId, Option<Survivor>>;

pub(super) struct Reopened(ReopenedFiles);

/// What a sealed file of `id` has, by the map that it was made from.
pub(crate) fn survivor_by(map: &Map, id: PartitionId) -> Option<Survivor> {
    let sealed = |id| if let Standing::Sealed(it) = map.standing(id) { Some(it) } else { None };
    let partition = sealed(id)?;
    // Its seal may not be that of any reshard which the cluster now has.
    let whole =
        Remains { partition: id, start: Some(partition.start), is_sealed: false, ending: partition.ending? };
    let parents_endings: Option<_> = partition.parents.iter().map(|id| sealed(*id)?.ending).collect();
    let parents_endings = parents_endings.unwrap_or_default();
    Some(Survivor { parents_endings, ..Survivor::of_all(whole) })
}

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
