//! Keeping a record from being stored long after its deadline.
//!
//! A filler bars it while its producer lives. But that may be closed while no filler can be stored, and the record would then be in
//! no order with the next producer's. So a batch whose records all have deadlines has a lease, which ends soon after the last.
//! No two machines' clocks may be compared, so that is by the leader's, which the leader tells when it refuses a batch.

use std::time::Duration;

use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::{LeaderTime, Lease};
use tidelog_protocol::{FastMap, Instant, PartitionId};

use crate::machine::leader_clock::LeaderClock;

/// By how much a lease outlasts its deadline at most. A reading of the leader's clock may be so much behind.
const GRACE: Duration = RECENT;
/// Beyond so many the older half is forgotten, which costs a round trip if they are still open.
const MOST_PARTITIONS: usize = 16 << 10;
/// A batch that is refused for its lease crosses its link twice, and is charged to a quota twice. A pool risks so much at a time.
const MOST_RISKED_BYTES: usize = 8 << 10;

#[derive(Debug, Default)]
pub(super) struct Leases {
    /// What it may still risk, and when that is renewed.
    allowance: (usize, Instant),
    leaders: FastMap<PartitionId, Leader>,
    /// A leader has told its time, so the cluster heeds leases.
    are_heeded: bool,
    answered_at: Instant,
}

#[derive(Debug, Default)]
struct Leader {
    clock: Option<LeaderClock>,
    /// Until then it counts as still leading.
    known_until: Instant,
}

impl Leases {
    pub fn on_told(&mut self, now: Instant, time: LeaderTime) {
        let clock = Some(LeaderClock { time, heard_at: now });
        *self.leader(time.partition) = Leader { clock, known_until: now + RECENT };
        self.are_heeded = true;
    }

    pub fn on_acks(&mut self, now: Instant) {
        self.answered_at = now;
    }

    pub fn are_acks_coming(&self, now: Instant) -> bool {
        now - self.answered_at < RECENT
    }

    pub fn has_rested_for(&self, now: Instant, time: Duration) -> bool {
        now - self.answered_at >= time
    }

    /// After an outage the next node may be a restored cluster's, of a build that cannot read a lease.
    pub fn on_connection_changed(&mut self, now: Instant) {
        if now - self.answered_at >= 2 * RECENT {
            self.leaders.clear();
        }
    }

    /// For a batch whose records have all been given up by `deadline`.
    #[inline]
    pub fn lease(&self, partition: PartitionId, deadline: Instant) -> Lease {
        if deadline == Instant::NEVER {
            return Lease::Endless;
        }
        let end = self.leaders.get(&partition).and_then(|it| Some(it.clock?.at(deadline + GRACE)));
        end.map_or(Lease::Wanted, |LeaderTime { term, micros, .. }| Lease::Until { term, micros })
    }

    /// The partition has taken a batch, so its leader is likely to take the next.
    #[inline]
    pub fn on_committed(&mut self, now: Instant, partition: PartitionId) {
        self.leaders.get_mut(&partition).into_iter().for_each(|it| it.known_until = now + RECENT);
    }

    /// Whether the partition's leader has answered any of the pool's producers just now.
    pub fn is_known(&mut self, now: Instant, partition: PartitionId) -> bool {
        now < self.leader(partition).known_until
    }

    /// Whether any ever has. If not, a batch has no lease at all.
    pub fn has_heard_from(&mut self, partition: PartitionId) -> bool {
        self.is_known(Instant(0), partition)
    }

    /// Whether records of these `sizes` may be sent without first asking for their leader's time.
    pub fn may_risk(
        &mut self,
        now: Instant,
        partition: PartitionId,
        mut sizes: impl Iterator<Item = usize>,
    ) -> bool {
        if self.is_known(now, partition) {
            return true;
        }
        if self.allowance.1 <= now {
            self.allowance = (MOST_RISKED_BYTES, now + RECENT);
        }
        sizes.try_fold(self.allowance.0, usize::checked_sub).map(|left| self.allowance.0 = left).is_some()
    }

    /// Whether no batch with this `deadline` can be appended any more.
    pub fn have_ended(&self, now: Instant, deadline: Instant) -> bool {
        self.are_heeded && now - deadline > GRACE
    }

    fn leader(&mut self, partition: PartitionId) -> &mut Leader {
        if self.leaders.len() > MOST_PARTITIONS {
            let mut known = Vec::from_iter(self.leaders.keys().copied());
            let median = *known.select_nth_unstable(MOST_PARTITIONS / 2).1;
            self.leaders.retain(|it, _| *it >= median);
        }
        self.leaders.entry(partition).or_default()
    }
}

#[test]
fn a_pool_risks_little_however_many_partitions_it_writes() {
    let (mut leases, now) = (Leases::default(), Instant(0));
    let mut may_risk = |partition| leases.may_risk(now, PartitionId(partition), [4000].into_iter());
    assert_eq!((1..=256).filter(|it| may_risk(*it)).count(), 2);
    leases.on_told(now, LeaderTime { partition: PartitionId(9), ..LeaderTime::default() });
    assert_eq!(
        [now, now + RECENT].map(|at| leases.may_risk(at, PartitionId(9), [1 << 20].into_iter())),
        [true, false]
    );
}
