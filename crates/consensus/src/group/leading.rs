//! What only a leader does: proposing, confirming that it still leads, and looking after followers.

use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{Progress, ProgressState, ReadState, SnapshotStatus};
use tidelog_protocol::{Instant, NodeId, codec, marks};

use super::Group;
use crate::log::Command;
use crate::{Peers, Surroundings};

/// How long a follower that lacks something may stand still before it is sent a heartbeat.
const NUDGE_EVERY: Duration = Duration::from_millis(50);
/// The heartbeats then thin out, to one in this many nudges. Each draws entries, which a follower that has no
/// room only drops.
const SPARSEST_NUDGES: u32 = 8;
/// How long one may wait that lacks only news of a commit. In a quiet group the next entry usually brings
/// that.
const NEWS_WITHIN: Duration = Duration::from_millis(500);
/// How many nudges a snapshot may go unanswered.
const SNAPSHOT_NUDGES: u32 = 40;
/// How long writes wait for a successor to take over, apart from its syncs.
const HANDOVER_TIME: Duration = Duration::from_millis(500);
/// A successor syncs the last entry and then its own vote. Each may queue behind another.
const SYNCS_A_HANDOVER: u32 = 4;
/// The longest that writes wait for those.
const HANDOVER_SYNCS_TIME: Duration = Duration::from_secs(2);
/// How often, at most, a leader whose disk has stalled asks whether it has been deposed.
const CHECK_EVERY: Duration = Duration::from_millis(500);
/// How far behind a follower may be and still count as keeping up, in entries.
const KEEPING_UP: u64 = 64;

/// One round of asking a majority whether this replica still leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    term: u64,
    number: u64,
}

/// What a leader keeps for one term.
pub(super) struct Tenure {
    term: u64,
    nudge_at: Instant,
    /// For each follower, how far it had got at the last nudge, and for how many it has stood still.
    followers: Vec<(NodeId, u64, u32)>,
    /// The followers whose probe has been repeated since the last nudge.
    probed_again: Vec<NodeId>,
    handover_until: Instant,
    /// Writes get a turn between a handover that failed and the next.
    no_handover_before: Instant,
    no_check_before: Instant,
    last_change_of_members: u64,
    rounds_wanted: u64,
    rounds_begun: u64,
    /// The last round that a majority answered, and the commit index when it began.
    confirmed: (u64, u64),
}

impl Tenure {
    fn new(term: u64) -> Self {
        Self {
            term,
            nudge_at: Instant::NEVER,
            followers: Vec::new(),
            probed_again: Vec::new(),
            handover_until: Instant::NEVER,
            no_handover_before: Instant::default(),
            no_check_before: Instant::default(),
            last_change_of_members: 0,
            rounds_wanted: 0,
            rounds_begun: 0,
            confirmed: (0, 0),
        }
    }

    pub fn wake_at(&self) -> Instant {
        self.nudge_at.min(self.handover_until)
    }

    /// Counts the nudges for which `follower` has made no headway.
    fn idle_nudges(&mut self, follower: NodeId, progress: &Progress) -> u32 {
        let headway = progress.matched + progress.committed_index;
        match self.followers.iter_mut().find(|(node, ..)| *node == follower) {
            Some((_, seen, idle)) => {
                *idle = if *seen == headway { *idle + 1 } else { 0 };
                *seen = headway;
                *idle
            }
            None => {
                self.followers.push((follower, headway, 1));
                1
            }
        }
    }
}

impl Group {
    /// Whether [`propose`](Self::propose) may be called.
    pub fn can_propose(&self) -> bool {
        self.leading_term().is_some() && self.raw.raft.lead_transferee.is_none()
    }

    /// Appends an entry and returns its index. If this replica is still leading in the same term when
    /// it applies that index, this is the entry.
    pub fn propose(&mut self, command: &[u8], block: Bytes) -> u64 {
        self.append(&Command::Owner(command), block)
    }

    fn append(&mut self, command: &Command<'_>, block: Bytes) -> u64 {
        let entry =
            eraftpb::Entry { context: codec::encode(command).into(), data: block, ..Default::default() };
        let mut message =
            eraftpb::Message { msg_type: MessageType::MsgPropose, from: self.me.0, ..Default::default() };
        message.entries.push(entry);
        assert!(self.can_propose(), "only a leader proposes");
        self.raw.step(message).expect("a leader that is not handing over takes every proposal");
        self.raw.raft.raft_log.last_index()
    }

    /// How many entries are in the log and not yet applied.
    pub fn entries_in_flight(&self) -> u64 {
        self.raw.raft.raft_log.last_index() - self.applied.index
    }

    /// Tells the followers what is committed now, and not with the next entry.
    pub fn announce_commit(&mut self) {
        if self.is_leader() {
            self.raw.raft.bcast_append();
        }
    }

