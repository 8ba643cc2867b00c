//! How each node is, by its latest report and by its silence.
//!
//! Silence counts only while the controller was listening, so an election or a pause of its own process
//! condemns nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_protocol::{FastMap, Instant, LogId, NodeId};

use super::clock::Clock;
use super::quarantine::{CRAMMED_PERCENT, Quarantine};
use crate::map::Entry;
use crate::{Change, Edit, Map, Policy, Registration, Report};

/// A failover that needs a disk takes up to twenty of its writes, if its node's work is being moved away meanwhile.
const SLOW_WRITE: Duration = Duration::from_millis(200);
/// In a flood, a node's pace keeps its writes a little longer than this.
const LONG_WRITE: Duration = Duration::from_millis(100);

/// A loop that is this busy may have any amount more to do.
const SATURATED_PERCENT: u8 = 95;

/// How much a node should be given, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fitness {
    Fit,
    /// Its peers have lately found it much too slow.
    Slow,
    Draining,
    /// Silent or stopping, and probably back soon. It keeps what it has.
    Down,
    /// Its disk is full, or has only just had room. One that is at its limit goes back and forth.
    Full,
    /// Superseded, or silent for too long.
    Gone,
}

#[derive(Debug)]
pub(super) struct Liveness {
    /// The node that the controller runs on.
    pub me: NodeId,
    policy: Policy,
    listening_since: Instant,
    heard: FastMap<NodeId, Heard>,
    /// The actual voters of the metadata group and the coordinator shards, and when which leader reported them.
    voters: BTreeMap<LogId, (Instant, NodeId, Vec<NodeId>)>,
    pub clock: Clock,
    pub quarantine: Quarantine,
    pub given_up: BTreeSet<NodeId>,
    /// No sealed file has been given a new holder since this index.
    holder_added_at: Option<u64>,
    /// No group has been given other voters to aim for since this index.
    voters_set_at: Option<u64>,
    /// How far the map had got on the leader that last reported each group's voters.
    voters_known_at: BTreeMap<LogId, u64>,
    /// When another node last asked for each node's address, if that was lately.
    claimed_at: BTreeMap<NodeId, Instant>,
}

#[derive(Debug)]
pub(super) struct Heard {
    pub report: Report,
    pub at: Instant,
    /// Those of [`Report::lagging`] that the report before had too, in order.
    pub still_lagging: Vec<(LogId, NodeId)>,
    /// Since when every report has told of a slow write.
    pub slow_since: Option<Instant>,
    /// When [`Report::sync_time`] last changed.
    pub timed_at: Instant,
    /// When it last told of a long write, and of an overload.
    pub long_write_at: Option<Instant>,
    pub overloaded_at: Option<Instant>,
    /// Since when every report has told of a loop that never rests, and when one last did.
    pub saturated_since: Option<Instant>,
    pub saturated_at: Option<Instant>,
    up_since: Instant,
    /// After a silence it has a backlog, and gets until then to work that off: as long again, within limits.
    backlog_until: Instant,
    /// The first and the last report of its latest spell with a full disk.
    full: Option<(Instant, Instant)>,
}

impl Liveness {
    pub fn new(me: NodeId, now: Instant, policy: Policy) -> Self {
        let (heard, voters, clock, quarantine) = Default::default();
        Self {
            me,
            policy,
            listening_since: now,
            heard,
            voters,
            clock,
            quarantine,
            given_up: BTreeSet::new(),
            holder_added_at: None,
            voters_set_at: None,
            voters_known_at: BTreeMap::new(),
            claimed_at: BTreeMap::new(),
        }
    }

