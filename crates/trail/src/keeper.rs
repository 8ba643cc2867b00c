//! Saving a node's entries in the trail's stream, which the first to have any makes.

use std::time::Duration;

use tidelog_client::{Admin, Client, Error, Outcome, Producer, Write};
use tidelog_protocol::timing::{BACKOFF, IDLE_TIMEOUT};
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{AUDIT_STREAM, HashFunction, Retention, StreamSettings};
use tokio::time::sleep;

use crate::Trail;

const ENTRIES_AT_ONCE: usize = 1024;
const MOST_REPLICAS: usize = 3;

/// Saves whatever `trail` gets, through a `client` that has a node's own credentials. It never ends.
pub async fn keep(trail: Trail, client: Client, retention: Duration) {
    // A node that is given nothing to record makes no stream and no connection.
    trail.unsaved(1).await;
    let (admin, mut retention) = (client.admin(), Some(retention));
    loop {
        if let Err(error) = save(&trail, &client, &admin, &mut retention).await {
            tracing::debug!(%error, "cannot save the audit trail yet");
        }
        sleep(BACKOFF).await;
    }
}

/// `retention` is set only once in a run, so that nodes which were given different ones do not keep changing it.
async fn save(
    trail: &Trail,
    client: &Client,
    admin: &Admin,
    retention: &mut Option<Duration>,
) -> Result<(), Error> {
    let producer = open(client, admin, *retention).await?;
    let mut review = std::pin::pin!(async {
        loop {
            if configure(admin, *retention).await.is_ok() {
                *retention = None;
            }
            sleep(IDLE_TIMEOUT).await;
        }
    });
    loop {
        let saving = async {
            let entries = trail.unsaved(ENTRIES_AT_ONCE).await;
            let writes = Vec::from_iter(entries.iter().map(|it| Write::new("", it.as_bytes())));
            for delivery in producer.send_all(&writes).await {
                match delivery.await {
                    Outcome::Saved { .. } => trail.on_saved(1),
                    // After a forced seal, say. An entry is better doubled than lost.
                    _ => return false,
                }
            }
            true
        };
        tokio::select! {
            is_saved = saving => if !is_saved { return Ok(()) },
            () = &mut review => {}
        }
    }
}

async fn open(client: &Client, admin: &Admin, retention: Option<Duration>) -> Result<Producer, Error> {
    if let Err(Error::Refused(Refusal::UnknownStream(_))) = admin.stream(AUDIT_STREAM).await {
        let retention = Retention { age: retention, bytes: None };
        let settings = StreamSettings { replicas: replicas(admin).await?, retention, ..Default::default() };
        match admin.create_stream(AUDIT_STREAM, 1, HashFunction::default(), settings).await {
            Err(Error::Refused(Refusal::StreamExists(_))) => {}
            made => made?,
        }
    }
    client.producer(AUDIT_STREAM).await
}

async fn configure(admin: &Admin, retention: Option<Duration>) -> Result<(), Error> {
    let old = admin.stream(AUDIT_STREAM).await?.settings;
    let retention = Retention { age: retention.or(old.retention.age), bytes: None };
    if retention == old.retention {
        return Ok(());
    }
    admin.amend_stream(AUDIT_STREAM, |old| Ok(StreamSettings { retention, ..old })).await
}

/// As many as the map has, so that the trail keeps no node from being drained. The controller adds more as the cluster grows.
async fn replicas(admin: &Admin) -> Result<u8, Error> {
    Ok(admin.status().await?.voters.len().clamp(1, MOST_REPLICAS) as u8)
}
