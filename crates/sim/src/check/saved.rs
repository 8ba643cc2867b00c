//! P1: a saved record is never lost, and is in the log exactly once.

use tidelog_protocol::{Instant, PartitionId, SavedRecord, StreamId};

use super::{Checked, Checker};
use crate::history::{Answer, Place, WriteId};
use crate::{broken, require};

impl Checker {
    /// A producer has answered a write.
    pub fn on_answer(&mut self, now: Instant, id: WriteId, answer: Answer) -> Checked {
        let next_id = self.history.next_id();
        let write = &mut self.history.writes[id.0];
        require!(Saved, write.answer.is_none(), "{id} was answered {:?} and then {answer:?}", write.answer);
        (write.answer, write.answered_at, write.answered_before) = (Some(answer.clone()), now, next_id);
        if let Answer::Saved(partition, Some(offset)) = answer {
            self.on_placed(id, Place { partition, offset })?;
            self.check_had_majority(id, partition)?;
        }
        self.check_answer_is_true(id)
    }

    /// A reader has delivered a record. Returns the write that it came from.
    pub fn on_delivery(&mut self, partition: PartitionId, saved: &SavedRecord<'_>) -> Checked<WriteId> {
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
        self.on_placed(id, place)?;
        self.check_answer_is_true(id)?;
        Ok(id)
    }

    fn on_placed(&mut self, id: WriteId, place: Place) -> Checked {
        let first_place = *self.history.writes[id.0].place.get_or_insert(place);
        require!(Saved, first_place == place, "{id} is at {first_place} and also at {place}");
        let first_write = *self.history.places.entry(place).or_insert(id);
        require!(Saved, first_write == id, "{place} held {first_write}, and now holds {id}");
        Ok(())
    }

    fn check_answer_is_true(&self, id: WriteId) -> Checked {
        let write = &self.history[id];
        match (&write.answer, write.place) {
            (Some(Answer::Refused(why)), Some(place)) => {
                broken!(Saved, "{id} was refused ({why}), but is at {place}");
            }
            (Some(Answer::Saved(said, _)), Some(place)) if write.reading.key_seq.is_none() => {
                require!(Saved, *said == place.partition, "{id} was saved in p{said}, but is at {place}");
            }
            _ => {}
        }
        Ok(())
    }

    /// Call this once a reader has read all of `stream`, and nothing more is being written.
    pub fn check_nothing_is_lost(&self, stream: StreamId) -> Checked {
        for (id, write) in self.history.iter() {
            let Some(partition) = write.saved_in().filter(|it| self.lineage.stream_of(*it) == Some(stream))
            else {
                continue;
            };
            let is_accounted_for = match write.reading.key_seq {
                None => write.place.is_some() || self.lineage.has_expired(partition),
                Some(_) => self.has_copy_of(stream, write) || self.lineage.has_lost_history(stream),
            };
            require!(
                Saved,
                is_accounted_for,
                "{id} of {} was saved in p{partition}, and is lost",
                write.reading.van
            );
        }
        Ok(())
    }
}
