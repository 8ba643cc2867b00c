//! An idempotent producer's batches: what the gateway tells their slots, and what it learns from the answers.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use kafka_protocol::ResponseError;
use tidelog_client::{AppendError, Appending, Sequence, SlotBatch};
use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::wire::{Caution, Library, Times};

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

/// `ours` has the records of `theirs`. Its request `is_listening` if it follows a contest.
pub(super) async fn append(
    cx: &Context,
    (topic, slot): (&Topic, u32),
    (theirs, sequence): (&Batch<'_>, Sequence),
    mut ours: SlotBatch,
    is_listening: bool,
) -> Result<Numbered> {
    let (Context { session, connection, .. }, slot_id) = (cx, (topic.stream.id, slot));
    let may_be_kafkajs = lock(&connection.contests).may_be_kafkajs(cx.version, theirs.has_latest_time);
    let library = lock(&connection.software).library(may_be_kafkajs, theirs.has_latest_time);
    let print = (library == Library::KafkaJs).then(|| Print::new(slot_id, sequence, ours.records()));
    let mut caution = match &print {
        Some(print) => lock(&connection.contests).caution(print, is_listening),
        None if library == Library::Sarama => Caution { times: Times::Restamped, ..Caution::default() },
        None => Caution::default(),
    };
    caution.library = library;
    (caution.connection, caution.doubts_new_epochs) = {
        let doubts = lock(&connection.doubts);
        (doubts.connection(), doubts.may_be_retry(slot_id, sequence))
    };
    caution.may_ignore_answers = library == Library::Librdkafka && sequence.first == 0 && !is_young(&ours);
    if let Some(print) = print.filter(|it| it.lacks_a_key && topic.slots.count() > 1) {
        let writer = (topic.stream.id, sequence.producer);
        if lock(&connection.keyless).should_ask(writer) {
            let asking =
                session.writer.unheard(&topic.stream, (sequence.producer, caution.connection), PATIENCE);
            let told = Box::pin(asking).await?;
            lock(&connection.keyless).on_told(Instant::now(), writer, &told);
        }
        if lock(&connection.keyless).may_be_stored(Instant::now(), writer, slot, print.unheard) {
            let why = "these records are probably stored in another partition, by a try that had no answer";
            return Err(Error::new(ResponseError::UnknownServerError, why));
        }
    }
    ours.caution = caution;
    let appending = session.writer.append(&topic.stream, ours, Some(sequence), PATIENCE);
    Ok(Numbered { appending, slot, sequence, library, since: Instant::now(), print })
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
        let (is_for_good, mut seen) =
            (errors.first().map(|it| !it.is_retriable()), std::collections::BTreeSet::new());
        for (print @ Print { slot: (topic, slot), sequence, unheard, lacks_a_key, .. }, outcome) in
            &self.prints
        {
            let (writer, may_be_taken) =
                ((*topic, sequence.producer), matches!(outcome, Ok(_) | Err(AppendError::TimedOut)));
            if may_be_taken {
                contests.on_taken(print);
            }
            match is_for_good {
                Some(true) if may_be_taken || *outcome == Err(AppendError::MayBeStored) => {
                    contests.on_failed(print)
                }
                Some(false) if *lacks_a_key && !seen.insert((writer, unheard.records())) => {
                    keyless.on_repeated(now, writer, *unheard);
                }
                Some(false) if *lacks_a_key && may_be_taken => {
                    keyless.on_unheard(now, writer, *slot, *unheard)
                }
                None => keyless.on_heard(writer, *slot, *unheard),
                _ => {}
            }
        }
        let contested = self.prints.iter().filter(|(_, it)| *it == Err(AppendError::Contested)).count();
        if contested > 0 && contested == errors.len() {
            contests.on_contested(self.prints.into_iter().map(|(print, _)| print).collect());
        }
    }
}
