//! How fast partitions roll off lost nodes.
//!
//! A roll makes a partition's producers send again and its readers move, and the new replica is more work for good. Every partition
//! needs one when a zone is lost, which is also when the nodes are fullest. So repairs go in *rounds*, which come as often as the
//! loops have time to spare. A roll on full loops holds its range for seconds, so a shortage gets as long to pass as
//! sealed files wait for their node. After that rounds come even so, since a partition is short of a replica until it has rolled.
//!
//! None of that holds for a node that has come back with an empty disk. It idles until it has replicas, so its repair makes time.

use tidelog_protocol::{Instant, Partition};

use super::liveness::Fitness;
use super::survey::Survey;
use crate::{NodeInfo, Report};

/// The partitions of one round carry this share of what the nodes are meant for. Full ones have shown what they can do.
const ROUND_SHARE: f64 = 1.0 / 45.0;
/// Loops that are no busier than the first have a round in every tick, and those as busy as the second have the fewest.
const SPARE_PERCENT: f64 = 60.0;
const FULL_PERCENT: f64 = 85.0;
const FEWEST_ROUNDS_A_TICK: f64 = 1.0 / 16.0;

#[derive(Debug, Default)]
pub(super) struct RepairPace {
    /// The part of the time between two rounds that has passed.
    waited: f64,
    /// Since when the loops have had no time to spare.
    full_since: Option<Instant>,
    /// What is left of this tick's round, in records a second. There is none between rounds.
    allowance_per_s: Option<f64>,
}

impl RepairPace {
    pub fn tick(&mut self, survey: &Survey) {
        let up =
            survey.map.nodes().filter_map(|it| survey.liveness.latest(survey.now, survey.map, it.member.id));
        let up = Vec::from_iter(up.map(|heard| &heard.report));
        let mut gone = survey.map.nodes().filter(|it| is_lost_with_replicas(survey, it));
        let spare = match gone.next() {
            Some(first) if first.superseded && gone.all(|it| it.superseded) => 1.0,
            _ if survey.liveness.quarantine.is_overloaded() => 0.0,
            _ => spare_share(&up),
        };
        self.full_since = (spare < FEWEST_ROUNDS_A_TICK).then(|| self.full_since.unwrap_or(survey.now));
        let may_pass = self.full_since.is_some_and(|since| survey.now - since < survey.policy.recopy_after);
        self.waited += if may_pass { 0.0 } else { spare.max(FEWEST_ROUNDS_A_TICK) };
        self.allowance_per_s = (self.waited >= 1.0).then(|| {
            self.waited = 0.0;
            let meant_per_s: f64 = up.iter().map(|it| it.capacity.records_per_s).sum();
            let loads = survey.map.all_open().filter_map(|it| survey.loads.get(it.partition.id));
            let carried_per_s: f64 = loads.map(|it| it.records_per_s).sum();
            ROUND_SHARE * (spare * meant_per_s + (1.0 - spare) * carried_per_s)
        });
    }

    /// Whether a misplaced partition may roll now.
    pub fn admits(&mut self, survey: &Survey, partition: &Partition) -> bool {
        if partition.replicas.iter().all(|node| survey.fitness(*node) != Fitness::Gone) {
            return true;
        }
        let records_per_s = survey.loads.get(partition.id).map_or(0.0, |load| load.records_per_s);
        let allowance_per_s = self.allowance_per_s.as_mut().filter(|it| **it >= 0.0);
        allowance_per_s.map(|it| *it -= records_per_s).is_some()
    }

    /// Whether a partition may roll off a slow node now. That ends the round, since the node may keep up with the rest.
    pub fn admits_one(&mut self) -> bool {
        self.allowance_per_s.take().is_some_and(|it| it >= 0.0)
    }
}

fn is_lost_with_replicas(survey: &Survey, node: &NodeInfo) -> bool {
    let id = node.member.id;
    survey.fitness(id) == Fitness::Gone && survey.map.all_open().any(|it| it.partition.replicas.contains(&id))
}

/// From 0 to 1, by the busiest quarter of the loops. One hot node does not hold up a large cluster's repair.
fn spare_share(up: &[&Report]) -> f64 {
    let mut percents = Vec::from_iter(up.iter().map(|it| it.busy_percent));
    percents.sort_unstable();
    let percent = percents.get(percents.len() * 3 / 4).map_or(0.0, |it| f64::from(*it));
    ((FULL_PERCENT - percent) / (FULL_PERCENT - SPARE_PERCENT)).clamp(0.0, 1.0)
}
