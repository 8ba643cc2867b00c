//! What ends a replica's doubt of its disk, other than hearing every member, and what it waits for meanwhile.

use tidelog_protocol::timing::CONNECT_TIMEOUT;
use tidelog_protocol::{Instant, LogId, LogPosition, NodeId, marks};
use tidelog_storage::{Lost, Store};

use super::is_able;
use crate::group::Group;
use crate::message::Body;
use crate::recovery::inquiry::{COPIED_END, Inquiry, InquiryId, LogReport, UNKNOWN_END};
use crate::{Misgivings, Peers, Wait};

impl Group {
    /// Whether it may have forgotten a promise, with or without a sign of that.
    pub fn is_in_doubt(&self) -> bool {
        self.inquiry.as_ref().is_some_and(Inquiry::is_in_doubt)
    }

    /// A member has vouched for this very disk. Any sign that it is old counts for more.
    pub fn on_vouched_for(&mut self, witness: NodeId) {
        if let Some(inquiry) = self.inquiry.as_mut().filter(|_| !self.log.is_demoted()) {
            marks::reached("a witness vouched for a disk");
            inquiry.on_vouched_for(witness);
        }
    }

    pub(in crate::group) fn answer_with(&self, id: InquiryId, report: Box<LogReport>, store: &Store) -> Body {
        let is_term_saved = self.log.hard_state().term == report.term && self.term_write <= store.durable();
        if self.is_in_doubt() || !is_term_saved {
            return Body::LogReport(id, report);
        }
        let has_settled_members = matches!(self.id, LogId::Partition(_))
            || (self.members_are_vouched_for && report.members.1 == self.members);
        Body::SoundReport { id, report, has_settled_members }
    }

    pub(in crate::group) fn on_fence(&mut self, term: u64) {
        if term > self.raw.raft.term {
            self.raw.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    pub(in crate::group) fn heed_misgivings(&self, inquiry: &mut Inquiry, misgivings: &Misgivings) {
        // A partition does not go on, since it would use the offsets of what it has lost again. Its seal is forced.
        // But one that was planned later has had nothing from that member.
        if let LogId::Partition(id) = self.id {
            let earlier = misgivings.last_partitions.iter().filter(|(_, last)| *last < id);
            earlier.for_each(|(member, _)| inquiry.give_up(*member));
        } else {
            misgivings.given_up.iter().for_each(|member| inquiry.give_up(*member));
        }
        let named = misgivings.unmet_witnesses.range((self.id, NodeId(0))..=(self.id, NodeId(u64::MAX)));
        inquiry.unmet_witnesses = named.map(|(_, witness)| *witness).collect();
        inquiry.lost = self.lost(Some(inquiry), misgivings);
    }

    /// What its log has lost. A cut does not count if some log is known to go as far as this one did. A member that was
    /// merely in touch at the time may have missed the last writes.
    pub(in crate::group) fn lost(&self, inquiry: Option<&Inquiry>, misgivings: &Misgivings) -> Lost {
        let is_reached =
            |end: &LogPosition| self.last() >= *end || inquiry.is_some_and(|it| it.best_answer() >= *end);
        let is_sole = self.members.voters == [self.me];
        let may_have_grown = misgivings.is_exposed && is_sole && !matches!(self.id, LogId::Partition(_));
        let is_cut_short = may_have_grown
            || misgivings.loss.as_ref().is_some_and(|loss| {
                let is_accepted = loss.is_accepted && !matches!(self.id, LogId::Partition(_));
                (loss.is_certain || is_sole)
                    && !is_accepted
                    && !loss.ends.get(&self.id).is_some_and(is_reached)
            });
        let known = self.log.lost();
        let is_copy = misgivings.loss.as_ref().is_some_and(|loss| {
            loss.is_copy && !loss.is_certain && (!loss.is_accepted || matches!(self.id, LogId::Partition(_)))
        });
        match self.log.is_demoted() {
            true if is_cut_short => Lost { last: UNKNOWN_END, ..known },
            true if is_copy => Lost { last: known.last.max(COPIED_END), ..known },
            _ => known,
        }
    }

    /// Whether it elects nobody because most members' files are copies. They may be an old backup, so the group goes on only
    /// after a jump.
    pub fn rests_on_copies(&self) -> bool {
        self.inquiry.as_ref().is_some_and(Inquiry::rests_on_copies)
    }

    /// Whether it leads, and enough members are listening for it to commit.
    pub(in crate::group) fn leads_a_majority(&self, now: Instant, peers: &dyn Peers) -> bool {
        let listens = |node| node == self.me || (peers.is_reachable(node) && !self.is_deaf(node, now));
        self.is_leader() && self.members.has_majority(listens)
    }

    /// A leader that stayed would hold every question for as long as the doubt lasts.
    pub(in crate::group) fn has_long_gone_unheard(&mut self, now: Instant, peers: &dyn Peers) -> bool {
        if !self.is_leader() {
            return false;
        }
        let is_unheard = !self.leads_a_majority(now, peers);
        let since = &mut self.tenure().unheard_since;
        *since = is_unheard.then(|| since.unwrap_or(now));
        since.is_some_and(|since| now - since >= CONNECT_TIMEOUT)
    }

    /// What it waits for, if doubt of some member's disk is why the group commits nothing.
    pub fn wait(&self, now: Instant, misgivings: &Misgivings, peers: &dyn Peers) -> Option<Wait> {
        let answers =
            || self.inquiry.iter().flat_map(|it| it.members().filter_map(|node| it.answer_of(node)));
        let is_led_elsewhere = |inquiry: &Inquiry| {
            inquiry
                .members()
                .any(|it| is_able(it, peers) && inquiry.answer_of(it).is_some_and(|it| it.has_leader))
        };
        if self.leads_a_majority(now, peers) || self.inquiry.as_ref().is_some_and(is_led_elsewhere) {
            return None;
        }
        let mut silent: Vec<_> = self.inquiry.iter().flat_map(|it| it.awaited(self.last())).collect();
        // A follower cannot tell whether its leader has a majority.
        let follows = self.leader().is_some_and(|leader| leader != self.me);
        if !self.is_in_doubt() && !follows && self.members.iter().any(|member| self.is_deaf(member, now)) {
            // That member's word may be from before a node was given up. If it still waits for that, it says so itself.
            silent =
                self.members.voters.iter().copied().filter(|it| !misgivings.given_up.contains(it)).collect();
        }
        // A witness must save that it has met this run.
        let is_witness = |node| self.inquiry.iter().flat_map(Inquiry::awaited_witnesses).any(|it| it == node);
        let is_heard = |node| if is_witness(node) { is_able(node, peers) } else { peers.is_reachable(node) };
        silent.retain(|member| *member != self.me && !is_heard(*member));
        let cut_short = self.inquiry.as_ref().map(Inquiry::cut_short).unwrap_or_default();
        // To end the wait would force a seal, which needs every replica, though it may have answered before it went.
        if matches!(self.id, LogId::Partition(_)) && !(silent.is_empty() && cut_short.is_empty()) {
            let is_away = |it: &NodeId| *it != self.me && !peers.is_reachable(*it) && !silent.contains(it);
            silent.extend(Vec::from_iter(self.members.iter().filter(is_away)));
        }
        let last_index = answers().map(|answer| answer.last.index).fold(self.last().index, u64::max);
        (!silent.is_empty() || !cut_short.is_empty()).then_some(Wait { silent, cut_short, last_index })
    }
}
