//! Keeping a transactional client from being stuck with a coordinator that it has dropped.
//!
//! librdkafka and franz-go drop any broker that an answer to Metadata leaves out, but keep it as a cached coordinator. So such a
//! client is shown every broker that cannot be used, at the address of one that can. Its batches are numbered, so they may go anywhere.

use std::sync::Mutex;
use std::time::Duration;

use kafka_protocol::messages::BrokerId;
use tidelog_protocol::FastMap;
use tokio::time::Instant;

use crate::brokers::{Broker, Cluster, checksum};
use crate::clients::table::Quirk;
use crate::context::Context;
use crate::lock;

/// Told of a coordinator that it does not know, librdkafka forgets its own, and asks for the brokers' addresses. An error does only the first.
pub(crate) const UNLISTED: BrokerId = BrokerId(i32::MAX);
const MEMORY: Duration = Duration::from_hours(1);
const MOST_CLIENTS: usize = 4096;
/// A refusal has the client dial again, and that may make it ask again.
const BETWEEN_REFUSALS: Duration = Duration::from_secs(15);

/// The clients that have lately used transactions through this node, by their addresses and ids. Any of a client's connections
/// may be the one that asks for the brokers.
#[derive(Default)]
pub(crate) struct TransactionalClients(Mutex<FastMap<u64, Instant>>);

/// What one connection has been told of its transactions' coordinator.
#[derive(Default)]
pub(crate) struct Naming {
    named: Option<BrokerId>,
    refused_at: Option<Instant>,
}

impl TransactionalClients {
    fn note(&self, client: u64, now: Instant) {
        let mut clients = lock(&self.0);
        clients.insert(client, now);
        if clients.len() > MOST_CLIENTS
            && let Some((&quietest, _)) = clients.iter().min_by_key(|(_, at)| **at)
        {
            clients.remove(&quietest);
        }
    }
}

pub(crate) fn note_client(cx: &Context) {
    cx.connection.activity.on_transactional_request();
    if cx.client_has(Quirk::NeedsItsCoordinatorListed) {
        cx.session.transactional_clients.note(checksum(cx.connection.peer, &cx.client_id), Instant::now());
    }
}

/// The brokers that cannot be used, each under its own id at a stand-in's address, if this is such a client. No
/// broker may then be [left out](crate::brokers::redials).
pub(crate) fn forwarded(cx: &Context, cluster: &Cluster) -> Option<Vec<Broker>> {
    // Another producer on its host may have the same id, and would overtake itself if it has no producer id.
    let may_need_them = cx.client_has(Quirk::NeedsItsCoordinatorListed)
        && lock(&cx.connection.prompts).may_repeat != Some(false);
    let client = may_need_them.then(|| checksum(cx.connection.peer, &cx.client_id))?;
    lock(&cx.session.transactional_clients.0).get(&client).filter(|at| at.elapsed() < MEMORY)?;
    at_a_stand_in(cluster)
}

/// The same, for a client that may use transactions through other nodes only, and would not survive the loss of a broker.
pub(crate) fn forwarded_in_case(cx: &Context, cluster: &Cluster) -> Vec<Broker> {
    let is_wanted = cx.client_has(Quirk::DiesWithoutItsCoordinator) && cluster.brokers.len() > 1;
    at_a_stand_in(cluster).filter(|_| is_wanted).unwrap_or_default()
}

fn at_a_stand_in(cluster: &Cluster) -> Option<Vec<Broker>> {
    // A client asks every id for its groups, and would get each group twice from the lister.
    let stand_in = cluster.brokers.iter().min_by_key(|it| it.id == cluster.lister)?;
    Some(cluster.unusable.iter().map(|(it, _)| Broker { id: it.id, ..stand_in.clone() }).collect())
}

/// Whether a client that asks for its transactions' coordinator must first be told of an [`UNLISTED`] one. It may have that one's id with
/// the address of a former stand-in, which has now gone.
pub(crate) fn must_forget_coordinator(cx: &Context, cluster: &Cluster) -> bool {
    let may_be_stuck = cx.client_has(Quirk::KeepsItsCoordinatorsAddress) && !cluster.unusable.is_empty();
    let (naming, coordinator) = (&mut lock(&cx.connection.groups).naming, cluster.entry_node().id);
    let must_forget = naming.named.replace(coordinator) == Some(coordinator)
        && may_be_stuck
        && naming.refused_at.is_none_or(|at| at.elapsed() >= BETWEEN_REFUSALS);
    if must_forget {
        naming.refused_at = Some(Instant::now());
    }
    must_forget
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_has_met_too_many_clients_forgets_only_the_quietest() {
        let (clients, start) = (TransactionalClients::default(), Instant::now());
        (0..=MOST_CLIENTS as u64)
            .for_each(|client| clients.note(client, start + Duration::from_millis(client)));
        let known = lock(&clients.0);
        assert!(known.len() == MOST_CLIENTS && !known.contains_key(&0));
    }
}
