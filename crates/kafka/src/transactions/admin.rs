//! Listing and describing transactions.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::UNIX_EPOCH;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_producers_response::{
    PartitionResponse, ProducerState, TopicResponse,
};
use kafka_protocol::messages::describe_transactions_response::{self, TopicData};
use kafka_protocol::messages::{
    DescribeProducersRequest, DescribeProducersResponse, DescribeTransactionsRequest,
    DescribeTransactionsResponse, ListTransactionsRequest, ListTransactionsResponse, ProducerId, TopicName,
    TransactionalId, list_transactions_response,
};
use tidelog_client::ambient;
use tidelog_protocol::wire::kafka_transaction::{Action, Answer, Summary};
use tidelog_protocol::wire::{OpenTransaction, Request, Response, SlotLedger};
use tidelog_protocol::{Offset, Outcome, PartitionId, codec};

use super::{Result, ask, trouble};
use crate::context::Context;
use crate::groups::hold_items;
use crate::lock;
use crate::topic::Topic;

/// All that Kafka has. A transaction here is never in the last two.
const STATES: [&str; 8] = [
    "Empty",
    "Ongoing",
    "PrepareCommit",
    "PrepareAbort",
    "CompleteCommit",
    "CompleteAbort",
    "Dead",
    "PrepareEpochFence",
];

fn state(summary: &Summary) -> &'static str {
    match (summary.began_at, summary.outcome) {
        (None, None) => "Empty",
        (Some(_), None) => "Ongoing",
        (Some(_), Some(Outcome::Committed)) => "PrepareCommit",
        (Some(_), Some(Outcome::Aborted)) => "PrepareAbort",
        (None, Some(Outcome::Committed)) => "CompleteCommit",
        (None, Some(Outcome::Aborted)) => "CompleteAbort",
    }
}

/// A client asks every broker, and joins the lists. So only the node that lists the groups has any.
pub(crate) async fn list(cx: &Context, request: ListTransactionsRequest) -> ListTransactionsResponse {
    let unknown = request.state_filters.iter().filter(|it| !STATES.contains(&it.as_str()));
    let response = ListTransactionsResponse::default().with_unknown_state_filters(unknown.cloned().collect());
    let cluster = crate::brokers::listers::cluster(cx).await;
    let knows_lister = *lock(&cx.connection.groups).lister.get_or_insert(cluster.lister) == cluster.lister;
    let found = match (cluster.may_be_lister(), knows_lister) {
        (true, _) => Box::pin(cx.session.admin.transactional_ids()).await.map_err(trouble),
        (false, true) => return response,
        (false, false) => {
            lock(&cx.connection.groups).lister = None;
            Err(ResponseError::CoordinatorNotAvailable)
        }
    };
    let ids = match found.and_then(|ids| hold_items(cx, codec::encoded_bytes(&ids), 0).map(|()| ids)) {
        Ok(ids) => ids,
        // A caller who may write nothing may see no id.
        Err(ResponseError::TransactionalIdAuthorizationFailed) => return response,
        Err(error) => return response.with_error_code(error.code()),
    };

    let ListTransactionsRequest {
        state_filters: mut states,
        producer_id_filters: mut producers,
        duration_filter,
        ..
    } = request;
    states.sort_unstable();
    producers.sort_unstable();
    let now = ambient::wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64;
    let listed = ids.into_iter().filter_map(|(id, summary)| {
        let (producer, state) = (ProducerId(summary.producer.id as i64), state(&summary).into());
        let passes = (states.is_empty() || states.binary_search(&state).is_ok())
            && (producers.is_empty() || producers.binary_search(&producer).is_ok())
            && (duration_filter < 0
                || summary.began_at.is_some_and(|at| now - at.0 as i64 > duration_filter));
        let listed = list_transactions_response::TransactionState::default().with_producer_id(producer);
        passes.then(|| listed.with_transactional_id(TransactionalId(id.into())).with_transaction_state(state))
    });
    response.with_transaction_states(listed.collect())
}

