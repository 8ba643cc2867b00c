//! When records are due: a Poisson process whose rate moves in a straight line through each phase.
//!
//! The times depend on nothing but the seed. However slowly the cluster answers, they do not move.

use rand::Rng;
use rand_distr::Exp1;
use tidelog_protocol::Random;

use crate::clock::{Micros, Timetable};
use crate::workload::Workload;

/// Gives each arrival's phase and time.
#[derive(Debug)]
pub struct Arrivals {
    ramps: Vec<Ramp>,
    phase: usize,
    /// How many arrivals are expected between the phase's start and the last one given.
    expected: f64,
    random: Random,
}

#[derive(Debug)]
struct Ramp {
    start: Micros,
    first_rate: f64,
    slope: f64,
    arrivals: f64,
}

impl Arrivals {
    /// `share` says how many arrivals there are for each record of a phase.
    pub fn new(workload: &Workload, times: &Timetable, share: impl Fn(usize) -> f64, random: Random) -> Self {
        let ramps = workload.phases.iter().zip(times.edges()).enumerate().map(|(n, (phase, &start))| {
            let (first_rate, last_rate) = (phase.rate.0 * share(n), phase.rate.1 * share(n));
            let slope = (last_rate - first_rate) / phase.seconds;
            Ramp { start, first_rate, slope, arrivals: (first_rate + last_rate) / 2.0 * phase.seconds }
        });
        Self { ramps: ramps.collect(), phase: 0, expected: 0.0, random }
    }
}

impl Iterator for Arrivals {
    type Item = (usize, Micros);

    fn next(&mut self) -> Option<Self::Item> {
        self.expected += self.random.sample::<f64, _>(Exp1);
        loop {
            let Ramp { start, first_rate, slope, arrivals } = *self.ramps.get(self.phase)?;
            if self.expected < arrivals {
                // Solves first_rate * t + slope * t^2 / 2 = expected, in the form that allows no slope.
                let rate = (first_rate * first_rate + 2.0 * slope * self.expected).max(0.0).sqrt();
                return Some((
                    self.phase,
                    start + (2e6 * self.expected / (first_rate + rate) + 0.5) as Micros,
                ));
            }
            self.expected -= arrivals;
            self.phase += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;
    use crate::fleet::random_for;

    #[test]
    fn arrivals_follow_the_ramps() {
        let settings = ["phase.ramp.rate=[0, 300_000]".to_owned()];
        let day = Workload::parse(include_str!("../../../../workloads/day.toml"), &settings).unwrap();
        let arrivals = Arrivals::new(&day, &Timetable::new(&day, 0), |_| 0.01, random_for(1, "test", 0));
        let times: Vec<Micros> = arrivals.map(|(_, time)| time).collect();
        assert!(times.is_sorted());
        for (from, to, expected) in [(0, 15, 3e3), (15, 45, 22.5e3), (45, 75, 67.5e3), (95, 155, 96e3)] {
            let count = times.iter().filter(|time| (from * SECOND..to * SECOND).contains(time)).count();
            assert!((count as f64 / expected - 1.0).abs() < 0.06, "{count} in {from}..{to} s");
        }
    }
}
