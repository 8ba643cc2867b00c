//! Stalls: times when a partition had a write waiting and acknowledged none.
//!
//! A worker sees only its own acknowledgements, so it can overstate a stall but never understate one.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::clock::{MILLISECOND, Micros};

/// A shorter wait is not writes stopping. It is the delivery time that nobody notices.
const STOPPED: Micros = 50 * MILLISECOND;
/// A stall that begins this soon after a fault is timed from the fault.
const ONSET: Micros = 250 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub from: Micros,
    pub until: Micros,
}

impl Stall {
    pub fn length(self) -> Micros {
        self.until.saturating_sub(self.from)
    }

    pub fn stopped_writes(self) -> bool {
        self.length() >= STOPPED
    }
}

/// Finds the longest stall that each acknowledged write of one partition sat through.
///
/// The write that ends a silence may be a new one, while the one that waited through it is still backing
/// off. So it remembers past silences, though only those longer than all later ones.
#[derive(Debug, Default)]
pub struct Stalls {
    silences: SmallVec<[Stall; 7]>,
}

impl Stalls {
    #[inline]
    pub fn acknowledge(&mut self, intended: Micros, now: Micros) -> Stall {
        let silences = &mut self.silences;
        let latest = Stall { from: silences.last().map_or(0, |last| last.until), until: now };
        if latest.length() > 0 || silences.is_empty() {
            let longer = silences.partition_point(|earlier| earlier.length() > latest.length());
            silences.truncate(longer);
            silences.push(latest);
        }
        // It sat through part of the first, and the second is the longest of the rest.
        let endured =
            silences[silences.partition_point(|silence| silence.until <= intended)..].iter().take(2).rev();
        let endured = endured.map(|silence| Stall { from: silence.from.max(intended), ..*silence });
        endured.max_by_key(|stall| stall.length()).unwrap_or(Stall { from: now, until: now })
    }
}

/// The stalls of a whole run: the longest that began in each [`STOPPED`] of it.
#[derive(Debug, Default)]
pub struct StallLog(BTreeMap<Micros, Stall>);

impl StallLog {
    pub fn add(&mut self, stall: Stall) {
        let kept = self.0.entry(stall.from / STOPPED).or_insert(stall);
        *kept = Stall { from: kept.from.min(stall.from), until: kept.until.max(stall.until) };
    }

    pub fn take(&mut self) -> Vec<Stall> {
        std::mem::take(&mut self.0).into_values().collect()
    }

    /// How long writes took to resume after an event, or `None` if none stopped while it `acted`.
    ///
    /// During the `outages` some partition had no majority, by this event or another. A stall is not
    /// charged for one that it sat out.
    pub fn resumed_after(&self, acted: Range<Micros>, outages: &[Range<Micros>]) -> Option<Micros> {
        let stalls = self.0.values().filter(|stall| stall.until > acted.start && stall.from < acted.end);
        let timed = stalls.map(|stall| {
            let from = if stall.from < acted.start + ONSET { acted.start } else { stall.from };
            let sat_out = outages.iter().filter(|outage| (stall.from..stall.until).contains(&outage.end));
            // Each further fault during an outage is listed as the start of another, which ends with it.
            match sat_out.max_by_key(|outage| (outage.end, Reverse(outage.start))) {
                Some(outage) => outage.start.saturating_sub(from).max(stall.until - outage.end.max(from)),
                None => stall.until - from,
            }
        });
        timed.max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    #[test]
    fn a_fresh_write_that_ends_a_stall_does_not_hide_it() {
        let mut stalls = Stalls::default();
        stalls.acknowledge(95, 100);
        assert_eq!(stalls.acknowledge(895, 900).length(), 5);
        assert_eq!(stalls.acknowledge(905, 910).length(), 5);
        assert_eq!(stalls.acknowledge(150, 950), Stall { from: 150, until: 900 });
    }

    #[test]
    fn a_long_queue_that_keeps_moving_is_no_stall() {
        let mut stalls = Stalls::default();
        let longest = (1..100).map(|n| stalls.acknowledge(n, n * 10).length()).max();
        assert_eq!(longest, Some(10));
    }

    #[test]
    fn resumption_counts_from_the_fault_or_from_the_return_of_a_majority() {
        let mut log = StallLog::default();
        log.add(Stall { from: 10 * SECOND + 900, until: 16 * SECOND });
        assert_eq!(log.resumed_after(10 * SECOND..20 * SECOND, &[]), Some(6 * SECOND));
        let with_outage =
            |from, to| log.resumed_after(10 * SECOND..20 * SECOND, &[from * SECOND..to * SECOND, 0..1]);
        assert_eq!(with_outage(10, 15), Some(SECOND));
        assert_eq!(with_outage(13, 15), Some(3 * SECOND), "it had stalled for that long before");
        let twice = [10 * SECOND..15 * SECOND, 13 * SECOND..15 * SECOND];
        assert_eq!(log.resumed_after(10 * SECOND..20 * SECOND, &twice), Some(SECOND));
        assert_eq!(log.resumed_after(17 * SECOND..20 * SECOND, &[]), None);
    }
}
