//! Keeping a batch without a producer id from being stored long after its client has hung up.
//!
//! That client has sent the records to another gateway, and then newer ones. This gateway may be frozen at any point of the
//! batch's way, so only the leader can tell that a batch is late. Each copy therefore carries a lease by the leader's clock, and
//! only a batch whose clients are all still connected gets a new one.
//!
//! The leader's refusal of a lapsed batch proves that neither it nor any numbered after it is stored. So they are all parted
//! again, those of clients that have gone are dropped, and the rest take new numbers in their old order.

use std::time::Duration;

use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::LeaderTime;
use tidelog_protocol::{Instant, Random, marks};

use super::{AppendError, Outcomes, Pending, Queue};
use crate::machine::leader_clock::LeaderClock;

/// How long a lease lasts, beside the time that batches have lately taken.
const SHORTEST_LEASE: Duration = REQUEST_TIMEOUT;

/// What a queue knows of its leader's clock.
#[derive(Debug, Default)]
pub(super) struct Leases {
    /// By the last refusal.
    heard: Option<LeaderClock>,
    /// Added to each lease, so that batches which are only slow do not lapse again and again.
    slack: Duration,
}

impl Leases {
    /// Until a leader has told its time, every lease has lapsed already.
    pub fn beginning_at(&self, now: Instant) -> LeaderTime {
        let Some(time) = self.heard.map(|it| it.at(now)) else { return LeaderTime::default() };
        LeaderTime { micros: (Instant(time.micros) + SHORTEST_LEASE + self.slack).0, ..time }
    }

    /// A lease at most doubles at each step, since a freeze looks like one very slow answer.
    fn on_round_trip(&mut self, took: Duration) {
        self.slack = (2 * took).min(2 * self.slack + SHORTEST_LEASE);
    }
}

impl<T> Pending<T> {
    pub(super) fn renew_lease(&mut self, lease: LeaderTime) {
        if self.sender.is_some() || self.joined.iter().any(|it| it.sender.is_some()) {
            let lease = if self.has_lost_a_sender() { self.latest_lease } else { lease };
            (self.lease, self.latest_lease) = (Some(lease), self.latest_lease.max(lease));
        }
    }

    fn has_lost_a_sender(&self) -> bool {
        self.sender.iter().chain(self.joined.iter().flat_map(|it| &it.sender)).any(|it| it.has_gone())
    }

    /// Takes off the last batch that was joined to it.
    pub(super) fn part_last(&mut self) -> Option<Self> {
        let last = self.joined.pop()?;
        let keeper = self.keepers.pop_if(|it| Some(*it) == last.keeper);
        Some(Self {
            token: last.token,
            joined: Vec::new(),
            sender: last.sender,
            count: std::mem::replace(&mut self.count, last.records_before) - last.records_before,
            prints: None,
            records: self.records.split_off(last.bytes_before),
            deadline: last.deadline,
            keepers: keeper.into_iter().collect(),
            ..*self
        })
    }
}

impl<T> Queue<T> {
    /// A leader has judged this batch. Call it before the batch is settled.
    pub fn on_judged(&mut self, now: Instant, serial: u32) {
        if let Some(sent_at) = self.get(serial).map(|batch| batch.sent_at) {
            self.leases.on_round_trip(now - sent_at);
        }
    }

    /// The leader did not have this batch at its `time`, and has refused it for its lease.
    pub fn on_lapsed(
        &mut self,
        now: Instant,
        (serial, time): (u32, LeaderTime),
        outcomes: &mut Outcomes<T>,
        random: &mut Random,
    ) {
        self.leases.heard = Some(LeaderClock { time, heard_at: now });
        let Some(batch) = self.get(serial).filter(|it| it.lease.is_some()) else { return };
        if self.follows_another(batch) {
            return self.pause_and_probe(now);
        }
        // Another copy may yet be stored, by this leader or by one that has replaced it.
        if time <= batch.latest_lease {
            return self.pause(now, false, random);
        }
        self.take_numbers_back();
        for batch in std::mem::take(&mut self.unnumbered) {
            if batch.has_lost_a_sender() {
                marks::reached("batch was dropped since its client had gone");
                outcomes.give(self.place, batch, Err(AppendError::TimedOut));
            } else {
                self.unnumbered.push_back(batch);
            }
        }
    }

