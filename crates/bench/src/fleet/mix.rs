//! Which key sends next: the fleet's usual skew, a few hot keys, or a hot slice of the hash space.
//!
//! Every worker draws the same hot keys and the same slice, and then takes the part of the load that
//! falls on its own keys. So the sum over workers is the workload, however many there are.

use std::ops::Range;

use rand::Rng;
use rand::distr::Distribution;
use rand_distr::weighted::WeightedAliasIndex;
use tidelog_protocol::{FastSet, Random};

use super::{Keys, random_for};
use crate::workload::{HotKeys, HotRange, Workload};

/// The weights of one band's keys are within this ratio.
const BAND_RATIO: f64 = 1.01;

/// Draws positions in [`Keys::own`].
#[derive(Debug)]
pub struct Mix {
    /// Runs of keys that are equally busy, or as good as. A table of every key would miss the cache at each draw.
    bands: Vec<Range<usize>>,
    /// `None` if the worker has no keys.
    skew: Option<WeightedAliasIndex<f64>>,
    usual_share: f64,
    phases: Vec<PhaseMix>,
}

/// The shares are of the whole fleet's rate.
#[derive(Debug, Default)]
struct PhaseMix {
    hot_keys: Vec<usize>,
    hot_keys_share: f64,
    hot_range: Vec<usize>,
    hot_range_share: f64,
    share: f64,
}

impl Mix {
    pub fn new(workload: &Workload, keys: &Keys) -> Self {
        let zipf = workload.fleet.zipf;
        let weight = |serial: u32| f64::from(serial + 1).powf(-zipf);
        let weights: Vec<f64> = keys.own.iter().map(|key| weight(key.serial)).collect();
        let usual_share = weights.iter().sum::<f64>() / (0..workload.fleet.keys).map(weight).sum::<f64>();
        let phases = workload.phases.iter().enumerate().map(|(n, phase)| {
            let mut random = random_for(workload.seed, "hot", n);
            let mut mix = PhaseMix::default();
            let heated = phase.hot.map_or(0.0, |hot| mix.heat_keys(hot, keys, &mut random))
                + phase.hot_range.map_or(0.0, |hot| mix.heat_range(hot, keys, &mut random));
            mix.share = (1.0 - heated) * usual_share + mix.hot_keys_share + mix.hot_range_share;
            mix
        });
        let (mut bands, mut start) = (Vec::new(), 0);
        while let Some(busiest) = weights.get(start) {
            let end = weights.partition_point(|weight| weight * BAND_RATIO >= *busiest);
            bands.push(std::mem::replace(&mut start, end)..end);
        }
        let skew =
            WeightedAliasIndex::new(bands.iter().map(|band| weights[band.clone()].iter().sum()).collect())
                .ok();
        Self { bands, skew, usual_share, phases: phases.collect() }
    }

    /// The part of the fleet's records that are this worker's, in a phase or outside any.
    pub fn share(&self, phase: Option<usize>) -> f64 {
        phase.map_or(self.usual_share, |phase| self.phases[phase].share)
    }

    #[inline]
    pub fn draw(&self, phase: Option<usize>, random: &mut Random) -> usize {
        if let Some(mix) = phase.map(|phase| &self.phases[phase]) {
            let point = random.random::<f64>() * mix.share;
            if point < mix.hot_keys_share {
                return mix.hot_keys[random.random_range(0..mix.hot_keys.len())];
            } else if point < mix.hot_keys_share + mix.hot_range_share {
                return mix.hot_range[random.random_range(0..mix.hot_range.len())];
            }
        }
        let band = self.skew.as_ref().expect("a worker with no keys has no share").sample(random);
        random.random_range(self.bands[band].clone())
    }
}

/// Each of these returns the share that it takes from the usual load.
impl PhaseMix {
    fn heat_keys(&mut self, hot: HotKeys, keys: &Keys, random: &mut Random) -> f64 {
        let count = keys.hashes.len().min(hot.keys as usize);
        let chosen = rand::seq::index::sample(random, keys.hashes.len(), count);
        let chosen: FastSet<usize> = chosen.into_iter().collect();
        self.hot_keys = keys.positions(|series| chosen.contains(&series));
        self.hot_keys_share = hot.share * self.hot_keys.len() as f64 / count as f64;
        hot.share
    }

    fn heat_range(&mut self, hot: HotRange, keys: &Keys, random: &mut Random) -> f64 {
        let start = random.random::<f64>() * (1.0 - hot.width);
        let lane_at = |point: f64| keys.hashes.partition_point(|h| (*h as f64) < point * u64::MAX as f64);
        // A slice so thin that it holds no key gets the nearest one.
        let first = lane_at(start).min(keys.hashes.len() - 1);
        let end = lane_at(start + hot.width).max(first + 1);
        self.hot_range = keys.positions(|series| (first..end).contains(&series));
        self.hot_range_share = hot.share * self.hot_range.len() as f64 / (end - first) as f64;
        hot.share
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::Shard;

    #[test]
    fn the_workers_between_them_offer_the_whole_load_with_its_hot_keys() {
        let settings = ["fleet.keys=5000", "phase.0.hot_range={width=0.01, share=0.3}"].map(String::from);
        let workload = Workload::parse(include_str!("../../../../workloads/chaos.toml"), &settings).unwrap();
        let (mut total, mut drawn) = (0.0, vec![0; 5000]);
        for index in 0..3 {
            let keys = Keys::new(&workload, Shard { index, of: 3 });
            let (mix, mut random) = (Mix::new(&workload, &keys), random_for(1, "test", 0));
            total += mix.share(Some(0));
            for _ in 0..(mix.share(Some(0)) * 1e5) as usize {
                drawn[keys.own[mix.draw(Some(0), &mut random)].series as usize] += 1;
            }
        }
        assert!((total - 1.0).abs() < 1e-9);
        assert_eq!(drawn.iter().filter(|count| **count > 3_000).count(), 3, "three keys share a tenth");
        assert!(drawn.windows(80).any(|slice| slice.iter().sum::<u32>() > 30_000), "a slice has 30%");
    }
}
