//! Making and deleting topics.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use kafka_protocol::ResponseError::{self, InvalidPartitions, InvalidReplicationFactor};
use kafka_protocol::messages::create_partitions_response::CreatePartitionsTopicResult;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::create_topics_response::{CreatableTopicConfigs, CreatableTopicResult};
use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreatePartitionsResponse, CreateTopicsRequest, CreateTopicsResponse,
    DeleteTopicsRequest, DeleteTopicsResponse, TopicName,
};
use tidelog_protocol::{Autoscale, HashFunction, Partitioner, Slots, StreamId, StreamSettings};
use tokio::sync::OnceCell;
use uuid::Uuid;

use super::{named_twice, repeated};
use crate::context::Context;
use crate::error::{Error, Result};
use crate::late::topics::{News, on_own_change, refusal};
use crate::settings::{self, Change, Settings};
use crate::topic::{Topic, check_name};

/// Kafka's default is one, but there a topic can be given more later.
const DEFAULT_SLOTS: u32 = 64;
/// A topic begins with this many partitions, and splits them as its load grows.
const FIRST_PARTITIONS: u32 = 6;
/// Each waits for its partitions to open.
const CREATIONS_AT_ONCE: usize = 16;
/// Each waits for its replicas to hear of it.
const DELETIONS_AT_ONCE: usize = 128;

pub(super) async fn create(cx: &Context, mut request: CreateTopicsRequest) -> CreateTopicsResponse {
    cx.reserve(&cx.session.rooms.answers, request.topics.len() * settings::DESCRIPTION_BYTES).await;
    let (nodes, is_trial) = (&OnceCell::new(), request.validate_only);
    let (twice, mut seen) = (&repeated(request.topics.iter().map(|it| it.name.clone())), BTreeSet::new());
    request.topics.retain(|it| seen.insert(it.name.clone()));
    let answer = |topic: CreatableTopic| async move {
        let outcome = match twice.contains(&topic.name) {
            true => Err(named_twice()),
            false => create_one(cx, &topic, nodes, is_trial).await,
        };
        let result = outcome.unwrap_or_else(|error| {
            CreatableTopicResult::default()
                .with_error_code(error.kind.code())
                .with_error_message(error.message)
        });
        result.with_name(topic.name)
    };
    let topics = stream::iter(request.topics).map(answer).buffered(CREATIONS_AT_ONCE);
    CreateTopicsResponse::default().with_topics(topics.collect().await)
}

async fn create_one(
    cx: &Context,
    topic: &CreatableTopic,
    nodes: &OnceCell<u8>,
    is_trial: bool,
) -> Result<CreatableTopicResult> {
    if cx.is_late {
        return Err(ResponseError::NotController.into());
    }
    check_name(&topic.name)?;
    if !topic.assignments.is_empty() {
        return Err(Error::new(ResponseError::InvalidReplicaAssignment, "tidelog places replicas itself"));
    }
    let count = if topic.num_partitions == -1 { DEFAULT_SLOTS } else { topic.num_partitions as u32 };
    let slots = Slots::new(count, Partitioner::Murmur2).ok_or_else(|| {
        Error::new(InvalidPartitions, format!("a topic has 1 to {} partitions", Slots::MAX))
    })?;
    let autoscale = Autoscale {
        min: FIRST_PARTITIONS.min(count),
        max: count,
        records_per_s: Some(Autoscale::DEFAULT_RECORDS_PER_S),
        bytes_per_s: None,
        merge_delay: Autoscale::DEFAULT_MERGE_DELAY,
    };
    let replicas = replicas(*nodes.get_or_try_init(|| count_nodes(cx)).await?, topic.replication_factor)?;
    let stream = StreamSettings { replicas, autoscale: Some(autoscale), ..StreamSettings::default() };
    let mut settings = Settings { stream, slots };
    settings.change(
        topic
            .configs
            .iter()
            .map(|it| (it.name.as_str(), Change::Set(it.value.as_deref().unwrap_or_default()))),
    )?;

    let describe = |setting: settings::Setting| {
        CreatableTopicConfigs::default()
            .with_name(setting.name.into())
            .with_config_source(setting.source)
            .with_value(Some(setting.value.into()))
    };
    let result = CreatableTopicResult::default()
        .with_error_message(None)
        .with_num_partitions(count as i32)
        .with_replication_factor(replicas.into())
        .with_configs(Some(settings.describe().map(describe).collect()));
    let admin = &cx.session.admin;
    if is_trial {
        cx.session.check_right(tidelog_protocol::Right::Create, &topic.name).await?;
        return match admin.stream(&topic.name).await.map_err(Error::from) {
            Ok(_) => Err(ResponseError::TopicAlreadyExists.into()),
            Err(error) if error.kind == ResponseError::UnknownTopicOrPartition => Ok(result),
            Err(error) => Err(error),
        };
    }
    admin.create_stream(&topic.name, autoscale.min, HashFunction::Slots(slots), settings.stream).await?;
    on_own_change(cx, &topic.name).await;
    // It is made, whatever happens now. An answer need not have its id.
    let Ok(made) = cx.session.topic_afresh(&topic.name).await else { return Ok(result) };
    Ok(result.with_topic_id(cx.cluster().await.topic_id(made.stream.id)))
}

