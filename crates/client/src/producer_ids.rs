//! Ids for Kafka's idempotent producers. The metadata group issues them, and some are kept for when it is out of reach.
//!
//! A fresh one is better. A topic that is made again takes any older id for one that it may have forgotten, and does not
//! make it start at zero. So a spare is treated just as a producer that was already running.

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidelog_protocol::timing::{BACKOFF, IDLE_TIMEOUT, RECENT};
use tidelog_protocol::wire::{AdminChange, AdminResponse, Refusal};
use tokio::time::{Instant, timeout};

use crate::{Admin, Error};

const SPARES: u16 = u16::MAX;
const RENEW_AFTER: Duration = Duration::from_hours(1);
/// A slot forgets producers after a day, and then may have forgotten any with a lower id.
const USABLE_FOR: Duration = Duration::from_hours(12);

#[derive(Debug)]
pub(crate) struct ProducerIds {
    admin: Admin,
    /// Those who ask while one request is under way share the next.
    waiting: AtomicUsize,
    /// What is left of the last answer, and when that came. Those who gave up leave theirs, and later callers must not get them.
    issued: tokio::sync::Mutex<(Range<u64>, Option<Instant>)>,
    spares: SpareIds,
}

impl ProducerIds {
    pub fn new(admin: Admin) -> Self {
        Self { admin, waiting: AtomicUsize::new(0), issued: Default::default(), spares: SpareIds::default() }
    }

    /// A fresh id, or else a spare of its own, or else one of the `reserve`. A caller that is refused gets none.
    pub async fn take(&self, reserve: Option<&SpareIds>) -> Result<u64, Error> {
        let mut fresh = pin!(self.fresh());
        if let Ok(outcome) = timeout(RECENT, &mut fresh).await {
            return outcome;
        }
        match self.spares.take().or_else(|| reserve?.take()) {
            Some(id) => Ok(id),
            None => fresh.await,
        }
    }

    /// Asks for new spares in the background, if that is due.
    pub fn keep_spares(&self) {
        if self.spares.begin_renewal() {
            tokio::spawn(self.spares.clone().renew(self.admin.clone()));
        }
    }

    async fn fresh(&self) -> Result<u64, Error> {
        self.waiting.fetch_add(1, Ordering::Relaxed);
        let asked_at = Some(Instant::now());
        let (issued, issued_at) = &mut *self.issued.lock().await;
        if issued.is_empty() || *issued_at < asked_at {
            let count = self.waiting.swap(0, Ordering::Relaxed).clamp(1, u16::MAX.into());
            *issued = issue(&self.admin, count as u16).await?;
            *issued_at = Some(Instant::now());
        }
        issued.next().ok_or(Error::Protocol)
    }
}

/// Producer ids that are kept for when the metadata group does not answer. Clones have the same ones.
#[derive(Clone, Debug, Default)]
pub struct SpareIds(Arc<Mutex<Spares>>);

#[derive(Debug, Default)]
struct Spares {
    ids: Range<u64>,
    usable_until: Option<Instant>,
    renew_at: Option<Instant>,
}

impl SpareIds {
    /// Whether it is time to [renew](Self::renew) them. It says so to one caller only.
    pub fn begin_renewal(&self) -> bool {
        let (now, mut spares) = (Instant::now(), self.lock());
        let is_due = spares.renew_at <= Some(now);
        if is_due {
            spares.renew_at = Some(now + IDLE_TIMEOUT);
        }
        is_due
    }

    /// Replaces them with new ones. If that fails, the old ones stay.
    pub async fn renew(self, admin: Admin) {
        let now = Instant::now();
        let renew_at = Some(now + RENEW_AFTER);
        match issue(&admin, SPARES).await {
            Ok(ids) => *self.lock() = Spares { ids, usable_until: Some(now + USABLE_FOR), renew_at },
            Err(Error::Refused(Refusal::Denied(_))) => self.lock().renew_at = renew_at,
            Err(_) => self.lock().renew_at = Some(Instant::now() + BACKOFF),
        }
    }

    fn take(&self) -> Option<u64> {
        let (now, mut spares) = (Instant::now(), self.lock());
        spares.renew_at = spares.renew_at.min(Some(now + IDLE_TIMEOUT));
        spares.ids.next().filter(|_| Some(now) < spares.usable_until)
    }

    fn lock(&self) -> MutexGuard<'_, Spares> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn issue(admin: &Admin, count: u16) -> Result<Range<u64>, Error> {
    match admin.change(AdminChange::IssueProducerIds(count)).await? {
        AdminResponse::ProducerIds(ids) => Ok(ids),
        _ => Err(Error::Protocol),
    }
}
