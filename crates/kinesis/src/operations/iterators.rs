//! Shard iterators. One is just an offset in a partition, so it works at any node, and for as long as the
//! partition is kept.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Offset, PartitionId, Stream, StreamId, Timestamp};

use super::Context;
use crate::encoding::Time;
use crate::error::{Kind, Result, made_again};
use crate::layout::Layout;
use crate::names::{SequenceNumber, ShardId, Waiting};
use crate::token;
use crate::view::View;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ShardIterator {
    pub stream: String,
    pub partition: PartitionId,
    pub next: Offset,
    /// Until a record has been given, those saved before this are passed over. It may lie in the future.
    pub not_before: Timestamp,
    /// Known once it has been read from.
    #[serde(skip)]
    pub of_stream: StreamId,
}

impl ShardIterator {
    /// Where one is that was asked for after its shard had [gone](super::gone).
    pub const GONE: Offset = Offset::MAX;
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct GetShardIterator {
    shard_id: ShardId,
    shard_iterator_type: Type,
    starting_sequence_number: Option<String>,
    timestamp: Option<Time>,
}

/// Where in a shard to start.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Position {
    r#type: Type,
    sequence_number: Option<String>,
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
    pub(super) async fn run(self, context: &Context) -> Result<Token> {
        let Self {
            shard_id,
            shard_iterator_type: r#type,
            starting_sequence_number: sequence_number,
            timestamp,
        } = self;
        let (admin, position) = (&context.session.admin, Position { r#type, sequence_number, timestamp });
        let mut found = position.find(&admin.stream(context.stream()?).await?, shard_id, context).await?;
        if found.is_none() {
            found = position.find(&admin.current_stream(context.stream()?).await?, shard_id, context).await?;
        }
        let iterator = found.ok_or_else(made_again)?;
        Ok(Token { shard_iterator: token::encode(&iterator) })
    }
}

impl Position {
    /// `stream` may be from a node's own map. There is no iterator if it has been deleted and made again.
    pub async fn find(
        &self,
        stream: &Stream,
        shard: ShardId,
        context: &Context,
    ) -> Result<Option<ShardIterator>> {
        // A consumer that had finished a shard would miss the records that it then absorbed.
        if stream.settings.added.compaction.is_on {
            return Err(Kind::InvalidArgument.because("a compacted topic's shards are joined as they age, so read it with a Kafka client or a native one"));
        }
        let partition = Layout::of(stream).partition(shard);
        let found = match View::of(&context.session, &stream.name, partition).await {
            Err(error) if error.kind == Kind::ResourceNotFound => Err(error),
            found => Ok(found?),
        };
        // The KCL takes "not found" for the end of the shard.
        let is_same = match &found {
            Ok(shard) if shard.stream() != stream.id => false,
            Ok(shard) if !shard.is_closed() => true,
            _ => context.session.admin.current_stream(&stream.name).await?.id == stream.id,
        };
        if !is_same {
            return Ok(None);
        }
        let Ok(mut shard) = found else {
            let (stream, of_stream) = (stream.name.clone(), stream.id);
            let gone = ShardIterator {
                stream,
                partition,
                next: ShardIterator::GONE,
                not_before: Timestamp(0),
                of_stream,
            };
            return gone.leave_gone_shard(context).await.map(|_| Some(gone));
        };
        let number = |text: &str| {
            let number = text.parse::<SequenceNumber>().map_err(|why| Kind::InvalidArgument.because(why))?;
            // A restore or a forced seal may have ended the shard below a number that it once gave.
            let is_closed = shard.is_closed();
            // Earlier builds gave numbers without a mark.
            let is_ours = number.mark.is_none() || number == number.marked(stream.id);
            let is_here =
                is_ours && number.partition == partition && (is_closed || number.offset <= shard.offsets.end);
            Kind::InvalidArgument
                .unless(is_here, "that sequence number is not of this shard")
                .map(|()| number)
        };
        let mut not_before = Timestamp(0);
        let next = match (self.r#type, &self.sequence_number, self.timestamp) {
            (Type::TrimHorizon, None, _) => shard.horizon(stream).await?,
            (Type::Latest, None, _) => shard.offsets.end,
            (Type::AtSequenceNumber | Type::AfterSequenceNumber, Some(text), _)
                if let Some(Waiting { offset, until }) = Waiting::parse(text) =>
            {
                not_before = until;
                number(&SequenceNumber::before(partition, offset).to_string())?.offset
            }
            (Type::AtSequenceNumber, Some(text), _) => number(text)?.offset,
            (Type::AfterSequenceNumber, Some(text), _) => {
                number(text).map(|it| it.offset.saturating_add(it.is_record.into()))?
            }
            (Type::AtTimestamp, None, Some(Time(time))) => {
                not_before = time;
                shard.first_since(time).await?.max(shard.horizon(stream).await?)
            }
            _ => {
                return Err(Kind::InvalidArgument.because(
                    "a sequence number goes with AT_ and AFTER_SEQUENCE_NUMBER, and AT_TIMESTAMP needs Timestamp",
                ));
            }
        };
        Ok(Some(ShardIterator {
            stream: stream.name.clone(),
            partition,
            next,
            not_before,
            of_stream: stream.id,
        }))
    }
}
