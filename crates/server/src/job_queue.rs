//! How the node's loop hands jobs to threads that sleep in between.
//!
//! A channel's receiver spins, and then yields a few times, before it sleeps. The next job comes no sooner than the loop's
//! next turn, so here that would only burn time.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

/// Each job goes to one taker, in order. Once this is dropped, the takers finish what is left and end.
pub(crate) struct JobQueue<T>(Arc<Shared<T>>);

struct Shared<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
}

struct State<T> {
    jobs: VecDeque<T>,
    is_open: bool,
}

impl<T> JobQueue<T> {
    pub fn new() -> Self {
        let state = Mutex::new(State { jobs: VecDeque::new(), is_open: true });
        Self(Arc::new(Shared { state, changed: Condvar::new() }))
    }

    pub fn push(&self, job: T) {
        self.0.lock().jobs.push_back(job);
        self.0.changed.notify_one();
    }

    /// One thread's share of the jobs. It sleeps while there are none.
    pub fn taker(&self) -> impl Iterator<Item = T> + use<T> {
        let shared = self.0.clone();
        std::iter::from_fn(move || {
            let state = shared.changed.wait_while(shared.lock(), |it| it.jobs.is_empty() && it.is_open);
            state.unwrap_or_else(PoisonError::into_inner).jobs.pop_front()
        })
    }
}

impl<T> Drop for JobQueue<T> {
    fn drop(&mut self) {
        self.0.lock().is_open = false;
        self.0.changed.notify_all();
    }
}

impl<T> Shared<T> {
    fn lock(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[test]
fn every_job_is_taken_once_and_the_takers_end_with_the_queue() {
    let (queue, (sender, taken)) = (JobQueue::new(), std::sync::mpsc::channel());
    for sender in vec![sender; 4] {
        let jobs = queue.taker();
        std::thread::spawn(move || jobs.for_each(|job| sender.send(job).unwrap()));
    }
    for job in 0..1000 {
        queue.push(job);
        assert_eq!(taken.recv(), Ok(job));
    }
    (0..1000).for_each(|job| queue.push(job));
    drop(queue);
    let mut rest = Vec::from_iter(taken);
    rest.sort_unstable();
    assert_eq!(rest, Vec::from_iter(0..1000));
}
