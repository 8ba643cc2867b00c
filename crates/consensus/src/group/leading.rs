//! What only a leader does: proposing, and keeping what its other duties need for the term.

use bytes::Bytes;
use raft::{ProgressState, eraftpb};
use smallvec::SmallVec;
use tidelog_protocol::timing::BACKOFF;
use tidelog_protocol::{Instant, NodeId, codec};

use super::Group;
use super::commits::Listener;
use super::confirming::Rounds;
use super::heartbeats::Heartbeats;
use super::leader_transfer::LeaderTransfer;
use crate::log::Command;
use crate::{Peers, Surroundings};

/// What a leader keeps for one term.
#[derive(Default)]
pub(super) struct Tenure {
    pub term: u64,
    pub heartbeats: Heartbeats,
    pub leader_transfer: LeaderTransfer,
    pub rounds: Rounds,
    pub listeners: SmallVec<[Listener; 2]>,
    /// The index of the last change of members that it proposed.
    pub last_change_of_members: u64,
    /// The index of an entry that the voters must take before one of them may leave.
    pub roll_call: Option<u64>,
    /// Since when its majority has rested on followers that are in doubt, and take no entries.
    pub unheard_since: Option<Instant>,
    no_check_before: Instant,
}

impl Tenure {
    pub fn wake_at(&self) -> Instant {
        self.heartbeats.wake_at().min(self.leader_transfer.wake_at())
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

    pub(super) fn append(&mut self, command: &Command<'_>, block: Bytes) -> u64 {
        assert!(self.can_propose(), "only a leader proposes");
        let mut context = Vec::with_capacity(codec::encoded_bytes(command));
        codec::encode_into(command, &mut context);
        let entry = eraftpb::Entry { context: context.into(), data: block, ..Default::default() };
        assert!(
            self.raw.raft.append_entry(&mut [entry]),
            "the library is given no limit on what is uncommitted"
        );
        self.raw.raft.bcast_append();
        self.raw.raft.raft_log.last_index()
    }

    /// How many entries are in the log and not yet applied.
    pub fn entries_in_flight(&self) -> u64 {
        self.raw.raft.raft_log.last_index() - self.applied.index
    }

    /// Whether it leads, and has sent the entry at `index` to a follower that is well and has yet to store it.
    pub fn awaits_a_follower(&self, index: u64, peers: &dyn Peers) -> bool {
        let is_well = |node| node != self.me && peers.is_reachable(node) && !peers.is_slow(node);
        self.is_leader()
            && self.raw.raft.prs().iter().any(|(id, it)| {
                let is_sent = it.state == ProgressState::Replicate && it.next_idx > index;
                is_sent && it.matched < index && is_well(NodeId(*id))
            })
    }

    /// Tells the followers what is committed now, and not with the next entry.
    pub fn announce_commit(&mut self) {
        if self.is_leader() {
            self.raw.raft.bcast_append();
        }
    }

    pub(super) fn tenure(&mut self) -> &mut Tenure {
        let term = self.raw.raft.term;
        self.tenure.take_if(|tenure| tenure.term != term);
        self.tenure.get_or_insert_with(|| Tenure { term, ..Tenure::default() })
    }

    pub(super) fn mind_followers(&mut self, around: &mut Surroundings<'_>) {
        if !self.is_leader() {
            self.tenure = None;
            return;
        }
        self.mind_leader_transfer(around);
        self.check_if_deposed(around.now.instant);
        self.begin_round();
        self.send_fetched_entries();
        self.mind_heartbeats(around.now.instant, around.peers);
    }

    /// The library does not ask again by itself for entries that had to be read.
    fn send_fetched_entries(&mut self) {
        if !self.raw.store().was_kept_waiting.take() {
            return;
        }
        let raft = &mut self.raw.raft;
        let last = raft.raft_log.last_index();
        let lagging = raft.prs().iter().filter(|(id, it)| **id != raft.id && it.next_idx <= last);
        let mut lagging: Vec<_> = lagging.map(|(id, _)| *id).collect();
        lagging.sort_unstable();
        lagging.into_iter().for_each(|follower| raft.send_append(follower));
    }

    /// Followers depose a stalled leader. It has nothing more to send them, and may not hear its successor.
    fn check_if_deposed(&mut self, now: Instant) {
        if self.has_stalled_disk(now) && now >= self.tenure().no_check_before {
            self.tenure().no_check_before = now + BACKOFF;
            self.raw.ping();
        }
    }
}
