//! Choosing nodes for new partitions.
//!
//! Replicas have a machine each, if there are that many. Each goes to the fittest node; among those, to the
//! zone that the partition uses least; and there, to the node with the least load. Load is counted as it will
//! be once every reshard under way has finished, so a hundred placements in one tick do not all pick the same
//! node. A draining node that holds nothing may have been called safe to stop, so it gets none, however bad the rest are.
//!
//! In a large cluster, nodes that already share a partition are put together again where their load
//! allows. A node then replicates with a few others, its *copyset*, however many partitions it has.
//!
//! Where nodes have many partitions, *neighbours* in the hash space are put on the same nodes, as far as that leaves
//! loads nearly even. A reader whose range spans them then gets one packet for all.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use tidelog_protocol::wire::{Refusal, Reshard};
use tidelog_protocol::{FastMap, FastSet, KeyHash, NodeId, Partition, PartitionId, Random, StreamId};

use super::liveness::Fitness;
use super::spread::{Candidates, Site};
use super::survey::{Survey, Wish, parents};
use crate::{Change, Edit, Plan};

/// Below this many records a second, a partition's load is too little to steer by.
const TRICKLE_PER_S: f64 = 500.0;
/// This many bytes cost a node about as much as one more record.
pub(super) const BYTES_PER_RECORD: f64 = 1000.0;
/// What a replica weighs before it has any load. One with the mean load weighs twice this.
pub(super) const IDLE_WEIGHT: f64 = 1.0;
/// Up to this many nodes are all each other's peers anyway, and mixing them spreads the work of a repair.
/// Beyond that, the cost of a stranger grows gradually to its full figure.
const FEW_NODES: f64 = 12.0;
/// Sharing a partition with a stranger counts as this many times the replica's own weight.
const STRANGER_COST: f64 = 1.5;
/// Each neighbour that a node holds excuses this much of its load. Leading either excuses twice as much of its leaderships.
const NEIGHBOURS_SHARE: f64 = 0.08;

#[derive(Debug)]
pub(super) struct Placer {
    /// In random order, which breaks ties.
    hosts: Vec<Host>,
    places: FastMap<NodeId, usize>,
    mean_work: f64,
    fit: Candidates,
}

#[derive(Debug)]
pub(super) struct Host {
    pub id: NodeId,
    /// As a follower.
    pub fitness: Fitness,
    /// The weight of its open replicas.
    pub load: f64,
    pub leads: usize,
    pub lead_rank: LeadRank,
    zone: usize,
    machine: usize,
    /// The nodes that it shares an open partition with, and itself.
    copyset: FastSet<NodeId>,
}

/// How good a place a node is for a leader. The least is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LeadRank {
    fitness: Fitness,
    is_outside_leader_zones: bool,
    is_far: bool,
}

/// What lies around a partition that is being placed.
#[derive(Default)]
struct Beside<'a> {
    /// The replicas of each neighbour, with its leader first.
    neighbours: [Option<&'a Vec<NodeId>>; 2],
    /// Each node's share of the partitions that are placed next, which will even out what this one leaves.
    leads_to_come: f64,
}

impl Placer {
    pub fn new(survey: &Survey, random: &mut Random) -> Self {
        let mut hosts = Vec::new();
        for node in survey.map.nodes().filter(|node| !node.superseded) {
            let id = node.member.id;
            let Site { machine, zone } = survey.sites().of(id);
            let (fitness, copyset) = (survey.fitness_to_follow(id), FastSet::default());
            let lead_rank = LeadRank {
                fitness: survey.fitness(id),
                is_outside_leader_zones: !survey.policy.leader_zones.contains(&node.zone),
                is_far: survey.liveness.quarantine.far.contains(id),
            };
            hosts.push(Host { id, fitness, load: 0.0, leads: 0, lead_rank, zone, machine, copyset });
        }
        hosts.shuffle(random);
        let places = hosts.iter().enumerate().map(|(place, host)| (host.id, place)).collect();
        let works: Vec<_> = survey.map.all_open().map(|open| work(survey, open.partition.id)).collect();
        let mean_work = TRICKLE_PER_S.max(works.iter().sum::<f64>() / works.len().max(1) as f64);
        let mut placer = Self { hosts, places, mean_work, fit: survey.candidates(Fitness::Fit) };
        placer.count_existing(survey);
        placer
    }

