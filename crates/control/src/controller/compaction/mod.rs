//! Beginning [rounds](Round) of compaction, and moving each on by its nodes' reports.

mod plan;

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::{Instant, NodeId, PartitionId, StreamSettings, Timestamp};

use super::liveness::Fitness;
use super::rolls::is_worth_a_roll;
use super::survey::Survey;
use crate::map::Entry;
use crate::{Change, Round, RoundId, RoundProgress, RoundStep};

/// After a round that has failed, or has changed nothing, its partitions wait so many rests.
const RESTS_AFTER_A_FAILURE: u32 = 2;
/// Such rounds in a row double that wait at most this often.
const MAX_DOUBLINGS: u32 = 7;
/// A compacted topic's partitions do not roll for their size below this.
const SMALLEST_SEGMENT_BYTES: u64 = 16 << 10;

#[derive(Debug, Default)]
pub(super) struct Compactor {
    plan_at: Instant,
    /// By the newest partition of a round that came to nothing. A newer one may end the transaction that held it up.
    rests: BTreeMap<PartitionId, Rest>,
}

#[derive(Debug, Default)]
struct Rest {
    until: Instant,
    failures: u32,
}

impl Compactor {
    /// `now` is the [steady time](crate::Map::steady_time).
    pub fn changes(&mut self, survey: &Survey, now: Timestamp) -> Vec<Change> {
        if survey.agenda.proposals().any(|it| matches!(it, Change::Compact(_))) {
            return Vec::new();
        }
        let mut steps = Vec::new();
        for (id, round) in survey.map.rounds() {
            let step = next_step(survey, (*id, round), now);
            match step {
                Some(RoundStep::Commit(..)) if has_got_anywhere(round) => {
                    _ = self.rests.remove(&newest(round))
                }
                Some(RoundStep::Commit(..) | RoundStep::Abandon(_)) => self.rest(survey, round),
                _ => {}
            }
            steps.extend(step);
        }
        if survey.now >= self.plan_at {
            self.plan_at = survey.now + survey.policy.rest / 3;
            self.rests.retain(|_, rest| survey.now - rest.until < survey.policy.rest * (1 << MAX_DOUBLINGS));
            steps.extend(self.begin(survey, now));
        }
        steps.into_iter().map(Change::Compact).chain(settings_heard(survey, now)).collect()
    }

    fn rest(&mut self, survey: &Survey, round: &Round) {
        let rest = self.rests.entry(newest(round)).or_default();
        rest.until = survey.now + survey.policy.rest * (RESTS_AFTER_A_FAILURE << rest.failures);
        rest.failures = MAX_DOUBLINGS.min(rest.failures + 1);
    }

    /// A node works on one round at a time, since that takes a part of its memory. Those that have waited longest go first.
    fn begin(&self, survey: &Survey, now: Timestamp) -> Vec<RoundStep> {
        let mut busy = BTreeSet::from_iter(survey.map.rounds().values().map(|round| round.worker));
        let mut due = Vec::from_iter(survey.map.lineages().flat_map(|topic| plan::due(survey, topic, now)));
        due.retain(|(_, round)| self.rests.get(&newest(round)).is_none_or(|rest| rest.until <= survey.now));
        due.sort_by_key(|(since, _)| *since);
        // Fetches that ran together would each count on the same free room.
        let mut is_fetching = survey.map.rounds().values().any(Round::only_fetches);
        let assign = |(_, round): (_, Round)| {
            let worker = survey.map.node(choose_worker(survey, &round, &busy)?)?;
            if round.only_fetches() && std::mem::replace(&mut is_fetching, true) {
                return None;
            }
            busy.insert(worker.member.id);
            let stream = survey.map.stream(round.stream).map(|it| &it.name);
            tracing::debug!(stream, worker = %worker.member.address, files = round.targets.len(), "compacting");
            Some(RoundStep::Begin(Box::new(Round { worker: worker.member.id, boot: worker.boot, ..round })))
        };
        due.into_iter().filter_map(assign).collect()
    }
}

/// Time does not show that a silent node has stopped serving, so it is waited for until it has been removed.
fn settings_heard(
    &Survey { now, map, liveness, .. }: &Survey,
    at: Timestamp,
) -> impl Iterator<Item = Change> {
    let have_all_heard = move |index: &u64| {
        let mut reports =
            map.nodes().filter(|it| !it.superseded).map(|it| liveness.latest(now, map, it.member.id));
        reports.all(|heard| heard.is_some_and(|it| it.report.map_index >= *index))
    };
    map.streams().filter_map(move |topic| {
        let index = map.unheard_settings(topic.id).filter(have_all_heard)?;
        Some(Change::SettingsHeard { stream: topic.id, index, at })
    })
}

