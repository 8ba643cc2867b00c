//! The requests that are served, and their handlers.
//!
//! Clients ask which those are, and fail at once a call that needs any other. One that is sent regardless closes the
//! connection, as it does in Kafka.

mod configs;
mod metadata;
mod topics;

use anyhow::{Result, bail};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{self, ApiKey, ApiVersionsResponse};
use kafka_protocol::protocol::Request;

use crate::connection::{Answer, Arrival, Pending};
use crate::wire::Label;
use crate::{groups, sasl};

const API_VERSIONS: i16 = ApiKey::ApiVersions as i16;
const LATEST_API_VERSIONS: i16 = 5;
const OFFSET_COMMIT: i16 = ApiKey::OffsetCommit as i16;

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
                        let frame = label.encode(&$handler(&context, request).await)?;
                        Ok(Answer { frame, context: Some(context) })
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
    CreateTopicsRequest 2..=7 => topics::create,
    DeleteTopicsRequest 1..=6 => topics::delete,
    CreatePartitionsRequest 0..=3 => topics::add_partitions,
    DescribeConfigsRequest 1..=4 => configs::describe,
    IncrementalAlterConfigsRequest 0..=1 => configs::alter,
    FindCoordinatorRequest 0..=6 => groups::find_coordinator,
    JoinGroupRequest 0..=9 => groups::members::join,
    SyncGroupRequest 0..=5 => groups::members::sync,
    HeartbeatRequest 0..=4 => groups::members::heartbeat,
    LeaveGroupRequest 0..=5 => groups::members::leave,
    OffsetFetchRequest 1..=9 => groups::offsets::fetch,
    OffsetDeleteRequest 0..=0 => groups::offsets::delete,
    ListGroupsRequest 0..=5 => groups::admin::list,
    DescribeGroupsRequest 0..=6 => groups::admin::describe,
    DeleteGroupsRequest 0..=2 => groups::admin::delete,
    SaslHandshakeRequest 0..=1 => sasl::late_handshake,
    SaslAuthenticateRequest 0..=2 => sasl::late_authenticate,
}

/// Does as much of a request as must be done before the next is read.
pub(crate) async fn begin(arrival: Arrival) -> Result<Pending> {
    let label = arrival.label;
    match label.key {
        API_VERSIONS => Ok(Box::pin(async move { Ok(Answer { frame: versions(label)?, context: None }) })),
        OFFSET_COMMIT if (2..=9).contains(&label.version) => Box::pin(groups::commits::begin(arrival)).await,
        _ => Box::pin(in_turn(arrival)).await,
    }
}

/// The answer to ApiVersions. A client that is too new is answered in version 0, and asks again.
pub(crate) fn versions(label: Label) -> Result<Vec<u8>> {
    let served = [(API_VERSIONS, 0, LATEST_API_VERSIONS), (OFFSET_COMMIT, 2, 9)].iter().chain(IN_TURN);
    let describe = |&(key, min, max)| {
        ApiVersion::default().with_api_key(key).with_min_version(min).with_max_version(max)
    };
    let response = ApiVersionsResponse::default().with_api_keys(served.map(describe).collect());
    match label.version {
        0..=LATEST_API_VERSIONS => label.encode(&response),
        _ => Label { version: 0, ..label }
            .encode(&response.with_error_code(ResponseError::UnsupportedVersion.code())),
    }
}
