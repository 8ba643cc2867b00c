//! Who votes in the metadata group and in each coordinator shard.
//!
//! One voter changes at a time, and the next waits until Raft's membership has caught up. Where there are three
//! zones or machines, a majority should need no one of them: `journal/bugs/one-zone-had-the-votes.md`.

use std::cmp::Reverse;
use std::time::Duration;

use tidelog_protocol::{LogId, NodeId};

use super::exposure::Exposure;
use super::liveness::Fitness;
use super::survey::Survey;
use crate::Change;

/// A group grows to this many voters once there are that many nodes.
pub(super) const FEWEST_VOTERS: usize = 3;
/// A group that was bootstrapped with more shrinks to this many. One that has lost voters since grows back.
const MOST_VOTERS: usize = 5;
/// How long a silent zone keeps votes that could only go to a zone that would then be needed. A group has little
/// or nothing to spare meanwhile.
const ZONE_PATIENCE: Duration = Duration::from_secs(60);

/// A group's next voters, and why.
type VoterChange = (Vec<NodeId>, &'static str);

pub(super) fn changes(survey: &Survey) -> Vec<Change> {
    let (exposure, mut changes) = (Exposure::new(survey), Vec::new());
    for (group, wanted) in survey.map.groups() {
        let plan = VoterPlan { survey, exposure: &exposure, wanted, decided: &changes, is_patient: true };
        if let Some((voters, reason)) = plan.next(group) {
            tracing::info!(?group, ?voters, reason, "changing a group's voters");
            changes.push(Change::SetVoters(group, voters));
        }
    }
    changes
}

/// The groups that will get more voters, or ones that are further apart, once their nodes have been up for a moment.
pub(super) fn problems(survey: &Survey) -> Vec<String> {
    let exposure = Exposure::new(survey);
    let problem = |(group, wanted)| {
        let plan = VoterPlan { survey, exposure: &exposure, wanted, decided: &[], is_patient: false };
        Some(format!("{} needs other voters: {}", name_of(group), plan.improve()?.1))
    };
    survey.map.groups().filter_map(problem).collect()
}

/// One group, as the map wants it.
struct VoterPlan<'s, 'a> {
    survey: &'s Survey<'a>,
    exposure: &'s Exposure<'s, 'a>,
    wanted: &'s [NodeId],
    /// What has just been decided for other groups.
    decided: &'s [Change],
    /// Whether a node must have been up for a while to be given a vote.
    is_patient: bool,
}

impl VoterPlan<'_, '_> {
    fn next(&self, group: LogId) -> Option<VoterChange> {
        let Self { survey, wanted, .. } = *self;
        let actual = survey.liveness.voters(survey.now, survey.map, group)?;
        let is_settled = actual.len() == wanted.len() && wanted.iter().all(|node| actual.contains(node));

        // A newcomer that dies before it has joined would otherwise keep the group unsettled for ever.
        let movable = wanted.iter().copied().filter(|node| is_settled || !actual.contains(node));
        let that_are = |fitness| movable.clone().filter(move |node| survey.fitness(*node) == fitness);
        // While a voter is gone, one that is merely draining may be all that keeps the majority.
        if let Some(fitness) =
            [Fitness::Gone, Fitness::Draining].into_iter().find(|it| that_are(*it).count() > 0)
        {
            let voters = that_are(fitness).find_map(|leaver| self.replace(leaver, actual))?;
            return Some((voters, "a voter is gone or draining"));
        }
        self.improve().filter(|_| is_settled)
    }

    fn is_steady(&self, node: NodeId) -> bool {
        self.survey.is_steady(node) || !self.is_patient && self.survey.fitness(node) == Fitness::Fit
    }

    /// The next step towards enough voters, far enough apart.
    fn improve(&self) -> Option<VoterChange> {
        let Self { survey, wanted, .. } = *self;
        // A slow voter may stay slow for ever, so it does not hold up a group that one loss could stop.
        let is_exposed = self.exposure.of(wanted) > 0;
        let is_ready = |node| self.is_steady(node) || is_exposed && survey.fitness(node) == Fitness::Slow;
        if !wanted.iter().copied().all(is_ready) {
            return None;
        }
        if wanted.len() < FEWEST_VOTERS { self.grow() } else { self.grow_back().or_else(|| self.spread()) }
    }

    /// The voters once `leaver` has gone, unless it had better keep its vote.
    fn replace(&self, leaver: NodeId, actual: &[NodeId]) -> Option<Vec<NodeId>> {
        let stayers = self.without(leaver);
        let voters = self.with_newcomer(&stayers).or((stayers.len() >= FEWEST_VOTERS).then_some(stayers))?;
        let keeps_membership =
            self.exposure.of(&voters) > self.exposure.of(actual) && self.is_awaited(leaver);
        (!keeps_membership).then_some(voters)
    }

    /// Whether a voter may only be cut off, and the group can afford to wait and see.
    fn is_awaited(&self, voter: NodeId) -> bool {
        let Survey { map, liveness, now, policy, .. } = *self.survey;
        // A zone of one is as likely to die as any node, and two voters of three have nothing to spare.
        let has_company = map.staying().filter(|node| node.zone == self.survey.zone(voter)).count() > 1;
        map.staying().any(|node| node.member.id == voter)
            && liveness.downtime(now, map, voter) < policy.forget_after.min(ZONE_PATIENCE)
            && (has_company || self.wanted.len() > FEWEST_VOTERS)
    }

    fn grow(&self) -> Option<VoterChange> {
        // Two voters are less available than one, so growing begins only if it can finish.
        let mut steady = self.survey.map.nodes().filter(|node| self.is_steady(node.member.id));
        steady.nth(FEWEST_VOTERS - 1)?;
        Some((self.with_newcomer(self.wanted)?, "it has too few"))
    }

    /// Adds a voter, if there are steady nodes for all that the group was bootstrapped with, and no majority of those
    /// would need one place. The steps on the way may be worse than either end.
    fn grow_back(&self) -> Option<VoterChange> {
        let Self { survey, exposure, wanted, .. } = *self;
        let bootstrapped_with = survey.map.bootstrap()?.voters.len().min(MOST_VOTERS);
        let mut voters = wanted.to_vec();
        while voters.len() < bootstrapped_with {
            voters = self.with_newcomer(&voters)?;
        }
        let can_finish = voters.iter().all(|voter| self.is_steady(*voter)) && exposure.of(&voters) == 0;
        let next = voters.get(..=wanted.len()).filter(|_| can_finish)?;
        Some((next.to_vec(), "it has fewer than it was bootstrapped with"))
    }

    /// Moves the most crowded vote somewhere better, or does without it.
    fn spread(&self) -> Option<VoterChange> {
        let Self { survey, exposure, wanted, .. } = *self;
        let others = wanted.iter().copied().filter(|node| *node != survey.liveness.me);
        let stayers = self.without(others.max_by_key(|node| {
            (Reverse(exposure.of(&self.without(*node))), survey.crowding(survey.zone(*node), wanted))
        })?);
        if wanted.len() > MOST_VOTERS {
            return Some((stayers, "it has too many"));
        }
        let is_exposed = exposure.of(wanted) > 0;
        if !is_exposed && survey.spread(wanted) >= wanted.len().min(exposure.zones) {
            return None;
        }
        let badness = |voters: &[NodeId]| (exposure.of(voters), Reverse(survey.spread(voters)));
        if let Some(voters) = self.with_newcomer(&stayers).filter(|it| badness(it) < badness(wanted)) {
            let is_sure = voters.last().is_some_and(|newcomer| self.is_steady(*newcomer));
            return is_sure.then_some((voters, "voters share a zone or a machine"));
        }
        // It shrinks only when no better newcomer can turn up.
        let mut staying = survey.map.staying();
        (is_exposed && wanted.len() > FEWEST_VOTERS && staying.all(|node| self.is_steady(node.member.id)))
            .then_some((stayers, "only fewer voters can be spread"))
    }

    fn without(&self, leaver: NodeId) -> Vec<NodeId> {
        self.wanted.iter().copied().filter(|node| *node != leaver).collect()
    }

    /// `stayers`, and then the fit node that is furthest from them and has the fewest votes.
    fn with_newcomer(&self, stayers: &[NodeId]) -> Option<Vec<NodeId>> {
        let Self { survey, exposure, wanted, decided, .. } = *self;
        let memberships = |id: &NodeId| {
            let promised =
                decided.iter().filter(|it| matches!(it, Change::SetVoters(_, voters) if voters.contains(id)));
            survey.map.groups().filter(|(_, voters)| voters.contains(id)).count() + promised.count()
        };
        // A wiped voter's successor takes that voter's place, and no other. Or the next wipe would cost two votes.
        let address = |id: &NodeId| survey.map.member(*id).map(|member| &member.address);
        let succeeds_a_stayer = |id: &NodeId| stayers.iter().any(|stayer| address(stayer) == address(id));
        let nodes = survey.map.nodes().map(|node| node.member.id);
        let newcomer = nodes
            .filter(|id| !succeeds_a_stayer(id))
            .filter(|id| {
                !wanted.contains(id) && !stayers.contains(id) && survey.fitness(*id) <= Fitness::Slow
            })
            .filter(|id| survey.may_join(*id, stayers, FEWEST_VOTERS.max(stayers.len() + 1)))
            .min_by_key(|id| {
                let crowding = survey.crowding(survey.zone(*id), stayers);
                (exposure.of_newcomer(*id, stayers), survey.fitness(*id), crowding, memberships(id))
            })?;
        Some([stayers, &[newcomer]].concat())
    }
}

/// The metadata group or a coordinator shard, in words.
pub(super) fn name_of(group: LogId) -> String {
    match group {
        LogId::CoordinatorShard(shard) => format!("coordinator shard {shard} of the consumer groups"),
        _ => "the metadata group".into(),
    }
}
