//! A record that jumps makes the key table forget its key's lower numbers. So it waits until those have their answers, which
//! could not be asked for again.

use tidelog_protocol::{FastMap, KeyHash};

use super::pending::Pending;

/// The last number of each key that a queue has in flight. It is worked out only once a record may jump.
#[derive(Default)]
pub(super) struct NumbersInFlight {
    last: FastMap<KeyHash, u64>,
    records_noted: usize,
}

impl NumbersInFlight {
    /// Whether `record` must wait for `earlier`, which begins with the same records at each call.
    pub fn hold<'a, T: 'a>(
        &mut self,
        record: &Pending<T>,
        earlier: impl Iterator<Item = &'a Pending<T>>,
    ) -> bool {
        if !record.may_jump {
            return false;
        }
        for other in earlier.skip(self.records_noted) {
            self.last.extend(other.record().key_seq.map(|key_seq| (other.hash, key_seq)));
            self.records_noted += 1;
        }
        self.last.get(&record.hash).is_some_and(|last| record.record().key_seq > Some(last.saturating_add(1)))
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

        fn that_gave_up(key_seq: u64) -> Self {
            let mut van = Self::new();
            van.submit(key_seq);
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
                &self.1.holes,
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
    fn a_jump_waits_for_the_answers_to_its_keys_lower_numbers() {
        let mut van = Van::new();
        assert_eq!(van.sends(&[1, 2, 7, 8]), [(1, true), (2, true)]);
        van.hears(None);
        assert!(!van.0.wants_to_send());
        van.hears(None);
        assert_eq!(van.sends(&[]), [(7, true), (8, true)]);
    }

    #[test]
    fn no_jump_passes_a_reading_that_was_given_up_until_that_is_saved() {
        let mut van = Van::that_gave_up(3);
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
        let mut van = Van::that_gave_up(2);
        assert_eq!(van.sends(&[10, 11]), [(10, false), (11, false)]);
        van.hears(Some(Skip::OutOfSequence { expected: 3 }));
        assert_eq!(van.sends(&[12]), []);
        van.hears(Some(Skip::OutOfSequence { expected: 3 }));
        assert_eq!(van.sends(&[]), [(10, true), (11, true), (12, true)]);
    }
}
