//! Evening out replicas and leaders, after nodes have joined or restarted.
//!
//! Every move narrows a difference that is wider than the thing moved, so moves come to an end. Each pauses a
//! partition's writes for several syncs, so none is made merely for balance while its disks are slow, and no leader is
//! moved for it while the cluster is overloaded. But a move that *relieves* a full loop is made even then, since that
//! node's queues grow for as long as it keeps its leads. One that stays saturated may be a weaker node, so it gives up even its share.
//! A report shows a move only a second later, so what goes by the loops alone is one lead of a node in each tick.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_protocol::wire::Reshard;
use tidelog_protocol::{Instant, LogId, NodeId, Partition, PartitionId};

use super::liveness::{Fitness, Heard};
use super::placement::{Host, Placer};
use super::survey::Survey;
use crate::Plan;

/// A node with less than this much of the mean load is given more.
const UNDERLOADED: f64 = 0.7;
/// It is filled well past that line, or noise would carry it back over.
const FILLED: f64 = 0.9;
/// A replica moves only across a difference of this many times its own weight.
const WORTHWHILE_DIFFERENCE: f64 = 1.5;
/// The most moves in one tick. Each pauses a partition's writes for a moment.
const MOVES_PER_TICK: usize = 8;
/// A change of leader takes up to eight syncs. With slower ones than this, balance is not worth the pause.
const QUICK_SYNC: Duration = Duration::from_millis(100);
/// A loop that is this busy is relieved by a node whose own is idle for so much more of the time.
const FULL_PERCENT: u8 = 85;
const RELIEF_PERCENT: u8 = 10;
/// No loop would notice the loss of a partition with fewer records a second.
const LEAST_RELIEF_PER_S: f64 = 10.0;
/// A better place for a leader gets more than its share only while its loop is less busy than this. It is well short of full, so
/// that leads do not come and go.
const ROOMY_PERCENT: u8 = 60;

#[derive(Debug, Default)]
pub(super) struct Balancer {
    /// The underloaded nodes, and since when. Load that dips for a moment is not worth a roll.
    light_since: BTreeMap<NodeId, Instant>,
    mean: f64,
}

impl Balancer {
    /// Notes which nodes are underloaded.
    pub fn observe(&mut self, now: Instant, placer: &Placer) {
        let fit = || placer.hosts().iter().filter(|host| host.fitness == Fitness::Fit);
        self.mean = fit().map(|host| host.load).sum::<f64>() / fit().count().max(1) as f64;
        let line = |id| if self.light_since.contains_key(&id) { FILLED } else { UNDERLOADED };
        let light = fit().filter(|host| host.load < line(host.id) * self.mean).map(|host| host.id);
        self.light_since = light.map(|id| (id, self.light_since.get(&id).copied().unwrap_or(now))).collect();
    }

    /// Rolls that each move one replica from a busy node to an underloaded one.
    pub fn replicas(&self, survey: &Survey, placer: &mut Placer) -> Vec<(Plan, String)> {
        let lasting = self.light_since.iter().filter(|(_, since)| survey.now - **since >= survey.policy.rest);
        let quarantine = &survey.liveness.quarantine;
        let is_worth_filling = |id: &NodeId| !quarantine.is_busy() || !quarantine.is_on_probation(*id);
        let mut light: Vec<_> =
            lasting.map(|(id, _)| *id).filter(is_worth_filling).filter_map(|id| placer.host(id)).collect();
        // Many rolls at once cost a busy cluster much of its rate. That is worth it only for the time that a new node brings.
        let is_new = |host: &&Host| {
            let light_for = survey.now - self.light_since[&host.id];
            survey.liveness.uptime(survey.now, host.id) < light_for + survey.policy.gone_after
        };
        let most = if !quarantine.is_busy() || light.iter().any(is_new) {
            MOVES_PER_TICK
        } else {
            usize::from(survey.room() == survey.policy.max_intents)
        };
        light.sort_by(|a, b| a.load.total_cmp(&b.load));
        let light: Vec<_> = light.iter().map(|host| host.id).take(4 * MOVES_PER_TICK).collect();
        if light.is_empty() {
            return Vec::new();
        }

        let is_sound = |it: &Partition| it.replicas.iter().all(|node| survey.fitness(*node) == Fitness::Fit);
        let open = survey.map.all_open().map(|entry| &entry.partition);
        open.filter(|partition| survey.is_free(partition) && is_sound(partition))
            .filter(|partition| is_cheap_to_move(survey, partition))
            .filter_map(|partition| move_replica(survey, placer, partition, &light, self.mean))
            .take(most.min(survey.room()))
            .collect()
    }
}

