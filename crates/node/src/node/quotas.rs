//! The meters of credentials' quotas. The node holds readers to them, and its shell holds writers.

use std::sync::Arc;

use tidelog_flow::{Meters, Quotas};
use tidelog_protocol::{CredentialId, Quota};

use super::Node;

impl Node {
    /// From now on it counts on these, which the shell shares.
    pub fn share_quotas(&mut self, quotas: Quotas) {
        self.clients.quotas = quotas;
    }

    /// A credential's meters.
    pub fn meters_of(&self, id: CredentialId) -> Arc<Meters> {
        let meters = self.clients.quotas.of(id);
        meters.set(self.quota_of(id));
        meters
    }

    /// Has it count its busiest clients together with the Kafka port.
    pub fn share_census(&mut self, census: tidelog_flow::Census) {
        self.clients.census = census;
    }

    /// A credential's quota, as this node's map has it.
    pub fn quota_of(&self, id: CredentialId) -> Quota {
        self.map().credential(id).map(|it| it.quota).unwrap_or_default()
    }

    pub(super) fn review_quotas(&self) {
        self.clients.quotas.review(|id| self.quota_of(id));
    }
}
