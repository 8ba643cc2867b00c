//! The requests that are served, and their handlers.
//!
//! Clients ask which those are, and fail at once a call that needs any other. One that is sent regardless closes the
//! connection, as it does in Kafka.

mod acls;
mod configs;
mod delete_records;
mod late_sasl;
mod log_dirs;
mod metadata;
mod strangers;
mod topics;

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{self, ApiKey, ApiVersionsResponse};
use kafka_protocol::protocol::Request;

use crate::arrival::{Answer, Arrival, Pending, at_once, despite_hang_up};
use crate::clients::greetings::Greeting;
use crate::clients::kafkajs::stubs::needs_a_whole_answer;
use crate::error::Error;
use crate::late::proof::{Bait, once_proved};
use crate::refusals::{self, Refusable};
use crate::transactions::unretried;
use crate::wire::Label;
use crate::{Standing, fetch, groups, lock, produce, transactions};

const PRODUCE: i16 = ApiKey::Produce as i16;
const LIST_OFFSETS: i16 = ApiKey::ListOffsets as i16;
const METADATA: i16 = ApiKey::Metadata as i16;
const OFFSET_COMMIT: i16 = ApiKey::OffsetCommit as i16;
const LEAVE_GROUP: i16 = ApiKey::LeaveGroup as i16;
const LIST_GROUPS: i16 = ApiKey::ListGroups as i16;
const API_VERSIONS: i16 = ApiKey::ApiVersions as i16;
const LATEST_API_VERSIONS: i16 = 5;

/// The keys and versions that [`begin`] sees to itself. Produce is served from version 3, but older librdkafka
/// compresses only if 0 is listed.
const AT_ONCE: &[(i16, i16, i16)] =
    &[(PRODUCE, 0, 12), (OFFSET_COMMIT, 2, 9), (LIST_GROUPS, 0, 5), (API_VERSIONS, 0, LATEST_API_VERSIONS)];

/// An administrator's changes. Nothing in them names what their client saw.
const CHANGES: [ApiKey; 9] = [
    ApiKey::CreateAcls,
    ApiKey::DeleteAcls,
    ApiKey::CreateTopics,
    ApiKey::DeleteTopics,
    ApiKey::DeleteRecords,
    ApiKey::AlterConfigs,
    ApiKey::IncrementalAlterConfigs,
    ApiKey::DeleteGroups,
    ApiKey::OffsetDelete,
];

/// Makes `IN_TURN` and `in_turn`. A handler is an `async fn(&Context, XRequest) -> XResponse`.
macro_rules! handlers {
    ($($request:ident $min:literal..=$max:literal => $handler:path,)*) => {
        const IN_TURN: &[(i16, i16, i16)] = &[$((messages::$request::KEY, $min, $max)),*];

        async fn in_turn(arrival: Arrival) -> Result<Pending> {
            let label = arrival.label;
            match (label.key, label.version) {
                $((messages::$request::KEY, $min..=$max) => {
                    let (context, request) = arrival.decode::<messages::$request>().await?;
                    Ok(Box::pin(async move {
                        let subject = context.connection.reporter.as_ref().map(|_| request.subject().to_owned());
                        let response = context.attributed($handler(&context, request)).await;
                        refusals::report::<messages::$request>(&context, &subject.unwrap_or_default(), &response);
                        Ok(Answer::new(label.encode(&response)?, Some(context)))
                    }))
                })*
                (key, version) => bail!("version {version} of request {key} is not served"),
            }
        }
    };
}

handlers! {
    MetadataRequest 0..=13 => metadata::metadata,
    DescribeClusterRequest 0..=2 => metadata::describe_cluster,
    FetchRequest 4..=12 => crate::quota::fetch,
    ListOffsetsRequest 1..=6 => fetch::offsets::list,
    OffsetForLeaderEpochRequest 2..=4 => fetch::epoch_checks::ends,
    InitProducerIdRequest 0..=5 => produce::idempotent::producer_ids::init_producer_id,
    CreateTopicsRequest 2..=7 => topics::create,
    DeleteTopicsRequest 1..=6 => topics::delete,
    CreatePartitionsRequest 0..=3 => topics::add_partitions,
    DescribeConfigsRequest 1..=4 => configs::describe,
    IncrementalAlterConfigsRequest 0..=1 => configs::alter,
    AlterConfigsRequest 0..=2 => configs::replace,
    DeleteRecordsRequest 0..=2 => delete_records::delete,
    DescribeLogDirsRequest 1..=4 => log_dirs::describe,
    DescribeAclsRequest 1..=3 => acls::describe,
    CreateAclsRequest 1..=3 => acls::create,
    DeleteAclsRequest 1..=3 => acls::delete,
    FindCoordinatorRequest 0..=6 => groups::coordinator::find_coordinator,
    JoinGroupRequest 0..=9 => groups::members::join,
    SyncGroupRequest 0..=5 => groups::members::sync,
    HeartbeatRequest 0..=4 => groups::members::heartbeat,
    LeaveGroupRequest 0..=5 => groups::members::leave,
    ConsumerGroupHeartbeatRequest 0..=1 => groups::consumers::heartbeat,
    ConsumerGroupDescribeRequest 0..=1 => groups::consumers::describe,
    OffsetFetchRequest 1..=9 => groups::offsets::fetch,
    OffsetDeleteRequest 0..=0 => groups::offsets::delete,
    DescribeGroupsRequest 0..=6 => groups::admin::describe,
    DeleteGroupsRequest 0..=2 => groups::admin::delete,
    AddPartitionsToTxnRequest 0..=3 => transactions::producers::add_slots,
    AddOffsetsToTxnRequest 0..=4 => transactions::producers::add_group,
    EndTxnRequest 0..=4 => transactions::producers::end,
    TxnOffsetCommitRequest 0..=4 => transactions::offsets::commit,
    ListTransactionsRequest 0..=1 => transactions::admin::list,
    DescribeTransactionsRequest 0..=0 => transactions::admin::describe,
    DescribeProducersRequest 0..=0 => transactions::admin::describe_producers,
    SaslHandshakeRequest 0..=1 => late_sasl::handshake,
    SaslAuthenticateRequest 0..=2 => late_sasl::authenticate,
}