fn newest(round: &Round) -> PartitionId {
    round.partitions().map(|it| it.id).max().unwrap_or_default()
}

fn has_got_anywhere(round: &Round) -> bool {
    round.outcome.as_ref().is_some_and(|outcome| match round.sources.is_empty() {
        true => outcome.filtered.len() == round.targets.len(),
        false => !outcome.cleaned.is_empty(),
    })
}

/// The free node that holds most of the round's bytes, and so has least to read from others.
fn choose_worker(survey: &Survey, round: &Round, busy: &BTreeSet<NodeId>) -> Option<NodeId> {
    let mut held = BTreeMap::<NodeId, u64>::new();
    for target in &round.targets {
        let bytes: u64 = target.members.iter().map(|it| it.ending.bytes).sum();
        target.holders.iter().for_each(|node| *held.entry(*node).or_default() += bytes);
    }
    let is_able = |node: &NodeId| {
        let heard = survey.liveness.latest(survey.now, survey.map, *node);
        !busy.contains(node) && heard.is_some_and(|it| it.report.store_error.is_none())
    };
    let able = held.into_iter().filter(|(node, _)| is_able(node));
    able.max_by_key(|(node, bytes)| (survey.fitness(*node) == Fitness::Fit, *bytes)).map(|(node, _)| node)
}

fn next_step(survey: &Survey, (id, round): (RoundId, &Round), now: Timestamp) -> Option<RoundStep> {
    let progress = |node: NodeId| {
        let rounds = &survey.liveness.latest(survey.now, survey.map, node)?.report.rounds;
        rounds.iter().find(|(it, _)| *it == id).map(|(_, progress)| progress)
    };
    let mut holders =
        round.drafts().flat_map(|(target, _)| &target.holders).copied().collect::<BTreeSet<_>>();
    holders.insert(round.worker);
    let has_failed = |node: &NodeId| {
        survey.fitness(*node) == Fitness::Gone || progress(*node) == Some(&RoundProgress::Failed)
    };
    let has_lost_its_work =
        round.outcome.is_none() && survey.map.node(round.worker).is_none_or(|it| it.boot != round.boot);
    if has_lost_its_work || holders.iter().any(has_failed) || !survey.map.stands(round) {
        let stream = survey.map.stream(round.stream).map(|it| &it.name);
        tracing::info!(stream, "a round of compaction is given up, and will be tried again");
        return Some(RoundStep::Abandon(id));
    }
    match (&round.outcome, progress(round.worker)) {
        (None, Some(RoundProgress::Made(outcome))) => Some(RoundStep::Made(id, outcome.clone())),
        (None, _) => None,
        (Some(_), _) => {
            let have_all_copied = holders.iter().all(|node| progress(*node) == Some(&RoundProgress::Copied));
            have_all_copied.then_some(RoundStep::Commit(id, now))
        }
    }
}

/// Why an open partition should roll, so that compaction or a deletion of records can get at it.
pub(super) fn reason_to_roll(survey: &Survey, entry: &Entry, settings: &StreamSettings) -> Option<String> {
    let compaction = &settings.added.compaction;
    let goes_by_age = settings.retention.age.is_some() || compaction.is_on && !compaction.min_lag.is_zero();
    if goes_by_age && survey.map.holds_back_a_date(entry) {
        return Some("its parent has absorbed others, and has no age until this one is sealed".into());
    }
    let (map, partition) = (survey.map, &entry.partition);
    let lacks_tables =
        |id: &PartitionId| map.entry(*id).is_some_and(|it| !map.has_whole_tables(&it.partition));
    if compaction.is_on
        && plan::has_objects_without_tables(map, map.lineage_of(partition.stream)?)
        && partition.parents.iter().any(lacks_tables)
        && is_worth_a_roll(survey, partition)
    {
        return Some("compaction waits for an object that has its keys".into());
    }
    if !compaction.is_on && settings.added.slot_starts.is_empty() {
        return None;
    }
    let bytes = survey.fresh_load(entry.partition.id)?.total_bytes;
    let slots = survey.map.stream(entry.partition.stream)?.hash.slots()?.within(entry.partition.range).len();
    let age = (survey.time.latest - entry.opened_at).max(entry.opened_at - survey.time.latest);
    let is_old =
        age >= compaction.segment_age || compaction.is_on && compaction.max_lag.is_some_and(|lag| age >= lag);
    let is_big = bytes >= compaction.segment_bytes.saturating_mul(slots as u64).max(SMALLEST_SEGMENT_BYTES);
    (bytes > 0 && age >= survey.policy.rest && (is_old || is_big))
        .then(|| format!("it holds {bytes} bytes after {} s, which ends its topic's segment", age.as_secs()))
}
