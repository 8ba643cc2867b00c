//! What the checks, the nemesis and the scenarios can see of a replica.

use std::fmt;

use tidelog_node::{Group, Phase, ReplicaView};
use tidelog_protocol::{Digest, LogId, LogPosition, NodeId, Offset};

/// One replica of one Raft group, at the end of its node's last turn.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaState {
    /// Its group.
    pub log: LogId,
    /// The last entry that it has applied.
    pub applied: LogPosition,
    /// The term in which it leads, once it may decide things.
    pub leading_term: Option<u64>,
    /// Whether it has yet to catch up after a start.
    pub is_recovering: bool,
    /// Whether it distrusts its own disk.
    pub is_demoted: bool,
    /// The voters, as it knows them.
    pub voters: Vec<NodeId>,
    /// Whether the last change to them is over.
    pub has_settled_voters: bool,
    /// For a partition: where it is in its life.
    pub phase: Option<Phase>,
    /// For a partition: one past its last record, and the digest of them all.
    pub content: (Offset, Digest),
    /// For a partition: the size of its records.
    pub bytes: u64,
}

/// Judged here too, so that a mistake in the group's own judgement changes what it does and not what is seen.
fn leading_term(group: &Group) -> Option<u64> {
    group.leading_term().filter(|term| *term == group.applied().term)
}

impl ReplicaState {
    pub(crate) fn of(ReplicaView { group, partition, bytes, .. }: ReplicaView<'_>) -> Self {
        Self {
            log: group.id(),
            bytes,
            applied: group.applied(),
            leading_term: leading_term(group),
            is_recovering: group.is_recovering(),
            is_demoted: group.is_demoted(),
            voters: group.members().voters.clone(),
            has_settled_voters: group.has_settled_members(),
            phase: partition.map(|(phase, ..)| phase.clone()),
            content: partition.map(|(_, offset, digest)| (offset, digest)).unwrap_or_default(),
        }
    }

    /// Whether another look would show the same. Everything else follows from what is applied.
    pub(crate) fn is_current(&self, ReplicaView { group, .. }: ReplicaView<'_>) -> bool {
        (self.log, self.applied, self.leading_term, self.is_recovering, self.is_demoted)
            == (group.id(), group.applied(), leading_term(group), group.is_recovering(), group.is_demoted())
    }

    /// The same, but taking nothing on trust.
    pub(crate) fn shows(&self, view @ ReplicaView { group, partition, .. }: ReplicaView<'_>) -> bool {
        self.is_current(view)
            && (&self.voters, self.has_settled_voters)
                == (&group.members().voters, group.has_settled_members())
            && self.phase.as_ref().map(|phase| (phase, self.content.0, self.content.1)) == partition
    }

    /// Whether more has happened since `before` than that records were added.
    pub(crate) fn is_a_milestone(&self, before: Option<&Self>) -> bool {
        before.is_none_or(|before| {
            (&self.phase, self.leading_term, &self.voters)
                != (&before.phase, before.leading_term, &before.voters)
        })
    }
}

impl fmt::Display for ReplicaState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { log, applied: LogPosition { term, index }, voters, content: (end, _), .. } = self;
        write!(f, "{log:?} of {voters:?} at {term}/{index}")?;
        match &self.phase {
            Some(Phase::Reserved) => write!(f, ", reserved")?,
            Some(Phase::Open) => write!(f, ", open at {end}")?,
            Some(Phase::Frozen(intent, _)) => write!(f, ", frozen at {end} by intent {}", intent.id)?,
            Some(Phase::Sealed(intent, _)) => write!(f, ", sealed at {end} by intent {}", intent.id)?,
            None => {}
        }
        let roles = [
            (self.leading_term.is_some(), "leading"),
            (self.is_recovering, "recovering"),
            (self.is_demoted, "demoted"),
        ];
        roles.iter().filter(|(has, _)| *has).try_for_each(|(_, role)| write!(f, ", {role}"))
    }
}
