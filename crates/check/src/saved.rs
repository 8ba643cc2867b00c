//! P1: a saved record is in the log exactly once, and a refused one is not. P3: it lies inside its partition.

use std::fmt::Debug;

use tidelog_protocol::{FastMap, Instant, Partition, PartitionId};

use crate::{Answer, Checked, Extent, History, Place, WriteId, broken, require};

impl<Why: Debug> History<Why> {
    /// A producer has answered a write.
    pub fn on_answer(&mut self, now: Instant, id: WriteId, answer: Answer<Why>) -> Checked {
        let next_id = self.next_id();
        let write = &mut self.writes[id.0];
        require!(Saved, write.answer.is_none(), "{id} was answered {:?} and then {answer:?}", write.answer);
        (write.answered_at, write.answered_before) = (now, next_id);
        match *write.answer.insert(answer) {
            Answer::Saved(partition, Some(offset)) => self.on_found(id, Place { partition, offset }),
            _ => self.check_answer_is_true(id),
        }
    }

    fn on_found(&mut self, id: WriteId, place: Place) -> Checked {
        let first_place = *self.writes[id.0].place.get_or_insert(place);
        require!(Saved, first_place == place, "{id} is at {first_place} and also at {place}");
        let first_write = *self.places.entry(place).or_insert(id);
        require!(Saved, first_write == id, "{place} held {first_write}, and now holds {id}");
        self.check_answer_is_true(id)
    }

    /// A reader has delivered a write from `place`.
    pub fn on_delivery(&mut self, id: WriteId, place: Place) -> Checked {
        self.writes[id.0].is_delivered = true;
        self.on_found(id, place)
    }

    /// A reader that asks for those has found a write at `place` as a kept reading.
    pub fn on_kept(&mut self, id: WriteId, place: Place) {
        self.writes[id.0].is_kept = true;
        self.kept.insert(place);
    }

    fn check_answer_is_true(&self, id: WriteId) -> Checked {
        let write = &self[id];
        match (&write.answer, write.place) {
            (Some(Answer::Refused(why)), Some(place)) => {
                broken!(Saved, "{id} was refused ({why:?}), but is at {place}");
            }
            (Some(Answer::Saved(said, _)), Some(place)) if write.reading.key_seq.is_none() => {
                require!(Saved, *said == place.partition, "{id} was saved in p{said}, but is at {place}");
            }
            _ => {}
        }
        Ok(())
    }

    /// Every saved write has been delivered, unless the caller has an excuse for it and the partition that saved it.
    /// Call this once a reader has got to the end, and nothing more is being written.
    pub fn check_nothing_is_lost(&self, is_excused: impl Fn(WriteId, PartitionId) -> bool) -> Checked {
        for (id, write) in self.iter().filter(|(_, write)| !write.is_delivered) {
            if let Some(partition) = write.saved_in().filter(|partition| !is_excused(id, *partition)) {
                broken!(Saved, "{id} of {} was saved in p{partition}, and is lost", write.reading.van);
            }
        }
        Ok(())
    }

    /// Every record lies within its partition's hashes and offsets. `opened` gives the partitions that ever opened.
    pub fn check_places<'a>(&self, opened: impl Fn(PartitionId) -> Option<&'a Partition>) -> Checked {
        for (id, write, place) in self.stored() {
            let Some(partition) = opened(place.partition) else {
                broken!(Sealed, "{id} is at {place}, a partition that never opened");
            };
            let is_inside = Extent::of(write.reading.van.hash(), place.offset).trespasses(partition) == 0;
            require!(Sealed, is_inside, "{id} is at {place}, outside {partition:?}");
        }
        Ok(())
    }

    /// A stream has used its offsets without a gap. Call this once a reader has got to its end, and only if no
    /// partition has been deleted or sealed by force.
    pub fn check_offsets_are_dense<'a>(&self, lineage: impl IntoIterator<Item = &'a Partition>) -> Checked {
        let partitions: FastMap<_, _> = lineage.into_iter().map(|it| (it.id, it)).collect();
        let end_of = |id| Some(partitions.get(id)?.ending?.offset);
        for (&id, Partition { start, parents, .. }) in &partitions {
            let follows = parents.iter().try_fold(0, |end, parent| end_of(parent).map(|it| it.max(end)));
            require!(
                Sealed,
                follows == Some(*start),
                "p{id} starts at {start}, and its parents end at {follows:?}"
            );
        }
        for (&id, partition) in &partitions {
            let offsets = partition.start..partition.ending.map_or(partition.start, |ending| ending.offset);
            let mut places = offsets.map(|offset| Place { partition: id, offset });
            if let Some(place) =
                places.find(|place| !self.places.contains_key(place) && !self.kept.contains(place))
            {
                broken!(Sealed, "no record was found at {place}, below the partition's seal");
            }
        }
        Ok(())
    }
}