fn is_cheap_to_move(survey: &Survey, partition: &Partition) -> bool {
    let mut up =
        partition.replicas.iter().filter_map(|id| survey.liveness.latest(survey.now, survey.map, *id));
    up.all(has_quick_syncs)
}

fn has_quick_syncs(heard: &Heard) -> bool {
    heard.report.sync_time <= QUICK_SYNC
}

fn move_replica(
    survey: &Survey,
    placer: &mut Placer,
    partition: &Partition,
    light: &[NodeId],
    mean: f64,
) -> Option<(Plan, String)> {
    let load = |node: NodeId| placer.host(node).map_or(0.0, |host| host.load);
    let weight = placer.weight(survey, partition.id);
    let swapped = |from, to| -> Vec<_> {
        partition.replicas.iter().map(|&node| if node == from { to } else { node }).collect()
    };
    let crowding = survey.sites().crowding(&partition.replicas);
    let heavy = partition.replicas.iter().copied().filter(|from| load(*from) > mean);
    let (from, to) = heavy
        .flat_map(|from| light.iter().map(move |to| (from, *to)))
        .filter(|&(from, to)| {
            load(to) < FILLED * mean && load(from) - load(to) > WORTHWHILE_DIFFERENCE * weight
        })
        .filter(|(_, to)| !partition.replicas.contains(to))
        .filter(|&(from, to)| survey.sites().crowding(&swapped(from, to)).is_within(crowding))
        .max_by(|a, b| (load(a.0) - load(a.1)).total_cmp(&(load(b.0) - load(b.1))))?;

    let reason =
        format!("{} has {:.0}% of the mean load", survey.map.member(to)?.address, 100.0 * load(to) / mean);
    placer.release(survey, partition);
    let replicas = vec![placer.settle(swapped(from, to), weight)];
    Some((Plan { stream: partition.stream, reshard: Reshard::Roll(partition.id), replicas }, reason))
}

/// Leaderships to hand over, as `(partition, from, to)`: those of unfit nodes, and of nodes that are a worse
/// place than another replica or have clearly more. Unless the tick `is_quiet`, they are only those that relieve a full loop.
pub(super) fn leaders(
    survey: &Survey,
    placer: &mut Placer,
    is_quiet: bool,
) -> Vec<(PartitionId, NodeId, NodeId)> {
    let (open, mut moved) = (survey.map.all_open().map(|entry| &entry.partition), BTreeSet::new());
    open.filter_map(|partition| move_leader(survey, placer, partition, is_quiet, &mut moved))
        .take(4 * MOVES_PER_TICK)
        .collect()
}

