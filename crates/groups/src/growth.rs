//! Keeps members from filling the memory by committing ever smaller hash ranges.
//!
//! Honest commits cut a group's offsets into runs too, and must go on whoever has filled the shard. But they cut only
//! at the bounds of partitions and of shares. So once the shard is full, a stream may grow by as much as its partitions,
//! groups and members can account for. The coordinator decides this before it proposes a step, since only it has a map.
//!
//! Many groups of a wide stream account for a great many runs. So those are reserved when each group is made.

use std::collections::BTreeMap;

use tidelog_protocol::StreamId;
use tidelog_protocol::wire::{GroupChange, GroupRequest};

use crate::queue::{Waiting, ranges_in};
use crate::shard::{BYTES_PER_RUN, CoordinatorShard, Step};

/// Enough for a stream's groups over this many partitions, however many they are.
const RUNS_PER_GROUP: usize = 128;
/// Enough for this many groups in each shard, however many partitions there are.
const RUNS_PER_PARTITION: usize = 16;
/// What it owns, and the old and new bounds of its share.
const RUNS_PER_MEMBER: usize = 8;

/// How many partitions a stream has in the map.
#[derive(Clone, Copy, Debug, Default)]
pub struct Partitions {
    /// The open ones.
    pub open: usize,
    /// Those and the sealed ones.
    pub all: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Growth {
    /// It is empty unless the shard is full.
    allowances: BTreeMap<StreamId, Allowance>,
}

#[derive(Debug)]
struct Allowance {
    /// The runs that the stream had when the shard became full, or the coordinator took office.
    had: usize,
    /// The most that it has accounted for since. Runs outlast the members that made them.
    more: usize,
}

impl Growth {
    /// Takes the steps that there is no room for out of `entry`.
    pub fn take_excess(
        &mut self,
        entry: &mut Vec<Waiting>,
        shard: &CoordinatorShard,
        room_bytes: usize,
        partitions_of: impl Fn(StreamId) -> Partitions,
    ) -> Vec<Waiting> {
        let room = room_bytes / BYTES_PER_RUN;
        let mut excess = take_unreserved(entry, shard, room, &partitions_of);
        let named = |(_, step): &Waiting| if let Step::Request(it) = step { ranges_in(it) } else { 0 };
        // New groups and members are refused well before this.
        if shard.size() + 2 * entry.iter().map(named).sum::<usize>() <= 2 * room {
            self.allowances.clear();
            return excess;
        }
        self.allowances.retain(|stream, _| shard.size_of(*stream) > 0);
        let mut spare = BTreeMap::new();
        let is_excess = |(_, step): &mut Waiting| {
            let Step::Request(GroupRequest::Change(key, change)) = step else { return false };
            let added =
                shard.group(key).map_or_else(|| runs_of_new(change), |group| group.most_added_by(change));
            if added == 0 {
                return false;
            }
            let spare = spare
                .entry(key.stream)
                .or_insert_with(|| self.spare(key.stream, shard, room, partitions_of(key.stream)));
            spare.checked_sub(added).map(|left| *spare = left).is_none()
        };
        excess.extend(entry.extract_if(.., is_excess));
        excess
    }

    /// How many more runs `stream` may have.
    fn spare(&mut self, stream: StreamId, shard: &CoordinatorShard, room: usize, of_it: Partitions) -> usize {
        let Partitions { open, all: partitions } = of_it;
        let (groups, members, runs) = shard.census(stream);
        // What it had counts only as far as honest groups could have it, or each election would let it grow again.
        let had = runs.min(room / 8 + groups * partitions);
        let allowance = self.allowances.entry(stream).or_insert(Allowance { had, more: 0 });
        let more = RUNS_PER_GROUP * groups + RUNS_PER_MEMBER * members + RUNS_PER_PARTITION * partitions;
        allowance.more = allowance.more.max(more + reserved(groups, open));
        (allowance.had + allowance.more).saturating_sub(runs)
    }
}

/// The runs that so many groups need to have one for each open partition, beyond what every stream is allowed.
fn reserved(groups: usize, open: usize) -> usize {
    groups.saturating_sub(RUNS_PER_PARTITION) * open.saturating_sub(RUNS_PER_GROUP)
}

/// Takes the new groups whose runs cannot be reserved out of `entry`.
fn take_unreserved(
    entry: &mut Vec<Waiting>,
    shard: &CoordinatorShard,
    room: usize,
    partitions_of: impl Fn(StreamId) -> Partitions,
) -> Vec<Waiting> {
    let mut census = None;
    let is_excess = |(_, step): &mut Waiting| {
        let Step::Request(GroupRequest::Change(
            key,
            GroupChange::Create(_)
            | GroupChange::CreateOnce(..)
            | GroupChange::CreateAtEarliest(..)
            | GroupChange::Reset(..)
            | GroupChange::ResetToEarliest(..),
        )) = step
        else {
            return false;
        };
        let open = partitions_of(key.stream).open;
        if shard.group(key).is_some() || open <= RUNS_PER_GROUP {
            return false;
        }
        let (groups, total) = census.get_or_insert_with(|| {
            let mut groups = BTreeMap::new();
            shard.groups().for_each(|(key, _)| *groups.entry(key.stream).or_insert(0) += 1);
            let total: usize =
                groups.iter().map(|(id, count)| reserved(*count, partitions_of(*id).open)).sum();
            (groups, total)
        });
        let count = groups.entry(key.stream).or_insert(0);
        let more = reserved(*count + 1, open) - reserved(*count, open);
        let fits = more == 0 || *total + more <= room;
        if fits {
            (*count, *total) = (*count + 1, *total + more);
        }
        !fits
    };
    entry.extract_if(.., is_excess).collect()
}

/// The most runs that `change` can add to a group that is missing, or is made in the same entry.
fn runs_of_new(change: &GroupChange) -> usize {
    match change {
        GroupChange::Reset(_, start) => start.run_count() - 1,
        GroupChange::ResetToEarliest(_, it) => it.start.run_count() - 1 + it.open.run_count(),
        GroupChange::LifelineClosed { probe, .. } => 2 * probe.progress.len(),
        // The shard itself refuses a new group, and a member owns nothing until its first heartbeat has been applied.
        _ => 0,
    }
}
