//! Which nodes are too slow to be given work, and whether it is really the whole cluster that is.
//!
//! Leads and clients move cheaply, and replicas only by rolls, which a busy cluster cannot afford. So there a slow node keeps its replicas.
//! A cluster that needs every node ends a quarantine early, and the node is then on *probation* until it would have ended.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::{Instant, NodeId};

use super::far_zones::{FarNodes, is_in_far_zone};
use crate::{Map, NOTICEABLE_DELAY, Policy, Report};

/// Producers have a backlog after an overload, so it is remembered for this many times as long as it lasted.
const OVERLOAD_MEMORY: u32 = 3;
const LONGEST_OVERLOAD_MEMORY: Duration = Duration::from_secs(15);
/// It must be this many times as late as a typical node.
const STARVED_FACTOR: u32 = 4;
/// A node that takes this many times as long as a typical one is not just the busiest.
const FAULT_FACTOR: u32 = 8;
/// Loops that are busier than this might not take the work of a third of the nodes, which is the most that is moved.
const FULL_PERCENT: u8 = 60;
/// A loop that is this busy has no time to spare.
pub(super) const CRAMMED_PERCENT: u8 = 85;
/// So many nodes that were quick again once they had no work show that it was the work that made them slow.
const FEWEST_FALSE_ALARMS: usize = 3;
/// A large cluster has one for this many nodes by chance.
const NODES_PER_FALSE_ALARM: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Quarantine {
    /// The nodes that were accused at the last tick, and since when they have been without a break.
    accused_since: BTreeMap<NodeId, Instant>,
    /// The slow nodes, and when each was last accused. It is `None` before the first tick.
    quarantined: Option<BTreeMap<NodeId, Instant>>,
    /// The nodes that have been released early, and when each was last accused. One that relapses is not released early again.
    on_probation: BTreeMap<NodeId, Instant>,
    /// For how much longer the cluster counts as busy.
    busy_for: Duration,
    /// Until then the cluster needs every node, and only a plain fault has another quarantined.
    full_until: Instant,
    /// For how much longer the cluster counts as overloaded.
    overload: Duration,
    /// Since when many of the nodes that have work have had no time to spare.
    crammed_since: Option<Instant>,
    pub far: FarNodes,
}

#[derive(Clone, Copy)]
struct Outlook {
    /// For so long a node must have been slow, or quick again.
    patience: Duration,
    /// The cluster cannot leave a node idle that could work.
    needs_all: bool,
}

impl Quarantine {
    /// Takes the latest reports of the nodes that are `up`. Those that are `catching_up` after a start have a reason to
    /// be slow that will pass.
    pub fn tick(
        &mut self,
        now: Instant,
        since_last: Duration,
        up: &[&Report],
        catching_up: &BTreeSet<NodeId>,
        map: &Map,
        policy: &Policy,
    ) {
        let short = up.iter().filter(|it| it.overloaded);
        self.overload = if 3 * short.count() > up.len() {
            LONGEST_OVERLOAD_MEMORY.min(self.overload + since_last * OVERLOAD_MEMORY)
        } else {
            self.overload.saturating_sub(since_last)
        };
        let patience = policy.slow_after.max(map.report_interval() * 2);
        let are_as_busy = |percent| are_many_as_busy(percent, up, map.slow());
        self.busy_for = if are_as_busy(FULL_PERCENT) {
            policy.gone_after
        } else {
            self.busy_for.saturating_sub(since_last)
        };
        self.crammed_since = are_as_busy(CRAMMED_PERCENT).then(|| self.crammed_since.unwrap_or(now));
        let needs_all = self.crammed_since.is_some_and(|since| now - since >= patience);
        let mut suspects = found_slow(up);
        let far = BTreeSet::from_iter(suspects.extract_if(.., |id| is_in_far_zone(*id, up)));
        self.far.tick(now, up, &far, patience, policy);
        let is_sick = |id: &&NodeId| match map.slow().contains(id) {
            true => !needs_all,
            false => now >= self.full_until && can_spare(up, far.len()) && self.far.is_sick(**id),
        };
        suspects.extend(far.iter().filter(is_sick));
        let mut accused = accused(up, suspects, map.slow(), needs_all);
        // In an overload it is chance which of the working nodes are the slowest.
        accused.retain(|id| !self.is_overloaded() || map.slow().contains(id));
        let since = |id| self.accused_since.get(&id).copied().filter(|_| !catching_up.contains(&id));
        self.accused_since = accused.into_iter().map(|id| (id, since(id).unwrap_or(now))).collect();
        self.quarantine(now, up, map, policy, Outlook { patience, needs_all });
    }

