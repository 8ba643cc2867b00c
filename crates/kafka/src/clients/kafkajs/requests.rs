//! KafkaJS's requests, which are judged as a whole before any of their batches is queued. It takes back all of a request if
//! any of it fails, and a batch that was stored by then would make its retry fail for good.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::ProduceResponse;
use kafka_protocol::messages::produce_request::TopicProduceData;
use kafka_protocol::messages::produce_response::PartitionProduceResponse;
use tidelog_client::{AppendError, Sequence};
use tidelog_protocol::wire::{Caution, Look, Unheard};
use tidelog_protocol::{Fingerprint, Fingerprints, Record, Timestamp};
use tokio::time::Instant;

use crate::clients::kafkajs::contests::{Contests, Ending, Fate, Print};
use crate::clients::kafkajs::stalls::{Numbers, Turn};
use crate::context::Context;
use crate::error::{Error, Result};
use crate::produce::idempotent::epoch_bumps::any_but_zero;
use crate::produce::idempotent::numbered;
use crate::records::Batch;
use crate::topic::Topic;
use crate::{PATIENCE, lock};

pub(crate) const SPARED: ResponseError = ResponseError::NotEnoughReplicas;

/// What a request has for one topic.
struct TopicPart {
    topic: Topic,
    producer: u64,
    /// Each batch's slot, first number and records.
    batches: Vec<(u32, u32, Fingerprint)>,
    /// Stands for all its records, if any [lacks a key](crate::clients::kafkajs::keyless).
    request: Option<u32>,
    /// Some of its batches differ only in their times, so a slot could be given the wrong one.
    has_twins: bool,
    numbers: Vec<Numbers>,
    /// Its records' latest time.
    made_at: Option<Timestamp>,
    /// The slots whose batches will be refused for good.
    bad: Vec<i32>,
}

/// Whether a request's producer still waits for it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Age {
    Fresh,
    /// It was sent after the last answer, but the network may have held it since.
    MayBeStale,
    /// It was sent before that answer, or has lain through a pause.
    MayBeGivenUp,
}

/// What has been made of a request.
pub(crate) struct Judged {
    /// Each topic's [request](Caution::request). With an error, nothing may be queued.
    pub requests: Result<Vec<Option<u32>>>,
    /// Its producer is known to have sent it after a contest.
    pub is_listening: bool,
    turn: Option<Turn>,
    is_keyless: bool,
    /// Each by its topic's place and its slot.
    bad: BTreeSet<(usize, i32)>,
}

impl Judged {
    /// Whether this batch must not be stored, since another's refusal will fail the send. A later connection would not know
    /// that, and its slot would await its retry.
    pub fn spares(&self, place: usize, slot: i32) -> bool {
        !self.bad.is_empty() && !self.bad.contains(&(place, slot))
    }

    /// KafkaJS goes by the first error, and a client that only looks like it retries the batches that were spared.
    pub fn put_refusals_first(&self, response: &mut ProduceResponse) {
        if !self.bad.is_empty() {
            let is_spared = |it: &PartitionProduceResponse| it.error_code == SPARED.code();
            response.responses.iter_mut().for_each(|it| it.partition_responses.sort_by_key(is_spared));
            response.responses.sort_by_key(|it| it.partition_responses.iter().all(is_spared));
        }
    }

    /// Its answer is ready. The next request waits until this is dropped.
    pub async fn before_answer(&self, cx: &Context, has_failed: bool) {
        let (Some(turn), stalls) = (&self.turn, &cx.connection.client.stalls) else { return };
        if self.is_keyless {
            stalls.insist();
        }
        if has_failed || self.is_keyless {
            Box::pin(stalls.before_answer(turn, || cx.connection.plain.stay.is_reading())).await;
        }
        if !has_failed {
            stalls.on_saved(turn);
        }
    }
}

