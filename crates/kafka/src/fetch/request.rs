//! Reading records. No fetch session is ever granted, so each request names all its slots.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use kafka_protocol::ResponseError::{self, UnknownTopicOrPartition};
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::{FetchRequest, FetchResponse, TopicName};
use tidelog_client::{Fetch, FetchError, Fetched, headroom};
use tidelog_protocol::timing::{BACKOFF, RECENT, RETRY};
use tidelog_protocol::wire::{ClientZone, Jump};
use tidelog_protocol::{FastSet, Slots};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::brokers::departures::should_refuse_fetch;
use crate::brokers::zone::named_in;
use crate::context::Context;
use crate::error::{Error, for_consumer};
use crate::fetch::readers::OpenReader;
use crate::fetch::starts::cut_of;
use crate::fetch::{compressing, epoch_checks, epochs, gaps, racks};
use crate::records::{Form, Gap, Limit};
use crate::room::SMALL_BYTES;
use crate::topic::Topic;
use crate::{PATIENCE, lock, records};

/// Clients ask for 50 MiB, and take less without complaint.
const MAX_ANSWER_BYTES: usize = 4 << 20;

/// For each topic, where each slot ends, if that is known.
type Ends = Vec<Vec<Option<End>>>;

#[derive(Clone, Copy)]
struct End {
    high_watermark: u64,
    /// Where its first open transaction begins, or else the same.
    stable: u64,
}

/// What is asked of one topic.
struct Wanted {
    name: TopicName,
    topic: Option<Topic>,
    has_key_seq_header: bool,
    reader: Option<Arc<OpenReader>>,
    fetches: Vec<Fetch>,
    refused: Vec<PartitionData>,
}

pub(crate) async fn fetch(cx: &Context, request: FetchRequest) -> FetchResponse {
    // These two epochs say that the request names all its slots, whatever session it also asks to end.
    if !matches!(request.session_epoch, -1 | 0) {
        return FetchResponse::default().with_error_code(ResponseError::FetchSessionIdNotFound.code());
    }
    let deadline = Instant::now() + Duration::from_millis(size(request.max_wait_ms) as u64).min(PATIENCE);
    cx.connection.fetch.has_fetched.notify_one();
    cx.keep_zone();
    let gap = gaps::form(cx, &request);
    let rack = (1..=ClientZone::MAX_NAME_BYTES)
        .contains(&request.rack_id.len())
        .then(|| request.rack_id.to_string());
    let mut named = Vec::new();
    for (name, partitions) in by_topic(request.topics) {
        named.push((cx.session.topic(&name).await, name, partitions));
    }
    named.sort_by_cached_key(|(topic, ..)| cx.connection.fetch.readers.last_turn(topic.as_ref().ok()?));
    let mut topics: Vec<_> =
        named.into_iter().map(|(topic, name, partitions)| Wanted::new(cx, topic, name, partitions)).collect();
    let is_uncommitted = request.isolation_level == 0;
    for reader in topics.iter().flat_map(|topic| &topic.reader) {
        if std::mem::replace(&mut reader.served().reads_uncommitted, is_uncommitted) != is_uncommitted {
            reader.read_uncommitted(is_uncommitted);
        }
    }
    topics.sort_by_cached_key(|topic| topic.reader.as_ref().map(|reader| reader.served().at));
    if let Some(topic) =
        topics.iter_mut().find(|it| !it.fetches.is_empty()).filter(|_| should_refuse_fetch(cx))
    {
        let last = topic.fetches.pop().map(|it| refusal(it.slot as i32, ResponseError::NotLeaderOrFollower));
        topic.refused.extend(last);
    }
    drop(request.forgotten_topics_data);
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
        _ = timeout_at(deadline, wait_for_any(&topics)).await;
    }
    let idle_ends = wait_for_saved_records(&topics, is_all_served, may_wait).await;
    let (mut found, bytes) = loop {
        let (found, bytes) = take(&topics, max_bytes).await;
        let has_failed = found.iter().flatten().any(Result::is_err);
        // A gap that is sent counts for something, as a marker does in Kafka.
        let moved = found.iter().flatten().flatten().filter(|it| it.is_empty() && it.next_offset().is_some());
        if bytes + moved.filter(|_| gap != Gap::Unsaid).count() >= min_bytes
            || has_failed
            || !may_wait
            || Instant::now() >= deadline
        {
            break (found, bytes);
        }
        sleep_until(deadline.min(Instant::now() + RETRY)).await;
    };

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
    let is_empty = found.iter().flatten().flatten().all(|it| it.next_offset().is_none());
    let ends = match idle_ends.filter(|_| is_empty) {
        Some(ends) => ends,
        None => confirm_ends(&topics, false).await,
    };
    let mut limit = Limit { bytes: max_bytes, is_first: true };
    let answers = (topics.into_iter().zip(found).zip(ends))
        .map(|((topic, found), ends)| topic.answer(cx, found, ends, (gap, &mut limit)));
    let mut answers: Vec<_> = answers.collect();
    // Only a consumer that reads committed records is given this list. It is empty, since aborted records are left out here.
    let slots = answers.iter_mut().flat_map(|topic| &mut topic.partitions);
    slots.for_each(|slot| slot.aborted_transactions = (request.isolation_level != 0).then(Vec::new));
    // KafkaJS heeds only an answer's first error.
    let first_error = answers
        .iter()
        .find_map(|topic| Some((topic, topic.partitions.iter().find(|it| it.error_code != 0)?)));
    if let Some((topic, slot)) = first_error
        && slot.error_code == ResponseError::OffsetOutOfRange.code()
    {
        lock(&cx.connection.fetch.positions).on_told(&topic.topic, slot.partition_index as u32);
    }
    cx.session.throttle.on_fetched(&answers);
    let zone = rack.as_deref().or_else(|| named_in(&cx.client_id));
    if cx.session.zone.as_deref().is_some_and(|own| zone != Some(own)) {
        if let Some(rack) = &rack {
            Box::pin(racks::refer(cx, rack, &mut answers)).await;
        }
        compressing::compress(cx, &mut answers).await;
    }
    FetchResponse::default().with_responses(answers)
}

