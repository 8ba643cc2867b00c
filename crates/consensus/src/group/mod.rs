//! One replica of one Raft group.
//!
//! [`progress`] moves every entry from the library to the disk, the peers and the owner, which is all
//! that a [`steady`] group does. The other files are
//! what happens less often: an [`election`], a [`recovery`] after a start, a change of [`members`], and a
//! leader's duties, which begin in [`leading`].

mod commits;
mod confirming;
mod election;
mod heartbeats;
mod leader_transfer;
mod leading;
mod members;
mod progress;
mod recovery;
mod snapshots;
mod steady;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;

use bytes::Bytes;
use raft::{RawNode, StateRole};
use tidelog_protocol::{Instant, LogId, LogPosition, NodeId, codec, marks};
use tidelog_storage::Log;

pub use self::confirming::Round;
use self::leading::Tenure;
pub use self::progress::Committed;
use self::progress::Unsynced;
use crate::log::{Image, RaftLog, memberships_after};
use crate::message::{Body, Raft};
use crate::recovery::inquiry::{Footing, Inquiry, InquiryId};
use crate::{Membership, Message, Peers, Surroundings, Trust};

/// With [`MAX_APPENDS_IN_FLIGHT`], this bounds what a slow follower can have queued for it.
const MAX_APPEND_BYTES: u64 = 256 << 10;
const MAX_APPENDS_IN_FLIGHT: usize = 16;

/// The library's own log is far too chatty for hundreds of groups.
static SILENT: LazyLock<slog::Logger> = LazyLock::new(|| slog::Logger::root(slog::Discard, slog::o!()));

/// One replica of one Raft group.
///
/// Give it what arrives with [`receive`](Self::receive), and then call [`advance`](Self::advance). Call that
/// too when the store has synced or has fetched entries for it, when a member's reachability changes, and at
/// [`wake_at`](Self::wake_at).
pub struct Group {
    id: LogId,
    me: NodeId,
    raw: RawNode<RaftLog>,
    log: Log,
    /// As of `applied`.
    members: Membership,
    /// A later entry has vouched for `members`, so a majority would know them even after a restart. Until
    /// then the group may yet need the vote of one that it has removed.
    members_are_vouched_for: bool,
    /// What the library has been told, which is the same unless a leader has applied its own removal.
    library_members: Membership,
    applied: LogPosition,
    /// A state that the owner has yet to be given.
    restored: Option<Bytes>,
    unsynced: VecDeque<Unsynced>,
    /// The library's term, vote and commit index, when they were last compared with the log's.
    library_state: (u64, u64, u64),
    /// The latest that it has been sent.
    commit_notice: LogPosition,
    /// The commit that it had heard of when it last asked for notices, and when that was.
    commits_wanted: Cell<(LogPosition, Instant)>,
    is_steady: bool,
    /// Present from a start until the replica has caught up.
    inquiry: Option<Inquiry>,
    /// A member that the inquiry did not hear may have held these terms, so it elects nobody in them.
    terms_in_doubt_below: u64,
    /// The write that holds its term.
    term_write: u64,
    /// The members that have refused it a pre-vote, and when each last did.
    refusals: BTreeMap<NodeId, Instant>,
    /// The least log that each member would back when it last inquired, and when that was.
    demands: BTreeMap<NodeId, (LogPosition, Instant)>,
    /// Present while it leads.
    tenure: Option<Tenure>,
    leaderless_since: Instant,
    /// Its term, and about when that became durable.
    term_began: (u64, Instant),
    /// No leader of a later term than this has counted on its log.
    followed_term: u64,
    /// When to campaign, if there is still no leader.
    campaign_at: Instant,
    early_pre_vote: Option<election::EarlyPreVote>,
    /// It has resigned because its log is damaged, and leaves elections to the others until then.
    stands_aside_until: Instant,
    /// The term whose leader has asked it to take over, and until when that leader will wait.
    invitation: Option<(u64, Instant)>,
    /// When to go on replaying the log, after a start.
    replay_at: Instant,
    /// What its owner has unpacked since it began to advance.
    unpacked_bytes: usize,
    /// Set while committed entries wait because that was too much.
    apply_at: Instant,
    /// It cannot until the store has read them.
    replay_awaits_entries: bool,
    bytes_since_snapshot: u64,
    snapshot_bytes: u64,
    /// One is due, as soon as all that is applied is durable.
    awaits_snapshot: bool,
    /// An index at which it has been told that it is no member. Any later entry may have made it one again.
    dismissed_at: Option<u64>,
}

