//! Which nodes are too slow to be given work, and whether it is really the whole cluster that is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::{Instant, NodeId};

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
    /// Until then the cluster needs every node, and only a plain fault has another quarantined.
    full_until: Instant,
    /// For how much longer the cluster counts as overloaded.
    overload: Duration,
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
        let accused = if self.is_overloaded() { Vec::new() } else { accused(up, map.slow()) };
        let since = |id| self.accused_since.get(&id).copied().filter(|_| !catching_up.contains(&id));
        self.accused_since = accused.into_iter().map(|id| (id, since(id).unwrap_or(now))).collect();
        self.quarantine(now, up, map, policy);
    }

    fn quarantine(&mut self, now: Instant, up: &[&Report], map: &Map, policy: &Policy) {
        // The last controller's verdicts stand. It may have been the slow node itself.
        let inherited = || map.slow().iter().map(|id| (*id, now)).collect();
        let quarantined = self.quarantined.get_or_insert_with(inherited);
        quarantined.retain(|_, accused_at| now - *accused_at < policy.quarantine);
        // One that is quarantined already is timed too seldom to be accused without a break.
        for (_, accused_at) in quarantined.iter_mut().filter(|(id, _)| self.accused_since.contains_key(id)) {
            *accused_at = now;
        }
        let (patience, nodes) = (policy.slow_after.max(map.report_interval() * 2), map.nodes().len());
        let has_recovered = |accused_at: &Instant| now - *accused_at >= patience;
        if is_short_handed(up, nodes, quarantined.len()) {
            quarantined.retain(|_, accused_at| !has_recovered(accused_at));
            self.full_until = self.full_until.max(now + policy.gone_after);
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

    /// The nodes that their peers have lately found much too slow.
    pub fn slow(&self) -> BTreeSet<NodeId> {
        self.quarantined.iter().flat_map(BTreeMap::keys).copied().collect()
    }
}

/// The nodes that are starved, or slow by the word of two others and of most that have timed them. If many
/// are, the cluster is overloaded, and if the rest of a zone is, it is just far away. Moving work would
/// help with neither.
fn accused(up: &[&Report], quarantined: &BTreeSet<NodeId>) -> Vec<NodeId> {
    let mut accusers = BTreeMap::<NodeId, usize>::new();
    for peer in up.iter().flat_map(|report| &report.slow_peers) {
        *accusers.entry(*peer).or_default() += 1;
    }
    accusers.retain(|_, count| *count >= 2);
    for peer in up.iter().flat_map(|report| &report.quick_peers) {
        accusers.entry(*peer).and_modify(|count| *count = count.saturating_sub(1));
    }
    accusers.retain(|suspect, count| *count > 0 && !is_in_far_zone(*suspect, up));
    let (typical, busy_percent) = (median(up, |it| it.lateness), median(up, |it| it.busy_percent));
    // One that is in quarantine stays there however full the others get, or its work would come and go.
    let limit_for = |id| lateness_limit(typical, if quarantined.contains(id) { 0 } else { busy_percent });
    accusers
        .extend(up.iter().filter(|it| it.lateness > limit_for(&it.member.id)).map(|it| (it.member.id, 1)));
    if 3 * accusers.len() > up.len() {
        return Vec::new();
    }
    let is_needed = |it: &Report| !quarantined.contains(&it.member.id) && carries_too_much_to_move(it, up);
    up.iter()
        .filter(|it| accusers.contains_key(&it.member.id) && !is_needed(it))
        .map(|it| it.member.id)
        .collect()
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
    let outliers = |least: Duration, figure: fn(&Report) -> Option<Duration>| {
        let known: Vec<_> = up.iter().copied().filter(|it| figure(it).is_some()).collect();
        // Of two, the median would be the slower one's own figure.
        let typical = if let [one, other] = known[..] {
            figure(one).min(figure(other))
        } else {
            median(&known, figure)
        };
        let limit = least.max(typical.unwrap_or_default().saturating_mul(FAULT_FACTOR));
        known.into_iter().filter(move |it| figure(it) >= Some(limit)).map(|it| it.member.id)
    };
    let quickest_commit = |it: &Report| it.commit_waits.iter().map(|(wait, _)| *wait).min();
    let (do_most_commit, busy_percent) =
        (median(up, |it| !it.commit_waits.is_empty()), median(up, |it| it.busy_percent));
    let is_unburdened = |it: &Report| {
        it.commit_waits.is_empty() && do_most_commit && !it.overloaded && it.busy_percent <= busy_percent
    };
    outliers(NOTICEABLE_DELAY * 5, |it| Some(it.sync_time))
        .chain(outliers(ACK_TIMEOUT, |it| Some(it.lateness)))
        .chain(outliers(ACK_TIMEOUT, quickest_commit))
        .chain(up.iter().filter(|it| is_unburdened(it)).map(|it| it.member.id))
        .collect()
}

/// Whether a node is late because its loop is the busiest, with more work than the others have room for. It is then the
/// first to feel an overload, and they would only be the next.
fn carries_too_much_to_move(node: &Report, up: &[&Report]) -> bool {
    let is_busiest = up.iter().all(|it| it.busy_percent <= node.busy_percent);
    let all_work: usize = up.iter().map(|it| usize::from(it.busy_percent)).sum();
    node.overloaded && is_busiest && all_work > 100 * (up.len() - 1)
}

/// Whether other zones find the rest of this node's zone slow more often than quick.
fn is_in_far_zone(suspect: NodeId, up: &[&Report]) -> bool {
    let Some(zone) = up.iter().find(|it| it.member.id == suspect).map(|it| &it.zone) else { return false };
    let (inside, outside): (Vec<&Report>, Vec<_>) = up.iter().partition(|it| it.zone == *zone);
    let others: BTreeSet<_> = inside.iter().map(|it| it.member.id).filter(|id| *id != suspect).collect();
    let count = |found: fn(&Report) -> &Vec<NodeId>| {
        outside.iter().flat_map(|report| found(report)).filter(|id| others.contains(id)).count()
    };
    count(|it| &it.slow_peers) > count(|it| &it.quick_peers)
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