pub(crate) async fn judge(cx: &Context, written: &[TopicProduceData]) -> Judged {
    let judged = Judged {
        requests: Ok(Vec::new()),
        is_listening: false,
        turn: None,
        is_keyless: false,
        bad: BTreeSet::new(),
    };
    let may_be_kafkajs = |it: &Contests| it.may_be_kafkajs(cx.version, true) && !it.is_an_older_client(0);
    if cx.write.is_none() || !may_be_kafkajs(&lock(&cx.connection.client.contests)) {
        return judged;
    }
    Box::pin(look_closer(cx, written, judged)).await
}

async fn look_closer(cx: &Context, written: &[TopicProduceData], mut judged: Judged) -> Judged {
    let connection = &cx.connection;
    let (mut parts, has_just_paused) = (Vec::new(), connection.node.has_just_paused());
    for data in written {
        match TopicPart::of(cx, data).await {
            Ok(part) => parts.push(part),
            Err(error) => return Judged { requests: Err(error), ..judged },
        }
    }
    let numbers = Vec::from_iter(parts.iter().flatten().flat_map(|it| it.numbers.iter().copied()));
    if !numbers.is_empty() {
        let made_at = parts.iter().flatten().filter_map(|it| it.made_at).max();
        judged.turn =
            connection.client.stalls.take_turn(numbers, (made_at, numbered::is_young(made_at))).await;
    }
    if judged.turn.as_ref().is_some_and(|it| it.may_have_missed_answer) {
        lock(&connection.client.contests).on_given_up();
        lock(&connection.client.keyless).on_given_up();
        lock(&connection.idempotent.epoch_bumps).on_unanswered();
    }
    judged.is_keyless = parts.iter().flatten().any(|it| it.request.is_some());
    for (place, part) in parts.iter().enumerate().filter_map(|(place, it)| Some((place, it.as_ref()?))) {
        if lock(&connection.client.keyless).new_producer != Some(part.producer) {
            judged.bad.extend(part.bad.iter().map(|slot| (place, *slot)));
        }
    }
    // Its retry may be stored already, in other slots, and its producer may have gone on from that.
    let has_left = || judged.is_keyless && connection.client.stalls.has_hung_up();
    let age = match &judged.turn {
        _ if has_just_paused => Age::MayBeGivenUp,
        Some(turn) if turn.is_blind => Age::MayBeGivenUp,
        Some(turn) if turn.may_be_stale => Age::MayBeStale,
        _ => Age::Fresh,
    };
    if !has_left() {
        judged.is_listening = lock(&connection.client.contests).on_request();
        judged.requests = judge_parts(cx, parts, (judged.is_listening, age)).await;
    }
    if has_left() {
        judged.requests = Err(ResponseError::NotLeaderOrFollower.into());
    }
    judged
}

async fn judge_parts(
    cx: &Context,
    parts: Vec<Option<TopicPart>>,
    (is_listening, age): (bool, Age),
) -> Result<Vec<Option<u32>>> {
    let count: usize = parts.iter().flatten().map(|it| it.batches.len()).sum();
    let verdict = async {
        for part in parts.iter().flatten() {
            part.catch_up(cx, age).await?;
        }
        if parts.iter().flatten().any(|it| it.is_unconfirmed(cx)) {
            let why = "these records may have been held on their way, so send them again";
            return Err(Error::new(ResponseError::NotEnoughReplicas, why));
        }
        for part in parts.iter().flatten() {
            part.refuse_if_moved(cx, parts.len() > 1)?;
        }
        for part in parts.iter().flatten().filter(|_| count > 1 && !is_listening) {
            part.refuse_if_contested(cx).await?;
        }
        Ok(())
    };
    let verdict: Result<()> = verdict.await;
    for TopicPart { topic, producer, batches, .. } in parts.iter().flatten().filter(|_| verdict.is_err()) {
        let mut contests = lock(&cx.connection.client.contests);
        batches
            .iter()
            .for_each(|(slot, ..)| _ = contests.on_taken_back(((topic.stream.id, *slot), *producer)));
    }
    verdict?;
    let connection = match parts.len() {
        1 => None,
        _ => Some(lock(&cx.connection.idempotent.epoch_bumps).connection() & Caution::CONNECTION_IN_REQUEST),
    };
    let named = |request| connection.map_or(request, |it| request & !Caution::CONNECTION_IN_REQUEST | it);
    Ok(parts.into_iter().map(|it| it?.request.map(named)).collect())
}

