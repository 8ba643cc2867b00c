//! The reshard wait: delivery times of the readings sent to a range within a second of its seal.
//!
//! A reading that is delivered now may turn out to have preceded a seal. So each delivery is held until
//! the coordinator vouches that all seals up to a second after its intended send are known. Most pages are near
//! no seal, and are then dropped without a look at their readings.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{HashRange, KeyHash};

use super::Waits;
use crate::clock::{Micros, SECOND};

const WINDOW: Micros = SECOND;
/// About 270 MB. It is reached only if the lineage cannot be had for a long time.
const MAX_HELD: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub at: Micros,
    pub range: HashRange,
}

/// Readings that were delivered together.
#[derive(Debug)]
struct Page {
    delivered: Micros,
    len: usize,
    /// From the least of theirs to the greatest.
    hashes: HashRange,
    intended: (Micros, Micros),
}

#[derive(Debug, Default)]
pub struct NearSeal {
    /// In order of time.
    seals: Vec<Seal>,
    known_until: Micros,
    /// In order of delivery.
    pages: VecDeque<Page>,
    /// The hash and the intended send of each of their readings.
    held: VecDeque<(KeyHash, Micros)>,
    waits: Waits,
}

impl NearSeal {
    /// Takes the hash and the intended send of each reading that has been delivered `now`.
    pub fn deliver(
        &mut self,
        now: Micros,
        readings: impl ExactSizeIterator<Item = (KeyHash, Micros)> + Clone,
    ) {
        let corners = readings.clone().map(|(hash, at)| ((hash, hash), (at, at)));
        let corners = corners.reduce(|a, b| (hull(a.0, b.0), hull(a.1, b.1)));
        let Some(((first, last), intended)) = corners else { return };
        let hashes = HashRange::new(first, last).expect("the least comes first");
        self.pages.push_back(Page { delivered: now, len: readings.len(), hashes, intended });
        self.held.extend(readings);
        // Two for each one that comes in: that keeps up, and never stops the readers for long.
        self.judge(2);
    }

    /// Adds seals, and the promise that no other came before `known_until`.
    pub fn learn(&mut self, seals: &[Seal], known_until: Micros) {
        for seal in seals {
            self.seals.insert(self.seals.partition_point(|known| known.at <= seal.at), *seal);
        }
        self.known_until = known_until;
        if known_until == Micros::MAX {
            self.judge(usize::MAX);
        }
    }

    pub fn take(&mut self) -> Waits {
        std::mem::take(&mut self.waits)
    }

    fn judge(&mut self, at_most: usize) {
        for _ in 0..at_most {
            let overflowing = self.held.len() > MAX_HELD;
            let is_due = |oldest: &mut Page| overflowing || oldest.intended.1 + WINDOW <= self.known_until;
            let Some(page) = self.pages.pop_front_if(is_due) else { return };
            let first = self.seals.partition_point(|seal| seal.at + WINDOW < page.intended.0);
            let in_time = self.seals[first..].iter().take_while(|seal| seal.at <= page.intended.1 + WINDOW);
            let near: Vec<_> = in_time.filter(|seal| seal.range.overlaps(page.hashes)).collect();
            for (hash, intended) in self.held.drain(..page.len).take_while(|_| !near.is_empty()) {
                if near.iter().any(|seal| seal.at.abs_diff(intended) <= WINDOW && seal.range.contains(hash)) {
                    self.waits.record(page.delivered.saturating_sub(intended));
                }
            }
        }
    }
}

fn hull<T: Ord>(one: (T, T), other: (T, T)) -> (T, T) {
    (one.0.min(other.0), one.1.max(other.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_readings_of_the_range_within_a_second_count_however_late_the_seal_is_known() {
        let mut near = NearSeal::default();
        let mut deliver = |now, readings: &[(u64, Micros)]| {
            near.deliver(now, readings.iter().map(|(hash, tenths)| (KeyHash(*hash), tenths * SECOND / 10)));
        };
        deliver(4_100_010, &[(7, 39), (7, 41)]);
        deliver(6 * SECOND, &[(8, 50)]);
        deliver(6_200_000, &[(8, 50), (7, 59), (7, 61)]);
        near.learn(&[Seal { at: 5 * SECOND, range: HashRange::only(KeyHash(7)) }], Micros::MAX);
        let waits = near.take().percentiles();
        assert_eq!((waits.count, waits.max), (2, Some(300.0)));
    }
}
