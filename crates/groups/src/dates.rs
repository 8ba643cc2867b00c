//! Keeping a reset or a deletion that was held up on its way from undoing what its group has done since.
//!
//! Such a change has a *date*: an index of the shard that its caller has been told. If the group may have changed since, the caller is
//! told a later one. A caller that is still there asks again, and one that has gone cannot.
//!
//! Nothing of this is replicated. A new coordinator takes every group to have just changed.

use std::collections::BTreeMap;

use tidelog_protocol::wire::{Call, GroupChange, GroupKey, GroupRequest};

use crate::queue::Waiting;
use crate::shard::{CoordinatorShard, Step};

/// With more, all are taken to have just changed.
const MOST_GROUPS: usize = 4096;

#[derive(Debug)]
pub(crate) struct Dates {
    /// The earliest date that is current, for each group that has lately changed.
    current_from: BTreeMap<GroupKey, u64>,
    /// The same for all others.
    others_from: u64,
}

impl Dates {
    pub fn new(shard: &CoordinatorShard) -> Self {
        Self { current_from: BTreeMap::new(), others_from: shard.date() }
    }

    /// Takes the outdated changes out of the shard's next `entry`, and gives their calls. The others lose their dates.
    pub fn take_outdated(&mut self, entry: &mut Vec<Waiting>, shard: &CoordinatorShard) -> Vec<Call> {
        let outdated = entry.extract_if(.., |(_, step)| !self.admits(step, shard));
        outdated.filter_map(|(call, _)| call).collect()
    }

    fn admits(&mut self, step: &mut Step, shard: &CoordinatorShard) -> bool {
        if let Step::Request(GroupRequest::Change(key, change)) = step
            && let Some(date) = change.date()
        {
            if date < self.current_from.get(key).copied().unwrap_or(self.others_from) {
                return false;
            }
            change.drop_date();
        }
        if let Some(key) = step.subject().0.filter(|_| may_be_undone(step)) {
            if self.current_from.len() >= MOST_GROUPS {
                (self.current_from, self.others_from) = (BTreeMap::new(), shard.date() + 1);
            }
            self.current_from.insert(key.clone(), shard.date() + 1);
        }
        true
    }
}

/// A group that has members is neither reset nor deleted. So a member's commits count only as it leaves.
fn may_be_undone(step: &Step) -> bool {
    !matches!(step, Step::Request(GroupRequest::Change(_, GroupChange::Heartbeat(it))) if !it.leaving)
        && !matches!(step, Step::Request(GroupRequest::Describe(_)))
}
