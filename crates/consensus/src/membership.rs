//! Who belongs to a group, and the single steps by which that changes.

use raft::eraftpb::{ConfChange, ConfChangeType, ConfState};
use serde::{Deserialize, Serialize};
use tidelog_protocol::NodeId;

/// The members of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Those whose majority decides, with the preferred leader first.
    pub voters: Vec<NodeId>,
    /// One that is catching up in order to become a voter.
    pub learner: Option<NodeId>,
}

impl Membership {
    /// A group of these voters.
    pub fn of(voters: &[NodeId]) -> Self {
        Self { voters: voters.to_vec(), learner: None }
    }

    /// Voters and learner.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().copied().chain(self.learner)
    }

    /// Whether `node` is a voter or the learner.
    pub fn contains(&self, node: NodeId) -> bool {
        self.iter().any(|member| member == node)
    }

    /// Whether the voters that pass `test` are a majority.
    pub fn has_majority(&self, test: impl Fn(NodeId) -> bool) -> bool {
        self.voters.iter().filter(|voter| test(**voter)).count() > self.voters.len() / 2
    }

    /// Whether `next` has a voter less and yet needs as many for a majority.
    pub(crate) fn loses_a_spare_in(&self, next: &Self) -> bool {
        next.voters.len() < self.voters.len() && next.voters.len() / 2 == self.voters.len() / 2
    }

    /// The next membership on the way to `wanted`, if there is a safe step to take now.
    ///
    /// A newcomer first catches up as a learner. A voter whose disk `is_gone` leaves before the newcomer is
    /// promoted. Any other leaves after, even if it is down: it may come back, and two voters can spare nobody.
    pub(crate) fn step_towards(
        &self,
        wanted: &[NodeId],
        leader: NodeId,
        is_current: impl Fn(NodeId) -> bool,
        is_gone: impl Fn(NodeId) -> bool,
    ) -> Option<Self> {
        let unwanted =
            || self.voters.iter().copied().filter(|voter| !wanted.contains(voter) && *voter != leader);
        let without = |leaving: NodeId| Self {
            voters: self.voters.iter().copied().filter(|voter| *voter != leaving).collect(),
            learner: self.learner,
        };
        // A voter that is gone leaves first, however current it seems: behind a cut link, it may not have been silent
        // for long. One that may come back leaves only once its replacement votes.
        let next = match (self.learner, wanted.iter().find(|node| !self.voters.contains(node))) {
            (Some(learner), _) if !wanted.contains(&learner) => Self::of(&self.voters),
            (Some(learner), _) if !is_current(learner) => return None,
            (Some(_), _) => match unwanted().find(|voter| is_gone(*voter)) {
                Some(lost) => without(lost),
                None => Self { voters: self.iter().collect(), learner: None },
            },
            (None, Some(newcomer)) => Self { voters: self.voters.clone(), learner: Some(*newcomer) },
            (None, None) => without(unwanted().min_by_key(|voter| is_current(*voter))?),
        };
        next.has_majority(is_current).then_some(next)
    }

    /// What Raft must be told to get from `self` to `next`.
    pub(crate) fn changes_to(&self, next: &Self) -> Vec<ConfChange> {
        let change =
            |change_type, node: NodeId| ConfChange { change_type, node_id: node.0, ..Default::default() };
        let promoted = next.voters.iter().filter(|voter| !self.voters.contains(voter));
        let enrolled = next.learner.filter(|learner| self.learner != Some(*learner));
        let removed = self.iter().filter(|member| !next.contains(*member));
        (promoted.map(|voter| change(ConfChangeType::AddNode, *voter)))
            .chain(enrolled.map(|learner| change(ConfChangeType::AddLearnerNode, learner)))
            .chain(removed.map(|member| change(ConfChangeType::RemoveNode, member)))
            .collect()
    }

    pub(crate) fn conf_state(&self) -> ConfState {
        ConfState::from((self.voters.iter().map(|voter| voter.0), self.learner.map(|learner| learner.0)))
    }
}

#[cfg(test)]
mod tests;
