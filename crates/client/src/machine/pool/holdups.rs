//! Partitions that are not answering, and the lanes that wait for them.
//!
//! Thousands of a pool's lanes may lead to one partition, and they all get the same news. If each asked for
//! itself, the asking would grow with the backlog, and be heaviest when the cluster could least bear it. So
//! the first lane to meet trouble is the *scout*. It alone goes on trying, and the others send nothing until
//! the partition has settled something.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::PartitionId;

use super::lane::Tag;

#[derive(Debug, Default)]
pub(super) struct Holdups(BTreeMap<PartitionId, Holdup>);

#[derive(Debug)]
struct Holdup {
    scout: Tag,
    /// Some may have gone since, and their tags been used again. As a set, it cannot outgrow the pool.
    waiting: BTreeSet<Tag>,
}

impl Holdups {
    /// The lane `tag` has been refused by `partition`, or has waited too long for it.
    pub fn begin(&mut self, partition: PartitionId, tag: Tag) {
        self.0.entry(partition).or_insert(Holdup { scout: tag, waiting: BTreeSet::new() });
    }

    /// Whether the lane must wait behind a scout.
    pub fn stops(&self, partition: PartitionId, tag: Tag) -> bool {
        self.0.get(&partition).is_some_and(|holdup| holdup.scout != tag)
    }

    pub fn detain(&mut self, partition: PartitionId, tag: Tag) {
        self.0.get_mut(&partition).into_iter().for_each(|holdup| _ = holdup.waiting.insert(tag));
    }

    pub fn is_scout(&self, partition: PartitionId, tag: Tag) -> bool {
        self.0.get(&partition).is_some_and(|holdup| holdup.scout == tag)
    }

    /// Gives back the lanes that waited for `partition`.
    pub fn end(&mut self, partition: PartitionId) -> BTreeSet<Tag> {
        self.0.remove(&partition).map(|holdup| holdup.waiting).unwrap_or_default()
    }
}
