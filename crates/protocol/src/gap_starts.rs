//! Where the last gap that a reader has passed began.
//!
//! A cluster that goes back to one backup and then to another may have records there after all. Offsets cannot show that to a
//! reader which is beyond the gap. One hash stands for each partition's hashes that jump from one offset.
//! It is on a grid, so that it and the offset fit in one needless edge of a token, which earlier builds ignore.
//!
//! ```text
//! the hash's top 10 bits | 1 | the offset: 53 bits
//! ```

use std::collections::BTreeMap;
use std::ops::Range;

use crate::{HashRange, KeyHash, Offset};

const GRID: u64 = 1 << 54;
const IS_GAP: u64 = 1 << 53;

/// For a few hashes, an offset from which they have no records until after a jump.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GapStarts(BTreeMap<KeyHash, Offset>);

impl GapStarts {
    /// No more than the jump of a forced seal, and more than a merge leaves.
    pub const LEAST_JUMP: u64 = 1 << 31;

    /// The hashes of `range` enter a partition. `jump_of` says what one of them passes over, which is nothing if it was there already.
    pub fn note(&mut self, range: HashRange, jump_of: impl FnOnce(KeyHash) -> Range<Offset>) {
        let on_grid = range.first().0.checked_next_multiple_of(GRID).map(KeyHash);
        let hash = on_grid.filter(|it| range.contains(*it)).unwrap_or(range.first());
        let Range { start, end } = jump_of(hash);
        if end.saturating_sub(start) >= Self::LEAST_JUMP {
            self.copy(range, &Self([(hash, start)].into()));
        }
    }

    /// Replaces those of `range`.
    pub fn copy(&mut self, range: HashRange, from: &Self) {
        self.0.retain(|hash, _| !range.contains(*hash));
        self.0.extend(from.0.range(range.first()..=range.last()));
    }

    /// Each hash and its offset.
    pub fn iter(&self) -> impl Iterator<Item = (KeyHash, Offset)> {
        self.0.iter().map(|(hash, start)| (*hash, *start))
    }

    /// The hashes that `noted` may stand for. Those between two points of the grid may be another note's.
    pub fn share_of(&self, noted: KeyHash) -> HashRange {
        let next = self.0.keys().find(|it| **it > noted).map_or(u64::MAX, |it| it.0 - 1);
        HashRange::new(noted, KeyHash(next / GRID * GRID)).unwrap_or(HashRange::only(noted))
    }

    /// Those that a token of `range` can carry.
    pub(crate) fn for_a_token(&self, range: HashRange) -> Self {
        let fits = |&(hash, start): &(KeyHash, Offset)| {
            range.contains(hash) && (hash.0.is_multiple_of(GRID) || hash == range.first()) && start < IS_GAP
        };
        Self(self.iter().filter(fits).collect())
    }

    pub(crate) fn edges(&self) -> impl Iterator<Item = u64> {
        self.iter().map(|(hash, start)| (hash.0 / GRID * GRID) | IS_GAP | start)
    }

    pub(crate) fn from_edges(edges: impl Iterator<Item = u64>, range: HashRange) -> Self {
        let read = |edge: u64| (KeyHash(edge / GRID * GRID).max(range.first()), edge % IS_GAP);
        Self(edges.filter(|edge| edge & IS_GAP != 0).map(read).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A backup that is put back next may have records in the first.
    #[test]
    #[should_panic(expected = "the first gap is forgotten")]
    fn known_issue_a_reader_remembers_only_its_last_gap() {
        let mut gaps = GapStarts::default();
        gaps.note(HashRange::ALL, |_| 10..1 << 40);
        gaps.note(HashRange::ALL, |_| 1 << 40..1 << 41);
        assert!(gaps.iter().any(|(_, start)| start == 10), "the first gap is forgotten");
    }
}
