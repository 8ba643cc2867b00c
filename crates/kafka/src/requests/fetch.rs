//! Reading records. No fetch session is ever granted, so each request names all its slots.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use kafka_protocol::ResponseError::{self, UnknownTopicOrPartition};
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::{FetchRequest, FetchResponse, TopicName};
use tidelog_client::{Fetch, FetchError, Fetched, Mark, headroom};
use tidelog_protocol::timing::{BACKOFF, RETRY};
use tidelog_protocol::{FastSet, Slots, StreamId};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::context::Context;
use crate::departures::should_refuse_fetch;
use crate::error::Error;
use crate::readers::OpenReader;
use crate::room::SMALL_BYTES;
use crate::{PATIENCE, records};

/// Clients ask for 50 MiB, and take less without complaint.
const MAX_ANSWER_BYTES: usize = 4 << 20;

/// What is asked of one topic.
struct Wanted {
    name: TopicName,
    reader: Option<Arc<OpenReader>>,
    fetches: Vec<Fetch>,
    refused: Vec<PartitionData>,
}

pub(super) async fn fetch(cx: &Context, request: FetchRequest) -> FetchResponse {
    if request.session_id != 0 {
        return FetchResponse::default().with_error_code(ResponseError::FetchSessionIdNotFound.code());
    }
    let began = Instant::now();
    let deadline = began + Duration::from_millis(size(request.max_wait_ms) as u64).min(PATIENCE);
    let (mut topics, mut seen) = (Vec::with_capacity(request.topics.len()), FastSet::default());
    for topic in request.topics {
        topics.push(Wanted::new(cx, topic, &mut seen).await);
    }
    if let Some(topic) =
        topics.iter_mut().find(|it| !it.fetches.is_empty()).filter(|_| should_refuse_fetch(cx))
    {
        let last = topic.fetches.pop().map(|it| refusal(it.slot as i32, ResponseError::NotLeaderOrFollower));
        topic.refused.extend(last);
    }
    drop((request.forgotten_topics_data, seen));
    // Refusals take room, and are answered at once.
    let is_all_served = topics.iter().all(|topic| topic.refused.is_empty() && !topic.fetches.is_empty());
    if is_all_served {
        cx.release();
    }

    let room = &cx.session.rooms.fetches;
    let max_bytes =
        size(request.max_bytes).clamp(1, MAX_ANSWER_BYTES.min(headroom().of_limit(room.bytes() / 8)));
    let min_bytes = size(request.min_bytes).min(max_bytes);
    let may_wait = min_bytes > 0 && is_all_served;
    if may_wait {
        let mut waits: FuturesUnordered<_> = topics.iter().flat_map(Wanted::wait).collect();
        _ = timeout_at(deadline, waits.next()).await;
    }
    let (mut found, bytes) = loop {
        let (found, bytes) = take(&topics, max_bytes).await;
        let has_failed = found.iter().flatten().any(Result::is_err);
        if bytes >= min_bytes || has_failed || !may_wait || Instant::now() >= deadline {
            break (found, bytes);
        }
        sleep_until(deadline.min(Instant::now() + RETRY)).await;
    };

    if bytes == 0 && is_all_served {
        // What was saved before this fetch began may still be on its way to the reader.
        let is_hasty = began.elapsed() < RETRY;
        join_all(topics.iter().zip(&mut found).map(|(topic, found)| topic.confirm_ends(found, is_hasty)))
            .await;
    }

    // Records are held once as batches, and once in the frame.
    let slots: usize = topics.iter().map(|topic| topic.fetches.len()).sum();
    let room_for = |bytes| 2 * bytes + slots * size_of::<PartitionData>();
    let mut has_room = cx.try_reserve(room, room_for(bytes));
    if !has_room && found.iter().flatten().all(Result::is_ok) {
        // A few records fit the connection's own room, and need not wait for other consumers to read theirs.
        let few_bytes;
        (found, few_bytes) = take(&topics, SMALL_BYTES / 4).await;
        has_room = cx.try_reserve(room, room_for(few_bytes));
    }
    if !has_room {
        // Meanwhile the readers keep the records, or shed them.
        found.iter_mut().flatten().flatten().for_each(|it| *it = Fetched::default());
        cx.reserve(room, room_for(bytes)).await;
        if found.iter().flatten().all(Result::is_ok) {
            found = take(&topics, bytes).await.0;
        }
    }
    let answer = |(Wanted { name, fetches, refused, .. }, found): (Wanted, Vec<_>)| {
        let slots = fetches.iter().zip(found).map(|(fetch, found)| describe(fetch.slot as i32, found));
        FetchableTopicResponse::default().with_topic(name).with_partitions(slots.chain(refused).collect())
    };
    FetchResponse::default().with_responses(topics.into_iter().zip(found).map(answer).collect())
}

