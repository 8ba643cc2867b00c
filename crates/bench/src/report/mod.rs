//! The report of a run. `docs/internals/benchmarking.md` defines each figure.

mod assemble;
mod expect;
mod footprint;
mod html;
mod machines;
mod progress;
mod summary;

use std::collections::BTreeMap;

use serde::Serialize;

pub use progress::show_progress;

use crate::check::Errors;
use crate::measure::Percentiles;
use crate::workload::{Action, Target};

/// What a run found. It serializes as the JSON report, and displays as a summary for people.
#[derive(Debug, Serialize)]
pub struct Report {
    pub(crate) name: String,
    pub(crate) seed: u64,
    pub(crate) commit: &'static str,
    pub(crate) rate_scale: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) max_rate_scale: Option<f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) trials: Vec<Trial>,
    pub(crate) errors: Errors,
    /// Whatever else fails the run, such as a node that crashed or an event without a target.
    pub(crate) failures: Vec<String>,
    pub(crate) refusals: BTreeMap<String, u64>,
    pub(crate) expect: Vec<expect::Expectation>,
    pub(crate) saved: u64,
    pub(crate) delivered: u64,
    pub(crate) reshard_wait_ms: Percentiles,
    pub(crate) reshard_pause_ms: Percentiles,
    pub(crate) ack_ms: Percentiles,
    pub(crate) delivery_ms: Percentiles,
    pub(crate) records_per_server_cpu_s: Option<f64>,
    pub(crate) disk_bytes_per_saved_byte: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) disk_ceiling: Option<DiskCeiling>,
    pub(crate) network_bytes_per_saved_byte: Option<f64>,
    pub(crate) cross_zone_bytes_per_saved_byte: Option<f64>,
    pub(crate) archived_bytes_per_saved_byte: Option<f64>,
    pub(crate) scanned_bytes_per_delivered_byte: Option<f64>,
    pub(crate) lineage_depth: u32,
    pub(crate) redelivered: u64,
    pub(crate) footprint: footprint::Trends,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) machines: Option<machines::Machines>,
    pub(crate) workers: Workers,
    pub(crate) phases: Vec<Phase>,
    pub(crate) readers: Vec<Readers>,
    pub(crate) history: Vec<History>,
    pub(crate) events: Vec<Event>,
    #[serde(skip)]
    pub(crate) plots: html::Plots,
}

#[derive(Debug, Serialize)]
pub struct Trial {
    pub rate_scale: f64,
    pub p99_ms: Option<f64>,
    pub held: bool,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct DiskCeiling {
    mb_per_s: f64,
    /// The share of it that the fastest phase saved, in keys and values.
    reached: f64,
}

#[derive(Debug, Serialize)]
pub struct Workers {
    producers: usize,
    readers: usize,
    clock_error_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct Phase {
    name: String,
    seconds: f64,
    offered_per_s: f64,
    saved_per_s: f64,
    saved_mb_per_s: f64,
    delivered_per_s: f64,
    ack_ms: Percentiles,
    delivery_ms: Percentiles,
    longest_stall_ms: f64,
    partitions_at_end: usize,
    partition_error: Option<f64>,
    splits: usize,
    merges: usize,
    rolls: usize,
    redirects: Option<u64>,
    metadata_requests_per_s: Option<f64>,
    server_cpu_s: Option<f64>,
    client_cpu_s: f64,
    server_rss_mb: Option<f64>,
    generator_lag_ms: Percentiles,
}

#[derive(Debug, Serialize)]
pub struct Readers {
    name: String,
    records: u64,
    delivery_ms: Percentiles,
    restarts: u64,
    expulsions: u64,
}

#[derive(Debug, Serialize)]
pub struct History {
    name: String,
    records: u64,
    seconds: f64,
    longest_checkpoint: usize,
}

#[derive(Debug, Serialize)]
pub struct Event {
    at: f64,
    #[serde(rename = "do")]
    action: Action,
    target: Target,
    node: Option<String>,
    until: f64,
    detail: Option<String>,
    took_majority: bool,
    writes_resumed_after_ms: Option<f64>,
    healthy_after_s: Option<f64>,
}

impl Report {
    /// Whether nothing went wrong, and all that was expected held.
    pub fn passed(&self) -> bool {
        self.errors.total() == 0
            && self.failures.is_empty()
            && self.expect.iter().all(|expected| expected.held)
    }

    pub(crate) fn beside_ceiling(self, bytes_per_s: Option<f64>) -> Self {
        let fastest = self.phases.iter().map(|phase| phase.saved_mb_per_s).fold(0.0, f64::max);
        let ceiling =
            |mb_per_s| DiskCeiling { mb_per_s: round(mb_per_s), reached: round(fastest / mb_per_s) };
        Self { disk_ceiling: bytes_per_s.map(|bytes| ceiling(bytes / 1e6)), ..self }
    }

    /// The delivery p99 of the worst phase `from` this one on, or its acknowledgement p99 if nobody was reading.
    pub(crate) fn worst_p99_ms(&self, from: usize) -> Option<f64> {
        self.phases[from..]
            .iter()
            .filter_map(|phase| phase.delivery_ms.p99.or(phase.ack_ms.p99))
            .reduce(f64::max)
    }
}

fn ratio(amount: f64, per: f64) -> Option<f64> {
    (per > 0.0).then(|| round(amount / per))
}

fn round(number: f64) -> f64 {
    (number * 1e3).round() / 1e3
}

/// `1234567.8` as `1,234,568`.
fn thousands(number: f64) -> String {
    let digits = format!("{number:.0}");
    let groups: Vec<_> = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).collect();
    groups.join(",")
}

/// A figure with about three digits, or a dash.
fn brief(number: Option<f64>) -> String {
    match number {
        None => "-".into(),
        Some(number) if number >= 100.0 => thousands(number),
        Some(number) if number >= 10.0 => format!("{number:.1}"),
        Some(number) => format!("{number:.2}"),
    }
}
