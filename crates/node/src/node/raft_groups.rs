//! The node's Raft groups taken together, be they partitions, coordinator shards or the metadata group.

use tidelog_consensus::{Group, Surroundings};
use tidelog_protocol::LogId;

use super::Node;

impl Node {
    /// Every Raft group with a replica here.
    pub(crate) fn groups(&self) -> impl Iterator<Item = &Group> {
        self.partitions
            .active()
            .map(|replica| &replica.group)
            .chain(self.metadata.membership.group())
            .chain(self.coordinator_shards.groups())
    }

    /// Acts on one group, which is then advanced in the next turn.
    pub(crate) fn with_group(&mut self, id: LogId, act: impl FnOnce(&mut Group, &mut Surroundings<'_>)) {
        let group = match id {
            LogId::Partition(id) => self.partitions.touch(id).map(|replica| &mut replica.group),
            LogId::Metadata => self.metadata.membership.group_mut(),
            LogId::CoordinatorShard(shard) => self.coordinator_shards.group_mut(shard),
            LogId::Map => None,
        };
        if let Some(group) = group {
            act(group, &mut self.base.around());
        }
    }

    pub(crate) fn for_each_group(
        &mut self,
        filter: impl Fn(&Group) -> bool,
        mut act: impl FnMut(&mut Group),
    ) {
        let chosen: Vec<_> = self.groups().filter(|group| filter(group)).map(Group::id).collect();
        chosen.into_iter().for_each(|id| self.with_group(id, |group, _| act(group)));
    }

    /// Has these groups catch up before they vote again.
    pub(crate) fn demote_groups(&mut self, filter: impl Fn(&Group) -> bool) {
        let now = self.base.now.instant;
        self.for_each_group(filter, |group| group.demote(now));
        self.base.suspicion.on_demoted(&self.base.store);
    }

    pub(crate) fn reconcile_memberships(&mut self) {
        let map = self.map.map();
        self.metadata.membership.reconcile(map.voters(), map, &mut self.base);
        self.coordinator_shards.reconcile(map, &mut self.base);
    }
}
