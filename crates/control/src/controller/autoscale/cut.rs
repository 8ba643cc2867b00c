//! Where to split a partition, going by a sample of its hashes.
//!
//! No split can spread one key. So a key counts for at most one partition's worth, however hot it is,
//! and what is left decides whether and where to cut. In a topic the same goes for a slot.

use std::collections::VecDeque;

use tidelog_protocol::{HashFunction, KeyHash};

/// Fewer hashes than this say too little about the median.
const FEWEST_HASHES: usize = 12;
/// A hash that was drawn less often than this is not known to be hot.
const REPEATS_OF_A_HOT_KEY: usize = 3;
/// A cut that leaves a child less than this much of a partition's worth gains nothing.
const SMALLEST_CHILD: f64 = 0.3;

/// A partition's load by hash, in partitions' worth.
pub(super) struct Profile {
    weights: Vec<(KeyHash, f64)>,
    load: f64,
    function: HashFunction,
}

impl Profile {
    /// Spreads `load` over the sample. `None` if the sample is too small.
    pub fn new(sample: &VecDeque<KeyHash>, function: HashFunction, load: f64) -> Option<Self> {
        let mut hashes: Vec<_> = sample.iter().map(|hash| function.unsplittable(*hash).last()).collect();
        hashes.sort_unstable();
        let weigh = |run: &[KeyHash]| {
            let weight = load * run.len() as f64 / hashes.len() as f64;
            (run[0], if run.len() < REPEATS_OF_A_HOT_KEY { weight } else { weight.min(1.0) })
        };
        let weights: Vec<_> = hashes.chunk_by(|a, b| a == b).map(weigh).collect();
        let load = weights.iter().map(|(_, weight)| weight).sum();
        (hashes.len() >= FEWEST_HASHES).then_some(Self { weights, load, function })
    }

    /// The load that splitting could spread.
    pub fn load(&self) -> f64 {
        self.load
    }

    /// The first hash of the right child, unless one child would get next to nothing.
    pub fn median(&self) -> Option<KeyHash> {
        let mut left = 0.0;
        let cuts = self.weights.windows(2).map(|pair| {
            let ((below, weight), (above, _)) = (pair[0], pair[1]);
            left += weight;
            (f64::min(left, self.load - left), KeyHash(below.0.midpoint(above.0) + 1))
        });
        let (smaller_child, at) = cuts.max_by(|a, b| a.0.total_cmp(&b.0))?;
        (smaller_child >= SMALLEST_CHILD).then(|| self.function.unsplittable(at).first())
    }
}
