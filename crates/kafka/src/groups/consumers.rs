//! The consumer protocol (KIP-848): heartbeats that carry assignments, and the description of such groups.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::consumer_group_describe_response::{self as described, DescribedGroup};
use kafka_protocol::messages::consumer_group_heartbeat_response::{Assignment, TopicPartitions};
use kafka_protocol::messages::{
    ConsumerGroupDescribeRequest, ConsumerGroupDescribeResponse, ConsumerGroupHeartbeatRequest as Request,
    ConsumerGroupHeartbeatResponse as Response, TopicName,
};
use tidelog_client::ambient;
use tidelog_protocol::StreamId;
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::kafka_consumers::{
    AWAY, Assigned, Assignor, Beat, Consumer, ConsumerGroup, ConsumerProfile, JOINING, SlotSet, Subscription,
    Topics,
};
use tidelog_protocol::wire::kafka_group::{Action, Answer, Phase, Stamp};
use tokio::time::timeout;
use uuid::Uuid;

use super::patterns::compile;
use super::{TRY_AGAIN, ask, speaker, stranded, take_ticket};
use crate::brokers::Cluster;
use crate::context::Context;
use crate::error::{Error, Result};
use crate::lock;
use crate::operations::Operations;
use crate::topic::Topic;

/// Kafka's default. Members have no say in it.
const SESSION_TIMEOUT: Duration = Duration::from_secs(45);
/// A member learns that it must release slots only at its next beat.
const USUAL_INTERVAL_MS: i32 = 2000;
const UNSETTLED_INTERVAL_MS: i32 = 250;
const ASSIGNORS: [(&str, Assignor); 2] = [("uniform", Assignor::Uniform), ("range", Assignor::Range)];
const LOOKUPS_AT_ONCE: usize = 16;

pub(crate) async fn heartbeat(cx: &Context, mut request: Request) -> Response {
    if cx.version == 0 && request.member_epoch == JOINING && request.member_id.is_empty() {
        request.member_id = Uuid::from_u128(ambient::random()).to_string().into();
    }
    let response = Response::default().with_member_id(Some(request.member_id.clone()));
    match Box::pin(beat(cx, &request)).await {
        Ok(Some(Assigned { epoch, slots, is_settled, .. })) => {
            let member = speaker(&request.member_id, request.instance_id.as_deref(), epoch);
            stranded::on_heartbeat(cx, &request.group_id, &member).await;
            let cluster = cx.cluster().await;
            let topic = |(id, slots)| {
                TopicPartitions::default().with_topic_id(cluster.topic_id(id)).with_partitions(slots)
            };
            response
                .with_member_epoch(epoch)
                .with_heartbeat_interval_ms(if is_settled {
                    USUAL_INTERVAL_MS
                } else {
                    UNSETTLED_INTERVAL_MS
                })
                .with_assignment(Some(
                    Assignment::default().with_topic_partitions(by_topic(&slots).map(topic).collect()),
                ))
        }
        Ok(None) => response.with_member_epoch(request.member_epoch),
        Err(error) => {
            Response::default().with_error_code(error.kind.code()).with_error_message(error.message)
        }
    }
}

/// `None` if the member has left.
async fn beat(cx: &Context, request: &Request) -> Result<Option<Assigned>> {
    let (mut beat, group) = (translate(cx, request)?, &request.group_id);
    let (pass, seq) = lock(&cx.connection.groups).stamps.next(group);
    beat.stamp = Stamp { ticket: *pass.ticket.get_or_try_init(|| take_ticket(cx, group)).await?, seq };
    let (id, stamp) = (beat.speaker.name.id.clone(), beat.stamp);
    let answer = ask(cx, group, Action::Beat(beat)).await;
    if answer == Err(TRY_AGAIN) {
        lock(&cx.connection.groups).stamps.discard(group, &pass);
    }
    let Answer::Assigned(mut assigned) = answer.map_err(explain)? else { return Ok(None) };
    // Only slots that it gains need a later ticket, which has the coordinator refuse its commits that are under way.
    if assigned.epoch != request.member_epoch {
        lock(&cx.connection.groups).stamps.renew(group, Some(assigned.ticket));
    }
    let topics = resolve(cx, &assigned.subscription).await;
    if topics != assigned.subscription.topics {
        let has_unwanted = assigned.slots.iter().any(|(topic, _)| !topics.contains_key(topic));
        ask(cx, group, Action::Resolve(id, stamp, topics)).await?;
        // It has its predecessor's slots, and librdkafka would read them. A second join gives those up.
        if has_unwanted && request.member_epoch == JOINING {
            return Box::pin(self::beat(cx, request)).await;
        }
        assigned.is_settled = false;
    }
    Ok(Some(assigned))
}

