//! What a transactional producer asks of its coordinator: to start, to add to its transaction, and to end that.

use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::add_partitions_to_txn_response::{
    AddPartitionsToTxnPartitionResult, AddPartitionsToTxnTopicResult,
};
use kafka_protocol::messages::{
    AddOffsetsToTxnRequest, AddOffsetsToTxnResponse, AddPartitionsToTxnRequest, AddPartitionsToTxnResponse,
    EndTxnRequest, EndTxnResponse, InitProducerIdRequest, InitProducerIdResponse, ProducerId,
};
use tidelog_client::ambient;
use tidelog_protocol::Outcome;
use tidelog_protocol::wire::Nonce;
use tidelog_protocol::wire::kafka_group::Stamp;
use tidelog_protocol::wire::kafka_transaction::{Action, Answer, Init, Participants, Producer};

use super::tickets::Subject;
use super::{Result, ask, code, offsets, producer, waking};
use crate::clients::table::Quirk;
use crate::context::Context;
use crate::lock;
use crate::topic::Topic;

async fn change(cx: &Context, id: &str, action: impl Fn(Stamp) -> Action) -> Result<Answer> {
    Box::pin(super::change(cx, Subject::TransactionalId(id), action)).await
}

async fn add(cx: &Context, id: &str, producer: Producer, more: &Participants) -> Result<Answer> {
    let added = change(cx, id, |stamp| Action::Add(stamp, producer, more.clone())).await;
    lock(&cx.connection.groups).failed_to_add = added.is_err().then_some(producer);
    added
}

pub(crate) async fn init(cx: &Context, id: &str, request: &InitProducerIdRequest) -> InitProducerIdResponse {
    let starting = async {
        let former = match (request.producer_id.0, request.producer_epoch) {
            (-1, -1) => None,
            (0.., 0..) => Some(producer(request.producer_id, request.producer_epoch)),
            _ => return Err(ResponseError::InvalidRequest),
        };
        let timeout = Duration::from_millis(request.transaction_timeout_ms.max(0) as u64);
        let init = Init { nonce: Nonce(ambient::random()), spare_id: Init::NO_SPARE_ID, former, timeout };
        change(cx, id, |stamp| Action::Init(stamp, init)).await
    };
    let response = InitProducerIdResponse::default();
    match starting.await {
        Ok(Answer::Producer(it)) => {
            response.with_producer_id(ProducerId(it.id as i64)).with_producer_epoch(it.epoch as i16)
        }
        other => {
            let failure = other.and(Result::<()>::Err(ResponseError::UnknownServerError));
            response.with_producer_epoch(-1).with_error_code(code(cx, 4, &failure))
        }
    }
}

/// As in Kafka, it adds all the slots or none.
pub(crate) async fn add_slots(
    cx: &Context,
    request: AddPartitionsToTxnRequest,
) -> AddPartitionsToTxnResponse {
    let (mut more, mut topics) = (Participants::default(), Vec::new());
    for wanted in request.v3_and_below_topics {
        let topic = cx.topic(&wanted.name).await;
        let results = wanted.partitions.iter().map(|&index| {
            let added =
                topic.as_ref().map_err(|error| *error).and_then(|topic| add_slot(topic, index, &mut more));
            AddPartitionsToTxnPartitionResult::default()
                .with_partition_index(index)
                .with_partition_error_code(match added {
                    Err(ResponseError::RequestTimedOut) => ResponseError::CoordinatorNotAvailable.code(),
                    added => code(cx, 0, &added),
                })
        });
        let results = results.collect();
        topics.push(
            AddPartitionsToTxnTopicResult::default()
                .with_name(wanted.name)
                .with_results_by_partition(results),
        );
    }

    let id = &request.v3_and_below_transactional_id;
    let producer = producer(request.v3_and_below_producer_id, request.v3_and_below_producer_epoch);
    let mut added =
        match topics.iter().flat_map(|it| &it.results_by_partition).all(|it| it.partition_error_code == 0) {
            true if !more.topics.is_empty() => add(cx, id, producer, &more).await,
            _ => Err(ResponseError::OperationNotAttempted),
        };
    // A caller that may use the id has been refused for one of the topics.
    if added == Err(ResponseError::TransactionalIdAuthorizationFailed)
        && ask(cx, id, Action::Describe).await.is_ok()
    {
        added = Err(ResponseError::TopicAuthorizationFailed);
    }
    let sound = topics
        .iter_mut()
        .flat_map(|it| &mut it.results_by_partition)
        .filter(|it| it.partition_error_code == 0);
    sound.for_each(|it| it.partition_error_code = code(cx, 2, &added));
    AddPartitionsToTxnResponse::default().with_results_by_topic_v3_and_below(topics)
}

