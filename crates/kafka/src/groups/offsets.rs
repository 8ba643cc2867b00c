//! Fetching and deleting committed offsets.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Buf;
use futures_util::{StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestGroup;
use kafka_protocol::messages::offset_fetch_response::{
    OffsetFetchResponseGroup, OffsetFetchResponsePartition, OffsetFetchResponsePartitions,
    OffsetFetchResponseTopic, OffsetFetchResponseTopics,
};
use kafka_protocol::messages::{
    ConsumerProtocolSubscription, OffsetDeleteRequest, OffsetDeleteResponse, OffsetFetchRequest,
    OffsetFetchResponse, TopicName,
};
use kafka_protocol::protocol::{Decodable, StrBytes};
use tidelog_client::Error as ClientError;
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::wire::kafka_consumers::Subscription;
use tidelog_protocol::wire::kafka_group::{
    Action, Answer, Committed, MemberDescription, Offsets, Slots, Stamp,
};

use super::{Result, TRY_AGAIN, ask, code, speaker, trouble};
use crate::clients::table::Quirk;
use crate::context::Context;
use crate::fetch::epochs;
use crate::lock;

const DENIED: ResponseError = ResponseError::TopicAuthorizationFailed;
const LOOKUPS_AT_ONCE: usize = 16;

/// Topics and their partitions, as a client names them. `None` asks for all that have offsets.
type Wanted = Option<Vec<(TopicName, Vec<i32>)>>;

pub(crate) async fn fetch(cx: &Context, request: OffsetFetchRequest) -> OffsetFetchResponse {
    let mut response = OffsetFetchResponse::default();
    if cx.version < 8 {
        let wanted =
            request.topics.map(|all| all.into_iter().map(|it| (it.name, it.partition_indexes)).collect());
        let group = fetch_group(cx, &request.group_id, wanted, request.require_stable).await;
        return response
            .with_error_code(group.error_code)
            .with_topics(group.topics.into_iter().map(older).collect());
    }
    for group in request.groups {
        if let Some(error) = fenced(cx, &group).await {
            let refusal = OffsetFetchResponseGroup::default().with_error_code(error.code());
            response.groups.push(refusal.with_group_id(group.group_id));
            continue;
        }
        let wanted =
            group.topics.map(|all| all.into_iter().map(|it| (it.name, it.partition_indexes)).collect());
        response.groups.push(
            fetch_group(cx, &group.group_id, wanted, request.require_stable)
                .await
                .with_group_id(group.group_id),
        );
    }
    response
}

/// A member that names itself must still be one. That is asked by a commit of nothing, and the fetch will meet any other error.
async fn fenced(cx: &Context, asked: &OffsetFetchRequestGroup) -> Option<ResponseError> {
    let id = asked.member_id.as_ref().filter(|id| !id.is_empty() && asked.member_epoch >= 0)?;
    let nothing =
        Action::Commit(Some(speaker(id, None, asked.member_epoch)), Stamp::default(), Offsets::new());
    let error = ask(cx, &asked.group_id, nothing).await.err();
    error.filter(|it| matches!(it, ResponseError::UnknownMemberId | ResponseError::StaleMemberEpoch))
}

/// An error is given for each partition as well, since the oldest clients look nowhere else.
async fn fetch_group(
    cx: &Context,
    group: &str,
    wanted: Wanted,
    must_be_stable: bool,
) -> OffsetFetchResponseGroup {
    let found = current_offsets(cx, group, wanted.as_deref().map(slots), must_be_stable).await;
    let found = found.map_err(|error| match error {
        ResponseError::CoordinatorNotAvailable if cx.client_has(Quirk::GivesUpOnItsOffsets) => TRY_AGAIN,
        other => other,
    });
    let (error_code, (offsets, unstable)) = (code(&found), found.unwrap_or_default());
    if offsets.values().any(|topic| !topic.slots.is_empty()) {
        lock(&cx.connection.groups).uses_offsets = true;
    }
    let wanted = wanted.unwrap_or_else(|| {
        let all = offsets
            .iter()
            .map(|(name, topic)| (name.clone(), topic.slots.keys().map(|it| *it as i32).collect()));
        all.map(|(name, partitions)| (TopicName(name.into()), partitions)).collect()
    });
    // A caller who is told of no offset would start afresh, so it must hear if it may not know.
    let lacking = wanted.iter().filter(|(name, _)| error_code == 0 && !offsets.contains_key(name.as_str()));
    let denied = Box::pin(denied_among(cx, lacking.map(|(name, _)| name.clone()).collect())).await;
    let (mut answered, has_epochs) = (BTreeSet::new(), !lock(&cx.connection.groups).wants_no_epochs);
    let topics = wanted.iter().map(|(name, partitions)| {
        let error_code = if denied.contains(name) { DENIED.code() } else { error_code };
        let partitions = partitions.iter().filter(|index| answered.insert((name, **index))).map(|&index| {
            let is_unstable =
                error_code == 0 && unstable.get(name.as_str()).is_some_and(|it| it.contains(&(index as u32)));
            let error_code =
                if is_unstable { ResponseError::UnstableOffsetCommit.code() } else { error_code };
            let topic = offsets.get(name.as_str()).filter(|_| !is_unstable);
            let stored = topic.and_then(|topic| topic.slots.get(&index.try_into().ok()?));
            let epoch = stored
                .and(topic)
                .filter(|_| has_epochs)
                .map_or(epochs::NONE, |topic| epochs::of(topic.stream));
            let Committed { offset, metadata } =
                stored.cloned().unwrap_or(Committed { offset: -1, metadata: String::new() });
            OffsetFetchResponsePartitions::default()
                .with_partition_index(index)
                .with_committed_offset(offset)
                .with_committed_leader_epoch(epoch)
                .with_metadata(Some(metadata.into()))
                .with_error_code(error_code)
        });
        OffsetFetchResponseTopics::default().with_name(name.clone()).with_partitions(partitions.collect())
    });
    OffsetFetchResponseGroup::default().with_error_code(error_code).with_topics(topics.collect())
}

async fn denied_among(cx: &Context, topics: BTreeSet<TopicName>) -> BTreeSet<TopicName> {
    let check =
        |name: TopicName| async move { (cx.topic(&name).await.err() == Some(DENIED)).then_some(name) };
    stream::iter(topics)
        .map(check)
        .buffer_unordered(LOOKUPS_AT_ONCE)
        .filter_map(std::future::ready)
        .collect()
        .await
}

/// The coordinator forgets a deleted topic's offsets only after a moment. Meanwhile a consumer of its namesake would
/// skip records, so each name's stream is confirmed, as for a new reader. If they `must_be_stable`, it also gives the slots
/// whose offsets a transaction may be about to change, or for which the group waits after a loss. Any other caller is then told to
/// try again. One that names no slots is a tool, and is shown what there is.
async fn current_offsets(
    cx: &Context,
    group: &str,
    slots: Option<Slots>,
    must_be_stable: bool,
) -> Result<(Offsets, Slots)> {
    let (stored, mut unstable, held) = match ask(cx, group, Action::FetchStable(slots.clone())).await? {
        Answer::StableOffsets(stored, unstable) => (stored, unstable, BTreeMap::new()),
        Answer::HeldOffsets(stored, unstable, held) => (stored, unstable, held.topics),
        _ => return Err(ResponseError::UnknownServerError),
    };
    match must_be_stable {
        true => unstable.extend(slots.into_iter().flatten().filter(|(topic, _)| held.contains_key(topic))),
        false if held.is_empty() => unstable.clear(),
        false => return Err(TRY_AGAIN),
    }
    let mut current = Offsets::new();
    for (name, topic) in stored {
        match Box::pin(cx.session.admin.current_stream(&name)).await {
            Ok(stream) if stream.id == topic.stream => _ = current.insert(name, topic),
            Ok(_) | Err(ClientError::Refused(Refusal::UnknownStream(_))) => {}
            Err(error) => return Err(trouble(error)),
        }
    }
    Ok((current, unstable))
}

fn slots(wanted: &[(TopicName, Vec<i32>)]) -> Slots {
    let mut slots = Slots::new();
    for (name, partitions) in wanted {
        slots
            .entry(name.to_string())
            .or_default()
            .extend(partitions.iter().flat_map(|it| u32::try_from(*it)));
    }
    slots
}

/// The same answer, in the types of versions before 8.
fn older(topic: OffsetFetchResponseTopics) -> OffsetFetchResponseTopic {
    let partition = |it: OffsetFetchResponsePartitions| {
        OffsetFetchResponsePartition::default()
            .with_partition_index(it.partition_index)
            .with_committed_offset(it.committed_offset)
            .with_committed_leader_epoch(it.committed_leader_epoch)
            .with_metadata(it.metadata)
            .with_error_code(it.error_code)
    };
    let partitions = topic.partitions.into_iter().map(partition).collect();
    OffsetFetchResponseTopic::default().with_name(topic.name).with_partitions(partitions)
}

/// A topic that some member subscribes to keeps its offsets.
pub(crate) async fn delete(cx: &Context, request: OffsetDeleteRequest) -> OffsetDeleteResponse {
    let response = OffsetDeleteResponse::default();
    let subscribed = match subscribed_topics(cx, &request.group_id).await {
        Ok(topics) => topics,
        Err(error) => return response.with_error_code(error.code()),
    };
    let (mut doomed, mut topics) = (Vec::new(), Vec::new());
    for topic in request.topics {
        let indexes: Vec<_> = topic.partitions.iter().map(|it| it.partition_index).collect();
        let allowed = match cx.topic(&topic.name).await {
            Ok(_) if subscribed.contains(&topic.name.0) => Err(ResponseError::GroupSubscribedToTopic),
            found => found
                .map(|it| it.slots.count())
                .inspect(|_| doomed.push((topic.name.clone(), indexes.clone()))),
        };
        let partition = |index| {
            let is_unknown = allowed.is_ok_and(|count| index as u32 >= count);
            let allowed = if is_unknown { Err(ResponseError::UnknownTopicOrPartition) } else { allowed };
            OffsetDeleteResponsePartition::default()
                .with_partition_index(index)
                .with_error_code(code(&allowed))
        };
        let partitions = indexes.into_iter().map(partition).collect();
        topics.push(OffsetDeleteResponseTopic::default().with_name(topic.name).with_partitions(partitions));
    }
    match crate::late::groups::delete(cx, &request.group_id, Some(slots(&doomed))).await {
        Ok(_) => response.with_topics(topics),
        Err(error) => response.with_error_code(error.code()),
    }
}

/// It fails if the group has members whose subscriptions cannot be read.
pub(super) async fn subscribed_topics(cx: &Context, group: &str) -> Result<BTreeSet<StrBytes>> {
    let (summary, members) = match ask(cx, group, Action::Describe).await? {
        Answer::Description(summary, members) => (summary, members),
        Answer::Consumers(group) => {
            let names = |Subscription { names, topics, .. }| {
                names.into_iter().chain(topics.into_values().map(|it| it.0))
            };
            return Ok(group
                .members
                .into_iter()
                .flat_map(|it| names(it.subscription))
                .map(StrBytes::from)
                .collect());
        }
        _ => return Err(ResponseError::UnknownServerError),
    };
    let mut topics = BTreeSet::new();
    for MemberDescription { mut subscription, .. } in members {
        // Every version begins as the first does.
        let decoded = subscription
            .try_get_i16()
            .ok()
            .and_then(|_| ConsumerProtocolSubscription::decode(&mut subscription, 0).ok());
        topics.extend(
            decoded
                .filter(|_| summary.protocol_type == "consumer")
                .ok_or(ResponseError::NonEmptyGroup)?
                .topics,
        );
    }
    Ok(topics)
}
