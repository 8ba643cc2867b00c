//! Whether memory, open files and disk level off.
//!
//! The first third of a run is for warming up, and the last is held against the middle one. They are compared
//! by their means: a peak is the doing of one fault, and a bound loose enough for it would let a leak through.

use serde::Serialize;

use super::{brief, ratio, round};
use crate::nodes::Footprint;

#[derive(Debug, Serialize)]
pub struct Trends {
    rss_mb: Trend,
    open_files: Trend,
    disk_mb: Trend,
}

#[derive(Debug, Serialize)]
struct Trend {
    /// The mean in each third of the phases.
    thirds: [Option<f64>; 3],
    peak: Option<f64>,
    /// The last third over the middle one.
    growth: Option<f64>,
}

impl Trends {
    pub fn new(footprints: &[Footprint]) -> Self {
        let trend = |figure: fn(&Footprint) -> _| Trend::new(&Vec::from_iter(footprints.iter().map(figure)));
        Self {
            rss_mb: trend(|it| it.rss_mb),
            open_files: trend(|it| it.open_files),
            disk_mb: trend(|it| it.disk_mb),
        }
    }

    /// For the summary's table.
    pub fn rows(&self) -> impl Iterator<Item = String> {
        let named =
            [("memory, MB", &self.rss_mb), ("open files", &self.open_files), ("disk, MB", &self.disk_mb)];
        named.into_iter().map(|(name, trend)| {
            format!(
                "{name}\t{} in each third, and at most {}",
                trend.thirds.map(brief).join(", "),
                brief(trend.peak)
            )
        })
    }
}

impl Trend {
    fn new(samples: &[Option<f64>]) -> Self {
        let thirds = [0, 1, 2].map(|n| {
            let third = samples[samples.len() * n / 3..samples.len() * (n + 1) / 3].iter().flatten();
            ratio(third.clone().sum(), third.count() as f64)
        });
        Self {
            thirds,
            peak: samples.iter().flatten().copied().reduce(f64::max).map(round),
            growth: thirds[2].zip(thirds[1]).and_then(|(last, middle)| ratio(last, middle)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leak_is_growth_but_warming_up_and_daily_swings_are_not() {
        let growth =
            |at: fn(u32) -> u32| Trend::new(&Vec::from_iter((0..90).map(|n| Some(at(n).into())))).growth;
        assert_eq!(growth(|n| n.min(30) + n % 10), Some(1.0));
        assert!(growth(|n| 100 + n + n % 10) > Some(1.2));
        assert_eq!(Trend::new(&[Some(1.0), Some(1.0), None]).growth, None);
    }
}
