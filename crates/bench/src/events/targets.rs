//! Which nodes a fault strikes.

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidelog_protocol::wire::Description;
use tidelog_protocol::{Address, NodeId, Random};

use super::Scheduler;
use crate::workload::{Action, Event, Target};

impl Scheduler {
    /// Chooses by the cluster's state at this moment, and by `lot` where that leaves a choice.
    pub(super) async fn aim(&self, event: Event, lot: u64) -> Result<Vec<usize>> {
        let (stage, random) = (&self.stage, &mut Random::seed_from_u64(lot));
        let free = self.free_nodes();
        let mut victims = match event.target {
            Target::All => (0..stage.nodes.addresses().len()).collect(),
            Target::Last => Vec::from_iter(free.last().copied()),
            Target::Zone => self.zone(random).await?,
            Target::Leader | Target::Majority | Target::SealedHolder => {
                let lineage = event.target == Target::SealedHolder;
                self.of_partition(
                    event.target,
                    &stage.observer.describe(&stage.stream, lineage).await?,
                    random,
                )?
            }
            Target::MetadataLeader | Target::MetadataMajority => {
                let status = stage.observer.status().await?;
                let leader =
                    status.leader.and_then(|leader| self.number(&leader)).context("there is no leader")?;
                let mut voters: Vec<_> =
                    status.voters.iter().filter_map(|voter| self.number(voter)).collect();
                voters.shuffle(random);
                voters.sort_by_key(|voter| *voter != leader);
                voters.truncate(if event.target == Target::MetadataLeader {
                    1
                } else {
                    status.voters.len() / 2 + 1
                });
                voters
            }
            _ => Vec::from_iter(free.choose(random).copied()),
        };
        // A node that is already down, or already suffers this, cannot be struck again.
        let is_down =
            |action| matches!(action, Action::Kill | Action::Wipe | Action::OldDisk | Action::Corrupt);
        let struck = self.state().victims.clone();
        victims.retain(|&n| {
            !struck.iter().any(|v| v.node == n && (is_down(v.action) || v.action == event.action))
        });
        ensure!(!victims.is_empty(), "no such node is left to strike");
        Ok(victims)
    }

    fn of_partition(&self, target: Target, stream: &Description, random: &mut Random) -> Result<Vec<usize>> {
        let number =
            |id: &NodeId| self.number(&stream.members.iter().find(|member| member.id == *id)?.address);
        let partitions = &stream.partitions;
        let victims = match target {
            Target::Leader => {
                let busiest = partitions.iter().max_by(|a, b| a.records_per_s.total_cmp(&b.records_per_s));
                busiest.and_then(|status| number(&status.leader?)).map(|leader| vec![leader])
            }
            Target::Majority => partitions.choose(random).map(|status| {
                let replicas = &status.partition.replicas;
                replicas.choose_multiple(random, replicas.len() / 2 + 1).filter_map(number).collect()
            }),
            _ => {
                let merges: Vec<_> =
                    partitions.iter().map(|s| &s.partition.parents).filter(|p| p.len() == 2).collect();
                let parent = merges
                    .choose(random)
                    .and_then(|parents| parents.choose(random))
                    .context("nothing has merged")?;
                let parent = partitions.iter().find(|status| status.partition.id == *parent);
                // Any node may be asked for one that has been released to the object store.
                let any = stream.members.choose(random).map(|member| &member.id);
                parent
                    .and_then(|it| number(it.partition.replicas.first().or(any)?))
                    .map(|holder| vec![holder])
            }
        };
        victims.context("the partition has no such node")
    }

    /// Nodes without a zone are each their own.
    async fn zone(&self, random: &mut Random) -> Result<Vec<usize>> {
        let nodes = self.stage.observer.status().await?.nodes;
        let mut zoned: Vec<_> =
            nodes.iter().filter_map(|n| Some((self.number(&n.member.address)?, &n.zone))).collect();
        zoned.sort();
        zoned.dedup();
        let &(drawn, zone) = zoned.choose(random).context("there are no nodes")?;
        Ok(zoned
            .iter()
            .filter(|&&(n, z)| n == drawn || (z == zone && !zone.is_empty()))
            .map(|(n, _)| *n)
            .collect())
    }

    /// The nodes that nothing is being done to.
    pub(super) fn free_nodes(&self) -> Vec<usize> {
        let (count, state) = (self.stage.nodes.addresses().len(), self.state());
        (0..count).filter(|&node| !state.victims.iter().any(|victim| victim.node == node)).collect()
    }

    fn number(&self, address: &Address) -> Option<usize> {
        self.stage.nodes.addresses().iter().position(|known| known == address.as_str())
    }

    /// Whether the faults now in force leave some open partition, when last seen, without a majority.
    pub(super) fn majority_is_lost(&self) -> bool {
        let addresses = self.stage.nodes.addresses();
        let victims = self.state().victims.clone();
        let is_out =
            |address: &str| victims.iter().any(|v| v.action.disables() && addresses[v.node] == address);
        let open = self.stage.open.borrow();
        let Some(stream) = &*open else { return false };
        let out: Vec<NodeId> =
            stream.members.iter().filter(|m| is_out(m.address.as_str())).map(|m| m.id).collect();
        let mut groups = stream.partitions.iter().map(|status| &status.partition.replicas);
        groups.any(|group| 2 * group.iter().filter(|id| out.contains(id)).count() >= group.len())
    }
}
