//! Which brokers and topics there are.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_cluster_response::DescribeClusterBroker;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::{
    BrokerId, DescribeClusterRequest, DescribeClusterResponse, MetadataRequest, MetadataResponse, TopicName,
};
use tokio::time::Instant;
use twox_hash::XxHash3_64;
use uuid::Uuid;

use crate::brokers::departures::still_listed;
use crate::brokers::redials;
use crate::brokers::renaming::Renaming;
use crate::brokers::{Broker, Cluster, forwarding};
use crate::clients::kafkajs::contests::LATEST_METADATA_OF_KAFKAJS;
use crate::context::Context;
use crate::groups::workers;
use crate::lock;
use crate::operations::Operations;
use crate::topic::Topic;

/// What a slot takes in the answer, before and after that is encoded.
const SLOT_BYTES: usize = 220;
const LOOKUPS_AT_ONCE: usize = 16;
/// What DescribeCluster can ask for.
const BROKERS: i8 = 1;
const CONTROLLERS: i8 = 2;
const NO_BROKER: BrokerId = BrokerId(-1);

/// A topic, or the answer that says why there is none.
type Found = Result<Topic, MetadataResponseTopic>;

/// A topic is made by being asked for only if the operator has chosen its number of slots, since that can never be changed.
pub(super) async fn metadata(cx: &Context, request: MetadataRequest) -> MetadataResponse {
    // Every client asks this every few minutes, so a node that is in use has them.
    cx.session.writer.keep_spare_ids();
    let names = request.topics.iter().flatten().flat_map(|it| &it.name);
    let question = names.fold(0, |sum, name| sum ^ XxHash3_64::oneshot(name.as_bytes()));
    let is_stuck = lock(&cx.connection.prompts).on_question(Instant::now(), question);
    let mut cluster = cx.located_cluster().await;
    if !cluster.unusable.is_empty() {
        cluster = Box::pin(crate::brokers::listers::cluster(cx)).await;
    }
    // A node that is lost is reason enough to keep asking, and its slots have moved already.
    let is_stuck = is_stuck && cluster.passed_over.is_empty();
    let mut beyond_a_cut = cluster.beyond_a_cut();
    let mut renaming = Renaming::default();
    // When KafkaJS retries a send, it drops the records of slots that have moved to a broker which has answered already,
    // and reports success. With one broker that cannot happen. Nothing but its versions tells it from other clients.
    if lock(&cx.connection.client.contests).may_be_kafkajs_asking(cx.version) {
        cluster.lead_under_one_id();
    } else if cx.version <= LATEST_METADATA_OF_KAFKAJS {
        cluster.keep_one_entry_node();
    } else if is_stuck {
        lock(&cx.connection.prompts).led_at = Some(Instant::now());
        renaming = Renaming::for_a_takeover(cx, &cluster);
        cluster.lead_from_here();
    } else if request.topics.is_none()
        && let Some(of_a_worker) = workers::cluster(cx).await
    {
        cluster = of_a_worker;
        cluster.leave_out_coordinator();
    } else if workers::is_a_task(cx) {
        cluster.lead_apart_from_coordinator();
    }
    let names_topics = request.topics.as_ref().is_some_and(|named| !named.is_empty());
    let kept = crate::transactions::forwarding::forwarded(cx, &cluster).inspect(|_| cluster.unusable.clear());
    if !names_topics && lock(&cx.connection.prompts).may_repeat.is_none() {
        cluster.show_lister();
    }
    let in_case = crate::transactions::forwarding::forwarded_in_case(cx, &cluster).into_iter();
    let idle = still_listed(cx, std::mem::take(&mut cluster.unusable), names_topics);
    let lister = cluster.brokers.iter().chain(&idle).map(|it| it.id).find(|it| *it == cluster.lister);
    lock(&cx.connection.groups).lister = Some(lister.unwrap_or(NO_BROKER));
    let keeps_all = kept.is_some();
    let forwarded = match kept {
        None if forwarding::is_wanted(cx, &request) => forwarding::forwarded(&cluster),
        kept => {
            kept.unwrap_or_else(|| in_case.filter(|it| idle.iter().all(|idle| idle.id != it.id)).collect())
        }
    };
    let found = match request.topics.filter(|named| cx.version > 0 || !named.is_empty()) {
        Some(named) => find(cx, &cluster, named, request.allow_auto_topic_creation).await,
        None => all(cx).await.into_iter().map(Ok).collect(),
    };
    let slots: usize = found.iter().flatten().map(|topic| topic.slots.count() as usize).sum();
    cx.reserve(&cx.session.rooms.answers, slots * SLOT_BYTES).await;
    let left_out = if keeps_all { Vec::new() } else { redials::left_out(cx, &cluster).await };
    let mut topics = Vec::from_iter(
        found.into_iter().map(|it| it.map_or_else(|refusal| refusal, |topic| describe(&cluster, &topic))),
    );
    let mut response = MetadataResponse::default();
    if request.include_cluster_authorized_operations {
        response.cluster_authorized_operations = Operations::of(&cx.session).await.on_cluster();
    }
    if request.include_topic_authorized_operations {
        let operations = Operations::of(&cx.session).await;
        for topic in &mut topics {
            topic.topic_authorized_operations = topic.name.as_ref().map_or(0, |it| operations.on_topic(it));
        }
    }
    let broker = |Broker { id, host, port, rack }| {
        MetadataResponseBroker::default().with_node_id(id).with_host(host).with_port(port).with_rack(rack)
    };
    let controller = cluster.entry_node().id;
    let listed = cluster.brokers.into_iter().chain(idle).filter(|it| !left_out.contains(&it.id));
    let mut listed = Vec::from_iter(listed.filter_map(|it| renaming.apply(it, cx.version)).chain(forwarded));
    beyond_a_cut.retain(|it| listed.iter().all(|other| other.id != it.id));
    listed.extend(beyond_a_cut);
    response
        .with_topics(topics)
        .with_cluster_id(Some(cluster.id.to_string().into()))
        .with_controller_id(controller)
        .with_brokers(listed.into_iter().map(broker).collect())
}