    pub fn record(&mut self, now: Instant, mut report: Report) {
        let last = self.heard.get(&report.member.id);
        let same_boot = last.filter(|last| last.report.boot == report.boot);
        if same_boot.is_some_and(|last| report.map_index < last.report.map_index) {
            return;
        }
        for (group, voters) in report.groups_led.drain(..) {
            if group != LogId::Metadata || report.member.id == self.me {
                self.voters.insert(group, (now, report.member.id, voters));
                self.voters_known_at.insert(group, report.map_index);
            }
        }
        report.lacking.sort_unstable();
        report.lagging.sort_unstable();
        let is_not_new =
            |lag: &&_| same_boot.is_some_and(|last| last.report.lagging.binary_search(lag).is_ok());
        let still_lagging = report.lagging.iter().filter(is_not_new).copied().collect();
        let up_since =
            same_boot.filter(|last| now - last.at < self.policy.gone_after).map_or(now, |it| it.up_since);
        let backlog_until = match same_boot {
            Some(last) if now - last.at >= self.policy.down_after => {
                now + self.policy.gone_after.min(now - last.at)
            }
            last => last.map_or(now, |it| it.backlog_until),
        };
        let slow_since = (report.sync_time >= SLOW_WRITE)
            .then(|| same_boot.and_then(|last| last.slow_since).unwrap_or(now));
        let timed_at =
            same_boot.filter(|last| last.report.sync_time == report.sync_time).map_or(now, |it| it.timed_at);
        let long_write_at =
            (report.sync_time >= LONG_WRITE).then_some(now).or(same_boot.and_then(|last| last.long_write_at));
        let overloaded_at =
            report.overloaded.then_some(now).or(same_boot.and_then(|last| last.overloaded_at));
        let is_saturated = report.busy_percent >= SATURATED_PERCENT;
        let saturated_since =
            is_saturated.then(|| same_boot.and_then(|it| it.saturated_since).unwrap_or(now));
        let saturated_at = is_saturated.then_some(now).or(same_boot.and_then(|it| it.saturated_at));
        let spell = last.and_then(|last| last.full);
        let began = spell.filter(|(_, last)| now - *last < self.policy.rest).map_or(now, |(first, _)| first);
        let full = report.disk_full.then_some((began, now)).or(spell);
        self.heard.insert(
            report.member.id,
            Heard {
                report,
                at: now,
                still_lagging,
                slow_since,
                timed_at,
                long_write_at,
                overloaded_at,
                saturated_since,
                saturated_at,
                up_since,
                backlog_until,
                full,
            },
        );
    }

