//! P5 for consumer groups: together the members skip nothing, and they repeat nothing that was committed.

use tidelog_protocol::{Checkpoint, FastSet, Offset, RangeMap, StreamId};

use super::{Checked, Checker};
use crate::{Host, WriteId, require};

/// What the members of one stream's group have done.
#[derive(Default)]
pub(crate) struct GroupRecord {
    delivered: FastSet<WriteId>,
    /// What some member has been told is committed.
    committed: RangeMap<Offset>,
    /// The highest fence under which each hash has been gained.
    fences: RangeMap<u64>,
}

impl Checker {
    pub fn on_gained(&mut self, host: Host, from: &Checkpoint, fence: u64) -> Checked {
        // A deleted stream's group is forgotten, and a member that has yet to hear may make it again.
        if self.lineage.is_deleted(from.stream) {
            return Ok(());
        }
        let group = self.groups.entry(from.stream).or_default();
        for (range, committed) in group.committed.within(from.range) {
            let start = from.next.lowest(range);
            require!(
                Checkpoints,
                start >= *committed,
                "{host} gained {range} at {start}, though {committed} was committed"
            );
        }
        group.fences.raise(from.range, fence);
        Ok(())
    }

    pub fn on_committed(&mut self, checkpoint: &Checkpoint) {
        let group = self.groups.entry(checkpoint.stream).or_default();
        checkpoint
            .next
            .within(checkpoint.range)
            .for_each(|(range, offset)| group.committed.raise(range, *offset));
    }

    /// A member has been given a record, whose hash it gained under `fence`.
    pub fn on_group_delivery(&mut self, host: Host, stream: StreamId, id: WriteId, fence: u64) -> Checked {
        let (van, place) = (self.history[id].reading.van, self.history[id].place);
        let group = self.groups.entry(stream).or_default();
        require!(
            Checkpoints,
            fence >= *group.fences.get(van.hash()),
            "{host} was given {id} after {van} went to another"
        );
        group.delivered.insert(id);
        let is_earlier = |other: WriteId| {
            let other = &self.history[other];
            other.reading.van == van && other.place.map(|it| it.offset) < place.map(|it| it.offset)
        };
        let skipped = self.first_undelivered(stream, is_earlier);
        require!(Order, skipped.is_none(), "{host} was given {id} of {van} before anyone had {skipped:?}");
        Ok(())
    }

    /// A stored write that no member has been given, among those that `counts` picks.
    pub fn first_undelivered(&self, stream: StreamId, counts: impl Fn(WriteId) -> bool) -> Option<WriteId> {
        let delivered = self.groups.get(&stream).map(|group| &group.delivered);
        let mut due = self.history.stored().filter(|(id, _, place)| {
            counts(*id)
                && !delivered.is_some_and(|delivered| delivered.contains(id))
                && self.lineage.stream_of(place.partition) == Some(stream)
                && !self.lineage.has_expired(place.partition)
        });
        due.next().map(|(id, ..)| id)
    }
}
