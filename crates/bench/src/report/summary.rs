//! The report, for a person at a terminal.

use std::fmt::{self, Formatter};
use std::io::Write;

use tabwriter::{Alignment, TabWriter};

use super::machines::Machines;
use super::{Report, brief, thousands};
use crate::measure::Percentiles;

/// A generator that is later than this has made the figures worse than the cluster deserves.
const NOTICEABLE_LAG_MS: f64 = 10.0;
/// In a shorter run nothing has had time to level off.
const LONG_RUN_S: f64 = 300.0;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n{} (seed {}, rate scale {:.3})\n", self.name, self.seed, self.rate_scale)?;
        self.write_phases(f)?;
        self.write_events(f)?;
        self.write_figures(f)?;
        self.write_verdict(f)
    }
}

impl Report {
    fn write_phases(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let header = "phase\tsaved/s\tdelivered/s\tack p99 ms\tdelivery p50\tp99 ms\tstall ms\tpartitions\tsplits\tmerges\tcores\tMB";
        let rows = self.phases.iter().map(|phase| {
            let rates = [phase.saved_per_s, phase.delivered_per_s].map(thousands);
            let waits = [
                phase.ack_ms.p99,
                phase.delivery_ms.p50,
                phase.delivery_ms.p99,
                Some(phase.longest_stall_ms),
            ];
            let counts = [phase.partitions_at_end, phase.splits, phase.merges].map(|count| count.to_string());
            let costs = [phase.server_cpu_s.map(|cpu| cpu / phase.seconds), phase.server_rss_mb];
            [&[phase.name.clone()][..], &rates, &waits.map(brief), &counts, &costs.map(brief)]
                .concat()
                .join("\t")
        });
        table(f, Alignment::Right, std::iter::once(header.into()).chain(rows))
    }

    fn write_events(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rows = self.events.iter().filter(|event| event.node.is_some()).map(|event| {
            let [resumed, healthy] = [event.writes_resumed_after_ms, event.healthy_after_s].map(brief);
            let detail = event.detail.as_deref().unwrap_or_default();
            format!("{:.1}\t{} {}\t{resumed}\t{healthy}\t{detail}", event.at, event.action, event.target)
        });
        let rows: Vec<_> =
            std::iter::once("at s\tevent\twrites resumed ms\thealthy s\t".into()).chain(rows).collect();
        if rows.len() > 1 { table(f, Alignment::Left, rows) } else { Ok(()) }
    }

    fn write_figures(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [records, disk, network] = [
            self.records_per_server_cpu_s,
            self.disk_bytes_per_saved_byte,
            self.network_bytes_per_saved_byte,
        ]
        .map(brief);
        let mut rows = vec![
            format!("reshard wait\t{}", spread(self.reshard_wait_ms)),
            format!("reshard pause\t{}", spread(self.reshard_pause_ms)),
            format!("delivery\t{}", spread(self.delivery_ms)),
            format!(
                "cost\t{records} records a CPU-second; for each byte saved, {disk} written to disk and {network} sent"
            ),
            format!("lineage\t{} deep", self.lineage_depth),
        ];
        let bytes = [
            ("across zones", self.cross_zone_bytes_per_saved_byte),
            ("archived", self.archived_bytes_per_saved_byte),
        ];
        rows.extend(
            bytes
                .into_iter()
                .filter_map(|(name, it)| Some(format!("{name}\t{:.2} bytes for each saved", it?))),
        );
        rows.extend(
            self.footprint
                .rows()
                .filter(|_| self.phases.iter().map(|it| it.seconds).sum::<f64>() >= LONG_RUN_S),
        );
        rows.extend(self.machines.iter().map(Machines::row));
        let caught_up = |it: &super::History| {
            format!("{}\t{} old records in {:.1} s", it.name, thousands(it.records as f64), it.seconds)
        };
        rows.extend(self.history.iter().map(caught_up));
        rows.extend(
            (self.redelivered > 0)
                .then(|| format!("redelivered\t{} after members' deaths", self.redelivered)),
        );
        rows.extend(self.disk_ceiling.map(|it| {
            format!("disk ceiling\t{:.0} MB/s, of which {:.0}% was reached", it.mb_per_s, it.reached * 100.0)
        }));
        rows.extend(self.max_rate_scale.map(|scale| format!("highest rate scale\t{scale:.3}")));
        table(f, Alignment::Left, rows)
    }

    fn write_verdict(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let lag = self.phases.iter().filter_map(|phase| phase.generator_lag_ms.p99).fold(0.0, f64::max);
        if lag > NOTICEABLE_LAG_MS {
            writeln!(f, "The generator itself fell behind (p99 {lag:.0} ms), and the waits include that.")?;
        }
        for expected in &self.expect {
            let verdict = if expected.held { "held  " } else { "MISSED" };
            writeln!(f, "{verdict} {} <= {}: {}", expected.path, expected.bound, brief(expected.worst))?;
        }
        self.refusals.iter().try_for_each(|(why, count)| writeln!(f, "REFUSED {count} times: {why}"))?;
        self.failures.iter().try_for_each(|failure| writeln!(f, "FAILED {failure}"))?;
        write!(f, "{}", self.verdict())
    }

    /// What the checks found, in a sentence.
    pub(super) fn verdict(&self) -> String {
        let (saved, delivered) = (thousands(self.saved as f64), thousands(self.delivered as f64));
        let counted = format!("Checked {saved} saved records and {delivered} deliveries:");
        let errors = serde_json::to_value(self.errors).unwrap_or_default();
        let errors = errors.as_object().into_iter().flatten().filter(|(_, count)| **count != 0);
        match errors
            .map(|(name, count)| format!("{count} {}", name.to_uppercase()))
            .reduce(|a, b| a + ", " + &b)
        {
            Some(errors) => format!("{counted} {errors}."),
            None => format!("{counted} none lost, doubled, out of order or corrupt."),
        }
    }
}

fn spread(waits: Percentiles) -> String {
    let [p50, p99, max] = [waits.p50, waits.p99, waits.max].map(brief);
    if waits.count == 0 { "-".into() } else { format!("p50 {p50} ms, p99 {p99} ms, max {max} ms") }
}

fn table(f: &mut Formatter<'_>, alignment: Alignment, rows: impl IntoIterator<Item = String>) -> fmt::Result {
    // A cell that no tab ends is not aligned.
    let end = if matches!(alignment, Alignment::Right) { "\t" } else { "" };
    let mut columns = TabWriter::new(Vec::new()).alignment(alignment);
    rows.into_iter().try_for_each(|row| writeln!(columns, "{row}{end}")).map_err(|_| fmt::Error)?;
    writeln!(f, "{}", String::from_utf8_lossy(&columns.into_inner().map_err(|_| fmt::Error)?))
}
