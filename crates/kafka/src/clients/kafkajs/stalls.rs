//! Whether KafkaJS has heard an answer. When its link stalls, it gives a request up and stays connected.
//!
//! It has one request at a time. So one that comes before the last is answered, or takes back numbers that were acknowledged,
//! shows that the last was given up. It may well be given up itself. So the connection forgets all that it took for known, as if it
//! were a new one, both then and at the next request.
//!
//! Requests that a stall has held come one close
//! behind the other, so an answer that will be relied on first waits a moment for that. And if it is the answer that the stall
//! holds, the connection is ended.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use tidelog_protocol::Timestamp;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use crate::clients::kafkajs::contests::Counter;
use crate::lock;

/// No request is given up sooner.
const LEAST_TIMEOUT: Duration = Duration::from_millis(900);
/// It outlasts KafkaJS's first pause before a retry.
const HOLD: Duration = Duration::from_millis(400);
/// It is far below KafkaJS's default timeout, and outlasts three lost copies of a packet.
const PATIENCE: Duration = Duration::from_millis(2500);

/// A batch's first number, and the one after its last.
pub(crate) type Numbers = (Counter, u32, u32);

/// One connection's.
pub(crate) struct Stalls {
    turn: Arc<tokio::sync::Mutex<()>>,
    state: Mutex<State>,
    patience: Arc<OnceLock<Duration>>,
}

struct State {
    last_at: Instant,
    /// The last request's batches, in order.
    last: Vec<Numbers>,
    was_saved: bool,
    /// It showed that the one before was given up.
    had_overtaken: bool,
    /// The next had begun to come when its answer was let go.
    was_passed: bool,
    has_hung_up: bool,
    /// When its answer was let go, if that was held, and its records' latest time.
    held: Option<(Instant, Option<Timestamp>)>,
    /// There has been time for a stall, and no request has since been shown to be awaited.
    may_be_stale: bool,
    /// It has gone on from a batch that had no answer yet, so it only looks like KafkaJS.
    is_pipelining: bool,
}

/// A request's, until it is answered.
pub(crate) struct Turn {
    _guard: OwnedMutexGuard<()>,
    since: Instant,
    made_at: Option<Timestamp>,
    /// A stall may have held it, for all that its connection and its records show.
    pub may_be_stale: bool,
    /// The last answer may not have been heard.
    pub may_have_missed_answer: bool,
    /// It was sent before that answer, so it does not show that its producer is still here.
    pub is_blind: bool,
}

impl Stalls {
    pub fn new(patience: Arc<OnceLock<Duration>>) -> Self {
        let (last, was_saved, had_overtaken, has_hung_up, may_be_stale, is_pipelining) = Default::default();
        let state = State {
            last_at: Instant::now(),
            held: None,
            was_passed: false,
            last,
            was_saved,
            had_overtaken,
            has_hung_up,
            may_be_stale,
            is_pipelining,
        };
        Self { turn: Arc::default(), state: state.into(), patience }
    }

    /// Waits until the last request has its answer. It `is_young` if its records were made a moment ago.
    pub async fn take_turn(
        &self,
        mut batches: Vec<Numbers>,
        (made_at, is_young): (Option<Timestamp>, bool),
    ) -> Option<Turn> {
        let (since, guard) = (Instant::now(), self.turn.clone().try_lock_owned().ok());
        batches.sort_unstable();
        let is_blind = std::mem::take(&mut lock(&self.state).was_passed) || guard.is_none();
        let (may_be_stale, may_have_missed_answer) = {
            let mut state = lock(&self.state);
            let (mut goes_on, mut goes_back) = (false, false);
            for (counter, number, _) in &batches {
                if let Ok(at) = state.last.binary_search_by_key(counter, |it| it.0) {
                    goes_back |= *number == state.last[at].1;
                    goes_on |= *number == state.last[at].2;
                }
            }
            let has_overtaken = std::mem::take(&mut state.was_saved) && goes_back || guard.is_none();
            state.is_pipelining |= guard.is_none() && goes_on;
            state.may_be_stale |= has_overtaken || since - state.last_at >= LEAST_TIMEOUT;
            state.may_be_stale &= has_overtaken || !is_young;
            // The last may have been given up just before its answer. Its retry is then due now, with new times or the same.
            let may_be_retry = |(at, before)| since - at < LEAST_TIMEOUT && (is_young || before == made_at);
            let may_have_missed_answer = std::mem::replace(&mut state.had_overtaken, has_overtaken)
                | state.held.take().is_some_and(may_be_retry)
                | has_overtaken;
            (state.last_at, state.last) = (since, batches);
            (!state.is_pipelining).then_some((state.may_be_stale, may_have_missed_answer))?
        };
        let _guard = match guard {
            Some(guard) => guard,
            None => self.turn.clone().lock_owned().await,
        };
        Some(Turn { _guard, since, made_at, may_be_stale, may_have_missed_answer, is_blind })
    }

    /// All of a request is about to be acknowledged.
    pub fn on_saved(&self, turn: &Turn) {
        let mut state = lock(&self.state);
        state.was_saved = state.last_at == turn.since;
    }

    /// The request that is being begun is the last, since its client has gone.
    pub fn on_hang_up(&self) {
        lock(&self.state).has_hung_up = true;
    }

    pub fn has_hung_up(&self) -> bool {
        lock(&self.state).has_hung_up
    }

    /// From now on, the connection ends if an answer does not get through.
    pub fn insist(&self) {
        _ = self.patience.set(PATIENCE);
    }

    /// Its answer will be taken for heard, and no slot could tell otherwise.
    pub async fn before_answer(&self, turn: &Turn, is_reading: impl Fn() -> bool) {
        if turn.may_be_stale || turn.since.elapsed() >= LEAST_TIMEOUT {
            // In steps, so that a pause of this process does not use it all up.
            for _ in 0..5 {
                tokio::time::sleep(HOLD / 5).await;
            }
            let mut state = lock(&self.state);
            if state.last_at == turn.since {
                // On a thin link the next has only begun to come.
                let is_overtaken = is_reading();
                (state.may_be_stale, state.held) = (is_overtaken, Some((Instant::now(), turn.made_at)));
                state.had_overtaken |= is_overtaken;
                state.was_passed = is_overtaken;
            }
        }
    }
}
