//! The one record of every place where the cluster's history does not simply go on.
//!
//! A forced seal, a restore, a move or a give-up appends a [`Discontinuity`] here, and tells no feature itself. Each feature has a
//! module with one `on_discontinuity`, which matches on every cause, and answers that feature's questions. So a new cause
//! does not compile until each feature has said what it means.
//!
//! | feature | learns |
//! |---|---|
//! | [`keys`] | where a key's last number, or its claim on a slot, may be wrong |
//! | [`producers`] | which of Kafka's producers a slot may have forgotten |
//! | [`transactions`] | which topics are torn, and which coordinators must abort orphans |
//! | [`groups`] | whether a group that is missing may have been lost |
//! | [`compaction`] | below which offsets a record's marker may be gone |
//! | [`checkpoints`] | whether an empty stretch of history may hide a gap that readers must be told of |
//!
//! The list is bounded as a log is by a snapshot. Only its entries, and the [`Effects`] of those that have left it, are stored.

mod checkpoints;
mod compaction;
mod groups;
mod keys;
mod producers;
#[cfg(test)]
mod tests;
mod transactions;

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelog_protocol::{HashRange, Numbered, Offset, Partition, PartitionId, StreamId, Timestamp, Version};

use crate::map::Map;

/// The list has at most so many. A restore makes one for each open partition.
const MOST_LISTED: usize = 256;

/// One place where history does not simply go on.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Discontinuity {
    /// Each has one more than the last, from 1 up. An operator's word is dated by it.
    pub number: u64,
    /// What has happened, and where.
    pub cause: Disruption,
    /// What has become of the saved records there.
    pub records: Fate,
    /// When the cluster went on.
    pub at: Timestamp,
    /// The highest partition id that there was by then.
    pub last_partition: PartitionId,
    /// The highest id that one of Kafka's producers had been given.
    pub last_producer: u64,
    /// A coordinator whose first fence is below this has yet to act on it. It is zero before cluster version 5.
    pub fence: u64,
}

/// The cause of a [`Discontinuity`]. These are stored, so a new one goes at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disruption {
    /// An open partition was sealed by force, and an heir has opened.
    ForcedSeal(Place),
    /// The same because its folders were moved, with every record that it had saved. Records are in doubt only if the heir must
    /// take its tables from before an earlier loss.
    Move(Place),
    /// A restore from the store has opened an heir.
    Restore(Place),
    /// The same, with salvaged folders too.
    Salvage(Place),
    /// An operator has let an heir, which followed no loss until then, go on without an ancestor's tables.
    Waiver(Place),
    /// A sealed partition has lost its records, or its last ones, and its descendants stay.
    GiveUp(Place),
    /// A compacted partition was made anew from another generation, which lacks what lost records have superseded.
    Rescue(Place),
    /// Release 0.2 has sealed a partition by force. Its successor took over no tables.
    UnguardedSeal(Place),
    /// The cluster was restored. Each of its heirs has an entry too.
    ClusterRestored,
    /// It goes on from backups, or without a node's writes, on an operator's word.
    ClusterWentBack,
    /// A node of another history has shown that it went back, and no operator has chosen between the two.
    ClusterForked,
    /// Most of its folders were moved.
    ClusterMoved,
    /// The same before cluster version 5, which made an earlier loss look recent.
    ClusterMovedUndated,
    /// A restore from a whole cut has opened an heir.
    RestoreFromACut(Place),
    /// The cluster was restored with all that it had at one instant. Each of its heirs has an entry too.
    ClusterRestoredFromACut,
}

/// What has become of the records at a [`Discontinuity`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// The log has all that were saved.
    Intact,
    /// Some that were saved, and perhaps read, may be missing. No table counts those.
    InDoubt,
    /// They are gone, though later partitions' tables count them.
    Lost,
}

/// Where in a stream a [`Discontinuity`] is.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Place {
    /// The stream.
    pub stream: StreamId,
    /// What it was by then.
    pub kind: StreamKind,
    /// The hashes.
    pub hashes: HashRange,
    /// From where what is kept ends, to where the hashes go on.
    pub offsets: Range<Offset>,
    /// The stream's epoch when the heir opened, or when the records were given up.
    pub epoch: u64,
    /// The heir, or the partition that has lost its records.
    pub partition: PartitionId,
}

