//! Whether KafkaJS has heard an answer. When its link stalls, it gives a request up and stays connected.
//!
//! It has one request at a time. So one that comes before the last is answered shows that the last was given up, and the
//! connection then forgets all that it took for known, as if it were a new one. Requests that a stall has held come one close
//! behind the other, so an answer that will be relied on first waits a moment for that. And if it is the answer that the stall
//! holds, the connection is ended.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use tokio::sync::OwnedMutexGuard;

use crate::contests::Counter;
use crate::lock;

/// No request is given up sooner.
const LEAST_TIMEOUT: Duration = Duration::from_millis(900);
/// The next request crosses the link in this time.
const HOLD: Duration = Duration::from_millis(250);
/// It is far below KafkaJS's default timeout, and outlasts three lost copies of a packet.
const PATIENCE: Duration = Duration::from_millis(2500);

/// One connection's.
pub(crate) struct Stalls {
    turn: Arc<tokio::sync::Mutex<()>>,
    state: Mutex<State>,
    patience: Arc<OnceLock<Duration>>,
}

struct State {
    last_at: Instant,
    /// The numbers that follow the last request's batches.
    next: Vec<(Counter, u32)>,
    /// There has been time for a stall, and no request has since been shown to be awaited.
    may_be_stale: bool,
    /// It has gone on from a batch that had no answer yet, so it only looks like KafkaJS.
    is_pipelining: bool,
}

/// A request's, until it is answered.
pub(crate) struct Turn {
    _guard: OwnedMutexGuard<()>,
    since: Instant,
    may_be_stale: bool,
    /// It came before the last was answered.
    pub has_overtaken: bool,
}

impl Stalls {
    pub fn new(patience: Arc<OnceLock<Duration>>) -> Self {
        let state =
            State { last_at: Instant::now(), next: Vec::new(), may_be_stale: false, is_pipelining: false };
        Self { turn: Arc::default(), state: state.into(), patience }
    }

    /// Waits until the last request has its answer. Each batch comes with its first number and the one after its last.
    /// It `is_young` if its records were made a moment ago.
    pub async fn take_turn(&self, batches: &[(Counter, u32, u32)], is_young: bool) -> Option<Turn> {
        let (since, guard) = (Instant::now(), self.turn.clone().try_lock_owned().ok());
        let has_overtaken = guard.is_none();
        let may_be_stale = {
            let mut state = lock(&self.state);
            let goes_on = |&(counter, first, _): &(Counter, u32, u32)| {
                state.next.binary_search(&(counter, first)).is_ok()
            };
            state.is_pipelining |= has_overtaken && batches.iter().any(goes_on);
            state.may_be_stale |= has_overtaken || since - state.last_at >= LEAST_TIMEOUT;
            state.may_be_stale &= has_overtaken || !is_young;
            (state.last_at, state.next) = (since, batches.iter().map(|it| (it.0, it.2)).collect());
            state.next.sort_unstable();
            (!state.is_pipelining).then_some(state.may_be_stale)?
        };
        let _guard = match guard {
            Some(guard) => guard,
            None => self.turn.clone().lock_owned().await,
        };
        Some(Turn { _guard, since, may_be_stale, has_overtaken })
    }

    /// From now on, the connection ends if an answer does not get through.
    pub fn insist(&self) {
        _ = self.patience.set(PATIENCE);
    }

    /// Its answer will be taken for heard, and no slot could tell otherwise.
    pub async fn before_answer(&self, turn: &Turn) {
        if turn.may_be_stale || turn.since.elapsed() >= LEAST_TIMEOUT {
            // In steps, so that a pause of this process does not use it all up.
            for _ in 0..5 {
                tokio::time::sleep(HOLD / 5).await;
            }
            let mut state = lock(&self.state);
            state.may_be_stale &= state.last_at != turn.since;
        }
    }
}
