//! When a Produce request must not begin, because its client would never hear what came of it.
//!
//! That is so when the node is about to stop. And it is so when the request has lain in a socket while the node was
//! paused: its client has sent the records elsewhere by now, and they would be stored a second time, out of order.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tokio::time::Instant;

/// Less than any of Kafka's clients waits by default.
const LONG_PAUSE: Duration = Duration::from_secs(15);
/// Longer than the loop ever rests.
const SHORT_PAUSE: Duration = Duration::from_millis(1500);

/// Those of one port. Clones are the same.
#[derive(Clone, Debug, Default)]
pub struct Writes(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    under_way: usize,
    is_stopping: bool,
    /// Whether it has begun to [wind down](Writes::wind_down), and how many writes from before that are still under way.
    is_winding_down: bool,
    early: usize,
    /// The node's loop turns at least once a second.
    turned_at: Option<Instant>,
    /// When it did so after a long pause. To refuse what was waiting takes far less than a second.
    woke_at: Option<Instant>,
    /// The same for any pause.
    stirred_at: Option<Instant>,
}

/// One that is under way.
pub struct Write {
    writes: Writes,
    is_early: bool,
}

impl Writes {
    /// Keeps a stopping node running until the result is dropped, unless it is too late to begin one.
    pub fn begin(&self, now: Instant) -> Option<Write> {
        let mut state = self.lock();
        if state.is_stopping || state.is_stale(now) {
            return None;
        }
        state.under_way += 1;
        let is_early = !state.is_winding_down;
        state.early += usize::from(is_early);
        Some(Write { writes: self.clone(), is_early })
    }

    pub(crate) fn on_turn(&self, now: Instant) {
        let mut state = self.lock();
        if state.is_paused(now) {
            state.woke_at = Some(now);
        }
        if state.turned_at.is_some_and(|at| now - at >= SHORT_PAUSE) {
            state.stirred_at = Some(now);
        }
        state.turned_at = Some(now);
    }

    /// Whether a request may have lain through a pause that only an impatient client gives up in.
    pub(crate) fn has_just_paused(&self, now: Instant) -> bool {
        let state = self.lock();
        state.turned_at.is_some_and(|at| now - at >= SHORT_PAUSE)
            || state.stirred_at.is_some_and(|at| now - at < REQUEST_TIMEOUT)
    }

    /// Lets no more begin, and says whether all have ended.
    pub(crate) fn drain(&self) -> bool {
        let mut state = self.lock();
        state.is_stopping = true;
        state.under_way == 0
    }

    /// The same, but it lets more begin while an earlier one keeps the node running anyway. The other nodes
    /// still name this one meanwhile, so a client that it refused would use up its retries here.
    pub(crate) fn wind_down(&self) -> bool {
        let mut state = self.lock();
        state.is_winding_down = true;
        let is_held = state.early > 0;
        drop(state);
        !is_held && self.drain()
    }

    /// Whether it has been drained, and that is the only reason why none may begin.
    pub(crate) fn is_only_stopping(&self, now: Instant) -> bool {
        let state = self.lock();
        state.is_stopping && !state.is_stale(now)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn is_stale(&self, now: Instant) -> bool {
        self.is_paused(now) || self.woke_at.is_some_and(|at| now - at < REQUEST_TIMEOUT)
    }

    fn is_paused(&self, now: Instant) -> bool {
        self.turned_at.is_some_and(|at| now - at >= LONG_PAUSE)
    }
}

impl Drop for Write {
    fn drop(&mut self) {
        let mut state = self.writes.lock();
        state.under_way -= 1;
        state.early -= usize::from(self.is_early);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_has_lain_through_a_pause_is_stale_on_a_stopping_node_too() {
        let (writes, start) = (Writes::default(), Instant::now());
        writes.on_turn(start);
        assert!(writes.drain() && writes.is_only_stopping(start));
        assert!(!writes.is_only_stopping(start + LONG_PAUSE));
        writes.on_turn(start + LONG_PAUSE);
        assert!(!writes.is_only_stopping(start + LONG_PAUSE));
    }
}
