//! Work that a node's loop shares with other threads.
//!
//! A [`Task`] owns all that it needs, and whoever makes one joins it at a point of its own choosing, in the same turn or the next. So a state
//! machine cannot tell which thread ran it, or when, and behaves alike with any number of workers. The simulator and the clients have none.
//!
//! Waking a thread costs about as much as packing 10 KiB. So a small task runs at once, and a worker is woken only for a queue.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, TryLockError};

use crate::thresholds::Threshold;

const LEAST_SHARED_BYTES: Threshold = Threshold::new("a shared task", 16, 16 << 10);
/// A worker is woken for so many bytes in the queue.
const FIRST_WORKERS_BYTES: Threshold = Threshold::new("the first worker's tasks", 32, 96 << 10);
/// One more is woken for each so many, which take about a millisecond. Each that wakes finds its buffers out of the cache.
const LATER_WORKERS_BYTES: usize = 768 << 10;

thread_local!(static QUEUE: RefCell<Option<Arc<Queue>>> = const { RefCell::new(None) });

/// Whether work on so many bytes of records is worth a [`Task`].
pub fn is_worth_sharing(bytes: usize) -> bool {
    bytes >= LEAST_SHARED_BYTES.get()
}

/// Whether so many `tasks`, of so many `bytes` in all, would be begun before they are joined.
pub fn wakes_a_worker(tasks: usize, bytes: usize) -> bool {
    workers_for(tasks, bytes) > 0
}

/// A lone task is likely to be joined at once.
fn workers_for(tasks: usize, bytes: usize) -> usize {
    (usize::from(bytes >= FIRST_WORKERS_BYTES.get()) + bytes / LATER_WORKERS_BYTES)
        .min(tasks.saturating_sub(1))
}

/// The result of a function, which may still be running on another thread.
pub struct Task<T>(Place<T>);

enum Place<T> {
    Here(T),
    Queued(Arc<Mutex<Stage<T>>>, Arc<Queue>),
}

struct Stage<T> {
    work: Option<Box<dyn FnOnce() -> T + Send>>,
    result: Option<T>,
}

impl<T: Send + 'static> Task<T> {
    /// Has `work` done, which goes through about so many `bytes`.
    pub fn spawn(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> Self {
        let queue = QUEUE.with_borrow(|queue| queue.as_ref().filter(|_| is_worth_sharing(bytes)).cloned());
        let Some(queue) = queue else { return Self(Place::Here(work())) };
        let stage = Arc::new(Mutex::new(Stage { work: Some(Box::new(work)), result: None }));
        queue.push(bytes, stage.clone());
        Self(Place::Queued(stage, queue))
    }

    /// Gives the result. It waits only if a worker is running this task, and there is no other to run meanwhile.
    pub fn join(self) -> T {
        let (stage, queue) = match self.0 {
            Place::Here(result) => return result,
            Place::Queued(stage, queue) => (stage, queue),
        };
        loop {
            match stage.try_lock().map(|mut stage| stage.result.take()) {
                Ok(Some(result)) => return result,
                Err(TryLockError::Poisoned(_)) => break,
                Ok(None) | Err(TryLockError::WouldBlock) => {}
            }
            let Some(oldest) = lock(&queue.state).pop() else { break };
            oldest.run();
        }
        // A worker may have taken it from the queue, and not begun it.
        stage.run();
        lock(&stage).result.take().expect("a task is joined once")
    }
}

trait Runnable: Send + Sync {
    /// Does nothing the second time.
    fn run(&self);
}

impl<T: Send> Runnable for Mutex<Stage<T>> {
    fn run(&self) {
        let mut stage = lock(self);
        if let Some(work) = stage.work.take() {
            stage.result = Some(work());
        }
    }
}

/// The tasks that nobody has begun. Those who make them bound it, since each is joined by the next turn.
#[derive(Default)]
pub struct Queue {
    state: Mutex<State>,
    has_calls: Condvar,
}

#[derive(Default)]
struct State {
    tasks: VecDeque<(usize, Arc<dyn Runnable>)>,
    bytes: usize,
    workers: usize,
    /// The workers that are running, or have been called to.
    busy: usize,
    /// The calls that no worker has answered yet.
    calls: usize,
}

impl State {
    fn pop(&mut self) -> Option<Arc<dyn Runnable>> {
        let (bytes, task) = self.tasks.pop_front()?;
        self.bytes -= bytes;
        Some(task)
    }
}

impl Queue {
    /// The queue in which the calling thread puts its tasks from now on.
    pub fn of_this_thread() -> Arc<Self> {
        QUEUE.with_borrow_mut(|queue| queue.get_or_insert_default().clone())
    }

    /// Has the calling thread put its tasks in `queue`, or run each at once if there is none. In a queue without workers, a task
    /// runs as late as it can: when it or a later one is joined.
    pub fn use_on_this_thread(queue: Option<Arc<Self>>) {
        QUEUE.set(queue);
    }

    /// Makes the calling thread a worker.
    pub fn serve(&self) -> ! {
        let mut state = lock(&self.state);
        state.workers += 1;
        loop {
            state = self.has_calls.wait_while(state, |state| state.calls == 0).expect(PANICKED);
            state.calls -= 1;
            while let Some(task) = state.pop() {
                drop(state);
                task.run();
                drop(task);
                state = lock(&self.state);
            }
            state.busy -= 1;
        }
    }

    fn push(&self, bytes: usize, task: Arc<dyn Runnable>) {
        let mut state = lock(&self.state);
        state.tasks.push_back((bytes, task));
        state.bytes += bytes;
        if state.busy < workers_for(state.tasks.len(), state.bytes).min(state.workers) {
            (state.busy, state.calls) = (state.busy + 1, state.calls + 1);
            drop(state);
            self.has_calls.notify_one();
        }
    }
}

const PANICKED: &str = "a task has panicked on a worker";

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect(PANICKED)
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "it stands in for the shell")]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    fn start_workers(count: usize) {
        let queue = Queue::of_this_thread();
        for queue in std::iter::repeat_n(queue.clone(), count) {
            thread::spawn(move || queue.serve());
        }
        while lock(&queue.state).workers < count {
            thread::yield_now();
        }
    }

    #[test]
    fn each_task_gives_its_own_result_in_any_order_of_joining() {
        start_workers(3);
        for round in 0..2000 {
            let spawn = |n: usize| (n, Task::spawn(n * round % 200_000, move || (0..n * 50).sum::<usize>()));
            let mut tasks = Vec::from_iter((0..round % 17).map(spawn));
            tasks.sort_by_key(|(n, _)| n * round % 5);
            tasks.into_iter().for_each(|(n, task)| assert_eq!(task.join(), (0..n * 50).sum::<usize>()));
        }
    }

    #[test]
    fn a_thread_that_waits_for_a_slow_worker_runs_the_later_tasks_itself() {
        start_workers(1);
        let ((begin, has_begun), (end, may_end)) = (mpsc::channel(), mpsc::channel());
        let slow = Task::spawn(1 << 20, move || begin.send(()).is_ok().then(|| may_end.recv()));
        let later = Task::spawn(1 << 20, move || end.send(thread::current().id()));
        has_begun.recv().unwrap();
        assert_eq!((slow.join(), later.join()), (Some(Ok(thread::current().id())), Ok(())));
    }

    #[test]
    fn a_lone_task_and_small_ones_wake_no_worker() {
        start_workers(1);
        let tasks = [100, 1 << 20, 100].map(|bytes| Task::spawn(bytes, || thread::current().id()));
        assert_eq!(tasks.map(Task::join), [thread::current().id(); 3]);
    }
}
