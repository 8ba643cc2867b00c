//! Who may have a port's places for connections, so that no credential and no stranger can keep the others out.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError};
use std::time::{Duration, Instant};

use tidelog_protocol::timing::{POLL, REQUEST_TIMEOUT};
use tidelog_protocol::{CredentialId, Headroom};
use tokio::sync::oneshot;

use crate::heap::headroom_for_callers;

/// A credential may have this many times the places that are left. A whole fleet may share one.
const SHARE_OF_WHAT_IS_LEFT: usize = 7;
/// It may have this many however short of memory the node is.
pub(crate) const FEW: usize = 64;
/// When a port is full, a connection has this long to show a credential.
const GRACE: Duration = REQUEST_TIMEOUT;

static WARNING: Once = Once::new();

/// Whether a credential that has `own` connections may have another, with `left` places free besides that one.
pub(crate) fn is_fair(own: usize, left: usize) -> bool {
    let is_fair = own < SHARE_OF_WHAT_IS_LEFT * (left + 1);
    if !is_fair {
        WARNING.call_once(|| {
            tracing::warn!("a credential has all the connections that it may: raise --memory, and `ulimit -n` or LimitNOFILE");
        });
    }
    is_fair
}

/// The places of the HTTP port, or of Kafka's.
#[derive(Debug)]
pub(crate) struct Places {
    limit: usize,
    /// Otherwise nobody ever shows a credential.
    is_secured: bool,
    taken: Mutex<Taken>,
}

#[derive(Debug, Default)]
struct Taken {
    /// Each one's connections, the oldest first.
    by_caller: BTreeMap<Option<CredentialId>, BTreeMap<u64, Tenancy>>,
    count: usize,
    last_number: u64,
}

/// When a connection came. Dropping the sender ends it.
type Tenancy = (Instant, oneshot::Sender<()>);

/// One connection's, until it is dropped.
#[derive(Debug)]
pub(crate) struct Place {
    places: Arc<Places>,
    number: u64,
    caller: Mutex<Option<CredentialId>>,
}

impl Places {
    pub fn new(limit: usize, is_secured: bool) -> Arc<Self> {
        Arc::new(Self { limit, is_secured, taken: Mutex::default() })
    }

    /// Whether a newcomer would find a place that is free, or that a stranger has had for long enough.
    pub fn has_room(&self) -> bool {
        let taken = lock(&self.taken);
        !self.is_full(&taken) || self.idle_stranger(&taken).is_some()
    }

    /// Gives a place, and what ends when its connection must be closed.
    pub fn take(self: &Arc<Self>) -> (Arc<Place>, oneshot::Receiver<()>) {
        let (mut taken, (sender, lost)) = (lock(&self.taken), oneshot::channel());
        if let Some(number) = self.idle_stranger(&taken).filter(|_| self.is_full(&taken)) {
            taken.remove(None, number);
        }
        taken.last_number += 1;
        let number = taken.last_number;
        taken.insert(None, number, (Instant::now(), sender));
        (Arc::new(Place { places: self.clone(), number, caller: Mutex::default() }), lost)
    }

    /// Connections that were idle when they came can all begin to hold memory at once. If no limit has stopped that,
    /// whoever has the most loses some. It never returns.
    pub async fn shed_when_overdrawn(self: Arc<Self>) {
        let least = Headroom::LEAST.of_limit(self.limit);
        loop {
            let is_pressed = headroom_for_callers() < Headroom::AMPLE || lock(&self.taken).count > least;
            tokio::time::sleep(if is_pressed { POLL } else { GRACE / 4 }).await;
            if headroom_for_callers() == Headroom::OVERDRAWN {
                let mut taken = lock(&self.taken);
                (0..taken.count.saturating_sub(least).div_ceil(16)).for_each(|_| taken.shed_one());
            }
        }
    }

    /// While memory is short, some may still come in to show whose they are.
    fn is_full(&self, taken: &Taken) -> bool {
        let may_show = self.is_secured && taken.of(None) < Headroom::LEAST.of_limit(self.limit);
        taken.count >= if may_show { self.limit } else { headroom_for_callers().of_limit(self.limit) }
    }

    fn idle_stranger(&self, taken: &Taken) -> Option<u64> {
        let (number, (came_at, _)) = taken.by_caller.get(&None)?.first_key_value()?;
        (self.is_secured && came_at.elapsed() >= GRACE).then_some(*number)
    }
}

impl Taken {
    fn of(&self, caller: Option<CredentialId>) -> usize {
        self.by_caller.get(&caller).map_or(0, BTreeMap::len)
    }

    fn insert(&mut self, caller: Option<CredentialId>, number: u64, connection: Tenancy) {
        self.count += 1;
        self.by_caller.entry(caller).or_default().insert(number, connection);
    }

    fn remove(&mut self, caller: Option<CredentialId>, number: u64) -> Option<Tenancy> {
        let connections = self.by_caller.get_mut(&caller)?;
        let connection = connections.remove(&number)?;
        if connections.is_empty() {
            self.by_caller.remove(&caller);
        }
        self.count -= 1;
        Some(connection)
    }

    fn shed_one(&mut self) {
        let most = self.by_caller.iter().max_by_key(|(_, connections)| connections.len());
        if let Some((caller, number)) = most.and_then(|(caller, it)| Some((*caller, *it.last_key_value()?.0)))
        {
            self.remove(caller, number);
        }
    }
}

impl Place {
    /// Its connection has shown a credential. Says whether that may keep it.
    pub fn claim(&self, id: CredentialId) -> bool {
        let (mut caller, limit) = (lock(&self.caller), self.places.limit);
        if caller.is_some() {
            return true;
        }
        let mut taken = lock(&self.places.taken);
        // Strangers make way, so their places are as good as free.
        let (own, claimed) = (taken.of(Some(id)), taken.count - taken.of(None));
        let is_affordable = own < FEW || claimed < headroom_for_callers().of_limit(limit);
        if is_affordable
            && is_fair(own, limit.saturating_sub(claimed + 1))
            && let Some(connection) = taken.remove(None, self.number)
        {
            *caller = Some(id);
            taken.insert(*caller, self.number, connection);
        }
        caller.is_some()
    }

    pub fn caller(&self) -> Option<CredentialId> {
        *lock(&self.caller)
    }

    /// Its credential is not valid, so it makes way as a stranger does.
    pub fn disown(&self) {
        let (mut caller, mut taken) = (lock(&self.caller), lock(&self.places.taken));
        if let Some(connection) = taken.remove(caller.take(), self.number) {
            taken.insert(None, self.number, connection);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        lock(&self.places.taken).remove(*lock(&self.caller), self.number);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
