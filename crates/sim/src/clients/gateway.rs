//! A pool of producers.

use std::time::Duration;

use tidelog_client::machine::{Endpoints, Pool, PoolOptions, PoolStats, ProducerHandle};
use tidelog_client::{Outcome, Reason, Write};
use tidelog_protocol::FastSet;
use tidelog_protocol::Instant;
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::wire::Refusal;

use super::{Client, Moment};
use crate::check::Checker;
use crate::{Answer, Checked, History, Reading, WriteId, require};

pub(crate) struct Gateway {
    pool: Pool<WriteId>,
    options: PoolOptions,
    producers: Vec<Producer>,
    /// The writes that this life of the process owes an answer.
    pub unanswered: Vec<WriteId>,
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
        Self { producers: streams.into_iter().map(open).collect(), pool, options, unanswered: Vec::new() }
    }

    /// The same program, remembering nothing.
    pub fn restart(&mut self, endpoints: Endpoints, history: &mut History) {
        let streams = self.producers.drain(..).map(|producer| producer.stream).collect();
        *self = Self::start(endpoints, self.options, streams, history);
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
        let write = Write { key_seq: reading.key_seq, deadline, ..Write::new(&key, &value) };
        self.pool.submit(moment.local.instant, producer.handle, id, write).ok()?;
        history.start(moment.real, producer.name, reading, deadline);
        self.unanswered.push(id);
        Some(id)
    }
}

impl Client for Gateway {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.pool
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        let wake_at = self.pool.turn(moment.local, net);
        while let Some((id, outcome)) = self.pool.next_outcome() {
            tracing::debug!("{id}: {outcome:?}");
            self.unanswered.retain(|open| *open != id);
            let answer = match outcome {
                Outcome::Saved { partition, offset } => Answer::Saved(partition, offset),
                Outcome::Refused(reason) => Answer::Refused(check_has_cause(id, reason, checker)?),
                Outcome::Unknown(reason) => Answer::Unknown(check_has_cause(id, reason, checker)?),
            };
            checker.on_answer(moment.real, id, answer)?;
        }
        Ok(wake_at)
    }
}

/// In the least memory that a node can be given.
const KEYS_THAT_ALWAYS_FIT: usize = 1000;

/// A producer that gave up at will would break no other promise, so each failure must have its cause.
fn check_has_cause(id: WriteId, reason: Reason, checker: &Checker) -> Checked<Reason> {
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
            write.reading.key_seq.is_some() && vans.len() > KEYS_THAT_ALWAYS_FIT
        }
        Reason::KeyMayHaveExpired => {
            write.reading.key_seq.is_some()
                && (checker.clocks.do_keys_expire()
                    || checker.lineage.may_have_lost(write.reading.van.hash(), ..))
        }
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