pub(crate) async fn describe(
    cx: &Context,
    request: DescribeTransactionsRequest,
) -> DescribeTransactionsResponse {
    let mut response = DescribeTransactionsResponse::default();
    for id in request.transactional_ids {
        let described = describe_one(cx, &id).await.unwrap_or_else(|error| {
            let is_unknown = error == ResponseError::InvalidProducerIdMapping;
            let error = if is_unknown { ResponseError::TransactionalIdNotFound } else { error };
            describe_transactions_response::TransactionState::default().with_error_code(error.code())
        });
        response.transaction_states.push(described.with_transactional_id(id));
    }
    response
}

async fn describe_one(cx: &Context, id: &str) -> Result<describe_transactions_response::TransactionState> {
    let Answer::Description(summary, participants) = ask(cx, id, Action::Describe).await? else {
        return Err(ResponseError::UnknownServerError);
    };
    hold_items(cx, codec::encoded_bytes(&participants), participants.topics.len())?;
    let topics = participants.topics.into_values().map(|(name, slots)| {
        TopicData::default()
            .with_topic(TopicName(name.into()))
            .with_partitions(slots.into_iter().map(|it| it as i32).collect())
    });
    Ok(describe_transactions_response::TransactionState::default()
        .with_transaction_state(state(&summary).into())
        .with_transaction_timeout_ms(summary.timeout.as_millis() as i32)
        .with_transaction_start_time_ms(summary.began_at.map_or(-1, |at| at.0 as i64))
        .with_producer_id(ProducerId(summary.producer.id as i64))
        .with_producer_epoch(summary.producer.epoch as i16)
        .with_topics(topics.collect()))
}

/// It gives only the producers that have a transaction open.
pub(crate) async fn describe_producers(
    cx: &Context,
    request: DescribeProducersRequest,
) -> DescribeProducersResponse {
    let (mut response, mut ledgers) = (DescribeProducersResponse::default(), BTreeMap::new());
    for wanted in request.topics {
        let (topic, mut slots) = (cx.topic(&wanted.name).await, Vec::new());
        for index in wanted.partition_indexes {
            let slot = PartitionResponse::default().with_partition_index(index);
            slots.push(match open_in(cx, (&topic, index), &mut ledgers).await {
                Ok(open) => slot.with_active_producers(open),
                Err(error) => slot.with_error_code(error.code()),
            });
        }
        response.topics.push(TopicResponse::default().with_name(wanted.name).with_partitions(slots));
    }
    response
}

/// `known` keeps each partition's answer, for its other slots.
async fn open_in(
    cx: &Context,
    (topic, index): (&Result<Topic>, i32),
    known: &mut BTreeMap<PartitionId, Result<BTreeMap<u32, SlotLedger>>>,
) -> Result<Vec<ProducerState>> {
    let Topic { slots, routes, .. } = topic.as_ref().map_err(|error| *error)?;
    let slot = u32::try_from(index)
        .ok()
        .filter(|it| *it < slots.count())
        .ok_or(ResponseError::UnknownTopicOrPartition)?;
    let partition = routes.get(slots.range(slot).first()).ok_or(ResponseError::NotLeaderOrFollower)?;
    if let Entry::Vacant(unknown) = known.entry(partition) {
        unknown.insert(
            match Box::pin(cx.session.admin.call(Request::SlotLedgers(partition, Offset::MAX))).await {
                Ok(Response::SlotLedgers(.., ledgers)) => Ok(ledgers.into_iter().collect()),
                _ => Err(ResponseError::NotLeaderOrFollower),
            },
        );
    }
    let open = known[&partition].as_ref().map_err(|error| *error)?.get(&slot).map_or(&[][..], |it| &it.open);
    if !open.is_empty() {
        hold_items(cx, 0, open.len())?;
    }
    let describe = |OpenTransaction { producer, first, .. }: &OpenTransaction| {
        ProducerState::default()
            .with_producer_id(ProducerId(producer.id as i64))
            .with_producer_epoch(producer.epoch.into())
            .with_current_txn_start_offset(first.map_or(-1, |it| it as i64))
    };
    Ok(open.iter().map(describe).collect())
}
