//! Commit notices, by which a partition's followers can serve their readers as soon as the leader can.
//!
//! A follower that has no readers gets none, and learns of each commit from the next append or heartbeat. So does one
//! whose notice, or whose request for notices, is lost. A request lasts for a number of entries, so an idle group is silent.

use tidelog_protocol::timing::BACKOFF;
use tidelog_protocol::{Instant, LogPosition, NodeId};

use super::Group;
use crate::Peers;
use crate::message::Body;

const ENTRIES_A_REQUEST: u64 = 256;

/// A follower that has asked for notices.
pub(super) struct Listener {
    node: NodeId,
    /// The last commit that it was told of.
    told: u64,
    until: u64,
}

impl Group {
    /// The highest index that a leader has said is committed. This log may not reach it yet.
    pub fn commit_heard(&self) -> u64 {
        self.commit_notice.index.max(self.raw.raft.raft_log.committed)
    }

    /// Has the leader tell this replica of its commits at once. Call it whenever readers are served, or the leader changes.
    pub fn want_commits(&self, now: Instant, peers: &mut dyn Peers) {
        let Some(leader) = self.leader().filter(|leader| *leader != self.me) else { return };
        let (heard, (asked, asked_at)) =
            (LogPosition { term: self.raw.raft.term, index: self.commit_heard() }, self.commits_wanted.get());
        let is_running_out = heard.term != asked.term || heard.index >= asked.index + ENTRIES_A_REQUEST / 2;
        if is_running_out || (self.commit_notice != heard && now - asked_at >= BACKOFF) {
            self.commits_wanted.set((heard, now));
            self.send(leader, Body::WantCommits, peers);
        }
    }

    pub(super) fn on_want_commits(&mut self, node: NodeId) {
        if self.is_leader() {
            let until = self.raw.raft.raft_log.last_index() + ENTRIES_A_REQUEST;
            let listeners = &mut self.tenure().listeners;
            listeners.retain(|it| it.node != node);
            listeners.push(Listener { node, told: 0, until });
        }
    }

    pub(super) fn send_commit_notices(&mut self, peers: &mut dyn Peers) {
        let (raft, is_leader) = (&self.raw.raft, self.is_leader());
        let Some(tenure) = self.tenure.as_mut().filter(|_| is_leader) else { return };
        let commit = LogPosition { term: raft.term, index: raft.raft_log.committed };
        for listener in &mut tenure.listeners {
            if listener.told < commit.index.min(listener.until) && raft.commit_to_current_term() {
                listener.told = commit.index;
                peers.send(listener.node, self.id, crate::Message(Body::CommitNotice(commit)));
            }
        }
    }

    /// A notice may overtake its entries, and this log may end in entries that the leader never had. So it counts only
    /// up to an entry that its sender made, which vouches for all before it.
    pub(super) fn follow_commit_heard(&mut self) {
        let (LogPosition { term, index }, raft) = (self.commit_notice, &mut self.raw.raft);
        if term == raft.term && index > raft.raft_log.committed {
            let index = index.min(raft.raft_log.last_index());
            if raft.raft_log.match_term(index, term) {
                raft.raft_log.commit_to(index);
            }
        }
    }
}