impl TopicPart {
    /// Unless it is not an idempotent KafkaJS's.
    async fn of(cx: &Context, data: &TopicProduceData) -> Result<Option<Self>> {
        let (mut request, mut lacks_a_key, mut batches, mut id) = (0u32, false, Vec::new(), None);
        let (mut prints, mut numbers, mut made_at, mut bad) = (BTreeSet::new(), Vec::new(), None, Vec::new());
        let mut topic = None;
        for slot in &data.partition_data {
            let Ok(batch) = Batch::decode(slot.records.as_deref().unwrap_or_default()) else { continue };
            let Some(sequence @ Sequence { producer, epoch: 0, first }) =
                batch.sequence.filter(|_| batch.has_latest_time)
            else {
                return Ok(None);
            };
            if topic.is_none() {
                topic = Some(cx.session.topic(&data.name).await);
            }
            let batch = topic.iter().flatten().fold(batch, |it, topic| it.within(topic.bounds()));
            let mut all = Fingerprints::default();
            // A bad batch is refused when it is queued.
            let is_sound = batch.for_each::<ResponseError>(|record| {
                all.add(&record);
                made_at = made_at.max(record.created_at);
                let timeless = Fingerprints::of_one(&Record { created_at: None, ..record });
                (request, lacks_a_key) =
                    (request.wrapping_add(timeless.short() as u32), lacks_a_key || record.null_key);
                record.is_within_limits().then_some(()).ok_or(ResponseError::InvalidRecord)
            });
            bad.extend(is_sound.is_err().then_some(slot.index));
            id = Some(producer);
            numbers.push((slot.index as u32, first, sequence.after(batch.count as u32).first));
            let (records, times) = all.finish();
            prints.insert((records, times));
            batches.push((slot.index as u32, first, records));
            tokio::task::yield_now().await;
        }
        let Some((producer, topic)) = id.zip(topic) else { return Ok(None) };
        let topic = match topic {
            Err(error) if !error.kind.is_retriable() => return Ok(None),
            topic => topic?,
        };
        batches.retain(|(slot, ..)| *slot < topic.slots.count());
        let request = (lacks_a_key && topic.slots.count() > 1).then_some(request);
        let has_twins = BTreeSet::from_iter(prints.iter().map(|it| it.0)).len() < prints.len();
        let numbers = numbers
            .into_iter()
            .map(|(slot, first, next)| (((topic.stream.id, slot), producer), first, next))
            .collect();
        Ok(Some(Self { topic, producer, batches, request, has_twins, numbers, made_at, bad }))
    }

    /// Learns what earlier connections may have stored of records without a key.
    async fn catch_up(&self, cx: &Context, age: Age) -> Result<()> {
        let (keyless, writer) = (&cx.connection.client.keyless, (self.topic.stream.id, self.producer));
        if self.request.is_none() {
            return Ok(());
        }
        // This one may have been held in its turn, so it goes on in the turn which it confirms.
        let confirms = age != Age::MayBeGivenUp && lock(keyless).confirm(writer);
        if lock(keyless).should_ask(writer) {
            let told = self.ask_slots(cx, if confirms { Age::MayBeGivenUp } else { age }).await?;
            lock(keyless).on_told(Instant::now(), writer, &told);
        }
        Ok(())
    }

    fn is_unconfirmed(&self, cx: &Context) -> bool {
        self.request.is_some()
            && lock(&cx.connection.client.keyless).is_unconfirmed((self.topic.stream.id, self.producer))
    }

