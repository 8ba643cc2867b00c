//! A native producer that shares the topic. It has one key in each slot, and numbers that key's records.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use tidelog_client::machine::{Endpoints, Pool, PoolOptions, ProducerHandle};
use tidelog_client::{Outcome, Reason, Write};
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::{Instant, Random};

use super::TopicClient;
use crate::check::{BatchId, Checker, value_of};
use crate::clients::{Client, Moment};
use crate::dice::Dice;
use crate::{Checked, Host, broken};

/// It waits while this many are unanswered, which keeps a long outage cheap to simulate.
const MAX_UNANSWERED: usize = 100;

pub(crate) struct NativeProducer {
    host: Host,
    pool: Pool<(BatchId, usize)>,
    handle: ProducerHandle,
    /// For each slot, its key and that key's next number.
    keys: Vec<(String, u64)>,
    /// The slots whose key has had a record fail. It sends none again.
    failed: BTreeSet<usize>,
    unanswered: usize,
    pause: Duration,
    next_at: Instant,
    random: Random,
}

impl NativeProducer {
    pub fn start(host: Host, mut endpoints: Endpoints, pause: Duration, checker: &Checker) -> Self {
        let (slots, random) = (checker.topic.slots(), endpoints.random().fork());
        let key_in =
            |slot| (0..).map(|n| format!("{host}-{n}")).find(|key| slots.of_key(key.as_bytes()) == slot);
        let keys = (0..slots.count()).filter_map(|slot| Some((key_in(slot)?, 0))).collect();
        let mut pool = Pool::new(endpoints, PoolOptions::default());
        let handle = pool.open(checker.topic.stream.as_ref().map_or("", |topic| &topic.name));
        Self {
            host,
            pool,
            handle,
            keys,
            failed: BTreeSet::new(),
            unanswered: 0,
            pause,
            next_at: Instant(0),
            random,
        }
    }

    fn write(&mut self, moment: Moment, checker: &mut Checker) {
        let slot = self.random.random_range(0..self.keys.len());
        let (id, (key, next)) =
            (checker.topic.new_batch(moment.real, self.host, slot as u32, 1), &mut self.keys[slot]);
        // The van checks have what becomes of numbers when keys expire.
        let key_seq = Some(*next).filter(|_| !checker.clocks.do_keys_expire());
        checker.topic.readings.has_native |= key_seq.is_some();
        let value = value_of(id, 0, 0);
        let write = Write { key_seq, ..Write::new(key, &value) };
        self.pool
            .submit(moment.local.instant, self.handle, (id, slot), write)
            .expect("few enough are unanswered");
        (*next, self.unanswered) = (*next + 1, self.unanswered + 1);
    }
}

impl TopicClient for NativeProducer {
    /// It has no gateway, so it is the one to die.
    fn reconnect(&mut self, endpoints: Endpoints) {
        (self.pool, self.unanswered) = (Pool::new(endpoints, PoolOptions::default()), 0);
        self.finish();
    }

    fn finish(&mut self) {
        self.next_at = Instant::NEVER;
    }

    fn lag(&self, _: &Checker) -> Option<String> {
        (self.unanswered > 0).then(|| format!("{} has {} records unanswered", self.host, self.unanswered))
    }
}

impl Client for NativeProducer {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.pool
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        if self.next_at <= moment.local.instant {
            self.next_at = moment.local.instant + self.random.up_to(self.pause);
            if self.unanswered < MAX_UNANSWERED {
                self.write(moment, checker);
            }
        }
        let wake_at = self.pool.turn(moment.local, net);
        while let Some(((id, slot), outcome)) = self.pool.next_outcome() {
            self.unanswered -= 1;
            match outcome {
                Outcome::Saved { .. } => checker.on_batch_saved(id, None)?,
                // The key's later numbers may then be refused.
                Outcome::Unknown(Reason::Expired) | Outcome::Refused(Reason::OutOfSequence { .. })
                    if checker.lineage.has_expired_any() || checker.may_have_forced_the_topic() =>
                {
                    _ = self.failed.insert(slot)
                }
                Outcome::Refused(Reason::NoRoomForKey) if checker.has_filled_key_tables => {
                    _ = self.failed.insert(slot)
                }
                Outcome::Refused(Reason::EarlierGivenUp) if self.failed.contains(&slot) => {}
                outcome => broken!(Saved, "batch {id} failed without cause: {outcome:?}"),
            }
        }
        Ok(wake_at.min(self.next_at))
    }
}
