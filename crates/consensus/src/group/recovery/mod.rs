//! A group's side of the [`Inquiry`]: asking, answering, and holding back until it is over.

mod doubt;
mod tail;

use rand::Rng;
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{Instant, LogId, LogPosition, NodeId, Random, marks};

use super::Group;
use crate::log::memberships_after;
use crate::message::{Body, WireEntry};
use crate::recovery::inquiry::{
    Conclusion, DEMAND_LASTS, Footing, Inquiry, InquiryId, LogReport, NOTHING_WILL_DO, SKIPPED_TERMS,
};
use crate::{Membership, Misgivings, Peers, Surroundings, Trust};

impl Group {
    pub(super) fn start_with(&mut self, trust: Trust, now: Instant) {
        let doubted = trust == Trust::Doubted || self.log.is_demoted();
        if doubted || trust == Trust::Restarted {
            self.inquiry = Some(Inquiry::begin(
                (self.me, self.id),
                doubted,
                self.log.lost(),
                self.newest_members(),
                now,
            ));
        }
    }

    /// The disk has turned out to be old or damaged. Stops leading and voting until enough members have been
    /// heard and the log has caught up. A restart does not undo this.
    pub fn demote(&mut self, now: Instant) {
        marks::reached("replica demoted");
        self.log.set_demoted(true);
        self.forget_leader();
        self.start_with(Trust::Doubted, now);
    }

    /// The process has been suspended for long, so it asks where the members stand, as after a restart.
    pub fn on_woken(&mut self, now: Instant) {
        self.forget_leader();
        if !self.is_in_doubt() {
            self.start_with(Trust::Restarted, now);
        }
    }

    /// These may be members, whatever its disk says.
    pub fn hear_of(&mut self, nodes: &[NodeId]) {
        if let Some(inquiry) = &mut self.inquiry {
            nodes.iter().for_each(|node| inquiry.hear_of(*node));
        }
    }

    /// Its log has been deleted. The members may not know that, and call no more.
    pub fn ask_for_members(&mut self, nodes: &[NodeId]) {
        if let Some(inquiry) = &mut self.inquiry {
            nodes.iter().for_each(|node| inquiry.hear_of_any(*node));
        }
    }

    /// Whether only a disk that is in doubt says that the group has no other voter.
    pub fn is_alone(&self) -> bool {
        self.inquiry.as_ref().is_some_and(Inquiry::is_alone)
    }

    /// Whether its log is an old one that names no other voter, though the group has some. It would win any election.
    pub(super) fn is_outgrown(&self, inquiry: &Inquiry) -> bool {
        self.log.is_demoted()
            && self.members.voters == [self.me]
            && !matches!(self.id, LogId::Partition(_))
            && !inquiry.is_alone()
            && self.newest_members().1.voters == [self.me]
    }

    /// Whether it has yet to catch up after a start.
    pub fn is_recovering(&self) -> bool {
        self.inquiry.is_some() || self.replay_at != Instant::NEVER
    }

    /// Whether its owner has yet to be given the snapshot, or entries that were committed before the start.
    pub fn has_yet_to_replay(&self) -> bool {
        self.restored.is_some() || self.replay_at != Instant::NEVER
    }

    /// Whether it is recovering from a disk that was old or damaged.
    pub fn is_demoted(&self) -> bool {
        self.log.is_demoted()
    }

    /// `node` has started again, so it may have forgotten anything, and it leads nothing.
    pub fn on_peer_restarted(&mut self, node: NodeId) {
        self.note_not_leading(node);
        let next_index = self.last().index + 1;
        if let Some(progress) = self.raw.raft.mut_prs().get_mut(node.0) {
            // The library never lowers a match index by itself.
            *progress = raft::Progress::new(next_index, super::MAX_APPENDS_IN_FLIGHT);
        }
    }