    /// Fails if its records may be stored in other slots.
    fn refuse_if_moved(&self, cx: &Context, has_several_topics: bool) -> Result<()> {
        let (Context { connection, .. }, Self { topic, producer, .. }) = (cx, self);
        let Some(request) = self.request else { return Ok(()) };
        let writer = (topic.stream.id, *producer);
        let batches = self.batches.iter().map(|&(slot, _, records)| (slot, Unheard::new(request, records)));
        let batches = batches.filter(|_| !self.has_twins).collect();
        let any = if has_several_topics { Caution::CONNECTION_IN_REQUEST } else { 0 };
        let requests = request & !any..=request | any;
        let holders = lock(&connection.client.keyless).holders(Instant::now(), (writer, requests), &batches);
        if holders.is_empty() {
            return Ok(());
        }
        let mut contests = lock(&connection.client.contests);
        for (slot, records) in holders {
            let copy = Print { counter: ((writer.0, slot), *producer), records };
            contests.on_answer(copy, Fate::MayBeStored, Ending::Failed);
        }
        let why = "these records are probably stored in other partitions, by a try that had no answer";
        Err(Error::new(ResponseError::UnknownServerError, why))
    }

    /// Begins a turn, and gives the batches of earlier ones that may have had no answer. A request that may be given up
    /// goes on in the turn that it has, since its producer may have left for a later one.
    async fn ask_slots(&self, cx: &Context, age: Age) -> Result<Vec<(u32, Unheard)>> {
        let may_be_given_up = age == Age::MayBeGivenUp;
        let (writer, stream) = (&cx.session.writer, &self.topic.stream);
        let (mut slots, mut told) = (Vec::from_iter(0..self.topic.slots.count()), Vec::new());
        let (keyless, own, mut first) =
            (&cx.connection.client.keyless, (stream.id, self.producer), Look::Request(0));
        if may_be_given_up && !lock(keyless).has_a_turn(own) {
            return Err(ResponseError::NotEnoughReplicas.into());
        } else if !may_be_given_up && lock(keyless).takes_turns() {
            let turns = writer.look(stream, (&slots, self.producer), Look::Turn, PATIENCE).await?;
            let last = turns.iter().map(|(_, it)| it.0).max().unwrap_or(0);
            first = Look::Begin(Look::turn_after(last, any_but_zero() as u16));
        }
        for look in [first].into_iter().chain((1..).map(Look::Request)) {
            let found = writer.look(stream, (&slots, self.producer), look, PATIENCE).await?;
            slots = found.iter().map(|(slot, _)| *slot).collect();
            told.extend(found);
            if slots.is_empty() {
                break;
            }
        }
        if let Look::Begin(turn) = first {
            lock(keyless).on_turn_begun(own, turn as u16, age == Age::MayBeStale);
        }
        Ok(told)
    }

    /// Fails if a slot would [contest](crate::clients::kafkajs::contests) its batch, for one that an earlier connection has left there.
    async fn refuse_if_contested(&self, cx: &Context) -> Result<()> {
        let (Context { session, connection, .. }, Self { topic, producer, batches, .. }) = (cx, self);
        if lock(&connection.client.keyless).new_producer == Some(*producer) {
            return Ok(());
        }
        let is_open = |slot: &u32| {
            lock(&connection.client.contests).may_be_contested(((topic.stream.id, *slot), *producer))
        };
        let slots = Vec::from_iter(batches.iter().map(|it| it.0).filter(is_open));
        let latest = session.writer.look(&topic.stream, (&slots, *producer), Look::Numbers, PATIENCE).await?;
        let latest = BTreeMap::from_iter(latest);
        let is_contested = |&(slot, first, records): &(u32, u32, Fingerprint)| {
            latest.get(&slot).is_some_and(|it| it.number() == first && *it != Unheard::new(first, records))
        };
        if batches.iter().any(is_contested) {
            lock(&connection.client.contests).on_contested();
            return Err(AppendError::Contested.into());
        }
        Ok(())
    }
}
