//! What keeps a replica from counting. `status`, `safe-to-stop` and the alerts all go by this.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_protocol::wire::SLOW_DISKS;
use tidelog_protocol::{Instant, LogId, NodeId};

use super::liveness::Heard;
use super::survey::Survey;
use crate::{Report, Standing};

const IS_BEHIND: &str = "is behind its leader";
const IS_CUT_OFF: &str = "is cut off from another replica, or has a stalled disk";
const HAS_SLOW_DISK: &str = "has a disk that is too slow for a failover";
const IS_OVERLOADED: &str = "is one of several whose disks are overloaded";
/// An operator may overrule this one, or a cluster of slow disks could never be upgraded.
pub(super) const IS_AMONG_SLOW_DISKS: &str = "is one of several whose disks are slow";

/// Not every report in a flood tells of a long write, or of the overload.
const SAME_FLOOD: Duration = Duration::from_secs(3);
/// One long write is reason enough to put off a stop, but not to call the cluster unhealthy.
const SLOW_FOR: Duration = Duration::from_secs(2);
/// An idle node goes on reporting its last write, which says nothing of a disk that has been mended since.
const TIMING_LIFE: Duration = Duration::from_secs(6);
/// A write takes one sync or six, so equal disks can look nearly this far apart.
const SLOW_FACTOR: u32 = 8;

/// The reports that a judgement rests on.
pub(super) struct Evidence<'s, 'a> {
    pub survey: &'s Survey<'a>,
    /// Whether to judge by this very moment, and as if some node had gone. If not, a lag must have lasted to count.
    pub stop: Option<Stop>,
}

/// An operator's question.
#[derive(Clone, Copy)]
pub(super) struct Stop {
    pub node: NodeId,
    pub asked_at: Instant,
}

/// What keeps a node that is up from saving anything.
pub(super) fn flaw_of_node(report: &Report) -> Option<&'static str> {
    match report {
        _ if report.stopping => Some("is stopping"),
        _ if report.disk_full => Some("has a full disk"),
        _ => report.has_stalled_disk().then_some("has a stalled disk"),
    }
}

