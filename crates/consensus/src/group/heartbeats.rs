//! Heartbeats, which go out only while some follower lacks something and is making no headway.

use std::time::Duration;

use raft::{Progress, ProgressState, SnapshotStatus};
use tidelog_protocol::timing::{BACKOFF, RETRY};
use tidelog_protocol::{Instant, NodeId, marks};

use super::Group;
use crate::Peers;

/// A follower that stands still gets fewer and fewer heartbeats, down to one in this many ticks. Each draws
/// entries, which a follower that has no room only drops.
const SPARSEST_TICKS: u32 = 8;
/// How many ticks a snapshot may go unanswered.
const SNAPSHOT_TICKS: u32 = 40;

#[derive(Default)]
pub(super) struct Heartbeats {
    next_at: Option<Instant>,
    /// The last entry that every follower in reach was seen to have.
    acked_by_all: u64,
    /// For each follower, how far it had got at the last tick, and for how many it has stood still.
    followers: Vec<(NodeId, u64, u32)>,
    /// The followers whose probe has been repeated since the last tick.
    probed_again: Vec<NodeId>,
}

impl Heartbeats {
    pub fn wake_at(&self) -> Instant {
        self.next_at.unwrap_or(Instant::NEVER)
    }

    /// Counts the ticks for which `follower` has made no headway.
    fn count_idle(&mut self, follower: NodeId, progress: &Progress) -> u32 {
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
    pub(super) fn mind_heartbeats(&mut self, now: Instant, peers: &dyn Peers) {
        if self.tenure().heartbeats.next_at.take_if(|at| now >= *at).is_some() {
            self.send_heartbeats(peers);
        }
        if let Some(patience) = self.patience_with_followers(peers) {
            let last = self.raw.raft.raft_log.last_index();
            let heartbeats = &mut self.tenure().heartbeats;
            // The entries that the tick was set for have been acked, so a busy group that is well never ticks.
            if patience > RETRY && std::mem::replace(&mut heartbeats.acked_by_all, last) < last {
                heartbeats.next_at = Some(now + RETRY);
            }
            heartbeats.next_at = Some(heartbeats.wake_at().min(now + patience));
        }
    }

    /// How soon to tick, if any follower owes an answer.
    fn patience_with_followers(&self, peers: &dyn Peers) -> Option<Duration> {
        let last = self.raw.raft.raft_log.last_index();
        // In a quiet group the next entry usually brings news of a commit, so that can wait.
        let lags = self.wanting(peers).map(|(_, it)| if it.matched < last { RETRY } else { BACKOFF });
        lags.chain((self.raw.raft.pending_read_count() > 0).then_some(RETRY)).min()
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
        let probed_again = &mut self.tenure().heartbeats.probed_again;
        let is_first = !probed_again.contains(&follower);
        probed_again.extend(is_first.then_some(follower));
        is_first
    }

    /// Messages get lost, and a heartbeat's answer makes Raft send what is missing.
    fn send_heartbeats(&mut self, peers: &dyn Peers) {
        let mut heartbeats = std::mem::take(&mut self.tenure().heartbeats);
        heartbeats.probed_again.clear();
        let mut stalled = self.raw.raft.pending_read_count() > 0;
        let mut lost_snapshots = Vec::new();
        for (follower, progress) in self.wanting(peers) {
            let idle = heartbeats.count_idle(follower, progress);
            let is_due = idle.is_power_of_two() || idle.is_multiple_of(SPARSEST_TICKS);
            stalled |= idle > 0 && is_due;
            if progress.state == ProgressState::Snapshot && idle > 0 && idle.is_multiple_of(SNAPSHOT_TICKS) {
                lost_snapshots.push(follower);
            }
        }
        self.tenure().heartbeats = heartbeats;
        lost_snapshots.retain(|follower| !peers.is_sending_snapshot(*follower, self.id));
        for follower in lost_snapshots {
            marks::reached("snapshot sent again");
            self.raw.report_snapshot(follower.0, SnapshotStatus::Failure);
        }
        if stalled {
            self.raw.ping();
        }
    }
}
