//! Splits and merges that a workload asks for.

use anyhow::{Context, Result};
use rand::Rng;
use tidelog_protocol::PartitionId;
use tidelog_protocol::wire::{PartitionStatus, Reshard, ReshardOutcome};

use super::{EventRecord, Occurrence, Scheduler};
use crate::workload::{Action, Event, Target};

impl Scheduler {
    /// A refusal means that the partitions changed under us, so it chooses again. A rollback is an outcome.
    pub(super) async fn reshard(&self, occurrence: &mut Occurrence) -> Result<EventRecord> {
        let turn = self.cue(occurrence).await?;
        drop(turn);
        let (lot, occurrence) = (occurrence.random.random(), &*occurrence);
        self.look_for(|| async move {
            let open = self.stage.observer.describe(&self.stage.stream, false).await?.partitions;
            let parents =
                self.claim(open, occurrence.event, lot).context("no partition is free to be resharded")?;
            let reshard = match parents[..] {
                [left, right] => Reshard::Merge(left, right),
                _ => Reshard::Split(parents[0], None),
            };
            let happening = self.begin(occurrence);
            let outcome = self.stage.admin.reshard(&self.stage.stream, reshard).await;
            self.state().resharding.retain(|id| !parents.contains(id));
            let detail = match outcome? {
                ReshardOutcome::Done(children) => format!("{} became {}", list(&parents), list(&children)),
                ReshardOutcome::RolledBack => format!("rolled back, leaving {}", list(&parents)),
            };
            Ok(EventRecord { until: self.stage.clock.now(), detail: Some(detail), ..happening })
        })
        .await
    }

    fn claim(&self, mut open: Vec<PartitionStatus>, event: Event, lot: u64) -> Option<Vec<PartitionId>> {
        let resharding = &mut self.state().resharding;
        open.sort_by_key(|status| status.partition.range);
        let is_free =
            |status: &PartitionStatus| !status.resharding && !resharding.contains(&status.partition.id);
        let parents = if event.action == Action::Merge { 2 } else { 1 };
        let candidates: Vec<_> = open.windows(parents).filter(|run| run.iter().all(is_free)).collect();
        // A partition that is too new to have a known load is ranked by its width.
        let known = open.iter().filter(|status| status.records_per_s > 0.0);
        let (rate, width) = known
            .fold((1.0, 1.0), |sum, s| (sum.0 + s.records_per_s, sum.1 + s.partition.range.width() as f64));
        let load = |status: &PartitionStatus| match status.records_per_s {
            0.0 => rate * status.partition.range.width() as f64 / width,
            known => known,
        };
        let by_load =
            |a: &&&[_], b: &&&[_]| a.iter().map(load).sum::<f64>().total_cmp(&b.iter().map(load).sum());
        let chosen = match event.target {
            Target::Busiest => candidates.iter().max_by(by_load),
            Target::Quietest => candidates.iter().min_by(by_load),
            _ => candidates.get(lot as usize % candidates.len().max(1)),
        };
        let parents: Vec<_> = chosen?.iter().map(|status| status.partition.id).collect();
        resharding.extend(&parents);
        Some(parents)
    }
}

fn list(ids: &[PartitionId]) -> String {
    ids.iter().map(PartitionId::to_string).collect::<Vec<_>>().join(" and ")
}
