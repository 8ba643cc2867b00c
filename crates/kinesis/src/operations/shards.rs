//! Listing shards. Each page is of one moment, so it never shows an open parent beside its children.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::PartitionStatus;
use tidelog_protocol::{Partition, PartitionId, Timestamp};

use super::{Context, page, page_size};
use crate::encoding::Time;
use crate::error::{Kind, Result};
use crate::names::{HashKeyRange, SequenceNumber, ShardId};
use crate::token;

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Shard {
    shard_id: ShardId,
    #[serde(skip_serializing_if = "Option::is_none")]
    parent_shard_id: Option<ShardId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    adjacent_parent_shard_id: Option<ShardId>,
    hash_key_range: HashKeyRange,
    sequence_number_range: SequenceNumberRange,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct SequenceNumberRange {
    starting_sequence_number: SequenceNumber,
    #[serde(skip_serializing_if = "Option::is_none")]
    ending_sequence_number: Option<SequenceNumber>,
}

impl From<&Partition> for Shard {
    fn from(partition: &Partition) -> Self {
        let mut parents = partition.parents.iter().copied().map(ShardId);
        Self {
            shard_id: ShardId(partition.id),
            parent_shard_id: parents.next(),
            adjacent_parent_shard_id: parents.next(),
            hash_key_range: partition.range.into(),
            sequence_number_range: SequenceNumberRange {
                starting_sequence_number: SequenceNumber::before(partition.id, partition.start),
                ending_sequence_number: partition
                    .ending
                    .map(|it| SequenceNumber::before(partition.id, it.offset)),
            },
        }
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct ListShards {
    next_token: Option<String>,
    exclusive_start_shard_id: Option<ShardId>,
    max_results: Option<u32>,
    stream_creation_timestamp: Option<Time>,
    shard_filter: Option<ShardFilter>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ShardFilter {
    r#type: FilterType,
    shard_id: Option<ShardId>,
    timestamp: Option<Time>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum FilterType {
    AfterShardId,
    AtTrimHorizon,
    FromTrimHorizon,
    AtLatest,
    AtTimestamp,
    FromTimestamp,
}

/// Where a listing has got to. It is the page token.
#[derive(Serialize, Deserialize)]
struct Listing {
    stream: String,
    created_at: Option<Timestamp>,
    wanted: Wanted,
    after: Option<PartitionId>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Wanted {
    All,
    Open,
    /// A shard with no parent left counts as open since the beginning of time.
    OpenAt(Timestamp),
    OpenAtOrAfter(Timestamp),
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Shards {
    shards: Vec<Shard>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_token: Option<String>,
}

impl ListShards {
    pub(super) async fn run(self, context: &Context) -> Result<Shards> {
        let size = page_size(self.max_results, 1000)?;
        let Listing { stream, created_at, wanted, after } = self.listing(context)?;
        context.make_room().await?;
        let (admin, window) = (&context.session.admin, (after.unwrap_or_default(), size + 1));
        let description =
            admin.describe_some(&stream, wanted != Wanted::Open, window, |it| wanted.includes(it)).await?;
        let is_same = created_at.is_none_or(|at| at == description.stream.created_at);
        Kind::ResourceNotFound.unless(is_same, "the stream of that name was made at another time")?;

        let (shards, has_more) =
            page(description.partitions.iter().map(|it| Shard::from(&it.partition)), size);
        let (created_at, after) =
            (Some(description.stream.created_at), shards.last().map(|it| it.shard_id.0));
        let next_token = has_more.then(|| token::encode(&Listing { stream, created_at, wanted, after }));
        Ok(Shards { shards, next_token })
    }

    /// Kinesis refuses a token that comes with the first page's fields. Paginators send them, so we do not.
    fn listing(&self, context: &Context) -> Result<Listing> {
        if let Some(token) = &self.next_token {
            let listing: Listing = token::decode("NextToken", token)?;
            return context.check_stream_is(&listing.stream).map(|()| listing);
        }
        let (wanted, after) =
            self.shard_filter.as_ref().map_or(Ok((Wanted::All, None)), ShardFilter::meaning)?;
        Ok(Listing {
            stream: context.stream()?.into(),
            created_at: self.stream_creation_timestamp.map(|time| time.0),
            wanted,
            after: after.max(self.exclusive_start_shard_id.map(|shard| shard.0)),
        })
    }
}

impl ShardFilter {
    fn meaning(&self) -> Result<(Wanted, Option<PartitionId>)> {
        Ok(match (&self.r#type, self.shard_id, self.timestamp) {
            (FilterType::AfterShardId, Some(shard), None) => (Wanted::All, Some(shard.0)),
            (FilterType::FromTrimHorizon, None, None) => (Wanted::All, None),
            (FilterType::AtTrimHorizon, None, None) => (Wanted::OpenAt(Timestamp(0)), None),
            (FilterType::AtLatest, None, None) => (Wanted::Open, None),
            (FilterType::AtTimestamp, None, Some(time)) => (Wanted::OpenAt(time.0), None),
            (FilterType::FromTimestamp, None, Some(time)) => (Wanted::OpenAtOrAfter(time.0), None),
            _ => {
                let complaint = "ShardId goes with AFTER_SHARD_ID, and Timestamp with AT_ and FROM_TIMESTAMP";
                return Err(Kind::InvalidArgument.because(complaint));
            }
        })
    }
}

impl Wanted {
    fn includes(self, status: &PartitionStatus) -> bool {
        let had_opened = |time| status.opened_at <= time || status.is_oldest;
        let had_closed = |time| status.sealed_at.is_some_and(|sealed_at| sealed_at <= time);
        match self {
            Self::All | Self::Open => true,
            Self::OpenAt(time) => had_opened(time) && !had_closed(time),
            Self::OpenAtOrAfter(time) => !had_closed(time),
        }
    }
}
