//! Which partitions are kept apart, so that a slow leader does not set the pace of all.
//!
//! In one window the ample grants of the quick leaders outweigh the cuts of a slow one. Its queue then grows until it is the whole
//! window. So a partition whose acks cut credit has its records wait in a second line, for a second window, which all such partitions share.
//! That is only while most grants are ample. If all leaders are slow, or the entry node is, one line keeps the oldest records first.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use tidelog_protocol::timing::{ACK_TIMEOUT, IDLE_TIMEOUT, REQUEST_TIMEOUT};
use tidelog_protocol::{FastMap, Instant, PartitionId, marks};

/// A partition stays in the slow lane until its grants have been ample for so long. Its backlog then comes all at once.
const AMPLE_FOR: Duration = REQUEST_TIMEOUT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    Usual,
    Slow,
}

impl Lane {
    pub const BOTH: [Self; 2] = [Self::Usual, Self::Slow];
}

/// One for each lane.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ByLane<T>(pub [T; 2]);

impl<T> Index<Lane> for ByLane<T> {
    type Output = T;

    #[inline]
    fn index(&self, lane: Lane) -> &T {
        &self.0[lane as usize]
    }
}

impl<T> IndexMut<Lane> for ByLane<T> {
    #[inline]
    fn index_mut(&mut self, lane: Lane) -> &mut T {
        &mut self.0[lane as usize]
    }
}

#[derive(Debug, Default)]
pub(super) struct SlowPartitions {
    grants: FastMap<PartitionId, LastGrants>,
    /// About how many acks have lately had ample grants, and how many have not.
    ample: u32,
    scant: u32,
    review_at: Instant,
}

#[derive(Clone, Copy, Debug)]
struct LastGrants {
    ample_at: Instant,
    scant_at: Instant,
}

impl SlowPartitions {
    #[inline]
    pub fn lane_of(&self, partition: PartitionId) -> Lane {
        if !self.grants.is_empty() && self.grants.contains_key(&partition) { Lane::Slow } else { Lane::Usual }
    }

    pub fn is_empty(&self) -> bool {
        self.grants.is_empty()
    }

    pub fn on_cut(&mut self, now: Instant, partition: PartitionId) {
        if self.ample / 2 >= self.scant {
            marks::reached("a pool kept a slow partition apart");
            self.grants.insert(partition, LastGrants { ample_at: now, scant_at: now });
        }
    }

    #[inline]
    pub fn on_grant(&mut self, now: Instant, partition: PartitionId, is_ample: bool) {
        let count = if is_ample { &mut self.ample } else { &mut self.scant };
        *count = count.saturating_add(1);
        if !self.grants.is_empty()
            && let Some(last) = self.grants.get_mut(&partition)
        {
            *if is_ample { &mut last.ample_at } else { &mut last.scant_at } = now;
        }
    }

    /// Forgets those that have become quick, and those that have probably ended, or all if most are slow. Says whether there were any.
    pub fn review(&mut self, now: Instant) -> bool {
        if now < self.review_at {
            return false;
        }
        let before = self.grants.len();
        self.grants.retain(|_, it| it.ample_at - it.scant_at < AMPLE_FOR && now - it.scant_at < IDLE_TIMEOUT);
        if self.ample < self.scant {
            self.grants.clear();
        }
        (self.ample, self.scant, self.review_at) = (self.ample / 2, self.scant / 2, now + ACK_TIMEOUT);
        self.grants.len() < before
    }
}

#[test]
fn a_partition_is_slow_from_a_cut_until_its_grants_have_been_ample_for_a_while() {
    let (mut slow, id) = (SlowPartitions::default(), PartitionId(1));
    let at = |ms| Instant(0) + Duration::from_millis(ms);
    slow.on_cut(at(0), id);
    let lanes = [(500, true), (900, false), (1500, true), (2000, true)].map(|(ms, is_ample)| {
        (0..10).for_each(|_| slow.on_grant(at(ms), PartitionId(2), true));
        slow.on_grant(at(ms), id, is_ample);
        slow.review(at(ms));
        slow.lane_of(id)
    });
    assert_eq!(lanes, [Lane::Slow, Lane::Slow, Lane::Slow, Lane::Usual]);
}

#[test]
fn none_is_kept_apart_while_most_grants_are_scant() {
    let (mut slow, id) = (SlowPartitions::default(), PartitionId(1));
    slow.on_cut(Instant(0), id);
    slow.on_grant(Instant(0), id, false);
    slow.on_cut(Instant(0), PartitionId(2));
    assert_eq!([id, PartitionId(2)].map(|it| slow.lane_of(it)), [Lane::Slow, Lane::Usual]);
    assert!(slow.review(Instant(0)) && slow.is_empty());
}
