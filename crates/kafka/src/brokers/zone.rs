//! Which zone a client's leaders are in.
//!
//! Every node must name the same leaders to a client, or a producer without an id would overtake its own batches. So the zone
//! comes from the `client.id`, or else the nodes [agree on one](tidelog_protocol::wire::Request::KafkaZone). It never comes from
//! `client.rack`, which only fetches carry.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidelog_client::Admin;
use tidelog_protocol::timing::BACKOFF;
use tokio::time::Instant;

use crate::lock;

/// A `client.id` such as `gateway-7,zone=eu-west-1a` names its zone.
const ZONE_FIELD: &str = "zone=";
/// The nodes forget a client that none of them asks about.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(60);

/// What one connection has been told of its client's zone.
#[derive(Clone, Default)]
pub(crate) struct Whereabouts(Arc<Mutex<Told>>);

#[derive(Default)]
struct Told {
    zone: Option<String>,
    asked_at: Option<Instant>,
}

impl Whereabouts {
    /// The zone, as far as it is known.
    pub fn zone(&self, client_id: &str) -> Option<String> {
        named_in(client_id).map(String::from).or_else(|| lock(&self.0).zone.clone())
    }

    /// Asks the node about the client with this [checksum](super::checksum), until it answers or refuses.
    pub async fn ask(&self, admin: &Admin, client: u64) {
        lock(&self.0).asked_at = Some(Instant::now());
        while !self.try_asking(admin, client).await {
            tokio::time::sleep(BACKOFF).await;
        }
    }

    /// Asks in the background, if it is time to.
    pub fn keep_fresh(&self, admin: &Admin, client: impl FnOnce() -> u64) {
        let mut told = lock(&self.0);
        if told.asked_at.is_none_or(|at| at.elapsed() >= ASK_AGAIN_AFTER) {
            told.asked_at = Some(Instant::now());
            let (asking, admin, client) = (self.clone(), admin.clone(), client());
            tokio::spawn(async move { asking.try_asking(&admin, client).await });
        }
    }

    async fn try_asking(&self, admin: &Admin, client: u64) -> bool {
        let answer = admin.zone_of_kafka_client(client).await.map(|zone| lock(&self.0).zone = zone);
        !matches!(answer, Err(tidelog_client::Error::TimedOut { .. }))
    }
}

/// The zone that a `client.id` names.
pub(crate) fn named_in(client_id: &str) -> Option<&str> {
    let fields = client_id.strip_suffix(super::WIDE_SUFFIX).unwrap_or(client_id);
    fields.split(',').find_map(|field| field.trim().strip_prefix(ZONE_FIELD))
}