    /// Asks a majority to confirm that this replica still leads. Questions share rounds.
    pub fn confirm_leadership(&mut self) -> Round {
        let tenure = self.tenure();
        tenure.rounds_wanted = tenure.rounds_begun + 1;
        Round { term: tenure.term, number: tenure.rounds_wanted }
    }

    /// Whether all that was committed, by anyone, before `round` was asked for has been applied here.
    pub fn is_confirmed(&self, round: Round) -> bool {
        let confirms = |tenure: &Tenure| {
            tenure.term == round.term
                && tenure.confirmed.0 >= round.number
                && self.applied.index >= tenure.confirmed.1
        };
        self.tenure.as_ref().is_some_and(confirms)
    }

    pub(super) fn note_confirmations(&mut self, answers: Vec<ReadState>) {
        for answer in answers {
            if let (Some(tenure), Ok((term, number))) = (&mut self.tenure, codec::decode(&answer.request_ctx))
                && tenure.term == term
            {
                tenure.confirmed = (number, answer.index);
            }
        }
    }

    /// Hands leadership to `successor`, or else to the voter that is furthest along. Returns whether
    /// there was one fit to take it.
    pub fn hand_over(&mut self, successor: Option<NodeId>, around: &Surroundings<'_>) -> bool {
        if !self.can_propose() || around.now.instant < self.tenure().no_handover_before {
            return self.raw.raft.lead_transferee.is_some();
        }
        let candidates =
            self.members.voters.iter().copied().filter(|voter| successor.is_none_or(|it| it == *voter));
        let fit = candidates.filter(|voter| *voter != self.me && self.keeps_up(*voter, around.peers));
        let Some(successor) = fit.min_by_key(|voter| self.lag(*voter)) else { return false };
        self.raw.transfer_leader(successor.0);
        self.tenure().handover_until = around.now.instant + self.handover_time(successor, around.peers);
        true
    }

    /// A leader that gives up too soon lengthens its log, and so spoils the election that it has asked for.
    /// But a successor is not waited for if only its own disk is slow.
    fn handover_time(&self, successor: NodeId, peers: &dyn Peers) -> Duration {
        if !marks::rule("a handover is given time for its syncs") {
            return HANDOVER_TIME;
        }
        let sync_time = peers.sync_time(self.me).min(peers.sync_time(successor));
        HANDOVER_TIME + HANDOVER_SYNCS_TIME.min(sync_time.saturating_mul(SYNCS_A_HANDOVER))
    }

    /// Whether it leads, and some other voter could.
    pub fn could_hand_over(&self, peers: &dyn Peers) -> bool {
        self.is_leader()
            && self.members.voters.iter().any(|voter| *voter != self.me && peers.is_reachable(*voter))
    }

    /// Takes the next safe step, if there is one, towards having `wanted` as the voters. A voter
    /// `is_gone` if its disk is known to be lost.
    pub fn move_members_towards(
        &mut self,
        wanted: &[NodeId],
        is_gone: impl Fn(NodeId) -> bool,
        around: &Surroundings<'_>,
    ) {
        if wanted.is_empty()
            || !self.can_propose()
            || self.tenure().last_change_of_members > self.applied.index
        {
            return;
        }
        if self.is_outgoing_leader() {
            marks::reached("leader is not a voter");
            self.hand_over(None, around);
            return;
        }
        // The library hangs if a leader removes itself, so that is left to its successor.
        if !wanted.contains(&self.me) && wanted.iter().any(|voter| self.hand_over(Some(*voter), around)) {
            return;
        }
        let is_current = |node| node == self.me || self.keeps_up(node, around.peers);
        let next = match self.members.step_towards(wanted, self.me, is_current, is_gone) {
            Some(next) => {
                marks::reached("membership changed");
                tracing::info!(log = ?self.id, members = ?next, "changing a group's members");
                next
            }
            None if self.members_are_vouched_for => return,
            None => self.members.clone(),
        };
        let index = self.append(&Command::Members { next, committed: self.applied.index }, Bytes::new());
        self.tenure().last_change_of_members = index;
    }

    fn lag(&self, follower: NodeId) -> Option<u64> {
        let (progress, log) = (self.raw.raft.prs().get(follower.0)?, &self.raw.raft.raft_log);
        // After a snapshot it is probed until the next entry, and in a quiet group that never comes.
        let is_known = progress.state == ProgressState::Replicate || progress.matched == log.last_index();
        is_known.then(|| log.committed.saturating_sub(progress.matched))
    }

    fn keeps_up(&self, follower: NodeId, peers: &dyn Peers) -> bool {
        peers.is_reachable(follower) && self.lag(follower).is_some_and(|lag| lag <= KEEPING_UP)
    }

    fn tenure(&mut self) -> &mut Tenure {
        let term = self.raw.raft.term;
        self.tenure.take_if(|tenure| tenure.term != term);
        self.tenure.get_or_insert_with(|| Tenure::new(term))
    }

