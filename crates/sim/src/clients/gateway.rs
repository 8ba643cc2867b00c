//! A pool of producers.

use std::time::Duration;

use tidelog_client::machine::{Endpoints, Pool, PoolOptions, PoolStats, ProducerHandle};
use tidelog_client::{Outcome, Reason, Receipt, Write};
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{FastSet, HashFunction, Instant};

use super::{Client, Moment};
use crate::check::Checker;
use crate::{Answer, Checked, History, Reading, WriteId, require};

pub(crate) struct Gateway {
    pool: Pool<WriteId>,
    options: PoolOptions,
    producers: Vec<Producer>,
    /// The writes that this life of the process owes an answer.
    pub unanswered: Vec<WriteId>,
    /// The only number that it lets a key begin with.
    pub first_key_seq: Option<u64>,
    /// Whether its readings may jump, as a replay's do.
    pub lets_vans_jump: bool,
    /// Whether its records carry receipts.
    pub gives_receipts: bool,
    /// Other gateways' writes that it has tried again, and what became of each.
    pub second_attempts: Vec<(WriteId, Option<Outcome>)>,
}

struct Producer {
    stream: String,
    handle: ProducerHandle,
    /// What the history calls this life of it.
    name: usize,
}

impl Gateway {
    /// Starts one producer for each entry of `streams`.
    pub fn start(
        endpoints: Endpoints,
        options: PoolOptions,
        streams: Vec<String>,
        history: &mut History,
    ) -> Self {
        let mut pool = Pool::new(endpoints, options);
        let open =
            |stream: String| Producer { handle: pool.open(&stream), stream, name: history.new_producer() };
        Self {
            producers: streams.into_iter().map(open).collect(),
            pool,
            options,
            first_key_seq: None,
            lets_vans_jump: false,
            unanswered: Vec::new(),
            gives_receipts: false,
            second_attempts: Vec::new(),
        }
    }

    /// The same program, remembering nothing.
    pub fn restart(&mut self, endpoints: Endpoints, history: &mut History) {
        let streams = self.producers.drain(..).map(|producer| producer.stream).collect();
        *self = Self::start(endpoints, self.options, streams, history);
    }

    fn stream_of(&self, id: WriteId, checker: &Checker) -> Option<&str> {
        let producer = self.producers.iter().find(|it| it.name == checker.history[id].producer);
        producer.map(|it| &*it.stream)
    }

    pub fn stats(&self) -> PoolStats {
        self.pool.stats()
    }

    /// `None` if the pool pushes back.
    pub fn write(
        &mut self,
        moment: Moment,
        producer: usize,
        (reading, deadline): (Reading, Option<Duration>),
        history: &mut History,
    ) -> Option<WriteId> {
        let (id, producer) = (history.next_id(), &self.producers[producer]);
        let (key, value) = (reading.van.key(), id.value(reading.padding_bytes));
        let receipt = self.gives_receipts.then_some(Receipt::Keep(receipt_of(id)));
        let may_be_first = self.first_key_seq.is_none() || self.first_key_seq == reading.key_seq;
        let write = Write {
            key_seq: reading.key_seq,
            key_seq_after: reading.key_seq_after,
            may_be_first,
            may_jump: self.lets_vans_jump,
            deadline,
            receipt,
            ..Write::new(&key, &value)
        };
        self.pool.submit(moment.local.instant, producer.handle, id, write).ok()?;
        history.start(moment.real, producer.name, reading, deadline);
        self.unanswered.push(id);
        Some(id)
    }

    /// Sends the very bytes of a numbered write again. Its outcome is among the second attempts'.
    pub fn resend(&mut self, moment: Moment, id: WriteId, history: &History) {
        let Reading { van, key_seq, key_seq_after, padding_bytes } = history[id].reading;
        let (key, value) = (van.key(), id.value(padding_bytes));
        let write = Write { key_seq, key_seq_after, flags_stray: true, ..Write::new(&key, &value) };
        self.pool.submit(moment.local.instant, self.producers[0].handle, id, write).expect("it has room");
        self.second_attempts.push((id, None));
    }

