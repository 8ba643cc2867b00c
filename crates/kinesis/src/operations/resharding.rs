//! Splitting and merging. Each request is answered once its work is done.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tidelog_client::{Admin, Error as ClientError};
use tidelog_protocol::wire::{Refusal, Reshard, ReshardOutcome, Routes};
use tidelog_protocol::{HashRange, KeyHash, KinesisChange, PartitionId, Stream};

use super::streams::check_shard_count;
use super::{Context, Done};
use crate::error::{Kind, Result};
use crate::layout::Layout;
use crate::names::{HashKey, ShardId};

const RESHARDS_AT_ONCE: usize = 32;
/// Halving gets anywhere in 28 rounds. The rest are for reshards that roll back or find a shard busy.
const MAX_ROUNDS: usize = 100;
const AFTER_A_SETBACK: Duration = Duration::from_millis(200);

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct SplitShard {
    shard_to_split: ShardId,
    new_starting_hash_key: HashKey,
}

impl SplitShard {
    pub(super) async fn run(self, context: &Context) -> Result<Done> {
        let (admin, key) = (&context.session.admin, self.new_starting_hash_key);
        let stream = admin.stream_afresh(context.stream()?).await?;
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
        let stream = context.session.admin.stream_afresh(context.stream()?).await?;
        let [one, other] =
            [self.shard_to_merge, self.adjacent_shard_to_merge].map(|it| Layout::of(&stream).partition(it));
        reshard(context, &[one, other], Reshard::Merge(one, other)).await
    }
}

async fn reshard(context: &Context, parents: &[PartitionId], reshard: Reshard) -> Result<Done> {
    let (admin, stream) = (&context.session.admin, context.stream()?);
    // A rollback is remembered like any answer, so each attempt may go one step past those that came before.
    let mut outcome = Ok(ReshardOutcome::RolledBack);
    for step in 1..=context.attempt.clamp(1, MAX_ROUNDS as u32) {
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

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct UpdateShardCount {
    target_shard_count: u32,
    scaling_type: ScalingType,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum ScalingType {
    UniformScaling,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Rescaled {
    stream_name: String,
    #[serde(rename = "StreamARN")]
    stream_arn: String,
    current_shard_count: usize,
    target_shard_count: u32,
}

impl UpdateShardCount {
    pub(super) async fn run(self, context: &Context) -> Result<Rescaled> {
        let Self { target_shard_count, scaling_type: ScalingType::UniformScaling } = self;
        check_shard_count(target_shard_count)?;
        let (admin, stream) = (&context.session.admin, context.stream()?);
        // A node's own view would do for a description, and might show nothing to do.
        let (before, routes) = admin.routes_afresh(stream).await?;
        let is_manual = before.settings.autoscale.is_none();
        Kind::Validation.unless(is_manual, "an ON_DEMAND stream chooses its own number of shards")?;
        let has_slots_enough = target_shard_count <= before.hash.max_partitions();
        Kind::Validation.unless(has_slots_enough, "a topic cannot have more shards than slots")?;
        let current_shard_count = routes.partitions.len();
        rescale(admin, &before, routes, target_shard_count).await?;
        Ok(Rescaled {
            stream_name: stream.into(),
            stream_arn: context.arn(stream),
            current_shard_count,
            target_shard_count,
        })
    }
}

/// Each round is planned from the stream as it then is, so a request that was cut short can simply be repeated.
async fn rescale(admin: &Admin, stream: &Stream, mut routes: Routes, shards: u32) -> Result<()> {
    let edges = stream.hash.first_ranges(shards).into_iter().map(HashRange::first).collect();
    let name = &stream.name;
    for _ in 0..MAX_ROUNDS {
        routes.partitions.sort_unstable();
        let round = next_round(&routes.partitions, &edges);
        if round.is_empty() {
            return Ok(());
        }
        let mut outcomes =
            stream::iter(round).map(|step| admin.reshard(name, step)).buffer_unordered(RESHARDS_AT_ONCE);
        let mut had_setback = false;
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(ReshardOutcome::Done(_)) => {}
                Ok(ReshardOutcome::RolledBack) | Err(ClientError::Refused(Refusal::Invalid(_))) => {
                    had_setback = true
                }
                Err(error) => return Err(error.into()),
            }
        }
        if had_setback {
            tokio::time::sleep(AFTER_A_SETBACK).await;
        }
        let (latest, latest_routes) = admin.routes_afresh(name).await?;
        Kind::ResourceNotFound.unless(latest.id == stream.id, "the stream has been deleted meanwhile")?;
        routes = latest_routes;
    }
    Err(Kind::ResourceInUse
        .because("something else keeps resharding the stream, or its reshards keep failing"))
}

/// Reshards that can run together, and bring `open` (in hash order) closer to beginning at just `edges`.
fn next_round(open: &[(HashRange, PartitionId)], edges: &BTreeSet<KeyHash>) -> Vec<Reshard> {
    let inner_edges = |range: HashRange| -> Vec<_> {
        edges.range(range.first()..=range.last()).filter(|edge| **edge != range.first()).collect()
    };
    let (mut round, mut open) = (Vec::new(), open.iter().peekable());
    while let Some(&(range, id)) = open.next() {
        let inside = inner_edges(range);
        if let Some(middle) = inside.get(inside.len() / 2) {
            round.push(Reshard::Split(id, Some(**middle)));
        } else if let Some((_, right)) =
            open.next_if(|(right, _)| !edges.contains(&right.first()) && inner_edges(*right).is_empty())
        {
            round.push(Reshard::Merge(id, *right));
        }
    }
    round
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn rounds_reach_equal_shards_from_any_layout(cuts: BTreeSet<u64>, shards in 1..300u32) {
            let edges: BTreeSet<_> = HashRange::ALL.slices(shards).map(HashRange::first).collect();
            // A partition's id here is its first hash.
            let mut firsts: BTreeSet<u64> = cuts.into_iter().chain([0]).collect();
            for _ in 0..20 {
                let lasts = firsts.iter().skip(1).map(|next| next - 1).chain([u64::MAX]);
                let range = |first, last| HashRange::new(KeyHash(first), KeyHash(last)).unwrap();
                let open: Vec<_> = firsts.iter().zip(lasts).map(|(&a, b)| (range(a, b), PartitionId(a))).collect();
                for step in next_round(&open, &edges) {
                    match step {
                        Reshard::Split(_, Some(at)) => prop_assert!(firsts.insert(at.0)),
                        Reshard::Merge(_, right) => prop_assert!(firsts.remove(&right.0)),
                        _ => unreachable!(),
                    }
                }
            }
            prop_assert!(firsts.into_iter().map(KeyHash).eq(edges));
        }
    }
}
