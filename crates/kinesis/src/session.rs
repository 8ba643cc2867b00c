//! One caller's connections, which all of that caller's requests share.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tidelog_client::{Admin, Client, Producer};

use crate::error::Result;
use crate::pages::Pages;
use crate::room::Room;

/// With more streams than this in use, some are looked up again.
const MAX_PRODUCERS: usize = 1024;

pub(crate) struct Session {
    pub admin: Admin,
    pub pages: Pages,
    pub requests: Room,
    pub answers: Room,
    client: Client,
    producers: Mutex<BTreeMap<String, Arc<Producer>>>,
}

impl From<Client> for Session {
    fn from(client: Client) -> Self {
        let (requests, answers, producers) = Default::default();
        Self { admin: client.admin(), pages: Pages::new(&client), requests, answers, client, producers }
    }
}

impl Session {
    /// One producer for each stream, so that concurrent requests travel in the same batches.
    pub async fn producer(&self, stream: &str) -> Result<Arc<Producer>> {
        if let Some(known) = self.producers().get(stream) {
            return Ok(known.clone());
        }
        let other = self.producers().values().next().cloned();
        let producer = match other {
            Some(other) => other.sibling(stream).await?,
            None => self.client.producer(stream).await?,
        };
        let mut producers = self.producers();
        if producers.len() >= MAX_PRODUCERS {
            producers.pop_last();
        }
        Ok(producers.entry(stream.into()).or_insert(producer.into()).clone())
    }

    fn producers(&self) -> MutexGuard<'_, BTreeMap<String, Arc<Producer>>> {
        self.producers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
