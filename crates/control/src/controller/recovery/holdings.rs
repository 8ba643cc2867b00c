//! A sealed partition whose file no holder has: what the nodes still have of it, and what an operator can keep.
//!
//! A holder may have its start, if it had lagged at the seal, was backed up before that, or has a file that nobody can repair.
//! That must be read through to say so, and nodes are asked only while an operator is asking.
//! Nothing here happens without that operator's word.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_protocol::wire::{Refusal, Risk};
use tidelog_protocol::{BootId, Ending, Instant, NodeId, Partition, PartitionId};

use super::lost_objects::with_bad_object;
use super::replicas::{is_lost, is_replaced};
use crate::controller::survey::Survey;
use crate::{Cut, Edit, Holding, Object, Replacement, Standing};

/// The partitions that operators have lately asked about.
#[derive(Debug, Default)]
pub(super) struct Holdings(BTreeMap<PartitionId, Inquiry>);

#[derive(Debug)]
struct Inquiry {
    ending: Ending,
    /// A node that is made a holder has something else to say.
    holders_since: u64,
    /// When an operator last asked.
    asked_at: Instant,
    answers: BTreeMap<(NodeId, BootId), (Instant, Holding)>,
}

impl Holdings {
    /// Begins or prolongs the inquiry about `id`, if no holder has its file.
    pub fn ask(&mut self, survey @ &Survey { now, map, .. }: &Survey, id: PartitionId) {
        let Some(ending) = out_of_reach(survey, id).and_then(|it| it.ending) else {
            return;
        };
        let Self(all) = self;
        let holders_since = map.entry(id).map_or(0, |it| it.holders_since);
        let earlier = all.remove(&id).filter(|it| (it.ending, it.holders_since) == (ending, holders_since));
        let answers = earlier.map(|it| it.answers).unwrap_or_default();
        all.insert(id, Inquiry { ending, holders_since, asked_at: now, answers });
    }

    /// The inquiries that `run` has not answered within `patience`. One that no operator has repeated for that long ends.
    pub fn wanted(
        &mut self,
        now: Instant,
        patience: Duration,
        run: (NodeId, BootId),
    ) -> Vec<(PartitionId, Ending)> {
        self.0.retain(|_, it| now - it.asked_at < patience);
        let is_due = |it: &Inquiry| it.answers.get(&run).is_none_or(|(at, _)| now - *at >= patience);
        self.0.iter().filter(|(_, it)| is_due(it)).map(|(id, it)| (*id, it.ending)).collect()
    }

    pub fn record(
        &mut self,
        now: Instant,
        run: (NodeId, BootId),
        (id, ending): (PartitionId, Ending),
        holding: Holding,
    ) {
        if let Some(inquiry) = self.0.get_mut(&id).filter(|it| it.ending == ending) {
            inquiry.answers.insert(run, (now, holding));
        }
    }
}

/// The partition, if it is sealed and has no object that can be read, and every holder is down or says that it lacks the file.
fn out_of_reach<'a>(
    survey @ &Survey { now, map, liveness, .. }: &Survey<'a>,
    id: PartitionId,
) -> Option<&'a Partition> {
    let Standing::Sealed(sealed) = map.standing(id) else { return None };
    let lacks = |node| liveness.latest(now, map, node).is_none_or(|it| it.report.lacking.contains(&id));
    let lacks_an_object = match map.object(id) {
        Some(_) => with_bad_object(survey, id).is_some(),
        None => !sealed.replicas.is_empty(),
    };
    (lacks_an_object && sealed.replicas.iter().all(|node| lacks(*node))).then_some(sealed)
}

/// What a node that is up has lately said.
fn holding_of<'a>(
    &Survey { now, map, liveness, .. }: &Survey<'a>,
    holdings: &'a Holdings,
    sealed: &Partition,
    node: NodeId,
) -> Option<&'a Holding> {
    let inquiry = holdings.0.get(&sealed.id).filter(|it| Some(it.ending) == sealed.ending)?;
    let (at, holding) = inquiry.answers.get(&(node, liveness.latest(now, map, node)?.report.boot))?;
    (now - *at < liveness.patience(map) * 2).then_some(holding)
}

/// Whether a node that is up has yet to say what it has of `id`.
pub(super) fn are_awaited(survey: &Survey, holdings: &Holdings, id: PartitionId) -> bool {
    let up = || survey.map.nodes().map(|it| it.member.id).filter(|node| survey.is_up(*node));
    out_of_reach(survey, id)
        .is_some_and(|sealed| up().any(|node| holding_of(survey, holdings, sealed, node).is_none()))
}

