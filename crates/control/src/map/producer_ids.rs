//! The ids of Kafka's idempotent producers.
//!
//! A slot that has no row for a producer must tell a new one, which starts at zero, from one that it has forgotten,
//! which does not. Ids only rise, so one number does that: the highest that may have been forgotten.

use tidelog_protocol::wire::AdminResponse;

use super::Map;

impl Map {
    pub(super) fn issue_producer_ids(&mut self, count: u16) -> AdminResponse {
        let first = self.last_producer + 1;
        self.last_producer += u64::from(count);
        AdminResponse::ProducerIds(first..self.last_producer + 1)
    }
}