impl Group {
    /// Takes up the log `id`. Its members are those in its snapshot, or else `voters`.
    pub fn open(id: LogId, voters: &[NodeId], trust: Trust, around: &mut Surroundings<'_>) -> Self {
        let (me, log) = (around.store.node(), around.store.log(id));
        let snapshot =
            log.snapshot().and_then(|saved| Some((saved.position, codec::decode(&saved.state).ok()?)));
        let (applied, members, restored) = match snapshot {
            Some((position, Image { members, state })) => (position, members, Some(state)),
            None => (LogPosition::default(), Membership::of(voters), None),
        };
        let vouched = memberships_after(&log, log.committed()).into_iter().map(|(.., committed)| committed);
        let commit = vouched.fold(log.committed(), u64::max);
        log.set_being_replayed(applied.index < commit);
        let config = raft::Config {
            id: me.0,
            // The library cannot survive a failed read, so the committed part is replayed around it.
            applied: commit,
            pre_vote: true,
            max_size_per_msg: MAX_APPEND_BYTES,
            max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
            // Followers learn of a commit from the next append, which halves the messages under load.
            skip_bcast_commit: true,
            ..Default::default()
        };
        let raw = RawNode::new(&config, RaftLog::new(log.clone(), &members, commit), &SILENT);
        let raw = raw.expect("the configuration is constant and valid");
        let mut group = Self {
            id,
            me,
            library_state: (raw.raft.term, raw.raft.vote, raw.raft.raft_log.committed),
            commit_notice: LogPosition::default(),
            commits_wanted: Cell::default(),
            is_steady: false,
            raw,
            log,
            members_are_vouched_for: false,
            library_members: members.clone(),
            members,
            applied,
            snapshot_bytes: restored.as_ref().map_or(0, |state| state.len() as u64),
            restored,
            unsynced: VecDeque::new(),
            inquiry: None,
            terms_in_doubt_below: 0,
            term_write: 0,
            refusals: BTreeMap::new(),
            demands: BTreeMap::new(),
            tenure: None,
            leaderless_since: around.now.instant,
            term_began: Default::default(),
            followed_term: 0,
            campaign_at: Instant::NEVER,
            early_pre_vote: None,
            stands_aside_until: Instant::default(),
            invitation: None,
            unpacked_bytes: 0,
            apply_at: Instant::NEVER,
            replay_at: if applied.index < commit { around.now.instant } else { Instant::NEVER },
            replay_awaits_entries: false,
            bytes_since_snapshot: 0,
            awaits_snapshot: false,
            dismissed_at: None,
        };
        group.start_with(trust, around.now.instant);
        group.followed_term = group.raw.raft.term;
        if let Some(mut inquiry) = group.inquiry.take() {
            group.heed_misgivings(&mut inquiry, around.misgivings);
            group.inquiry = Some(inquiry);
        }
        group
    }

    /// Takes a message from the replica on `from`.
    pub fn receive(&mut self, from: NodeId, Message(body): Message, around: &mut Surroundings<'_>) {
        let (leader, is_routine) = (self.leader(), self.is_routine(&body));
        if matches!(body, Body::Inquire { .. } | Body::Raft(_, Raft::AskVote { .. })) {
            self.dismiss_if_removed(from, around.peers);
            self.say_if_removed(from, around.peers);
        }
        match body {
            Body::Inquire { demand, id } => self.on_inquire(from, demand, id, around),
            Body::LogReport(InquiryId::NONE, report) => self.on_tail_request(from, &report, around.peers),
            Body::LogReport(id, report) => self.on_log_report(from, id, *report, Footing::Unknown),
            Body::SoundReport { id, report, has_settled_members } => {
                let footing = if has_settled_members { Footing::Settled } else { Footing::Sound };
                self.on_log_report(from, id, *report, footing)
            }
            Body::Fence(term) => self.on_fence(term),
            Body::Dismissed { index } => {
                self.dismissed_at = Some(index).filter(|at| *at >= self.log.last_index())
            }
            Body::Committed(position) => _ = self.learn_committed(position),
            Body::StillLeading => self.on_still_leading(from, around.peers),
            Body::Resigned => self.note_not_leading(from),
            Body::Raft(term, message) => self.on_raft(from, term, message, around),
            Body::CommitNotice(commit) if leader == Some(from) => {
                self.commit_notice = self.commit_notice.max(commit)
            }
            Body::CommitNotice(_) => {}
            Body::WantCommits => self.on_want_commits(from),
        }
        self.is_steady &= is_routine && self.leader() == leader;
    }