/// What each topic's slots have now, and the size of it all.
async fn take(topics: &[Wanted], max_bytes: usize) -> (Vec<Vec<Result<Fetched, FetchError>>>, usize) {
    let (mut all, mut bytes) = (Vec::with_capacity(topics.len()), 0);
    for Wanted { reader, fetches, .. } in topics {
        let found = match reader {
            Some(reader) => reader.fetch(fetches, max_bytes.saturating_sub(bytes), Duration::ZERO).await,
            None => Vec::new(),
        };
        bytes += found.iter().flatten().map(Fetched::bytes).sum::<usize>();
        all.push(found);
    }
    (all, bytes)
}

impl Wanted {
    async fn new(
        cx: &Context,
        FetchTopic { topic: name, partitions, .. }: FetchTopic,
        seen: &mut FastSet<(StreamId, u32)>,
    ) -> Self {
        let topic = cx.session.topic(&name).await;
        let slots = partitions.iter().map(|it| it.partition as usize);
        let opened = topic
            .and_then(|topic| Ok((cx.connection.readers.of(&topic, slots, &cx.session.readers)?, topic)));
        let (mut fetches, mut refused) = (Vec::with_capacity(partitions.len()), Vec::new());
        for partition in partitions {
            let fetch = opened.as_ref().map_err(for_consumer).and_then(|(_, topic)| {
                let fetch = check(&partition, topic.slots)?;
                seen.insert((topic.stream.id, fetch.slot))
                    .then_some(fetch)
                    .ok_or(ResponseError::InvalidRequest)
            });
            match fetch {
                Ok(fetch) => fetches.push(fetch),
                Err(error) => refused.push(refusal(partition.partition, error)),
            }
        }
        Self { name, reader: opened.ok().map(|(reader, _)| reader), fetches, refused }
    }

    /// Asks the leaders where the slots end, for all of them or for those that have no end. An answer without records
    /// tells a consumer whether it has read everything. What the leaders do not say in time is left as unknown.
    async fn confirm_ends(&self, found: &mut [Result<Fetched, FetchError>], is_for_all: bool) {
        let slots =
            self.fetches.iter().zip(found).filter_map(|(fetch, it)| Some((fetch.slot, it.as_mut().ok()?)));
        let (places, answers): (Vec<_>, Vec<_>) = slots
            .filter(|(_, it)| is_for_all || it.end.is_none())
            .map(|(slot, it)| ((slot, Mark::Latest), it))
            .unzip();
        let Some(reader) = self.reader.as_ref().filter(|_| !places.is_empty()) else { return };
        for (answer, end) in answers.into_iter().zip(reader.offsets_within(&places, BACKOFF).await) {
            answer.end = end.and_then(Result::ok).map(|end| end.offset);
        }
    }

    fn wait(&self) -> Option<impl Future<Output = ()>> {
        self.reader.as_ref().map(|reader| reader.wait(&self.fetches))
    }
}

fn check(partition: &FetchPartition, slots: Slots) -> Result<Fetch, ResponseError> {
    Ok(Fetch {
        slot: u32::try_from(partition.partition)
            .ok()
            .filter(|it| *it < slots.count())
            .ok_or(UnknownTopicOrPartition)?,
        offset: partition.fetch_offset.try_into().map_err(|_| ResponseError::OffsetOutOfRange)?,
        max_bytes: size(partition.partition_max_bytes),
    })
}

fn describe(slot: i32, found: Result<Fetched, FetchError>) -> PartitionData {
    match found {
        Ok(fetched) => {
            let end = fetched.end.map_or(-1, |end| end as i64);
            let batch = fetched
                .gap_end
                .map_or_else(|| records::encode(fetched.iter(), fetched.bytes()), records::encode_gap);
            PartitionData::default()
                .with_partition_index(slot)
                .with_high_watermark(end)
                .with_last_stable_offset(end)
                .with_records(Some(batch.into()))
        }
        Err(FetchError::OutOfRange) => refusal(slot, ResponseError::OffsetOutOfRange),
        Err(FetchError::Failed(error)) => refusal(slot, for_consumer(&error.into())),
    }
}

fn refusal(slot: i32, error: ResponseError) -> PartitionData {
    PartitionData::default().with_partition_index(slot).with_error_code(error.code()).with_high_watermark(-1)
}

/// Java's consumer throws at any code that it does not expect here, even one that can be retried.
pub(super) fn for_consumer(error: &Error) -> ResponseError {
    match error.kind {
        ResponseError::RequestTimedOut => ResponseError::NotLeaderOrFollower,
        ResponseError::InvalidTopicException => UnknownTopicOrPartition,
        kind => kind,
    }
}

fn size(number: i32) -> usize {
    number.max(0) as usize
}
