//! Which partitions of one stream to split or merge.
//!
//! To reach the wanted count, the busiest split and the quietest neighbours merge. Whatever the count,
//! one that is surely [`HOT`] splits, and neighbours that together are surely [`COLD`] merge. No merge
//! goes above [`FULLEST_MERGE`], which is well short of hot, so neither undoes the other. The same goes for
//! the size of their key tables.

use std::time::Duration;

use tidelog_protocol::wire::Reshard;
use tidelog_protocol::{Autoscale, HashFunction, Partition, StreamId};

use super::cut::Profile;
use super::trend::{SURE, Trend};
use crate::controller::loads::Load;
use crate::controller::survey::{Survey, Wish};

const HOT: f64 = 1.8;
const FULLEST_MERGE: f64 = 1.45;
pub(super) const COLD: f64 = 0.5;
/// A partition whose key table is this full splits, whatever its load. No merge fills one more than half as far.
pub(in crate::controller) const CROWDED_KEYS: f32 = 0.25;

pub(super) struct Choice<'a> {
    survey: &'a Survey<'a>,
    stream: StreamId,
    hash: HashFunction,
    min: usize,
    max: usize,
    /// The part of the merge delay that comes after a fall in load has been noticed.
    hold: Duration,
    /// How many partitions there will be once the reshards under way and those chosen here are done.
    count: usize,
    /// How many units one partition has to carry: one, unless even the most partitions are too few.
    worth: f64,
    /// In hash order.
    parts: Vec<Part<'a>>,
    wishes: Vec<Wish>,
}

/// An open partition. Its figures are in partitions' worth.
struct Part<'a> {
    partition: &'a Partition,
    /// `None` if it is to be left alone for now.
    report: Option<&'a Load>,
    /// All its load.
    gross: f64,
    /// Its load, with no key counting for more than one partition's worth.
    load: f64,
    /// How far off that may be.
    margin: f64,
}

impl<'a> Choice<'a> {
    pub fn new(survey: &'a Survey<'a>, stream: StreamId, scale: Autoscale, trend: &Trend) -> Self {
        let hash = survey.map.stream(stream).map(|it| it.hash).unwrap_or_default();
        let [min, max] = [scale.min, scale.max].map(|count| count.min(hash.max_partitions()) as usize);
        let open = || survey.map.open_partitions(stream);
        let shares: f64 = open().filter_map(|it| survey.loads.get(it.id)).map(|load| load.share).sum();
        let weigh = |worth: f64| -> Vec<_> {
            open().map(|it| Part::new(survey, (it, hash), trend, shares.max(f64::EPSILON), worth)).collect()
        };
        let mut parts = weigh(1.0);
        let worth = (parts.iter().map(|part| part.load).sum::<f64>() / max as f64).max(1.0);
        if worth > 1.0 {
            parts = weigh(worth);
        }
        let count = coming_count(survey, stream);
        let hold = scale.merge_delay.saturating_sub(Autoscale::MIN_MERGE_DELAY);
        Self { survey, stream, hash, min, max, hold, count, worth, parts, wishes: Vec::new() }
    }

    pub fn wishes(mut self, trend: &mut Trend) -> Vec<Wish> {
        let load = self.worth * self.parts.iter().map(|part| part.load).sum::<f64>();
        // While some partition is silent, refuses keys or slows its producers, its load may be waiting rather than gone.
        let loads = || self.parts.iter().map(|part| self.survey.loads.get(part.partition.id));
        let patience = self.survey.liveness.patience(self.survey.map);
        let are_heard = loads().all(|load| load.is_some_and(|it| self.survey.now - it.heard_at < patience));
        let are_held_back = self.survey.liveness.quarantine.is_overloaded()
            || loads().flatten().any(|it| it.has_refused_keys);
        let may_merge = trend.has_flowed_freely(self.survey.now, are_held_back)
            && trend.is_warm(self.survey.now)
            && are_heard;
        let wanted = trend.steer(self.survey.now, self.count, load).clamp(self.min, self.max);
        let kept = trend.peak(self.survey.now, wanted, self.hold);
        let crowded_out = self.split(wanted, load);
        if may_merge || self.count > self.max {
            self.merge(kept.min(self.max.saturating_sub(crowded_out)), load);
        }
        self.wishes
    }

