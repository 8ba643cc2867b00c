//! An idempotent producer's batches: what the gateway tells their slots, and what it learns from the answers.

use std::time::{Duration, UNIX_EPOCH};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::ProduceResponse;
use kafka_protocol::messages::produce_request::TopicProduceData;
use tidelog_client::{AppendError, Appending, Sequence, SlotBatch, ambient};
use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::wire::{Caution, Habit, Unheard};
use tidelog_protocol::{Fingerprints, Timestamp};
use tokio::time::Instant;

use super::equal_records::Sums;
use crate::clients::kafkajs::contests::{Ending, Fate, Print};
use crate::clients::sarama;
use crate::clients::table::{Quirk, Software};
use crate::context::Context;
use crate::error::{Error, Result};
use crate::produce::idempotent::out_of_order::Age;
use crate::records::Batch;
use crate::topic::{Slot, Topic};
use crate::{PATIENCE, lock};

/// With `socket.max.fails=0`, librdkafka gives a request up when its records time out, and stays connected. None that is
/// younger than this has been through that.
pub(crate) const YOUNG: Duration = Duration::from_millis(500);

/// One that is on its way to its slot.
pub(crate) struct Numbered {
    appending: Appending,
    slot: u32,
    sequence: Sequence,
    library: Software,
    since: Instant,
    /// If it may be from KafkaJS.
    print: Option<Print>,
    /// As its slot was told.
    caution: Caution,
    sums: Option<Sums>,
}

impl Numbered {
    pub fn producer(&self) -> u64 {
        self.sequence.producer
    }
}