    fn on_raft(&mut self, from: NodeId, mut term: u64, mut message: Raft, around: &mut Surroundings<'_>) {
        if !self.may_listen(from, around.peers) || term == 0 {
            return;
        }
        if self.is_late_tail(from, term, &message) {
            return self.take_late_tail(from, message);
        }
        self.note_listening(from);
        if !matches!(message, Raft::AskVote { .. } | Raft::Vote { .. }) {
            self.followed_term = self.followed_term.max(term);
        }
        match &mut message {
            Raft::AskVote { pre_vote, last } if !self.may_vote((from, term), *pre_vote, *last, around) => {
                return;
            }
            // A handover with every member in reach has no term to fear, and must not be spoilt.
            Raft::AskVote { pre_vote, .. }
                if term < self.terms_in_doubt_below && (*pre_vote || self.misses_a_member(around.peers)) =>
            {
                self.skip_terms_in_doubt(around.random);
            }
            Raft::Vote { pre_vote: true, granted: true }
                if self.raw.raft.state == StateRole::PreCandidate
                    && self.skip_terms_in_doubt(around.random) =>
            {
                self.campaign_at = around.now.instant;
                return;
            }
            Raft::Vote { pre_vote: true, granted: false } if term <= self.raw.raft.term => {
                self.refusals.insert(from, around.now.instant);
            }
            Raft::Append { after, commit, entries } => self.stop_if_forked(*after, entries, *commit),
            Raft::HeartbeatAck { .. } if !self.heeds_heartbeat_from(from) => return,
            Raft::TakeOver if around.reluctant => return,
            Raft::TakeOver if !self.may_campaign(around.peers) => {
                return self.take_over_soon(term, around.now.instant);
            }
            Raft::TakeOver => {
                self.give_election_time(around);
                if term == self.raw.raft.term && self.skip_terms_in_doubt(around.random) {
                    term = self.raw.raft.term;
                }
            }
            // The leader remembers more of our log than we do. It will hear of our new boot, but the
            // library would panic now, and entries that we do have may not be the ones it means.
            Raft::Heartbeat { commit, .. } if *commit > self.raw.raft.raft_log.last_index() => {
                marks::reached("heartbeat beyond the log");
                *commit = 0;
            }
            _ => {}
        }
        // The only error is for an answer from a stranger, which is rightly ignored.
        let _ = self.raw.step(message.into_library(from, self.me, term));
    }

    fn send(&self, to: NodeId, body: Body, peers: &mut dyn Peers) {
        peers.send(to, self.id, Message(body));
    }

    /// When [`advance`](Self::advance) next has work, if nothing else happens.
    pub fn wake_at(&self) -> Instant {
        let inquiry = self.inquiry.as_ref().map_or(Instant::NEVER, |inquiry| inquiry.next_ask);
        let tenure = self.tenure.as_ref().map_or(Instant::NEVER, Tenure::wake_at);
        let replay = if self.replay_awaits_entries { Instant::NEVER } else { self.replay_at };
        inquiry.min(tenure).min(self.campaign_at).min(replay).min(self.apply_at)
    }

    /// It should be advanced when the store has synced this.
    pub fn awaited_write(&self) -> Option<u64> {
        self.unsynced.front().map(|oldest| oldest.write)
    }

    /// Which group it is.
    pub fn id(&self) -> LogId {
        self.id
    }

    /// The node that this replica is on.
    pub fn me(&self) -> NodeId {
        self.me
    }

    /// Who it believes leads.
    pub fn leader(&self) -> Option<NodeId> {
        Some(NodeId(self.raw.raft.leader_id)).filter(|leader| leader.0 != raft::INVALID_ID)
    }

    /// The term in which it leads, once it has applied every earlier term's entries. Any of those may
    /// change what is allowed, so until then the owner must not decide anything.
    pub fn leading_term(&self) -> Option<u64> {
        let term = self.raw.raft.term;
        let informed = self.applied.term == term;
        (self.is_leader() && informed).then_some(term)
    }

    fn is_leader(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    /// Its log, and the index of the last entry applied.
    pub fn applied_log(&self) -> (&Log, u64) {
        (&self.log, self.applied.index)
    }

    /// Its members, as of the last entry applied.
    pub fn members(&self) -> &Membership {
        &self.members
    }

    /// The nodes whose reachability matters to it.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        let asked = self.inquiry.iter().flat_map(Inquiry::members);
        self.members.iter().chain(asked).chain(self.leader()).filter(|node| *node != self.me)
    }

    /// The last entry that the owner was given.
    pub fn applied(&self) -> LogPosition {
        self.applied
    }

    fn last(&self) -> LogPosition {
        let log = &self.raw.raft.raft_log;
        LogPosition { term: log.last_term(), index: log.last_index() }
    }
}
