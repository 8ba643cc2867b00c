//! An idempotent producer's batches: what the gateway tells their slots, and what it learns from the answers.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::TopicProduceData;
use tidelog_client::{AppendError, Appending, Sequence, SlotBatch};
use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::wire::{Caution, Library, Times, Unheard};
use tidelog_protocol::{Fingerprints, Record};

use crate::contests::Print;
use crate::context::Context;
use crate::error::{Error, Result};
use crate::gaps::Age;
use crate::records::Batch;
use crate::topic::Topic;
use crate::{PATIENCE, lock};

/// With `socket.max.fails=0`, librdkafka gives a request up when its records time out, and stays connected. None that is
/// younger than this has been through that.
const YOUNG: Duration = Duration::from_millis(500);

/// One that is on its way to its slot.
pub(super) struct Numbered {
    appending: Appending,
    slot: u32,
    sequence: Sequence,
    library: Library,
    since: Instant,
    /// If it may be from KafkaJS.
    print: Option<Print>,
}

/// `ours` has the records of `theirs`. Its request `is_listening` if it follows a contest, and may have been [judged as a whole](judge_keyless).
pub(super) fn append(
    cx: &Context,
    (topic, slot): (&Topic, u32),
    (theirs, sequence): (&Batch<'_>, Sequence),
    mut ours: SlotBatch,
    (is_listening, has_several_topics, request): (bool, bool, Option<u32>),
) -> Numbered {
    let (Context { session, connection, .. }, slot_id) = (cx, (topic.stream.id, slot));
    let may_be_kafkajs = lock(&connection.contests).may_be_kafkajs(cx.version, theirs.has_latest_time);
    let library = lock(&connection.software).library(
        may_be_kafkajs,
        theirs.has_latest_time,
        (cx.version, sequence.epoch),
    );
    let print = (library == Library::KafkaJs).then(|| Print::new(slot_id, sequence, request, ours.records()));
    let mut caution = match &print {
        Some(print) => lock(&connection.contests).caution(print, is_listening),
        None if library == Library::Sarama => Caution { times: Times::Restamped, ..Caution::default() },
        None => Caution::default(),
    };
    caution.may_be_sent_twice = has_several_topics && library == Library::KafkaJs;
    (caution.library, caution.request) = (library, request);
    (caution.connection, caution.doubts_new_epochs) = {
        let doubts = lock(&connection.doubts);
        (doubts.connection(), doubts.may_be_retry(slot_id, sequence))
    };
    caution.may_ignore_answers = library == Library::Librdkafka && sequence.first == 0 && !is_young(&ours);
    ours.caution = caution;
    let appending = session.writer.append(&topic.stream, ours, Some(sequence), PATIENCE);
    Numbered { appending, slot, sequence, library, since: Instant::now(), print }
}

/// What stands for all of a request's records for a topic, if they are KafkaJS's and any [lacks a key](crate::keyless).
/// If this fails, none of the request may be queued.
pub(super) async fn judge_keyless(cx: &Context, data: &TopicProduceData) -> Result<Option<u32>> {
    let Context { session, connection, .. } = cx;
    if !lock(&connection.contests).may_be_kafkajs(cx.version, true) {
        return Ok(None);
    }
    let (mut request, mut lacks_a_key, mut prints) = (0u32, false, Vec::new());
    for slot in &data.partition_data {
        let Ok(batch) = Batch::decode(slot.records.as_deref().unwrap_or_default()) else { continue };
        let Some(sequence) = batch.sequence.filter(|it| it.epoch == 0 && batch.has_latest_time) else {
            return Ok(None);
        };
        let (mut all, mut earliest_ms) = (Fingerprints::default(), u64::MAX);
        // A bad batch is refused when it is queued.
        _ = batch.for_each::<ResponseError>(|record| {
            all.add(&record);
            request = request
                .wrapping_add(Fingerprints::of_one(&Record { created_at: None, ..record }).short() as u32);
            (lacks_a_key, earliest_ms) =
                (lacks_a_key || record.null_key, earliest_ms.min(record.created_at.unwrap_or_default().0));
            Ok(())
        });
        prints.push((slot.index as u32, sequence.producer, all.finish().0, earliest_ms));
        tokio::task::yield_now().await;
    }
    let Some(&(_, producer, ..)) = prints.first().filter(|_| lacks_a_key) else { return Ok(None) };
    let topic = session.topic(&data.name).await?;
    if topic.slots.count() == 1 {
        return Ok(None);
    }
    let writer = (topic.stream.id, producer);
    if lock(&connection.keyless).should_ask(writer) {
        let told = session.writer.unheard(&topic.stream, producer, PATIENCE).await?;
        lock(&connection.keyless).on_told(Instant::now(), writer, &told);
    }
    let is_repeated = BTreeSet::from_iter(prints.iter().map(|it| it.2)).len() < prints.len();
    let batches =
        prints.into_iter().map(|(slot, _, records, ms)| (slot, Unheard::new(request, records, ms, false)));
    let batches = if is_repeated { Default::default() } else { batches.collect() };
    let holders = lock(&connection.keyless).holders(Instant::now(), writer, &batches);
    if !holders.is_empty() {
        holders
            .into_iter()
            .for_each(|slot| lock(&connection.contests).on_taken_back((writer.0, slot), producer));
        let why = "these records are probably stored in other partitions, by a try that had no answer";
        return Err(Error::new(ResponseError::UnknownServerError, why));
    }
    Ok(Some(request))
}

fn is_young(batch: &SlotBatch) -> bool {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let made_at = batch.records().next().and_then(|it| it.created_at);
    made_at.is_some_and(|at| Duration::from_millis(at.0).abs_diff(now) < YOUNG)
}

/// What has become of a request's batches. KafkaJS sends them all again if the first that fails may be retried.
#[derive(Default)]
pub(super) struct Outcomes {
    /// Each that may be from KafkaJS, with its outcome.
    prints: Vec<(Print, std::result::Result<u64, AppendError>)>,
    /// Those that may be stored under an earlier epoch.
    doubted: Vec<(crate::keeping::Slot, Sequence)>,
}

impl Outcomes {
    /// The outer error is one that needs no more thought.
    pub async fn wait_for(
        &mut self,
        Numbered { appending, slot, sequence, library, since, print }: Numbered,
        topic: &Topic,
        Context { session, connection, .. }: &Context,
    ) -> Result<std::result::Result<u64, AppendError>> {
        let (outcome, slot_id, producer) = (appending.await, (topic.stream.id, slot), sequence.producer);
        self.prints.extend(print.map(|it| (it, outcome.clone())));
        // If it has been sent twice, a refusal of one copy says nothing of the other.
        if outcome == Err(AppendError::TimedOut) || outcome.is_err() && since.elapsed() >= ACK_TIMEOUT {
            lock(&connection.doubts).on_unanswered();
        }
        match outcome {
            Ok(_) | Err(AppendError::AlreadyStored | AppendError::TimedOut) => {
                lock(&connection.doubts).on_stored(slot_id, producer);
            }
            Err(AppendError::MayBeStored) => {
                self.doubted.push((slot_id, sequence));
                session.gaps.on_refused(producer);
            }
            Err(AppendError::Gap) => {
                let age =
                    lock(&connection.gap_ages).on_gap(Instant::now(), (&topic.stream.name, slot), sequence);
                if age == Age::Old && library == Library::Librdkafka {
                    // It sends in order. So if it has no earlier batch, none that has failed here may hold this one back.
                    session.writer.on_given_up(&topic.stream.name, slot, producer);
                }
                return Err(Error::new(session.gaps.error_for(producer, library, age), AppendError::Gap));
            }
            // Kafka's error for that would be fatal to it.
            Err(AppendError::Behind) if library == Library::Librdkafka => {
                session.gaps.on_refused(producer);
                return Err(Error::new(ResponseError::UnknownServerError, AppendError::Behind));
            }
            Err(_) => {}
        }
        Ok(outcome)
    }

    /// The refusals for good will not be sent after all.
    pub fn withdraw_refusals(&mut self) {
        self.doubted.clear();
    }

    /// The request is about to be answered with these errors.
    pub fn report(self, Context { connection, .. }: &Context, errors: &[ResponseError]) {
        self.doubted.into_iter().for_each(|(slot, it)| lock(&connection.doubts).on_refused(slot, it));
        if self.prints.is_empty() {
            return;
        }
        let (mut contests, mut keyless, now) =
            (lock(&connection.contests), lock(&connection.keyless), Instant::now());
        let is_for_good = errors.first().map(|it| !it.is_retriable());
        for (print @ Print { slot: (topic, slot), sequence, unheard, .. }, outcome) in &self.prints {
            let (place, may_be_taken) =
                (((*topic, sequence.producer), *slot), matches!(outcome, Ok(_) | Err(AppendError::TimedOut)));
            if may_be_taken {
                contests.on_taken(print);
            }
            if is_for_good == Some(true) && (may_be_taken || *outcome == Err(AppendError::MayBeStored)) {
                contests.on_failed(print);
            }
            if is_for_good.is_some() {
                contests.on_taken_back(print.slot, sequence.producer);
            }
            match (is_for_good, *unheard) {
                (None, Some(batch)) => keyless.on_heard(place, batch),
                (Some(false), Some(batch)) if may_be_taken => keyless.on_unheard(now, place, batch),
                _ => {}
            }
        }
        let contested = self.prints.iter().filter(|(_, it)| *it == Err(AppendError::Contested)).count();
        if contested > 0 && contested == errors.len() {
            contests.on_contested(self.prints.into_iter().map(|(print, _)| print).collect());
        }
    }
}
