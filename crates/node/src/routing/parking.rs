//! Requests for a partition that this node's map has yet to hear of.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_control::Standing;
use tidelog_protocol::{Instant, marks};
use tidelog_replica::PartitionRequest;

use crate::Node;

/// How long a request waits for this node's map to hear of its partition.
const PARKING_TIME: Duration = Duration::from_millis(500);
const MAX_PARKED_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Parking {
    /// Each with its deadline.
    requests: VecDeque<(Instant, PartitionRequest)>,
    bytes: usize,
}

impl Parking {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }
}

impl Node {
    pub(super) fn park(&mut self, request: PartitionRequest) {
        marks::reached("request was ahead of the map");
        if self.router.parking.bytes >= MAX_PARKED_BYTES {
            return self.answer(request.caller, request.unavailable());
        }
        self.map.hurry(self.base.now.instant);
        self.router.parking.bytes += request.bytes();
        self.router.parking.requests.push_back((self.base.now.instant + PARKING_TIME, request));
    }

    /// Moves on the requests whose partition the map now shows, and gives up on the overdue.
    pub(crate) fn unpark(&mut self) {
        for (deadline, request) in std::mem::take(&mut self.router.parking.requests) {
            let is_unborn = self.map.map().standing(request.partition()) == Standing::Unborn;
            if is_unborn && self.base.now.instant < deadline {
                self.router.parking.requests.push_back((deadline, request));
                continue;
            }
            self.router.parking.bytes -= request.bytes();
            if is_unborn { self.answer(request.caller, request.unavailable()) } else { self.route(request) }
        }
    }
}
