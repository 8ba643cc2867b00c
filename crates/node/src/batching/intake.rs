//! The writes that wait at their entry node for the next batch interval.

use tidelog_protocol::{PartitionId, marks};
use tidelog_replica::PartitionRequest;

/// This much gains nothing by waiting for more.
const FULL_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Intake {
    writes: Vec<PartitionRequest>,
    bytes: usize,
}

impl Intake {
    pub fn add(&mut self, write: PartitionRequest) {
        marks::reached("write waited for the batch interval");
        self.bytes += write.bytes();
        self.writes.push(write);
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES
    }

    /// The requests to route, in order.
    pub fn into_requests(self) -> Vec<PartitionRequest> {
        self.writes
    }

    /// The same for some partitions only.
    pub fn take_for(&mut self, is_chosen: impl Fn(PartitionId) -> bool) -> Vec<PartitionRequest> {
        let chosen = self.writes.extract_if(.., |write| is_chosen(write.partition()));
        chosen.inspect(|write| self.bytes -= write.bytes()).collect()
    }
}
