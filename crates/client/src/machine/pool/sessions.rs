//! A producer's sessions, one for each partition that it has written to.
//!
//! A gateway has dozens, nearly all at rest, so one at rest is no more than an id and a number.
//! Forgetting it is always safe: the next record starts a session with a fresh id.

use tidelog_protocol::{PartitionId, ProducerId};

use super::queue::Slot;

/// Sessions are added a few at a time rather than by doubling, which would waste a third of the memory.
const GROWTH: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Sessions {
    /// In order of partition.
    resting: Vec<Resting>,
    /// In order of partition.
    active: Vec<(PartitionId, Slot)>,
}

#[derive(Debug)]
struct Resting {
    partition: PartitionId,
    id: ProducerId,
    next_seq: u64,
}

impl Sessions {
    /// The queues of the sessions that have records.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.active.iter().map(|(_, slot)| *slot)
    }

    /// The queue for `partition`. If there is none, `open` makes it, from the resting session if any.
    pub fn activate(
        &mut self,
        partition: PartitionId,
        open: impl FnOnce(Option<(ProducerId, u64)>) -> Slot,
    ) -> Slot {
        let at = self.find_active(partition).unwrap_or_else(|at| {
            let resting = self.find_resting(partition).ok().map(|at| &self.resting[at]);
            self.active.insert(at, (partition, open(resting.map(|it| (it.id, it.next_seq)))));
            at
        });
        self.active[at].1
    }

    /// The queue has gone, and the session will go on from `next_seq`.
    pub fn rest(&mut self, partition: PartitionId, id: ProducerId, next_seq: u64) {
        self.active.retain(|(active, _)| *active != partition);
        let resting = Resting { partition, id, next_seq };
        match self.find_resting(partition) {
            Ok(at) => self.resting[at] = resting,
            Err(at) => {
                if self.resting.len() == self.resting.capacity() {
                    self.resting.reserve_exact(GROWTH);
                }
                self.resting.insert(at, resting);
            }
        }
    }

    /// The queue has gone, and the session is over.
    pub fn forget(&mut self, partition: PartitionId) {
        self.active.retain(|(active, _)| *active != partition);
        self.supersede(partition);
    }

    /// Forgets the session if it is at rest, and otherwise gives its queue.
    pub fn supersede(&mut self, partition: PartitionId) -> Option<Slot> {
        if let Ok(at) = self.find_resting(partition) {
            self.resting.remove(at);
        }
        self.find_active(partition).ok().map(|at| self.active[at].1)
    }

    fn find_active(&self, partition: PartitionId) -> Result<usize, usize> {
        self.active.binary_search_by_key(&partition, |(partition, _)| *partition)
    }

    fn find_resting(&self, partition: PartitionId) -> Result<usize, usize> {
        self.resting.binary_search_by_key(&partition, |resting| resting.partition)
    }
}
