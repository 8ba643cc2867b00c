//! Which transactions a restore takes for committed, and which groups may then lack a committed transaction's offsets.
//!
//! A commit is confirmed once its coordinator has saved it, before any marker is written. So the coordinators' word is what counts: that
//! in the catalogue's [cut](crate::cut), and that in salvaged logs. The restored coordinators inherit it, and answer the slots that ask.

use std::collections::BTreeSet;

use tidelog_control::{COORDINATOR_SHARDS, Map};
use tidelog_protocol::wire::Commits;
use tidelog_protocol::{LogPosition, NodeId, TransactionId, TransactionRun, marks};

use super::salvage::{List, Unfinished, is_of_another_history};
use crate::Catalogue;

/// What the restored shards begin with. `map` is the one to restore.
pub(crate) fn inherited_commits(catalogue: &Catalogue, map: &mut Map, lists: &[List]) -> Commits {
    let (mut commits, late_commits) = (catalogue.commits(), map.take_late_commits());
    commits.undecided.clear();
    commits.transactions.extend(late_commits.into_iter().map(TransactionRun::from));
    let (mut unsure_shards, mut unproven) = (BTreeSet::new(), BTreeSet::new());
    let copies = copies(map, lists);
    // A salvaged folder's records and decisions can be later than the catalogue's instant.
    let is_salvaged = copies.iter().any(|it| it.is_current);
    for (shard, voters) in (0..).zip(map.coordinator_shards()) {
        let logs = Logs::of(shard, voters, &copies);
        commits.transactions.extend(logs.committed());
        unproven.extend(logs.all().flat_map(|log| &log.commits).map(|(id, _)| *id));
        let progress = catalogue.shards.get(&shard).map(|(progress, _)| *progress);
        let source = logs.all().find(|log| Some(log.progress) == progress);
        commits.staged.extend(source.into_iter().flat_map(|log| log.staged.clone()));
        if (is_salvaged || catalogue.silent_shards.contains(&shard)) && !logs.have_all_that_was_saved() {
            unsure_shards.insert(shard);
        }
    }

    // A marker may say that one of these committed, though no coordinator does.
    let may_have_committed =
        |id: TransactionId| unsure_shards.contains(&id.shard()) || unproven.contains(&id);
    let known_groups = Vec::from_iter(commits.kafka_groups().cloned());
    let unsettled = commits.settle().into_iter().filter(|it| may_have_committed(it.transaction));
    let unsure_groups = BTreeSet::from_iter(unsettled.map(|it| it.group));
    if map.knows_of_transactions(None) && !(unsure_shards.is_empty() && unsure_groups.is_empty()) {
        marks::reached("a restore may lack some transactions' offsets");
        // A job's input need not be a topic that has transactions, and a group may have had its first one since.
        let is_unsure = |group: &str| {
            unsure_groups.contains(group)
                || unsure_shards.contains(&Commits::shard_of_kafka_group(group, COORDINATOR_SHARDS))
        };
        commits.doubt(|group, _| is_unsure(group));
        // One that has no offsets may have lost its first.
        for group in known_groups.into_iter().filter(|group| is_unsure(group)) {
            commits.doubted.entry(group).or_default();
        }
    }
    commits
}

/// The transactions that some folders' logs of the coordinators show to have committed.
pub fn committed_in(map: &Map, lists: &[List]) -> Vec<TransactionRun> {
    let copies = copies(map, lists);
    (0..)
        .zip(map.coordinator_shards())
        .flat_map(|(shard, voters)| Logs::of(shard, voters, &copies).committed())
        .collect()
}

/// One salvage of a member's folder, in the history that is restored.
struct Salvaged<'a> {
    list: &'a List,
    /// Its node has not run since.
    is_current: bool,
}

fn copies<'a>(map: &Map, lists: &'a [List]) -> Vec<Salvaged<'a>> {
    let ours = lists.iter().filter(|list| !is_of_another_history(&list.map, map));
    let folders = Vec::from_iter(ours.clone().map(|list| list.folder.clone()));
    let members = ours.filter(|list| map.node(list.folder.node).is_some());
    members.map(|list| Salvaged { list, is_current: !list.folder.is_outdated(map, &folders) }).collect()
}

/// The salvaged logs of one shard.
struct Logs<'a> {
    voters: &'a [NodeId],
    logs: Vec<(&'a Salvaged<'a>, &'a Unfinished)>,
}

impl<'a> Logs<'a> {
    fn of(shard: u32, voters: &'a [NodeId], copies: &'a [Salvaged<'a>]) -> Self {
        Self {
            voters,
            logs: copies.iter().filter_map(|it| Some((it, it.list.untold.get(&shard)?))).collect(),
        }
    }

    fn all(&self) -> impl Iterator<Item = &'a Unfinished> {
        self.logs.iter().map(|(_, log)| *log)
    }

    fn is_of_a_majority(&self, is_such: impl Fn(&Salvaged<'_>, &Unfinished) -> bool) -> bool {
        let has_such = |voter: &&NodeId| {
            self.logs.iter().any(|(it, log)| it.list.folder.node == **voter && is_such(it, log))
        };
        2 * self.voters.iter().filter(has_such).count() > self.voters.len()
    }

    /// A copy of a folder counts, as it does for a partition's records, unless the operator has called it a backup.
    fn have_all_that_was_saved(&self) -> bool {
        self.is_of_a_majority(|it, log| {
            it.is_current && !log.is_old && (!log.is_demoted || log.accepted.is_some())
        })
    }

    /// A log's last commits may be a deposed leader's, which a later one has aborted. So one counts only if a log knows it to be
    /// committed, or the next leader would have kept it, or a majority has had it in its own term.
    fn committed(&self) -> Vec<TransactionRun> {
        let is_intact = |it: &Salvaged<'_>, log: &Unfinished| {
            it.is_current && it.list.folder.is_intact && !log.is_demoted
        };
        let intact = self.logs.iter().filter(|(it, log)| is_intact(it, log)).map(|(_, log)| *log);
        let of_next_leader = intact.max_by_key(|log| log.last).filter(|_| self.is_of_a_majority(is_intact));
        let sure = self
            .all()
            .flat_map(|log| &log.sure_commits)
            .chain(of_next_leader.into_iter().flat_map(|log| &log.commits));
        let ids = BTreeSet::from_iter(sure.map(|(id, _)| *id).chain(self.accepted_by_a_majority()));
        let mut runs = Vec::from_iter(
            self.all().flat_map(|log| &log.finished).copied().chain(ids.into_iter().map(Into::into)),
        );
        runs.sort_unstable_by_key(|run| (run.first, run.more));
        runs.dedup();
        runs
    }

    /// No later leader can lack such an entry, however old the folders are. So the best log has it too.
    fn accepted_by_a_majority(&self) -> impl Iterator<Item = TransactionId> {
        let has_majority = |entry: &LogPosition| {
            self.is_of_a_majority(|_, log| {
                log.accepted.is_some_and(|last| last.term == entry.term && *entry <= last)
            })
        };
        let committed = self.all().filter_map(|log| log.accepted).filter(has_majority).max();
        let best = self.all().max_by_key(|log| log.last).into_iter().flat_map(|log| &log.decided_at);
        best.filter(move |(_, index)| committed.is_some_and(|it| **index <= it.index)).map(|(id, _)| *id)
    }
}

#[cfg(test)]
mod tests;
