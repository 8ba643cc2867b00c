//! The reshard wait: delivery times of the readings sent to a range within a second of its seal.
//!
//! A reading that is delivered now may turn out to have preceded a seal. So each delivery is held until
//! the coordinator vouches that all seals up to a second after its intended send are known.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{HashRange, KeyHash};

use super::Waits;
use crate::clock::{Micros, SECOND};

const WINDOW: Micros = SECOND;
/// About 400 MB. It is reached only if the lineage cannot be had for a long time.
const MAX_HELD: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub at: Micros,
    pub range: HashRange,
}

#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub hash: KeyHash,
    pub intended: Micros,
    pub wait: Micros,
}

#[derive(Debug, Default)]
pub struct NearSeal {
    /// In order of time.
    seals: Vec<Seal>,
    known_until: Micros,
    /// In order of delivery.
    held: VecDeque<Delivery>,
    waits: Waits,
}

impl NearSeal {
    #[inline]
    pub fn deliver(&mut self, delivery: Delivery) {
        self.held.push_back(delivery);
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

    #[inline]
    fn judge(&mut self, at_most: usize) {
        for _ in 0..at_most {
            let overflowing = self.held.len() > MAX_HELD;
            let is_due = |oldest: &mut Delivery| overflowing || oldest.intended + WINDOW <= self.known_until;
            let Some(Delivery { hash, intended, wait }) = self.held.pop_front_if(is_due) else { return };
            let first = self.seals.partition_point(|seal| seal.at + WINDOW < intended);
            let mut near = self.seals[first..].iter().take_while(|seal| seal.at <= intended + WINDOW);
            if near.any(|seal| seal.range.contains(hash)) {
                self.waits.record(wait);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_readings_of_the_range_within_a_second_count_however_late_the_seal_is_known() {
        let mut near = NearSeal::default();
        let mut deliver = |hash, tenths: Micros, wait| {
            near.deliver(Delivery { hash: KeyHash(hash), intended: tenths * SECOND / 10, wait });
        };
        [(7, 39, 999), (7, 41, 10), (8, 50, 999), (7, 59, 30), (7, 61, 999)]
            .into_iter()
            .for_each(|(hash, tenths, wait)| deliver(hash, tenths, wait));
        near.learn(&[Seal { at: 5 * SECOND, range: HashRange::only(KeyHash(7)) }], Micros::MAX);
        let waits = near.take().percentiles();
        assert_eq!((waits.count, waits.max), (2, Some(0.03)));
    }
}