/// Which features a stream has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamKind {
    /// It has no slots.
    Plain,
    /// It has slots, and has had no transaction.
    Topic,
    /// Transactions have written to it.
    TransactionalTopic,
}

impl Disruption {
    /// Where it is, unless it is the whole cluster's.
    pub fn place(&self) -> Option<&Place> {
        match self {
            Self::ForcedSeal(place)
            | Self::Move(place)
            | Self::Restore(place)
            | Self::RestoreFromACut(place)
            | Self::Salvage(place)
            | Self::Waiver(place)
            | Self::GiveUp(place)
            | Self::Rescue(place)
            | Self::UnguardedSeal(place) => Some(place),
            Self::ClusterRestored
            | Self::ClusterRestoredFromACut
            | Self::ClusterWentBack
            | Self::ClusterForked
            | Self::ClusterMoved
            | Self::ClusterMovedUndated => None,
        }
    }
}

/// What some discontinuities come to, for each feature.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(in crate::map) struct Effects {
    /// The number of the latest.
    pub count: u64,
    pub keys: keys::Keys,
    pub producers: producers::Producers,
    pub transactions: transactions::Transactions,
    pub groups: groups::Groups,
    pub compaction: compaction::Compaction,
    pub checkpoints: checkpoints::Checkpoints,
}

/// A part of the product that must know of discontinuities. The simulator plays each with every cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// Keys' numbers, and their claims on slots.
    Keys,
    /// Kafka's idempotent producers.
    Producers,
    /// Kafka's transactions.
    Transactions,
    /// Consumer groups.
    Groups,
    /// Compacted topics.
    Compaction,
    /// Readers' places.
    Checkpoints,
}

impl Feature {
    /// All of them.
    pub const ALL: [Self; 6] =
        [Self::Keys, Self::Producers, Self::Transactions, Self::Groups, Self::Compaction, Self::Checkpoints];
}

impl Effects {
    fn take_in(&mut self, it: &Discontinuity) {
        let Self { count, keys, producers, transactions, groups, compaction, checkpoints } = self;
        *count = it.number.max(*count);
        for feature in Feature::ALL {
            match feature {
                Feature::Keys => keys.on_discontinuity(it),
                Feature::Producers => producers.on_discontinuity(it),
                Feature::Transactions => transactions.on_discontinuity(it),
                Feature::Groups => groups.on_discontinuity(it),
                Feature::Compaction => compaction.on_discontinuity(it),
                Feature::Checkpoints => checkpoints.on_discontinuity(it),
            }
        }
    }

    fn forget_stream(&mut self, stream: StreamId) {
        let Self { count: _, keys, producers, transactions, groups: _, compaction, checkpoints } = self;
        keys.forget_stream(stream);
        producers.forget_stream(stream);
        transactions.forget_stream(stream);
        compaction.forget_stream(stream);
        checkpoints.forget_stream(stream);
    }
}

/// The list, and what it comes to.
#[derive(Clone, Debug, Default, PartialEq)]
pub(in crate::map) struct Discontinuities {
    stored: Listed,
    /// Always that of `stored`.
    effects: Effects,
}

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
struct Listed {
    /// Of those that have left the list, and of all from before there was one.
    earlier: Effects,
    /// The oldest first.
    latest: VecDeque<Discontinuity>,
}

impl Discontinuities {
    /// An empty list, which follows discontinuities that have had these effects.
    pub fn after(earlier: Effects) -> Self {
        Self::of(Listed { earlier, latest: VecDeque::new() })
    }

    fn of(stored: Listed) -> Self {
        let mut effects = stored.earlier.clone();
        stored.latest.iter().for_each(|it| effects.take_in(it));
        Self { stored, effects }
    }

    pub fn effects(&self) -> &Effects {
        &self.effects
    }

    fn push(&mut self, it: Discontinuity) {
        assert_eq!(it.number, self.effects.count + 1, "discontinuities are numbered in order");
        let Listed { earlier, latest } = &mut self.stored;
        self.effects.take_in(&it);
        latest.push_back(it);
        latest.drain(..latest.len().saturating_sub(MOST_LISTED)).for_each(|it| earlier.take_in(&it));
    }

