//! How long records waited.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::clock::{Micros, millis};

/// Percentiles are rounded up, by at most 1%.
const SIGNIFICANT_DIGITS: u8 = 2;

/// A histogram that takes no memory while it is empty, and travels as its filled buckets.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Buckets", into = "Buckets")]
pub struct Waits {
    histogram: Option<Histogram<u64>>,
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

    #[inline]
    fn record_many(&mut self, wait: Micros, count: u64) {
        let empty = || Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid");
        self.histogram.get_or_insert_with(empty).record_n(wait, count).expect("it grows to fit any wait");
        self.max = self.max.max(wait);
    }

    pub fn merge(&mut self, other: &Self) {
        other.buckets().for_each(|(wait, count)| self.record_many(wait, count));
    }

    pub fn count(&self) -> u64 {
        self.histogram.as_ref().map_or(0, Histogram::len)
    }

    pub fn percentiles(&self) -> Percentiles {
        let at = |quantile| Some(millis(self.histogram.as_ref()?.value_at_quantile(quantile).min(self.max)));
        Percentiles { p50: at(0.5), p99: at(0.99), p999: at(0.999), max: at(1.0), count: self.count() }
    }

    fn buckets(&self) -> impl Iterator<Item = (Micros, u64)> {
        let buckets = self.histogram.iter().flat_map(Histogram::iter_recorded);
        buckets.map(|bucket| (bucket.value_iterated_to().min(self.max), bucket.count_at_value()))
    }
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
