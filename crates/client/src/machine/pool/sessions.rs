//! A producer's identity, and its sessions: one with each partition that it has records for.
//!
//! A session numbers its records consecutively, from above every number that the producer's finished sessions
//! used. So a partition sees one producer's numbers only rise, and a session needs no memory once its records are
//! settled. A gateway writes to dozens of partitions, and has records for one or two at a time.

use smallvec::SmallVec;
use tidelog_protocol::{FastMap, PartitionId, ProducerId, Random};

use super::queue::Slot;

/// So many of a producer's sessions are listed in the producer itself.
const NEAR_SESSIONS: usize = 6;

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
    /// Both are in no order, since nearly every record opens a session and closes it.
    near: SmallVec<[(PartitionId, Slot); NEAR_SESSIONS]>,
    /// The others, of a busy producer or a backlog.
    far: Option<Box<FastMap<PartitionId, Slot>>>,
}

impl Sessions {
    pub fn new(id: ProducerId) -> Self {
        Self { id, next_seq: 0, near: SmallVec::new(), far: None }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.near.is_empty() && self.far.as_ref().is_none_or(|it| it.is_empty())
    }

    /// In order of partition.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        let mut all = self.near.clone();
        all.extend(self.far.iter().flat_map(|it| it.iter()).map(|(partition, slot)| (*partition, *slot)));
        all.sort_unstable();
        all.into_iter().map(|(_, slot)| slot)
    }

    #[inline]
    pub fn get(&self, partition: PartitionId) -> Option<Slot> {
        let near = self.near.iter().find(|(it, _)| *it == partition).map(|(_, slot)| slot);
        near.or_else(|| self.far.as_ref()?.get(&partition)).copied()
    }

    /// The queue for `partition`. If there is none, `open` makes it, with this id and first number.
    #[inline]
    pub fn get_or_open(
        &mut self,
        partition: PartitionId,
        open: impl FnOnce(ProducerId, u64) -> Slot,
    ) -> Slot {
        self.get(partition).unwrap_or_else(|| {
            let slot = open(self.id, self.next_seq);
            if self.near.len() < NEAR_SESSIONS {
                self.near.push((partition, slot));
            } else {
                self.far.get_or_insert_default().insert(partition, slot);
            }
            slot
        })
    }

    /// The session is over, and has used no number from `end_seq` on.
    #[inline]
    pub fn close(&mut self, partition: PartitionId, end_seq: u64) {
        self.next_seq = self.next_seq.max(end_seq);
        if let Some(at) = self.near.iter().position(|(it, _)| *it == partition) {
            self.near.swap_remove(at);
        } else if let Some(far) = &mut self.far {
            far.remove(&partition);
        }
        // A producer that has had many is likely to again, until it has next to none.
        if self.near.len() <= 1 {
            self.far.take_if(|it| it.is_empty());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn sessions_are_found_and_listed_in_order_however_many_there_are() {
        let (mut sessions, mut model) = (Sessions::new(ProducerId(1)), BTreeMap::new());
        let mut random = Random::seed_from_u64(1);
        for slot in 0..5000 {
            let partition = PartitionId(random.random_range(0..20));
            if random.random_bool(if slot / 200 % 2 == 0 { 0.7 } else { 0.01 }) {
                assert_eq!(
                    sessions.get_or_open(partition, |_, _| slot),
                    *model.entry(partition).or_insert(slot)
                );
            } else {
                sessions.close(partition, 0);
                model.remove(&partition);
            }
            assert!(sessions.slots().eq(model.values().copied()) && sessions.is_empty() == model.is_empty());
        }
    }

    #[test]
    fn a_pool_that_has_used_up_a_family_draws_another() {
        let (mut ids, mut random) = (Ids::default(), Random::seed_from_u64(1));
        let given = BTreeSet::from_iter((0..70_000).map(|_| ids.next(&mut random)));
        let families = BTreeSet::from_iter(given.iter().map(|id| id.family()));
        assert_eq!((given.len(), families.len()), (70_000, 2));
    }
}