/// `ours` has the records of `theirs`. Its request `is_listening` if it follows a contest, and may have been [judged as a whole](crate::clients::kafkajs::requests::judge).
pub(crate) fn append(
    cx: &Context,
    (topic, slot): (&Topic, u32),
    (theirs, sequence): (&Batch<'_>, Sequence),
    mut ours: SlotBatch,
    (is_listening, has_several_topics, request): (bool, bool, Option<u32>),
) -> Result<Numbered> {
    let (Context { session, connection, .. }, slot_id) = (cx, (topic.stream.id, slot));
    let may_be_kafkajs = lock(&connection.client.contests).may_be_kafkajs(cx.version, theirs.has_latest_time);
    let is_older = lock(&connection.client.contests).is_an_older_client(sequence.epoch);
    let library = lock(&connection.client.software).of_batch(
        may_be_kafkajs && !is_older,
        theirs.has_latest_time,
        (cx.version, sequence.epoch),
        &cx.client_id,
    );
    let habits = library.habits();
    if theirs.is_transactional {
        crate::transactions::holders::admit(cx, sequence)?;
        let connection = lock(&connection.idempotent.epoch_bumps).connection();
        let abort = lock(&cx.connection.idempotent.aborts).on_batch(slot_id, sequence);
        let caution =
            Caution { connection, ..crate::transactions::batches::caution(cx, library) }.sent_after(abort);
        let made_at = ours.records().filter_map(|it| it.created_at).max();
        let caution = caution.prompt(super::aborts::is_prompt(cx, made_at));
        ours.caution = caution;
        let appending = session.writer.append(&topic.stream, ours, Some(sequence), PATIENCE);
        return Ok(Numbered {
            appending,
            slot,
            sequence,
            library,
            since: Instant::now(),
            print: None,
            caution,
            sums: None,
        });
    }
    let print = habits.has(Habit::RenumbersRetries).then(|| {
        let mut all = Fingerprints::default();
        ours.records().for_each(|it| all.add(&it));
        Print { counter: (slot_id, sequence.producer), records: Unheard::new(0, all.finish().0).records() }
    });
    let mut caution = match &print {
        Some(print) => lock(&connection.client.contests).caution(print, is_listening),
        None if habits.has(Habit::RestampsRetries) => {
            if !lock(&connection.client.sarama).admits(slot_id, sequence) {
                return Err(AppendError::Behind.into());
            }
            Caution {
                times: sarama::times_of(*lock(&connection.client.software), sequence),
                ..Caution::default()
            }
        }
        None => Caution::default(),
    };
    caution.may_be_sent_twice = has_several_topics && print.is_some();
    (caution.habits, caution.request) = (habits, request);
    caution.turn =
        request.map_or(0, |_| lock(&connection.client.keyless).turn((slot_id.0, sequence.producer)));
    (caution.connection, caution.may_repeat_old_epoch) = {
        let epoch_bumps = lock(&connection.idempotent.epoch_bumps);
        (
            if request.is_some() { 0 } else { epoch_bumps.connection() },
            epoch_bumps.may_be_retry(slot_id, sequence),
        )
    };
    let mut sums = None;
    if library.has(Quirk::MayIgnoreAnswers) {
        (caution.may_ignore_answers, sums) = may_repeat_an_answered_batch(cx, (slot_id, sequence), &ours);
    }
    ours.caution = caution;
    let appending = session.writer.append(&topic.stream, ours, Some(sequence), PATIENCE);
    Ok(Numbered { appending, slot, sequence, library, since: Instant::now(), print, caution, sums })
}

/// Whether a batch of a producer that may ignore answers is to be suspected of repeating one that this connection has answered.
fn may_repeat_an_answered_batch(
    cx: &Context,
    (slot, sequence): (Slot, Sequence),
    batch: &SlotBatch,
) -> (bool, Option<Sums>) {
    let mut equal_records = lock(&cx.connection.idempotent.equal_records);
    let made_at = batch.records().next().and_then(|it| it.created_at);
    let is_old = !is_young(made_at);
    if is_old {
        equal_records.on_old_batch(made_at);
    }
    let (is_cleared, sums) = equal_records.on_batch((slot, sequence.producer), batch.records());
    (sequence.first == 0 && is_old && !is_cleared, sums)
}

/// The sequence of each of a request's batches, if its client [infers acks](Quirk::InfersAcks).
pub(crate) fn sequences_if_acks_are_inferred(
    cx: &Context,
    written: &[TopicProduceData],
) -> Vec<Option<Sequence>> {
    let infers_acks = cx.client_has(Quirk::InfersAcks);
    let slots = written.iter().filter(|_| infers_acks).flat_map(|it| &it.partition_data);
    slots.map(|it| Batch::decode(it.records.as_deref()?).ok()?.sequence).collect()
}

/// Of the batches with those `sequences`, none is acknowledged if that would [imply](crate::clients::implied) another's ack.
pub(crate) fn withhold_acks(cx: &Context, response: &mut ProduceResponse, sequences: Vec<Option<Sequence>>) {
    let mut sequences = sequences.into_iter();
    for topic in &mut response.responses {
        for (slot, sequence) in topic.partition_responses.iter_mut().zip(&mut sequences) {
            let (place, error) =
                ((&**topic.name, slot.index as u32), ResponseError::try_from_code(slot.error_code));
            if sequence.is_some_and(|it| lock(&cx.connection.client.implied).withholds(place, it, error)) {
                (slot.error_code, slot.base_offset) = (ResponseError::RequestTimedOut.code(), -1);
                lock(&cx.connection.idempotent.epoch_bumps).on_unanswered();
            }
        }
    }
}

pub(crate) fn is_young(made_at: Option<Timestamp>) -> bool {
    let now = ambient::wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
    made_at.is_some_and(|at| Duration::from_millis(at.0).abs_diff(now) < YOUNG)
}

/// What has become of a request's batches. KafkaJS sends them all again if the first that fails may be retried.
#[derive(Default)]
pub(crate) struct Outcomes {
    /// Each that may be from KafkaJS, with its [request](Caution::request) and its fate.
    prints: Vec<(Print, Option<u32>, Fate)>,
    contested: usize,
    /// Those that may be stored under an earlier epoch.
    maybe_stored: Vec<(Slot, Sequence)>,
    /// Whether any was [abandoned](AppendError::Abandoned). No code may then say that this try stored nothing.
    pub has_abandoned: bool,
}

impl Outcomes {
    /// The outer error is one that needs no more thought.
    pub async fn wait_for(
        &mut self,
        batch: &mut Numbered,
        topic: &Topic,
        cx @ Context { session, connection, .. }: &Context,
    ) -> Result<std::result::Result<u64, AppendError>> {
        let mut outcome = (&mut batch.appending).await;
        if outcome == Err(AppendError::Abandoned) {
            (self.has_abandoned, outcome) = (true, Err(AppendError::MayBeStored));
        }
        let Numbered { slot, sequence, library, since, print, caution, .. } = *batch;
        let (slot_id, producer) = ((topic.stream.id, slot), sequence.producer);
        if let Some(sums) = batch.sums.take() {
            lock(&connection.idempotent.equal_records).on_answer((slot_id, sequence), sums, &outcome);
        }
        if caution.is_transactional && outcome.is_ok() {
            lock(&connection.idempotent.aborts).on_stored();
        }
        let fate = match outcome {
            Ok(_) => Fate::Stored,
            Err(AppendError::TimedOut) => Fate::TimedOut,
            Err(AppendError::MayBeStored) => Fate::MayBeStored,
            Err(_) => Fate::Refused,
        };
        self.prints.extend(print.map(|it| (it, caution.request, fate)));
        if caution.habits.has(Habit::RestampsRetries) && outcome.is_err() {
            lock(&connection.client.sarama).on_failed(slot_id, sequence);
        }
        self.contested += usize::from(outcome == Err(AppendError::Contested));
        if fate == Fate::MayBeStored && print.is_some() {
            connection.client.stalls.insist();
        }
        if caution.may_be_sent_twice && lock(&connection.client.keyless).new_producer != Some(producer) {
            lock(&connection.idempotent.epoch_bumps).on_copy_answered(since, caution.repeats_a_failure);
        }
        // If it has been sent twice, a refusal of one copy says nothing of the other.
        if outcome == Err(AppendError::TimedOut) || outcome.is_err() && since.elapsed() >= ACK_TIMEOUT {
            lock(&connection.idempotent.epoch_bumps).on_unanswered();
        }
        match outcome {
            Ok(_) | Err(AppendError::AlreadyStored | AppendError::TimedOut) => {
                lock(&connection.idempotent.epoch_bumps).on_stored(slot_id, producer);
            }
            Err(AppendError::MayBeStored) => {
                self.maybe_stored.push((slot_id, sequence));
                session.final_refusals.on_refused(producer);
            }
            Err(AppendError::Gap) => {
                let age = lock(&connection.idempotent.early_batches).on_early(
                    Instant::now(),
                    (&topic.stream.name, slot),
                    sequence,
                );
                if age == Age::Old && library.has(Quirk::RetriesInOrder) {
                    // It sends in order. So if it has no earlier batch, none that has failed here may hold this one back.
                    session.writer.on_given_up(&topic.stream.name, slot, producer);
                }
                return Err(Error::new(
                    session.final_refusals.error_for(producer, library, age),
                    AppendError::Gap,
                ));
            }
            // Kafka's error for that would be fatal to it.
            Err(AppendError::Behind) if library.has(Quirk::DiesIfCalledBehind) => {
                session.final_refusals.on_refused(producer);
                return Err(Error::new(ResponseError::UnknownServerError, AppendError::Behind));
            }
            Err(AppendError::Contested) if caution.is_transactional => {
                return Err(Box::pin(super::aborts::on_contested(cx, (topic, slot), (sequence, since))).await);
            }
            Err(AppendError::StaleEpoch) if print.is_some() && caution.request.is_some() => {
                lock(&connection.client.keyless).on_turn_lost((slot_id.0, producer), caution.turn);
                let why = "this producer has written through another connection since";
                return Err(Error::new(ResponseError::NotEnoughReplicas, why));
            }
            Err(_) => {}
        }
        Ok(outcome)
    }

    /// Whether the request may come again with no harm.
    pub fn may_be_retried(&self, cx: &Context) -> bool {
        let contests = lock(&cx.connection.client.contests);
        self.prints.iter().all(|(print, _, fate)| !fate.may_be_taken() || contests.may_await(*print))
    }

    /// The refusals for good will not be sent after all.
    pub fn withdraw_refusals(&mut self) {
        self.maybe_stored.clear();
    }

    /// The request is about to be answered with these errors.
    pub fn report(self, Context { connection, .. }: &Context, errors: &[ResponseError]) {
        self.maybe_stored
            .into_iter()
            .for_each(|(slot, it)| lock(&connection.idempotent.epoch_bumps).on_refused(slot, it));
        let ending = match errors.first() {
            None => Ending::Saved,
            Some(error) if error.is_retriable() => Ending::Retried,
            Some(_) => Ending::Failed,
        };
        let (mut contests, mut keyless, now) =
            (lock(&connection.client.contests), lock(&connection.client.keyless), Instant::now());
        if ending == Ending::Retried {
            keyless.on_trouble(now);
        }
        for (print @ Print { counter: ((topic, slot), producer), records }, request, fate) in self.prints {
            contests.on_answer(print, fate, ending);
            let place = ((topic, producer), slot);
            match (request.map(|it| Unheard::of(it, records)), ending, fate) {
                (Some(batch), Ending::Saved, _) => keyless.on_heard(place, batch),
                (Some(batch), Ending::Retried, Fate::Stored | Fate::TimedOut) => {
                    keyless.on_unheard(now, place, batch);
                }
                _ => {}
            }
        }
        if self.contested > 0 && self.contested == errors.len() {
            contests.on_contested();
        }
    }
}
