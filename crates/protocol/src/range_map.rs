//! A value for every hash, stored as runs.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BadHash, HashRange, KeyHash, prefetch};

/// How many runs away from its guess a search looks first.
const LIKELY_WITHIN: usize = 8;

/// A value for every hash. Neighbours with equal values are one run, so the size follows the number
/// of distinct runs and not how the map came to be.
///
/// Checkpoints, retention floors and producers' routes are all such maps, and all only ever
/// [`raise`](Self::raise) their values, so news may arrive late, twice or out of order.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Runs<T>")]
pub struct RangeMap<T> {
    /// Each run's first hash, ascending from zero.
    runs: Vec<(KeyHash, T)>,
}

/// A derived `clone_from` would not reuse the memory.
impl<T: Clone> Clone for RangeMap<T> {
    fn clone(&self) -> Self {
        Self { runs: self.runs.clone() }
    }

    fn clone_from(&mut self, source: &Self) {
        self.runs.clone_from(&source.runs);
    }
}

impl<T: Clone + PartialEq> RangeMap<T> {
    /// The map that gives `value` for every hash.
    pub fn filled(value: T) -> Self {
        Self { runs: vec![(KeyHash(0), value)] }
    }

    /// The value at `hash`.
    #[inline]
    pub fn get(&self, hash: KeyHash) -> &T {
        &self.runs[self.run_of(hash)].1
    }

    /// Every run, in hash order.
    pub fn iter(&self) -> impl Iterator<Item = (HashRange, &T)> {
        self.within(HashRange::ALL)
    }

    /// The runs that overlap `range`, cut to fit it.
    pub fn within(&self, range: HashRange) -> impl Iterator<Item = (HashRange, &T)> {
        (self.run_of(range.first())..self.runs.len()).map_while(move |run| {
            let (first, value) = &self.runs[run];
            let last = self.runs.get(run + 1).map_or(u64::MAX, |(next, _)| next.0 - 1);
            Some((HashRange::new(*first, KeyHash(last))?.intersection(range)?, value))
        })
    }

    /// Gives `value` to every hash in `range`.
    pub fn set(&mut self, range: HashRange, value: T) {
        self.update(range, |old| *old = value.clone());
    }

    /// Gives every hash in `range` the value that it has in `source`.
    pub fn copy(&mut self, range: HashRange, source: &Self) {
        // A member commits all its runs with every page, so no run is searched for.
        if let Some(runs) = self.whole_runs(range).filter(|runs| runs.len() > self.runs.len() / 4) {
            let copied = &source.runs[source.run_of(range.first())..=source.run_of(range.last())];
            self.runs
                .splice(runs, copied.iter().map(|(first, value)| (range.first().max(*first), value.clone())));
            return self.runs.dedup_by(|(_, later), (_, earlier)| later == earlier);
        }
        self.update_all(source.within(range), |old, value| old.clone_from(value));
    }

    /// Changes the value of every hash in `range`.
    pub fn update(&mut self, range: HashRange, mut change: impl FnMut(&mut T)) {
        self.update_all([(range, ())], |old, ()| change(old));
    }

    /// Changes the value of every hash in `ranges`, each of which must lie above the last. The runs are walked and
    /// moved only once, however many ranges there are.
    pub fn update_all<U>(
        &mut self,
        ranges: impl IntoIterator<Item = (HashRange, U)>,
        mut change: impl FnMut(&mut T, &U),
    ) {
        let (mut ranges, mut must_join) = (ranges.into_iter().peekable(), false);
        // A reader moves the same runs on with every page, and that needs no new memory.
        while let Some(runs) = ranges.peek().and_then(|(range, _)| self.whole_runs(*range))
            && let Some((_, with)) = ranges.next()
        {
            self.runs[runs.clone()].iter_mut().for_each(|(_, value)| change(value, &with));
            let around = &self.runs[runs.start.saturating_sub(1)..self.runs.len().min(runs.end + 1)];
            must_join |= around.windows(2).any(|pair| pair[0].1 == pair[1].1);
        }
        if must_join {
            self.runs.dedup_by(|(_, later), (_, earlier)| later == earlier);
        }
        let Some((first, _)) = ranges.peek() else { return };
        // The runs on either side are rebuilt too, since they may join those that change.
        let start = self.run_of(first.first()).saturating_sub(1);
        let (mut rebuilt, mut next) = (Vec::new(), Some(self.runs[start].0));
        let unchanged = |from: KeyHash, last: Option<u64>| {
            let between = last.and_then(|last| HashRange::new(from, KeyHash(last)));
            between
                .into_iter()
                .flat_map(|between| self.within(between))
                .map(|(run, value)| (run.first(), value.clone()))
        };
        for (range, with) in ranges {
            let from = next.filter(|next| *next <= range.first()).expect("ranges ascend, and do not overlap");
            rebuilt.extend(unchanged(from, range.first().0.checked_sub(1)));
            for (run, value) in self.within(range) {
                let mut value = value.clone();
                change(&mut value, &with);
                rebuilt.push((run.first(), value));
            }
            next = range.last().0.checked_add(1).map(KeyHash);
        }
        rebuilt.extend(next.map(|next| (next, self.get(next).clone())));
        rebuilt.dedup_by(|(_, later), (_, earlier)| later == earlier);
        let end = next.map_or(self.runs.len(), |next| self.run_of(next) + 1);
        self.runs.splice(start..end, rebuilt);
    }