    /// Splits, busiest first. Returns how many hot partitions found no room below the maximum.
    fn split(&mut self, wanted: usize, stream_load: f64) -> usize {
        let is_due = |part: &Part| self.count < wanted || part.is_hot() || part.has_crowded_keys();
        let mut order: Vec<_> = (0..self.parts.len()).filter(|n| is_due(&self.parts[*n])).collect();
        order.sort_by(|a, b| {
            let (a, b) = (&self.parts[*a], &self.parts[*b]);
            b.load.total_cmp(&a.load).then(b.partition.range.width().cmp(&a.partition.range.width()))
        });
        let mut crowded_out = 0;
        for n in order {
            let part = &self.parts[n];
            let Some(report) = part.report else { continue };
            let median = || Profile::new(&report.sample, self.hash, part.gross)?.median();
            let (at, reason) = if self.count < self.min {
                (
                    median(),
                    format!("the stream has {} partitions, and its minimum is {}", self.count, self.min),
                )
            } else if part.has_crowded_keys() {
                (None, format!("its key table is {:.0}% full", 100.0 * report.key_table_fullness))
            } else if (part.is_hot() || self.count < wanted && part.load > 1.0)
                && let Some(at) = median()
            {
                (Some(at), format!("it carries {}", self.explain(part.load, stream_load)))
            } else {
                continue;
            };
            if self.count >= self.max {
                crowded_out += 1;
            } else if self.hash.middle(part.partition.range).is_some() {
                self.wish(Reshard::Split(part.partition.id, at), reason);
                self.parts[n].report = None;
                self.count += 1;
            }
        }
        crowded_out
    }

    /// Merges neighbours, quietest first.
    fn merge(&mut self, wanted: usize, stream_load: f64) {
        let sum = |parts: &[Part], left: usize| parts[left].load + parts[left + 1].load;
        let is_due = |left: &usize| self.count > wanted || sum(&self.parts, *left) < COLD;
        let mut order: Vec<_> = (0..self.parts.len().saturating_sub(1)).filter(is_due).collect();
        order.sort_by(|a, b| sum(&self.parts, *a).total_cmp(&sum(&self.parts, *b)));
        for n in order {
            let (left, right, load) = (&self.parts[n], &self.parts[n + 1], sum(&self.parts, n));
            let keys = self.survey.loads.key_table_fullness(&[left.partition.id, right.partition.id]);
            if self.count <= self.min
                || left.report.is_none()
                || right.report.is_none()
                || keys > CROWDED_KEYS / 2.0
            {
                continue;
            }
            let has_stayed_cold = |part: &Part| {
                part.report.and_then(|it| it.warm_at).is_none_or(|at| self.survey.now - at >= self.hold)
            };
            let is_cold = has_stayed_cold(left)
                && has_stayed_cold(right)
                && load + left.margin.hypot(right.margin) < COLD
                && load < COLD * stream_load / self.count as f64;
            let reason = if self.count > self.max {
                format!("the stream has {} partitions, and its maximum is {}", self.count, self.max)
            } else if is_cold || self.count > wanted && load <= FULLEST_MERGE {
                format!("together they carry {}", self.explain(load, stream_load))
            } else {
                continue;
            };
            self.wish(Reshard::Merge(left.partition.id, right.partition.id), reason);
            (self.parts[n].report, self.parts[n + 1].report) = (None, None);
            self.count -= 1;
        }
    }

    fn explain(&self, load: f64, stream_load: f64) -> String {
        let (units, count) = (load * self.worth, self.count);
        format!(
            "{units:.2} times the target, and the stream has {count} partitions for a load of {stream_load:.1}"
        )
    }

    fn wish(&mut self, reshard: Reshard, reason: String) {
        self.wishes.push(Wish { stream: self.stream, reshard, reason });
    }
}

impl<'a> Part<'a> {
    fn new(
        survey: &Survey<'a>,
        (partition, hash): (&'a Partition, HashFunction),
        trend: &Trend,
        shares: f64,
        worth: f64,
    ) -> Self {
        let Some(known) = survey.loads.get(partition.id) else {
            return Self { partition, report: None, gross: 0.0, load: 0.0, margin: 0.0 };
        };
        let gross = trend.total() * known.share / shares / worth;
        // Only a busy partition can hide a hot key, which saves sorting the others' samples.
        let profile = (gross > FULLEST_MERGE).then(|| Profile::new(&known.sample, hash, gross)).flatten();
        let load = profile.map_or(gross, |profile| profile.load());
        let margin = SURE * trend.noise(load.max(COLD) * worth, known.share_window_s) / worth;
        let is_measured = known.reported_for >= survey.map.report_interval() / 2;
        Self {
            partition,
            report: (is_measured && survey.is_free(partition)).then_some(known),
            gross,
            load,
            margin,
        }
    }

    fn has_crowded_keys(&self) -> bool {
        self.report.is_some_and(|report| report.key_table_fullness >= CROWDED_KEYS)
    }

    fn is_hot(&self) -> bool {
        self.load - self.margin > HOT
    }
}

/// How many open partitions a stream will have if every reshard under way succeeds.
fn coming_count(survey: &Survey, stream: StreamId) -> usize {
    let intents = survey.map.intents().filter(|intent| intent.stream == stream);
    let plans = survey.agenda.plans().filter(|plan| plan.stream == stream);
    let children =
        intents.map(|it| it.children.len()).chain(plans.map(|it| it.replicas.len())).sum::<usize>();
    children + survey.map.open_partitions(stream).filter(|open| !survey.is_engaged(open.id)).count()
}