    fn quarantine(&mut self, now: Instant, up: &[&Report], map: &Map, policy: &Policy, outlook: Outlook) {
        // The last controller's verdicts stand. It may have been the slow node itself.
        let inherited = || map.slow().iter().map(|id| (*id, now)).collect();
        let quarantined = self.quarantined.get_or_insert_with(inherited);
        for nodes in [&mut *quarantined, &mut self.on_probation] {
            nodes.retain(|_, accused_at| now - *accused_at < policy.quarantine);
            // One that is quarantined already is timed too seldom to be accused without a break.
            for (_, accused_at) in nodes.iter_mut().filter(|(id, _)| self.accused_since.contains_key(id)) {
                *accused_at = now;
            }
        }
        let (Outlook { patience, needs_all }, nodes) = (outlook, map.nodes().len());
        let has_recovered = |accused_at: &Instant| now - *accused_at >= patience;
        if is_short_handed(up, nodes, quarantined.len()) {
            self.on_probation.extend(quarantined.extract_if(.., |_, at| has_recovered(at)));
            self.full_until = self.full_until.max(now + policy.gone_after);
        }
        if needs_all {
            let unfit =
                BTreeSet::from_iter(with_faulty_machines(up).chain(self.on_probation.keys().copied()));
            for (id, accused_at) in
                quarantined.extract_if(.., |id, at| has_recovered(at) && !unfit.contains(id))
            {
                tracing::warn!(%id, "the cluster is full, so a node that was slow gets work again");
                self.on_probation.insert(id, accused_at);
                self.full_until = now + policy.quarantine;
            }
        }
        let faulty = faulty(up);
        let has_time_to_spare = up.iter().all(|it| !it.overloaded && it.busy_percent < FULL_PERCENT);
        for (&id, &since) in &self.accused_since {
            let is_excused = now < self.full_until && !faulty.contains(&id);
            if now - since < patience || is_excused || quarantined.contains_key(&id) {
                continue;
            }
            // A quarantine outlasts its fault, and must not keep the next sick node at work.
            if (has_time_to_spare || faulty.contains(&id)) && 3 * (quarantined.len() + 1) > nodes {
                let recovered = quarantined.iter().filter(|(_, at)| has_recovered(at));
                if let Some((&longest_well, _)) = recovered.min_by_key(|(_, at)| **at) {
                    quarantined.remove(&longest_well);
                }
            }
            // Whatever a full cluster is short of, its slowness moves with the work: each node that is quarantined
            // recovers, and leaves the next one fuller.
            let false_alarms = quarantined.values().filter(|at| has_recovered(at)).count();
            if false_alarms >= FEWEST_FALSE_ALARMS.max(nodes / NODES_PER_FALSE_ALARM) && !faulty.contains(&id)
            {
                tracing::warn!("nodes are slow because the cluster is full, so they will keep their work");
                quarantined.retain(|_, accused_at| !has_recovered(accused_at));
                self.full_until = now + policy.quarantine;
            } else if let Some(node) = map.member(id).filter(|_| 3 * (quarantined.len() + 1) <= nodes) {
                tracing::warn!(node = %node.address, "a node is slow, and will be given no work");
                quarantined.insert(id, now);
            }
        }
    }

    /// Whether a node has just been found slow, though it may not be quarantined.
    pub fn is_accused(&self, id: NodeId) -> bool {
        self.accused_since.contains_key(&id)
    }

    /// Whether many nodes are holding producers back, or lately were. What is saved is then less than what
    /// is offered, and it is chance which nodes are the slowest.
    pub fn is_overloaded(&self) -> bool {
        !self.overload.is_zero()
    }

    /// Whether many loops have lately been too busy to be troubled with rolls that no write waits for.
    pub fn is_busy(&self) -> bool {
        !self.busy_for.is_zero()
    }

    pub fn is_on_probation(&self, id: NodeId) -> bool {
        self.on_probation.contains_key(&id)
    }

    /// The nodes that their peers have lately found much too slow.
    pub fn slow(&self) -> BTreeSet<NodeId> {
        self.quarantined.iter().flat_map(BTreeMap::keys).copied().collect()
    }
}

/// The nodes that are slow by the word of two others, and of most that have timed them.
fn found_slow(up: &[&Report]) -> BTreeSet<NodeId> {
    let mut accusers = BTreeMap::<NodeId, usize>::new();
    for peer in up.iter().flat_map(|report| &report.slow_peers) {
        *accusers.entry(*peer).or_default() += 1;
    }
    accusers.retain(|_, count| *count >= 2);
    for peer in up.iter().flat_map(|report| &report.quick_peers) {
        accusers.entry(*peer).and_modify(|count| *count = count.saturating_sub(1));
    }
    accusers.into_iter().filter(|(_, count)| *count > 0).map(|(id, _)| id).collect()
}

/// Those of the `suspects` whose work should move, and the nodes that are starved. If there are many, the cluster is overloaded, and
/// moving work would not help.
fn accused(
    up: &[&Report],
    mut suspects: BTreeSet<NodeId>,
    quarantined: &BTreeSet<NodeId>,
    is_full: bool,
) -> Vec<NodeId> {
    let (typical, busy_percent) = (median(up, |it| it.lateness), median(up, |it| it.busy_percent));
    // One that is in quarantine stays there until the others are quite full, or its work would come and go.
    let limit_for = |id| match quarantined.contains(id) {
        true => lateness_limit(typical, if is_full { CRAMMED_PERCENT } else { 0 }),
        false => lateness_limit(typical, busy_percent),
    };
    suspects.extend(up.iter().filter(|it| it.lateness > limit_for(&it.member.id)).map(|it| it.member.id));
    if 3 * suspects.len() > up.len() {
        return Vec::new();
    }
    let is_needed = |it: &Report| !quarantined.contains(&it.member.id) && carries_too_much_to_move(it, up);
    up.iter().filter(|it| suspects.contains(&it.member.id) && !is_needed(it)).map(|it| it.member.id).collect()
}