fn move_leader(
    survey: &Survey,
    placer: &mut Placer,
    partition: &Partition,
    is_quiet: bool,
    moved: &mut BTreeSet<NodeId>,
) -> Option<(PartitionId, NodeId, NodeId)> {
    let from = placer.host(survey.loads.get(partition.id)?.leader?)?;
    // Its partitions are about to roll, and a move would put that off.
    if survey.liveness.has_just_filled(survey.now, survey.map, from.id) {
        return None;
    }
    let heard_of = |host: &Host| survey.liveness.latest(survey.now, survey.map, host.id);
    let Heard { report, at, saturated_since, .. } = heard_of(from)?;
    let is_unfit = survey.fitness(from.id) != Fitness::Fit;
    let is_idler = |to: &Heard| to.report.busy_percent.saturating_add(RELIEF_PERCENT) <= report.busy_percent;
    let may_be_weak = saturated_since
        .is_some_and(|since| *at - since >= survey.map.report_interval() * 3 / 2)
        && !moved.contains(&from.id)
        && survey.loads.get(partition.id).is_some_and(|it| it.records_per_s >= LEAST_RELIEF_PER_S);
    let is_roomy = |to: &Heard| to.report.busy_percent < ROOMY_PERCENT;
    // One that has lately been slow looks quick while it has little to do.
    let may_take = |to: &Host, heard: &Heard| {
        !survey.liveness.quarantine.is_on_probation(to.id) || is_roomy(heard) && !moved.contains(&to.id)
    };
    // The giver's own syncs are not asked about, since its long turns pass for slow ones.
    let is_relief = |to: &Host| {
        heard_of(to).is_some_and(|heard| {
            let has_rested = heard.saturated_at.is_none_or(|at| survey.now - at >= survey.policy.rest);
            // Otherwise it is its writers that fill it, and those move first.
            let is_weaker = may_be_weak
                && has_rested
                && u64::from(report.writers) * 3 <= u64::from(heard.report.writers) * 4;
            (report.busy_percent >= FULL_PERCENT && from.leads > to.leads + 1 || is_weaker)
                && is_idler(heard)
                && may_take(to, heard)
                && has_quick_syncs(heard)
                && !report.lagging.contains(&(LogId::Partition(partition.id), to.id))
        })
    };
    let is_better = |to: &Host| match to.lead_rank.cmp(&from.lead_rank) {
        Ordering::Less => heard_of(to).is_some_and(is_roomy),
        // A weaker node that has been relieved must not get it all back.
        Ordering::Equal => {
            from.leads > to.leads + 1 + to.leads / 4
                && heard_of(to).is_some_and(|it| (is_roomy(it) || is_idler(it)) && may_take(to, it))
                && !(survey.liveness.quarantine.is_busy() && moved.contains(&to.id))
        }
        Ordering::Greater => false,
    };
    let is_ready = |id| {
        let heard = survey.liveness.latest(survey.now, survey.map, id);
        survey.fitness(id) == Fitness::Fit
            && !report.lost_peers.contains(&id)
            && !survey.liveness.quarantine.is_accused(id)
            && heard.is_some_and(|it| !it.report.recovering.contains(&LogId::Partition(partition.id)))
    };
    let replicas = partition.replicas.iter().filter_map(|id| placer.host(*id));
    let to = replicas
        .filter(|to| (is_unfit || is_better(to)) && survey.is_steady(to.id) || is_relief(to))
        .filter(|to| is_ready(to.id))
        .min_by_key(|to| (to.lead_rank, to.leads))?;
    let is_calm =
        is_quiet && !survey.liveness.quarantine.is_overloaded() && !may_be_slow_to_elect(survey, partition);
    let is_worthwhile = is_unfit && is_quiet
        || ((is_calm && is_cheap_to_move(survey, partition) || is_relief(to))
            && !survey.agenda.has_failed_leader_transfer(survey.now, partition.id));
    let (from, to) = (from.id, to.id);
    (is_worthwhile && survey.is_free(partition)).then(|| {
        placer.move_lead(from, to);
        moved.extend([from, to]);
        (partition.id, from, to)
    })
}

/// With a replica away, an election needs the vote of one that is overloaded, and that waits behind all its records.
fn may_be_slow_to_elect(survey: &Survey, partition: &Partition) -> bool {
    let mut heard = partition.replicas.iter().map(|id| survey.liveness.latest(survey.now, survey.map, *id));
    heard.any(|it| it.is_some_and(|it| it.report.overloaded))
        && partition.replicas.iter().any(|id| !survey.is_steady(*id))
}
