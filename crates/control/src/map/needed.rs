//! The sealed partitions that have a range's only tables of keys and slots, and so must outlast their records.
//!
//! An heir reads those tables before it takes a write, and a restore makes an heir of every open partition. Either need ends once
//! the open partition has rolled: it cannot until it has its tables, and its own file and object then have them.
//!
//! The controller plans each expiry by this, and the map works it out again as it applies one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Partition, PartitionId};

use super::{Lineage, Map};

/// What the controller knew of an expiry, and the map cannot. A page goes by its last partition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grounds {
    /// The open heirs that have taken a record, and so have their tables.
    pub settled_heirs: BTreeSet<PartitionId>,
    /// What goes only because its records were deleted on request. That can wait for the store. Retention cannot, since it must free the
    /// disks even while the store fails, and partitions roll well ahead of it.
    pub only_vacant: BTreeSet<PartitionId>,
}

/// Some ancestors, each with the open partitions that need it.
#[derive(Default)]
pub(crate) struct Needed(BTreeMap<PartitionId, BTreeSet<PartitionId>>);

impl Needed {
    /// What must stay on these grounds.
    pub fn on(grounds: &Grounds, map: &Map, lineage: &Lineage) -> Self {
        let open = map.open_partitions(lineage.stream.id);
        let heirs = open.filter(|it| map.is_heir(it) && !grounds.settled_heirs.contains(&it.id));
        let mut needed = Self::by(heirs, map, lineage, |it| map.has_whole_tables(it));
        if !grounds.only_vacant.is_empty() {
            let by_a_restore = Self::by_a_restore(map, lineage).0.into_iter();
            for (id, open) in by_a_restore.filter(|(id, _)| grounds.only_vacant.contains(id)) {
                needed.0.entry(id).or_default().extend(open);
            }
        }
        needed
    }

    /// What a restore would take tables from.
    pub fn by_a_restore(map: &Map, lineage: &Lineage) -> Self {
        let open = map.open_partitions(lineage.stream.id).filter(|_| map.archives_key_tables());
        Self::by(open, map, lineage, |it| map.has_whole_tables(it) && map.is_archived(it.id))
    }

    /// Each needs its ancestors back to the nearest that `will_do`.
    fn by<'a>(
        open: impl Iterator<Item = &'a Partition>,
        map: &Map,
        lineage: &Lineage,
        will_do: impl Fn(&Partition) -> bool,
    ) -> Self {
        let mut needed = Self::default();
        for open in open {
            let mut left = open.parents.clone();
            while let Some(id) = left.pop() {
                match map.entry(id).map(|it| &it.partition) {
                    Some(it) if needed.add(id, open.id) && !will_do(it) => left.extend(&it.parents),
                    // Nothing here says what a page's partitions have.
                    None if map.page_of(id).is_some() => {
                        lineage.pages.iter().for_each(|page| _ = needed.add(page.last, open.id))
                    }
                    _ => {}
                }
            }
        }
        needed
    }

    fn add(&mut self, ancestor: PartitionId, open: PartitionId) -> bool {
        self.0.entry(ancestor).or_default().insert(open)
    }

    /// The open partitions that need this ancestor.
    pub fn of(&self, ancestor: PartitionId) -> impl Iterator<Item = PartitionId> {
        self.0.get(&ancestor).into_iter().flatten().copied()
    }

    /// Whether it has any of a stream's oldest pages and partitions, up to `through`.
    pub(super) fn has_any_through(&self, lineage: &Lineage, through: PartitionId) -> bool {
        let mut oldest = lineage.pages.iter().map(|page| page.last).chain(lineage.sealed());
        oldest.find(|id| *id == through || self.0.contains_key(id)).is_some_and(|id| self.0.contains_key(&id))
    }
}
