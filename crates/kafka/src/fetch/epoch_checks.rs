//! Holding a consumer's offsets to their topic's [leader epoch](super::epochs).

use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::FetchPartition;
use kafka_protocol::messages::offset_for_leader_epoch_request::OffsetForLeaderPartition;
use kafka_protocol::messages::offset_for_leader_epoch_response::{
    EpochEndOffset, OffsetForLeaderTopicResult,
};
use kafka_protocol::messages::{OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse};
use tidelog_client::Fetch;
use tidelog_protocol::Stream;

use super::epochs::{FIRST, is_of_another, of};
use crate::clients::table::Quirk;
use crate::context::Context;
use crate::error::for_consumer;
use crate::lock;
use crate::topic::Topic;

/// Refuses a fetch whose offset may be of a namesake.
pub(crate) fn vet(
    cx: &Context,
    topic: &Stream,
    fetch: &Fetch,
    asked: &FetchPartition,
) -> Result<(), ResponseError> {
    let (name, stream, current) = (&topic.name, topic.id, asked.current_leader_epoch);
    let mut positions = lock(&cx.connection.fetch.positions);
    if is_of_another(current, stream) {
        return Err(ResponseError::FencedLeaderEpoch);
    }
    // It begins above its namesakes' offsets, so a fetch from one of those skips nothing. A reset to the end would.
    if topic.first_offset() > 0 {
        return Ok(());
    }
    if fetch.offset > 0 && is_of_another(asked.last_fetched_epoch, stream) {
        return Err(ResponseError::FencedLeaderEpoch);
    }
    if positions.refuses(name, stream, fetch) {
        return Err(ResponseError::OffsetOutOfRange);
    }
    // If franz-go hears of the namesake from Metadata, it takes the new epoch and checks nothing, unless it is fenced.
    let may_be_unchecked =
        cx.client_has(Quirk::TakesNewEpochsUnchecked) && current >= FIRST && fetch.offset > 0;
    if may_be_unchecked && positions.take_first(name, stream, fetch, cx.session.readers.room_for_positions())
    {
        return Err(ResponseError::FencedLeaderEpoch);
    }
    Ok(())
}

/// OffsetForLeaderEpoch. Clients ask whenever a slot moves, so it waits for no partition.
pub(crate) async fn ends(cx: &Context, request: OffsetForLeaderEpochRequest) -> OffsetForLeaderEpochResponse {
    let mut response = OffsetForLeaderEpochResponse::default();
    for asked in request.topics {
        let topic = cx.session.topic(&asked.topic).await.map_err(|error| for_consumer(&error));
        let slots = asked.partitions.iter().map(|slot| {
            let answer = EpochEndOffset::default().with_partition(slot.partition);
            match topic.as_ref().map_err(|error| *error).and_then(|topic| end(topic, slot)) {
                Ok((epoch, offset)) => answer.with_leader_epoch(epoch).with_end_offset(offset),
                Err(error) => answer.with_error_code(error.code()),
            }
        });
        let slots = slots.collect();
        response
            .topics
            .push(OffsetForLeaderTopicResult::default().with_topic(asked.topic).with_partitions(slots));
    }
    response
}

fn end(
    Topic { stream, slots, .. }: &Topic,
    asked: &OffsetForLeaderPartition,
) -> Result<(i32, i64), ResponseError> {
    if is_of_another(asked.current_leader_epoch, stream.id) {
        return Err(ResponseError::FencedLeaderEpoch);
    }
    if asked.partition as u32 >= slots.count() {
        return Err(ResponseError::UnknownTopicOrPartition);
    }
    // The topic's own has no end. An offset beyond the slot's is for a fetch to refuse.
    Ok((of(stream.id), if is_of_another(asked.leader_epoch, stream.id) { 0 } else { i64::MAX }))
}
