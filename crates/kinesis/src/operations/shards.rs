//! Listing shards. Each page is of one moment, so it never shows an open parent beside its children.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::PartitionStatus;
use tidelog_protocol::{Partition, PartitionId, Timestamp};

use super::{Context, LONG_ANSWER_BYTES, page, page_size};
use crate::encoding::Time;
use crate::error::{Kind, Result};
use crate::layout::Layout;
use crate::names::{HashKeyRange, SequenceNumber, ShardId};
use crate::{kpl, token};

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

impl Shard {
    fn for_kpl((shard_id, hash_key_range): (ShardId, HashKeyRange)) -> Self {
        let starting_sequence_number = SequenceNumber::before(PartitionId(0), 0);
        let sequence_number_range =
            SequenceNumberRange { starting_sequence_number, ending_sequence_number: None };
        Self {
            shard_id,
            parent_shard_id: None,
            adjacent_parent_shard_id: None,
            hash_key_range,
            sequence_number_range,
        }
    }

    pub fn new(partition: &Partition, layout: Layout) -> Self {
        let mut parents = partition.parents.iter().map(|parent| layout.shard(*parent));
        Self {
            shard_id: layout.shard(partition.id),
            parent_shard_id: parents.next(),
            adjacent_parent_shard_id: parents.next(),
            hash_key_range: layout.range(partition.range),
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
    after: Option<ShardId>,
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
        if context.is_from_kpl {
            context.session.admin.stream(&stream).await?;
            return Ok(Shards { shards: kpl::shards().map(Shard::for_kpl).collect(), next_token: None });
        }
        let after = start_after(after, &stream, context).await?;
        context.make_room(LONG_ANSWER_BYTES).await?;
        let (admin, window) = (&context.session.admin, (after, size + 1));
        let description =
            admin.describe_some(&stream, wanted != Wanted::Open, window, |it| wanted.includes(it)).await?;
        let is_same = created_at.is_none_or(|at| at == description.stream.created_at);
        Kind::ResourceNotFound.unless(is_same, "the stream of that name was made at another time")?;

        let (shards, has_more) = page(
            description
                .partitions
                .iter()
                .map(|it| Shard::new(&it.partition, Layout::of(&description.stream))),
            size,
        );
        let (created_at, after) = (Some(description.stream.created_at), shards.last().map(|it| it.shard_id));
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
            after: after.max(self.exclusive_start_shard_id),
        })
    }
}

/// The partition after which a listing starts.
pub(super) async fn start_after(
    shard: Option<ShardId>,
    stream: &str,
    context: &Context,
) -> Result<PartitionId> {
    let Some(shard) = shard else { return Ok(PartitionId::default()) };
    Ok(Layout::of(&context.session.admin.stream_afresh(stream).await?).partition(shard))
}

impl ShardFilter {
    fn meaning(&self) -> Result<(Wanted, Option<ShardId>)> {
        Ok(match (&self.r#type, self.shard_id, self.timestamp) {
            (FilterType::AfterShardId, Some(shard), None) => (Wanted::All, Some(shard)),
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
