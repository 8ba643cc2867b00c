//! A producer's identity, and its sessions: one with each partition that it has records for.
//!
//! A session numbers its records consecutively, from above every number that the producer's finished sessions
//! used. So a partition sees one producer's numbers only rise, and a session needs no memory once its records are
//! settled. A gateway writes to dozens of partitions, and has records for one or two at a time.

use smallvec::SmallVec;
use tidelog_protocol::{PartitionId, ProducerId, Random, prefetch};

use super::queue::Slot;

/// Gives a pool's producers ids of one [family](ProducerId::family), and none twice.
#[derive(Debug, Default)]
pub(super) struct Ids {
    drawn: u128,
    given: u128,
}

impl Ids {
    /// The low bits stay evenly spread over all pools, since leaders look for a producer's row by them.
    pub fn next(&mut self, random: &mut Random) -> ProducerId {
        if self.given == 0 {
            self.drawn = ProducerId::random(random).0;
        }
        let id = ProducerId(self.drawn ^ self.given);
        self.given = (self.given + 1) % ProducerId::FAMILY_SIZE;
        id
    }
}

#[derive(Debug)]
pub(super) struct Sessions {
    id: ProducerId,
    /// Where the next session's numbers start.
    next_seq: u64,
    /// In order of partition.
    open: SmallVec<[(PartitionId, Slot); 6]>,
}

impl Sessions {
    pub fn new(id: ProducerId) -> Self {
        Self { id, next_seq: 0, open: SmallVec::new() }
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.open.iter().map(|(_, slot)| *slot)
    }

    /// A backlog's list is out of line.
    pub fn prefetch(&self) {
        if self.open.spilled() {
            prefetch(&self.open[..]);
        }
    }

    pub fn get(&self, partition: PartitionId) -> Option<Slot> {
        self.find(partition).ok().map(|at| self.open[at].1)
    }

    /// The queue for `partition`. If there is none, `open` makes it, with this id and first number.
    pub fn get_or_open(
        &mut self,
        partition: PartitionId,
        open: impl FnOnce(ProducerId, u64) -> Slot,
    ) -> Slot {
        let at = self.find(partition).unwrap_or_else(|at| {
            self.open.insert(at, (partition, open(self.id, self.next_seq)));
            at
        });
        self.open[at].1
    }

    /// The session is over, and has used no number from `end_seq` on.
    pub fn close(&mut self, partition: PartitionId, end_seq: u64) {
        self.next_seq = self.next_seq.max(end_seq);
        if let Ok(at) = self.find(partition) {
            self.open.remove(at);
        }
        if self.open.spilled() && self.open.len() <= 1 {
            // After a backlog, the list goes back beside the rest of the producer.
            self.open.shrink_to_fit();
        }
    }

    fn find(&self, partition: PartitionId) -> Result<usize, usize> {
        self.open.binary_search_by_key(&partition, |(partition, _)| *partition)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_pool_that_has_used_up_a_family_draws_another() {
        let (mut ids, mut random) = (Ids::default(), Random::seed_from_u64(1));
        let given = BTreeSet::from_iter((0..70_000).map(|_| ids.next(&mut random)));
        let families = BTreeSet::from_iter(given.iter().map(|id| id.family()));
        assert_eq!((given.len(), families.len()), (70_000, 2));
    }
}
