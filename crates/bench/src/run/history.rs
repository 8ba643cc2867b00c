//! Builds deep lineage before the first phase: cycles of splitting up to a peak and merging back.

use std::time::Instant;

use anyhow::Result;
use tidelog_protocol::Partition;
use tidelog_protocol::timing::{BACKOFF, IDLE_TIMEOUT};
use tidelog_protocol::wire::{Reshard, ReshardOutcome};
use tokio::task::JoinSet;

use crate::link::{Order, Role};
use crate::stage::Stage;
use crate::workload::History;

/// So many rounds in a row without any reshard mean that none will come.
const FRUITLESS_ROUNDS: u32 = 20;

pub async fn build(stage: &Stage, history: History) -> Result<()> {
    let base = stage.workload.stream.partitions;
    let doublings = std::iter::successors(Some(base), |count| {
        (*count < history.peak).then(|| history.peak.min(count * 2))
    });
    let up: Vec<u32> = doublings.collect();
    let mut counts: Vec<u32> = up.iter().chain(up.iter().rev().skip(1)).skip(1).copied().collect();
    counts.resize(counts.len().max(1), base);
    let steps = counts.len() as u64;
    for cycle in 0..history.cycles {
        stage.say(format_args!("building history: cycle {} of {}", cycle + 1, history.cycles));
        for (step, &count) in (0..).zip(&counts) {
            // Every generation of partitions gets its part of the records.
            let written_by = |step| history.records_per_cycle * step / steps;
            stage
                .workers
                .ask(Role::Producers, Order::WriteHistory(written_by(step + 1) - written_by(step)))
                .await?;
            reshard_to(stage, count as usize).await?;
        }
    }
    if stage.workload.stream.local_retention_s == Some(0) {
        wait_for_release(stage).await?;
    }
    Ok(())
}

/// A replay that is meant to come from the object store must not find some of it still on the nodes.
async fn wait_for_release(stage: &Stage) -> Result<()> {
    stage.say(format_args!("waiting until only the object store has the history"));
    let began = Instant::now();
    loop {
        let status = stage.admin.status().await?;
        if status.store.is_none() || status.nodes.iter().all(|node| node.sealed_replicas == 0) {
            return Ok(());
        }
        anyhow::ensure!(
            began.elapsed() < IDLE_TIMEOUT * 10,
            "nodes still hold history: {:?}",
            status.problems
        );
        tokio::time::sleep(BACKOFF).await;
    }
}

async fn reshard_to(stage: &Stage, count: usize) -> Result<()> {
    let mut fruitless = 0;
    loop {
        let description = stage.admin.describe(&stage.stream, false).await?;
        let open = description.partitions.into_iter().map(|status| status.partition).collect();
        let mut reshards = JoinSet::new();
        for reshard in round(open, count) {
            let (admin, stream) = (stage.admin.clone(), stage.stream.clone());
            reshards.spawn(async move { admin.reshard(&stream, reshard).await });
        }
        let outcomes = reshards.join_all().await;
        let Some(first) = outcomes.first() else { return Ok(()) };
        let any_done = outcomes.iter().any(|outcome| matches!(outcome, Ok(ReshardOutcome::Done(_))));
        fruitless = if any_done { 0 } else { fruitless + 1 };
        anyhow::ensure!(fruitless < FRUITLESS_ROUNDS, "cannot reshard to {count} partitions: {first:?}");
    }
}

/// Reshards that can run at once and lead towards `count`: of the widest partitions, or the narrowest pairs.
fn round(mut open: Vec<Partition>, count: usize) -> Vec<Reshard> {
    if open.len() < count {
        open.sort_by_key(|partition| std::cmp::Reverse(partition.range.width()));
        return open.iter().take(count - open.len()).map(|parent| Reshard::Split(parent.id, None)).collect();
    }
    open.sort_by_key(|partition| partition.range);
    let mut lefts: Vec<usize> = (0..open.len() - 1).collect();
    // Widths that differ by rounding alone count as equal, so that siblings pair up from the left.
    lefts.sort_by_key(|&left| (open[left].range.width() + open[left + 1].range.width() + (1 << 15)) >> 16);
    let mut taken = vec![false; open.len()];
    lefts.retain(|&left| {
        let free = !taken[left] && !taken[left + 1];
        taken[left..left + 2].iter_mut().for_each(|taken| *taken |= free);
        free
    });
    lefts
        .iter()
        .take(open.len() - count)
        .map(|&left| Reshard::Merge(open[left].id, open[left + 1].id))
        .collect()
}
