//! Which surviving log a forced seal keeps, and how much of it, by the rules for [tails](leads_to).

use std::collections::BTreeMap;

use tidelog_protocol::{BootId, Ending, LogPosition, NodeId, PartitionId, marks};

use crate::controller::survey::Survey;
use crate::map::{leads_to, meet_every_majority};
use crate::{Remains, Survivor};

/// What each run of a node last said of its condemned logs.
#[derive(Debug, Default)]
pub(super) struct Survivors(BTreeMap<(NodeId, BootId), Vec<Survivor>>);

impl Survivors {
    pub fn record(&mut self, run: (NodeId, BootId), logs: Vec<Survivor>) {
        self.0.insert(run, logs);
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// A node's log, if it is up and has told of it.
    pub fn get(
        &self,
        &Survey { now, map, liveness, .. }: &Survey,
        node: NodeId,
        id: PartitionId,
    ) -> Option<Survivor> {
        let report = &liveness.latest(now, map, node)?.report;
        self.0.get(&(node, report.boot))?.iter().find(|log| log.whole.partition == id).cloned()
    }
}

/// An entry that a majority has had in its own term is committed, however old their disks are.
pub(super) fn learn_commits(logs: &mut [Survivor], replicas: usize) {
    let accepted = Vec::from_iter(logs.iter().filter_map(|log| Some(log.accepted?.ending.position)));
    let is_committed = |it: &Remains| {
        let entry = it.ending.position;
        2 * accepted.iter().filter(|last| last.term == entry.term && entry <= **last).count() > replicas
    };
    logs.iter_mut()
        .for_each(|log| log.committed = log.accepted.filter(is_committed).unwrap_or(log.committed));
}

/// Whether every log lacks an entry that damage has taken, and that was known to be committed or was on a majority.
pub(super) fn fall_short(logs: &[Survivor], replicas: usize) -> bool {
    let best = logs.iter().map(|log| log.whole.ending.position).max().unwrap_or_default();
    logs.iter().any(|log| log.had.1 > best.index)
        || 2 * logs.iter().filter(|log| log.had.0 > best).count() > replicas
}

/// What to keep of a partition that had so many `replicas`. A child that has opened knows its `real` ending.
pub(super) fn best(logs: &[Survivor], replicas: usize, real: Option<Ending>) -> Option<Remains> {
    let has_all = meet_every_majority(logs.iter().filter(|log| log.is_sound).count(), replicas);
    let kept = |log: &Survivor| match real.map_or(has_all, |real| leads_to(&log.whole, &real)) {
        true => log.whole,
        false => log.whole.cut_to(log.committed),
    };
    let best = logs.iter().map(kept).max_by_key(|it| (it.ending.position, it.start));
    if logs.iter().any(|log| Some(log.whole.ending.offset) > best.map(|it| it.ending.offset)) {
        marks::reached("forced seal left a tail out");
    }
    best
}

/// The first entry of each term in what is kept.
pub(super) fn terms(logs: &[Survivor], kept: &Remains) -> Vec<LogPosition> {
    let log = logs.iter().find(|log| log.whole.ending == kept.ending || log.committed.ending == kept.ending);
    let terms = log.into_iter().flat_map(|log| &log.terms);
    terms.filter(|first| first.index <= kept.ending.position.index).copied().collect()
}
