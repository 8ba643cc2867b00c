//! Lays the runs of one reading of the stream end to end. They may arrive in any order.

use tidelog_protocol::FastMap;

use super::by_series::BySeries;
use super::repeats::Repeats;
use super::{Errors, Findings, Run};
use crate::fleet::Series;

/// What the producers did.
#[derive(Debug, Default)]
pub struct Written {
    /// How many records each series sent.
    pub sent: Vec<u32>,
    /// For the series that have any, the first record that was not acknowledged.
    pub in_doubt_from: FastMap<Series, u32>,
}

#[derive(Debug, Default)]
pub struct Audit {
    /// The most by which two workers' clocks can differ.
    clock_error_ns: u64,
    /// Each series's lowest span. A span is runs that have been joined.
    spans: BySeries<Run>,
    /// Its others, while there are gaps between them.
    beyond: FastMap<Series, Vec<Run>>,
    repeats: Repeats,
    errors: Errors,
    pub order_digest: u64,
}

impl Audit {
    pub fn new(clock_error_ns: u64) -> Self {
        Self { clock_error_ns, ..Self::default() }
    }

    pub fn add(&mut self, findings: Findings) {
        self.errors += findings.errors;
        self.order_digest = self.order_digest.wrapping_add(findings.order_digest);
        findings.orphans.into_iter().for_each(|(series, seq)| self.repeats.allow(series, seq));
        findings.runs.into_iter().for_each(|(series, run)| self.add_run(series, run));
    }

    /// Repeats of what a dead member had delivered and not committed.
    pub fn redelivered(&self) -> u64 {
        self.repeats.lawful()
    }

    fn add_run(&mut self, series: Series, run: Run) {
        let lowest = self.spans.get_mut(series);
        if lowest.is_empty() {
            *lowest = run;
            return;
        }
        let mut spans = self.beyond.remove(&series).unwrap_or_default();
        spans.extend([*lowest, run]);
        spans.sort_by_key(|span| span.first);
        spans.dedup_by(|high, low| self.join(series, low, *high));
        *self.spans.get_mut(series) = spans.remove(0);
        if !spans.is_empty() {
            self.beyond.insert(series, spans);
        }
    }

    /// Makes `high` part of `low`, unless there is a gap between them.
    fn join(&mut self, series: Series, low: &mut Run, high: Run) -> bool {
        if high.first > low.next {
            return false;
        }
        let repeated = high.first..low.next.min(high.next);
        repeated.clone().for_each(|seq| self.repeats.count(series, seq));

        // The record before `high.first` had to be delivered first, and was delivered no sooner than this.
        let previous_ns = if repeated.is_empty() { low.ended_ns } else { low.began_ns };
        if high.first == low.first {
            low.began_ns = low.began_ns.min(high.began_ns);
        } else if high.began_ns + self.clock_error_ns < previous_ns {
            self.errors.reordered += 1;
        }
        if high.next > low.next || (high.next == low.next && high.ended_ns < low.ended_ns) {
            (low.next, low.ended_ns) = (high.next, high.ended_ns);
        }
        true
    }

    /// What is wrong if no more runs come. Readers that began at the stream's end owe nothing below
    /// `owed_from`, which is otherwise empty.
    pub fn verdict(&self, written: &Written, owed_from: &[u32]) -> Errors {
        let mut errors = self.errors;
        errors.duplicated += self.repeats.unlawful();
        for (series, &sent) in (0..).zip(&written.sent) {
            let saved = written.in_doubt_from.get(&series).map_or(sent, |first| *first);
            let lowest = self.spans.get(series);
            let mut reached = owed_from.get(series as usize).map_or(0, |from| *from);
            if !lowest.is_empty() {
                // Wherever a reader begins, it may skip nothing from there on.
                reached = reached.min(lowest.first);
            }
            for run in std::iter::once(&lowest).chain(self.beyond.get(&series).into_iter().flatten()) {
                errors.lost += u64::from(run.first.min(saved).saturating_sub(reached));
                errors.phantom += u64::from(run.next.saturating_sub(run.first.max(sent)));
                reached = reached.max(run.next);
            }
            errors.undelivered += u64::from(saved.saturating_sub(reached));
        }
        errors
    }
}
