//! What a policy may look at, and how it says what it wants.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use tidelog_protocol::wire::Reshard;
use tidelog_protocol::{Instant, NodeId, Now, Partition, PartitionId, StreamId, TimeOfDay};

use super::agenda::Agenda;
use super::liveness::{Fitness, Liveness};
use super::loads::{Load, Loads};
use super::spread::{Candidates, Sites};
use crate::{Map, NodeInfo, Policy};

/// The cluster at one moment.
pub(super) struct Survey<'a> {
    pub now: Instant,
    pub time: TimeOfDay,
    pub map: &'a Map,
    pub policy: &'a Policy,
    pub liveness: &'a Liveness,
    pub loads: &'a Loads,
    pub agenda: &'a Agenda,
    /// The map is half way to its limit, if whoever looks has weighed it.
    pub is_map_large: bool,
    /// The parents in plans that are on their way through the log.
    claimed: BTreeSet<PartitionId>,
    machines: OnceCell<usize>,
    sites: OnceCell<Sites>,
}

/// A reshard that a policy wants, before its children are placed.
pub(super) struct Wish {
    pub stream: StreamId,
    pub reshard: Reshard,
    pub reason: String,
}

impl<'a> Survey<'a> {
    pub fn new(
        now: Now,
        map: &'a Map,
        policy: &'a Policy,
        liveness: &'a Liveness,
        loads: &'a Loads,
        agenda: &'a Agenda,
    ) -> Self {
        let claimed = agenda.plans().flat_map(|plan| parents(plan.reshard)).collect();
        let (time, machines, sites) = (liveness.clock.read(now), OnceCell::new(), OnceCell::new());
        Self {
            now: now.instant,
            time,
            map,
            policy,
            liveness,
            loads,
            agenda,
            is_map_large: false,
            claimed,
            machines,
            sites,
        }
    }

    pub fn fitness(&self, node: NodeId) -> Fitness {
        self.liveness.fitness(self.now, self.map, node)
    }

    /// The same, as a place for a follower. A slow zone keeps its replicas, which hold up no commit. In the other zones they would make
    /// a majority that could be lost at once.
    pub fn fitness_to_follow(&self, node: NodeId) -> Fitness {
        match self.fitness(node) {
            Fitness::Slow if self.liveness.quarantine.far.is_suspected(node) => Fitness::Fit,
            fitness => fitness,
        }
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.liveness.is_up(self.now, self.map, node)
    }

    /// Whether a node's sealed files should be given to others.
    pub fn is_leaving(&self, node: &NodeInfo) -> bool {
        let downtime = || self.liveness.downtime(self.now, self.map, node.member.id);
        node.superseded || node.draining || downtime() >= self.policy.recopy_after
    }

    /// Whether a node is fit, and has been up and had room for long enough that moving work onto it is no gamble.
    pub fn is_steady(&self, node: NodeId) -> bool {
        self.fitness(node) == Fitness::Fit
            && self.liveness.uptime(self.now, node) >= self.policy.rest
            && self.liveness.time_with_room(self.now, node) >= self.policy.rest * 2
    }

    pub fn sites(&self) -> &Sites {
        self.sites.get_or_init(|| Sites::new(self.map))
    }

    /// The nodes that are no worse than `fitness`.
    pub fn candidates(&self, fitness: Fitness) -> Candidates {
        let nodes = self.map.nodes().map(|node| node.member.id);
        self.sites().candidates(nodes.filter(|id| self.fitness(*id) <= fitness))
    }

