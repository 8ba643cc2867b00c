//! Errands for a partition that this node's map has yet to hear of.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_control::Standing;
use tidelog_protocol::{Instant, marks};
use tidelog_replica::Errand;

use crate::Node;

/// How long an errand waits for this node's map to hear of its partition.
const PARKING_TIME: Duration = Duration::from_millis(500);
const MAX_PARKED_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Parking {
    /// Each with its deadline.
    errands: VecDeque<(Instant, Errand)>,
    bytes: usize,
}

impl Parking {
    pub fn is_empty(&self) -> bool {
        self.errands.is_empty()
    }
}

impl Node {
    pub(super) fn park(&mut self, errand: Errand) {
        marks::reached("errand was ahead of the map");
        if self.router.parking.bytes >= MAX_PARKED_BYTES {
            return self.answer(errand.caller, errand.unavailable());
        }
        self.map.hurry(self.base.now.instant);
        self.router.parking.bytes += errand.bytes();
        self.router.parking.errands.push_back((self.base.now.instant + PARKING_TIME, errand));
    }

    /// Moves on the errands whose partition the map now shows, and gives up on the overdue.
    pub(crate) fn unpark(&mut self) {
        for (deadline, errand) in std::mem::take(&mut self.router.parking.errands) {
            let is_unborn = self.map.map().standing(errand.partition()) == Standing::Unborn;
            if is_unborn && self.base.now.instant < deadline {
                self.router.parking.errands.push_back((deadline, errand));
                continue;
            }
            self.router.parking.bytes -= errand.bytes();
            if is_unborn { self.answer(errand.caller, errand.unavailable()) } else { self.route(errand) }
        }
    }
}