    fn count_existing(&mut self, survey: &Survey) {
        for open in survey.map.all_open().map(|entry| &entry.partition).filter(|it| !survey.is_engaged(it.id))
        {
            self.add(&open.replicas, leader(survey, open), self.weight(survey, open.id));
        }
        for intent in survey.map.intents() {
            let weight = self.child_weight(survey, intent.parents(), intent.children.len());
            intent.children.iter().for_each(|child| self.add_new(&child.replicas, weight));
        }
        for plan in survey.agenda.plans() {
            let weight = self.child_weight(survey, parents(plan.reshard), plan.replicas.len());
            plan.replicas.iter().for_each(|replicas| self.add_new(replicas, weight));
        }
        for change in survey.agenda.proposals() {
            if let Change::Asked(_, Ok(Edit::CreateStream(new)), _) = change {
                new.replicas.iter().for_each(|replicas| self.add_new(replicas, IDLE_WEIGHT));
            }
        }
    }

    pub fn hosts(&self) -> &[Host] {
        &self.hosts
    }

    pub fn host(&self, id: NodeId) -> Option<&Host> {
        self.places.get(&id).map(|place| &self.hosts[*place])
    }

    /// What each of a partition's replicas adds to its node's load.
    pub fn weight(&self, survey: &Survey, partition: PartitionId) -> f64 {
        self.child_weight(survey, [partition].into_iter(), 1)
    }

    /// Places the children of as many wishes as there is room for, and keeps their reasons.
    pub fn grant(&mut self, survey: &Survey, wishes: Vec<Wish>) -> Vec<(Plan, String)> {
        let mut taken = BTreeSet::new();
        let unopposed = wishes.into_iter().filter(|wish| parents(wish.reshard).all(|id| taken.insert(id)));
        let (room, room_to_migrate, mut count) = (survey.room(), survey.room_to_migrate(), 0);
        let planned = unopposed.filter(|wish| {
            let fits = count < if survey.migrates(wish.reshard) { room_to_migrate } else { room };
            count += usize::from(fits);
            fits
        });
        planned
            .filter_map(|wish| Some((self.plan(survey, wish.stream, wish.reshard).ok()?, wish.reason)))
            .filter(|(plan, _)| plan.replicas.iter().all(|child| is_no_worse(survey, plan.reshard, child)))
            .collect()
    }

    /// Whether a child could have the very replicas of `parent`.
    pub fn can_keep_replicas(&self, survey: &Survey, parent: &Partition) -> bool {
        let count = survey.map.stream(parent.stream).map_or(0, |stream| stream.settings.replicas);
        parent.replicas.len() == usize::from(count)
            && survey.has_majority(&parent.replicas)
            && parent.replicas.iter().all(|it| self.host(*it).is_some() && !survey.map.is_drained(*it))
    }

