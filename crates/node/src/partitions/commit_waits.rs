//! How long writes wait at the partitions that this node leads: from the arrival of an entry's first batch
//! until it is acknowledged. That takes in the queue, the disks, the followers and any reshard in the way.
//!
//! One figure is taken for each log entry, so the cost does not grow with the number of records.

use std::time::Duration;

use hdrhistogram::Histogram;

/// Longer waits count as this long.
const LONGEST_MICROS: u64 = 100_000_000;

pub(super) struct CommitWaits {
    since_start: Histogram<u64>,
    since_report: Histogram<u64>,
}

impl CommitWaits {
    pub fn new() -> Self {
        // One significant figure is good to about 6%, in 3 KiB.
        let empty = Histogram::new_with_max(LONGEST_MICROS, 1).expect("the bounds are valid");
        Self { since_start: empty.clone(), since_report: empty }
    }

    pub fn record(&mut self, wait: Duration) {
        self.since_start.saturating_record(wait.as_micros() as u64);
        self.since_report.saturating_record(wait.as_micros() as u64);
    }

    pub fn since_start(&self) -> Vec<(Duration, u64)> {
        counts(&self.since_start)
    }

    pub fn take_for_report(&mut self) -> Vec<(Duration, u64)> {
        let recent = counts(&self.since_report);
        self.since_report.reset();
        recent
    }
}

fn counts(waits: &Histogram<u64>) -> Vec<(Duration, u64)> {
    let middle = |micros| Duration::from_micros(waits.median_equivalent(micros));
    waits.iter_recorded().map(|step| (middle(step.value_iterated_to()), step.count_at_value())).collect()
}
