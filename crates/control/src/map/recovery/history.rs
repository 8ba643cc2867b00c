//! Which history a map is of, and the one step that begins a new one.
//!
//! Each leader of the metadata group commits a random *stamp* before anything else. One leader makes one change at each
//! index, so a stamp and an index name a map and all that led to it: they are its [`Point`].
//!
//! A cluster that goes on after a loss may have forgotten changes that nodes, clients and the store still know of. So it
//! first commits a [`Branch`], at which every counter jumps to a *floor*. The floor rises with the clock, faster than any
//! counter is used. So it is above all that was forgotten, even if that had branches too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{BootId, NodeId, Partition, PartitionId, Timestamp, Version, marks};

use crate::map::{Disruption, Fate, JUMP, Map, Standing};

/// A point that is older than all of these is taken to be in the map's past.
const KEPT_STAMPS: usize = 256;
/// The floor when 2026 began. It leaves room for the jumps of earlier builds.
const FIRST_FLOOR: (Timestamp, u64) = (Timestamp(1_767_225_600_000), 16 * JUMP);
/// Four million a second. JSON's readers can count exactly that far until 2090.
const RISE_PER_MS: u64 = 1 << 12;
/// The floor rises by at least so many milliseconds' worth at each branch.
const LEAST_RISE_MS: u64 = 100;
/// A clock that is this far behind the last branch's says nothing of the time since.
const SKEW_MS: u64 = 10_000;
/// Stream ids lie far apart. This makes room for sixteen a second.
const STREAM_SCALE: u64 = 64;

/// For so long after a loss, a topic that is missing is not taken for a new one.
const UNSURE_MS: u64 = 7 * 24 * 3600 * 1000;

/// One map, among those of all histories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// Its index.
    pub index: u64,
    /// That of the leader which made it, or zero if it is from before there were any.
    pub stamp: u32,
}

/// What another map is to this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    /// It is this map, or led to it.
    Past,
    /// It may follow from this one.
    Ahead,
    /// It is of a history that this one has left behind at a branch, on an operator's word.
    Superseded,
    /// The two have parted, and no operator has chosen between them.
    Forked,
}

/// Why a cluster must begin a new history. Each is the cause of one branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// A node has been given up.
    GivenUp(NodeId),
    /// A run of a node goes on without writes that its folder may lack.
    LostWrites(BootId),
    /// The cluster is known to have gone back in time, though no folder shows it. So any open partition may have too.
    /// The number only tells one such cause from another.
    WentBack(u64),
    /// A run of a node has found most of a group's folders to be copies. No operator has agreed to any loss.
    Copied(BootId),
    /// A node of another history remembers writes that the leader's disk lacks, so any open partition may have gone back.
    /// No operator has chosen between the two. The number is the index of the branch before.
    ShownUp(u64),
}

impl Cause {
    /// Whether it takes an operator's word, and so leaves every other history behind.
    pub fn is_agreed(self) -> bool {
        !matches!(self, Self::Copied(_) | Self::ShownUp(_))
    }
}

/// The step that begins a new history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// Why.
    pub causes: BTreeSet<Cause>,
    /// The new history's first stamp.
    pub stamp: u32,
    /// The leader's clock.
    pub at: Timestamp,
}

/// What a map knows of how it came to be.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The map's index, less that of the metadata group's log.
    lead: u64,
    /// The latest stamps, each after the first index that is not of the one before. No change need have had that index.
    stamps: VecDeque<(u64, u32)>,
    /// For each branch, the index of its parent, its own, and whether an operator agreed to it.
    branches: Vec<(u64, u64, bool)>,
    /// The causes that branches have had, each with the last partition from before.
    settled: BTreeMap<Cause, PartitionId>,
    /// The open partitions up to this one are to be sealed by force.
    stale_through: PartitionId,
    /// The rest outlasts a restore. This is the latest floor, after its time.
    floor: Option<(Timestamp, u64)>,
    skipped_partitions: Vec<RangeInclusive<u64>>,
    skipped_intents: u64,
}

impl History {
    /// What a restored cluster keeps of it. Its index begins again.
    pub(in crate::map) fn for_a_restore(self) -> Self {
        let Self { floor, skipped_partitions, skipped_intents, .. } = self;
        Self { floor, skipped_partitions, skipped_intents, ..Self::default() }
    }

    /// The stamp of the map that had `index`, unless that has been forgotten.
    fn stamp_at(&self, index: u64) -> Option<u32> {
        let stamp = self.stamps.iter().rfind(|(since, _)| *since <= index).map(|(_, stamp)| *stamp);
        stamp.or((self.stamps.len() < KEPT_STAMPS).then_some(0))
    }

