//! A task that does nothing but read and answer one connection's requests.
//!
//! Among thousands of connections, all that a poll touches has left the cache since the last. So a connection's rare waits
//! stay in the task that accepted it, and what its requests do need is asked for from memory all at once.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::Poll;

use tidelog_protocol::prefetch_all;
use tokio::runtime::Handle;
use tokio::task::{JoinError, JoinSet};

use crate::lock;
use crate::share::Share;

/// Drops the work where it is itself dropped. An aborted task would drop it only later, and might begin a write meanwhile.
struct Owner<F>(Arc<Mutex<Option<Pin<Box<F>>>>>);

impl<F> Drop for Owner<F> {
    fn drop(&mut self) {
        lock(&self.0).take();
    }
}

/// Does `work`, which uses much of `state`, in a task of its own. It goes on in the runtime that `until_moved` gives, if that ends.
///
/// `chores` may end it. The two are never polled at once, so nothing happens between what they have seen and that end.
pub(crate) async fn run_apart<S, F>(
    (work, state): (Pin<Box<F>>, &Arc<S>),
    chores: impl Future<Output = F::Output>,
    share: &Share,
    until_moved: impl Future<Output = Handle>,
) -> Result<F::Output, JoinError>
where
    S: Send + Sync + 'static,
    F: Future<Output: Send> + Send + 'static,
{
    let (owner, mut task) = (Owner(Arc::new(Mutex::new(Some(work)))), JoinSet::new());
    let driving = || {
        let (work, state) = (owner.0.clone(), state.clone());
        share.clone().run(poll_fn(move |cx| {
            let mut work = lock(&work);
            let Some(work) = work.as_mut() else { return Poll::Pending };
            prefetch_all(&**work);
            prefetch_all(&*state);
            work.as_mut().poll(cx)
        }))
    };
    let mut chores = pin!(chores);
    let chores = poll_fn(|cx| {
        let mut work = lock(&owner.0);
        let ending = std::task::ready!(chores.as_mut().poll(cx));
        *work = None;
        Poll::Ready(ending)
    });
    let working = async {
        let first = task.spawn(driving());
        let runtime = tokio::select! {
            biased;
            Some(ending) = task.join_next() => return ending,
            runtime = until_moved => runtime,
        };
        first.abort();
        match task.join_next().await.expect("it has one task") {
            Err(error) if error.is_cancelled() => task.spawn_on(driving(), &runtime),
            ending => return ending,
        };
        task.join_next().await.expect("it has one task")
    };
    tokio::select! {
        biased;
        ending = working => ending,
        ending = chores => Ok(ending),
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "it moves work to a real thread")]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn work_is_dropped_at_once_with_whatever_waits_for_it() {
        let (state, share, token) = (Arc::new(()), Share::new(false), Arc::new(()));
        let held = token.clone();
        let work = Box::pin(std::future::pending::<()>().map(move |()| drop(held)));
        assert!(
            run_apart((work, &state), std::future::pending(), &share, std::future::pending())
                .now_or_never()
                .is_none()
        );
        assert_eq!(Arc::strong_count(&token), 1);
    }

    #[tokio::test]
    async fn work_goes_on_where_it_is_moved_to() {
        let other = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (handle, (stop, stopped)) = (other.handle().clone(), tokio::sync::oneshot::channel::<()>());
        let there = std::thread::spawn(move || other.block_on(stopped)).thread().id();
        let work = Box::pin(async move {
            while std::thread::current().id() != there {
                tokio::task::yield_now().await;
            }
            7
        });
        assert_eq!(
            run_apart((work, &Arc::new(())), std::future::pending(), &Share::new(true), async { handle })
                .await
                .unwrap(),
            7
        );
        drop(stop);
    }
}
