//! `UpdateShardCount`, which is rounds of splits and merges.
//!
//! Each round is planned from the stream as it then is, so an attempt that comes late would undo whatever had been done since.
//! So before each round, and before its answer, an attempt takes the call's next free *turn*. None goes past a turn that has
//! ended the call. A round that was planned before that names only shards which the call has since closed.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tidelog_client::Error as ClientError;
use tidelog_client::ambient;
use tidelog_protocol::wire::{Refusal, Reshard, ReshardOutcome};
use tidelog_protocol::{HashRange, KeyHash, KinesisChange, PartitionId, Stream, StreamId};

use super::Context;
use super::streams::check_shard_count;
use crate::error::{Kind, Result};

const RESHARDS_AT_ONCE: usize = 32;
/// Halving gets anywhere in 28 rounds. The rest are for reshards that roll back or find a shard busy.
const MAX_ROUNDS: usize = 100;
const AFTER_A_SETBACK: Duration = Duration::from_millis(200);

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
        let (admin, name) = (&context.session.admin, context.stream()?);
        let (mut turns, mut first) = (Turns { context, next: 0 }, None);
        let mut rounds = 0;
        loop {
            // A node's own view might show nothing to do.
            let (stream, mut routes) = match admin.routes_afresh(name).await {
                Err(ClientError::Refused(unknown @ Refusal::UnknownStream(_))) => {
                    turns.take(StreamId(0), Turn::Refusal).await?;
                    return Err(unknown.into());
                }
                found => found?,
            };
            let current_shard_count = *first.get_or_insert(routes.partitions.len());
            routes.partitions.sort_unstable();
            let round = plan(&stream, &routes.partitions, target_shard_count).and_then(|round| {
                let why = "something else keeps resharding the stream, or its reshards keep failing";
                Kind::ResourceInUse.unless(rounds < MAX_ROUNDS, why).map(|()| round)
            });
            let wanted = round
                .as_ref()
                .map_or(Turn::Refusal, |it| if it.is_empty() { Turn::End } else { Turn::Round });
            match (turns.take(stream.id, wanted).await?, round) {
                (Turn::End, _) => {
                    let (stream_name, stream_arn) = (name.into(), context.arn(name));
                    return Ok(Rescaled { stream_name, stream_arn, current_shard_count, target_shard_count });
                }
                (Turn::Round, Ok(round)) => run_round(round, context).await?,
                (_, round) => {
                    return Err(round
                        .err()
                        .unwrap_or(Kind::ResourceInUse.because("another attempt at this call was refused")));
                }
            }
            rounds += 1;
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Turn {
    Round,
    End,
    Refusal,
}

struct Turns<'a> {
    context: &'a Context,
    next: u64,
}

impl Turns<'_> {
    /// Gives `wanted`, unless another attempt has ended the call.
    ///
    /// A turn is a change that removes a consumer which does not exist. The metadata group gives every attempt the refusal
    /// of the first, which has that one's name in it.
    async fn take(&mut self, stream: StreamId, wanted: Turn) -> Result<Turn> {
        let (context, own) = (self.context, ambient::random::<u128>().to_string());
        let prefix = |turn| match turn {
            Turn::Refusal => format!("{}{}.", context.refusal_name(), stream.0),
            Turn::Round | Turn::End => format!("{}{turn:?}.{}.", KinesisChange::STAND_IN, stream.0),
        };
        loop {
            let (admin, nothing) =
                (self.context.step(self.next), KinesisChange::DeregisterConsumer(prefix(wanted) + &own));
            self.next += 1;
            let first = match admin.change_kinesis(self.context.stream()?, stream, nothing).await {
                Err(ClientError::Refused(Refusal::NotFound(first))) => first,
                other => return Err(other.err().unwrap_or(ClientError::Protocol).into()),
            };
            match [Turn::Round, Turn::End, Turn::Refusal].into_iter().find(|it| first.contains(&prefix(*it)))
            {
                None => return Err(Kind::ResourceNotFound.because("the stream has been deleted meanwhile")),
                Some(Turn::Round) if !first.contains(&own) => {}
                Some(turn) => return Ok(turn),
            }
        }
    }
}

fn plan(stream: &Stream, open: &[(HashRange, PartitionId)], shards: u32) -> Result<Vec<Reshard>> {
    let is_manual = stream.settings.autoscale.is_none();
    Kind::Validation.unless(is_manual, "an ON_DEMAND stream chooses its own number of shards")?;
    Kind::Validation
        .unless(shards <= stream.hash.max_partitions(), "a topic cannot have more shards than slots")?;
    Ok(next_round(open, &stream.hash.first_ranges(shards).into_iter().map(HashRange::first).collect()))
}

async fn run_round(round: Vec<Reshard>, context: &Context) -> Result<()> {
    let (admin, name) = (&context.session.admin, context.stream()?);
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
    Ok(())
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
