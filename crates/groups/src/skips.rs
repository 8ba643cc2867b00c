//! The records that an operator has told a group to pass over.
//!
//! Raising the commit would not do: a member that fails on a record has not committed the others of its batch either.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{RecordId, Refusal};
use tidelog_protocol::{HashRange, Offset, RangeMap};

const MOST_SKIPS: usize = 64;

/// One group's, oldest first. Those that it has committed past are kept while there is room, since a member may start
/// from an earlier place of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skips(Vec<RecordId>);

impl Skips {
    pub(crate) fn within(&self, range: HashRange) -> Vec<RecordId> {
        self.0.iter().copied().filter(|it| range.contains(it.hash)).collect()
    }

    pub(crate) fn add(&mut self, record: RecordId, committed: &RangeMap<Offset>) -> Result<(), Refusal> {
        if self.0.contains(&record) {
            return Ok(());
        }
        if self.0.len() >= MOST_SKIPS {
            let passed = self.0.iter().position(|it| it.offset < *committed.get(it.hash));
            let why =
                || format!("the group has {MOST_SKIPS} skipped records still to pass: let it run first");
            self.0.remove(passed.ok_or_else(|| Refusal::Invalid(why()))?);
        }
        self.0.push(record);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::{GroupChange, GroupKey, GroupRequest, Nonce};
    use tidelog_protocol::{KeyHash, StreamId};

    use super::*;
    use crate::shard::{Command, CoordinatorShard, Step};

    #[test]
    fn only_a_skip_that_the_group_has_passed_makes_room_for_another() {
        let (mut skips, record) = (Skips::default(), |offset| RecordId { hash: KeyHash(7), offset });
        let (behind, most) = (RangeMap::filled(0), MOST_SKIPS as u64);
        (0..most).rev().chain(0..most).for_each(|offset| skips.add(record(offset), &behind).unwrap());
        assert!(skips.add(record(most), &behind).is_err());
        skips.add(record(most), &RangeMap::filled(1)).unwrap();
        assert_eq!(skips.within(HashRange::ALL), Vec::from_iter((1..most).rev().chain([most]).map(record)));
    }

    #[test]
    fn a_late_copy_of_a_skip_does_not_outlive_a_reset() {
        let (mut shard, key) =
            (CoordinatorShard::default(), GroupKey { stream: StreamId(1), name: "g".into() });
        let mut skips_after = |change| {
            shard.apply(1, &Command(vec![Step::Request(GroupRequest::Change(key.clone(), change))]));
            shard.group(&key).unwrap().skips.0.len()
        };
        let skip = GroupChange::Skip(Nonce(1), RecordId { hash: KeyHash(2), offset: 3 });
        assert_eq!(skips_after(GroupChange::Create(Default::default())), 0);
        assert_eq!(skips_after(skip.clone()), 1);
        assert_eq!(skips_after(GroupChange::Reset(Nonce(2), Default::default())), 0);
        assert_eq!(skips_after(skip), 0);
    }
}