    fn floor_at(&self, now: Timestamp) -> u64 {
        let (then, floor) = self.floor.unwrap_or(FIRST_FLOOR);
        // No clock can make it overflow.
        floor + now.0.saturating_sub(then.0).min(JUMP) * RISE_PER_MS
    }

    /// Raises the floor to where the clock has it, and by `more`.
    fn raise_floor(&mut self, now: Timestamp, more: u64) -> u64 {
        let (then, last) = self.floor.unwrap_or(FIRST_FLOOR);
        let least = if now.0.saturating_add(SKEW_MS) < then.0 { JUMP } else { LEAST_RISE_MS * RISE_PER_MS };
        self.floor.insert((now, self.floor_at(now).max(last + least) + more)).1
    }
}

impl Map {
    fn past(&self) -> &History {
        &self.stamps.history
    }

    /// Which map it is.
    pub fn point(&self) -> Point {
        Point { index: self.index, stamp: self.past().stamps.back().map_or(0, |(_, stamp)| *stamp) }
    }

    /// The map that this one was at `index`, unless that is forgotten.
    pub fn point_at(&self, index: u64) -> Option<Point> {
        Some(Point { index, stamp: self.past().stamp_at(index)? })
    }

    /// What the map at `other` is to this one.
    pub fn kinship(&self, other: Point) -> Kinship {
        let history = self.past();
        if other.index > self.index {
            let has_had = other.stamp == 0 || history.stamps.iter().any(|(_, stamp)| *stamp == other.stamp);
            return if has_had && other.stamp != self.point().stamp {
                Kinship::Forked
            } else {
                Kinship::Ahead
            };
        }
        let next_branch = history.branches.iter().find(|(_, first, _)| *first > other.index);
        let is_ours = next_branch.is_none_or(|(parent, ..)| other.index <= *parent)
            && history.stamp_at(other.index).is_none_or(|ours| ours == other.stamp);
        match is_ours {
            true => Kinship::Past,
            false if self.has_chosen_since(other.index) => Kinship::Superseded,
            false => Kinship::Forked,
        }
    }

    /// The last index at which this map and `other` were the same.
    pub fn parts_from(&self, other: &Self) -> u64 {
        let stamps = [self, other].into_iter().flat_map(|it| &it.past().stamps).map(|(since, _)| since - 1);
        let is_common = |index: &u64| {
            let is_past = |point| [self, other].iter().all(|it| it.kinship(point) == Kinship::Past);
            self.point_at(*index).or(other.point_at(*index)).is_none_or(is_past)
        };
        stamps.chain([self.index, other.index]).filter(is_common).max().unwrap_or(0)
    }

    /// The partitions that were planned after `index`.
    pub fn planned_after(&self, index: u64) -> impl Iterator<Item = PartitionId> {
        let ids = self.partitions.keys().chain(self.engaged.keys()).copied();
        ids.filter(move |id| self.planned_at(*id) > index)
    }

    /// The partitions that are open or reserved here, and had ended in `other`, or were in a reshard that only that has.
    pub fn reopened_since(&self, other: &Self) -> impl Iterator<Item = PartitionId> {
        let ids = self.all_open().map(|entry| entry.partition.id).chain(self.engaged.keys().copied());
        ids.filter(|id| {
            matches!(other.standing(*id), Standing::Sealed(_) | Standing::Paged | Standing::Gone)
                || other.intent_of(*id).is_some_and(|theirs| self.intent_of(*id) != Some(theirs))
                || other.is_condemned(*id)
        })
    }

    /// The sealed partitions that have no object, and that `other` had taken from all their holders here.
    pub fn moved_since(&self, other: &Self) -> impl Iterator<Item = PartitionId> {
        let sealed =
            self.partitions.values().filter(|it| it.partition.ending.is_some() && it.object.is_none());
        let has_moved = |it: &&Partition| it.replicas.iter().all(|node| !other.should_hold(*node, it.id));
        sealed.map(|it| &it.partition).filter(has_moved).map(|it| it.id)
    }

    /// The index that the entry at `log_index` of the metadata group's log has in the map, if no branch comes first.
    pub fn index_of_entry(&self, log_index: u64) -> u64 {
        self.past().lead + log_index
    }

    /// The index in the metadata group's log of the last change applied.
    pub fn log_index(&self) -> u64 {
        self.index - self.past().lead
    }

