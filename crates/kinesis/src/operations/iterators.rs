//! Shard iterators. One is just an offset in a partition, so it works at any node, and for as long as the
//! partition is kept.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::End;
use tidelog_protocol::{Located, Offset, Page, PartitionId, Timestamp};

use super::Context;
use crate::PATIENCE;
use crate::encoding::Time;
use crate::error::{Kind, Result};
use crate::names::{self, SequenceNumber, ShardId};
use crate::session::Session;

const BETWEEN_TRIES: Duration = Duration::from_millis(200);

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ShardIterator {
    pub stream: String,
    pub partition: PartitionId,
    pub next: Offset,
    /// Until a record has been given, those saved before this are passed over. It may lie in the future.
    pub not_before: Timestamp,
}

/// A shard as it is at one moment.
pub(super) struct View<'a> {
    session: &'a Session,
    stream: &'a str,
    located: Located,
    /// Its records, with every one that was acknowledged before that moment.
    pub offsets: Range<Offset>,
    /// Empty while it is open.
    pub children: Vec<Located>,
}

impl<'a> View<'a> {
    pub async fn of(session: &'a Session, stream: &'a str, id: PartitionId) -> Result<Self> {
        let located = session.admin.partition(stream, id).await?;
        let (end, children) = match session.admin.end_of(id).await? {
            End::Open(end) => (end, Vec::new()),
            End::Sealed(succession) => (succession.end, succession.children),
        };
        Ok(Self { session, stream, offsets: located.partition.start..end, located, children })
    }

    /// At least the first of `offsets`.
    pub async fn read(&mut self, offsets: Range<Offset>, max_bytes: u32) -> Result<Vec<Page>> {
        let reading = async {
            loop {
                let pages = self.session.pages.fetch(&self.located, offsets.clone(), max_bytes).await;
                if !pages.is_empty() {
                    return Ok(pages);
                }
                tokio::time::sleep(BETWEEN_TRIES).await;
                self.located = self.session.admin.partition(self.stream, self.located.partition.id).await?;
            }
        };
        let unserved = |_| Kind::ServiceUnavailable.because("no node that holds the shard is serving it");
        tokio::time::timeout(PATIENCE, reading).await.map_err(unserved)?
    }

    /// The first record saved at `time` or later, by bisection. It is as exact as leaders' clocks agree.
    async fn first_since(&mut self, time: Timestamp) -> Result<Offset> {
        let mut doubt = self.offsets.clone();
        while !doubt.is_empty() {
            let middle = doubt.start.midpoint(doubt.end);
            let pages = self.read(middle..middle + 1, 1).await?;
            let first = pages.iter().flat_map(Page::iter).flatten().next();
            if first.is_some_and(|record| record.saved_at < time) {
                doubt.start = middle + 1;
            } else {
                doubt.end = middle;
            }
        }
        Ok(doubt.start)
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct GetShardIterator {
    shard_id: ShardId,
    shard_iterator_type: Type,
    starting_sequence_number: Option<String>,
    timestamp: Option<Time>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum Type {
    TrimHorizon,
    Latest,
    AtSequenceNumber,
    AfterSequenceNumber,
    AtTimestamp,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Token {
    shard_iterator: String,
}

impl GetShardIterator {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Token> {
        let (stream, partition) = (context.stream()?, self.shard_id.0);
        let mut shard = View::of(context.session, stream, partition).await?;
        let number = |text: &str| {
            let number = text.parse::<SequenceNumber>().map_err(|why| Kind::InvalidArgument.because(why))?;
            let is_here = number.partition == partition && number.offset <= shard.offsets.end;
            Kind::InvalidArgument
                .unless(is_here, "StartingSequenceNumber is not of this shard")
                .map(|()| number)
        };
        let mut not_before = Timestamp(0);
        let next = match (self.shard_iterator_type, &self.starting_sequence_number, self.timestamp) {
            (Type::TrimHorizon, None, _) => shard.offsets.start,
            (Type::Latest, None, _) => shard.offsets.end,
            (Type::AtSequenceNumber, Some(text), _) => number(text)?.offset,
            (Type::AfterSequenceNumber, Some(text), _) => {
                number(text).map(|it| it.offset + u64::from(it.is_record))?
            }
            (Type::AtTimestamp, None, Some(Time(time))) => {
                not_before = time;
                shard.first_since(time).await?
            }
            _ => {
                return Err(Kind::InvalidArgument.because(
                    "StartingSequenceNumber goes with AT_ and AFTER_SEQUENCE_NUMBER, and AT_TIMESTAMP needs Timestamp",
                ));
            }
        };
        Ok(Token {
            shard_iterator: names::token(&ShardIterator {
                stream: stream.into(),
                partition,
                next,
                not_before,
            }),
        })
    }
}