    /// How many runs there are.
    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    /// The runs that make up `range`, unless it cuts one.
    fn whole_runs(&self, range: HashRange) -> Option<Range<usize>> {
        let runs = self.run_of(range.first())..self.run_of(range.last()) + 1;
        let last = self.runs.get(runs.end).map_or(u64::MAX, |(next, _)| next.0 - 1);
        (self.runs[runs.start].0 == range.first() && last == range.last().0).then_some(runs)
    }

    /// Starts loading what [`get`](Self::get) is likely to look at.
    #[inline]
    pub fn prefetch(&self, hash: KeyHash) {
        prefetch(&self.runs[self.likely_runs(hash)]);
    }

    /// Starts loading all of a small map.
    #[inline]
    pub fn prefetch_runs(&self) {
        prefetch(&self.runs[..]);
    }

    /// A map is seldom in the cache, and each step of a search of all of it would be a miss.
    #[inline]
    fn run_of(&self, hash: KeyHash) -> usize {
        let starts_by = |(first, _): &(KeyHash, T)| *first <= hash;
        let likely = self.likely_runs(hash);
        let within = match self.runs[likely.clone()].partition_point(starts_by) {
            0 => 0..likely.start,
            count if count == likely.len() => likely.end - 1..self.runs.len(),
            count => return likely.start + count - 1,
        };
        within.start + self.runs[within].partition_point(starts_by) - 1
    }

    /// Those around where `hash` would be if all were equally wide. Hashes are even, so partitions nearly are.
    #[inline]
    fn likely_runs(&self, hash: KeyHash) -> Range<usize> {
        let guess = ((u128::from(hash.0) * self.runs.len() as u128) >> u64::BITS) as usize;
        guess.saturating_sub(LIKELY_WITHIN)..self.runs.len().min(guess + LIKELY_WITHIN)
    }
}

impl<T: Copy + Ord> RangeMap<T> {
    /// Lifts every value in `range` that is below `value` up to it.
    pub fn raise(&mut self, range: HashRange, value: T) {
        self.update(range, |old| *old = value.max(*old));
    }

    /// The least value in `range`.
    pub fn lowest(&self, range: HashRange) -> T {
        self.within(range).fold(*self.get(range.first()), |lowest, (_, value)| lowest.min(*value))
    }
}

/// A set of hashes.
impl RangeMap<bool> {
    /// The longest ranges that are in the set, in hash order.
    pub fn ranges(&self) -> impl Iterator<Item = HashRange> {
        self.ranges_within(HashRange::ALL)
    }

    /// The parts of `range` that are in the set.
    pub fn ranges_within(&self, range: HashRange) -> impl Iterator<Item = HashRange> {
        self.within(range).filter_map(|(range, inside)| inside.then_some(range))
    }

    /// The parts of the set that are not in `other`.
    pub fn without<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = HashRange> {
        let runs = self.ranges().flat_map(|range| other.within(range));
        runs.filter_map(|(range, shared)| (!shared).then_some(range))
    }
}

impl FromIterator<HashRange> for RangeMap<bool> {
    fn from_iter<I: IntoIterator<Item = HashRange>>(ranges: I) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.set(range, true));
        set
    }
}

impl<T: Clone + PartialEq + Default> Default for RangeMap<T> {
    fn default() -> Self {
        Self::filled(T::default())
    }
}

/// What was decoded, before it has been checked.
#[derive(Deserialize)]
struct Runs<T> {
    runs: Vec<(KeyHash, T)>,
}

impl<T> TryFrom<Runs<T>> for RangeMap<T> {
    type Error = BadHash;

    fn try_from(Runs { runs }: Runs<T>) -> Result<Self, BadHash> {
        let tiles =
            runs.first().is_some_and(|(first, _)| first.0 == 0) && runs.is_sorted_by(|a, b| a.0 < b.0);
        if tiles { Ok(Self { runs }) } else { Err(BadHash::Range) }
    }
}