/// Java and KafkaJS name a topic many times in one request, and its reader must be given all its slots at once.
fn by_topic(entries: Vec<FetchTopic>) -> BTreeMap<TopicName, Vec<FetchPartition>> {
    let mut topics = BTreeMap::<_, Vec<_>>::new();
    for FetchTopic { topic, partitions, .. } in entries {
        topics.entry(topic).or_default().extend(partitions);
    }
    topics
}

/// Until some slot has records or an error.
async fn wait_for_any(topics: &[Wanted]) {
    let waits = topics.iter().filter_map(|topic| Some(topic.reader.as_ref()?.wait(&topic.fetches)));
    waits.collect::<FuturesUnordered<_>>().next().await;
}

/// A fetch's `max_wait_ms` and `min_bytes` are about records that have yet to be written. Those that are there must be given
/// regardless, though they may have to come from another node first. Gives the ends, if it has had to ask for them.
async fn wait_for_saved_records(topics: &[Wanted], is_all_served: bool, may_wait: bool) -> Option<Ends> {
    let waits =
        topics.iter().filter_map(|topic| Some(topic.reader.as_ref()?.catch_up(&topic.fetches, BACKOFF)));
    if join_all(waits).await.contains(&true) {
        return None;
    }
    let ends = confirm_ends(topics, may_wait).await;
    let owing = topics.iter().zip(&ends).filter_map(|(Wanted { reader, fetches, .. }, ends)| {
        let is_uncommitted = reader.as_ref()?.served().reads_uncommitted;
        let readable = |end: End| if is_uncommitted { end.high_watermark } else { end.stable };
        let owes = fetches.iter().zip(ends).any(|(fetch, end)| end.map(readable) > Some(fetch.offset));
        reader.as_ref().filter(|it| owes && is_all_served && !it.served().has_waited_in_vain)
    });
    let owing = Vec::from_iter(owing);
    if !owing.is_empty() && timeout(RECENT, wait_for_any(topics)).await.is_err() {
        owing.iter().for_each(|reader| reader.served().has_waited_in_vain = true);
    }
    Some(ends)
}