    pub(super) fn on_inquire(
        &mut self,
        from: NodeId,
        demand: LogPosition,
        id: InquiryId,
        around: &mut Surroundings<'_>,
    ) {
        let (now, peers) = (around.now.instant, &mut *around.peers);
        self.note_not_leading(from);
        self.hear_of(&[from]);
        self.demands.retain(|_, (_, heard_at)| now - *heard_at < DEMAND_LASTS);
        self.demands.insert(from, (demand, now));
        // The asker may be waiting for this replica to campaign, while it trusts a leader that has resigned.
        if let Some(leader) = self.leader().filter(|leader| *leader != self.me) {
            self.send(leader, Body::StillLeading, peers);
        }
        let has_refused = |node| self.refusals.get(&node).is_some_and(|at| now - *at < REQUEST_TIMEOUT);
        let would_back = |node| is_able(node, peers) && !self.falls_short_for(node) && !has_refused(node);
        let is_unfit = !self.members.has_majority(|node| node == self.me || would_back(node))
            || self.awaits_repairing(now)
            || self.has_stalled_disk(now)
            // A write that finds no room is tried again and again, so no one sync of it seems slow.
            || (around.store.is_full() && peers.sync_time(self.me) >= REQUEST_TIMEOUT)
            || now < self.stands_aside_until;
        let is_cut_off = self.is_in_doubt() && self.misses_a_member(peers);
        // An asker that is in doubt waits for the longest log in any case.
        let is_sound = demand == LogPosition::default();
        let is_stranded = is_unfit || (is_cut_off && !(is_sound && self.pass_tail_on(from, peers)));
        let log = &self.raw.raft.raft_log;
        let report = LogReport {
            term: self.raw.raft.term,
            has_leader: self.leads_a_majority(now, peers),
            last: self.last(),
            committed: LogPosition { term: log.term(log.committed).unwrap_or(0), index: log.committed },
            lost: self.lost(self.inquiry.as_ref(), around.misgivings),
            is_stranded,
            members: self.newest_members(),
        };
        let answer = self.answer_with(id, Box::new(report), around.store);
        self.send(from, answer, peers);
    }

    pub(super) fn misses_a_member(&self, peers: &dyn Peers) -> bool {
        self.peers().any(|member| !peers.is_reachable(member))
    }

    fn falls_short_for(&self, member: NodeId) -> bool {
        self.demands.get(&member).is_some_and(|(demand, _)| self.last() < *demand)
    }

    /// Whether `member` takes no entries, because it is doubted and has yet to hear from everybody.
    pub(super) fn is_deaf(&self, member: NodeId, now: Instant) -> bool {
        self.demands
            .get(&member)
            .is_some_and(|(demand, at)| *demand == NOTHING_WILL_DO && now - *at < DEMAND_LASTS)
    }

    /// Only a replica that is listening takes part in Raft.
    pub(super) fn note_listening(&mut self, member: NodeId) {
        if self.demands.get(&member).is_some_and(|(demand, _)| *demand == NOTHING_WILL_DO) {
            self.demands.remove(&member);
        }
    }

    /// An answer to an earlier inquiry is void. Its sender may have dealt with another copy of this node since.
    pub(super) fn on_log_report(&mut self, from: NodeId, id: InquiryId, report: LogReport, footing: Footing) {
        // The log that it waits for may be damaged, and a repair can borrow only entries that are known to be committed.
        if report.is_stranded && self.is_in_doubt() && matches!(self.id, LogId::Partition(_)) {
            self.learn_committed(report.committed);
        }
        if let Some(inquiry) = self.inquiry.as_mut().filter(|inquiry| inquiry.id == id) {
            inquiry.on_answer(from, report, footing);
        }
    }

    fn newest_members(&self) -> (LogPosition, Membership) {
        if matches!(self.id, LogId::Partition(_)) {
            return (LogPosition::default(), self.members.clone());
        }
        match memberships_after(&self.log, self.applied.index).pop() {
            Some((position, members, _)) => (position, members),
            None => (self.applied, self.members.clone()),
        }
    }

    pub(super) fn mind_inquiry(&mut self, around: &mut Surroundings<'_>) {
        let Some(mut inquiry) = self.inquiry.take() else { return };
        // It may have forgotten whom it has followed.
        self.followed_term = self.followed_term.max(self.raw.raft.term);
        self.heed_misgivings(&mut inquiry, around.misgivings);
        let Misgivings { awaits_roll_call, is_exposed, is_unregistered, .. } = *around.misgivings;
        // Every member may have gone back with the metadata group, and they would use their offsets again.
        let awaits_a_controller = is_exposed
            && is_unregistered
            && matches!(self.id, LogId::Partition(_))
            && self.log.is_demoted()
            && !inquiry.has_a_sound_member();
        if !(awaits_roll_call || awaits_a_controller)
            && let Some(conclusion) = inquiry.conclude(around.now.instant, around.random)
        {
            let (Conclusion::Complete(term) | Conclusion::Partial(term)) = conclusion;
            self.count_as_voted_in(term);
            if let Conclusion::Partial(_) = conclusion {
                self.terms_in_doubt_below = self.raw.raft.term + SKIPPED_TERMS.start;
            }
            if inquiry.is_hopeless(self.last()) {
                marks::reached("every replica has lost committed entries");
                tracing::error!(log = ?self.id, "damage has taken saved entries from every replica: not going on");
            }
        }
        // Judged by the stored log, so that what it caught up with reaches the disk before the pardon.
        let stored = self.log.last_index();
        let stored = LogPosition { term: self.log.term(stored).unwrap_or(0), index: stored };
        if inquiry.is_satisfied_by(stored) && !self.is_outgrown(&inquiry) {
            if self.log.is_demoted() {
                marks::reached("demoted replica caught up");
                tracing::info!(log = ?self.id, "replica has caught up, and votes again");
                self.log.set_demoted(false);
            }
            return;
        }
        // Its log has won an election, so the inquiry is over. And one that asked would be taken to have resigned.
        if self.is_leader() {
            return;
        }
        let asked = inquiry.ask(around.now.instant);
        if !asked.is_empty() {
            for holder in inquiry.ask_for_tails(self.last(), self.leader().is_some(), around.peers) {
                self.ask_for_tail(holder, around.peers);
            }
        }
        for member in asked {
            if let Some(term) = inquiry.fence_for(member) {
                self.send(member, Body::Fence(term), around.peers);
            }
            self.send(member, question(&inquiry), around.peers);
        }
        self.inquiry = Some(inquiry);
    }

