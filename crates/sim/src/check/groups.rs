//! P5 for consumer groups: together the members skip nothing, they repeat nothing that was committed, and
//! nothing is committed that no application has written.

use tidelog_protocol::{Checkpoint, FastSet, Offset, RangeMap, StreamId};

use super::output::Output;
use super::{Checked, Checker};
use crate::{Host, WriteId, require};

/// What the members of one stream's group have done.
#[derive(Default)]
pub(crate) struct GroupRecord {
    delivered: FastSet<WriteId>,
    output: Output,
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
        let is_passed = |id: WriteId| {
            let (hash, place) = (self.history[id].reading.van.hash(), self.history[id].place);
            from.range.contains(hash) && place.is_some_and(|place| from.covers(hash, place.offset))
        };
        let lost = self.first_unwritten(from.stream, is_passed);
        require!(Checkpoints, lost.is_none(), "{host} starts after {lost:?}, which no member has written");
        Ok(())
    }

    /// Where the members of a stream's group write.
    pub fn output_of(&mut self, stream: StreamId) -> &mut Output {
        &mut self.groups.entry(stream).or_default().output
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
        let skipped =
            self.first_stored(stream, |id| is_earlier(id) && !self.groups[&stream].delivered.contains(&id));
        require!(Order, skipped.is_none(), "{host} was given {id} of {van} before anyone had {skipped:?}");
        Ok(())
    }

    /// A stored write that is not in the group's output, among those that `counts` picks.
    pub fn first_unwritten(&self, stream: StreamId, counts: impl Fn(WriteId) -> bool) -> Option<WriteId> {
        let output = self.groups.get(&stream).map(|group| &group.output);
        self.first_stored(stream, |id| counts(id) && !output.is_some_and(|output| output.has(id)))
    }

    fn first_stored(&self, stream: StreamId, counts: impl Fn(WriteId) -> bool) -> Option<WriteId> {
        let mut due = self.history.stored().filter(|(id, _, place)| {
            counts(*id)
                && self.lineage.stream_of(place.partition) == Some(stream)
                && !self.lineage.has_expired(place.partition)
        });
        due.next().map(|(id, ..)| id)
    }
}
