//! Which of a shard's finished transactions were committed. A forced seal or a restore can keep a transaction's records and lose its marker.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{TransactionId, TransactionRun};

/// Each abort ends a run, so a shard's list of commits reaches back over so many of those. A commit is needed until its markers are archived, which
/// can take an hour. At most they add about 130 kB to a catalogue.
pub const MOST_RUNS_OF_COMMITS: usize = 16_384;

/// The first and the last id of each unbroken run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FinishedCommits(BTreeMap<u64, u64>);

impl FinishedCommits {
    /// It may overlap any that are known.
    pub fn insert(&mut self, run: TransactionRun) {
        let (mut first, mut last) = (run.first, run.last());
        while let Some((&start, &end)) = self.0.range(..=last.after(1).0).next_back()
            && TransactionId(end).after(1) >= first
        {
            self.0.remove(&start);
            (first, last) = (first.min(TransactionId(start)), last.max(TransactionId(end)));
        }
        self.0.insert(first.0, last.0);
        if self.0.len() > MOST_RUNS_OF_COMMITS {
            self.0.pop_first();
        }
    }

    /// That must be of its own shard.
    pub fn contains(&self, TransactionId(id): TransactionId) -> bool {
        self.0.range(..=id).next_back().is_some_and(|(_, last)| id <= *last)
    }

    pub fn runs(&self) -> impl Iterator<Item = TransactionRun> {
        self.0
            .iter()
            .map(|(first, last)| TransactionRun::between(TransactionId(*first), TransactionId(*last)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(serial: u64) -> TransactionId {
        TransactionId::new(3, serial)
    }

    #[test]
    fn commits_that_finish_in_any_order_make_runs_that_have_no_abort() {
        let mut commits = FinishedCommits::default();
        [3, 1, 6, 2, 5].into_iter().for_each(|serial| commits.insert(id(serial).into()));
        assert!((0..8).filter(|serial| commits.contains(id(*serial))).eq([1, 2, 3, 5, 6]));
        assert_eq!(commits.0.len(), 2);
        commits.insert(TransactionRun::between(id(2), id(5)));
        assert!(commits.runs().eq([TransactionRun::between(id(1), id(6))]));
    }

    #[test]
    fn only_aborts_push_a_commit_out() {
        let mut commits = FinishedCommits::default();
        (1..100_000).for_each(|serial| commits.insert(id(serial).into()));
        (1..MOST_RUNS_OF_COMMITS as u64).for_each(|aborts| commits.insert(id(99_999 + 2 * aborts).into()));
        assert!(commits.contains(id(1)));
        commits.insert(id(200_000).into());
        assert!(!commits.contains(id(1)));
    }
}