    pub(super) fn mind_followers(&mut self, around: &mut Surroundings<'_>) {
        if !self.is_leader() {
            self.tenure = None;
            return;
        }
        let now = around.now.instant;
        if now >= self.tenure().handover_until {
            marks::reached("handover timed out");
            self.raw.raft.abort_leader_transfer();
            // If the group has gone on without this replica, only the answer to a heartbeat will say so.
            self.raw.ping();
            self.tenure().handover_until = Instant::NEVER;
            self.tenure().no_handover_before = now + HANDOVER_TIME * 2;
        }
        if around.reluctant {
            self.hand_over(None, around);
        }
        self.check_if_deposed(now);
        self.begin_round();
        if now >= self.tenure().nudge_at {
            self.tenure().nudge_at = Instant::NEVER;
            self.nudge(around.peers);
        }
        if let Some(patience) = self.patience_with_followers(around.peers) {
            self.tenure().nudge_at = self.tenure().nudge_at.min(now + patience);
        }
    }

    /// Followers depose a stalled leader. It has nothing more to send them, and may not hear its successor.
    fn check_if_deposed(&mut self, now: Instant) {
        if self.has_stalled_disk(now)
            && now >= self.tenure().no_check_before
            && marks::rule("a stalled leader asks whether it has been deposed")
        {
            self.tenure().no_check_before = now + CHECK_EVERY;
            self.raw.ping();
        }
    }

    /// How soon to nudge, if any follower owes an answer.
    fn patience_with_followers(&self, peers: &dyn Peers) -> Option<Duration> {
        let last = self.raw.raft.raft_log.last_index();
        let lags =
            self.wanting(peers).map(|(_, it)| if it.matched < last { NUDGE_EVERY } else { NEWS_WITHIN });
        lags.chain((self.raw.raft.pending_read_count() > 0).then_some(NUDGE_EVERY)).min()
    }

    fn begin_round(&mut self) {
        // The library asks nobody in a group of one voter, even when that is not the leader.
        let informed = self.leading_term().is_some() && !self.is_outgoing_leader();
        let tenure = self.tenure();
        if informed && tenure.rounds_wanted > tenure.rounds_begun {
            tenure.rounds_begun = tenure.rounds_wanted;
            let round = codec::encode(&(tenure.term, tenure.rounds_begun));
            self.raw.read_index(round);
        }
    }

    /// The reachable followers that lack an entry, or the news that one is committed.
    fn wanting<'a>(&'a self, peers: &'a dyn Peers) -> impl Iterator<Item = (NodeId, &'a Progress)> {
        let log = &self.raw.raft.raft_log;
        let (last, committed) = (log.last_index(), log.committed);
        let all = self.raw.raft.prs().iter().map(|(id, progress)| (NodeId(*id), progress));
        all.filter(move |(node, progress)| {
            let lacks = progress.matched < last || progress.committed_index < committed;
            *node != self.me && lacks && peers.is_reachable(*node)
        })
    }

    /// Whether the answer to a heartbeat should reach Raft, which takes each as a sign that its probe was
    /// lost. A follower that was held up gives many at once, and a probe can be as large as any append.
    pub(super) fn heeds_heartbeat_from(&mut self, follower: NodeId) -> bool {
        let awaits_probe = |progress: &Progress| progress.state == ProgressState::Probe && progress.paused;
        if !self.is_leader() || !self.raw.raft.prs().get(follower.0).is_some_and(awaits_probe) {
            return true;
        }
        let probed_again = &mut self.tenure().probed_again;
        let is_first = !probed_again.contains(&follower);
        probed_again.extend(is_first.then_some(follower));
        is_first || !marks::rule("a probe is repeated once a nudge at most")
    }

    /// Messages get lost, and a heartbeat's answer makes Raft send what is missing.
    fn nudge(&mut self, peers: &dyn Peers) {
        let Some(mut tenure) = self.tenure.take() else { return };
        tenure.probed_again.clear();
        let mut stalled = self.raw.raft.pending_read_count() > 0;
        let mut lost_snapshots = Vec::new();
        for (follower, progress) in self.wanting(peers) {
            let idle = tenure.idle_nudges(follower, progress);
            let is_due = idle.is_power_of_two() || idle % SPARSEST_NUDGES == 0;
            stalled |=
                idle > 0 && (is_due || !marks::rule("a follower that stands still is nudged less and less"));
            if progress.state == ProgressState::Snapshot && idle > 0 && idle % SNAPSHOT_NUDGES == 0 {
                lost_snapshots.push(follower);
            }
        }
        self.tenure = Some(tenure);
        for follower in lost_snapshots {
            marks::reached("snapshot sent again");
            self.raw.report_snapshot(follower.0, SnapshotStatus::Failure);
        }
        if stalled {
            self.raw.ping();
        }
    }
}
