//! Requests for a partition that this node's map has yet to hear of.

use tidelog_protocol::timing::BACKOFF;
use tidelog_protocol::{Instant, PartitionId, marks};
use tidelog_replica::PartitionRequest;

const MAX_PARKED_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Parking {
    /// Each with its deadline.
    requests: Vec<(Instant, PartitionRequest)>,
    bytes: usize,
}

impl Parking {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Gives the request back if there is no room.
    pub fn park(&mut self, now: Instant, mut request: PartitionRequest) -> Option<PartitionRequest> {
        marks::reached("request was ahead of the map");
        if self.bytes >= MAX_PARKED_BYTES {
            return Some(request);
        }
        request.unshare();
        self.bytes += request.bytes();
        self.requests.push((now + BACKOFF, request));
        None
    }

    /// Gives up the requests whose partition `is_known` now, and those that have waited long enough.
    pub fn unpark(&mut self, now: Instant, is_known: impl Fn(PartitionId) -> bool) -> Vec<PartitionRequest> {
        let due = self.requests.extract_if(.., |(deadline, it)| now >= *deadline || is_known(it.partition()));
        due.map(|(_, request)| request).inspect(|request| self.bytes -= request.bytes()).collect()
    }
}
