//! Slow work, packed up so that whoever runs the store can do it elsewhere.

use std::fmt;

use super::Store;
use crate::{Fatal, Lane};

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
