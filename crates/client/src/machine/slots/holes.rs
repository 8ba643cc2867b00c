//! The batches that are unsettled or have lately failed, by the *name* of their topic.
//!
//! A slot takes any first number from a producer that it may have forgotten. If that producer's previous batch has just
//! failed here, or is on its way to a deleted topic of the same name, the slot would be left without it. And some producers take
//! a later batch's ack for an earlier one's too. So the later batch says that it follows another, and such a slot refuses it.

use std::time::Duration;

use smallvec::SmallVec;
use tidelog_protocol::wire::Sequence;
use tidelog_protocol::{FastMap, Fingerprint, Instant};

use crate::machine::unsaved::Unsaved;

/// At least this long, and at most twice. Clients hear of a failure, or give its request up, within a minute.
const LIFE: Duration = Duration::from_mins(5);
const MAX_HOLES: usize = 1 << 16;
/// A producer has five batches of a slot on a connection, and seldom leaves more than one connection behind.
const MAX_COMPARED: usize = 32;

/// A slot, in whichever topic has a certain name. A producer does not know when a topic is made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Place {
    name: Fingerprint,
    pub slot: u32,
}

impl Place {
    pub fn new(topic: &str, slot: u32) -> Self {
        Self { name: Fingerprint::of(topic.as_bytes()), slot }
    }

    pub fn topic_hash(self) -> u64 {
        self.name.short()
    }
}

#[derive(Debug, Default)]
pub(super) struct Holes {
    /// Each producer's first failed batch in each place.
    firsts: FastMap<(Place, u64), Hole>,
    /// Each producer's unsettled batches in each place, in the order in which they came.
    unsettled: FastMap<(Place, u64), SmallVec<[Sequence; 1]>>,
    /// Counts lives.
    age: u64,
    /// The last age in which there were too many to remember.
    overflowed_in: Option<u64>,
    pub readings: Unsaved,
}

#[derive(Clone, Copy, Debug)]
struct Hole {
    sequence: Sequence,
    /// The age in which it last failed.
    failed_in: u64,
}

impl Holes {
    /// For a writer that has a buffer of this size.
    pub fn beside(buffer_bytes: usize) -> Self {
        Self { readings: Unsaved::beside(buffer_bytes), ..Self::default() }
    }

    pub fn set_time(&mut self, now: Instant) {
        self.readings.set_time(now);
        let age = (now - Instant(0)).as_secs() / LIFE.as_secs();
        if std::mem::replace(&mut self.age, age) != age {
            self.firsts.retain(|_, hole| hole.failed_in + 1 >= age);
            self.overflowed_in.take_if(|it| *it + 1 < age);
        }
    }

    /// A claim has no records, and is nobody's.
    pub fn on_queued(&mut self, place: Place, sequence: Sequence, count: u32) {
        if sequence.is_issued() && count > 0 {
            self.unsettled.entry((place, sequence.producer)).or_default().push(sequence);
        }
    }

    pub fn on_settled(&mut self, place: Place, sequence: Sequence, count: u32) {
        let key = (place, sequence.producer);
        if let Some(unsettled) = self.unsettled.get_mut(&key).filter(|_| count > 0) {
            if let Some(at) = unsettled.iter().position(|it| *it == sequence) {
                unsettled.remove(at);
            }
            if unsettled.is_empty() {
                self.unsettled.remove(&key);
            }
        }
    }

    pub fn on_failed(&mut self, place: Place, sequence: Sequence) {
        if self.firsts.len() >= MAX_HOLES {
            self.overflowed_in = Some(self.age);
        } else if !self.has_one_below(place, sequence) {
            self.firsts.insert((place, sequence.producer), Hole { sequence, failed_in: self.age });
        }
    }

    /// The producer has given up whatever has failed.
    pub fn forget(&mut self, place: Place, producer: u64) {
        self.firsts.remove(&(place, producer));
    }

    /// The slot knows the producer, and judges its batches by itself. A later one may have failed already, though.
    pub fn on_stored(&mut self, place: Place, sequence: Sequence) {
        let key = (place, sequence.producer);
        let is_later = |hole: &Sequence| (hole.epoch, hole.is_past(sequence.first)) > (sequence.epoch, false);
        if self.firsts.get(&key).is_some_and(|hole| !is_later(&hole.sequence)) {
            self.firsts.remove(&key);
        }
    }

    pub fn may_be_below(&self, place: Place, sequence: Sequence) -> bool {
        let mut oldest =
            self.unsettled.get(&(place, sequence.producer)).into_iter().flatten().take(MAX_COMPARED);
        let follows_unsettled = oldest.any(|it| it.epoch == sequence.epoch && sequence.is_past(it.first));
        sequence.is_issued()
            && (follows_unsettled || self.overflowed_in.is_some() || self.has_one_below(place, sequence))
    }

    fn has_one_below(&self, place: Place, sequence: Sequence) -> bool {
        let hole = self.firsts.get(&(place, sequence.producer)).map(|hole| hole.sequence);
        hole.is_some_and(|hole| hole.epoch == sequence.epoch && sequence.is_past(hole.first))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tidelog_protocol::{KeyHash, Partitioner, Record, Slots, StreamId};

    use super::super::queue::{Outcomes, Queue};
    use super::super::{AppendError, SlotBatch};
    use super::*;

    fn at(epoch: u16, first: u32) -> Sequence {
        Sequence { producer: 7, epoch, first }
    }

    #[test]
    fn a_batch_follows_one_that_waits_for_a_deleted_topic_of_the_same_name() {
        let mut outcomes = Outcomes { answers: VecDeque::new(), held_bytes: 0, holes: Holes::default() };
        let place = Place::new("readings", 0);
        let [old, _new] = [0, 1].map(|first| {
            let mut queue = Queue::new(StreamId(first.into()), place, KeyHash(0), 7);
            let mut batch = SlotBatch::new(Slots::new(1, Partitioner::Murmur2).unwrap(), 0).unwrap();
            batch.push(Record::new(KeyHash(0), b"van", b"parked")).unwrap();
            queue.push((), (batch, Some(at(0, first))), Instant::NEVER, &mut outcomes);
            queue
        });
        let follow = |holes: &Holes| [0, 1].map(|first| holes.may_be_below(place, at(0, first)));
        assert_eq!(follow(&outcomes.holes), [false, true]);
        old.abandon((&AppendError::StreamDeleted, &AppendError::StreamDeleted), &mut outcomes);
        assert_eq!(follow(&outcomes.holes), [false, true]);
        outcomes.holes.on_stored(place, at(0, 0));
        assert_eq!(follow(&outcomes.holes), [false; 2]);
    }

    #[test]
    fn a_hole_lasts_until_it_is_filled_or_the_epoch_rises_or_long_after() {
        let (mut holes, place) = (Holes::default(), Place::new("readings", 3));
        [10, 20].into_iter().for_each(|first| holes.on_failed(place, at(0, first)));
        let follow =
            |holes: &Holes| [at(0, 10), at(0, 20), at(1, 20)].map(|it| holes.may_be_below(place, it));
        holes.set_time(Instant(0) + LIFE);
        assert_eq!(follow(&holes), [false, true, false]);
        holes.on_stored(place, at(0, 10));
        assert_eq!(follow(&holes), [false; 3]);
        holes.on_failed(place, at(0, 10));
        holes.set_time(Instant(0) + 3 * LIFE);
        assert_eq!(follow(&holes), [false; 3]);
    }
}