    /// Whether it has had a branch since a map had `index`.
    pub fn has_branched_since(&self, index: u64) -> bool {
        self.branched_at() > index
    }

    /// Whether it has branched straight from the map at `index`, with no change of its own before that.
    pub fn has_branched_from(&self, index: u64) -> bool {
        self.past().branches.iter().any(|(parent, first, _)| (*parent..*first).contains(&index))
    }

    /// Whether it has had a branch that an operator agreed to since then.
    pub fn has_chosen_since(&self, index: u64) -> bool {
        self.past().branches.iter().any(|(_, first, is_agreed)| *first > index && *is_agreed)
    }

    /// When its latest branch or restore was.
    pub(in crate::map) fn jumped_at(&self) -> Option<Timestamp> {
        self.past().floor.map(|(then, _)| then)
    }

    /// Whether its latest branch was for copies, and nothing says that `id` has lost anything.
    pub(crate) fn has_only_moved(&self, id: PartitionId) -> bool {
        self.past().branches.last().is_some_and(|(.., is_agreed)| !is_agreed) && !self.is_stale(id)
    }

    /// When it last went on after a restore or a loss that an operator agreed to, if that was lately.
    pub(in crate::map) fn recent_loss(&self, now: Timestamp) -> Option<Timestamp> {
        self.effects().groups.lost_at.filter(|then| now.0.saturating_sub(then.0) < UNSURE_MS)
    }

    /// The index of its latest branch, or zero.
    pub fn branched_at(&self) -> u64 {
        self.past().branches.last().map_or(0, |(_, first, _)| *first)
    }

    /// Whether it has had the branch that `cause` calls for.
    pub fn has_settled(&self, cause: Cause) -> bool {
        self.past().settled.contains_key(&cause)
    }

    /// The nodes that have been given up, each with the last partition that it can have known of.
    pub fn given_up(&self) -> impl Iterator<Item = (NodeId, PartitionId)> {
        self.past().settled.iter().filter_map(|(cause, last)| match cause {
            Cause::GivenUp(node) => Some((*node, *last)),
            Cause::LostWrites(_) | Cause::WentBack(_) | Cause::Copied(_) | Cause::ShownUp(_) => None,
        })
    }

    /// The runs of partition ids that it has jumped over. Only another history has used any.
    pub fn skipped_partitions(&self) -> &[RangeInclusive<u64>] {
        &self.past().skipped_partitions
    }

    /// How many intents there have ever been, whatever became of them.
    pub fn intents_begun(&self) -> u64 {
        self.last_intent.0 - self.past().skipped_intents
    }

    /// The open partitions that may go on at offsets which a lost history has used.
    pub(crate) fn stale_partitions(&self) -> impl Iterator<Item = PartitionId> {
        let open = self.is_stale(PartitionId(1)).then(|| self.all_open()).into_iter().flatten();
        open.map(|entry| entry.partition.id).filter(|id| self.is_stale(*id))
    }

    /// Whether an open partition is one of those. Its children would be no better.
    pub fn is_stale(&self, id: PartitionId) -> bool {
        id <= self.past().stale_through
    }

    /// Where the floor is by now, once there has been a branch or a restore.
    pub(in crate::map) fn floor(&self, now: Timestamp) -> Option<u64> {
        self.past().floor.map(|_| self.past().floor_at(now))
    }

    /// `parent` is the index of the change before.
    pub(in crate::map) fn note_leader(&mut self, parent: u64, stamp: u32) {
        let stamps = &mut self.stamps.history.stamps;
        if stamps.len() == KEPT_STAMPS {
            stamps.pop_front();
        }
        stamps.push_back((parent + 1, stamp));
    }

    pub(in crate::map) fn branch(&mut self, parent: u64, Branch { causes, stamp, at }: &Branch) {
        marks::reached("the map began a new history");
        let is_a_move = causes.iter().all(|cause| matches!(cause, Cause::Copied(_)));
        let history = &mut self.stamps.history;
        causes.iter().for_each(|cause| _ = history.settled.entry(*cause).or_insert(self.last_partition));
        if causes.iter().any(|cause| matches!(cause, Cause::WentBack(_) | Cause::ShownUp(_))) {
            history.stale_through = self.last_partition;
        }
        let floor = history.raise_floor(*at, 0);
        let index = past(self.index, floor);
        history.lead += index - self.index;
        history.branches.push((parent, index, causes.iter().any(|it| it.is_agreed())));
        self.index = index;
        self.note_leader(parent, *stamp);
        let (cause, records) = match is_a_move {
            true if self.version < Version::FIFTH => (Disruption::ClusterMovedUndated, Fate::Intact),
            true => (Disruption::ClusterMoved, Fate::Intact),
            false if causes.iter().any(|it| it.is_agreed()) => (Disruption::ClusterWentBack, Fate::InDoubt),
            false => (Disruption::ClusterForked, Fate::InDoubt),
        };
        self.note_discontinuity(cause, records, *at);
        self.skip_attempts_through(past(self.last_attempt().0, floor));
        self.jump(self.last_partition.0, |counter, scale| past(counter, floor.saturating_mul(scale)));
    }

