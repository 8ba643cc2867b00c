//! Joining a group, staying in it, and leaving it.

use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::join_group_response::JoinGroupResponseMember;
use kafka_protocol::messages::leave_group_response::MemberResponse;
use kafka_protocol::messages::{
    HeartbeatRequest, HeartbeatResponse, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest,
    LeaveGroupResponse, SyncGroupRequest, SyncGroupResponse,
};
use kafka_protocol::protocol::{Encodable, StrBytes};
use tidelog_client::ambient;
use tidelog_protocol::frame::MAX_REQUEST_BYTES;
use tidelog_protocol::timing::{HEARTBEAT, POLL};
use tidelog_protocol::wire::Nonce;
use tidelog_protocol::wire::kafka_group::{Action, Answer, Join, Joined, MemberName, Profile};
use uuid::Uuid;

use super::{Result, ask, code, member_ids, name, outdated, speaker, stranded, take_ticket, workers};
use crate::context::Context;
use crate::lock;

/// kafka-python 3 joins before it knows its topics' slots, and would assign none. If its second join then ends between two
/// polls, it never looks at the answer. Kafka's wait of 3 s before a first generation hides that.
const TIME_TO_LEARN_TOPICS: Duration = Duration::from_secs(1);

pub(crate) async fn join(cx: &Context, mut request: JoinGroupRequest) -> JoinGroupResponse {
    let mut is_new = lock(&cx.connection.groups).new_member.as_ref() == Some(&request.member_id);
    let response = JoinGroupResponse::default()
        .with_member_id(request.member_id.clone())
        .with_protocol_name((cx.version < 7).then(StrBytes::new));
    if is_too_large(cx, &request) {
        return response.with_error_code(ResponseError::GroupMaxSizeReached.code());
    }
    if request.member_id.is_empty() {
        let prefix = request.group_instance_id.as_ref().unwrap_or(&cx.client_id);
        (request.member_id, is_new) =
            (format!("{prefix}-{}", Uuid::from_u128(ambient::random())).into(), true);
        // If it joined now and the answer were lost, it would join again, and leave a member that nobody speaks for.
        if cx.version >= 4 && request.group_instance_id.is_none() {
            lock(&cx.connection.groups).new_member = Some(request.member_id.clone());
            return response
                .with_member_id(request.member_id)
                .with_error_code(ResponseError::MemberIdRequired.code());
        }
    }
    if is_new && lock(&cx.connection.groups).is_kafka_python {
        tokio::time::sleep(TIME_TO_LEARN_TOPICS).await;
    }
    let joining = async {
        let note = Box::pin(outdated::before_join(cx, &request)).await?;
        Result::Ok((note, join_next(cx, &request, is_new).await?))
    };
    let (note, Joined { generation, protocol, mut leader, is_assigned, mut members }) = match joining.await {
        Ok(joined) => joined,
        Err(error) => return response.with_error_code(error.code()),
    };
    lock(&cx.connection.groups).new_member = None;
    // A static leader has restarted. An older client cannot be told to lead without assigning.
    let mut skips_assignment = is_assigned && !members.is_empty();
    if skips_assignment && cx.version < 9 {
        (leader, members, skips_assignment) = Default::default();
    }
    let own = member_ids::split(&request.member_id).0;
    let told = Box::pin(outdated::id_to_tell(cx, &request, note, generation)).await;
    let tell = |id: String| StrBytes::from(if id == own { told.clone() } else { id });
    let member = |(MemberName { id, instance }, subscription)| {
        JoinGroupResponseMember::default()
            .with_member_id(tell(id))
            .with_group_instance_id(instance.map(StrBytes::from))
            .with_metadata(subscription)
    };
    response
        .with_member_id(tell(own.into()))
        .with_generation_id(generation)
        .with_protocol_type(Some(request.protocol_type))
        .with_protocol_name(Some(protocol.into()))
        .with_leader(tell(leader))
        .with_skip_assignment(skips_assignment)
        .with_members(members.into_iter().map(member).collect())
}

/// Its names would be copied many times on their way to a refusal.
fn is_too_large(cx: &Context, request: &impl Encodable) -> bool {
    !request.compute_size(cx.version).is_ok_and(|bytes| bytes <= MAX_REQUEST_BYTES)
}

