//! The seals that the controller may force unasked, to make offsets jump.

use std::collections::BTreeSet;

use tidelog_control::{Map, Standing};
use tidelog_protocol::{Address, NodeId, PartitionId};

#[derive(Clone, Default)]
pub(crate) struct Jumps {
    /// The machines whose folders have been put back file by file, since the cluster was last healthy with them.
    pub copies: BTreeSet<Address>,
    /// How often the ids had jumped when a takeover was last asked for.
    takeover_after: Option<usize>,
}

impl Jumps {
    pub fn on_takeover(&mut self, map: &Map) {
        self.takeover_after = Some(map.skipped_partitions().len());
    }

    /// Whether `id` was there before a takeover's branch, or is in a reshard with a partition that rests on copies.
    pub fn allow(&self, id: PartitionId, map: &Map) -> bool {
        let jump = self.takeover_after.and_then(|jumps| map.skipped_partitions().get(jumps));
        let is_copy = |node: &&NodeId| map.member(**node).is_some_and(|it| self.copies.contains(&it.address));
        let rests_on_copies = |id| {
            let replicas = match map.standing(id) {
                Standing::Open(it) | Standing::Sealed(it) => &it.replicas[..],
                Standing::Reserved(_, child) => &child.replicas,
                Standing::Unborn | Standing::Paged | Standing::Gone => &[],
            };
            replicas.len() > 1 && 2 * replicas.iter().filter(is_copy).count() > replicas.len()
        };
        jump.is_some_and(|ids| id.0 < *ids.start()) || map.entangled(id).into_iter().any(rests_on_copies)
    }
}