/// Where each topic's slots end, if their leaders say so in time. A consumer takes an end as a promise that nothing lies
/// beyond it, and Streams that nothing there is older than the answer's records. So they are asked for after those.
async fn confirm_ends(topics: &[Wanted], is_idle: bool) -> Ends {
    let asked: Vec<_> = topics
        .iter()
        .map(|Wanted { reader, fetches, .. }| reader.as_ref().map(|it| (it, fetches, it.ask_ends(fetches))))
        .collect();
    let answers = |patience| {
        join_all(
            asked
                .iter()
                .flatten()
                .map(move |(it, fetches, ticket)| it.wait_for_ends(fetches, *ticket, patience)),
        )
    };
    answers(BACKOFF).await;
    // Slow leaders can be waited for while that holds up no record.
    if is_idle {
        tokio::select! {
            biased;
            _ = answers(RECENT) => {}
            () = wait_for_any(topics) => {}
        }
    }
    // A later answer may come between the two looks, and no stable offset may lie beyond its end.
    let ends_of = |(reader, fetches, ticket): (&Arc<OpenReader>, &Vec<Fetch>, _)| {
        let both = reader.stable_ends(fetches, ticket).into_iter().zip(reader.ends(fetches, ticket));
        both.map(|(stable, end)| Some(End { high_watermark: end?, stable: stable? })).collect()
    };
    asked.iter().map(|it| it.map_or_else(Vec::new, ends_of)).collect()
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
    fn new(
        cx: &Context,
        topic: Result<Topic, Error>,
        name: TopicName,
        partitions: Vec<FetchPartition>,
    ) -> Self {
        let slots = partitions.iter().map(|it| it.partition as usize);
        let opened = topic.and_then(|topic| {
            let _there = cx.connection.fetch.threads.enter();
            Ok((cx.connection.fetch.readers.of(&topic, slots, &cx.session.readers)?, topic))
        });
        let (mut fetches, mut refused) = (Vec::with_capacity(partitions.len()), Vec::new());
        let mut seen = FastSet::default();
        for partition in partitions {
            let fetch = opened.as_ref().map_err(for_consumer).and_then(|(_, topic)| {
                let fetch = check(&partition, topic.slots)?;
                if !seen.insert(fetch.slot) {
                    return Err(ResponseError::InvalidRequest);
                }
                epoch_checks::vet(cx, &topic.stream, &fetch, &partition)?;
                Ok(fetch)
            });
            match fetch {
                Ok(fetch) => fetches.push(fetch),
                Err(error) => refused.push(refusal(partition.partition, error)),
            }
        }
        let has_key_seq_header =
            opened.as_ref().is_ok_and(|(_, it)| it.stream.settings.has_had_key_seq_header());
        let (reader, topic) = opened.ok().unzip();
        if let Some(served) = reader.as_ref().map(|it| it.served()) {
            fetches.sort_by_cached_key(|fetch| served.slots.get(&fetch.slot).copied());
        }
        Self { name, topic, has_key_seq_header, reader, fetches, refused }
    }

    fn answer(
        self,
        cx: &Context,
        found: Vec<Result<Fetched, FetchError>>,
        ends: Vec<Option<End>>,
        (gap, limit): (Gap, &mut Limit),
    ) -> FetchableTopicResponse {
        let Self { name, topic, has_key_seq_header, reader, fetches, refused } = self;
        let stream = topic.as_ref().map(|topic| topic.stream.id);
        let (mut positions, room) =
            (lock(&cx.connection.fetch.positions), cx.session.readers.room_for_positions());
        let (epoch, now) = (stream.map_or(epochs::NONE, epochs::of), tokio::time::Instant::now());
        let (mut served, mut is_any_left_out) = (reader.as_ref().map(|it| it.served()), false);
        let mut slots = Vec::with_capacity(fetches.len() + refused.len());
        for ((fetch, found), end) in fetches.iter().zip(found).zip(ends) {
            if let Err(why @ (FetchError::MayHaveMissed | FetchError::OtherHistory(_))) = &found {
                stream.inspect(|stream| cx.session.on_stopped_consumer(*stream, &name, fetch, why));
            }
            if positions.is_stepping_through_a_jump(&name, fetch) {
                stream.inspect(|stream| cx.session.on_stepping_consumer(*stream, &name, fetch));
            }
            let cut = topic
                .as_ref()
                .zip(reader.as_ref())
                .map_or(0, |(it, reader)| cut_of(fetch.slot, &it.stream, reader));
            let is_deleted = fetch.offset < cut && has_missed(&found, end, fetch.offset..cut);
            let found = if is_deleted { Err(FetchError::OutOfRange) } else { found };
            let has_news = found.as_ref().is_ok_and(|it| it.next_offset().is_some());
            let (slot, next) = describe(
                fetch,
                found,
                end,
                (
                    Form { epoch, has_key_seq_header, gap },
                    Limit { bytes: limit.bytes.min(fetch.max_bytes), ..*limit },
                ),
            );
            let offsets = fetch.offset..=next.unwrap_or(fetch.offset);
            stream.inspect(|stream| positions.note(&name, *stream, fetch.slot, offsets, room));
            is_any_left_out |= has_news && next.is_none();
            if let Some(served) = served.as_mut().filter(|_| next.is_some()) {
                let bytes = slot.records.as_ref().map_or(0, |it| it.len());
                *limit = Limit { bytes: limit.bytes.saturating_sub(bytes), is_first: false };
                served.slots.insert(fetch.slot, now);
                served.at = if is_any_left_out { served.at } else { Some(now) };
                served.has_waited_in_vain = false;
            }
            slots.push(slot);
        }
        slots.extend(refused);
        FetchableTopicResponse::default().with_topic(name).with_partitions(slots)
    }
}

