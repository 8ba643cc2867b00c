//! The batches that have lately failed, and that their producers have yet to send again.
//!
//! A slot takes any first number from a producer that it may have forgotten. If that producer's previous batch has just
//! failed here, the slot would be left without it, and librdkafka takes a later batch's ack for an earlier one's too.
//! So the later batch still says that it follows another, and such a slot refuses it.
//!
//! When one of its batches is refused for good, librdkafka raises its epoch, and sends all that are open again from
//! zero. Some of those may be stored. Only here is it known which it had no answer for, so the slot is told.

use std::time::Duration;

use tidelog_protocol::wire::Sequence;
use tidelog_protocol::{FastMap, Instant, codec};

/// At least this long, and at most twice. Clients hear of a failure, or give its request up, within a minute.
const LIFE: Duration = Duration::from_mins(5);
const MAX_HOLES: usize = 1 << 16;
/// A batch is doubted for this many epochs after it last had no answer. A producer whose batches are all alike then gets through.
const EPOCHS_IN_DOUBT: u16 = 255;

/// A slot, in whichever topic has a certain name. A producer does not know when a topic is made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Place {
    name: u32,
    pub slot: u32,
}

impl Place {
    pub fn new(topic: &str, slot: u32) -> Self {
        Self { name: codec::checksum(topic.as_bytes()), slot }
    }
}

#[derive(Debug, Default)]
pub(super) struct Holes {
    /// Each producer's first failed batch in each place.
    firsts: FastMap<(Place, u64), Hole>,
    /// Counts lives.
    age: u64,
    /// The last age in which there were too many to remember.
    overflowed_in: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Hole {
    sequence: Sequence,
    /// The age in which it last failed.
    failed_in: u64,
    /// If it may be stored: the checksum of its records with their times, and the first sequence that they had.
    doubt: Option<(u32, Sequence)>,
    /// The last epoch in which they had no answer.
    unanswered_in: u16,
}

impl Holes {
    pub fn set_time(&mut self, now: Instant) {
        let age = (now - Instant(0)).as_secs() / LIFE.as_secs();
        if std::mem::replace(&mut self.age, age) != age {
            self.firsts.retain(|_, hole| hole.failed_in + 1 >= age);
            self.overflowed_in.take_if(|it| *it + 1 < age);
        }
    }

    /// Its records are given if it may be stored.
    pub fn on_failed(&mut self, place: Place, sequence: Sequence, in_doubt: Option<&[u8]>) {
        if self.firsts.len() >= MAX_HOLES {
            self.overflowed_in = Some(self.age);
        } else if !self.has_one_below(place, sequence) {
            let (key, sum) = ((place, sequence.producer), in_doubt.map(codec::checksum));
            let hole = self.firsts.get(&key);
            let before = hole.and_then(|hole| hole.doubt);
            let unanswered_in = hole.filter(|_| sum.is_none()).map_or(sequence.epoch, |it| it.unanswered_in);
            let doubt = before
                .filter(|(was, _)| sum.is_none_or(|sum| sum == *was))
                .or(sum.map(|sum| (sum, sequence)));
            self.firsts.insert(key, Hole { sequence, failed_in: self.age, doubt, unanswered_in });
        }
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
        sequence.is_issued() && (self.overflowed_in.is_some() || self.has_one_below(place, sequence))
    }

    /// The sequence under which these very records had no answer, if this is their producer's first batch in a later epoch.
    pub fn former(&self, place: Place, sequence: Sequence, records: &[u8]) -> Option<Sequence> {
        let is_recent = |hole: &&Hole| sequence.epoch.saturating_sub(hole.unanswered_in) <= EPOCHS_IN_DOUBT;
        let (sum, former) = self.firsts.get(&(place, sequence.producer)).filter(is_recent)?.doubt?;
        (former.epoch < sequence.epoch && sequence.first == 0 && sum == codec::checksum(records))
            .then_some(former)
    }

    fn has_one_below(&self, place: Place, sequence: Sequence) -> bool {
        let hole = self.firsts.get(&(place, sequence.producer)).map(|hole| hole.sequence);
        hole.is_some_and(|hole| hole.epoch == sequence.epoch && sequence.is_past(hole.first))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(epoch: u16, first: u32) -> Sequence {
        Sequence { producer: 7, epoch, first }
    }

    #[test]
    fn a_batch_is_doubted_for_as_long_as_it_has_no_answer_and_not_for_ever_after() {
        let (mut holes, place) = (Holes::default(), Place::new("readings", 3));
        (0..=1000).for_each(|epoch| holes.on_failed(place, at(epoch, 0), Some(b"a")));
        (1001..1255).for_each(|epoch| holes.on_failed(place, at(epoch, 0), None));
        assert_eq!([1255, 1256].map(|epoch| holes.former(place, at(epoch, 0), b"a")), [Some(at(0, 0)), None]);
    }

    #[test]
    fn a_hole_lasts_until_it_is_filled_or_the_epoch_rises_or_long_after() {
        let (mut holes, place) = (Holes::default(), Place::new("readings", 3));
        [10, 20].into_iter().for_each(|first| holes.on_failed(place, at(0, first), None));
        let follow =
            |holes: &Holes| [at(0, 10), at(0, 20), at(1, 20)].map(|it| holes.may_be_below(place, it));
        holes.set_time(Instant(0) + LIFE);
        assert_eq!(follow(&holes), [false, true, false]);
        holes.on_stored(place, at(0, 10));
        assert_eq!(follow(&holes), [false; 3]);
        holes.on_failed(place, at(0, 10), None);
        holes.set_time(Instant(0) + 3 * LIFE);
        assert_eq!(follow(&holes), [false; 3]);
    }
}
