//! The native groups that have been deleted since the cluster was restored.
//!
//! A member that has outlived a restore makes its group again if that is missing. Only this tells it that the restore did not lose it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::StreamId;
use tidelog_protocol::wire::GroupKey;

/// Beyond so many the oldest is forgotten.
const MOST: usize = 4096;

/// Each with the index of its deletion.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedGroups(BTreeMap<GroupKey, u64>);

impl DeletedGroups {
    /// It always is, below the safeguards.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it was deleted at this index or later.
    pub(crate) fn has_since(&self, key: &GroupKey, index: u64) -> bool {
        self.0.get(key).is_some_and(|at| *at >= index)
    }

    pub(crate) fn insert(&mut self, key: &GroupKey, index: u64) {
        self.0.insert(key.clone(), index);
        if self.0.len() > MOST
            && let Some((oldest, _)) = self.0.iter().min_by_key(|(_, index)| **index)
        {
            self.0.remove(&oldest.clone());
        }
    }

    pub(crate) fn forget(&mut self, stream: StreamId) {
        self.0.retain(|key, _| key.stream != stream);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u64) -> GroupKey {
        GroupKey { stream: StreamId(1), name: number.to_string() }
    }

    fn after_one_too_many() -> DeletedGroups {
        let mut deleted = DeletedGroups::default();
        (0..=MOST as u64).for_each(|number| deleted.insert(&key(number), number));
        deleted
    }

    #[test]
    fn the_latest_deletions_are_kept_and_no_more() {
        let deleted = after_one_too_many();
        assert!(
            deleted.0.len() == MOST && (1..=MOST as u64).all(|number| deleted.has_since(&key(number), 0))
        );
    }

    #[test]
    #[should_panic(expected = "a deletion is forgotten")]
    fn known_issue_a_member_can_sleep_through_more_deletions_than_a_shard_remembers() {
        assert!(after_one_too_many().has_since(&key(0), 0), "a deletion is forgotten");
    }
}
