//! What following the load has saved, and how quickly nodes came and went.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{brief, round, thousands};
use crate::clock::{Micros, seconds};
use crate::nodes::Statement;
use crate::stage::{Scaling, Stage};

#[derive(Debug, Serialize)]
pub struct Machines {
    node_seconds: f64,
    /// The fewest nodes that are meant for the peak's rate, as many in each zone.
    nodes_for_peak: usize,
    /// Over those that a cluster of that size would have used.
    share_of_node_seconds: f64,
    longest_join_s: Option<f64>,
    longest_leave_s: Option<f64>,
}

impl Machines {
    /// `None` unless the workload has nodes follow the load.
    pub fn new(stage: &Stage, statements: &BTreeMap<Micros, Statement>, scaling: Scaling) -> Option<Self> {
        let (workload, timetable) = (&stage.workload, stage.timetable());
        let needed = (workload.peak_rate() / workload.cluster.autoscale?.node_rate).ceil() as usize;
        let nodes_for_peak =
            needed.next_multiple_of(workload.cluster.zones.unwrap_or(1)).max(workload.cluster.nodes);
        let during = statements.range(timetable.start()..=timetable.end());
        let spans = during.clone().zip(during.skip(1));
        // A node that started or stopped between two looks counts for all of that time.
        let node_seconds: f64 =
            spans.map(|((from, a), (to, b))| a.nodes.max(b.nodes) as f64 * seconds(to - from)).sum();
        Some(Self {
            node_seconds: round(node_seconds),
            nodes_for_peak,
            share_of_node_seconds: round(node_seconds / (nodes_for_peak as f64 * workload.seconds())),
            longest_join_s: scaling.longest_join_s.map(round),
            longest_leave_s: scaling.longest_leave_s.map(round),
        })
    }

    pub fn row(&self) -> String {
        format!(
            "nodes\t{} node-seconds, {:.0}% of what {} would use; at most {} s to join and {} s to leave",
            thousands(self.node_seconds),
            100.0 * self.share_of_node_seconds,
            self.nodes_for_peak,
            brief(self.longest_join_s),
            brief(self.longest_leave_s)
        )
    }
}