/// Does as much of a request as must be done before the next is read.
pub(crate) async fn begin(arrival: Arrival) -> Result<Pending> {
    let label = arrival.label;
    let is_listed =
        AT_ONCE.iter().any(|&(key, min, max)| key == label.key && (min..=max).contains(&label.version));
    match label.key {
        PRODUCE if is_listed => produce::request::begin(arrival).await,
        API_VERSIONS => {
            lock(&arrival.connection.client.contests).on_api_versions(label.version);
            let (connection, frame) = (&arrival.connection, &arrival.frame);
            *lock(&connection.client.greeting) = Greeting::of(label);
            lock(&connection.client.software).on_api_versions(label.version, frame);
            let wants_none =
                crate::clients::software::ranks_commits_by_epoch(*lock(&connection.client.software), frame);
            lock(&connection.groups).wants_no_epochs = wants_none;
            lock(&connection.groups).is_kafka_python = crate::clients::software::is_kafka_python(frame);
            let answer = Box::pin(versions(label, frame, &*connection.node)).await?;
            Ok(Box::pin(async move { Ok(Answer::new(answer, None)) }))
        }
        METADATA => {
            let connection = arrival.connection.clone();
            lock(&connection.client.greeting).on_metadata(label.version);
            let pending = Box::pin(in_turn(arrival)).await?;
            let Some(turn) = connection.redial.on_question(label.version) else { return Ok(pending) };
            Ok(Box::pin(async move {
                connection.redial.set_deciding(true);
                let answer = pending.await;
                connection.redial.set_deciding(false);
                drop(turn);
                answer
            }))
        }
        OFFSET_COMMIT if is_listed => Box::pin(groups::commits::begin(arrival)).await,
        LIST_GROUPS if is_listed => Box::pin(groups::admin::begin_list(arrival)).await,
        // librdkafka sends one for each slot, and those that are down must not be waited for one after another.
        LIST_OFFSETS => Box::pin(in_a_task(arrival)).await.map(at_once),
        // Connect hangs up without waiting for the answer, and its tasks would stand still for a session timeout.
        LEAVE_GROUP => Box::pin(in_a_task(arrival)).await.map(despite_hang_up),
        key if unretried::concerns(key) => {
            Ok(unretried::attend(arrival.connection.clone(), label, Box::pin(in_turn(arrival)).await?))
        }
        key if CHANGES.iter().any(|it| *it as i16 == key)
            && !needs_a_whole_answer(&arrival.connection, label) =>
        {
            Ok(once_proved(
                arrival.connection.clone(),
                Bait::StartOfAnswer { request_bytes: arrival.frame.len() },
                Box::pin(in_turn(arrival)).await?,
            ))
        }
        _ => Box::pin(in_turn(arrival)).await,
    }
}

/// The things that a request names more than once. Kafka refuses most such, since it cannot tell which entry is meant.
pub(crate) fn repeated<T: Ord + Clone>(names: impl IntoIterator<Item = T>) -> BTreeSet<T> {
    let mut seen = BTreeSet::new();
    names.into_iter().filter(|it| !seen.insert(it.clone())).collect()
}

pub(crate) fn named_twice() -> Error {
    Error::new(ResponseError::InvalidRequest, "the request names it more than once")
}

/// For a request that its connection does not poll.
async fn in_a_task(arrival: Arrival) -> Result<Pending> {
    let share = arrival.session.share.clone();
    Ok(Box::pin(share.run(in_turn(arrival).await?)))
}

/// The answer to ApiVersions. A client that is too new is answered in version 0, and asks again.
pub(crate) async fn versions(label: Label, frame: &Bytes, node: &dyn Standing) -> Result<Vec<u8>> {
    let describe = |&(key, min, max)| {
        let max = unretried::version_to_offer(Greeting::of(label), key).unwrap_or(max);
        ApiVersion::default().with_api_key(key).with_min_version(min).with_max_version(max)
    };
    let response =
        ApiVersionsResponse::default().with_api_keys(AT_ONCE.iter().chain(IN_TURN).map(describe).collect());
    match label.version {
        0..=LATEST_API_VERSIONS if strangers::means_another_cluster(label, frame, node).await? => label
            .encode(
                &ApiVersionsResponse::default().with_error_code(ResponseError::RebootstrapRequired.code()),
            ),
        0..=LATEST_API_VERSIONS => label.encode(&response),
        _ => Label { version: 0, ..label }
            .encode(&response.with_error_code(ResponseError::UnsupportedVersion.code())),
    }
}