    /// A restore has made each counter jump by [`JUMP`], which a branch that the store never heard of may have outdone.
    pub(super) fn jump_for_a_restore(&mut self, now: Timestamp) {
        let floor = self.stamps.history.raise_floor(now, JUMP);
        let last_partition = self.last_partition.0 - JUMP;
        self.jump(last_partition, |counter, scale| counter.max(floor.saturating_mul(scale)));
    }

    fn jump(&mut self, last_partition: u64, to: impl Fn(u64, u64) -> u64) {
        let history = &mut self.stamps.history;
        let (partition, intent) = (to(self.last_partition.0, 1), to(self.last_intent.0, 1));
        history.skipped_partitions.push(last_partition + 1..=partition);
        history.skipped_intents += intent - self.last_intent.0;
        (self.last_partition.0, self.last_intent.0) = (partition, intent);
        self.last_stream.0 = to(self.last_stream.0, STREAM_SCALE);
        self.last_producer = to(self.last_producer, 1);
        // Any of them may have written to a topic that is forgotten.
        self.last_producer_at_deletion = self.last_producer;
        // A producer that knows other routes takes only those of a later epoch.
        self.streams.values_mut().for_each(|lineage| lineage.epoch = to(lineage.epoch, 1));
        self.inheritance.first_fence = to(self.inheritance.first_fence, 1);
    }
}

/// Where a counter jumps to.
fn past(counter: u64, floor: u64) -> u64 {
    if counter < floor { floor } else { counter.saturating_add(JUMP) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;

    fn then(map: &Map, index: u64, change: Change) -> Map {
        let mut map = map.clone();
        map.apply(map.index_of_entry(index), &change);
        map
    }

    fn branch(stamp: u32, second: u64) -> Change {
        Change::Branch(Branch {
            causes: [Cause::WentBack(0)].into(),
            stamp,
            at: Timestamp(FIRST_FLOOR.0.0 + second * 1000),
        })
    }

    #[test]
    fn a_move_does_not_make_an_earlier_loss_look_recent() {
        let at = |second: u64| Timestamp(FIRST_FLOOR.0.0 + second * 1000);
        let moved = |second| {
            Change::Branch(Branch {
                causes: [Cause::Copied(BootId(second))].into(),
                stamp: 0,
                at: at(second),
            })
        };
        let mut map = Map { version: Version::FIFTH, ..Map::default() };
        let steps = [
            (moved(1), None),
            (branch(1, 2), Some(2)),
            (moved(3), Some(2)),
            (moved(4), Some(2)),
            (branch(2, 5), Some(5)),
        ];
        for (index, (change, last_loss)) in (1..).zip(steps) {
            map = then(&map, index, change);
            assert_eq!(map.effects().groups.lost_at, last_loss.map(at));
        }
    }

    /// A new leader's first entry is empty, and the history that it has forgotten may have had a change there.
    #[test]
    fn a_map_is_told_from_one_that_went_a_single_change_further() {
        let backup = then(&Map { version: Version::SAFEGUARDS, ..Map::default() }, 2, Change::Elected(1));
        let (lost, forked) = (then(&backup, 3, Change::WantedNodes(1)), then(&backup, 4, Change::Elected(2)));
        assert_eq!(forked.kinship(backup.point()), Kinship::Past);
        assert_eq!(forked.kinship(lost.point()), Kinship::Forked);
        assert_eq!(forked.kinship(then(&lost, 9, Change::WantedNodes(2)).point()), Kinship::Forked);

        let (first, second) = (then(&forked, 5, branch(3, 10)), then(&backup, 4, branch(4, 20)));
        assert_eq!((first.log_index(), first.kinship(forked.point())), (5, Kinship::Past));
        for other in [&lost, &forked, &first] {
            assert_eq!((second.kinship(other.point()), other.parts_from(&second)), (Kinship::Superseded, 2));
        }
        assert_eq!((first.kinship(lost.point()), lost.parts_from(&first)), (Kinship::Superseded, 2));
    }
}
