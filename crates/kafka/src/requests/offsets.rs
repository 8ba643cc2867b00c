//! ListOffsets: where a slot begins and ends, and what it had got to at some time.

use kafka_protocol::ResponseError::{self, UnknownTopicOrPartition};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use tidelog_client::{Found, Mark};
use tidelog_protocol::wire::{Request, Response};
use tidelog_protocol::{Checkpoint, HashRange, PartitionId, RangeMap, Timestamp};

use super::fetch::for_consumer;
use crate::PATIENCE;
use crate::context::Context;
use crate::error::Result;
use crate::topic::Topic;

const EARLIEST: i64 = -2;

pub(super) async fn list(cx: &Context, request: ListOffsetsRequest) -> ListOffsetsResponse {
    let mut response = ListOffsetsResponse::default();
    for topic in request.topics {
        let found = search(cx, &topic).await.unwrap_or_else(|error| vec![Err(error); topic.partitions.len()]);
        let slots = topic.partitions.iter().zip(found).map(|(asked, found)| describe(asked, found)).collect();
        response
            .topics
            .push(ListOffsetsTopicResponse::default().with_name(topic.name).with_partitions(slots));
    }
    response
}

async fn search(
    cx: &Context,
    ListOffsetsTopic { name, partitions, .. }: &ListOffsetsTopic,
) -> Result<Vec<Result<Found>>> {
    let topic = cx.session.topic(name).await?;
    if partitions.len() > topic.slots.count() as usize {
        return Err(UnknownTopicOrPartition.into());
    }
    let open = cx.session.readers.for_searches(&topic, partitions.len())?;
    let marks = partitions.iter().map(|it| (it.partition_index as u32, mark(it.timestamp)));
    // To look for a quiet slot's first record takes a read in every partition before it.
    let is_whole =
        marks.clone().any(|(_, mark)| mark == Mark::Earliest) && has_all_its_records(cx, &topic).await;
    let is_known =
        |&(slot, mark): &(u32, Mark)| is_whole && mark == Mark::Earliest && slot < topic.slots.count();
    let places: Vec<_> = marks.clone().filter(|it| !is_known(it)).collect();
    // Clients ask again only for the slots that have failed, so one that is slow or down holds up no other for long.
    let mut found = open.offsets_within(&places, PATIENCE).await.into_iter();
    let answer = |place| match is_known(&place) {
        true => Ok(Found { offset: 0, saved_at: None }),
        false => Ok(found.next().flatten().ok_or(ResponseError::RequestTimedOut)??),
    };
    Ok(marks.map(answer).collect())
}

/// Whether retention has deleted nothing, as far as this node knows. If it has since, a fetch finds that out.
async fn has_all_its_records(cx: &Context, topic: &Topic) -> bool {
    let (from, after) = (Checkpoint::origin(topic.stream.id, HashRange::ALL), PartitionId(0));
    match cx.session.admin.call(Request::Lineage { from, after }).await {
        Ok(Response::Lineage(page)) => page.floor == RangeMap::default(),
        _ => false,
    }
}

/// A time is one at which records were saved. Their producers' timestamps are in no order, and nothing indexes them.
fn mark(timestamp: i64) -> Mark {
    match timestamp {
        0.. => Mark::Time(Timestamp(timestamp as u64)),
        EARLIEST => Mark::Earliest,
        _ => Mark::Latest,
    }
}

fn describe(asked: &ListOffsetsPartition, found: Result<Found>) -> ListOffsetsPartitionResponse {
    let nothing = ListOffsetsPartitionResponse::default().with_partition_index(asked.partition_index);
    match (mark(asked.timestamp), found) {
        (_, Err(error)) => nothing.with_error_code(for_consumer(&error).code()),
        (Mark::Time(_), Ok(Found { saved_at: None, .. })) => nothing,
        (Mark::Time(_), Ok(Found { offset, saved_at: Some(time) })) => {
            nothing.with_offset(offset as i64).with_timestamp(time.0 as i64)
        }
        (_, Ok(Found { offset, .. })) => nothing.with_offset(offset as i64),
    }
}