    /// Makes the batches that it has numbered wait again, as they came. Their numbers and serials are never used again.
    fn take_numbers_back(&mut self) {
        let own = self.own.0.producer;
        for place in self.pending.iter_mut().rev() {
            let Some(mut batch) = place.take_if(|it| it.sequence.producer == own) else { continue };
            (batch.lease, batch.latest_lease) = (None, LeaderTime::default());
            while let Some(part) = batch.part_last() {
                self.unnumbered.push_front(part);
            }
            self.unnumbered.push_front(batch);
        }
        self.own.1 = 0;
        self.last_of.remove(&own);
        self.drop_settled();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use rand::SeedableRng;
    use tidelog_protocol::{KeyHash, PartitionId, Partitioner, Record, Records, Slots, StreamId};

    use super::super::{BatchSender, Holes, Place, SlotBatch};
    use super::*;

    #[derive(Debug, Default)]
    struct Client(AtomicBool);

    impl BatchSender for Client {
        fn has_gone(&self) -> bool {
            self.0.load(Relaxed)
        }
    }

    /// Capital letters are the records of a client that may hang up, and small ones those of one that stays.
    struct Gateway {
        queue: Queue<char>,
        outcomes: Outcomes<char>,
        leaver: Arc<Client>,
    }

    fn at(second: u64) -> Instant {
        Instant(0) + Duration::from_secs(second)
    }

    fn leader_at(term: u64, second: u64) -> LeaderTime {
        LeaderTime { partition: PartitionId(1), term, micros: at(500 + second).0 }
    }

    impl Gateway {
        /// It knows the clock of the leader of term 2.
        fn new() -> Self {
            let mut queue = Queue::new(StreamId(1), Place::new("readings", 0), KeyHash(0), 7);
            queue.leases.heard = Some(LeaderClock { time: leader_at(2, 0), heard_at: at(0) });
            let outcomes = Outcomes { answers: VecDeque::new(), held_bytes: 0, holes: Holes::default() };
            Self { queue, outcomes, leaver: Arc::default() }
        }

        fn push(&mut self, letters: &str) {
            for letter in letters.chars() {
                let mut batch = SlotBatch::new(Slots::new(1, Partitioner::Murmur2).unwrap(), 0).unwrap();
                batch.push(Record::new(KeyHash(0), b"van", &[letter as u8])).unwrap();
                batch.sender =
                    Some(if letter.is_uppercase() { self.leaver.clone() } else { Arc::<Client>::default() });
                self.queue.push(letter, (batch, None), at(100), &mut self.outcomes);
            }
        }

        /// The next batch's serial, records and lease.
        fn send(&mut self, second: u64) -> (u32, String, LeaderTime) {
            let (batch, serial, _) = self.queue.next_to_send(at(second)).unwrap();
            let letters = Records(&batch.records).flatten().map(|(it, _)| char::from(it.value[0]));
            (serial, letters.collect(), batch.lease.unwrap())
        }

        fn resend(&mut self, second: u64) -> (u32, String, LeaderTime) {
            self.queue.pause_and_probe(at(second));
            self.queue.on_probe_answered();
            self.send(second)
        }

        fn refuse(&mut self, serial: u32, term: u64, second: u64) {
            let (refusal, random) = ((serial, leader_at(term, second)), &mut Random::seed_from_u64(1));
            self.queue.on_judged(at(second), serial);
            self.queue.on_lapsed(at(second), refusal, &mut self.outcomes, random);
        }
    }

    #[test]
    fn a_lease_is_renewed_only_while_every_client_is_there() {
        let mut gateway = Gateway::new();
        gateway.push("aB");
        assert!(!gateway.send(0).2.covers(leader_at(2, 2)));
        assert!(gateway.resend(2).2.covers(leader_at(2, 2)));
        gateway.leaver.0.store(true, Relaxed);
        assert!(!gateway.resend(5).2.covers(leader_at(2, 5)));
    }

    #[test]
    fn a_lapse_drops_all_of_a_client_that_has_gone_and_keeps_the_others_in_order() {
        let mut gateway = Gateway::new();
        for letters in ["AbC", "D", "eF"] {
            gateway.push(letters);
            gateway.send(0);
        }
        gateway.push("Gh");
        gateway.leaver.0.store(true, Relaxed);
        gateway.refuse(0, 2, 12);
        let (serial, letters, lease) = gateway.send(12);
        assert!(letters == "beh" && lease.covers(leader_at(2, 12)) && !lease.covers(leader_at(2, 15)));
        gateway.queue.settle(serial, Ok(40), &mut gateway.outcomes);
        let dropped = "ACDFG".chars().map(|it| (it, Err(AppendError::TimedOut)));
        let expected = Vec::from_iter(dropped.chain("beh".chars().zip((40..).map(Ok))));
        assert_eq!((Vec::from(gateway.outcomes.answers), gateway.outcomes.held_bytes), (expected, 0));
    }

    #[test]
    fn a_deposed_leaders_refusal_gives_no_batch_new_numbers() {
        let mut gateway = Gateway::new();
        gateway.push("a");
        let (serial, ..) = gateway.send(0);
        gateway.refuse(serial, 1, 12);
        assert_eq!(gateway.resend(12).0, serial);
        gateway.refuse(serial, 1, 20);
        assert_eq!(gateway.resend(20).0, serial);
    }

    #[test]
    fn a_refusal_says_nothing_of_an_earlier_batch() {
        let mut gateway = Gateway::new();
        let [first, second] = ["a", "b"].map(|letters| {
            gateway.push(letters);
            gateway.send(0).0
        });
        gateway.refuse(second, 2, 12);
        assert_eq!(gateway.resend(12).0, first);
    }

    #[test]
    fn leases_grow_until_they_outlast_a_slow_link() {
        let mut gateway = Gateway::new();
        gateway.push("a");
        let is_refused = |second: &u64| {
            let (serial, _, lease) = gateway.send(*second);
            let has_lapsed = !lease.covers(leader_at(2, second + 6));
            gateway.refuse(serial, 2, second + 6);
            has_lapsed
        };
        assert_eq!((0..60).step_by(6).take_while(is_refused).count(), 3);
    }
}