    pub fn on_applied(&mut self, map: &Map, change: &Change) {
        match change {
            Change::MoveFiles { add, .. } if !add.is_empty() => self.holder_added_at = Some(map.index()),
            Change::SetVoters(..) => self.voters_set_at = Some(map.index()),
            Change::Forget(node) | Change::Asked(_, Ok(Edit::RemoveNode(node)), ..) => {
                _ = self.heard.remove(node)
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, now: Instant, map: &Map, since_last: Duration) {
        if since_last > self.patience(map) {
            self.listening_since = now;
        }
        let patience = self.patience(map);
        self.claimed_at.retain(|_, at| now - *at < patience);
        self.holder_added_at.get_or_insert(map.index());
        self.voters_set_at.get_or_insert(map.index());
        let up: Vec<_> = self.heard.values().filter(|it| self.is_up(now, map, it.report.member.id)).collect();
        let fewest = self.fewest_clocks(now, map);
        self.clock.set(now, up.iter().map(|it| (it.report.clock, it.at)), fewest);
        let reports: Vec<_> = up.iter().map(|it| &it.report).collect();
        let catching_up = up.iter().filter(|it| self.is_catching_up(now, map, it));
        let catching_up = catching_up.map(|it| it.report.member.id).collect();
        self.quarantine.tick(now, since_last, &reports, &catching_up, map, &self.policy);
    }

    /// Whether a node has just come back. To a new controller they all seem to have.
    fn is_catching_up(&self, now: Instant, map: &Map, heard: &Heard) -> bool {
        let was_missed = heard.up_since - self.listening_since > self.patience(map);
        was_missed && (now - heard.up_since < self.policy.gone_after || !heard.report.recovering.is_empty())
            || now < heard.backlog_until && heard.report.busy_percent >= CRAMMED_PERCENT
    }

    /// Three clocks outvote a wrong one. Fewer must do once no more are coming, but a metadata group of several
    /// voters commits nothing without two nodes.
    fn fewest_clocks(&self, now: Instant, map: &Map) -> usize {
        match self.voters(now, map, LogId::Metadata) {
            _ if !self.is_warm(now, map) => 3,
            Some([_]) => 1,
            _ => 2,
        }
    }

    /// The nodes that have had time to report and have not. The last controller's word stands until they do.
    pub fn silent(&self, now: Instant, map: &Map) -> BTreeSet<NodeId> {
        let has_had_time = |id| map.silent().contains(&id) || !self.downtime(now, map, id).is_zero();
        let ids = map.nodes().filter(|node| !node.superseded).map(|node| node.member.id);
        ids.filter(|id| !self.is_up(now, map, *id) && has_had_time(*id)).collect()
    }

    /// How long a node may be silent and still be up.
    pub fn patience(&self, map: &Map) -> Duration {
        self.policy.down_after.max(map.report_interval() * 3)
    }

    /// For how long reports have been coming in.
    pub fn age(&self, now: Instant) -> Duration {
        now - self.listening_since
    }

    /// Whether every node that is up has had its chance to report.
    pub fn is_warm(&self, now: Instant, map: &Map) -> bool {
        self.age(now) >= map.report_interval() * 2 || self.is_complete(now, map)
    }

    /// Whether every node is up.
    pub fn is_complete(&self, now: Instant, map: &Map) -> bool {
        map.nodes().all(|node| node.superseded || self.is_up(now, map, node.member.id))
    }

    /// The latest report of a node that is up.
    pub fn latest(&self, now: Instant, map: &Map, id: NodeId) -> Option<&Heard> {
        let node = map.node(id).filter(|node| !node.superseded)?;
        self.heard.get(&id).filter(|it| it.report.boot == node.boot && now - it.at < self.patience(map))
    }

    pub fn is_up(&self, now: Instant, map: &Map, id: NodeId) -> bool {
        self.latest(now, map, id).is_some()
    }

    pub fn can_write(&self, now: Instant, map: &Map, id: NodeId) -> bool {
        self.latest(now, map, id).is_some_and(|heard| !heard.report.disk_full && !heard.report.stopping)
    }

    pub fn uptime(&self, now: Instant, id: NodeId) -> Duration {
        self.heard.get(&id).map_or(Duration::ZERO, |heard| now - heard.up_since)
    }

    /// How long ago a node last said that its disk was full.
    pub fn time_with_room(&self, now: Instant, id: NodeId) -> Duration {
        self.heard.get(&id).and_then(|heard| heard.full).map_or(Duration::MAX, |(_, last)| now - last)
    }

    /// Whether a node's disk has filled so lately that others which filled with it may have yet to say so.
    pub fn has_just_filled(&self, now: Instant, map: &Map, id: NodeId) -> bool {
        let spell = self.heard.get(&id).and_then(|heard| heard.full);
        spell.is_some_and(|(first, _)| now - first < map.report_interval())
    }

    /// How long a node has been down.
    pub fn downtime(&self, now: Instant, map: &Map, id: NodeId) -> Duration {
        let last = self.heard.get(&id).map_or(self.listening_since, |it| it.at.max(self.listening_since));
        (now - last).saturating_sub(self.patience(map))
    }

    pub fn fitness(&self, now: Instant, map: &Map, id: NodeId) -> Fitness {
        let Some(node) = map.node(id).filter(|node| !node.superseded) else { return Fitness::Gone };
        match self.latest(now, map, id) {
            None if node.draining || self.downtime(now, map, id) >= self.policy.gone_after => Fitness::Gone,
            None if self.given_up.contains(&id) => Fitness::Gone,
            None => Fitness::Down,
            Some(heard) if heard.report.disk_full => Fitness::Full,
            Some(_) if node.draining => Fitness::Draining,
            Some(heard) if heard.report.stopping => Fitness::Down,
            Some(_) if self.time_with_room(now, id) < self.policy.rest => Fitness::Full,
            Some(_) if map.slow().contains(&id) => Fitness::Slow,
            Some(_) => Fitness::Fit,
        }
    }

    /// Whether a node has said, since it was last told to hold a sealed file, that it does.
    pub fn has_file(&self, now: Instant, map: &Map, id: NodeId, sealed: &Entry) -> bool {
        self.latest(now, map, id).is_some_and(|Heard { report, .. }| {
            report.map_index >= sealed.holders_since
                && report.unchecked == 0
                && report.lacking.len() >= report.lacking_count
                && report.lacking.binary_search(&sealed.partition.id).is_err()
        })
    }

    /// Whether a report speaks for every sealed file that its node has been given.
    pub fn is_current(&self, report: &Report) -> bool {
        self.holder_added_at.is_some_and(|index| report.map_index >= index)
    }

    /// Who votes in the metadata group or a coordinator shard, if its leader has said so lately.
    pub fn voters(&self, now: Instant, map: &Map, group: LogId) -> Option<&[NodeId]> {
        self.voters
            .get(&group)
            .filter(|(at, ..)| now - *at < self.patience(map))
            .map(|(.., voters)| &voters[..])
    }

    /// Who last said that it leads the metadata group or a coordinator shard.
    pub fn leader(&self, group: LogId) -> Option<NodeId> {
        self.voters.get(&group).map(|(_, leader, _)| *leader)
    }

    /// Whether nothing names a node, in the map or in a group's Raft membership.
    pub fn is_idle(&self, now: Instant, map: &Map, id: NodeId) -> bool {
        let is_out = |group| self.voters(now, map, group).is_some_and(|voters| !voters.contains(&id));
        // Since an earlier report, the group may have given the node a vote that the map has taken away again.
        let is_current = |group| self.voters_known_at.get(&group).copied() >= self.voters_set_at;
        !map.needs(id) && map.groups().all(|(group, _)| is_out(group) && is_current(group))
    }

    /// The nodes that can leave the map.
    pub fn forgettable(&self, now: Instant, map: &Map) -> impl Iterator<Item = NodeId> {
        let is_dead = move |id| self.downtime(now, map, id) >= self.policy.forget_after;
        let dead = map.nodes().filter(move |node| node.superseded || is_dead(node.member.id));
        dead.map(|node| node.member.id).filter(move |id| self.is_idle(now, map, *id))
    }

    pub fn on_claim(&mut self, now: Instant, map: &Map, claim: &Registration) {
        let holder = map.node_at(&claim.member.address).map(|node| node.member.id);
        self.claimed_at.extend(holder.filter(|id| *id != claim.member.id).map(|id| (id, now)));
    }

    /// Whether a new node is waiting to take this one's address. What is said of that address would be taken to be of the new one.
    pub fn has_successor(&self, id: NodeId) -> bool {
        self.claimed_at.contains_key(&id)
    }

    /// Whether the node whose address `claim` would take may still be running. Then the claim is a late one from before
    /// that node began, or comes from a node with copied settings.
    pub fn is_contested(&self, now: Instant, map: &Map, claim: &Registration) -> bool {
        let holder = map.node_at(&claim.member.address).map(|node| node.member.id);
        holder.filter(|id| *id != claim.member.id).is_some_and(|id| {
            let has_stopped = self.latest(now, map, id).is_some_and(|heard| heard.report.stopping);
            !has_stopped && self.downtime(now, map, id).is_zero()
        })
    }
}
