//! The numbers of a key that were given up before the key table had judged them. None could be stored behind a jump, so no
//! record may jump over one.

use std::ops::RangeInclusive;

use smallvec::SmallVec;

/// Beyond so many runs, the last one takes in its gaps too.
const MOST_RUNS: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct GivenUp {
    runs: SmallVec<[RangeInclusive<u64>; 1]>,
    /// The highest number that has been refused for them.
    barred: u64,
    /// Those that are on their way without their leave to jump. They may be sent again with it, so none may be passed either.
    in_flight: Option<RangeInclusive<u64>>,
}

impl GivenUp {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.in_flight.is_none()
    }

    pub fn has_any_below(&self, key_seq: u64) -> bool {
        self.runs.iter().chain(&self.in_flight).any(|run| *run.start() < key_seq)
    }

    pub fn add(&mut self, key_seq: u64) {
        self.barred = 0;
        self.on_answered(key_seq);
        let touches =
            |run: &RangeInclusive<u64>| run.contains(&key_seq) || run.contains(&key_seq.wrapping_sub(1));
        let last_if_full = (self.runs.len() == MOST_RUNS).then_some(MOST_RUNS - 1);
        match self.runs.iter().position(touches).or(last_if_full).map(|place| &mut self.runs[place]) {
            Some(run) => *run = key_seq.min(*run.start())..=key_seq.max(*run.end()),
            None => self.runs.push(key_seq..=key_seq),
        }
    }

    /// The key table has got as far as `key_seq`.
    pub fn forget_through(&mut self, key_seq: u64) {
        self.runs.retain(|run| *run.end() > key_seq);
        self.runs.iter_mut().for_each(|run| *run = (key_seq + 1).max(*run.start())..=*run.end());
    }

    pub fn on_barred(&mut self, key_seq: u64) {
        let (first, last) = self.in_flight.take().map_or((key_seq, key_seq), RangeInclusive::into_inner);
        self.in_flight = Some(first.min(key_seq)..=last.max(key_seq));
    }

    pub fn on_answered(&mut self, key_seq: u64) {
        let rest = self.in_flight.take().filter(|run| *run.end() > key_seq);
        self.in_flight = rest.map(|run| (key_seq + 1).max(*run.start())..=*run.end());
    }

    pub fn on_refused(&mut self, key_seq: u64) {
        self.barred = self.barred.max(key_seq);
    }

    /// The lowest is no longer given up once it is sent again. And a caller that was told which number is missing, and sends
    /// its jump once more, does not have that one.
    pub fn on_sending(&mut self, key_seq: u64, may_jump: bool) {
        if !self.has_any_below(key_seq) || may_jump && key_seq <= self.barred {
            self.forget_through(key_seq);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tidelog_protocol::wire::Skip;
    use tidelog_protocol::{Address, Instant, PartitionId, ProducerId, Random, Records};

    use super::super::pending::Buffer;
    use super::super::queue::{Placement, Queue};
    use crate::machine::{Endpoints, Pool};
    use crate::{Reason, Write};

    struct Van(Queue<()>, Buffer<()>);

    impl Van {
        fn new() -> Self {
            let endpoints = Endpoints::new([Address::from("a")], Random::seed_from_u64(1));
            let producer = Pool::<()>::new(endpoints, Default::default()).open("s");
            Self(Queue::new(producer, PartitionId(1), ProducerId(1), 0), Buffer::new(1 << 20))
        }

        fn that_gave_up(key_seqs: &[u64]) -> Self {
            let mut van = Self::new();
            key_seqs.iter().for_each(|it| van.submit(*it));
            van.0.give_up(|_| Some(Reason::Deadline), &mut van.1);
            van
        }

        fn submit(&mut self, key_seq: u64) {
            let write = Write { may_jump: true, ..Write::new("van", "").key_seq(key_seq) };
            self.0.push(self.1.admit(Instant(0), self.0.owner, (), write));
            self.1.lots.close(self.0.records_mut().last().map(|it| &mut it.encoded).into_iter());
        }

        /// The numbers that go out once these are submitted too, and whether each says that it may jump.
        fn sends(&mut self, key_seqs: &[u64]) -> Vec<(u64, bool)> {
            key_seqs.iter().for_each(|it| self.submit(*it));
            let mut batch = Vec::new();
            self.0.next_batch(
                Instant(0),
                (&mut batch, 1 << 20),
                &mut self.1.holes,
                &mut Random::seed_from_u64(1),
            );
            Records(&batch).flatten().map(|(it, _)| (it.key_seq.unwrap(), it.jumps)).collect()
        }

        /// The first record in flight is answered.
        fn hears(&mut self, skip: Option<Skip>) {
            let first_seq = self.0.next_seq();
            let skipped = &Vec::from_iter(skip.map(|it| (first_seq, it)));
            self.0.decide(
                Instant(0),
                first_seq + 1,
                &Placement { first_seq, first_offset: 0, skipped },
                &mut self.1,
            );
        }
    }

    #[test]
    fn every_reading_that_was_given_up_bars_a_jump_until_it_is_stored_or_sent_again() {
        let mut van = Van::that_gave_up(&[2, 3, 7]);
        van.sends(&[9]);
        van.hears(Some(Skip::OutOfSequence { expected: 3 }));
        assert_eq!(van.sends(&[10]), [(10, false)]);
        van.hears(Some(Skip::OutOfSequence { expected: 3 }));
        assert_eq!(van.sends(&[3, 7, 11]), [(3, true), (7, true), (11, true)]);
    }

    #[test]
    fn a_jump_that_is_queued_ahead_of_the_missing_reading_does_not_pass_it() {
        let mut van = Van::that_gave_up(&[2]);
        assert_eq!(
            [van.sends(&[3, 2]), van.sends(&[]), van.sends(&[4])],
            [[(3, false)], [(2, true)], [(4, false)]]
        );
        [Some(2), None, Some(3)]
            .into_iter()
            .for_each(|it| van.hears(it.map(|expected| Skip::OutOfSequence { expected })));
        assert_eq!(van.sends(&[]), [(3, true), (4, true)]);
    }

    #[test]
    fn a_caller_that_sends_a_refused_jump_again_is_let_through() {
        let mut van = Van::that_gave_up(&[2]);
        van.sends(&[3]);
        van.hears(Some(Skip::OutOfSequence { expected: 2 }));
        assert_eq!(van.sends(&[3]), [(3, true)]);
    }

    #[test]
    fn no_jump_passes_a_reading_that_was_given_up_until_that_is_saved() {
        let mut van = Van::that_gave_up(&[3]);
        for key_seq in [4, 5] {
            assert_eq!(van.sends(&[key_seq]), [(key_seq, false)]);
            van.hears(Some(Skip::OutOfSequence { expected: 3 }));
        }
        van.sends(&[3]);
        van.hears(None);
        assert_eq!(van.sends(&[9]), [(9, true)]);
    }

    #[test]
    fn a_jump_is_sent_again_if_another_producer_has_saved_what_was_given_up() {
        let mut van = Van::that_gave_up(&[2]);
        assert_eq!(van.sends(&[10, 11]), [(10, false), (11, false)]);
        van.hears(Some(Skip::OutOfSequence { expected: 3 }));
        assert_eq!(van.sends(&[12]), []);
        van.hears(Some(Skip::OutOfSequence { expected: 3 }));
        assert_eq!(van.sends(&[]), [(10, true), (11, true), (12, true)]);
    }
}