/// Whether a read has met a record among the `deleted` offsets, waits for one there, or will never be able to tell.
/// If they have none, it goes on.
fn has_missed(found: &Result<Fetched, FetchError>, end: Option<End>, deleted: std::ops::Range<u64>) -> bool {
    use tidelog_client::Error::{BadObject, Damaged};
    let Ok(fetched) = found else {
        return matches!(found, Err(FetchError::Failed(BadObject { .. } | Damaged { .. })));
    };
    let first = fetched.iter().next().and_then(|saved| saved.record.slot_offset);
    first.into_iter().chain(end.map(|end| end.stable)).any(|offset| deleted.contains(&offset))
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

/// With the offset that follows the answer, unless that is empty.
fn describe(
    fetch: &Fetch,
    found: Result<Fetched, FetchError>,
    end: Option<End>,
    (form, limit): (Form, Limit),
) -> (PartitionData, Option<u64>) {
    let slot = fetch.slot as i32;
    // Only its reader can say whether an offset that is a jump beyond the end is from another history.
    let end = end.filter(|end| fetch.offset < Jump::LEAST.max(end.high_watermark + Jump::SHORTEST));
    let error = match found {
        Ok(_) if end.is_some_and(|end| end.high_watermark < fetch.offset) => ResponseError::OffsetOutOfRange,
        Ok(fetched) => {
            let (end, stable) = end.map_or((-1, -1), |end| (end.high_watermark as i64, end.stable as i64));
            let (batch, next) =
                records::encode((fetched.iter(), fetched.next_offset()), fetched.bytes(), form, limit);
            let data = PartitionData::default()
                .with_partition_index(slot)
                .with_high_watermark(end)
                .with_last_stable_offset(stable)
                .with_records(Some(batch.into()));
            return (data, next);
        }
        Err(FetchError::OutOfRange) => ResponseError::OffsetOutOfRange,
        // Clients show this to their application, and stay where they are.
        Err(FetchError::MayHaveMissed | FetchError::OtherHistory(_)) => ResponseError::PolicyViolation,
        Err(FetchError::Failed(error)) => for_consumer(&error.into()),
    };
    (refusal(slot, error), None)
}

fn refusal(slot: i32, error: ResponseError) -> PartitionData {
    PartitionData::default().with_partition_index(slot).with_error_code(error.code()).with_high_watermark(-1)
}

fn size(number: i32) -> usize {
    number.max(0) as usize
}

#[test]
fn an_offset_far_beyond_the_end_waits_for_its_readers_verdict() {
    let answer = |offset| {
        let form = Form { epoch: epochs::NONE, has_key_seq_header: false, gap: Gap::Marker };
        let (fetch, end) = (Fetch { slot: 0, offset, max_bytes: 1 }, End { high_watermark: 7, stable: 7 });
        let (slot, _) =
            describe(&fetch, Ok(Fetched::default()), Some(end), (form, Limit { bytes: 1, is_first: true }));
        (slot.error_code, slot.high_watermark)
    };
    assert_eq!([7, 8, 1 << 40].map(answer), [(0, 7), (ResponseError::OffsetOutOfRange.code(), -1), (0, -1)]);
}
