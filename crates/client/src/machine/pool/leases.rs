//! Keeping a record from being stored long after its deadline.
//!
//! A filler bars it while its producer lives. But that may be closed while no filler can be stored, and the record would then be in
//! no order with the next producer's. So a batch whose records all have deadlines has a lease, which ends soon after the last.
//! No two machines' clocks may be compared, so that is by the leader's, which the leader tells when it refuses a batch.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::{LeaderTime, Lease};
use tidelog_protocol::{Instant, PartitionId};

use crate::machine::leader_clock::LeaderClock;

/// By how much a lease outlasts its deadline at most. A reading of the leader's clock may be so much behind.
const GRACE: Duration = RECENT;
/// The oldest are forgotten, which costs a round trip if they are still open.
const MOST_PARTITIONS: usize = 16 << 10;

#[derive(Debug, Default)]
pub(super) struct Leases {
    leaders: BTreeMap<PartitionId, Leader>,
    /// A leader has told its time, so the cluster heeds leases.
    are_heeded: bool,
}

#[derive(Debug, Default)]
struct Leader {
    clock: Option<LeaderClock>,
    may_ask_at: Instant,
}

impl Leases {
    pub fn on_told(&mut self, now: Instant, time: LeaderTime) {
        let clock = Some(LeaderClock { time, heard_at: now });
        *self.leader(time.partition) = Leader { clock, may_ask_at: now + RECENT };
        self.are_heeded = true;
    }

    /// The next node may be a restored cluster's, of a build that cannot read a lease.
    pub fn on_connection_changed(&mut self) {
        self.leaders.clear();
    }

    /// For a batch whose records have all been given up by `deadline`.
    pub fn lease(&self, partition: PartitionId, deadline: Instant) -> Lease {
        if deadline == Instant::NEVER {
            return Lease::Endless;
        }
        let end = self.leaders.get(&partition).and_then(|it| Some(it.clock?.at(deadline + GRACE)));
        end.map_or(Lease::Wanted, |LeaderTime { term, micros, .. }| Lease::Until { term, micros })
    }

    /// Whether the partition's leader is to be asked for its time now, since it has not lately been.
    pub fn begin_asking(&mut self, now: Instant, partition: PartitionId) -> bool {
        let leader = self.leader(partition);
        let is_due = leader.may_ask_at <= now;
        if is_due {
            leader.may_ask_at = now + RECENT;
        }
        is_due
    }

    /// Whether no batch with this `deadline` can be appended any more.
    pub fn have_ended(&self, now: Instant, deadline: Instant) -> bool {
        self.are_heeded && now - deadline > GRACE
    }

    fn leader(&mut self, partition: PartitionId) -> &mut Leader {
        if self.leaders.len() > MOST_PARTITIONS {
            self.leaders.pop_first();
        }
        self.leaders.entry(partition).or_default()
    }
}
