//! ListOffsets: where a slot begins and ends, and what it had got to at some time.

use kafka_protocol::ResponseError::{self, UnknownTopicOrPartition};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use tidelog_client::{Found, Mark};
use tidelog_protocol::Timestamp;
use tokio::time::timeout;

use super::fetch::for_consumer;
use crate::PATIENCE;
use crate::context::Context;
use crate::error::{Error, Result};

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
    let open = cx.session.readers.for_searches(&topic)?;
    let places: Vec<_> =
        partitions.iter().map(|it| (it.partition_index as u32, mark(it.timestamp))).collect();
    let found =
        timeout(PATIENCE, open.reader.offsets(&places)).await.map_err(|_| ResponseError::RequestTimedOut)?;
    Ok(found.into_iter().map(|it| it.map_err(Error::from)).collect())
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