fn add_slot(Topic { stream, slots, .. }: &Topic, index: i32, more: &mut Participants) -> Result<()> {
    let slot = u32::try_from(index)
        .ok()
        .filter(|it| *it < slots.count())
        .ok_or(ResponseError::UnknownTopicOrPartition)?;
    more.topics.entry(stream.id).or_insert_with(|| (stream.name.clone(), [].into())).1.insert(slot);
    Ok(())
}

pub(crate) async fn add_group(cx: &Context, request: AddOffsetsToTxnRequest) -> AddOffsetsToTxnResponse {
    let producer = producer(request.producer_id, request.producer_epoch);
    let more = Participants { groups: [request.group_id.to_string()].into(), ..Participants::default() };
    let added = add(cx, &request.transactional_id, producer, &more).await;
    if added.is_ok() {
        Box::pin(offsets::prepare(cx, &request.group_id)).await;
        waking::expect_offsets(cx, producer.id);
    }
    AddOffsetsToTxnResponse::default().with_error_code(code(cx, 2, &added))
}

pub(crate) async fn end(cx: &Context, request: EndTxnRequest) -> EndTxnResponse {
    let producer = producer(request.producer_id, request.producer_epoch);
    waking::on_progress(cx, producer.id);
    let outcome = if request.committed { Outcome::Committed } else { Outcome::Aborted };
    let ending = async {
        if outcome == Outcome::Aborted {
            Box::pin(offsets::void_unanswered(cx, &request.transactional_id, producer)).await?;
        }
        change(cx, &request.transactional_id, |stamp| Action::End(stamp, producer, outcome)).await
    };
    let ended = ending.await;
    // A producer may abort before it has retried its first addition. It has then done with the transaction before, and has none open.
    let is_final = |_: &mut Producer| !ended.as_ref().is_err_and(ResponseError::is_retriable);
    let never_began = lock(&cx.connection.groups).failed_to_add.take_if(is_final) == Some(producer)
        && outcome == Outcome::Aborted
        && ended == Err(ResponseError::InvalidTxnState);
    let mut ended = if never_began { Ok(()) } else { ended.map(drop) };
    if outcome == Outcome::Aborted && cx.client_has(Quirk::TakesAnEpochToAbort) {
        ended = Box::pin(demand_an_epoch(cx, &request.transactional_id, producer, ended)).await;
    }
    EndTxnResponse::default().with_error_code(code(cx, 2, &ended))
}

/// The answer to an abort, for a producer that can be made to take a new epoch. A batch does not name its transaction, so only
/// that keeps the aborted one's late batches out of the next.
///
/// Such a producer reports success, so an abort that follows a commit must keep its refusal.
async fn demand_an_epoch(cx: &Context, id: &str, producer: Producer, aborted: Result<()>) -> Result<()> {
    // An epoch whose first request was lost has no transaction to abort, and no commit to hide.
    let has_no_commit = |answer| matches!(answer, Answer::Description(it, _) if it.producer == producer && it.outcome != Some(Outcome::Committed));
    match aborted {
        Err(ResponseError::InvalidTxnState) if has_no_commit(ask(cx, id, Action::Describe).await?) => {}
        aborted => aborted?,
    }
    Err(ResponseError::UnknownProducerId)
}
