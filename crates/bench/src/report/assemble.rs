//! Works the report's figures out from all that a run has gathered.

use std::collections::BTreeMap;
use std::ops::Range;

use tidelog_check::check_lineage;
use tidelog_protocol::wire::Description;
use tidelog_protocol::{FastMap, PartitionId};

use super::machines::Machines;
use super::{Event, History, Phase, Readers, Report, Workers, expect, footprint, html, ratio, round};
use crate::check::Errors;
use crate::clock::{Micros, SECOND, millis, seconds};
use crate::events::EventRecord;
use crate::link::Role;
use crate::measure::{Kind, PhaseCounts};
use crate::nodes::{Statement, Usage};
use crate::stage::{Stage, Tally};
use crate::workload::Action;

/// A stall that begins later than this after a fault was undone is not the fault's doing.
const AFTERMATH: Micros = 5 * SECOND;

struct Gathered<'a> {
    stage: &'a Stage,
    tally: &'a Tally,
    /// Empty if no node runs on this machine.
    statements: BTreeMap<Micros, Statement>,
}

impl Report {
    pub(crate) fn new(
        stage: &Stage,
        rate_scale: f64,
        mut errors: Errors,
        lineage: &Description,
        object_bytes: &FastMap<PartitionId, u64>,
        happenings: &[EventRecord],
    ) -> Self {
        let mut statements = stage.statements.lock().expect("a panic ends the run").clone();
        statements.retain(|_, statement| statement.rss_mb > 0.0 || statement.usage.cpu_s > 0.0);
        let (workload, tally, redelivered) =
            (&stage.workload, &*stage.tally(), stage.evidence().redelivered());
        let run = Gathered { stage, tally, statements };
        let partitions = || lineage.partitions.iter().map(|status| &status.partition);
        errors.past_seal = partitions().map(|partition| tally.extents.trespasses(partition)).sum();
        errors.past_seal += u64::from(check_lineage(partitions()).is_err());
        let mut total = PhaseCounts::default();
        tally.phases[..workload.phases.len()].iter().for_each(|phase| total.merge(phase));
        let usage = run.usage(stage.timetable().start()..stage.timetable().end());
        let per_saved_byte = |bytes: f64| ratio(bytes, total.saved_bytes as f64);
        let mut report = Self {
            name: workload.name.clone(),
            seed: workload.seed,
            commit: env!("TIDELOG_COMMIT"),
            rate_scale,
            max_rate_scale: None,
            trials: Vec::new(),
            errors,
            failures: stage.failures(),
            refusals: tally.refusals.clone(),
            expect: Vec::new(),
            saved: tally.phases.iter().map(|phase| phase.saved).sum(),
            delivered: tally.readers.iter().map(|readers| readers.records).sum(),
            reshard_wait_ms: tally.near_seal.percentiles(),
            reshard_pause_ms: tally.reshards.pauses().percentiles(),
            ack_ms: total.ack.percentiles(),
            delivery_ms: total.delivery.percentiles(),
            records_per_server_cpu_s: usage.and_then(|usage| ratio(total.saved as f64, usage.cpu_s)),
            disk_bytes_per_saved_byte: usage.and_then(|usage| per_saved_byte(usage.disk_bytes)),
            disk_ceiling: None,
            network_bytes_per_saved_byte: usage.and_then(|usage| per_saved_byte(usage.network_bytes)),
            cross_zone_bytes_per_saved_byte: usage
                .filter(|_| stage.counts_crossings)
                .and_then(|usage| per_saved_byte(usage.cross_zone_bytes)),
            archived_bytes_per_saved_byte: run.archived_bytes_per_saved_byte(object_bytes),
            scanned_bytes_per_delivered_byte: usage
                .and_then(|usage| ratio(usage.scanned_bytes, usage.yielded_bytes)),
            lineage_depth: depth(lineage),
            redelivered,
            footprint: footprint::Trends::new(&stage.footprints.lock().expect("a panic ends the run")),
            machines: Machines::new(stage, &run.statements, tally.scaling),
            workers: run.workers(),
            phases: (0..workload.phases.len()).map(|n| run.phase(n)).collect(),
            readers: run.readers(),
            history: run.history(),
            events: happenings.iter().map(|happening| run.event(happening, happenings)).collect(),
            plots: html::Plots::new(stage, tally, &run.statements, lineage),
        };
        let figures = serde_json::to_value(&report).expect("a report is plain data");
        let bounds = workload.bounds().expect("the workload was validated");
        report.expect =
            bounds.into_iter().map(|(path, bound)| expect::check(&figures, path, bound)).collect();
        report
    }
}

