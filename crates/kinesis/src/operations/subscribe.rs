//! Enhanced fan-out. Each event is what `GetRecords` would answer, and is made only when the client has taken the last.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tidelog_protocol::Timestamp;
use tidelog_protocol::timing::RETRY;
use tokio::time::Instant;

use super::consumers::Consumer;
use super::get::{MAX_RECORDS, Records, Sequel};
use super::iterators::{Position, ShardIterator};
use super::{Answer, Context};
use crate::encoding::Encoding;
use crate::error::{Kind, Result, made_again};
use crate::events;
use crate::names::{SequenceNumber, ShardId, Waiting};
use crate::room::Space;

/// What a subscription takes between events.
const SUBSCRIPTION_BYTES: usize = 8 << 10;
/// Smaller than an answer to `GetRecords`, since a consumer that is behind leaves one unread for each of its shards.
const EVENT_BYTES: usize = 128 << 10;

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct SubscribeToShard {
    shard_id: ShardId,
    starting_position: Position,
}

pub(super) struct Subscription {
    iterator: ShardIterator,
    /// As in Kinesis, it lasts five minutes, and the client then asks again.
    ends_at: Instant,
    must_wait: bool,
    _space: Space,
}

impl SubscribeToShard {
    pub(super) async fn run(self, context: &Context) -> Result<Subscription> {
        let space = context.session.subscriptions.try_reserve(SUBSCRIPTION_BYTES);
        let _space = space.map_err(|full| Kind::LimitExceeded.because(full.message))?;
        // The KCL takes "not found" for the end of the shard, so that is never said on one node's word.
        let (_, stream) = match Consumer::find(None, false, context).await {
            Err(error) if error.kind == Kind::ResourceNotFound => Consumer::find(None, true, context).await,
            found => found,
        }?;
        let iterator =
            self.starting_position.find(&stream, self.shard_id, context).await?.ok_or_else(made_again)?;
        Ok(Subscription {
            iterator,
            ends_at: Instant::now() + Duration::from_mins(5),
            must_wait: false,
            _space,
        })
    }
}

impl Answer for Subscription {
    fn respond(self, context: Context, encoding: Encoding) -> Response {
        let events = stream::unfold(Some((self, context)), move |state| async move {
            let (mut subscription, context) = state?;
            let (event, goes_on) = match subscription.next(&context).await {
                Ok(records) => {
                    let goes_on = !matches!(records.sequel, Sequel::ChildShards(_));
                    (events::event("SubscribeToShardEvent", &records, encoding), goes_on)
                }
                Err(error) => (events::exception(&error, encoding), false),
            };
            let goes_on = goes_on && Instant::now() < subscription.ends_at;
            Some((context.hold(event), goes_on.then_some((subscription, context))))
        });
        let body =
            stream::iter([Bytes::from(events::opening(encoding))]).chain(events).map(Ok::<_, Infallible>);
        ([(header::CONTENT_TYPE, events::CONTENT_TYPE)], Body::from_stream(body)).into_response()
    }
}

impl Subscription {
    /// Every few seconds there is an event even without records, by which the client knows that all is well.
    async fn next(&mut self, context: &Context) -> Result<Records> {
        match self.read(context).await {
            Err(error) if error.kind == Kind::ResourceNotFound => {
                self.iterator.leave_gone_shard(context).await
            }
            read => read,
        }
    }

    async fn read(&mut self, context: &Context) -> Result<Records> {
        if self.must_wait {
            // Otherwise a busy shard would have its leader confirmed for each record.
            tokio::time::sleep(RETRY).await;
            let located = context.session.locate(&self.iterator.stream, self.iterator.partition).await?;
            let pages = &context.session.pages;
            pages.wait_for(&pages.rank(located), self.iterator.next).await;
        }
        // Even once the time has come, records from before it may lie ahead. It is dropped at the first that is given.
        let sequel = |it: &ShardIterator| {
            Sequel::ContinuationSequenceNumber(match it.not_before > Timestamp(0) {
                true => Waiting { offset: it.next, until: it.not_before }.to_string(),
                false => SequenceNumber::before(it.partition, it.next).marked(it.of_stream).to_string(),
            })
        };
        let records = self.iterator.read((MAX_RECORDS, EVENT_BYTES), sequel, context).await?;
        self.must_wait = records.must_wait;
        Ok(records)
    }
}
