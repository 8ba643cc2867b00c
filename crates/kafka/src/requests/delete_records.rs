//! DeleteRecords: raising the starts of a topic's slots. Kafka Streams trims its repartition topics with it.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use kafka_protocol::ResponseError::{
    self, NotLeaderOrFollower, OffsetOutOfRange, RequestTimedOut, UnknownTopicOrPartition,
};
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::delete_records_response::{
    DeleteRecordsPartitionResult, DeleteRecordsTopicResult,
};
use kafka_protocol::messages::{DeleteRecordsRequest, DeleteRecordsResponse};
use tidelog_client::{Admin, Mark, SlotReader};
use tidelog_protocol::timing::{REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::wire::{AdminChange, Jump, Request, Response, SlotCut, SlotEnds};
use tokio::time::{sleep, timeout};

use crate::PATIENCE;
use crate::context::Context;
use crate::error::Result;
use crate::late::topics::{News, on_own_change, refusal};
use crate::settings::Settings;
use crate::topic::Topic;

const HIGH_WATERMARK: i64 = -1;

pub(super) async fn delete(cx: &Context, request: DeleteRecordsRequest) -> DeleteRecordsResponse {
    let mut response = DeleteRecordsResponse::default();
    for topic in request.topics {
        let starts =
            cut_topic(cx, &topic).await.unwrap_or_else(|error| vec![Err(error); topic.partitions.len()]);
        let describe = |(asked, start): (&DeleteRecordsPartition, Result<u64>)| {
            let result = DeleteRecordsPartitionResult::default().with_partition_index(asked.partition_index);
            match start {
                Ok(start) => result.with_low_watermark(start as i64),
                Err(error) => result.with_low_watermark(-1).with_error_code(error.kind.code()),
            }
        };
        let slots = topic.partitions.iter().zip(starts).map(describe).collect();
        response
            .topics
            .push(DeleteRecordsTopicResult::default().with_name(topic.name).with_partitions(slots));
    }
    response
}

/// Gives each slot's start afterwards.
async fn cut_topic(
    cx: &Context,
    DeleteRecordsTopic { name, partitions, .. }: &DeleteRecordsTopic,
) -> Result<Vec<Result<u64>>> {
    // Its sender has given up, and its slots' ends may be far beyond those that it meant.
    if cx.is_late {
        return Err(RequestTimedOut.into());
    }
    let news = News::of(cx, name).await?;
    let topic = news.topic.clone();
    if (Settings { stream: topic.stream.settings.clone(), slots: topic.slots }).only_compacts() {
        return Err(ResponseError::PolicyViolation.into());
    }
    // The caller's consumers may have used up its read quota.
    cx.session.check_right_to_change(name).await?;
    let reader = cx.session.readers.for_searches_through(&cx.session.nodes_own, &topic)?;
    let find = async |asked: &DeleteRecordsPartition| {
        if asked.offset == HIGH_WATERMARK && news.forbids_emptying(asked.partition_index as u32) {
            return Err(refusal(NotLeaderOrFollower));
        }
        timeout(PATIENCE, find_cut(cx, &reader, &topic, asked)).await.unwrap_or(Err(RequestTimedOut.into()))
    };
    let found = join_all(partitions.iter().map(find)).await;
    if found.iter().any(Result::is_ok) {
        let mut cuts = ends(&cx.session.admin, &topic).await;
        join_all(cuts.values_mut().map(|end| back_to_start(cx, &reader, &topic, end))).await;
        for cut in found.iter().flatten() {
            let known = cuts.entry(cut.slot).or_insert(*cut);
            *known = std::cmp::max_by_key(*known, *cut, |it| (it.deletes, it.slot_offset));
        }
        let change =
            AdminChange::DeleteRecords(name.to_string(), topic.stream.id, cuts.into_values().collect());
        cx.session.admin.change(change).await?;
        on_own_change(cx, name).await;
    }
    let logged = async |cut: Result<SlotCut>| {
        let logging = await_leader(&reader, &topic, cut?);
        timeout(PATIENCE, logging).await.unwrap_or(Err(RequestTimedOut.into()))
    };
    let found = join_all(found.into_iter().map(logged)).await;
    // The caller's next fetch must meet the new starts.
    let after = cx.session.topic_afresh(name).await.unwrap_or(topic).stream;
    Ok(found.into_iter().map(|cut| cut.map(|it| after.slot_start(it.slot).max(it.slot_offset))).collect())
}

/// Waits until the slot's log has a cut that the map has. From then on no leader gives an earlier start, whatever its own map says.
async fn await_leader(reader: &SlotReader, topic: &Topic, cut: SlotCut) -> Result<SlotCut> {
    while cut.slot_offset > reader.last_start(cut.slot).max(topic.stream.first_offset()) {
        reader.search(cut.slot, Mark::Latest).outcome().await?;
        if reader.last_start(cut.slot) < cut.slot_offset {
            sleep(RETRY).await;
        }
    }
    Ok(cut)
}

async fn find_cut(
    cx: &Context,
    reader: &SlotReader,
    topic: &Topic,
    asked: &DeleteRecordsPartition,
) -> Result<SlotCut> {
    let slot = u32::try_from(asked.partition_index).ok().filter(|slot| *slot < topic.slots.count());
    let (slot, _room) = (slot.ok_or(UnknownTopicOrPartition)?, cx.session.readers.room_for_a_search()?);
    reader.want_voids(slot);
    let (end, offset) = reader.search(slot, Mark::Latest).place().await?;
    let wanted =
        if asked.offset == HIGH_WATERMARK { Some(end.offset) } else { u64::try_from(asked.offset).ok() };
    let slot_offset = wanted.filter(|it| *it <= end.offset).ok_or(OffsetOutOfRange)?;
    let offset = match slot_offset < end.offset {
        true => reader.search(slot, Mark::Offset(slot_offset)).cut().await?.1,
        false => offset,
    };
    let slot_offset = before_voids(reader, topic, (slot, slot_offset)).await?;
    Ok(SlotCut { slot, slot_offset, offset, deletes: true })
}

/// Moves a cut back over a jump and over resends, which Kafka does not have. A consumer there has missed nothing, and Sarama
/// resets a commit that is below the earliest offset.
async fn before_voids(reader: &SlotReader, topic: &Topic, (slot, mut cut): (u32, u64)) -> Result<u64> {
    let voids = reader.voids(slot);
    let before_jumps = voids.clone().only_jumps().before(cut);
    // A jump may be taken to begin before records that are still kept.
    if before_jumps < cut && reader.search(slot, Mark::Offset(before_jumps)).outcome().await?.offset >= cut {
        cut = before_jumps;
    }
    Ok(if topic.stream.settings.has_had_key_seq_header() { voids.without_jumps().before(cut) } else { cut })
}

/// Moves a slot's end back as its last cut was. Otherwise a slot that has had no record since would not be known to be empty.
async fn back_to_start(cx: &Context, reader: &SlotReader, topic: &Topic, end: &mut SlotCut) {
    let SlotCut { slot, slot_offset, .. } = *end;
    let start = topic.stream.slot_start(slot).max(topic.stream.first_offset());
    let may_have_voids =
        start > 0 && topic.stream.settings.has_had_key_seq_header() || slot_offset >= Jump::LEAST;
    if start >= slot_offset || !may_have_voids {
        return;
    }
    let moving = async {
        let _room = cx.session.readers.room_for_a_search().ok()?;
        reader.want_voids(slot);
        reader.search(slot, Mark::Latest).outcome().await.ok()?;
        (reader.voids(slot).before(slot_offset) <= start).then_some(())?;
        before_voids(reader, topic, (slot, slot_offset)).await.ok()
    };
    end.slot_offset = timeout(REQUEST_TIMEOUT, moving).await.ok().flatten().unwrap_or(slot_offset);
}

/// Where each slot ends, as far as that can be had at once. One that has no records must not keep its neighbours' files.
async fn ends(admin: &Admin, topic: &Topic) -> BTreeMap<u32, SlotCut> {
    let open = topic.routes.iter().filter_map(|(_, id)| *id);
    let answers = join_all(open.map(|id| timeout(REQUEST_TIMEOUT, admin.call(Request::SlotEnds(id))))).await;
    let mut cuts = BTreeMap::new();
    for answer in answers {
        let Ok(Ok(Response::SlotEnds(SlotEnds { offset, first_slot, next, .. }))) = answer else { continue };
        cuts.extend(
            (first_slot..)
                .zip(next)
                .map(|(slot, slot_offset)| (slot, SlotCut { slot, slot_offset, offset, deletes: false })),
        );
    }
    cuts
}
