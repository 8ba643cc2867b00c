//! How far a reader has got in any range of hashes.
//!
//! One question about lineage asks that for thousands of partitions, and its checkpoint may have a hundred thousand runs.
//! So the runs are walked once, and each answer then takes a few steps.

use tidelog_protocol::{Checkpoint, HashRange, KeyHash, Offset};

pub(super) struct Progress {
    pub range: HashRange,
    /// Each run's first hash.
    firsts: Vec<KeyHash>,
    /// A tree, whose second half is the runs' offsets. Each place before that has the lower of its two children.
    lowest: Vec<Offset>,
}

impl Progress {
    pub fn of(from: &Checkpoint) -> Self {
        let (firsts, offsets): (Vec<_>, Vec<_>) =
            from.next.within(from.range).map(|(run, offset)| (run.first(), *offset)).unzip();
        let mut lowest = offsets.repeat(2);
        for place in (1..firsts.len()).rev() {
            lowest[place] = lowest[2 * place].min(lowest[2 * place + 1]);
        }
        Self { range: from.range, firsts, lowest }
    }

    /// The reader's lowest offset.
    pub fn lowest(&self) -> Offset {
        self.lowest[1]
    }

    /// Its lowest in `range`, if it reads any of that.
    pub fn lowest_in(&self, range: HashRange) -> Option<Offset> {
        let common = range.intersection(self.range)?;
        let after = |hash| self.firsts.len() + self.firsts.partition_point(|first| *first <= hash);
        let (mut start, mut end, mut lowest) = (after(common.first()) - 1, after(common.last()), Offset::MAX);
        while start < end {
            lowest = lowest.min(self.lowest[start]).min(self.lowest[end - 1]);
            (start, end) = (start.div_ceil(2), end / 2);
        }
        Some(lowest)
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{RangeMap, StreamId};

    use super::*;

    #[test]
    fn it_agrees_with_a_walk_of_the_runs() {
        let range = |first, last| HashRange::new(KeyHash(first), KeyHash(last)).unwrap();
        for runs in 1..24 {
            let mut next = RangeMap::filled(9);
            (0..runs).for_each(|n| next.set(range(2 * n, 2 * n + 1), (n * 7 + runs) % 11));
            let from = Checkpoint { next, ..Checkpoint::origin(StreamId(1), range(1, 2 * runs)) };
            let progress = Progress::of(&from);
            assert_eq!(progress.lowest(), from.next.lowest(from.range));
            for asked in (0..50).flat_map(|first| (first..50).map(move |last| range(first, last))) {
                let walked = asked.intersection(from.range).map(|common| from.next.lowest(common));
                assert_eq!(progress.lowest_in(asked), walked);
            }
        }
    }
}
