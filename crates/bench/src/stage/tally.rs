//! All that the workers have reported, added up.

use std::collections::BTreeMap;

use crate::check::Extents;
use crate::clock::{Micros, SECOND};
use crate::measure::{Percentiles, PhaseCounts, ReaderCounts, Reshards, StallLog, Tick, Waits};
use crate::workload::Workload;

/// A second's histograms are boiled down once it is this old.
const SECONDS_KEPT_WHOLE: u64 = 5;

#[derive(Debug)]
pub struct Tally {
    /// As in a [`Tick`].
    pub phases: Vec<PhaseCounts>,
    pub readers: Vec<ReaderCounts>,
    pub near_seal: Waits,
    pub reshards: Reshards,
    pub extents: Extents,
    pub stalls: StallLog,
    pub refusals: BTreeMap<String, u64>,
    pub scaling: Scaling,
    recent: BTreeMap<u64, PhaseCounts>,
    older: BTreeMap<u64, Second>,
}

/// How long nodes took, in seconds. One that has not finished counts with the time so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scaling {
    /// From its start until it had its share of the writes.
    pub longest_join_s: Option<f64>,
    /// From the order to drain until it had been stopped and removed.
    pub longest_leave_s: Option<f64>,
}

/// What was done in one second of the run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Second {
    pub offered: u64,
    pub saved: u64,
    pub delivered: u64,
    pub ack: Percentiles,
    pub delivery: Percentiles,
}

impl Tally {
    pub fn new(workload: &Workload) -> Self {
        let Tick { phases, readers, near_seal, extents, refusals, .. } = Tick::new(workload, 0);
        let (reshards, stalls, scaling, recent, older) = Default::default();
        Self { phases, readers, near_seal, reshards, extents, stalls, refusals, scaling, recent, older }
    }

    pub fn add(&mut self, tick: Tick) {
        let second = tick.since / SECOND;
        for (total, counts) in self.phases.iter_mut().zip(&tick.phases) {
            total.merge(counts);
            self.recent.entry(second).or_default().merge(counts);
        }
        for (old, counts) in self.recent.extract_if(..second.saturating_sub(SECONDS_KEPT_WHOLE), |_, _| true)
        {
            self.older.entry(old).or_insert(Second::from(&counts));
        }
        self.readers.iter_mut().zip(&tick.readers).for_each(|(total, counts)| total.merge(counts));
        self.near_seal.merge(&tick.near_seal);
        self.extents.merge(tick.extents);
        tick.activity.into_iter().for_each(|(id, activity)| activity.add_to(id, &mut self.reshards.activity));
        tick.stalls.into_iter().for_each(|stall| self.stalls.add(stall));
        tick.refusals.into_iter().for_each(|(why, count)| *self.refusals.entry(why).or_default() += count);
    }

    /// The second that `moment` lies in.
    pub fn second(&self, moment: Micros) -> Second {
        let second = moment / SECOND;
        self.older.get(&second).copied().or(self.recent.get(&second).map(Second::from)).unwrap_or_default()
    }
}

impl From<&PhaseCounts> for Second {
    fn from(counts: &PhaseCounts) -> Self {
        let PhaseCounts { offered, saved, delivered, .. } = *counts;
        Self {
            offered,
            saved,
            delivered,
            ack: counts.ack.percentiles(),
            delivery: counts.delivery.percentiles(),
        }
    }
}