    /// The zone of a node in the map.
    pub fn zone(&self, node: NodeId) -> &'a str {
        self.map.node(node).map_or("", |node| &node.zone)
    }

    /// How many of `nodes` are in `zone`.
    pub fn crowding(&self, zone: &str, nodes: &[NodeId]) -> usize {
        nodes.iter().filter(|node| self.zone(**node) == zone).count()
    }

    /// How many zones `nodes` are spread over.
    pub fn spread(&self, nodes: &[NodeId]) -> usize {
        (0..nodes.len()).filter(|&n| self.crowding(self.zone(nodes[n]), &nodes[..n]) == 0).count()
    }

    /// Nodes whose addresses differ only in the port are on one machine.
    pub fn machine(&self, node: NodeId) -> &'a str {
        self.map.member(node).map_or("", |member| member.address.host())
    }

    /// Whether `wanted` replicas can each have a machine. If so they must, even while a machine is down: two
    /// on one would be a majority that a single disk can take away.
    pub fn has_machines_for(&self, wanted: usize) -> bool {
        let count =
            || self.map.staying().map(|node| node.member.address.host()).collect::<BTreeSet<_>>().len();
        *self.machines.get_or_init(count) >= wanted
    }

    /// Whether `node` may join `others`, to make up `wanted` replicas.
    pub fn may_join(&self, node: NodeId, others: &[NodeId], wanted: usize) -> bool {
        let mut present = others.iter().filter(|id| self.map.node(**id).is_some_and(|it| !it.superseded));
        !self.has_machines_for(wanted) || present.all(|other| self.machine(*other) != self.machine(node))
    }

    /// A partition's load, if a leader that is still up has reported it lately.
    pub fn fresh_load(&self, partition: PartitionId) -> Option<&'a Load> {
        let patience = self.liveness.patience(self.map);
        let is_fresh = |load: &&Load| self.now - load.heard_at < patience;
        self.loads.get(partition).filter(is_fresh).filter(|load| load.leader.is_some_and(|it| self.is_up(it)))
    }

    /// Whether a reshard of this partition is under way.
    pub fn is_engaged(&self, partition: PartitionId) -> bool {
        self.claimed.contains(&partition)
            || self.map.intent_of(partition).is_some()
            || self.map.is_condemned(partition)
    }

    /// Whether the controller may reshard this partition now, with a fair hope that it will work.
    pub fn is_free(&self, partition: &Partition) -> bool {
        self.may_roll(partition)
            && !self.agenda.is_resting(self.now, partition.id)
            && self.has_majority(&partition.replicas)
    }

    /// The same for a roll that is due. That needs no room for records, and may be the only way to get some.
    pub fn may_roll(&self, partition: &Partition) -> bool {
        !self.is_engaged(partition.id)
            && self.fresh_load(partition.id).is_some()
            // Its writes would wait out the rest.
            && (self.map.must_roll(partition.id) || !self.agenda.is_resting(self.now, partition.id))
            && self.can_seal(&partition.replicas)
    }

    /// Whether most of `replicas` can commit a step of a reshard, which a full disk has a reserve for.
    pub fn can_seal(&self, replicas: &[NodeId]) -> bool {
        let latest = |node: &NodeId| self.liveness.latest(self.now, self.map, *node);
        2 * replicas.iter().filter_map(latest).filter(|heard| !heard.report.stopping).count() > replicas.len()
    }

    /// Whether a partition takes no records for want of room alone.
    pub fn is_out_of_room(&self, partition: PartitionId) -> bool {
        let replicas = self.map.entry(partition).map_or(&[][..], |entry| &entry.partition.replicas);
        self.can_seal(replicas) && !self.has_majority(replicas)
    }

    /// Whether most of `replicas` can commit records.
    pub fn has_majority(&self, replicas: &[NodeId]) -> bool {
        let can_write = |node: &&NodeId| self.liveness.can_write(self.now, self.map, **node);
        2 * replicas.iter().filter(can_write).count() > replicas.len()
    }

    /// How many more intents the controller may begin by itself.
    pub fn room(&self) -> usize {
        self.room_within(self.policy.max_intents, |_| true)
    }

    /// The same for the rolls of a migration. Other reshards take none of their room.
    pub fn room_to_migrate(&self) -> usize {
        self.room_within(self.agenda.migration_window(), |id| self.map.must_roll(id))
    }

    /// Whether this is such a roll.
    pub fn migrates(&self, reshard: Reshard) -> bool {
        matches!(reshard, Reshard::Roll(id) if self.map.must_roll(id))
    }

    /// Only the reshards of a partition that `counts` take room.
    fn room_within(&self, limit: usize, counts: impl Fn(PartitionId) -> bool) -> usize {
        // One that has lost its majority may wait for ever, and must not hold up the rest.
        let is_moving = |id| self.fresh_load(id).is_some();
        let pending = self.map.intents().filter(|it| is_moving(it.coordinator) && counts(it.coordinator));
        let planned = self.agenda.plans().filter(|plan| parents(plan.reshard).any(&counts));
        limit.saturating_sub(pending.count() + planned.count())
    }
}

/// The partitions that a reshard would seal.
pub(super) fn parents(reshard: Reshard) -> impl Iterator<Item = PartitionId> {
    let (first, second) = match reshard {
        Reshard::Split(id, _) | Reshard::Roll(id) => (id, None),
        Reshard::Merge(one, other) => (one, Some(other)),
    };
    std::iter::once(first).chain(second)
}