/// The longest start that a holder has, or any node if the partition is released.
pub(super) fn best_start(survey: &Survey, holdings: &Holdings, id: PartitionId) -> Option<Cut> {
    let sealed = out_of_reach(survey, id)?;
    let cut = |node: &NodeId| match holding_of(survey, holdings, sealed, *node)? {
        Holding::Start(to, terms) => {
            Some(Cut { partition: id, from: sealed.ending?, to: *to, terms: terms.clone(), source: *node })
        }
        Holding::Draft(to, _) => {
            Some(Cut { partition: id, from: sealed.ending?, to: *to, terms: Vec::new(), source: *node })
        }
        Holding::Nothing | Holding::File | Holding::Coming => None,
    };
    let others = survey.map.nodes().map(|it| &it.member.id).filter(|_| sealed.replicas.is_empty());
    sealed
        .replicas
        .iter()
        .chain(others)
        .filter_map(cut)
        .max_by_key(|it| (it.to.offset, it.to.position, it.to.bytes))
}

/// The edit that keeps that start, or else gives the partition up. `placed` are the nodes that are best to hold it.
pub(super) fn ending(survey: &Survey, holdings: &Holdings, id: PartitionId, mut placed: Vec<NodeId>) -> Edit {
    let kept = best_start(survey, holdings, id).map(|cut| {
        match out_of_reach(survey, id).and_then(|it| holding_of(survey, holdings, it, cut.source)) {
            Some(Holding::Draft(_, checksum)) => (cut, Some(*checksum)),
            _ => (cut, None),
        }
    });
    match (survey.map.object(id), kept) {
        (Some(Object { attempt, .. }), kept) => {
            if let Some((cut, _)) = kept.as_ref().filter(|(cut, _)| !placed.contains(&cut.source)) {
                placed.pop();
                placed.push(cut.source);
            }
            Edit::ReplaceObject(Box::new(Replacement { partition: id, attempt, kept, holders: placed }))
        }
        (None, Some((cut, Some(checksum)))) => Edit::KeepDraft(Box::new(cut), checksum),
        (None, Some((cut, None))) => Edit::KeepStart(Box::new(cut)),
        (None, None) => Edit::GiveUpHistory(id, placed),
    }
}

/// Whether the nodes are asked what they have of it.
pub(super) fn is_inquired_into(survey: &Survey, id: PartitionId) -> bool {
    out_of_reach(survey, id).is_some()
}

/// What giving up a sealed partition would lose. That waits until every node has answered, or is gone.
pub(super) fn risk(survey: &Survey, holdings: &Holdings, sealed: &Partition) -> Result<Risk, Refusal> {
    let (map, id, holders) = (survey.map, sealed.id, &sealed.replicas);
    let ending = out_of_reach(survey, id).and_then(|it| it.ending).ok_or_else(|| sealed_already(id))?;
    let nodes = || map.nodes().map(|it| it.member.id).filter(|node| !is_replaced(map, *node));
    let mut lost = Vec::from_iter(holders.iter().copied().filter(|node| !survey.is_up(*node)));
    if lost.is_empty() && !holders.is_empty() {
        // They have all gone back in time, so any other node may have been a holder.
        lost.extend(nodes().filter(|node| !survey.is_up(*node)));
    }
    // Holders may be repairing each other's files.
    let is_coming =
        |node| matches!(holding_of(survey, holdings, sealed, node), Some(Holding::Coming | Holding::File));
    if are_awaited(survey, holdings, id)
        || nodes().any(is_coming)
        || !lost.iter().all(|node| is_lost(survey, *node))
    {
        return Err(Refusal::not_yet_gone(id));
    }
    let address = |node| Some(map.member(node)?.address.clone());
    let best = best_start(survey, holdings, id);
    Ok(Risk {
        partition: id,
        range: sealed.range,
        lost: lost.into_iter().filter_map(address).collect(),
        survivors: best.iter().filter_map(|it| address(it.source)).collect(),
        reported: Some(best.map_or(sealed.start, |it| it.to.offset)..ending.offset),
    })
}

pub(super) fn sealed_already(id: PartitionId) -> Refusal {
    Refusal::Invalid(format!(
        "partition {id} is sealed already. It can be given up only once every copy of it is gone"
    ))
}

/// The sealed partitions from before a branch that all their holders lack.
pub(super) fn problems(survey @ &Survey { now, map, liveness, .. }: &Survey) -> Vec<String> {
    let nodes = map.nodes().filter(|_| map.has_branched_since(0));
    let reports = nodes.filter_map(|it| liveness.latest(now, map, it.member.id));
    let lacking = BTreeSet::from_iter(reports.flat_map(|it| &it.report.lacking).copied());
    let problem = |id| {
        let sealed = out_of_reach(survey, id).filter(|_| map.planned_at(id) < map.branched_at())?;
        let name = &map.stream(sealed.stream)?.name;
        sealed.replicas.iter().all(|node| survey.is_up(*node)).then(|| {
            format!(
                "no holder has the whole of partition {id} of `{name}`, so readers stop there. If that lasts, and no later \
                 folder can be found, see what can be kept: `tidelog partition force-seal {name} {id}`"
            )
        })
    };
    lacking.into_iter().filter_map(problem).collect()
}