impl Gathered<'_> {
    fn usage(&self, span: Range<Micros>) -> Option<Usage> {
        let at = |moment| self.statements.range(moment..).next().or(self.statements.last_key_value());
        Some(at(span.end)?.1.usage - at(span.start)?.1.usage)
    }

    fn archived_bytes_per_saved_byte(&self, object_bytes: &FastMap<PartitionId, u64>) -> Option<f64> {
        let activity = object_bytes.keys().filter_map(|id| self.tally.reshards.activity.get(id));
        let saved: u64 = activity.map(|it| it.saved_bytes).sum();
        ratio(object_bytes.values().sum::<u64>() as f64, saved as f64)
    }

    fn phase(&self, n: usize) -> Phase {
        let (spec, counts) = (&self.stage.workload.phases[n], &self.tally.phases[n]);
        let span = self.stage.timetable().edges()[n]..self.stage.timetable().edges()[n + 1];
        let usage = self.usage(span.clone());
        let per_s = |count: f64| round(count / spec.seconds);
        let count = |kind| {
            self.tally.reshards.seals().filter(|seal| seal.0 == kind && span.contains(&seal.1)).count()
        };
        let partitions = self.tally.reshards.open_at(span.end);
        let ideal = self.stage.workload.stream.autoscale.map(|autoscale| autoscale.ideal(spec.rate.1));
        let rss = self.statements.range(span.start..=span.end).map(|(_, statement)| statement.rss_mb);
        Phase {
            name: spec.name.clone(),
            seconds: spec.seconds,
            offered_per_s: per_s(counts.offered as f64),
            saved_per_s: per_s(counts.saved as f64),
            saved_mb_per_s: per_s(counts.saved_bytes as f64 / 1e6),
            delivered_per_s: per_s(counts.delivered as f64),
            ack_ms: counts.ack.percentiles(),
            delivery_ms: counts.delivery.percentiles(),
            longest_stall_ms: millis(counts.longest_stall),
            partitions_at_end: partitions,
            partition_error: ideal
                .map(|ideal| round((partitions as f64 / ideal).max(ideal / partitions as f64))),
            splits: count(Kind::Split),
            merges: count(Kind::Merge),
            rolls: count(Kind::Roll),
            redirects: usage.map(|usage| usage.redirects as u64),
            metadata_requests_per_s: usage.map(|usage| per_s(usage.metadata_requests)),
            server_cpu_s: usage.map(|usage| round(usage.cpu_s)),
            client_cpu_s: round(seconds(counts.client_cpu)),
            server_rss_mb: rss.reduce(f64::max).map(round),
            generator_lag_ms: counts.lag.percentiles(),
        }
    }

    fn workers(&self) -> Workers {
        let workers = &self.stage.workers;
        let [producers, readers] = [Role::Producers, Role::Readers].map(|role| workers.count(role));
        Workers { producers, readers, clock_error_ms: millis(workers.clock_error_ns / 1_000) }
    }

    fn readers(&self) -> Vec<Readers> {
        let live =
            self.stage.workload.readers.iter().zip(&self.tally.readers).filter(|(spec, _)| !spec.history);
        let readers = live.map(|(spec, counts)| Readers {
            name: spec.name.clone(),
            records: counts.records,
            delivery_ms: counts.delivery.percentiles(),
            restarts: counts.restarts,
            expulsions: counts.expulsions,
        });
        readers.collect()
    }

    fn history(&self) -> Vec<History> {
        let old =
            self.stage.workload.readers.iter().zip(&self.tally.readers).filter(|(spec, _)| spec.history);
        let history = old.map(|(spec, counts)| History {
            name: spec.name.clone(),
            records: counts.backlog,
            longest_checkpoint: counts.longest_checkpoint,
            seconds: round(seconds(
                counts.caught_up.saturating_sub(self.stage.timetable().after(spec.start_at)),
            )),
        });
        history.collect()
    }

    fn event(&self, happening: &EventRecord, all: &[EventRecord]) -> Event {
        let EventRecord { action, target, at, until, took_majority, .. } = *happening;
        let next_fault = all.iter().find(|later| later.action.disables() && later.at > at + SECOND);
        let blamed_until = match action {
            Action::Silence => at,
            _ if action.is_fault() => (until + AFTERMATH).min(next_fault.map_or(Micros::MAX, |next| next.at)),
            _ => until,
        };
        let resumed = self.tally.stalls.resumed_after(at..blamed_until, &outages(all));
        let healing = happening.healthy_at.zip(happening.healing_from).map(|(healthy, from)| healthy - from);
        Event {
            at: round(self.stage.timetable().elapsed_s(at)),
            action,
            target,
            node: Some(happening.nodes.join(",")).filter(|nodes| !nodes.is_empty()),
            until: round(self.stage.timetable().elapsed_s(until)),
            detail: happening.detail.clone(),
            took_majority,
            writes_resumed_after_ms: resumed.map(millis),
            healthy_after_s: healing.map(|healing| round(seconds(healing))),
        }
    }
}

/// When a majority may have been away: from a fault that took it, until any fault then in force was undone.
fn outages(all: &[EventRecord]) -> Vec<Range<Micros>> {
    let in_force = |at| all.iter().filter(move |it| it.action.disables() && (it.at..=it.until).contains(&at));
    let takers = all.iter().filter(|happening| happening.took_majority);
    takers.flat_map(|taker| in_force(taker.at).map(|fault| taker.at..fault.until)).collect()
}

/// The most sealed ancestors, one after another, that any partition has.
fn depth(lineage: &Description) -> u32 {
    let mut depths: FastMap<PartitionId, u32> = FastMap::default();
    for partition in lineage.partitions.iter().map(|status| &status.partition) {
        let deepest_parent = partition.parents.iter().filter_map(|parent| depths.get(parent)).max();
        depths.insert(partition.id, deepest_parent.map_or(0, |depth| depth + 1));
    }
    depths.into_values().max().unwrap_or(0)
}
