//! P1: a saved record is never lost, and is in the log exactly once.

use tidelog_protocol::{Instant, PartitionId, SavedRecord, StreamId};

use super::{Checked, Checker, Fate};
use crate::{Answer, Place, WriteId, broken, require};

impl Checker {
    /// A producer has answered a write.
    pub fn on_answer(&mut self, now: Instant, id: WriteId, answer: Answer) -> Checked {
        let saved_in = if let Answer::Saved(partition, Some(_)) = answer { Some(partition) } else { None };
        self.history.on_answer(now, id, answer).or_else(|broken| self.unless_forked(broken))?;
        saved_in.map_or(Ok(()), |partition| self.check_had_majority(id, partition))
    }

    /// A reader has delivered a record. Returns the write that it came from.
    pub fn on_delivery(&mut self, partition: PartitionId, saved: &SavedRecord<'_>) -> Checked<WriteId> {
        let (id, place) = self.identify(partition, saved)?;
        require!(
            Resent,
            !saved.record.numbering.is_kept,
            "{id} was delivered from {place}, where it is only kept"
        );
        self.history.on_delivery(id, place)?;
        Ok(id)
    }

    /// A reader that asks for kept readings has found one.
    pub fn on_kept(&mut self, partition: PartitionId, saved: &SavedRecord<'_>) -> Checked {
        self.identify(partition, saved).map(|(id, place)| self.history.on_kept(id, place))
    }

    fn identify(&self, partition: PartitionId, saved: &SavedRecord<'_>) -> Checked<(WriteId, Place)> {
        let (place, record) = (Place { partition, offset: saved.offset }, &saved.record);
        let Some(id) = WriteId::of(record).filter(|id| *id < self.history.next_id()) else {
            broken!(Saved, "{place} holds a record that nobody sent: {record:?}");
        };
        let sent = self.history[id].reading;
        let is_intact = record.key == sent.van.key()
            && record.hash == sent.van.hash()
            && record.key_seq == sent.key_seq
            && record.value == id.value(sent.padding_bytes);
        require!(Saved, is_intact, "{id} was delivered from {place} with other bytes than were sent");
        Ok((id, place))
    }

    /// Call this once a reader has read all of `stream`, and nothing more is being written.
    pub fn check_nothing_is_lost(&self, stream: StreamId) -> Checked {
        let lineage = &self.lineage;
        self.history.check_nothing_is_lost(|id, partition| match &self.history[id] {
            _ if lineage.stream_of(partition) != Some(stream) => true,
            write if write.reading.key_seq.is_none() => lineage.has_expired(partition),
            _ if lineage.has_lost_history(stream) => true,
            write if !write.is_kept => {
                (lineage.may_be_forced(stream) || Some(id) < self.first_write_to_this_build)
                    && self.has_copy_of(stream, write)
            }
            write => self.has_copy_of(stream, write) || self.may_be_passed(stream, write),
        })?;
        if lineage.has_lost_history(stream) || lineage.may_be_forced(stream) {
            return Ok(());
        }
        self.check_passed_are_kept(stream)?;
        let opened = lineage.iter().filter(|it| it.partition.stream == stream && it.fate == Fate::Opened);
        self.history.check_offsets_are_dense(opened.map(|it| &it.partition))
    }
}