pub(super) async fn describe_cluster(
    cx: &Context,
    request: DescribeClusterRequest,
) -> DescribeClusterResponse {
    let refuse = |error: ResponseError| DescribeClusterResponse::default().with_error_code(error.code());
    match request.endpoint_type {
        BROKERS => {}
        CONTROLLERS => return refuse(ResponseError::MismatchedEndpointType),
        _ => return refuse(ResponseError::UnsupportedEndpointType),
    }
    let cluster = cx.cluster().await;
    let broker = |Broker { id, host, port, rack }| {
        DescribeClusterBroker::default().with_broker_id(id).with_host(host).with_port(port).with_rack(rack)
    };
    let mut response = DescribeClusterResponse::default();
    if request.include_cluster_authorized_operations {
        response.cluster_authorized_operations = Operations::of(&cx.session).await.on_cluster();
    }
    let response =
        response.with_cluster_id(cluster.id.to_string().into()).with_controller_id(cluster.entry_node().id);
    let unusable = cluster.unusable.into_iter().filter(|_| request.include_fenced_brokers);
    let fenced = unusable.map(|(it, _)| broker(it).with_is_fenced(true));
    response.with_brokers(cluster.brokers.into_iter().map(broker).chain(fenced).collect())
}

/// The answer has no place for an error, and a consumer of a pattern would take an empty list to be true. So this
/// waits until the cluster answers, or the client gives up.
async fn all(cx: &Context) -> Vec<Topic> {
    loop {
        match cx.session.topics().await {
            Ok(topics) => return topics,
            Err(_) => tokio::time::sleep(tidelog_protocol::timing::BACKOFF).await,
        }
    }
}

/// Each topic is described once, however often it is asked for.
async fn find(
    cx: &Context,
    cluster: &Cluster,
    wanted: Vec<MetadataRequestTopic>,
    may_create: bool,
) -> Vec<Found> {
    let (mut names, mut ids) = (BTreeSet::new(), BTreeSet::new());
    for topic in wanted {
        match topic.name.filter(|_| topic.topic_id.is_nil()) {
            Some(name) => names.insert(name),
            None => ids.insert(topic.topic_id),
        };
    }
    let mut found: Vec<_> = stream::iter(names)
        .map(|name| by_name(cx, name, may_create))
        .buffered(LOOKUPS_AT_ONCE)
        .collect()
        .await;
    if !ids.is_empty() {
        let no_name = (cx.version < 12).then(TopicName::default);
        found.extend(
            all(cx).await.into_iter().filter(|it| ids.remove(&cluster.topic_id(it.stream.id))).map(Ok),
        );
        found.extend(
            ids.into_iter().map(|id| Err(refusal(no_name.clone(), id, ResponseError::UnknownTopicId))),
        );
    }
    found
}

async fn by_name(cx: &Context, name: TopicName, may_create: bool) -> Found {
    let found =
        match (cx.session.look_up(&name).await, cx.connection.auto_create_slots.filter(|_| may_create)) {
            (Err(error), Some(slots)) if error.kind == ResponseError::UnknownTopicOrPartition => {
                Box::pin(super::topics::create_on_first_use(cx, &name, slots)).await
            }
            (found, _) => found,
        };
    found.map_err(|error| match error.kind {
        ResponseError::RequestTimedOut | ResponseError::NotController => {
            refusal(Some(name), Uuid::nil(), ResponseError::LeaderNotAvailable)
        }
        kind => refusal(Some(name), Uuid::nil(), kind),
    })
}

fn refusal(name: Option<TopicName>, id: Uuid, error: ResponseError) -> MetadataResponseTopic {
    MetadataResponseTopic::default().with_name(name).with_topic_id(id).with_error_code(error.code())
}

fn describe(cluster: &Cluster, Topic { stream, slots, .. }: &Topic) -> MetadataResponseTopic {
    // Health checks compare the count of replicas with this.
    let least = crate::settings::min_replicas(&stream.settings);
    let slot = |slot| {
        let mut replicas = cluster.replicas(slot, slots.count());
        while replicas.len() < least
            && let Some(another) = cluster.brokers.iter().find(|it| !replicas.contains(&it.id))
        {
            replicas.push(another.id);
        }
        MetadataResponsePartition::default()
            .with_partition_index(slot as i32)
            .with_leader_id(replicas[0])
            .with_leader_epoch(crate::fetch::epochs::of(stream.id))
            .with_replica_nodes(replicas.clone())
            .with_isr_nodes(replicas)
    };
    MetadataResponseTopic::default()
        .with_name(Some(TopicName(stream.name.clone().into())))
        .with_topic_id(cluster.topic_id(stream.id))
        .with_partitions((0..slots.count()).map(slot).collect())
}
