//! Consumer groups, under Kafka's classic protocol and its consumer protocol.
//!
//! A client's entry node is named as the coordinator of all its groups, and relays to the real one. So that one can
//! fail or move without the client hearing of it. Share groups are refused.

pub(crate) mod admin;
pub(crate) mod commits;
pub(crate) mod consumers;
pub(crate) mod coordinator;
mod member_ids;
pub(crate) mod members;
pub(crate) mod offsets;
mod outdated;
mod patterns;
pub(crate) mod state;
mod stranded;
pub(crate) mod workers;

use kafka_protocol::ResponseError;
use tidelog_client::Error as ClientError;
use tidelog_protocol::codec;
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::wire::kafka_group::{Action, Answer, Error, MemberName, Speaker, Ticket};

use crate::context::Context;
use crate::lock;

/// An answer of this size is covered by the room that its request has.
const SMALL_ANSWER_BYTES: usize = 512;
/// A coordinator's answer takes so many times its encoded size, once it is decoded and encoded for Kafka.
const ANSWER_GROWTH: usize = 4;
/// What a group, a topic, an offset or a member takes then, however short it was.
const ITEM_BYTES: usize = 160;
/// Every client sends the request again, on the same connection.
pub(crate) const TRY_AGAIN: ResponseError = ResponseError::CoordinatorLoadInProgress;

type Result<T> = std::result::Result<T, ResponseError>;

/// Asks the group's coordinator. A large answer for which there is no room is dropped, to be asked for again.
pub(crate) async fn ask(cx: &Context, group: &str, action: Action) -> Result<Answer> {
    if matches!(action, Action::TakeTicket | Action::Delete(_) | Action::DeleteOffsets(..)) && cx.is_late {
        return Err(TRY_AGAIN);
    }
    let answer = Box::pin(cx.session.admin.ask_kafka_group(group, action)).await.map_err(trouble)?;
    let answer = answer.map_err(kafka_error)?;
    let bytes = codec::encoded_bytes(&answer);
    match &answer {
        Answer::Offsets(topics) | Answer::StableOffsets(topics, _) | Answer::HeldOffsets(topics, ..) => {
            hold_items(cx, bytes, topics.values().map(|it| 1 + it.slots.len()).sum())?
        }
        Answer::Description(_, members) => hold_items(cx, bytes, members.len())?,
        Answer::Consumers(group) => {
            hold_items(cx, bytes, group.members.iter().map(|it| 1 + 3 * it.subscription.topics.len()).sum())?
        }
        _ => hold(cx, bytes)?,
    }
    Ok(answer)
}

/// For an answer of which one request may collect thousands, so that none is too small to count.
pub(crate) fn hold_items(cx: &Context, encoded_bytes: usize, items: usize) -> Result<()> {
    let bytes = encoded_bytes * ANSWER_GROWTH + (1 + items) * ITEM_BYTES;
    let space = cx.session.rooms.group_answers.try_reserve_or(bytes, &cx.connection.room).ok_or(TRY_AGAIN)?;
    lock(&cx.spaces).push(space);
    Ok(())
}

fn hold(cx: &Context, encoded_bytes: usize) -> Result<()> {
    if encoded_bytes > SMALL_ANSWER_BYTES {
        let space =
            cx.session.rooms.group_answers.try_reserve(encoded_bytes * ANSWER_GROWTH).ok_or(TRY_AGAIN)?;
        lock(&cx.spaces).push(space);
    }
    Ok(())
}

async fn take_ticket(cx: &Context, group: &str) -> Result<Ticket> {
    match ask(cx, group, Action::TakeTicket).await? {
        Answer::Ticket(ticket) => Ok(ticket),
        _ => Err(ResponseError::UnknownServerError),
    }
}

fn name(id: &str, instance: Option<&str>) -> MemberName {
    MemberName { id: member_ids::split(id).0.into(), instance: instance.map(String::from) }
}

pub(crate) fn speaker(id: &str, instance: Option<&str>, generation: i32) -> Speaker {
    Speaker { name: name(id, instance), generation }
}

fn code<T>(result: &Result<T>) -> i16 {
    result.as_ref().err().map_or(0, ResponseError::code)
}

pub(crate) fn kafka_error(error: Error) -> ResponseError {
    match error {
        Error::Superseded => TRY_AGAIN,
        Error::UnknownMember => ResponseError::UnknownMemberId,
        Error::FencedInstance => ResponseError::FencedInstanceId,
        Error::IllegalGeneration => ResponseError::IllegalGeneration,
        Error::RebalanceInProgress => ResponseError::RebalanceInProgress,
        Error::InconsistentProtocol => ResponseError::InconsistentGroupProtocol,
        Error::InvalidGroupId => ResponseError::InvalidGroupId,
        Error::InvalidSessionTimeout => ResponseError::InvalidSessionTimeout,
        Error::FencedEpoch => ResponseError::FencedMemberEpoch,
        Error::StaleEpoch => ResponseError::StaleMemberEpoch,
        Error::UnreleasedInstance => ResponseError::UnreleasedInstanceId,
        Error::TooLarge => ResponseError::GroupMaxSizeReached,
        Error::GroupNotFound => ResponseError::GroupIdNotFound,
        Error::NonEmptyGroup => ResponseError::NonEmptyGroup,
        Error::Unauthorized => ResponseError::GroupAuthorizationFailed,
    }
}

pub(crate) fn trouble(error: ClientError) -> ResponseError {
    match error {
        ClientError::Refused(Refusal::Denied(_)) => ResponseError::GroupAuthorizationFailed,
        // This node has yet to hear that a topic was deleted, and perhaps made again.
        ClientError::Refused(Refusal::UnknownStream(_)) => TRY_AGAIN,
        ClientError::Refused(Refusal::Invalid(_)) => ResponseError::InvalidRequest,
        // This node may be cut off, so the client should ask which to use.
        _ => ResponseError::CoordinatorNotAvailable,
    }
}