    /// Places the children of one reshard.
    pub fn plan(&mut self, survey: &Survey, stream: StreamId, reshard: Reshard) -> Result<Plan, Refusal> {
        let shape = survey.map.shape(stream, reshard)?;
        shape.parents.iter().for_each(|parent| self.release(survey, parent));
        let count = survey.map.stream(stream).map_or(0, |stream| stream.settings.replicas);
        let weight = self.child_weight(survey, parents(reshard), shape.ranges.len());
        // Its writes wait for this roll. Its own replicas are known to work, and faults of other nodes may not have shown yet.
        if let [parent] = &shape.parents[..]
            && survey.migrates(reshard)
            && self.can_keep_replicas(survey, parent)
        {
            return Ok(Plan {
                stream,
                reshard,
                replicas: vec![self.settle(parent.replicas.clone(), weight)],
            });
        }
        let neighbour_at = |hash: Option<u64>| {
            let neighbour = survey.map.open_at(stream, KeyHash(hash?))?;
            let mut replicas = neighbour.replicas.clone();
            replicas.sort_by_key(|id| Some(*id) != leader(survey, neighbour));
            Some(replicas)
        };
        let left = shape.ranges.first().and_then(|it| neighbour_at(it.first().0.checked_sub(1)));
        let right = shape.ranges.last().and_then(|it| neighbour_at(it.last().0.checked_add(1)));
        let replicas = self.place_run(survey, (shape.ranges.len(), count.into()), weight, [left, right]);
        Ok(Plan { stream, reshard, replicas })
    }

    /// `count` replicas for each of a run of `partitions`, which lies between partitions that have these replicas.
    pub fn place_run(
        &mut self,
        survey: &Survey,
        (partitions, count): (usize, usize),
        weight: f64,
        [left, right]: [Option<Vec<NodeId>>; 2],
    ) -> Vec<Vec<NodeId>> {
        let mut run = Vec::with_capacity(partitions);
        while run.len() < partitions {
            let right = right.as_ref().filter(|_| run.len() + 1 == partitions);
            let neighbours = [run.last().or(left.as_ref()), right];
            let leads_to_come = (partitions - run.len() - 1) as f64 / self.hosts.len().max(1) as f64;
            run.push(self.place_beside(survey, count, weight, &Beside { neighbours, leads_to_come }));
        }
        run
    }

    /// The replicas for one new partition, with its leader first.
    pub fn place(&mut self, survey: &Survey, count: usize, weight: f64) -> Vec<NodeId> {
        self.place_beside(survey, count, weight, &Beside::default())
    }

    fn place_beside(
        &mut self,
        survey: &Survey,
        count: usize,
        weight: f64,
        beside: &Beside<'_>,
    ) -> Vec<NodeId> {
        // A partition that is heavy beside a node's whole load goes wherever there is most room.
        let load = |host: &Host| {
            let held = beside.neighbours.iter().flatten().filter(|it| it.contains(&host.id)).count();
            let excused = NEIGHBOURS_SHARE * (host.load + beside.leads_to_come * count as f64 * weight);
            host.load - held as f64 * if excused >= weight { excused } else { 0.0 }
        };
        let by_machine = survey.has_machines_for(count);
        let are_apart = |a: &Host, b: &Host| if by_machine { a.machine != b.machine } else { a.id != b.id };
        let hosts: Vec<_> = self.hosts.iter().filter(|host| !survey.map.is_drained(host.id)).collect();
        let mut chosen: Vec<&Host> = Vec::with_capacity(count);
        let stranger_cost =
            STRANGER_COST * weight * (1.0 - (FEW_NODES / self.hosts.len() as f64).powi(2)).max(0.0);
        for _ in 0..count {
            let crowding = |host: &Host| chosen.iter().filter(|other| other.zone == host.zone).count();
            let others =
                hosts.iter().copied().filter(|host| chosen.iter().all(|other| are_apart(host, other)));
            let strangers = |host: &Host| chosen.iter().filter(|it| !it.copyset.contains(&host.id)).count();
            let costed = others.map(|host| (host, load(host) + stranger_cost * strangers(host) as f64));
            let best = costed.min_by(|(a, a_cost), (b, b_cost)| {
                let by_rank = (a.fitness, crowding(a)).cmp(&(b.fitness, crowding(b)));
                by_rank.then(a_cost.total_cmp(b_cost)).then(a.leads.cmp(&b.leads))
            });
            chosen.extend(best.map(|(host, _)| host));
        }
        let mut replicas: Vec<_> = chosen.iter().map(|host| host.id).collect();
        if survey.sites().needlessly_shared(&replicas, &self.fit).is_some() {
            let mut fit: Vec<_> = self.hosts.iter().filter(|host| host.fitness == Fitness::Fit).collect();
            fit.sort_by(|a, b| a.load.total_cmp(&b.load));
            survey.sites().spread_out(&mut replicas, &fit.iter().map(|host| host.id).collect::<Vec<_>>());
        }
        self.settle_beside(replicas, weight, beside)
    }

