//! Writing: Produce and InitProducerId.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use futures_util::FutureExt;
use futures_util::future::{Shared, join_all};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{
    InitProducerIdRequest, InitProducerIdResponse, ProduceRequest, ProduceResponse, ProducerId, TopicName,
};
use tidelog_client::{AppendError, Appending, SlotBatch, TooLarge};
use tidelog_protocol::timing::{REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{MAX_KEY_BYTES, Record, Stream};
use tokio::time::{timeout, timeout_at};

use super::idempotent::numbered::{self, Numbered};
use crate::arrival::{Answer, Arrival, Pending};
use crate::brokers::departures::{should_put_off_refusal, should_refuse_batch};
use crate::brokers::redials;
use crate::clients::kafkajs::requests as kafkajs;
use crate::clients::software::{Software, first_epoch};
use crate::context::Context;
use crate::error::{Error, Result};
use crate::produce::claims::Allowance;
use crate::produce::plain::keeping::{Kept, Terms};
use crate::produce::plain::moves;
use crate::records::Batch;
use crate::session::Session;
use crate::topic::Topic;
use crate::{PATIENCE, TooLate, lock};

/// After one that takes this long to copy, other connections have their turn.
const LONG_BATCH: Duration = Duration::from_micros(200);
/// It outlasts a failover, and leaves the connection's other slots their five seconds.
const PATIENCE_FOR_ORDER: Duration = Duration::from_secs(4);
/// Whatever timeout a request names, some clients hang up after this long.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(30);
/// A request that waits keeps this much of its `client.id`, which is more than any real one has.
const LONGEST_KEPT_ID: usize = 256;
/// A batch is refused once when native producers come, and once more if its node has yet to hear of a loss.
const MAX_CLAIMS: usize = 3;
/// An answer must be there before its client stops waiting.
const TIME_TO_ANSWER: Duration = Duration::from_secs(2);

/// Queues the request's batches, so that they are stored before those of the connection's next request.
pub(crate) async fn begin(arrival: Arrival) -> anyhow::Result<Pending> {
    let (label, arrived_at) = (arrival.label, Instant::now());
    let (mut cx, mut request) = arrival.decode::<ProduceRequest>().await?;
    if !cx.connection.redial.admits_write(request.acks).await {
        return Ok(Box::pin(async {
            tokio::time::sleep(REQUEST_TIMEOUT).await;
            bail!("it has gone on writing to a broker that is not listed")
        }));
    }
    moves::let_earlier_batches_land(&cx, &request).await;
    cx.write = match (cx.connection.begin_write)() {
        Err(TooLate::Stopping | TooLate::Ended) if cx.connection.stay.outlasts_others() => Some(Box::new(())),
        Err(TooLate::Stopping | TooLate::Ended) if moves::needs_hang_up(&request) => {
            return Ok(Box::pin(std::future::pending()));
        }
        write => write.ok(),
    };
    moves::on_write(&mut cx, &request);
    let written = std::mem::take(&mut request.topic_data);
    let judged = Box::pin(kafkajs::judge(&cx, &written)).await;
    let will_retry_unchanged = request.acks != 0 && lock(&cx.connection.software).retries_unchanged();
    let sender = Sender {
        is_listening: judged.is_listening,
        will_retry_unchanged,
        overtime: overtime(request.timeout_ms),
        allowance: Allowance::of(
            arrived_at,
            overtime(request.timeout_ms),
            written.iter().map(|it| it.partition_data.len()).sum(),
        ),
        keyless: None,
        has_several_topics: written.len() > 1,
    };
    let mut topics = Vec::with_capacity(written.len());
    for (place, data) in written.iter().enumerate() {
        let sender =
            Sender { keyless: judged.requests.as_ref().ok().and_then(|it| *it.get(place)?), ..sender };
        let topic = match (&request.transactional_id, request.acks) {
            _ if let Err(refusal) = &judged.requests => Err(refusal.clone()),
            (Some(_), _) => Err(ResponseError::TransactionalIdAuthorizationFailed.into()),
            (None, _) if cx.write.is_none() => Err(ResponseError::NotLeaderOrFollower.into()),
            (None, -1..=1) => cx.session.topic(&data.name).await,
            (None, _) => Err(ResponseError::InvalidRequiredAcks.into()),
        };
        let mut slots = Vec::with_capacity(data.partition_data.len());
        for slot in &data.partition_data {
            let spared = judged.spares(place, slot.index).then(|| Err(kafkajs::SPARED.into()));
            let topic = spared.as_ref().filter(|_| topic.is_ok()).unwrap_or(&topic);
            slots.push((slot.index, queue_pieces(&cx, (&data.name, topic), slot, sender).await));
        }
        topics.push((TopicName(data.name.to_string().into()), slots));
    }
    if request.acks != 0 && *lock(&cx.connection.software) != Software::Librdkafka {
        Box::pin(claim_again(&cx, &written, &mut topics, sender)).await;
    }
    let sequences = numbered::of_librdkafka(&cx, &written);
    drop(written);
    // The writer has the records now, and nothing else may point into the frame. So a wait for a partition that is
    // down keeps no other request out.
    if topics.iter().all(|(name, _)| Stream::check_name(name).is_ok()) {
        let client_id = cx.client_id.get(..cx.client_id.len().min(LONGEST_KEPT_ID)).unwrap_or_default();
        (cx.client_id, cx.frame) = (client_id.to_string().into(), Default::default());
    }

    Ok(Box::pin(async move {
        if cx.write.is_none() {
            moves::let_others_see_it_go(&cx).await;
        }
        let (mut response, mut verdicts) = (ProduceResponse::default(), Verdicts::default());
        for (name, slots) in topics {
            let mut topic = TopicProduceResponse::default().with_name(name);
            for (index, queued) in slots {
                topic.partition_responses.push(describe(index, verdicts.wait_for_all(queued, &cx).await));
            }
            response.responses.push(topic);
        }
        let slots = response.responses.iter_mut().flat_map(|topic| &mut topic.partition_responses);
        let refused: Vec<_> = slots.filter(|it| is_refusal_for_good(it.error_code)).collect();
        if !refused.is_empty() && Box::pin(should_put_off_refusal(&cx, arrived_at)).await {
            refused
                .into_iter()
                .for_each(|it| *it = describe(it.index, Err(ResponseError::NotLeaderOrFollower.into())));
            verdicts.numbered.withdraw_refusals();
        }
        judged.put_refusals_first(&mut response);
        let has_failed = verdicts.limit_retries(&cx, &mut response);
        judged.before_answer(&cx, has_failed).await;
        numbered::withhold_acks(&cx, &mut response, sequences);
        let slots = response.responses.iter().flat_map(|topic| &topic.partition_responses);
        verdicts
            .report(&cx, &Vec::from_iter(slots.filter_map(|it| ResponseError::try_from_code(it.error_code))));
        drop(judged);
        response.throttle_time_ms = cx.connection.stay.throttle_ms();
        if request.acks != 0 {
            return Ok(Answer { frame: label.encode(&response)?, context: Some(cx) });
        }
        // Hanging up is the only way to tell such a producer of trouble.
        let mut outcomes = response.responses.iter().flat_map(|topic| &topic.partition_responses);
        ensure!(outcomes.all(|it| it.error_code == 0), "a batch that wanted no ack has failed");
        Ok(Answer { frame: Vec::new(), context: Some(cx) })
    }))
}

fn is_refusal_for_good(code: i16) -> bool {
    ResponseError::try_from_code(code)
        .is_some_and(|it| !it.is_retriable() && it != ResponseError::DuplicateSequenceNumber)
}

/// What a request shows of its producer.
#[derive(Clone, Copy)]
struct Sender {
    is_listening: bool,
    will_retry_unchanged: bool,
    overtime: Duration,
    allowance: Allowance,
    /// What stands for its records for the present topic, if it has been judged as a whole.
    keyless: Option<u32>,
    has_several_topics: bool,
}

/// A batch without a producer id that times out is sent again, behind later ones, and may be stored already. So it waits
/// for a busy leader for as long as its client will.
fn overtime(timeout_ms: i32) -> Duration {
    let timeout = Duration::from_millis(timeout_ms.max(0) as u64).min(LONGEST_TIMEOUT);
    timeout.saturating_sub(PATIENCE + TIME_TO_ANSWER)
}

/// Says `false` if the slot's partition holds its share of the buffer, and is stuck.
///
/// A batch that is refused comes again behind later ones. Without a producer id it is then stored out of order, so such a
/// batch waits longer, unless others need the room that its request holds.
async fn wait_for_room(session: &Session, (topic, slot): (&Topic, u32), is_unnumbered: bool) -> bool {
    let mut patience = REQUEST_TIMEOUT;
    while !session.writer.room_for(&topic.stream, slot, patience).await {
        if patience >= PATIENCE_FOR_ORDER || session.rooms.are_short_for_requests() || !is_unnumbered {
            return false;
        }
        patience += RETRY;
    }
    true
}

/// One slot's batch, or each of its pieces.
type Parts = Vec<Result<Queued>>;

/// A batch with keys that it places itself is refused when native producers first come, or its claims are lost. Its client
/// would send it again behind later ones, so it is queued again here, before the connection's next request is read.
///
/// librdkafka has a request for each slot, and could not wait so. It retries in order, and is given [turns](crate::produce::plain::retries).
async fn claim_again(
    cx: &Context,
    written: &[TopicProduceData],
    queued: &mut [(TopicName, Vec<(i32, Parts)>)],
    sender: Sender,
) {
    let Context { session, connection, .. } = cx;
    if lock(&connection.stalled_at).is_some_and(|at| at.elapsed() < LONGEST_TIMEOUT) {
        return;
    }
    let mut waited = Duration::ZERO;
    for (data, (name, slots)) in written.iter().zip(queued) {
        for (slot, (_, parts)) in data.partition_data.iter().zip(slots) {
            for _ in 0..MAX_CLAIMS {
                let (began, fates) = (
                    Instant::now(),
                    Vec::from_iter(parts.iter().flatten().filter_map(Queued::doubtful_fate)),
                );
                let Ok(outcomes) = timeout(REQUEST_TIMEOUT.saturating_sub(waited), join_all(fates)).await
                else {
                    // Its requests must not wait one after the other for a partition that is stuck.
                    *lock(&connection.stalled_at) = Some(Instant::now());
                    return;
                };
                waited += began.elapsed();
                if !outcomes.contains(&Err(AppendError::Unclaimed)) {
                    break;
                }
                for Queued { wait, topic, .. } in std::mem::take(parts).into_iter().flatten() {
                    session.claims.on_native_producers(&topic);
                    if let Wait::Kept(kept, ..) | Wait::Refused(_, kept) = wait {
                        lock(&connection.keeper).on_failed(kept, &session.rooms.retries);
                    }
                }
                *parts = queue_pieces(cx, (name, &session.look_up(name).await), slot, sender).await;
            }
        }
    }
}

/// Only Java's batches without a producer id are ever more than one piece.
async fn queue_pieces(
    cx: &Context,
    place: (&str, &Result<Topic>),
    data: &PartitionProduceData,
    sender: Sender,
) -> Parts {
    let (slot, whole) = (data.index as u32, Batch::decode(data.records.as_deref().unwrap_or_default()));
    let is_java = sender.will_retry_unchanged && *lock(&cx.connection.software) == Software::Java;
    let Some(divisible) = whole.ok().filter(|it| is_java && it.sequence.is_none() && it.count > 1) else {
        return vec![queue(cx, place, (slot, whole), sender).await];
    };
    let mut parts = match divisible.needs_pieces() {
        true => Box::pin(queue_each(cx, place, (slot, divisible), sender))
            .await
            .unwrap_or_else(|it| vec![Err(it)]),
        false => vec![queue(cx, place, (slot, whole), sender).await],
    };
    // It would split it, and later batches would pass it. This error it takes for final.
    let errors = parts.iter_mut().filter_map(|it| it.as_mut().err());
    errors
        .filter(|it| it.kind == ResponseError::MessageTooLarge)
        .for_each(|it| it.kind = ResponseError::RecordListTooLarge);
    parts
}

/// No piece is queued if a later one has a bad record.
async fn queue_each(
    cx: &Context,
    place: (&str, &Result<Topic>),
    (slot, whole): (u32, Batch<'_>),
    sender: Sender,
) -> Result<Parts> {
    let _turn = cx.session.in_pieces.lock().await;
    let (mut pieces, mut parts) = (whole.pieces()?, Parts::new());
    while pieces.has_more() {
        pieces
            .next_piece()?
            .for_each(|it| if it.is_within_limits() { Ok(()) } else { Err(too_large(&it)) })?;
        tokio::task::yield_now().await;
    }
    pieces = whole.pieces()?;
    while pieces.has_more() && parts.last().is_none_or(Result::is_ok) {
        parts.push(queue(cx, place, (slot, pieces.next_piece()), sender).await);
    }
    Ok(parts)
}

async fn queue(
    cx: &Context,
    (name, topic): (&str, &Result<Topic>),
    (slot, theirs): (u32, std::result::Result<Batch<'_>, ResponseError>),
    sender: Sender,
) -> Result<Queued> {
    let (session, sequence) = (&cx.session, theirs.as_ref().ok().and_then(|it| it.sequence));
    let has_room = match topic {
        Ok(topic) => wait_for_room(session, (topic, slot), theirs.is_ok() && sequence.is_none()).await,
        Err(_) => true,
    };
    let began = Instant::now();
    let is_kept = sender.will_retry_unchanged && theirs.is_ok() && sequence.is_none();
    redials::on_write(cx);
    sequence.into_iter().for_each(|it| lock(&cx.connection.gap_ages).on_batch((name, slot), it));
    let queued = match topic {
        Ok(_) if !has_room && !is_kept => Err(ResponseError::NotEnoughReplicas.into()),
        Ok(topic) if should_refuse_batch(cx, (topic.stream.id, slot), sequence) => {
            Err(ResponseError::NotLeaderOrFollower.into())
        }
        Ok(topic) if is_kept => append_and_keep(cx, (topic, slot), (&theirs, has_room), sender).await,
        Ok(topic) => append(cx, (topic, slot), &theirs, sender).await,
        Err(error) => Err(error.clone()),
    };
    if let (Err(_), Some(sequence)) = (&queued, sequence) {
        session.writer.on_refused(name, slot, sequence);
    }
    // A request may hold thousands of batches that each take milliseconds to decompress.
    if began.elapsed() > LONG_BATCH {
        tokio::task::yield_now().await;
    }
    queued
}

async fn append(
    cx @ Context { session, .. }: &Context,
    (topic, slot): (&Topic, u32),
    theirs: &std::result::Result<Batch<'_>, ResponseError>,
    Sender { is_listening, overtime, allowance, keyless, has_several_topics, .. }: Sender,
) -> Result<Queued> {
    let mut ours = SlotBatch::new(topic.slots, slot).ok_or(ResponseError::UnknownTopicOrPartition)?;
    let theirs = theirs.as_ref().map_err(|error| *error)?;
    let producer = theirs.sequence.map(|it| it.producer);
    let copied = theirs.for_each(|record| copy(record, &mut ours));
    let on_refused = || producer.into_iter().for_each(|it| session.gaps.on_refused(it));
    copied.inspect_err(|_| on_refused())?;
    let has_strays = !ours.strays().is_empty();
    if has_strays {
        session.on_misplaced_keys(topic);
        let claimed = Box::pin(session.claims.make(&session.writer, topic, slot, &mut ours, allowance)).await;
        if claimed.as_ref().is_err_and(|error| error.kind == ResponseError::InvalidRecord) {
            on_refused();
        }
        claimed?;
    }
    let wait = match theirs.sequence {
        Some(sequence) => {
            let numbered = numbered::append(
                cx,
                (topic, slot),
                (theirs, sequence),
                ours,
                (is_listening, has_several_topics, keyless),
            );
            Wait::Numbered(Box::new(numbered?))
        }
        None => {
            ours.overtime = overtime;
            Wait::Unnumbered(
                session.writer.append(&topic.stream, ours, None, PATIENCE).shared(),
                Instant::now(),
            )
        }
    };
    Ok(Queued { wait, topic: topic.clone(), has_strays })
}

/// For a batch without a producer id, whose retry can be known.
async fn append_and_keep(
    cx @ Context { session, connection, .. }: &Context,
    (topic, slot): (&Topic, u32),
    (theirs, has_room): (&std::result::Result<Batch<'_>, ResponseError>, bool),
    Sender { overtime, allowance, .. }: Sender,
) -> Result<Queued> {
    let mut ours = SlotBatch::new(topic.slots, slot).ok_or(ResponseError::UnknownTopicOrPartition)?;
    let (theirs, slot_id) = (theirs.as_ref().map_err(|error| *error)?, (topic.stream.id, slot));
    let terms = lock(&connection.keeper).terms(slot_id, &session.rooms.retries);
    let (mut kept, refusal) = {
        let mut keeper = lock(&connection.keeper);
        let mut kept = keeper.begin(slot_id);
        theirs.for_each(|it| if keeper.is_new(&mut kept, &it) { copy(it, &mut ours) } else { Ok(()) })?;
        keeper.on_seen(&kept);
        let refusal =
            if has_room { keeper.refusal_of(&kept) } else { Some(ResponseError::NotEnoughReplicas) };
        (kept, refusal)
    };
    let has_strays = terms.may_be_refused() || !ours.strays().is_empty();
    let admitted = if let Some(refusal) = refusal.filter(|_| !kept.new.is_empty()) {
        Err(refusal.into())
    } else if !kept.new.is_empty() && redials::should_prompt(cx) {
        Err(ResponseError::NotLeaderOrFollower.into())
    } else if terms.is_unclaimed || ours.strays().is_empty() {
        Ok(())
    } else {
        session.on_misplaced_keys(topic);
        Box::pin(session.claims.make(&session.writer, topic, slot, &mut ours, allowance)).await
    };
    let mut keeper = lock(&connection.keeper);
    if admitted.is_ok() && !kept.new.is_empty() {
        ours.overtime = overtime;
        terms.impose_on(&mut ours);
        let terms = Terms::of(&ours);
        keeper.queue(&mut kept, &topic.stream, ours);
        if terms.may_be_refused() {
            keeper.on_terms(&kept, terms);
        }
    }
    keeper.keep(slot_id, overtime);
    let wait = match admitted {
        Ok(()) => Wait::Kept(kept, Instant::now(), overtime),
        Err(error) if error.kind.is_retriable() => {
            keeper.on_refused(&mut kept, error.kind, &session.rooms.retries);
            Wait::Refused(error, kept)
        }
        Err(error) => return Err(error),
    };
    Ok(Queued { wait, topic: topic.clone(), has_strays })
}

fn copy(record: Record<'_>, ours: &mut SlotBatch) -> Result<()> {
    ours.push(record).map_err(|TooLarge| too_large(&record))
}

fn too_large(record: &Record<'_>) -> Error {
    // Told that a small batch is too large, Java's producer would split it and send it again for ever.
    let is_key = record.key.len() > MAX_KEY_BYTES;
    Error::new(if is_key { ResponseError::InvalidRecord } else { ResponseError::MessageTooLarge }, TooLarge)
}

fn describe(index: i32, outcome: Result<u64>) -> PartitionProduceResponse {
    let response = PartitionProduceResponse::default().with_index(index);
    match outcome {
        Ok(offset) => response.with_base_offset(offset as i64),
        Err(Error { kind, message }) => {
            response.with_base_offset(-1).with_error_code(kind.code()).with_error_message(message)
        }
    }
}

enum Wait {
    Numbered(Box<Numbered>),
    /// Since when. It may have been joined to a batch that is kept, and its client would not wait for that.
    Unnumbered(Shared<Appending>, Instant),
    /// Since when, and its overtime.
    Kept(Kept, Instant, Duration),
    Refused(Error, Kept),
}

struct Queued {
    wait: Wait,
    topic: Topic,
    has_strays: bool,
}

impl Queued {
    /// What will become of it, if it has no producer id, and its slot may refuse its keys.
    fn doubtful_fate(&self) -> Option<Shared<Appending>> {
        match &self.wait {
            Wait::Unnumbered(appending, _) if self.has_strays => Some(appending.clone()),
            Wait::Kept(kept, ..) if self.has_strays => kept.fate(),
            _ => None,
        }
    }
}

/// What has become of a request's batches.
#[derive(Default)]
struct Verdicts {
    numbered: numbered::Outcomes,
    /// Those that their producer will send again once it has the answer, which may yet wait for other slots.
    expected: Vec<Kept>,
    /// The pieces of the present batch that are saved.
    saved: Vec<Kept>,
}

impl Verdicts {
    /// Other producers' records may have come between a batch's pieces, and then it has no offset.
    async fn wait_for_all(&mut self, parts: Parts, cx: &Context) -> Result<u64> {
        let (mut outcome, mut count) = (None::<Result<u64>>, 0);
        for part in parts {
            let next = self.wait_for(part, cx).await;
            outcome = Some(match (outcome, next) {
                (None, next) => next,
                (Some(Ok(first)), Ok(next)) if first.checked_add(count) == Some(next) => Ok(first),
                (Some(Ok(_)), Ok(_)) => Ok(lock(&cx.connection.software).no_offset()),
                (Some(Err(error)), _) | (_, Err(error)) => Err(error),
            });
            count += self.saved.last().map_or(0, Kept::count);
        }
        let (outcome, saved) = (outcome.expect("a batch has a piece"), std::mem::take(&mut self.saved));
        self.expected
            .extend(saved.into_iter().filter(|_| outcome.as_ref().is_err_and(|it| it.kind.is_retriable())));
        outcome
    }

    async fn wait_for(&mut self, queued: Result<Queued>, cx: &Context) -> Result<u64> {
        let session = &cx.session;
        let Queued { wait, topic, .. } = queued?;
        let outcome = match wait {
            Wait::Numbered(batch) => self.numbered.wait_for(*batch, &topic, cx).await?,
            Wait::Unnumbered(appending, since) => {
                let until = since + LONGEST_TIMEOUT - TIME_TO_ANSWER / 2;
                timeout_at(until.into(), appending).await.unwrap_or(Err(AppendError::TimedOut))
            }
            Wait::Kept(kept, since, overtime) => {
                let mut outcome = kept.outcome(&session.writer, since, overtime).await;
                if *lock(&cx.connection.software) == Software::Franz
                    && lock(&cx.connection.keeper).recalls(&kept, since, outcome.is_err())
                {
                    outcome = outcome.and(Err(AppendError::TimedOut));
                }
                if outcome.is_err() { &mut self.expected } else { &mut self.saved }.push(kept);
                outcome.map(|offset| offset.unwrap_or_else(|| lock(&cx.connection.software).no_offset()))
            }
            Wait::Refused(error, kept) => {
                self.expected.push(kept);
                return Err(error);
            }
        };
        if outcome == Err(AppendError::Unclaimed) {
            session.claims.on_native_producers(&topic);
            session.forget(&topic.stream.name);
        }
        Ok(outcome?)
    }

    /// Makes its errors final if KafkaJS must not send it again. Says whether it has any.
    fn limit_retries(&self, cx: &Context, response: &mut ProduceResponse) -> bool {
        let slots = response.responses.iter_mut().flat_map(|topic| &mut topic.partition_responses);
        let mut failed = Vec::from_iter(slots.filter(|it| it.error_code != 0));
        if !failed.is_empty() && !self.numbered.may_be_retried(cx) {
            failed.iter_mut().for_each(|it| **it = describe(it.index, Err(AppendError::MayBeStored.into())));
        }
        !failed.is_empty()
    }

    fn report(self, cx: &Context, errors: &[ResponseError]) {
        self.numbered.report(cx, errors);
        for kept in self.expected {
            lock(&cx.connection.keeper).on_failed(kept, &cx.session.rooms.retries);
        }
    }
}

impl From<AppendError> for Error {
    fn from(error: AppendError) -> Self {
        let kind = match error {
            AppendError::Gap | AppendError::Unclaimed | AppendError::Contested => {
                ResponseError::NotEnoughReplicas
            }
            // Of the errors that no client retries, only this one does not say that nothing was stored.
            AppendError::MayBeStored => ResponseError::UnknownServerError,
            AppendError::NoRoom => ResponseError::KafkaStorageError,
            AppendError::Behind => ResponseError::OutOfOrderSequenceNumber,
            // Clients take it for success.
            AppendError::AlreadyStored => ResponseError::DuplicateSequenceNumber,
            AppendError::StaleEpoch => ResponseError::InvalidProducerEpoch,
            AppendError::TimedOut => ResponseError::RequestTimedOut,
            AppendError::StreamDeleted => ResponseError::UnknownTopicOrPartition,
            AppendError::Denied(_) => ResponseError::TopicAuthorizationFailed,
            AppendError::Invalid(_) => ResponseError::InvalidRecord,
        };
        Self::new(kind, error)
    }
}

/// As in Kafka, a producer that asks again is given a new id.
pub(crate) async fn init_producer_id(cx: &Context, request: InitProducerIdRequest) -> InitProducerIdResponse {
    let issued = match request.transactional_id {
        // Of the errors that would fit, this is the one that no client retries.
        Some(_) => Err(ResponseError::TransactionalIdAuthorizationFailed),
        None => cx.session.writer.producer_id().await.map_err(|error| match error {
            tidelog_client::Error::Refused(Refusal::Denied(_)) => ResponseError::ClusterAuthorizationFailed,
            _ => ResponseError::CoordinatorLoadInProgress,
        }),
    };
    lock(&cx.connection.keyless).new_producer = issued.ok();
    lock(&cx.connection.keyless).first_of = issued.ok();
    let response = InitProducerIdResponse::default();
    match issued {
        Ok(id) => {
            let client = (*lock(&cx.connection.software), &*cx.client_id);
            let epoch = first_epoch(client, cx.version, request.transaction_timeout_ms);
            response.with_producer_id(ProducerId(id as i64)).with_producer_epoch(epoch)
        }
        Err(error) => response.with_producer_epoch(-1).with_error_code(error.code()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overtime_ends_before_a_client_stops_waiting() {
        let waits = [-1, 1500, 10_000, 30_000, i32::MAX].map(|it| (PATIENCE + overtime(it)).as_secs());
        assert_eq!(waits, [8, 8, 8, 28, 28]);
    }
}