async fn join_next(cx: &Context, request: &JoinGroupRequest, is_new: bool) -> Result<Joined> {
    let (group, name) = (&request.group_id, name(&request.member_id, request.group_instance_id.as_deref()));
    loop {
        let (ticket, protocol_type) = (take_ticket(cx, group).await?, request.protocol_type.to_string());
        let join = Join { name: name.clone(), is_new, ticket, protocol_type, profile: profile(cx, request) };
        match wait(cx, group, Action::JoinComparingTopics(join), Action::AwaitJoin(name.clone())).await {
            Ok(Answer::Joined(joined)) => return Ok(joined),
            // A generation has come and gone between two looks.
            Err(ResponseError::RebalanceInProgress) => {}
            other => return Err(other.err().unwrap_or(ResponseError::UnknownServerError)),
        }
    }
}

fn profile(cx: &Context, request: &JoinGroupRequest) -> Profile {
    let duration = |ms: i32| ms.try_into().ok().map(Duration::from_millis);
    let session_timeout = duration(request.session_timeout_ms).unwrap_or_default();
    Profile {
        client_id: cx.client_id.to_string(),
        host: format!("/{}", cx.connection.peer),
        session_timeout,
        rebalance_timeout: duration(request.rebalance_timeout_ms).unwrap_or(session_timeout),
        protocols: request.protocols.iter().map(|it| (it.name.to_string(), it.metadata.clone())).collect(),
    }
}

pub(crate) async fn sync(cx: &Context, request: SyncGroupRequest) -> SyncGroupResponse {
    if is_too_large(cx, &request) {
        return SyncGroupResponse::default().with_error_code(ResponseError::GroupMaxSizeReached.code());
    }
    let speaker = speaker(&request.member_id, request.group_instance_id.as_deref(), request.generation_id);
    let assignments = request.assignments.into_iter().map(|it| (name(&it.member_id, None).id, it.assignment));
    let (first, again) =
        (Action::Sync(speaker.clone(), assignments.collect()), Action::Sync(speaker, [].into()));
    match wait(cx, &request.group_id, first, again).await {
        Ok(Answer::Synced(synced)) => {
            lock(&cx.connection.groups).stamps.renew(&request.group_id, Some(synced.ticket));
            SyncGroupResponse::default()
                .with_protocol_type(Some(synced.summary.protocol_type.into()))
                .with_protocol_name(Some(synced.summary.protocol.into()))
                .with_assignment(synced.assignment)
        }
        other => {
            let error = other.err().unwrap_or(ResponseError::UnknownServerError);
            SyncGroupResponse::default().with_error_code(error.code())
        }
    }
}

/// Waits for the other members. Asking keeps this one's session alive, for just as long as its client stays connected.
async fn wait(cx: &Context, group: &str, first: Action, again: Action) -> Result<Answer> {
    let (mut answer, mut pause) = (ask(cx, group, first).await?, POLL);
    while answer == Answer::Wait {
        tokio::time::sleep(pause).await;
        (answer, pause) = (ask(cx, group, again.clone()).await?, HEARTBEAT.min(pause * 2));
    }
    Ok(answer)
}

pub(crate) async fn heartbeat(cx: &Context, request: HeartbeatRequest) -> HeartbeatResponse {
    let speaker = speaker(&request.member_id, request.group_instance_id.as_deref(), request.generation_id);
    let mut answer = ask(cx, &request.group_id, Action::Heartbeat(speaker.clone())).await;
    if answer.is_ok() {
        stranded::on_heartbeat(cx, &request.group_id, &speaker).await;
    }
    if answer.is_ok() && outdated::must_join_again(cx, &request.member_id) {
        answer = Err(ResponseError::RebalanceInProgress);
    } else if answer.is_ok() && workers::should_move_back(cx).await {
        answer = Err(ResponseError::NotCoordinator);
    }
    HeartbeatResponse::default().with_error_code(code(&answer))
}

pub(crate) async fn leave(cx: &Context, request: LeaveGroupRequest) -> LeaveGroupResponse {
    let leave = |name| ask(cx, &request.group_id, Action::Leave(Nonce(ambient::random()), name));
    let mut response = LeaveGroupResponse::default();
    if cx.version < 3 {
        return response.with_error_code(code(&leave(name(&request.member_id, None)).await));
    }
    for member in &request.members {
        let error_code = match leave(name(&member.member_id, member.group_instance_id.as_deref())).await {
            Ok(_) => 0,
            Err(error @ (ResponseError::UnknownMemberId | ResponseError::FencedInstanceId)) => error.code(),
            Err(error) => return LeaveGroupResponse::default().with_error_code(error.code()),
        };
        let (member_id, group_instance_id) = (member.member_id.clone(), member.group_instance_id.clone());
        response.members.push(
            MemberResponse::default()
                .with_member_id(member_id)
                .with_group_instance_id(group_instance_id)
                .with_error_code(error_code),
        );
    }
    response
}
