//! How busy each node's loop would be with more leads, or with fewer.
//!
//! Equal counts of leads suit only equal nodes. One whose host withholds half of its time is full long before the others, so
//! leads go by what the loops report. A report shows a move only a second later, and until then the move is reckoned in.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{Instant, NodeId};

use super::placement::Placer;
use super::survey::Survey;

/// A loop that is this busy has no time to spare.
pub(super) const FULL_PERCENT: f64 = 85.0;
/// Each point beyond this counts as so many more.
const SATURATING_PERCENT: f64 = 90.0;
const SATURATION_GAIN: f64 = 2.0;
/// A node that has lately been slow looks quick while it has little to do. So it gets its leads back one or two at a time.
const CAUTION: f64 = 3.0;
/// A sync or a report that is this late has waited for one piece of work, such as a large record.
const STALL: Duration = Duration::from_millis(400);
/// How far back a loop's busy time looks, beyond its last report. With less, long turns pass for changes of load.
const WINDOW: Duration = Duration::from_millis(750);

/// One loop's busy time in percent, as a line over the weight of the partitions that it leads.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Effort {
    /// What it has lately been.
    pub measured: f64,
    /// If so, it may be idle only between two stalls.
    pub has_stalled: bool,
    /// All else that it does, as such a weight.
    other_work: f64,
    pub per_weight: f64,
    /// Leads beyond this weight are a gamble, and count for more.
    proven_weight: f64,
}

impl Effort {
    pub fn with(self, led_weight: f64) -> f64 {
        let unproven_weight = (led_weight - self.proven_weight).max(0.0);
        self.per_weight * (led_weight + self.other_work + CAUTION * unproven_weight)
    }
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    busy_percent: f64,
    /// What it led while it was that busy.
    led_weight: f64,
    stall_counts_until: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Efforts(BTreeMap<NodeId, Sample>);

impl Efforts {
    /// Takes in the latest reports, and tells the `placer` each host's effort.
    pub fn tick(&mut self, survey: &Survey, elapsed: Duration, placer: &mut Placer) {
        let follow = |old: f64, new: f64, window: Duration| {
            old + (new - old) * elapsed.div_duration_f64(elapsed + window)
        };
        let samples = placer.hosts().iter().filter_map(|host| {
            let heard = survey.liveness.latest(survey.now, survey.map, host.id)?;
            let lateness = (survey.now - heard.at).saturating_sub(survey.map.report_interval());
            let is_stalled = lateness.max(heard.report.sync_time) >= STALL;
            let new = Sample {
                busy_percent: heard.report.busy_percent.into(),
                led_weight: host.led_weight,
                stall_counts_until: if is_stalled { survey.now + RECENT } else { survey.now },
            };
            let sample = self.0.get(&host.id).map_or(new, |old| Sample {
                busy_percent: follow(old.busy_percent, new.busy_percent, WINDOW),
                led_weight: follow(old.led_weight, new.led_weight, WINDOW + survey.map.report_interval()),
                stall_counts_until: old.stall_counts_until.max(new.stall_counts_until),
            });
            Some((host.id, sample))
        });
        self.0 = samples.collect();

        // At a usual node about half of the work comes with its leads.
        let other_work = self.0.values().map(|it| it.led_weight).sum::<f64>() / self.0.len().max(1) as f64;
        let cost = |it: &Sample| wanted_percent(it.busy_percent) / (it.led_weight + other_work).max(1.0);
        let mut costs = Vec::from_iter(self.0.values().map(cost));
        costs.sort_by(f64::total_cmp);
        // A loop may be idle only because it waits for a full one, so none is taken to be quicker than most.
        let usual_cost = costs.get(costs.len() / 2).copied().unwrap_or_default();
        for (id, sample) in &self.0 {
            let per_weight = usual_cost.max(cost(sample));
            let is_trusted = !survey.liveness.quarantine.is_on_probation(*id);
            let proven_weight = if is_trusted { f64::INFINITY } else { sample.led_weight };
            let (measured, has_stalled) = (sample.busy_percent, survey.now < sample.stall_counts_until);
            placer.set_effort(*id, Effort { measured, has_stalled, other_work, per_weight, proven_weight });
        }
    }
}

/// How much of its time a loop would need for all its work. One that never rests has more to do than it shows.
pub fn wanted_percent(busy_percent: f64) -> f64 {
    busy_percent + SATURATION_GAIN * (busy_percent - SATURATING_PERCENT).max(0.0)
}
