//! A connection that keeps a stopping node running until its producer has nothing in flight.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidelog_protocol::timing::{POLL, RECENT};
use tokio::time::Instant;

use crate::lock;

/// By then, whatever Java had sent before its last answer has come, and it is still pausing.
const QUIET: Duration = Duration::from_millis(400);
/// One that is resting has been told nothing, and may begin a burst just as it is hung up on. So its next request is awaited for
/// as long as leaves time to answer that before the node must refuse other clients.
const REST: Duration = Duration::from_millis(1500);

/// One that stays connected must also pause for as long as the node takes to hang up, once its time is over.
const EXIT: Duration = Duration::from_millis(1500);

/// A connection of Java's, which puts the batches that it was hung up on back last first.
///
/// So it keeps a stopping node running, which stores all that comes, and has it pause as for a quota. Once it has nothing in
/// flight it is hung up on.
///
/// kafka-python and Java up to 2.3 do the same, but do not name themselves, so every unnamed producer without an id is treated
/// as one of them. They cannot be turned away before they write, so they are left connected, and paused, until the node ends.
/// In case one does not pause, what it sends in the last second is treated as any other client's.
#[derive(Default)]
pub(crate) struct Stay {
    pub(super) write: Mutex<Option<Box<dyn Send + Sync>>>,
    pub(super) is_of_java: AtomicBool,
    is_ending: AtomicBool,
    /// An answer has told it to pause.
    is_told: AtomicBool,
    /// When its last request had been begun, unless another is being read.
    quiet_since: Mutex<Option<Instant>>,
    /// Each write holds a clone of it until it has been answered.
    pub(super) writes: Arc<()>,
}

impl Stay {
    pub(super) fn is_held(&self) -> bool {
        lock(&self.write).is_some()
    }

    /// Whether its writes are stored even once the node takes no others.
    pub fn outlasts_others(&self) -> bool {
        self.is_of_java.load(Relaxed)
    }

    pub fn set_reading(&self, is_reading: bool) {
        *lock(&self.quiet_since) = (!is_reading).then(Instant::now);
    }

    /// Since its last request was begun.
    pub fn quiet_for(&self) -> Duration {
        lock(&self.quiet_since).map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn is_reading(&self) -> bool {
        lock(&self.quiet_since).is_none()
    }

    /// For how long its client should send nothing. That is as long as a stop can take, or it would go on while slow answers are due.
    pub fn throttle_ms(&self) -> i32 {
        let is_ending = self.is_ending.load(Relaxed);
        self.is_told.store(is_ending, Relaxed);
        let pause = if self.is_of_java.load(Relaxed) { RECENT } else { RECENT + EXIT };
        if is_ending { pause.as_millis() as i32 } else { 0 }
    }

    /// Ends when it is time to hang up.
    pub async fn until_over(&self, stopping: impl Future<Output = ()>) {
        stopping.await;
        let (began, mut idle_since) = (Instant::now(), Instant::now());
        loop {
            self.is_ending.store(self.is_held(), Relaxed);
            let quiet_since =
                lock(&self.quiet_since).filter(|_| self.is_held() && Arc::strong_count(&self.writes) == 1);
            let may_hang_up = self.is_told.load(Relaxed) || began.elapsed() >= REST;
            // One that does not pause has had its last writes answered, and the node takes no more.
            let is_out_of_time = !self.outlasts_others() && began.elapsed() >= RECENT;
            match quiet_since {
                Some(since) if is_out_of_time || may_hang_up && since.max(idle_since).elapsed() >= QUIET => {
                    if self.is_of_java.load(Relaxed) {
                        return;
                    }
                    *lock(&self.write) = None;
                }
                Some(_) => {}
                None => idle_since = Instant::now(),
            }
            tokio::time::sleep(POLL).await;
        }
    }
}
