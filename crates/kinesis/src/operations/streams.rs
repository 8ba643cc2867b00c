//! Making and deleting streams.

use serde::{Deserialize, Serialize};
use tidelog_client::Error as ClientError;
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Autoscale, HashFunction, MAX_VALUE_BYTES, Retention, StreamSettings};

use super::tags::{self, Tags};
use super::{Context, Done, retention};
use crate::error::{Kind, Result};

const MAX_SHARDS: u32 = 10_000;
/// An on-demand stream starts as one does in Kinesis, and gives each shard the load that it may have there.
const ON_DEMAND: Autoscale = Autoscale {
    min: 4,
    max: 4096,
    records_per_s: Some(1000.0),
    bytes_per_s: Some(1_000_000.0),
    merge_delay: Autoscale::DEFAULT_MERGE_DELAY,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub(super) enum Mode {
    Provisioned,
    OnDemand,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct ModeDetails {
    pub stream_mode: Mode,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct CreateStream {
    shard_count: Option<u32>,
    stream_mode_details: Option<ModeDetails>,
    tags: Option<Tags>,
    #[serde(rename = "MaxRecordSizeInKiB")]
    max_record_kib: Option<usize>,
}

impl CreateStream {
    pub(super) async fn run(self, context: &Context) -> Result<Done> {
        let (name, admin) = (context.stream()?, &context.session.admin);
        let (shards, autoscale) = match (self.shard_count, self.stream_mode_details.map(|it| it.stream_mode))
        {
            (Some(shards), None | Some(Mode::Provisioned)) => (shards, None),
            (None, None | Some(Mode::OnDemand)) => (ON_DEMAND.min, Some(ON_DEMAND)),
            _ => {
                return Err(
                    Kind::InvalidArgument.because("ShardCount goes with PROVISIONED, and only with that")
                );
            }
        };
        check_shard_count(shards)?;
        let is_ours = self.max_record_kib.is_none_or(|kib| kib == MAX_VALUE_BYTES >> 10);
        Kind::Validation.unless(is_ours, "MaxRecordSizeInKiB is 1024 here")?;
        let retention = Retention { age: Some(retention::SHORTEST), bytes: None };
        let mut settings = StreamSettings { autoscale, retention, ..StreamSettings::default() };
        tags::add(&mut settings, self.tags.unwrap_or_default())?;
        // Just after `init`, this waits for the nodes that are joining. Only then is it worth counting them.
        match context.step(0).create_stream(name, shards, HashFunction::Md5, settings.clone()).await {
            Err(ClientError::Refused(Refusal::Invalid(_))) => {}
            made => return Ok(made.map(|()| Done {})?),
        }
        // Nodes that are down count too, so an outage never makes for a stream with fewer copies.
        let nodes = admin.status().await?.nodes.len();
        settings.replicas = nodes.min(settings.replicas.into()) as u8;
        context.step(1).create_stream(name, shards, HashFunction::Md5, settings).await?;
        Ok(Done {})
    }
}

pub(super) fn check_shard_count(shards: u32) -> Result<()> {
    Kind::Validation.unless(shards > 0, "a stream has at least one shard")?;
    Kind::LimitExceeded.unless(shards <= MAX_SHARDS, "a stream has at most 10000 shards")
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct DeleteStream {
    enforce_consumer_deletion: Option<bool>,
}

impl DeleteStream {
    pub(super) async fn run(self, context: &Context) -> Result<Done> {
        let (name, admin) = (context.stream()?, &context.session.admin);
        let stream = match admin.stream_afresh(name).await {
            Err(ClientError::Refused(unknown @ Refusal::UnknownStream(_))) => {
                return context.refuse(0, unknown.into()).await;
            }
            found => found?,
        };
        if self.enforce_consumer_deletion != Some(true) && !stream.kinesis.consumers.is_empty() {
            let why = "the stream has consumers: deregister them, or set EnforceConsumerDeletion";
            return context.refuse(0, Kind::ResourceInUse.because(why)).await;
        }
        context.refuse_if_late("DeleteStream", &stream)?;
        context.step(0).delete_this_stream(name, stream.id).await?;
        Ok(Done {})
    }
}
