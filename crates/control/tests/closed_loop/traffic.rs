//! Who sends how much: records arrive at random, unevenly over the hash space.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Poisson};
use tidelog_control::MAX_SAMPLE;
use tidelog_protocol::{HashRange, KeyHash, Random};

#[derive(Clone, Default)]
pub struct Traffic {
    pub records_per_s: f64,
    pub record_bytes: u64,
    /// Ranges, single keys among them, and the part of all records that each takes. The rest is even.
    pub hot: Vec<(HashRange, f64)>,
}

impl Traffic {
    /// Four million keys with a Zipf skew of 0.6, of which only the busiest stand out.
    pub fn fleet(seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let whole = 4e6_f64.powf(0.4) / 0.4;
        let key = |rank: u32| (HashRange::only(KeyHash(random.random())), f64::from(rank).powf(-0.6) / whole);
        Self { records_per_s: 0.0, record_bytes: 200, hot: (1..=20).map(key).collect() }
    }

    /// The part of all records that falls in `range`.
    pub fn share(&self, range: HashRange) -> f64 {
        self.sources(range).map(|(_, share)| share).sum()
    }

    /// How many records `range` takes in `interval`, and a sample of their hashes.
    pub fn draw(&self, range: HashRange, interval: Duration, random: &mut Random) -> (u64, Vec<KeyHash>) {
        let (sources, share): (Vec<_>, _) = (self.sources(range).collect(), self.share(range));
        let expected = self.records_per_s * share * interval.as_secs_f64();
        let records = Poisson::new(expected).map_or(0, |arrivals| arrivals.sample(random) as u64);
        let hash = |_| {
            let mut left = random.random::<f64>() * share;
            let is_drawn = |(_, share): &&(HashRange, f64)| {
                left -= share;
                left <= 0.0
            };
            let source = sources.iter().find(is_drawn).map_or(range, |(source, _)| *source);
            KeyHash(random.random_range(source.first().0..=source.last().0))
        };
        (records, (0..records.min(MAX_SAMPLE as u64)).map(hash).collect())
    }

    fn sources(&self, range: HashRange) -> impl Iterator<Item = (HashRange, f64)> {
        let even = (HashRange::ALL, 1.0 - self.hot.iter().map(|(_, share)| share).sum::<f64>());
        self.hot.iter().copied().chain([even]).filter_map(move |(source, share)| {
            let shared = source.intersection(range)?;
            Some((shared, share * shared.width() as f64 / source.width() as f64))
        })
    }
}
