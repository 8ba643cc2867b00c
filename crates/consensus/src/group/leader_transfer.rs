//! Handing leadership over. Nothing can be proposed meanwhile, so a successor is not waited for long.

use std::time::Duration;

use raft::ProgressState;
use tidelog_protocol::timing::BACKOFF;
use tidelog_protocol::{Instant, NodeId, marks};

use super::Group;
use crate::{Peers, Surroundings};

/// A successor syncs the last entry and then its own vote. Each may queue behind another.
const SYNCS_A_LEADER_TRANSFER: u32 = 4;
/// It acks that entry and asks for a vote. Each waits for a turn of the leader, which is long if that is why it hands over.
const TRIPS_A_LEADER_TRANSFER: u32 = 3;
/// The longest that writes wait for those.
const LEADER_TRANSFER_SYNCS_TIME: Duration = Duration::from_secs(2);
/// How far behind a follower may be and still count as keeping up, in entries.
const KEEPING_UP: u64 = 64;

#[derive(Default)]
pub(super) struct LeaderTransfer {
    /// When to give up on the one that is under way.
    until: Option<Instant>,
    /// Writes get a turn between a leadership transfer that failed and the next.
    not_before: Instant,
    /// It has yet to look again since then. Nothing else may wake a quiet group.
    has_failed: bool,
}

impl LeaderTransfer {
    pub fn wake_at(&self) -> Instant {
        self.until.or(self.has_failed.then_some(self.not_before)).unwrap_or(Instant::NEVER)
    }
}

impl Group {
    /// Hands leadership to `successor`, or else to the voter that is furthest along. Returns whether
    /// there was one fit to take it.
    pub fn transfer_leadership(&mut self, successor: Option<NodeId>, around: &Surroundings<'_>) -> bool {
        if !self.can_propose() || around.now.instant < self.tenure().leader_transfer.not_before {
            return self.raw.raft.lead_transferee.is_some();
        }
        let candidates =
            self.members.voters.iter().copied().filter(|voter| successor.is_none_or(|it| it == *voter));
        let fit = candidates.filter(|voter| *voter != self.me && self.keeps_up(*voter, around.peers));
        let Some(successor) = fit.min_by_key(|voter| self.lag(*voter)) else { return false };
        self.raw.transfer_leader(successor.0);
        let until = around.now.instant + self.leader_transfer_time(successor, around.peers);
        self.tenure().leader_transfer.until = Some(until);
        true
    }

    /// The same, to the first of `heirs` that is fit. A slow one would be deposed at once, so it is passed over
    /// while a quick voter among them may yet catch up.
    pub(super) fn transfer_leadership_to_one_of(
        &mut self,
        heirs: &[NodeId],
        around: &Surroundings<'_>,
    ) -> bool {
        let is_quick = |heir: &NodeId| around.peers.is_reachable(*heir) && !around.peers.is_slow(*heir);
        let is_choosy = heirs.iter().any(|heir| self.members.voters.contains(heir) && is_quick(heir));
        heirs
            .iter()
            .filter(|heir| !is_choosy || is_quick(heir))
            .any(|heir| self.transfer_leadership(Some(*heir), around))
    }

    /// A leader that gives up too soon lengthens its log, and so spoils the election that it has asked for.
    /// But a successor is not waited for if only its own disk is slow.
    fn leader_transfer_time(&self, successor: NodeId, peers: &dyn Peers) -> Duration {
        let sync_time = peers.sync_time(self.me).min(peers.sync_time(successor));
        let trips = peers.round_trip(successor).saturating_mul(TRIPS_A_LEADER_TRANSFER);
        BACKOFF + LEADER_TRANSFER_SYNCS_TIME.min(sync_time.saturating_mul(SYNCS_A_LEADER_TRANSFER) + trips)
    }

    /// Whether it leads, and some other voter could.
    pub fn could_transfer_leadership(&self, peers: &dyn Peers) -> bool {
        self.is_leader()
            && self.members.voters.iter().any(|voter| *voter != self.me && peers.is_reachable(*voter))
    }

    /// Gives up on a successor that is down or has had its time, and looks for one if this node would rather not lead.
    pub(super) fn mind_leader_transfer(&mut self, around: &Surroundings<'_>) {
        let now = around.now.instant;
        let is_lost = self.raw.raft.lead_transferee.is_some_and(|it| !around.peers.is_reachable(NodeId(it)));
        let transfer = &mut self.tenure().leader_transfer;
        transfer.has_failed &= now < transfer.not_before;
        if is_lost || transfer.until.is_some_and(|until| now >= until) {
            marks::reached("leadership transfer timed out");
            self.raw.raft.abort_leader_transfer();
            // If the group has gone on without this replica, only the answer to a heartbeat will say so.
            self.raw.ping();
            self.tenure().leader_transfer =
                LeaderTransfer { until: None, not_before: now + BACKOFF * 2, has_failed: true };
        }
        if around.reluctant {
            self.transfer_leadership(None, around);
        }
    }

    /// The other voters that it could not count on to take the next entry at once. If it leads, they must also have
    /// the log up to `due`: one that gets nothing may be only a few entries behind.
    pub fn lagging_voters(&self, due: u64, peers: &dyn Peers) -> impl Iterator<Item = NodeId> {
        let has = move |voter: NodeId| self.raw.raft.prs().get(voter.0).is_some_and(|it| it.matched >= due);
        let is_sound = move |voter| {
            let answers = peers.is_reachable(voter) && !peers.has_stalled(voter);
            answers && (!self.is_leader() || self.keeps_up(voter, peers) && has(voter))
        };
        self.members.voters.iter().copied().filter(move |voter| *voter != self.me && !is_sound(*voter))
    }

    fn lag(&self, follower: NodeId) -> Option<u64> {
        let (progress, log) = (self.raw.raft.prs().get(follower.0)?, &self.raw.raft.raft_log);
        // After a snapshot it is probed until the next entry, and in a quiet group that never comes.
        let is_known = progress.state == ProgressState::Replicate || progress.matched == log.last_index();
        is_known.then(|| log.committed.saturating_sub(progress.matched))
    }

    pub(super) fn keeps_up(&self, follower: NodeId, peers: &dyn Peers) -> bool {
        peers.is_reachable(follower) && self.lag(follower).is_some_and(|lag| lag <= KEEPING_UP)
    }
}
