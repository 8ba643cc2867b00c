//! Deleting a group or its offsets, unless the same call has been carried out since the request's [date](super::Date).
//!
//! A node knows only of the calls that it has served. But every node names the same coordinator to a client, so its repeat comes here too.

use kafka_protocol::ResponseError;
use tidelog_client::ambient;
use tidelog_protocol::codec;
use tidelog_protocol::wire::Nonce;
use tidelog_protocol::wire::kafka_group::{Action, Answer, Slots};
use tokio::time::Instant;

use crate::context::Context;
use crate::groups::{TRY_AGAIN, ask};

#[derive(Clone, Copy)]
pub(crate) struct Deletion {
    /// A checksum of the slots, if any.
    what: u32,
    /// When its connection was opened, which tells that from others.
    connection: Instant,
}

/// Deletes the offsets of these `slots`, or else the whole group.
pub(crate) async fn delete(cx: &Context, group: &str, slots: Option<Slots>) -> Result<Answer, ResponseError> {
    let this = Deletion {
        what: codec::checksum(&codec::encode(&slots)),
        connection: cx.connection.calendar.opened_at(),
    };
    let is_repeat =
        |it: Deletion, at| it.what == this.what && it.connection != this.connection && at > cx.date.at;
    if cx.session.group_deletions.latest(group, is_repeat).is_some() {
        return Err(TRY_AGAIN);
    }
    let nonce = Nonce(ambient::random());
    let answer =
        ask(cx, group, slots.map_or(Action::Delete(nonce), |it| Action::DeleteOffsets(nonce, it))).await;
    if matches!(answer, Ok(_) | Err(ResponseError::GroupIdNotFound)) {
        cx.session.group_deletions.note(group, this);
    }
    answer
}
