//! Keeps the members of many streams from filling the memory together.
//!
//! The shard lets every stream have some thousands, so that no other can keep its members out. That is too many if there
//! are many such streams. So once members have the shard's room, each stream has a share of it. Nobody is put out, and so
//! shares fall faster than streams come: however many take theirs one after another, they add up to under twice the room.

use std::collections::BTreeMap;

use tidelog_protocol::wire::{GroupChange, GroupRequest, Tenure};

use crate::group::MEMBER_SIZE;
use crate::queue::Waiting;
use crate::shard::{BYTES_PER_RUN, CoordinatorShard, Step};

/// These take less than their group is charged for.
const FEWEST_MEMBERS: usize = 8;

/// Takes the joins that there is no room for out of `entry`.
pub(crate) fn take_excess(
    entry: &mut Vec<Waiting>,
    shard: &CoordinatorShard,
    room_bytes: usize,
) -> Vec<Waiting> {
    let room = room_bytes / BYTES_PER_RUN / MEMBER_SIZE;
    let joins = |(_, step): &Waiting| match step {
        Step::Request(GroupRequest::Change(key, GroupChange::Heartbeat(it))) => {
            let is_new = shard.group(key).is_none_or(|group| !group.has_member(it.member));
            (is_new && !it.leaving && matches!(it.tenure, Tenure::Joining(_))).then_some(key.stream)
        }
        _ => None,
    };
    if shard.size() / MEMBER_SIZE + entry.len() <= room || entry.iter().all(|it| joins(it).is_none()) {
        return Vec::new();
    }
    let mut members = BTreeMap::new();
    for (key, count) in shard.groups().filter(|(_, count)| *count > 0) {
        *members.entry(key.stream).or_insert(0) += count;
    }
    let mut total: usize = members.values().sum();
    let is_excess = |waiting: &mut Waiting| {
        let Some(stream) = joins(waiting) else { return false };
        let (streams, has) = (members.len().max(1), members.get(&stream).copied().unwrap_or(0));
        let may_join = total < room || has < FEWEST_MEMBERS.max(room / (streams * streams.isqrt()));
        if may_join {
            members.insert(stream, has + 1);
            total += 1;
        }
        !may_join
    };
    entry.extract_if(.., is_excess).collect()
}
