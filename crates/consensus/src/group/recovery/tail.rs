//! A replica that may not lead passes the end of its log on, to a member that may.
//!
//! One in doubt cannot lead until it has heard every member, so a cut link would have the others go on without its last
//! entries. Those may be saved ones, if a snapshot has taken a member back together with its memory. And one that reaches
//! no majority votes for no shorter log, though the only member that does reach one may need its vote. One that
//! cannot lead for any other reason is asked for its tail by members that have just started, and is given a moment.
//!
//! Its log is a prefix of that of the leader which made its last entry. So what it sends in that term is an append that
//! the leader could have sent, and Raft is safe with one of those however late it comes.

use raft::eraftpb::{self, MessageType};
use raft::{GetEntriesContext, StateRole, Storage};
use tidelog_protocol::{Instant, LogPosition, NodeId, codec, marks};

use crate::Peers;
use crate::group::{Group, MAX_APPEND_BYTES};
use crate::log::Command;
use crate::message::{Body, Raft};
use crate::recovery::inquiry::{InquiryId, LogReport};

impl Group {
    /// Sends `member`, which has just asked, what it lacks. Returns whether it should wait for that, however long it takes.
    pub(in crate::group) fn pass_tail_on(&self, member: NodeId, peers: &mut dyn Peers) -> bool {
        let last = self.last();
        let Some(theirs) = self.inquiry.as_ref().and_then(|it| it.answer_of(member)) else { return true };
        if theirs.has_leader || theirs.last >= last {
            return false;
        }
        // A leader has replaced entries in this turn. The stored ones must not be sent in its name.
        if self.raw.store().term(last.index) != Ok(last.term) {
            return true;
        }
        let is_common = |at: &LogPosition| self.raw.store().term(at.index) == Ok(at.term);
        let after = [theirs.last, theirs.committed].into_iter().find(is_common);
        if let Some(append) = after.and_then(|after| self.tail_after(after)) {
            marks::reached("a replica in doubt passed its last entries on");
            self.send(member, Body::Raft(last.term, append), peers);
            self.send(member, Body::Resigned, peers);
        }
        true
    }

    /// Sends a `candidate` that it is about to refuse what that lacks, if its log ends at `theirs`.
    pub(in crate::group) fn help_candidate(
        &self,
        candidate: NodeId,
        theirs: LogPosition,
        now: Instant,
        peers: &mut dyn Peers,
    ) {
        // To win itself it needs a third member's vote, which a full or hung disk may never give.
        let is_stuck =
            self.is_adrift(now) && !self.members.has_majority(|node| node == self.me || node == candidate);
        let (last, is_stored) =
            (self.last(), |at: LogPosition| self.raw.store().term(at.index) == Ok(at.term));
        if theirs < last
            && self.leader().is_none()
            && (is_stuck || !self.reaches_a_majority(peers))
            && is_stored(last)
            && let Some(after) = self.last_not_after(theirs).filter(|it| is_stored(*it))
            && let Some(append) = self.tail_after(after)
        {
            marks::reached("a replica that reaches no majority passed its last entries on");
            self.send(candidate, Body::Raft(last.term, append), peers);
            self.send(candidate, Body::Resigned, peers);
        }
    }

    /// The last entry that a log which ends at `theirs` can share with this one. If it does not, it rejects what follows.
    fn last_not_after(&self, theirs: LogPosition) -> Option<LogPosition> {
        let log = &self.raw.raft.raft_log;
        let (index, term) = log.find_conflict_by_term(theirs.index.min(log.last_index()), theirs.term);
        Some(LogPosition { term: term?, index })
    }

    pub(in crate::group) fn ask_for_tail(&self, holder: NodeId, peers: &mut dyn Peers) {
        if self.leader().is_none() {
            let log = &self.raw.raft.raft_log;
            let committed = LogPosition { term: log.term(log.committed).unwrap_or(0), index: log.committed };
            let report = LogReport { last: self.last(), committed, ..LogReport::default() };
            self.send(holder, Body::LogReport(InquiryId::NONE, Box::new(report)), peers);
        }
    }

    /// A stalled disk is not read. Entries that are not known to be committed are in memory.
    pub(in crate::group) fn on_tail_request(&self, from: NodeId, theirs: &LogReport, peers: &mut dyn Peers) {
        let (last, is_stored) =
            (self.last(), |at: &LogPosition| self.raw.store().term(at.index) == Ok(at.term));
        if theirs.last < last
            && !self.is_leader()
            && is_stored(&last)
            && let Some(after) = [theirs.last, theirs.committed].into_iter().find(is_stored)
            && (after.index >= self.raw.raft.raft_log.committed || !peers.has_stalled(self.me))
            && let Some(append) = self.tail_after(after)
        {
            marks::reached("a replica that cannot lead was asked for its last entries");
            self.send(from, Body::Raft(last.term, append), peers);
            self.send(from, Body::Resigned, peers);
        }
    }

    /// Whether `message` is such an append, from a term that is over, and would replace nothing that a leader may count on.
    pub(in crate::group) fn is_late_tail(&self, from: NodeId, term: u64, message: &Raft) -> bool {
        // Any later term has seen only elections here. So it could as well have had the append before those, and lost the answer.
        let may_replace = |after: LogPosition| {
            self.followed_term <= term
                && self.terms_in_doubt_below <= term
                && self.last().term < term
                && after.index >= self.raw.raft.raft_log.committed
                && self.inquiry.is_none()
        };
        matches!(message, Raft::Append { after, commit: 0, .. } if *after == self.last() || may_replace(*after))
            && term < self.raw.raft.term
            && self.leader().is_none()
            && (self.raw.raft.state == StateRole::PreCandidate
                || self.inquiry.as_ref().is_some_and(|inquiry| inquiry.answer_of(from).is_some()))
    }

    /// It overwrites nothing that a later leader knows of, and is not acknowledged, so it breaks no promise that was made in a later term.
    pub(in crate::group) fn take_late_tail(&mut self, from: NodeId, append: Raft) {
        marks::reached("a replica took the last entries of an earlier term");
        let queued = self.raw.raft.msgs.len();
        let _ = self.raw.step(append.into_library(from, self.me, self.raw.raft.term));
        self.raw.raft.msgs.truncate(queued);
        self.forget_leader();
    }

    fn tail_after(&self, after: LogPosition) -> Option<Raft> {
        let (low, high) = (after.index + 1, self.log.last_index() + 1);
        let context = GetEntriesContext::empty(false);
        let entries = (low < high).then(|| self.raw.store().entries(low, high, MAX_APPEND_BYTES, context))?;
        // A change of members needs word that the one before is committed, and this append says nothing of commits.
        let is_change =
            |it: &eraftpb::Entry| matches!(codec::decode(&it.context), Ok(Command::Members { .. }));
        let entries: Vec<_> = entries.ok()?.into_iter().take_while(|it| !is_change(it)).collect();
        Raft::from_library(eraftpb::Message {
            msg_type: MessageType::MsgAppend,
            log_term: after.term,
            index: after.index,
            entries: entries.into(),
            ..Default::default()
        })
    }
}
