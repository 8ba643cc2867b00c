//! Splitting and merging. Each request is answered once its work is done.

use serde::Deserialize;
use tidelog_client::Error as ClientError;
use tidelog_protocol::wire::{Refusal, Reshard, ReshardOutcome};
use tidelog_protocol::{KeyHash, KinesisChange, PartitionId};

use super::{Context, Done};
use crate::error::{Kind, Result};
use crate::layout::Layout;
use crate::names::{HashKey, ShardId};

const MAX_TRIES: u32 = 100;

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct SplitShard {
    shard_to_split: ShardId,
    new_starting_hash_key: HashKey,
}

impl SplitShard {
    pub(super) async fn run(self, context: &Context) -> Result<Done> {
        let (admin, key) = (&context.session.admin, self.new_starting_hash_key);
        let stream = match admin.stream_afresh(context.stream()?).await {
            Ok(stream) => stream,
            Err(error) => return context.refuse(1, error.into()).await,
        };
        let layout = Layout::of(&stream);
        let (parent, mut at) = (layout.partition(self.shard_to_split), layout.hash(key));
        if layout.edge(at) != key {
            at = KeyHash((key.0 >> 64) as u64);
            context
                .step(0)
                .change_kinesis(&stream.name, stream.id, KinesisChange::SetEdge(at, key.0 as u64))
                .await?;
        }
        reshard(context, &[parent], Reshard::Split(parent, Some(at))).await
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct MergeShards {
    shard_to_merge: ShardId,
    adjacent_shard_to_merge: ShardId,
}

impl MergeShards {
    pub(super) async fn run(self, context: &Context) -> Result<Done> {
        let stream = match context.session.admin.stream_afresh(context.stream()?).await {
            Ok(stream) => stream,
            Err(error) => return context.refuse(1, error.into()).await,
        };
        let [one, other] =
            [self.shard_to_merge, self.adjacent_shard_to_merge].map(|it| Layout::of(&stream).partition(it));
        reshard(context, &[one, other], Reshard::Merge(one, other)).await
    }
}

async fn reshard(context: &Context, parents: &[PartitionId], reshard: Reshard) -> Result<Done> {
    let (admin, stream) = (&context.session.admin, context.stream()?);
    // A rollback is remembered like any answer, so each attempt may go one step past those that came before.
    let mut outcome = Ok(ReshardOutcome::RolledBack);
    for step in 1..=context.attempt.clamp(1, MAX_TRIES) {
        if matches!(outcome, Ok(ReshardOutcome::RolledBack)) {
            outcome = context.step(step.into()).reshard(stream, reshard).await;
        }
    }
    match outcome {
        Ok(ReshardOutcome::Done(_)) => {
            context.session.on_stream_changed(stream);
            Ok(Done {})
        }
        Ok(ReshardOutcome::RolledBack) => {
            Err(Kind::ServiceUnavailable.because("it was rolled back: try again"))
        }
        Err(ClientError::Refused(Refusal::Invalid(why))) => {
            let open = admin.describe(stream, false).await?.partitions;
            let is_free = |id| open.iter().any(|it| it.partition.id == id && !it.resharding);
            let kind = if parents.iter().copied().all(is_free) {
                Kind::InvalidArgument
            } else {
                Kind::ResourceInUse
            };
            Err(kind.because(why))
        }
        Err(error) => Err(error.into()),
    }
}