    /// Counts a new partition on `replicas`, and puts first the one that should lead it.
    pub fn settle(&mut self, replicas: Vec<NodeId>, weight: f64) -> Vec<NodeId> {
        self.settle_beside(replicas, weight, &Beside::default())
    }

    fn settle_beside(&mut self, mut replicas: Vec<NodeId>, weight: f64, beside: &Beside<'_>) -> Vec<NodeId> {
        let leads = |host: &Host| {
            let is_beside = beside.neighbours.iter().flatten().any(|it| it.first() == Some(&host.id));
            let excused = 2.0 * NEIGHBOURS_SHARE * (host.leads as f64 + beside.leads_to_come);
            host.leads as isize - if is_beside { excused as isize } else { 0 }
        };
        replicas.sort_by_key(|id| self.host(*id).map(|host| (host.lead_rank, leads(host))));
        self.add_new(&replicas, weight);
        replicas
    }

    /// Stops counting a partition that is about to be sealed.
    pub fn release(&mut self, survey: &Survey, partition: &Partition) {
        let weight = self.weight(survey, partition.id);
        partition.replicas.iter().for_each(|id| self.update(*id, |host| host.load -= weight));
        if let Some(leader) = leader(survey, partition) {
            self.update(leader, |host| host.leads = host.leads.saturating_sub(1));
        }
    }

    pub fn move_lead(&mut self, from: NodeId, to: NodeId) {
        self.update(from, |host| host.leads = host.leads.saturating_sub(1));
        self.update(to, |host| host.leads += 1);
    }

    fn child_weight(
        &self,
        survey: &Survey,
        parents: impl Iterator<Item = PartitionId>,
        children: usize,
    ) -> f64 {
        IDLE_WEIGHT + parents.map(|id| work(survey, id)).sum::<f64>() / children as f64 / self.mean_work
    }

    fn add_new(&mut self, replicas: &[NodeId], weight: f64) {
        self.add(replicas, replicas.first().copied(), weight);
    }

    fn add(&mut self, replicas: &[NodeId], leader: Option<NodeId>, weight: f64) {
        for id in replicas {
            self.update(*id, |host| {
                host.load += weight;
                host.copyset.extend(replicas);
            });
        }
        leader.into_iter().for_each(|id| self.update(id, |host| host.leads += 1));
    }

    fn update(&mut self, id: NodeId, change: impl FnOnce(&mut Host)) {
        if let Some(place) = self.places.get(&id) {
            change(&mut self.hosts[*place]);
        }
    }
}

/// A child must be able to take records, unless its parent cannot either. What that holds can then expire.
fn is_no_worse(survey: &Survey, reshard: Reshard, child: &[NodeId]) -> bool {
    survey.has_majority(child)
        || survey.can_seal(child) && parents(reshard).all(|id| survey.is_out_of_room(id))
}

fn work(survey: &Survey, partition: PartitionId) -> f64 {
    survey.loads.get(partition).map_or(0.0, |load| load.records_per_s + load.bytes_per_s / BYTES_PER_RECORD)
}

/// Who leads a partition, or else who is meant to.
fn leader(survey: &Survey, partition: &Partition) -> Option<NodeId> {
    let reported = || survey.loads.get(partition.id)?.leader;
    survey
        .agenda
        .successor(survey.now, partition.id)
        .or_else(reported)
        .or(partition.replicas.first().copied())
}
