//! Whether a node can be stopped without halting anything.
//!
//! Only reports that arrived after the question count. Otherwise a node that was stopped a moment before would seem to be up.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::wire::{Refusal, SLOW_DISKS};
use tidelog_protocol::{Address, Instant, LogId, NodeId, marks};

use super::soundness::{Evidence, IS_AMONG_SLOW_DISKS, Stop};
use super::survey::Survey;
use super::{edits, status, voters};
use crate::{Report, Standing};

/// What would be lost without a node, or `None` if it is worth waiting for more reports.
type Verdict = Option<Result<Vec<String>, Refusal>>;

/// The last verdict on each node, and when that was asked for. Each takes a walk over the node's partitions, so a crowd
/// shares one. They hold only for a moment.
#[derive(Debug, Default)]
pub(super) struct Verdicts(BTreeMap<Address, (Instant, Verdict)>);

impl Verdicts {
    pub fn is_pending(&self, address: &Address) -> bool {
        self.0.get(address).is_some_and(|(_, verdict)| verdict.is_none())
    }

    pub fn obstacles(&mut self, survey: &Survey, address: &Address, asked_at: Instant) -> Verdict {
        match self.0.get(address) {
            // A later question has no more reports to go by.
            Some((earlier, None)) if *earlier <= asked_at => None,
            Some((same, verdict)) if *same == asked_at && asked_at < survey.now => verdict.clone(),
            _ => {
                let verdict = obstacles(survey, address, asked_at);
                if !matches!(verdict, Some(Err(_))) {
                    self.0.insert(address.clone(), (asked_at, verdict.clone()));
                }
                verdict
            }
        }
    }
}

fn obstacles(survey: &Survey, address: &Address, asked_at: Instant) -> Verdict {
    marks::reached("controller worked out whether a node can stop");
    let node = match edits::node_at(survey.map, address) {
        Ok(node) => node.member.id,
        Err(refusal) => return Some(Err(refusal)),
    };
    let evidence = Evidence { survey, stop: Some(Stop { node, asked_at }) };
    let mut outlook = Outlook { survey, node, evidence, consulted: BTreeSet::new(), needs_slow_disks: false };
    let mut obstacles = outlook.obstacles();
    if outlook.needs_slow_disks {
        obstacles.push(SLOW_DISKS.into());
    }
    // A follower may only seem to keep up because its leader has yet to report.
    let is_awaited = |id: &NodeId| survey.is_up(*id) && outlook.evidence.heard(*id).is_none();
    let is_settled = obstacles.is_empty() && !outlook.consulted.iter().any(is_awaited);
    let is_overdue = survey.now - asked_at >= survey.map.report_interval() * 2;
    (is_settled || is_overdue).then(|| Ok(status::abridged(obstacles)))
}

/// The cluster as it would be without `node`.
struct Outlook<'a> {
    survey: &'a Survey<'a>,
    node: NodeId,
    evidence: Evidence<'a, 'a>,
    /// The members of its groups.
    consulted: BTreeSet<NodeId>,
    /// Some group would have a majority only with a disk that is slow, though no other is much quicker.
    needs_slow_disks: bool,
}

impl<'a> Outlook<'a> {
    fn obstacles(&mut self) -> Vec<String> {
        let Survey { now, map, liveness, .. } = *self.survey;
        let mut obstacles = Vec::new();
        for (group, wanted) in map.groups() {
            let actual = liveness.voters(now, map, group);
            let why = match actual.unwrap_or(wanted) {
                voters if !voters.contains(&self.node) => None,
                _ if actual.is_none() => Some("has no leader".into()),
                voters => self.lost_majority(group, voters),
            };
            obstacles.extend(why.map(|why| format!("{} {why}", voters::name_of(group))));
        }
        for id in map.placed_on(self.node) {
            let why = match map.standing(id) {
                Standing::Open(_) if self.survey.fresh_load(id).is_none() => Some("has no leader".into()),
                Standing::Open(partition) => self.lost_majority(id.into(), &partition.replicas),
                Standing::Reserved(_, child) => self.lost_majority(id.into(), &child.replicas),
                _ => map.entry(id).and_then(|sealed| {
                    let has_file =
                        |it: &NodeId| self.stays(*it).is_some() && liveness.has_file(now, map, *it, sealed);
                    (!sealed.partition.replicas.iter().any(has_file)).then(|| "has no other good copy".into())
                }),
            };
            obstacles.extend(why.map(|why| format!("partition {id} {why}")));
        }
        obstacles
    }

    /// Why the others are no majority of `members`, if they are not.
    fn lost_majority(&mut self, group: LogId, members: &[NodeId]) -> Option<String> {
        self.consulted.extend(members);
        let others = members.iter().filter(|member| **member != self.node);
        let flaws: Vec<_> =
            others.filter_map(|id| Some((*id, self.evidence.flaw(*id, group, members)?))).collect();
        let is_majority_without = |flawed: usize| 2 * (members.len() - 1 - flawed) > members.len();
        if is_majority_without(flaws.iter().filter(|(_, flaw)| *flaw != IS_AMONG_SLOW_DISKS).count()) {
            self.needs_slow_disks |= !is_majority_without(flaws.len());
            return None;
        }
        let describe = |(id, flaw)| Some(format!("{} {flaw}", self.survey.map.member(id)?.address));
        let reasons = match flaws.is_empty() {
            true => format!("it has only {} replica(s)", members.len()),
            false => flaws.into_iter().filter_map(describe).collect::<Vec<_>>().join(", and "),
        };
        Some(format!("would lose its majority: {reasons}"))
    }

    /// The report of a node that will still be running, and can use its disk.
    fn stays(&self, id: NodeId) -> Option<&'a Report> {
        let report = &self.evidence.heard(id).filter(|_| id != self.node)?.report;
        (!report.stopping && !report.has_stalled_disk()).then_some(report)
    }
}