    /// What a deleted stream's entries mean for the whole cluster stays. All of that only rises, so they may leave out of turn.
    pub fn forget_stream(&mut self, stream: StreamId) {
        let Listed { earlier, latest } = &mut self.stored;
        let is_its = |it: &Discontinuity| it.cause.place().is_some_and(|place| place.stream == stream);
        latest.iter().filter(|it| is_its(it)).for_each(|it| earlier.take_in(it));
        latest.retain(|it| !is_its(it));
        earlier.forget_stream(stream);
        self.effects.forget_stream(stream);
    }
}

impl Serialize for Discontinuities {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.stored.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Discontinuities {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Listed::deserialize(deserializer).map(Self::of)
    }
}

impl Map {
    /// The latest discontinuities of the cluster and of the streams that it has, the oldest first.
    pub fn discontinuities(&self) -> impl DoubleEndedIterator<Item = &Discontinuity> {
        self.discontinuities.stored.latest.iter()
    }

    pub(in crate::map) fn effects(&self) -> &Effects {
        self.discontinuities.effects()
    }

    /// Call it for the whole cluster just before the fences jump.
    pub(in crate::map) fn note_discontinuity(&mut self, cause: Disruption, records: Fate, at: Timestamp) {
        let fence = self.inheritance.first_fence.saturating_add(cause.place().is_none().into());
        self.discontinuities.push(Discontinuity {
            number: self.effects().count + 1,
            cause,
            records,
            at,
            last_partition: self.last_partition,
            last_producer: self.last_producer,
            fence: if self.version >= Version::FIFTH { fence } else { 0 },
        });
    }

    /// Call this once an heir has opened, and it is known whether it [may follow a loss](Self::may_follow_a_loss).
    pub(in crate::map) fn note_heir(&mut self, heir: PartitionId, cause: fn(Place) -> Disruption) {
        let Some(entry) = self.entry(heir) else { return };
        let Partition { stream, range: hashes, start, ref parents, .. } = entry.partition;
        let ends = parents.iter().filter_map(|id| Some(self.entry(*id)?.partition.ending?.offset));
        let (offsets, kind) = (ends.min().unwrap_or(start)..start, self.kind_of(stream));
        let place = Place { stream, kind, hashes, offsets, epoch: entry.epoch, partition: heir };
        let cause = if self.has_safeguards() { cause(place) } else { Disruption::UnguardedSeal(place) };
        let records = if self.may_follow_a_loss(heir) { Fate::InDoubt } else { Fate::Intact };
        self.note_discontinuity(cause, records, entry.opened_at);
    }

    /// Call this once a sealed partition has been given its shorter ending.
    pub(in crate::map) fn note_gap(&mut self, id: PartitionId, cause: fn(Place) -> Disruption) {
        let Some(it) = self.entry(id).map(|entry| entry.partition.clone()) else { return };
        let from = it.ending.map_or(it.start, |ending| ending.offset);
        let starts = it.children.iter().filter_map(|child| Some(self.entry(*child)?.partition.start));
        self.note_gap_in(&it, from..starts.min().unwrap_or(from), cause);
    }

    /// A sealed partition has lost these offsets. Release 0.2 kept no note of that.
    pub(in crate::map) fn note_gap_in(
        &mut self,
        it: &Partition,
        offsets: Range<Offset>,
        cause: fn(Place) -> Disruption,
    ) {
        if self.has_safeguards() {
            let Partition { id: partition, stream, range: hashes, .. } = *it;
            let (kind, epoch) = (self.kind_of(stream), self.lineage_of(stream).map_or(0, |it| it.epoch));
            let cause = cause(Place { stream, kind, hashes, offsets, epoch, partition });
            self.note_discontinuity(cause, Fate::Lost, self.steady_time().unwrap_or_default());
        }
    }

    fn kind_of(&self, stream: StreamId) -> StreamKind {
        match self.stream(stream).and_then(|it| it.hash.slots()) {
            _ if self.knows_of_transactions(Some(stream)) => StreamKind::TransactionalTopic,
            Some(_) => StreamKind::Topic,
            None => StreamKind::Plain,
        }
    }
}
