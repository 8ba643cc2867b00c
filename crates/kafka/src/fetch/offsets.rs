//! ListOffsets: where a slot begins and ends, and its first record from some time on.

use futures_util::{StreamExt, stream};
use kafka_protocol::ResponseError::{self, UnknownTopicOrPartition, UnsupportedVersion};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use tidelog_client::{Found, Mark};
use tidelog_protocol::{Slots, Timestamp};

use crate::clients::greetings::Greeting;
use crate::clients::table::Quirk;
use crate::context::Context;
use crate::error::{Result, for_consumer};
use crate::fetch::epochs;
use crate::fetch::starts::Leeway;
use crate::lock;
use crate::requests::repeated;
use crate::topic::Topic;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const TOPICS_AT_ONCE: usize = 16;

/// Clients ask again only for the slots that have failed, so one that is slow or down holds up no other for long.
pub(crate) async fn list(cx: &Context, request: ListOffsetsRequest) -> ListOffsetsResponse {
    let latest = if request.isolation_level == 0 { Mark::Latest } else { Mark::Stable };
    let topics =
        stream::iter(request.topics).map(|topic| answer(cx, topic, latest)).buffer_unordered(TOPICS_AT_ONCE);
    ListOffsetsResponse::default().with_topics(topics.collect().await)
}

async fn answer(cx: &Context, topic: ListOffsetsTopic, latest: Mark) -> ListOffsetsTopicResponse {
    let failed = |error| (epochs::NONE, vec![Err(error); topic.partitions.len()]);
    let (epoch, found) = search(cx, &topic, latest).await.unwrap_or_else(failed);
    // Only later versions have a place for it.
    let epoch = if cx.version >= 4 { epoch } else { epochs::NONE };
    let slots =
        topic.partitions.iter().zip(found).map(|(asked, found)| describe(asked, found, epoch)).collect();
    ListOffsetsTopicResponse::default().with_name(topic.name).with_partitions(slots)
}

/// With the topic's leader epoch.
async fn search(
    cx: &Context,
    ListOffsetsTopic { name, partitions, .. }: &ListOffsetsTopic,
    latest: Mark,
) -> Result<(i32, Vec<Result<Found>>)> {
    let topic = cx.session.topic(name).await?;
    let twice = repeated(partitions.iter().map(|it| it.partition_index));
    let vet = |it: &ListOffsetsPartition| match twice.contains(&it.partition_index) {
        true => Err(ResponseError::InvalidRequest.into()),
        // The client knows of a later topic of this name than this node does.
        false if it.current_leader_epoch > epochs::of(topic.stream.id) => {
            Err(ResponseError::FencedLeaderEpoch.into())
        }
        false => place(it, topic.slots, latest),
    };
    let asked: Vec<_> = partitions.iter().map(vet).collect();
    let places: Vec<_> = asked.iter().flatten().copied().collect();
    places.iter().for_each(|(slot, _)| lock(&cx.connection.fetch.positions).on_search(name, *slot));
    let mut found = find(cx, &topic, &places).await?.into_iter();
    let found = asked.into_iter().map(|it| it.and_then(|_| found.next().expect("each place has an outcome")));
    let mut kept = Vec::from_iter(found);
    if latest == Mark::Stable {
        hold_back_undecided(cx, &topic, partitions, &mut kept).await?;
    }
    Ok((epochs::of(topic.stream.id), kept))
}

async fn find(cx: &Context, topic: &Topic, places: &[(u32, Mark)]) -> Result<Vec<Result<Found>>> {
    let resets = cx.client_has(Quirk::ResetsBelowTheEarliest);
    let leeway = Leeway {
        // Older versions of such a library never ask for ApiVersions, and it would skip records in silence.
        jumps: resets || *lock(&cx.connection.client.greeting) == Greeting::None,
        // Kafka has no resends. But its earliest offset is after a deleted marker, and tools take that for a topic that is empty.
        others: resets || topic.stream.settings.has_key_seq_header(),
    };
    cx.connection.fetch.searches.find(&cx.session, topic, places, leeway).await
}

/// A consumer that reads committed records is given no time's offset at or beyond an open transaction.
async fn hold_back_undecided(
    cx: &Context,
    topic: &Topic,
    asked: &[ListOffsetsPartition],
    found: &mut [Result<Found>],
) -> Result<()> {
    let is_timed = |(asked, found): &(&ListOffsetsPartition, &mut Result<Found>)| {
        asked.timestamp >= 0 && found.as_ref().is_ok_and(|it| it.timestamp.is_some())
    };
    let timed = Vec::from_iter(asked.iter().zip(found).filter(is_timed));
    if timed.is_empty() {
        return Ok(());
    }
    let places = Vec::from_iter(timed.iter().map(|(asked, _)| (asked.partition_index as u32, Mark::Stable)));
    for ((_, found), stable) in timed.into_iter().zip(find(cx, topic, &places).await?) {
        *found = found.clone().and_then(|it| {
            let is_decided = it.offset < stable?.offset;
            Ok(Found { timestamp: it.timestamp.filter(|_| is_decided), ..it })
        });
    }
    Ok(())
}

fn place(asked: &ListOffsetsPartition, slots: Slots, latest: Mark) -> Result<(u32, Mark)> {
    let slot = u32::try_from(asked.partition_index).ok().filter(|slot| *slot < slots.count());
    let mark = match asked.timestamp {
        0.. => Mark::Time(Timestamp(asked.timestamp as u64)),
        LATEST => latest,
        EARLIEST => Mark::Earliest,
        // Later versions can ask for the record with the highest timestamp, and librdkafka does so in any.
        _ => return Err(UnsupportedVersion.into()),
    };
    Ok((slot.ok_or(UnknownTopicOrPartition)?, mark))
}

fn describe(asked: &ListOffsetsPartition, found: Result<Found>, epoch: i32) -> ListOffsetsPartitionResponse {
    let nothing = ListOffsetsPartitionResponse::default().with_partition_index(asked.partition_index);
    match (asked.timestamp, found) {
        (_, Err(error)) => nothing.with_error_code(for_consumer(&error).code()),
        (0.., Ok(Found { timestamp: None, .. })) => nothing,
        (0.., Ok(Found { offset, timestamp: Some(time) })) => {
            nothing.with_offset(offset as i64).with_leader_epoch(epoch).with_timestamp(time.0 as i64)
        }
        (_, Ok(Found { offset, .. })) => nothing.with_offset(offset as i64).with_leader_epoch(epoch),
    }
}
