//! Whether a topic has changed since a request's [date](super::Date).
//!
//! Most clients give an administrator's error to their caller, and send one call over a connection that has rested through others.
//! So they are refused only where it shows that a client has gone on elsewhere: the same call has been carried out since.

use kafka_protocol::ResponseError::{self, RequestTimedOut, UnknownTopicOrPartition};
use tidelog_protocol::timing::POLL;
use tidelog_protocol::{NameInMap, Retention, Stream, StreamChanges};
use tokio::time::{sleep, timeout};

use crate::clients::table::Quirk;
use crate::context::Context;
use crate::error::{Error, Result};
use crate::topic::Topic;
use crate::{PATIENCE, lock};

/// A client's next request may have been read before these were answered.
const MOST_OWN_CHANGES: usize = 256;

/// A topic as it is now, and what has happened to it since a request's date.
pub(crate) struct News {
    pub topic: Topic,
    changes: StreamChanges,
    since: u64,
}

impl News {
    pub async fn of(cx: &Context, name: &str) -> Result<Self> {
        let (topic, NameInMap { changes, .. }) = catch_up(cx, name).await?;
        let own = lock(&cx.connection.calendar.sources.own_changes).get(name).copied();
        Ok(Self { topic: topic?, changes, since: cx.date.map_index.max(own.unwrap_or(0)) })
    }

    /// Whether a request to delete it may be meant for an earlier topic of its name, or be from when there was none.
    pub fn forbids_deletion(&self, cx: &Context) -> bool {
        let asks_again =
            cx.client_has(Quirk::RetriesDeletingTopics) || lock(&cx.connection.groups).is_kafka_python;
        self.changes.deleted_at > self.since
            || asks_again && self.changes.made_at > self.since
            || cx.date.answers == 0 && self.topic.stream.first_offset() > 0 && !self.follows_a_refusal(cx)
    }

    /// A connection without any answer may have been held up from its start, so the first to ask is refused. Older Sarama greets
    /// no broker, and dials again to retry.
    fn follows_a_refusal(&self, cx: &Context) -> bool {
        let (Stream { id, name, .. }, refused) = (&*self.topic.stream, &cx.session.refused_deletions);
        let follows = refused.latest(name, |its, at| its == *id && at < cx.date.at).is_some();
        if !follows {
            refused.note(name, *id);
        }
        follows
    }

    /// Whether a request for this retention may be the first copy of one that has been carried out, and replaced.
    pub fn forbids_shortening(&self, cx: &Context, retention: Retention) -> bool {
        !cx.client_has(Quirk::SendsConfigsAnywhere)
            && self.changes.retentions.iter().any(|(at, it)| *at > self.since && *it == retention)
    }

    pub fn forbids_emptying(&self, slot: u32) -> bool {
        self.changes.trimmed_at.get(&slot).is_some_and(|at| *at > self.since)
    }
}

/// A client that retries any error of the call retries this `kind`.
pub(crate) fn refusal(kind: ResponseError) -> Error {
    Error::new(
        kind,
        "the topic has been changed over another connection, perhaps after this request was sent: nothing was done, so ask again",
    )
}

/// The connection has changed this topic itself, which is no news to its later requests.
pub(crate) async fn on_own_change(cx: &Context, name: &str) {
    if let Ok((_, NameInMap { index, .. })) = catch_up(cx, name).await {
        let mut own = lock(&cx.connection.calendar.sources.own_changes);
        if own.len() >= MOST_OWN_CHANGES {
            let oldest = own.values().copied().min();
            own.retain(|_, index| Some(*index) > oldest);
        }
        own.insert(name.into(), index);
    }
}

/// Waits until this node's map has the topic as the metadata group has it, or lacks it too.
async fn catch_up(cx: &Context, name: &str) -> Result<(Result<Topic>, NameInMap)> {
    let looking = async {
        loop {
            let topic = match cx.session.topic_afresh(name).await {
                Err(error) if error.kind != UnknownTopicOrPartition => return Err(error),
                found => found,
            };
            let current = topic.as_ref().ok().map(|it| (it.stream.id, it.stream.settings_digest()));
            match cx.connection.node.name_in_map(name.into()).await {
                Some(own) if own.stream == current => return Ok((topic, own)),
                _ => sleep(POLL).await,
            }
        }
    };
    timeout(PATIENCE, Box::pin(looking)).await.unwrap_or(Err(RequestTimedOut.into()))
}
