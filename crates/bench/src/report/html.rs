//! The report as one page that needs no network. The page draws its own plots from these series.

use std::collections::BTreeMap;

use serde::Serialize;
use tidelog_protocol::wire::Description;
use tidelog_protocol::{FastMap, KeyHash};

use super::Report;
use crate::clock::{Micros, SECOND};
use crate::measure::Kind;
use crate::nodes::Statement;
use crate::stage::{Stage, Tally};

const PAGE: &str = include_str!("page.html");

/// Times are in seconds from the first phase's start.
#[derive(Debug, Default, Serialize)]
pub struct Plots {
    points: Vec<Point>,
    reshards: Vec<(f64, Kind)>,
    blocks: Vec<Block>,
}

/// One second.
#[derive(Debug, Serialize)]
struct Point {
    at: f64,
    offered: u64,
    saved: u64,
    delivered: u64,
    ack_p99: Option<f64>,
    p50: Option<f64>,
    p99: Option<f64>,
    max: Option<f64>,
    partitions: usize,
    ideal: Option<f64>,
    nodes: Option<usize>,
    wanted_nodes: Option<usize>,
    cores: Option<f64>,
    stolen_cores: Option<f64>,
    /// Of the mean node.
    wal_stalled_ms: Option<f64>,
    loop_stalled_ms: Option<f64>,
    rss_mb: Option<f64>,
}

/// One partition's life. Its hashes are fractions of the whole space.
#[derive(Debug, Serialize)]
struct Block {
    hashes: (f32, f32),
    seconds: (f32, f32),
    records_per_s: f32,
}

impl Plots {
    pub fn new(
        stage: &Stage,
        tally: &Tally,
        statements: &BTreeMap<Micros, Statement>,
        lineage: &Description,
    ) -> Self {
        let timetable = stage.timetable();
        let point = |start: Micros| {
            let (second, at) = (tally.second(start), timetable.elapsed_s(start + SECOND / 2));
            let (before, after) = (statements.get(&start), statements.get(&(start + SECOND)));
            let used = before.zip(after).map(|(before, after)| after.usage - before.usage);
            let mean_ms = |seconds: f64| 1e3 * seconds / after.map_or(1, |it| it.nodes.max(1)) as f64;
            Point {
                at,
                offered: second.offered,
                saved: second.saved,
                delivered: second.delivered,
                ack_p99: second.ack.p99,
                p50: second.delivery.p50,
                p99: second.delivery.p99,
                max: second.delivery.max,
                partitions: tally.reshards.open_at(start + SECOND / 2),
                ideal: stage
                    .workload
                    .stream
                    .autoscale
                    .map(|autoscale| autoscale.ideal(stage.workload.rate_at(at))),
                nodes: after.map(|after| after.nodes),
                wanted_nodes: after
                    .map(|after| after.wanted_nodes)
                    .filter(|_| stage.workload.cluster.autoscale.is_some()),
                cores: used.map(|it| it.cpu_s),
                wal_stalled_ms: used.map(|it| mean_ms(it.wal_stalled_s)),
                loop_stalled_ms: used.map(|it| mean_ms(it.loop_stalled_s)),
                stolen_cores: before
                    .zip(after)
                    .and_then(|(before, after)| Some(after.stolen_s? - before.stolen_s?)),
                rss_mb: after.map(|after| after.rss_mb),
            }
        };
        Self {
            points: (timetable.start()..timetable.end()).step_by(SECOND as usize).map(point).collect(),
            reshards: tally.reshards.seals().map(|(kind, at)| (timetable.elapsed_s(at), kind)).collect(),
            blocks: blocks(stage, lineage),
        }
    }
}

fn blocks(stage: &Stage, lineage: &Description) -> Vec<Block> {
    let (timetable, fraction) = (stage.timetable(), |hash: KeyHash| hash.0 as f32 / u64::MAX as f32);
    let opened =
        lineage.partitions.iter().map(|status| (status.partition.id, stage.moment(status.opened_at)));
    let opened: FastMap<_, _> = opened.collect();
    let blocks = lineage.partitions.iter().filter_map(|status| {
        let partition = &status.partition;
        let sealed =
            partition.children.first().and_then(|child| opened.get(child)).map_or(Micros::MAX, |at| *at);
        let life =
            [opened[&partition.id], sealed].map(|at| timetable.elapsed_s(at.min(timetable.end())) as f32);
        let records = partition
            .ending
            .map_or(status.next_offset, |ending| ending.offset)
            .saturating_sub(partition.start);
        (life[0] < life[1]).then(|| Block {
            hashes: (fraction(partition.range.first()), fraction(partition.range.last())),
            seconds: life.into(),
            records_per_s: records as f32 / (life[1] - life[0]),
        })
    });
    blocks.collect()
}

impl Report {
    /// The report with plots, as a whole HTML page.
    pub fn html(&self) -> String {
        let data = serde_json::json!({ "report": self, "plots": self.plots, "verdict": self.verdict(), "passed": self.passed() });
        PAGE.replace("DATA_GOES_HERE", &data.to_string().replace('<', "\\u003c"))
    }
}
