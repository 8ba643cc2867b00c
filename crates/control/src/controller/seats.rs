//! Who votes in the metadata group and in each ledger.
//!
//! One seat changes at a time, and the next waits until Raft's membership has caught up.

use tidelog_protocol::{LogId, NodeId, marks};

use super::census::Fitness;
use super::survey::Survey;
use crate::Change;

/// A group grows to this many voters once there are that many nodes.
const FEWEST_VOTERS: usize = 3;
/// A group that was founded with more shrinks to this many.
const MOST_VOTERS: usize = 5;

pub(super) fn changes(survey: &Survey) -> Vec<Change> {
    let mut changes = Vec::new();
    for (group, wanted) in survey.map.groups() {
        if let Some((voters, reason)) = reseat(survey, group, wanted, &changes) {
            tracing::info!(?group, ?voters, reason, "changing a group's voters");
            changes.push(Change::Seat(group, voters));
        }
    }
    changes
}

fn reseat(
    survey: &Survey,
    group: LogId,
    wanted: &[NodeId],
    decided: &[Change],
) -> Option<(Vec<NodeId>, &'static str)> {
    let actual = survey.census.voters(survey.now, survey.map, group)?;
    let is_settled = actual.len() == wanted.len() && wanted.iter().all(|node| actual.contains(node));
    let without =
        |leaver: &NodeId| -> Vec<_> { wanted.iter().copied().filter(|node| node != leaver).collect() };
    let with_newcomer = |mut voters: Vec<NodeId>| {
        voters.push(newcomer(survey, &voters, wanted, decided)?);
        Some(voters)
    };

    // A newcomer that dies before it has joined would otherwise keep the group unsettled for ever.
    let movable = wanted.iter().filter(|node| is_settled || !actual.contains(node));
    let first_that_is = |fitness| movable.clone().find(|node| survey.fitness(**node) == fitness);
    // While a voter is gone, one that is merely draining may be all that keeps the majority.
    if let Some(leaver) = first_that_is(Fitness::Gone).or_else(|| first_that_is(Fitness::Draining)) {
        let voters = if wanted.len() > FEWEST_VOTERS {
            with_newcomer(without(leaver)).unwrap_or_else(|| without(leaver))
        } else {
            with_newcomer(without(leaver))?
        };
        return Some((voters, "a voter is gone or draining"));
    }
    if !is_settled || !wanted.iter().all(|node| survey.is_steady(*node)) {
        return None;
    }
    if wanted.len() < FEWEST_VOTERS {
        // Two voters are less available than one, so growing begins only if it can finish.
        let mut steady = survey.map.nodes().filter(|node| survey.is_steady(node.member.id));
        steady.nth(FEWEST_VOTERS - 1)?;
        return Some((with_newcomer(wanted.to_vec())?, "it has too few"));
    }
    let others = wanted.iter().filter(|node| **node != survey.census.me);
    let most_crowded = others.max_by_key(|node| survey.crowding(survey.zone(**node), wanted))?;
    if wanted.len() > MOST_VOTERS {
        return Some((without(most_crowded), "it has too many"));
    }
    let spread = survey.spread(wanted);
    let voters = (spread < wanted.len()).then(|| with_newcomer(without(most_crowded)))??;
    let is_better = survey.spread(&voters) > spread && voters.iter().all(|node| survey.is_steady(*node));
    is_better.then_some((voters, "two voters share a zone"))
}

/// The fit node that is furthest from `stayers`, and has the fewest seats.
fn newcomer(survey: &Survey, stayers: &[NodeId], sitting: &[NodeId], decided: &[Change]) -> Option<NodeId> {
    let seats = |id: &NodeId| {
        let promised =
            decided.iter().filter(|it| matches!(it, Change::Seat(_, voters) if voters.contains(id)));
        survey.map.groups().filter(|(_, voters)| voters.contains(id)).count() + promised.count()
    };
    // A wiped voter's successor takes that voter's seat, and no other. Or the next wipe would cost two votes.
    let address = |id: &NodeId| survey.map.member(*id).map(|member| &member.address);
    let succeeds_a_stayer = |id: &NodeId| {
        stayers.iter().any(|stayer| address(stayer) == address(id))
            && marks::rule("a wiped voter's successor takes no other's seat")
    };
    let nodes = survey.map.nodes().map(|node| node.member.id);
    nodes
        .filter(|id| !succeeds_a_stayer(id))
        .filter(|id| !sitting.contains(id) && survey.fitness(*id) <= Fitness::Slow)
        .filter(|id| survey.may_join(*id, stayers, FEWEST_VOTERS.max(stayers.len() + 1)))
        .min_by_key(|id| (survey.fitness(*id), survey.crowding(survey.zone(*id), stayers), seats(id)))
}