/// Makes a topic that a client has only asked about, with its caller's rights.
pub(super) async fn create_on_first_use(cx: &Context, name: &TopicName, slots: u32) -> Result<Topic> {
    let topic = CreatableTopic::default()
        .with_name(name.clone())
        .with_num_partitions(slots as i32)
        .with_replication_factor(-1);
    match create_one(cx, &topic, &OnceCell::new(), false).await {
        Err(error) if error.kind != ResponseError::TopicAlreadyExists => Err(error),
        _ => cx.session.topic_afresh(name).await,
    }
}

/// Those that are down count too, so an outage never makes for a topic with fewer copies.
async fn count_nodes(cx: &Context) -> Result<u8> {
    Ok(u8::try_from(cx.session.admin.status().await?.nodes.len()).unwrap_or(u8::MAX))
}

fn replicas(nodes: u8, asked: i16) -> Result<u8> {
    // A majority of two is both, so either one's failure would stop writes. Kafka's would go on. The answer has the true count.
    if asked == -1 || asked == 2 && nodes > 2 {
        return Ok(nodes.min(StreamSettings::default().replicas));
    }
    let replicas = u8::try_from(asked).ok().filter(|it| (1..=nodes).contains(it));
    replicas.ok_or_else(|| Error::new(InvalidReplicationFactor, format!("it must be from 1 to {nodes}")))
}

/// All are looked up before any is deleted. That takes a while, and the caller may give up and make one of them again.
pub(super) async fn delete(cx: &Context, request: DeleteTopicsRequest) -> DeleteTopicsResponse {
    let by_name = request.topic_names.into_iter().map(|name| (Some(name), Uuid::nil()));
    let mut asked: Vec<_> =
        by_name.chain(request.topics.into_iter().map(|it| (it.name, it.topic_id))).collect();
    let (twice, mut seen, mut found) = (repeated(asked.iter().cloned()), BTreeSet::new(), Vec::new());
    asked.retain(|it| seen.insert(it.clone()));
    for topic @ (name, id) in &asked {
        found.push(if twice.contains(topic) {
            Err(named_twice())
        } else {
            look_up(cx, name.as_ref(), *id).await
        });
    }
    // Clients send the whole request again, and franz-go goes by its first topic's error.
    let refused =
        found.iter().find_map(|it| it.as_ref().err().filter(|it| it.kind == ResponseError::NotController));
    if let Some(refused) = refused.cloned() {
        found.fill(Err(refused));
    }
    let mut outcomes = Vec::new();
    let mut found = found.into_iter().peekable();
    while found.peek().is_some() {
        outcomes.extend(join_all(found.by_ref().take(DELETIONS_AT_ONCE).map(|it| delete_one(cx, it))).await);
    }
    let cluster = cx.cluster().await;
    let answer = |((name, id), outcome): (_, Result<(String, StreamId)>)| {
        let result = DeletableTopicResult::default().with_topic_id(id);
        match outcome {
            Ok((name, id)) => {
                result.with_name(Some(TopicName(name.into()))).with_topic_id(cluster.topic_id(id))
            }
            Err(error) => {
                result.with_name(name).with_error_code(error.kind.code()).with_error_message(error.message)
            }
        }
    };
    DeleteTopicsResponse::default().with_responses(asked.into_iter().zip(outcomes).map(answer).collect())
}

/// A stream that is not a topic is out of reach.
async fn look_up(cx: &Context, name: Option<&TopicName>, id: Uuid) -> Result<(String, StreamId)> {
    if cx.is_late {
        return Err(ResponseError::NotController.into());
    }
    if name.is_some() != id.is_nil() {
        return Err(Error::new(ResponseError::InvalidRequest, "give either a topic's name or its id"));
    }
    let topic = if let Some(name) = name {
        let news = News::of(cx, name).await?;
        if news.forbids_deletion(cx) {
            return Err(refusal(ResponseError::NotController));
        }
        news.topic
    } else {
        let (cluster, all) = (cx.cluster().await, cx.session.topics().await?);
        all.into_iter()
            .find(|it| cluster.topic_id(it.stream.id) == id)
            .ok_or(ResponseError::UnknownTopicId)?
    };
    Ok((topic.stream.name.clone(), topic.stream.id))
}

async fn delete_one(cx: &Context, found: Result<(String, StreamId)>) -> Result<(String, StreamId)> {
    let (name, id) = found?;
    let _write = cx.connection.node.begin_write().map_err(|_| ResponseError::NotController)?;
    cx.session.admin.delete_this_stream(&name, id).await?;
    cx.session.forget(&name);
    on_own_change(cx, &name).await;
    Ok((name, id))
}

pub(super) async fn add_partitions(
    cx: &Context,
    request: CreatePartitionsRequest,
) -> CreatePartitionsResponse {
    let why = "a topic's partitions are fixed, so that keys never move. tidelog splits those beneath them by itself";
    let mut response = CreatePartitionsResponse::default();
    for topic in request.topics {
        let found = cx.session.topic(&topic.name).await;
        let Error { kind, message } =
            found.err().unwrap_or(Error { kind: InvalidPartitions, message: Some(why.into()) });
        let refusal = CreatePartitionsTopicResult::default().with_name(topic.name);
        response.results.push(refusal.with_error_code(kind.code()).with_error_message(message));
    }
    response
}
