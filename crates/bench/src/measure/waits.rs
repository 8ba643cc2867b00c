//! How long records waited.

use serde::{Deserialize, Serialize};

use crate::clock::{Micros, millis};

/// The waits in a bucket share their highest bit and so many more. So percentiles are rounded up, by under 1%.
const PRECISE_BITS: u32 = 7;

/// A histogram that takes no memory while it is empty, and travels as its filled buckets.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Buckets", into = "Buckets")]
pub struct Waits {
    counts: Vec<u64>,
    max: Micros,
}

#[derive(Serialize, Deserialize)]
struct Buckets(Vec<(Micros, u64)>);

/// In milliseconds. They are null if nothing was measured.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
    pub count: u64,
}

impl Waits {
    #[inline]
    pub fn record(&mut self, wait: Micros) {
        self.record_many(wait, 1);
    }

    /// Records it in two histograms.
    #[inline]
    pub fn record_in_both(&mut self, other: &mut Self, wait: Micros) {
        let bucket = bucket_of(wait);
        self.add(bucket, wait, 1);
        other.add(bucket, wait, 1);
    }

    #[inline]
    fn record_many(&mut self, wait: Micros, count: u64) {
        self.add(bucket_of(wait), wait, count);
    }

    #[inline]
    fn add(&mut self, bucket: usize, wait: Micros, count: u64) {
        if bucket >= self.counts.len() {
            self.grow_past(bucket);
        }
        self.counts[bucket] += count;
        self.max = self.max.max(wait);
    }

    #[cold]
    fn grow_past(&mut self, bucket: usize) {
        self.counts.resize(bucket + (1 << PRECISE_BITS), 0);
    }

    pub fn merge(&mut self, other: &Self) {
        other.buckets().for_each(|(wait, count)| self.record_many(wait, count));
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn percentiles(&self) -> Percentiles {
        let at = |quantile: f64| {
            let (rank, mut seen) = ((quantile * self.count() as f64).ceil() as u64, 0);
            let reaches_rank = |(_, count): &(Micros, u64)| {
                seen += count;
                seen >= rank
            };
            self.buckets().find(reaches_rank).map(|(wait, _)| millis(wait))
        };
        Percentiles { p50: at(0.5), p99: at(0.99), p999: at(0.999), max: at(1.0), count: self.count() }
    }

    /// The longest wait that each filled bucket may have, and its count.
    fn buckets(&self) -> impl Iterator<Item = (Micros, u64)> {
        let filled = (0..).zip(&self.counts).filter(|(_, count)| **count > 0);
        filled.map(|(bucket, count)| (longest_in(bucket).min(self.max), *count))
    }
}

#[inline]
fn bucket_of(wait: Micros) -> usize {
    let dropped_bits = (wait | 1 << PRECISE_BITS).ilog2() - PRECISE_BITS;
    ((dropped_bits as usize) << PRECISE_BITS) + (wait >> dropped_bits) as usize
}

fn longest_in(bucket: u64) -> Micros {
    let dropped_bits = (bucket >> PRECISE_BITS).saturating_sub(1);
    (bucket - (dropped_bits << PRECISE_BITS)) << dropped_bits | ((1 << dropped_bits) - 1)
}

impl From<Waits> for Buckets {
    fn from(waits: Waits) -> Self {
        Self(waits.buckets().collect())
    }
}

impl From<Buckets> for Waits {
    fn from(Buckets(buckets): Buckets) -> Self {
        let mut waits = Self::default();
        buckets.into_iter().for_each(|(wait, count)| waits.record_many(wait, count));
        waits
    }
}

#[cfg(test)]
mod tests {
    use rand::Rng;

    use super::*;

    #[test]
    fn percentiles_are_those_of_an_hdr_histogram_with_two_digits() {
        let mut random = crate::fleet::random_for(1, "test", 0);
        let (mut waits, mut reference) = (Waits::default(), hdrhistogram::Histogram::<u64>::new(2).unwrap());
        assert_eq!(waits.percentiles().p50, None);
        for bits in (0..4000).map(|n| n / 100) {
            let wait = random.random_range(0..=1 << bits);
            waits.record(wait);
            reference.record(wait).unwrap();
            let Percentiles { p50, p99, p999, max, count } =
                Waits::from(Buckets::from(waits.clone())).percentiles();
            let expected = [0.5, 0.99, 0.999, 1.0]
                .map(|it| Some(millis(reference.value_at_quantile(it).min(waits.max))));
            assert_eq!(([p50, p99, p999, max], count), (expected, reference.len()));
        }
    }
}