fn explain(error: ResponseError) -> Error {
    let classic = "the group has members of the classic protocol: stop them all first";
    if error == ResponseError::GroupIdNotFound { Error::new(error, classic) } else { error.into() }
}

fn translate(cx: &Context, request: &Request) -> Result<Beat> {
    let (epoch, instance) = (request.member_epoch, request.instance_id.as_deref());
    let (names, pattern) = (&request.subscribed_topic_names, request.subscribed_topic_regex.as_deref());
    let is_whole_join = request.rebalance_timeout_ms >= 0
        && request.topic_partitions.as_ref().is_some_and(Vec::is_empty)
        && (names.is_some() || pattern.is_some());
    let ids = [Some(&**request.group_id), Some(&*request.member_id), instance, request.rack_id.as_deref()];
    for (is_broken, rule) in [
        (ids.into_iter().flatten().any(|id| id.trim().is_empty()), "no id may be empty"),
        (epoch < AWAY || epoch == AWAY && instance.is_none(), "that is no epoch for this member"),
        (
            epoch == JOINING && !is_whole_join,
            "a join has a rebalance timeout, a subscription and an empty list of partitions",
        ),
    ] {
        if is_broken {
            return Err(Error::new(ResponseError::InvalidRequest, rule));
        }
    }
    pattern.map(compile).transpose()?;
    let assignor = request.server_assignor.as_deref().map(|name| {
        let unknown =
            || Error::new(ResponseError::UnsupportedAssignor, "the assignors are uniform and range");
        ASSIGNORS.iter().find(|it| it.0 == name).map(|it| it.1).ok_or_else(unknown)
    });
    let assignor = assignor.transpose()?;
    let profile = (epoch == JOINING).then(|| ConsumerProfile {
        client_id: cx.client_id.to_string(),
        host: format!("/{}", cx.connection.peer),
        rack: request.rack_id.as_deref().map(String::from),
        session_timeout: SESSION_TIMEOUT,
        rebalance_timeout: Duration::from_millis(request.rebalance_timeout_ms as u64),
        assignor,
    });
    let owned = request.topic_partitions.as_ref().map(|topics| {
        let slots = topics.iter().flat_map(|it| it.partitions.iter().map(|slot| (it.topic_id, *slot as u32)));
        slots.map(|(id, slot)| (StreamId(id.as_u64_pair().1), slot)).collect()
    });
    let names = names.as_ref().map(|all| all.iter().map(|name| name.to_string()).collect());
    // What a later beat leaves out stays as it was. A join inherits no subscription.
    let is_joining = epoch == JOINING;
    Ok(Beat {
        speaker: speaker(&request.member_id, instance, epoch),
        stamp: Stamp::default(),
        profile,
        names: names.or(is_joining.then(Default::default)),
        pattern: pattern.map(String::from).or(is_joining.then(String::new)),
        owned,
    })
}

