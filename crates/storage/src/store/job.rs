//! Slow work, packed up so that whoever runs the store can do it elsewhere.

use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

use super::Store;
use crate::{Fatal, Lane, Unavailable, WriteError};

/// How a job's result is taken in, back on the loop. Each kind of job is thereby told in one place, from
/// its start to its end.
pub(super) type Outcome = Box<dyn FnOnce(&mut Store) -> Result<(), Fatal> + Send>;

/// Blocking work on the disk.
pub struct Job {
    lane: Lane,
    pub(super) can_wait: bool,
    work: Box<dyn FnOnce() -> Outcome + Send>,
}

/// What came of a [`Job`], for [`Store::finish`].
pub struct Done(pub(super) Outcome);

/// The result of a job, for a caller that looks for it in each turn.
pub struct Pending<T>(Arc<Mutex<Option<Result<T, Unavailable>>>>);

impl<T> Pending<T> {
    /// One that has no result yet, and what gives it one.
    pub fn new() -> (Self, impl FnOnce(Result<T, Unavailable>)) {
        let place = Arc::new(Mutex::new(None));
        (Self(place.clone()), move |result| {
            *place.lock().unwrap_or_else(PoisonError::into_inner) = Some(result)
        })
    }

    /// Whether the job has yet to be taken in.
    pub fn is_running(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// The result, once the job has been taken in.
    pub fn take(&self) -> Option<Result<T, Unavailable>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

impl Store {
    /// Runs `work` in a job. It is unavailable if the disk had no room.
    pub fn offload<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> Result<T, WriteError> + Send + 'static,
    ) -> Pending<T> {
        let (pending, settle) = Pending::new();
        self.spawn(Lane::Chunks, work, |store, result| {
            store.unless_full(result).map(|it| settle(it.ok_or(Unavailable)))
        });
        pending
    }
}

impl Job {
    pub(super) fn new(lane: Lane, work: impl FnOnce() -> Outcome + Send + 'static) -> Self {
        Self { lane, can_wait: false, work: Box::new(work) }
    }

    /// Where it must run.
    pub fn lane(&self) -> Lane {
        self.lane
    }

    /// Whether it only moves what is already safe, and so may be put off for a moment while the disk is
    /// needed.
    pub fn can_wait(&self) -> bool {
        self.can_wait
    }

    /// Does the work.
    pub fn run(self) -> Done {
        Done((self.work)())
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Job").field(&self.lane).finish()
    }
}

impl fmt::Debug for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Done")
    }
}