impl<'a> Evidence<'_, 'a> {
    /// What keeps one of a group's `members` from committing its next entry at once.
    pub fn flaw(&self, id: NodeId, group: LogId, members: &[NodeId]) -> Option<&'static str> {
        let Some(heard @ Heard { report, .. }) = self.heard(id) else { return Some("is down") };
        let is_recovering = report.recovering.contains(&group);
        let own = flaw_of_node(report).or(is_recovering.then_some("is catching up"));
        own.or_else(|| self.complaint(id, group, members)).or_else(|| self.flaw_of_disk(heard))
    }

    /// Under a light load a slow disk keeps up. In a flood it looks like the others, so it is not blamed, but nor does it count.
    fn flaw_of_disk(&self, Heard { report, slow_since, timed_at, .. }: &Heard) -> Option<&'static str> {
        let Survey { now, map, liveness, .. } = *self.survey;
        let is_slow = slow_since.is_some_and(|since| self.stop.is_some() || *timed_at - since >= SLOW_FOR)
            && now - *timed_at < TIMING_LIFE;
        if !is_slow {
            return None;
        }
        if self.shares_a_flood(report.member.id, *timed_at) {
            return Some(IS_OVERLOADED);
        }
        let others = map.nodes().filter(|node| node.member.id != report.member.id);
        let others = others.filter_map(|node| liveness.latest(now, map, node.member.id));
        let quickest = others.map(|other| other.report.sync_time).min()?;
        Some(if quickest < report.sync_time / SLOW_FACTOR { HAS_SLOW_DISK } else { IS_AMONG_SLOW_DISKS })
    }

    /// What to say if some node's writes are too long for a failover, and it cannot be singled out.
    pub fn problem_of_several_disks(&self) -> Option<&'static str> {
        let heard = self.survey.map.nodes().filter_map(|node| self.heard(node.member.id));
        let flaws: BTreeSet<_> = heard.filter_map(|it| self.flaw_of_disk(it)).collect();
        if flaws.contains(IS_OVERLOADED) {
            return Some(
                "several nodes' disks are overloaded, so a slow one could not be told from the rest",
            );
        }
        (flaws.contains(IS_AMONG_SLOW_DISKS) && !self.are_all_disks_slow()).then_some(SLOW_DISKS)
    }

    /// If every disk is slow, no replica is worse than another and nothing can be repaired, so the cluster is healthy.
    pub fn warning_of_all_disks(&self) -> Option<&'static str> {
        let mut heard = self.survey.map.nodes().filter_map(|node| self.heard(node.member.id));
        (self.are_all_disks_slow() && heard.any(|it| self.flaw_of_disk(it) == Some(IS_AMONG_SLOW_DISKS)))
            .then_some(SLOW_DISKS)
    }

    fn are_all_disks_slow(&self) -> bool {
        let mut heard = self.survey.map.nodes().filter_map(|node| self.heard(node.member.id));
        heard.all(|it| it.slow_since.is_some())
    }

    /// Whether its writes may be long because they are large: at about that time every replica of one of its partitions made long ones,
    /// and producers were held back.
    fn shares_a_flood(&self, id: NodeId, timed_at: Instant) -> bool {
        let Survey { now, map, liveness, .. } = *self.survey;
        // One disk is the last to work a flood off, so its slowness counts only from that flood's end.
        let was_then = |at: Option<Instant>| at.is_some_and(|at| timed_at < at + SAME_FLOOD + SLOW_FOR);
        map.placed_on(id).any(|partition| {
            let members = self.members(partition.into());
            let heard = || members.iter().filter_map(|member| liveness.latest(now, map, *member));
            heard().count() > 1
                && heard().all(|it| was_then(it.long_write_at))
                && heard().any(|it| was_then(it.overloaded_at))
        })
    }

    /// What the other members say of `id`. A cut between two followers counts, since either may have to lead.
    fn complaint(&self, id: NodeId, group: LogId, members: &[NodeId]) -> Option<&'static str> {
        let finds_it_lagging = |other: &NodeId| {
            let lagging =
                |it: &'a Heard| if self.stop.is_some() { &it.report.lagging } else { &it.still_lagging };
            self.heard(*other).is_some_and(|it| lagging(it).binary_search(&(group, id)).is_ok())
        };
        if self.leader(group).iter().any(finds_it_lagging) {
            return Some(IS_BEHIND);
        }
        let stays = |other: &&NodeId| self.stop.is_none_or(|stop| stop.node != **other);
        members.iter().filter(stays).any(finds_it_lagging).then_some(IS_CUT_OFF)
    }

    /// Each complaint against a node that finds nothing wrong with itself, and in how many groups it is made.
    pub fn complaints(&self) -> BTreeMap<(NodeId, &'static str), usize> {
        let (map, mut accused) = (self.survey.map, BTreeSet::new());
        for heard in map.nodes().filter_map(|node| self.heard(node.member.id)) {
            accused.extend(heard.still_lagging.iter().copied());
            if self.flaw_of_disk(heard) == Some(HAS_SLOW_DISK) {
                let id = heard.report.member.id;
                let groups = map.groups().map(|(group, _)| group).chain(map.placed_on(id).map(LogId::from));
                accused.extend(groups.map(|group| (group, id)));
            }
        }
        let mut complaints = BTreeMap::new();
        for (group, id) in accused {
            let members = self.members(group);
            if let Some(flaw @ (IS_BEHIND | IS_CUT_OFF | HAS_SLOW_DISK)) = self.flaw(id, group, members)
                && members.contains(&id)
            {
                *complaints.entry((id, flaw)).or_default() += 1;
            }
        }
        complaints
    }

    pub fn heard(&self, id: NodeId) -> Option<&'a Heard> {
        let Survey { now, map, liveness, .. } = *self.survey;
        liveness.latest(now, map, id).filter(|heard| self.stop.is_none_or(|stop| heard.at > stop.asked_at))
    }

    fn leader(&self, group: LogId) -> Option<NodeId> {
        match group {
            LogId::Partition(id) => self.survey.loads.get(id)?.leader,
            _ => self.survey.liveness.leader(group),
        }
    }

    fn members(&self, group: LogId) -> &'a [NodeId] {
        let Survey { now, map, liveness, .. } = *self.survey;
        match group {
            LogId::Partition(id) => match map.standing(id) {
                Standing::Open(partition) => &partition.replicas,
                _ => &[],
            },
            _ => liveness.voters(now, map, group).unwrap_or_default(),
        }
    }
}
