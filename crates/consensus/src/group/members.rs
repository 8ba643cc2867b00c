//! Replacing members, a step at a time, and letting those go that have been removed. A partition does neither.

use bytes::Bytes;
use tidelog_protocol::{LogPosition, NodeId, marks};

use super::Group;
use crate::log::Command;
use crate::message::Body;
use crate::recovery::inquiry::InquiryId;
use crate::{Membership, Peers, Surroundings};

impl Group {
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
            self.transfer_leadership(None, around);
            return;
        }
        // The library hangs if a leader removes itself, so that is left to its successor.
        if !wanted.contains(&self.me) && self.transfer_leadership_to_one_of(wanted, around) {
            return;
        }
        let is_current = |node| node == self.me || self.keeps_up(node, around.peers);
        match self.members.step_towards(wanted, self.me, is_current, is_gone) {
            Some(next) if self.members.loses_a_spare_in(&next) && !self.call_the_roll(&next) => {}
            Some(next) => {
                marks::reached("membership changed");
                tracing::info!(log = ?self.id, members = ?next, "changing a group's members");
                self.propose_members(next);
            }
            None if self.members_are_vouched_for => self.tenure().roll_call = None,
            None => self.propose_members(self.members.clone()),
        }
    }

    fn propose_members(&mut self, next: Membership) {
        let missing = |all: &[NodeId], from: &[NodeId]| all.iter().filter(|it| !from.contains(it)).count();
        let changes =
            missing(&next.voters, &self.members.voters) + missing(&self.members.voters, &next.voters);
        assert!(changes <= 1, "old and new majorities overlap only if one voter changes at a time");
        assert!(next.voters.contains(&self.me), "a leader never proposes its own removal");
        let index = self.append(&Command::Members { next, committed: self.applied.index }, Bytes::new());
        let tenure = self.tenure();
        (tenure.last_change_of_members, tenure.roll_call) = (index, None);
    }

    /// Whether a majority of `next` has taken an entry that was made in order to ask. A voter that has just died
    /// seems current for a while, and the one that leaves might be all that keeps the group alive.
    fn call_the_roll(&mut self, next: &Membership) -> bool {
        let Some(index) = self.tenure().roll_call else {
            self.propose_members(self.members.clone());
            let tenure = self.tenure();
            tenure.roll_call = Some(tenure.last_change_of_members);
            return false;
        };
        next.has_majority(|voter| self.raw.raft.prs().get(voter.0).is_some_and(|it| it.matched >= index))
    }

    pub(super) fn change_members(&mut self, next: Membership) {
        self.members_are_vouched_for = next == self.members;
        self.members = next;
        self.tell_library_of_members();
    }

    /// A voter may be elected with its own removal in its log, and may be the only one that can be. The
    /// library cannot lead from outside the group, so it hears of the removal once the leader has handed over.
    pub(super) fn tell_library_of_members(&mut self) {
        if self.library_members != self.members && !self.is_outgoing_leader() {
            for change in self.library_members.changes_to(&self.members) {
                self.raw.apply_conf_change(&change).expect("each step leaves the group a voter");
            }
            self.library_members = self.members.clone();
        }
    }

    /// It leads without a vote, and only until a voter has caught up and taken over.
    pub(super) fn is_outgoing_leader(&self) -> bool {
        self.is_leader() && !self.members.voters.contains(&self.me)
    }

    /// Whether the last change of members is over. Until then, earlier members may be needed for an election.
    pub fn has_settled_members(&self) -> bool {
        self.members_are_vouched_for
    }

    /// Whether it has proposed members that it has yet to apply.
    pub fn is_changing_members(&self) -> bool {
        self.tenure.as_ref().is_some_and(|tenure| tenure.last_change_of_members > self.applied.index)
    }

    /// Tells a node that is looking for the group that it is no member, if that is so.
    pub(super) fn dismiss_if_removed(&self, node: NodeId, peers: &mut dyn Peers) {
        if !self.members.contains(node) && self.members_are_vouched_for {
            self.send(node, Body::Dismissed { index: self.applied.index }, peers);
        }
    }

    /// Tells a node that still counts this replica as a voter that its removal is committed. Nobody else may
    /// know, and if its log is the longest, it could then neither campaign nor vote.
    pub(super) fn say_if_removed(&self, node: NodeId, peers: &mut dyn Peers) {
        if !self.members.contains(self.me) {
            self.send(node, Body::Committed(self.applied), peers);
        }
    }

    /// Asks `voters` whether the group has gone on without this replica, since it would not be told.
    pub fn ask_if_dismissed(&self, voters: &[NodeId], peers: &mut dyn Peers) {
        // A leader that asked would be taken for having resigned.
        if !self.is_leader() {
            voters.iter().for_each(|voter| {
                self.send(
                    *voter,
                    Body::Inquire { demand: LogPosition::default(), id: InquiryId::default() },
                    peers,
                )
            });
        }
    }

    /// Whether the group has gone on without this replica, so that nobody needs to hear from it.
    pub fn is_dismissed(&self) -> bool {
        self.dismissed_at.is_some_and(|index| index >= self.log.last_index()) && !self.is_leader()
    }
}