    /// Call this when an election is about to be held. Any sooner, it would depose a leader that is at work.
    pub(super) fn skip_terms_in_doubt(&mut self, random: &mut Random) -> bool {
        let term = self.raw.raft.term;
        let is_in_doubt = term < self.terms_in_doubt_below;
        if is_in_doubt {
            marks::reached("terms skipped");
            self.raw.raft.become_follower(term + random.random_range(SKIPPED_TERMS), raft::INVALID_ID);
        }
        is_in_doubt
    }

    fn count_as_voted_in(&mut self, term: u64) {
        let raft = &mut self.raw.raft;
        if term > raft.term {
            raft.become_follower(term, raft::INVALID_ID);
        }
        if raft.vote == raft::INVALID_ID && raft.term > 0 {
            raft.vote = self.me.0;
        }
    }

    /// Until it knows the term, even an acknowledgement could break a promise that it has forgotten.
    pub(super) fn may_listen(&self, from: NodeId, peers: &mut dyn Peers) -> bool {
        match &self.inquiry {
            Some(inquiry) if !inquiry.concluded || (inquiry.is_alone() && !inquiry.has_asked(from)) => {
                // A newcomer learns who the members are from the first one that calls.
                if !inquiry.has_asked(from) {
                    self.send(from, question(inquiry), peers);
                }
                false
            }
            _ => self.replay_at == Instant::NEVER,
        }
    }

    /// A rollback that left no trace can lead the others to commit new entries in place of saved ones. Raft would
    /// not notice, and this replica would go on serving records that its group disowns.
    pub(super) fn stop_if_forked(&self, after: LogPosition, entries: &[WireEntry], commit: u64) {
        if let Some(index) = self.fork_in(after, entries, commit) {
            panic!(
                "{:?} has forked at entry {index}: another node's disk went back in time, and saved entries may now \
                 be in this folder alone. See 'What cannot be detected' in docs/recovery.md",
                self.id
            );
        }
    }

    fn fork_in(&self, after: LogPosition, entries: &[WireEntry], commit: u64) -> Option<u64> {
        let committed_by_both = commit.min(self.raw.raft.raft_log.committed);
        let terms = std::iter::once(after.term).chain(entries.iter().map(|entry| entry.term));
        let is_common = |index, term| {
            self.raw.raft.raft_log.term(index).ok().is_none_or(|ours| ours == term || ours == 0)
        };
        (after.index..=committed_by_both)
            .zip(terms)
            .find(|(index, term)| !is_common(*index, *term))
            .map(|it| it.0)
    }

    /// Whether it may help a candidate, itself included, whose log ends at `last`.
    pub(super) fn may_back(&self, last: LogPosition, peers: &dyn Peers) -> bool {
        let allows = |inquiry: &Inquiry| {
            inquiry.concluded
                && last >= inquiry.floor(|node| is_able(node, peers))
                && inquiry.tails_beyond(last.max(self.last()), peers).is_empty()
                && !inquiry.shows_loss_after(last)
        };
        self.inquiry.as_ref().is_none_or(allows)
    }
}

/// A member whose disk has stalled neither campaigns nor votes, and may have nothing of this group's waiting to show
/// it.
pub(super) fn is_able(node: NodeId, peers: &dyn Peers) -> bool {
    peers.is_reachable(node) && !peers.has_stalled(node)
}

fn question(inquiry: &Inquiry) -> Body {
    Body::Inquire { demand: inquiry.demand(), id: inquiry.id }
}
