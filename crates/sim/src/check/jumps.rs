//! The seals that the controller may force unasked, to make offsets jump.

use std::collections::BTreeSet;

use tidelog_control::{Cause, Kinship, Map, Standing};
use tidelog_protocol::{Address, NodeId, PartitionId};

#[derive(Clone, Default)]
pub(crate) struct Jumps {
    /// The machines whose folders have been put back file by file, since the cluster was last healthy with them.
    pub copies: BTreeSet<Address>,
    /// The same, for those that were declared to be backups.
    pub declared: BTreeSet<Address>,
    /// Those that have had a file damaged since then. That counts only in [a backup](Self::on_backup_of).
    pub damaged: BTreeSet<Address>,
    /// Since it was last healthy, an operator has let a halted controller go on, or disks that were put back have been shown up.
    pub has_gone_back: bool,
    /// The partitions that a history which was left had ended, or was resharding, until every machine has joined the new one.
    reopened: BTreeSet<PartitionId>,
    /// How often the ids had jumped when a takeover was last asked for.
    takeover_after: Option<usize>,
}

impl Jumps {
    pub fn on_takeover(&mut self, map: &Map) {
        self.takeover_after = Some(map.skipped_partitions().len());
    }

    /// The folders were backed up when the `original` was as it says. One that was in doubt then still is, however it is put back.
    pub fn on_backup_of(&mut self, original: Self) {
        self.copies.extend(original.copies);
        self.declared.extend(original.declared.into_iter().chain(original.damaged));
    }

    /// Call this at each branch once disks have been put back.
    pub fn on_map_of_old_disks(&mut self, map: &Map) {
        self.has_gone_back |= map.has_settled(Cause::ShownUp(0));
    }

    /// The cluster is healthy, so every jump that its nodes know to be due has been made. One that is away may know of more.
    pub fn on_healthy(&mut self, running: &[Address], are_all_back: bool) {
        self.copies.retain(|it| !running.contains(it));
        self.declared.retain(|it| !running.contains(it));
        self.damaged.retain(|it| !running.contains(it));
        self.has_gone_back = false;
        self.reopened.retain(|_| !are_all_back);
    }

    /// `map` is the next after `old`, in its history or another.
    pub fn on_map(&mut self, old: &Map, map: &Map) {
        if map.branched_at() != old.branched_at() && map.kinship(old.point()) != Kinship::Past {
            let has_gone_on = |id: &PartitionId| match old.standing(*id) {
                Standing::Open(_) | Standing::Reserved(..) => {
                    old.intent_of(*id).is_some() || old.is_condemned(*id)
                }
                Standing::Sealed(_) | Standing::Paged | Standing::Gone => true,
                Standing::Unborn => false,
            };
            let open = map.streams().flat_map(|stream| map.open_partitions(stream.id));
            self.reopened.extend(open.flat_map(|it| map.entangled(it.id)).filter(has_gone_on));
        }
    }

    /// Whether `id` was there before a takeover's branch, or one that was known to go back. Or else it must be in a
    /// reshard with a partition that has been reopened, or rests on copies.
    pub fn allow(&self, id: PartitionId, map: &Map) -> bool {
        let id = if let Standing::Reserved(intent, _) = map.standing(id) { intent.coordinator } else { id };
        let jump = self.takeover_after.and_then(|jumps| map.skipped_partitions().get(jumps));
        let is_in =
            |set: &BTreeSet<_>, node: NodeId| map.member(node).is_some_and(|it| set.contains(&it.address));
        let may_be_old = |node: &&NodeId| is_in(&self.copies, **node) || is_in(&self.declared, **node);
        let rests_on_copies = |id| {
            let replicas = match map.standing(id) {
                Standing::Open(it) | Standing::Sealed(it) => &it.replicas[..],
                Standing::Reserved(_, child) => &child.replicas,
                Standing::Unborn | Standing::Paged | Standing::Gone => &[],
            };
            replicas.len() > 1
                && replicas.iter().any(|node| is_in(&self.copies, *node))
                && 2 * replicas.iter().filter(may_be_old).count() > replicas.len()
        };
        // The map's word is not enough, or one that called every partition stale would excuse itself.
        let latest = map.skipped_partitions().last();
        let is_stale = |id: PartitionId| map.is_stale(id) && latest.is_some_and(|ids| id.0 < *ids.start());
        jump.is_some_and(|ids| id.0 < *ids.start())
            || self.has_gone_back && map.entangled(id).into_iter().any(is_stale)
            || map.entangled(id).into_iter().any(|id| self.reopened.contains(&id) || rests_on_copies(id))
    }
}