    /// Sends another gateway's write, or only asks where it is.
    pub fn try_again(&mut self, moment: Moment, id: WriteId, receipt: fn(u64) -> Receipt, history: &History) {
        let reading = history[id].reading;
        let (key, value) = (reading.van.key(), id.value(reading.padding_bytes));
        let write = Write { receipt: Some(receipt(receipt_of(id))), ..Write::new(&key, &value) };
        self.pool.submit(moment.local.instant, self.producers[0].handle, id, write).expect("it has room");
        self.second_attempts.push((id, None));
    }
}

fn receipt_of(id: WriteId) -> u64 {
    HashFunction::default().hash(&id.value(0)).0
}

impl Client for Gateway {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.pool
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        let wake_at = self.pool.turn(moment.local, net);
        while let Some((id, outcome)) = self.pool.next_outcome() {
            tracing::debug!("{id}: {outcome:?}");
            // A numbered write is answered before its resend.
            let is_own = || checker.history[id].reading.key_seq.is_some() && self.unanswered.contains(&id);
            if let Some(attempt) = self.second_attempts.iter_mut().find(|it| **it == (id, None) && !is_own())
            {
                attempt.1 = Some(outcome);
                continue;
            }
            self.unanswered.retain(|open| *open != id);
            let answer = match outcome {
                Outcome::Saved { partition, offset } => Answer::Saved(partition, offset),
                Outcome::Refused(reason) => {
                    Answer::Refused(check_has_cause(id, self.stream_of(id, checker), reason, checker)?)
                }
                Outcome::Unknown(reason) => {
                    Answer::Unknown(check_has_cause(id, self.stream_of(id, checker), reason, checker)?)
                }
            };
            checker.on_answer(moment.real, id, answer)?;
        }
        Ok(wake_at)
    }
}

/// In the least memory that a node can be given.
const KEYS_THAT_ALWAYS_FIT: usize = 1000;
/// What key tables may hold there, without the tenth that is kept for small streams. Topics' tables take their part of it.
const LEAST_KEY_BYTES: usize = (64 << 10) * 9 / 10;

/// A producer that gave up at will would break no other promise, so each failure must have its cause.
fn check_has_cause(id: WriteId, stream: Option<&str>, reason: Reason, checker: &Checker) -> Checked<Reason> {
    let write = &checker.history[id];
    let has_cause = match &reason {
        Reason::Deadline => write.deadline.is_some(),
        Reason::EarlierGivenUp => true,
        Reason::OutOfSequence { expected } => {
            checker.check_last_key_seq(&write.reading.van.key(), write.sent_at, expected.checked_sub(1))?;
            write.reading.key_seq.is_some_and(|own| own != *expected)
        }
        Reason::NoRoomForKey => {
            checker.check_last_key_seq(&write.reading.van.key(), write.sent_at, None)?;
            let numbered = checker.history.iter().filter(|(_, other)| other.reading.key_seq.is_some());
            let vans: FastSet<_> = numbered.map(|(_, other)| other.reading.van).collect();
            let room_bytes = LEAST_KEY_BYTES.saturating_sub(checker.topics_key_bytes);
            write.reading.key_seq.is_some()
                && vans.len() > KEYS_THAT_ALWAYS_FIT * room_bytes / LEAST_KEY_BYTES
        }
        Reason::KeyMayHaveExpired => {
            write.reading.key_seq.is_some()
                && (checker.clocks.do_keys_expire()
                    || checker.clocks.stream_with_own_expiry.is_some_and(|it| stream == Some(it))
                    || checker.lineage.may_have_lost(write.reading.van.hash(), ..))
        }
        Reason::Passed => write.reading.key_seq.is_some(),
        Reason::Expired => checker.lineage.has_forgotten(write.reading.van.hash()),
        Reason::StreamDeleted => checker.lineage.has_deleted_any(),
        Reason::Cluster(refusal) => {
            matches!(**refusal, Refusal::UnknownStream(_)) && checker.lineage.has_deleted_any()
        }
        _ => false,
    };
    require!(Saved, has_cause, "{id} failed without cause: {reason}");
    Ok(reason)
}