/// The topics that a subscription stands for, by the member's own rights. Those that cannot be looked up just now stay as they were.
async fn resolve(cx: &Context, Subscription { names, pattern, topics: known }: &Subscription) -> Topics {
    let pattern = Some(pattern).filter(|it| !it.is_empty()).and_then(|it| compile(it).ok());
    let is_wanted = |name: &String| {
        names.contains(name) || pattern.as_ref().is_some_and(|it| it.is_match(name.as_bytes()))
    };
    let entry = |Topic { stream, slots, .. }| (stream.name.clone(), (stream.id, slots.count()));
    let mut by_name =
        BTreeMap::from_iter(known.iter().map(|(id, (name, slots))| (name.clone(), (*id, *slots))));
    let looking = async {
        if pattern.is_some() {
            return cx
                .session
                .topics()
                .await
                .into_iter()
                .for_each(|all| by_name = all.into_iter().map(entry).collect());
        }
        let look_up = |name: String| async move { (cx.topic(&name).await, name) };
        let mut answers = stream::iter(names.clone()).map(look_up).buffer_unordered(LOOKUPS_AT_ONCE);
        while let Some((found, name)) = answers.next().await {
            match found {
                Ok(topic) => by_name.extend([entry(topic)]),
                Err(ResponseError::RequestTimedOut) => {}
                Err(_) => _ = by_name.remove(&name),
            }
        }
    };
    // A name that is not in use is put to the metadata group, which may be down.
    _ = timeout(REQUEST_TIMEOUT, looking).await;
    by_name
        .into_iter()
        .filter(|(name, _)| is_wanted(name))
        .map(|(name, (id, slots))| (id, (name, slots)))
        .collect()
}

fn by_topic(slots: &SlotSet) -> impl Iterator<Item = (StreamId, Vec<i32>)> + use<> {
    let mut topics = BTreeMap::<_, Vec<_>>::new();
    slots.iter().for_each(|(topic, slot)| topics.entry(*topic).or_default().push(*slot as i32));
    topics.into_iter()
}

/// Clients ask with the classic request if this one does not find the group.
pub(crate) async fn describe(
    cx: &Context,
    request: ConsumerGroupDescribeRequest,
) -> ConsumerGroupDescribeResponse {
    let mut response = ConsumerGroupDescribeResponse::default();
    for name in request.group_ids {
        let group = match ask(cx, &name, Action::Describe).await {
            Ok(Answer::Consumers(group)) => describe_group(&cx.cluster().await, group),
            Ok(Answer::Description(summary, _)) if summary.phase == Phase::Deserted => {
                DescribedGroup::default()
                    .with_group_state("Empty".into())
                    .with_assignor_name(ASSIGNORS[0].0.into())
            }
            other => DescribedGroup::default()
                .with_error_code(other.err().unwrap_or(ResponseError::GroupIdNotFound).code()),
        };
        response.groups.push(group.with_group_id(name));
    }
    if request.include_authorized_operations {
        let operations = Operations::of(&cx.session).await.on_group();
        for group in &mut response.groups {
            group.authorized_operations = if group.error_code == 0 { operations } else { 0 };
        }
    }
    response
}

fn describe_group(
    cluster: &Cluster,
    ConsumerGroup { epoch, assignor, is_stable, members }: ConsumerGroup,
) -> DescribedGroup {
    let assignor = ASSIGNORS.iter().find(|it| it.1 == assignor).map_or("", |it| it.0);
    DescribedGroup::default()
        .with_group_state(if is_stable { "Stable" } else { "Reconciling" }.into())
        .with_group_epoch(epoch)
        .with_assignment_epoch(epoch)
        .with_assignor_name(assignor.into())
        .with_members(members.into_iter().map(|member| describe_member(cluster, member)).collect())
}

fn describe_member(
    cluster: &Cluster,
    Consumer { name, epoch, profile, subscription, slots, target }: Consumer,
) -> described::Member {
    const OF_THIS_PROTOCOL: i8 = 1;
    let topic = |(id, slots)| {
        let name = TopicName(subscription.topics.get(&id)?.0.clone().into());
        Some(
            described::TopicPartitions::default()
                .with_topic_id(cluster.topic_id(id))
                .with_topic_name(name)
                .with_partitions(slots),
        )
    };
    let assignment = |slots| {
        described::Assignment::default().with_topic_partitions(by_topic(slots).filter_map(topic).collect())
    };
    described::Member::default()
        .with_member_id(name.id.into())
        .with_instance_id(name.instance.map(Into::into))
        .with_rack_id(profile.rack.map(Into::into))
        .with_member_epoch(epoch)
        .with_client_id(profile.client_id.into())
        .with_client_host(profile.host.into())
        .with_assignment(assignment(&slots))
        .with_target_assignment(assignment(&target))
        .with_subscribed_topic_names(subscription.names.into_iter().map(|it| TopicName(it.into())).collect())
        .with_subscribed_topic_regex(Some(subscription.pattern.into()))
        .with_member_type(OF_THIS_PROTOCOL)
}
