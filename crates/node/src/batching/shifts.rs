//! Two shifts in a batch interval: stripes of the hash space that are served alternately, half an interval apart.
//!
//! A partition still gets one entry in an interval, and a reader one page, but each burst is half as large.

use tidelog_control::Map;
use tidelog_protocol::{FastSet, PartitionId};

/// Neighbouring partitions share a leader and readers. So a stripe is narrower than a leader's share, and not much.
const STRIPES_A_NODE: u128 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shift {
    Even,
    Odd,
}

/// Which shift each partition is in. It bears only on when things are sent.
#[derive(Default)]
pub(super) struct Shifts(FastSet<PartitionId>);

impl Shifts {
    pub fn of(map: &Map) -> Self {
        let stripes = STRIPES_A_NODE * map.nodes().len() as u128;
        let is_odd = |it: &&tidelog_protocol::Partition| {
            (((u128::from(it.range.first().0) * stripes) >> u64::BITS) + u128::from(it.stream.0)) % 2 == 1
        };
        Self(map.streams().flat_map(|it| map.open_partitions(it.id)).filter(is_odd).map(|it| it.id).collect())
    }

    pub fn shift_of(&self, partition: PartitionId) -> Shift {
        if self.0.contains(&partition) { Shift::Odd } else { Shift::Even }
    }
}
