//! Listing and describing streams.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::Description;
use tidelog_protocol::{PartitionId, Stream};

use super::shards::{Shard, Wanted, describe, list, start_after};
use super::streams::{Mode, ModeDetails};
use super::{Context, LONG_ANSWER_BYTES, page, page_size, retention};
use crate::encoding::Time;
use crate::error::{Kind, Result};
use crate::layout::Layout;
use crate::names::ShardId;
use crate::token;

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct ListStreams {
    limit: Option<u32>,
    exclusive_start_stream_name: Option<String>,
    next_token: Option<String>,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Streams {
    stream_names: Vec<String>,
    stream_summaries: Vec<Outline>,
    has_more_streams: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_token: Option<String>,
}

impl ListStreams {
    pub(super) async fn run(self, context: &Context) -> Result<Streams> {
        let size = page_size(self.limit, 100)?;
        let after = match &self.next_token {
            Some(token) => Some(token::decode("NextToken", token)?),
            None => self.exclusive_start_stream_name,
        };
        // The node would give its own list, and nothing here can say that it may be old.
        let is_led = context.session.admin.status().await?.leader.is_some();
        Kind::ServiceUnavailable.unless(is_led, "the metadata group is out of this node's reach")?;
        let _turn = context.wait_to_list_all().await?;
        context.make_room(LONG_ANSWER_BYTES).await?;
        let all = context.session.admin.streams().await?;
        let (streams, has_more_streams) = page(all.iter().filter(|it| Some(&it.name) > after.as_ref()), size);
        Ok(Streams {
            stream_names: streams.iter().map(|stream| stream.name.clone()).collect(),
            stream_summaries: streams.iter().map(|stream| Outline::of(stream, context)).collect(),
            has_more_streams,
            next_token: streams.last().filter(|_| has_more_streams).map(|last| token::encode(&last.name)),
        })
    }
}

/// What every account of a stream begins with.
#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct Outline {
    stream_name: String,
    #[serde(rename = "StreamARN")]
    stream_arn: String,
    /// Each change is complete when its request is answered, and no request has to wait for another's.
    stream_status: &'static str,
    stream_mode_details: ModeDetails,
    stream_creation_timestamp: Time,
}

impl Outline {
    fn of(stream: &Stream, context: &Context) -> Self {
        let stream_mode =
            if stream.settings.autoscale.is_some() { Mode::OnDemand } else { Mode::Provisioned };
        Self {
            stream_name: stream.name.clone(),
            stream_arn: context.arn(&stream.name),
            stream_status: "ACTIVE",
            stream_mode_details: ModeDetails { stream_mode },
            stream_creation_timestamp: Time(stream.created_at),
        }
    }
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Details<T> {
    #[serde(flatten)]
    outline: Outline,
    retention_period_hours: u64,
    enhanced_monitoring: [Monitoring; 1],
    encryption_type: &'static str,
    #[serde(flatten)]
    rest: T,
}

#[derive(Default, Serialize)]
#[serde(rename_all = "PascalCase")]
struct Monitoring {
    shard_level_metrics: Vec<String>,
}

impl<T> Details<T> {
    fn of(stream: &Stream, context: &Context, rest: T) -> Self {
        Self {
            outline: Outline::of(stream, context),
            retention_period_hours: retention::hours(&stream.settings),
            enhanced_monitoring: Default::default(),
            encryption_type: "NONE",
            rest,
        }
    }
}

#[derive(Serialize)]
pub(super) enum Described {
    StreamDescription(Details<Shards>),
    StreamDescriptionSummary(Details<Counts>),
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct DescribeStream {
    limit: Option<u32>,
    exclusive_start_shard_id: Option<ShardId>,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Shards {
    shards: Vec<Shard>,
    has_more_shards: bool,
}

impl DescribeStream {
    pub(super) async fn run(self, context: &Context) -> Result<Described> {
        let size = page_size(self.limit, 100)?;
        let after = start_after(self.exclusive_start_shard_id, context.stream()?, context).await?;
        context.make_room(LONG_ANSWER_BYTES).await?;
        let (Description { stream, partitions, .. }, is_cut_short) =
            list(context.stream()?, Wanted::All, (after, size + 1), context).await?;
        let (shards, has_more) =
            page(partitions.iter().map(|it| Shard::new(&it.partition, Layout::of(&stream))), size);
        let has_more_shards = has_more || is_cut_short;
        Ok(Described::StreamDescription(Details::of(&stream, context, Shards { shards, has_more_shards })))
    }
}

#[derive(Debug, Deserialize)]
pub(crate) struct DescribeStreamSummary {}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Counts {
    open_shard_count: usize,
    consumer_count: usize,
    record_distribution_strategy: &'static str,
}

impl DescribeStreamSummary {
    pub(super) async fn run(self, context: &Context) -> Result<Described> {
        let (Description { stream, partitions, .. }, _) =
            describe(context.stream()?, false, (PartitionId(0), usize::MAX), |_| true, context).await?;
        let counts = Counts {
            open_shard_count: partitions.len(),
            consumer_count: stream.kinesis.consumers.len(),
            record_distribution_strategy: "USER_PARTITION_KEY",
        };
        Ok(Described::StreamDescriptionSummary(Details::of(&stream, context, counts)))
    }
}