/// Whether over a third of the nodes that have work are busy for this `percent` of the time.
fn are_many_as_busy(percent: u8, up: &[&Report], quarantined: &BTreeSet<NodeId>) -> bool {
    let working = || up.iter().filter(|it| !quarantined.contains(&it.member.id));
    3 * working().filter(|it| it.busy_percent >= percent).count() > working().count()
}

/// Whether the others would have time to spare with all the work of so many `idle` nodes.
fn can_spare(up: &[&Report], idle: usize) -> bool {
    let all_work: usize = up.iter().map(|it| usize::from(it.busy_percent)).sum();
    all_work < usize::from(CRAMMED_PERCENT) * up.len().saturating_sub(idle)
}

/// Whether nodes are down, a third of all are out of use, and the rest are busy. The busiest then seems slow, and its work would
/// only make the next one so.
fn is_short_handed(up: &[&Report], nodes: usize, quarantined: usize) -> bool {
    let down = nodes.saturating_sub(up.len());
    down > 0 && 3 * (down + quarantined + 1) > nodes && median(up, |it| it.busy_percent) >= FULL_PERCENT
}

/// The nodes whose disks, turns or commits are slower than any share of the work would make them. A bad link shows in the last,
/// unless it has cost the node every lead. So one that commits nothing, and is no busier than most, has no excuse either.
fn faulty(up: &[&Report]) -> BTreeSet<NodeId> {
    let quickest_commit = |it: &Report| it.commit_waits.iter().map(|(wait, _)| *wait).min();
    let (do_most_commit, busy_percent) =
        (median(up, |it| !it.commit_waits.is_empty()), median(up, |it| it.busy_percent));
    let is_unburdened = |it: &Report| {
        it.commit_waits.is_empty() && do_most_commit && !it.overloaded && it.busy_percent <= busy_percent
    };
    with_faulty_machines(up)
        .chain(outliers(up, ACK_TIMEOUT, quickest_commit))
        .chain(up.iter().filter(|it| is_unburdened(it)).map(|it| it.member.id))
        .collect()
}

/// Those whose disks or turns are so. That shows even while they have no work.
fn with_faulty_machines(up: &[&Report]) -> impl Iterator<Item = NodeId> {
    outliers(up, NOTICEABLE_DELAY * 5, |it| Some(it.sync_time))
        .chain(outliers(up, ACK_TIMEOUT, |it| Some(it.lateness)))
}

fn outliers(
    up: &[&Report],
    least: Duration,
    figure: fn(&Report) -> Option<Duration>,
) -> impl Iterator<Item = NodeId> {
    let known: Vec<_> = up.iter().copied().filter(|it| figure(it).is_some()).collect();
    // Of two, the median would be the slower one's own figure.
    let typical =
        if let [one, other] = known[..] { figure(one).min(figure(other)) } else { median(&known, figure) };
    let limit = least.max(typical.unwrap_or_default().saturating_mul(FAULT_FACTOR));
    known.into_iter().filter(move |it| figure(it) >= Some(limit)).map(|it| it.member.id)
}

/// Whether a node is late because its loop is the busiest, with more work than the others have room for. It is then the
/// first to feel an overload, and they would only be the next.
fn carries_too_much_to_move(node: &Report, up: &[&Report]) -> bool {
    let is_busiest = up.iter().all(|it| it.busy_percent <= node.busy_percent);
    let all_work: usize = up.iter().map(|it| usize::from(it.busy_percent)).sum();
    node.overloaded && is_busiest && all_work > 100 * (up.len() - 1)
}

fn median<T: Ord + Copy + Default>(up: &[&Report], figure: fn(&Report) -> T) -> T {
    let mut all: Vec<_> = up.iter().map(|report| figure(report)).collect();
    all.sort_unstable();
    all.get(all.len() / 2).copied().unwrap_or_default()
}

/// How long a node may be kept waiting for the processor, where a typical one waits and works so much. A full cluster
/// needs a node that only stutters more than it needs the few milliseconds.
fn lateness_limit(typical: Duration, busy_percent: u8) -> Duration {
    let least = if busy_percent < FULL_PERCENT { NOTICEABLE_DELAY / 2 } else { NOTICEABLE_DELAY * 5 };
    least.max(typical.saturating_mul(STARVED_FACTOR))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stutter_is_put_up_with_in_a_cluster_that_is_full_or_stutters_everywhere() {
        let limit_ms =
            |(typical_ms, busy)| lateness_limit(Duration::from_millis(typical_ms), busy).as_millis();
        assert_eq!([(1, 20), (1, 70), (20, 20)].map(limit_ms), [10, 100, 80]);
    }
}
