//! Ids for Kafka's idempotent producers. The metadata group issues them, and a few are kept for when it is out of reach.
//!
//! A fresh one is better. A topic that is made again takes any older id for one that it may have forgotten, and does not
//! make it start at zero. So a spare is treated just as a producer that was already running.

#![allow(clippy::disallowed_methods, reason = "this is a shell, and it waits by the real clock")]

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidelog_protocol::timing::{IDLE_TIMEOUT, RECENT};
use tidelog_protocol::wire::{AdminChange, AdminResponse, Refusal};
use tokio::time::{Instant, timeout};

use crate::{Admin, Error};

const SPARES: u16 = 1024;
const RENEW_AFTER: Duration = Duration::from_hours(1);
/// A slot forgets producers after a day, and then may have forgotten any with a lower id.
const USABLE_FOR: Duration = Duration::from_hours(12);

#[derive(Debug)]
pub(crate) struct ProducerIds {
    admin: Admin,
    /// Those who ask while one request is under way share the next.
    waiting: AtomicUsize,
    issued: tokio::sync::Mutex<Range<u64>>,
    spares: Mutex<Spares>,
}

#[derive(Debug)]
struct Spares {
    ids: Range<u64>,
    usable_until: Instant,
    renew_at: Instant,
}

impl ProducerIds {
    pub fn new(admin: Admin) -> Self {
        let spares = Spares { ids: 0..0, usable_until: Instant::now(), renew_at: Instant::now() };
        Self { admin, waiting: AtomicUsize::new(0), issued: (0..0).into(), spares: spares.into() }
    }

    pub async fn take(&self) -> Result<u64, Error> {
        let mut fresh = pin!(self.fresh());
        if let Ok(outcome) = timeout(RECENT, &mut fresh).await {
            return outcome;
        }
        match self.spare() {
            Some(id) => Ok(id),
            None => fresh.await,
        }
    }

    /// Asks for new spares in the background, if that is due.
    pub fn keep_spares(self: &Arc<Self>) {
        let (now, mut spares) = (Instant::now(), self.spares());
        if spares.renew_at > now {
            return;
        }
        spares.renew_at = now + IDLE_TIMEOUT;
        let this = self.clone();
        tokio::spawn(async move {
            let renew_at = now + RENEW_AFTER;
            match this.issue(SPARES).await {
                Ok(ids) => *this.spares() = Spares { ids, usable_until: now + USABLE_FOR, renew_at },
                Err(Error::Refused(Refusal::Denied(_))) => this.spares().renew_at = renew_at,
                Err(_) => {}
            }
        });
    }

    async fn fresh(&self) -> Result<u64, Error> {
        self.waiting.fetch_add(1, Ordering::Relaxed);
        let mut issued = self.issued.lock().await;
        if issued.is_empty() {
            *issued =
                self.issue(self.waiting.swap(0, Ordering::Relaxed).clamp(1, u16::MAX.into()) as u16).await?;
        }
        issued.next().ok_or(Error::Protocol)
    }

    fn spare(&self) -> Option<u64> {
        let (now, mut spares) = (Instant::now(), self.spares());
        spares.renew_at = spares.renew_at.min(now + IDLE_TIMEOUT);
        spares.ids.next().filter(|_| now < spares.usable_until)
    }

    async fn issue(&self, count: u16) -> Result<Range<u64>, Error> {
        match self.admin.change(AdminChange::IssueProducerIds(count)).await? {
            AdminResponse::ProducerIds(ids) => Ok(ids),
            _ => Err(Error::Protocol),
        }
    }

    fn spares(&self) -> MutexGuard<'_, Spares> {
        self.spares.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
