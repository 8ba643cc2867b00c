//! Shares the port's threads among credentials, however many connections each has.
//!
//! The runtime polls its tasks in turn, so a credential with hundreds of costly ones would have hundreds of turns for each of
//! another's. Here only a few of them wait in the runtime's queue, and the rest behind those.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;

use tokio::sync::Semaphore;
use tokio::time::Instant;

/// More than the port has threads.
const TASKS_AT_ONCE: usize = 8;
/// Each time that a credential has worked for so long, one of its tasks goes to the back of the queue, and takes its place along.
const TURN_MICROS: u64 = 1000;

/// One credential's. Without security all callers are one, and take no turns.
#[derive(Clone)]
pub(crate) struct Share(Option<Arc<(Semaphore, AtomicU64)>>);

impl Share {
    pub fn new(is_secured: bool) -> Self {
        Self(is_secured.then(|| Arc::new((Semaphore::new(TASKS_AT_ONCE), AtomicU64::new(0)))))
    }

    /// Does `work`, which holds no place while it waits.
    pub async fn run<F: Future + Unpin>(self, mut work: F) -> F::Output {
        let Some((places, micros)) = self.0.as_deref() else { return work.await };
        loop {
            let (place, began) = (places.acquire().await, Instant::now());
            let outcome = poll_fn(|cx| Poll::Ready(Pin::new(&mut work).poll(cx))).await;
            let took = began.elapsed().as_micros() as u64;
            let is_over = micros.fetch_add(took, Relaxed) % TURN_MICROS + took >= TURN_MICROS;
            if is_over {
                tokio::task::yield_now().await;
            }
            drop(place);
            match outcome {
                Poll::Ready(output) => return output,
                // The work may have been woken meanwhile.
                Poll::Pending if is_over => {}
                Poll::Pending => until_woken().await,
            }
        }
    }
}

async fn until_woken() {
    let mut was_polled = false;
    poll_fn(|_| if std::mem::replace(&mut was_polled, true) { Poll::Ready(()) } else { Poll::Pending }).await
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "its tasks must take real time")]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_credentials_many_tasks_take_few_turns_for_each_of_anothers() {
        let (greedy, done) = (Share::new(true), Arc::new(AtomicU64::new(0)));
        let spawn = |_| {
            let done = done.clone();
            tokio::spawn(greedy.clone().run(Box::pin(async move {
                for _ in 0..2 {
                    std::thread::sleep(Duration::from_micros(TURN_MICROS));
                    done.fetch_add(1, Relaxed);
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            })))
        };
        let (tasks, seen) = (Vec::from_iter((0..100).map(spawn)), done.clone());
        let modest = Share::new(true).run(Box::pin(async move { seen.load(Relaxed) }));
        assert!(tokio::spawn(modest).await.unwrap() <= 2 * TASKS_AT_ONCE as u64);
        futures_util::future::try_join_all(tasks).await.unwrap();
        assert_eq!(done.load(Relaxed), 200);
    }
}
