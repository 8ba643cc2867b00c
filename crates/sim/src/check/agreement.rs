//! P6: whatever has been done to their nodes and disks, replicas never disagree about what is committed.

use tidelog_protocol::{Digest, FastMap, LogId, LogPosition, NodeId, Offset, PartitionId};

use super::Checked;
use crate::{ReplicaState, require};

#[derive(Default)]
pub(crate) struct Agreement {
    /// By group and term.
    leaders: FastMap<(LogId, u64), NodeId>,
    /// By group and index: the term of the entry, and the content up to it.
    applied: FastMap<(LogId, u64), (u64, (Offset, Digest))>,
    furthest: FastMap<LogId, ReplicaState>,
    /// The voters of the metadata group and of each coordinator shard, and while they are changing, the earlier ones too.
    electorates: FastMap<LogId, Vec<Vec<NodeId>>>,
}

impl Agreement {
    pub fn observe(&mut self, node: NodeId, replica: &ReplicaState) -> Checked {
        let ReplicaState { log, applied, content, .. } = *replica;
        if let Some(term) = replica.leading_term {
            let leader = *self.leaders.entry((log, term)).or_insert(node);
            require!(Agreement, leader == node, "{leader} and {node} both lead {log:?} in term {term}");
        }
        let first = *self.applied.entry((log, applied.index)).or_insert((applied.term, content));
        let agrees = first == (applied.term, content);
        require!(
            Agreement,
            agrees,
            "{node} has {content:?} at {applied:?} of {log:?}, where another had {first:?}"
        );

        let furthest = self.furthest.entry(log).or_insert_with(|| replica.clone());
        let (earlier, later) = if applied.index > furthest.applied.index {
            (&*furthest, replica)
        } else {
            (replica, &*furthest)
        };
        let follows = earlier.applied.term <= later.applied.term && earlier.content.0 <= later.content.0;
        require!(Agreement, follows, "no one log has both {earlier:?} and {later:?}");
        // A leader may be out of date, but not one whose term is newer than what it lacks.
        let has_lost_entries = replica
            .leading_term
            .is_some_and(|term| term > furthest.applied.term && applied.index <= furthest.applied.index);
        require!(
            Agreement,
            !has_lost_entries,
            "{node} leads {log:?} without the committed entry {:?}",
            furthest.applied
        );
        if applied.index > furthest.applied.index {
            *furthest = replica.clone();
            if !matches!(log, LogId::Partition(_)) {
                let electorates = self.electorates.entry(log).or_default();
                electorates.retain(|voters| !replica.has_settled_voters && *voters != replica.voters);
                electorates.push(replica.voters.clone());
            }
        }
        Ok(())
    }

    /// A replica had this `content` after this entry, before the run began.
    pub fn note_earlier(&mut self, log: LogId, position: LogPosition, content: (Offset, Digest)) {
        self.applied.insert((log, position.index), (position.term, content));
    }

    /// What each partition held after each of its entries, in order.
    pub fn of_partitions(&self) -> Vec<(PartitionId, LogPosition, Offset, Digest)> {
        let all = self.applied.iter().filter_map(|(&(log, index), &(term, (end, digest)))| match log {
            LogId::Partition(id) => Some((id, LogPosition { term, index }, end, digest)),
            _ => None,
        });
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|(id, position, ..)| (*id, position.index));
        all
    }

    pub fn electorates(&self, log: LogId) -> &[Vec<NodeId>] {
        self.electorates.get(&log).map_or(&[], Vec::as_slice)
    }

    /// What `log` held up to `position`, if a replica was seen just after applying that entry.
    pub fn content_at(&self, log: LogId, position: LogPosition) -> Option<(Offset, Digest)> {
        let (term, content) = self.applied.get(&(log, position.index))?;
        (*term == position.term).then_some(*content)
    }

    /// The most that any replica of `log` has been seen to apply.
    pub fn furthest(&self, log: LogId) -> Option<&ReplicaState> {
        self.furthest.get(&log)
    }
}
