//! Slow work, packed up so that whoever runs the store can do it elsewhere.

use std::fmt;

use crate::store::Outcome;

/// Which jobs may run beside which.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Writes that acknowledgements wait for. There is never more than one.
    Wal,
    /// Chunks on their way to their segments. Any number may run at once, and the more do, the more of their
    /// syncs the disk can share. Acknowledgements of large entries wait for these too.
    Chunks,
    /// All other changes to the disk. They must run one at a time, in the order given.
    Write,
    /// Reads, in any order and any number at once.
    Read,
}

/// Blocking work on the disk.
pub struct Job {
    lane: Lane,
    pub(crate) can_wait: bool,
    work: Box<dyn FnOnce() -> Outcome + Send>,
}

/// What came of a [`Job`], for [`Store::finish`](crate::Store::finish).
pub struct Done(pub(crate) Outcome);

impl Job {
    pub(crate) fn new(lane: Lane, work: impl FnOnce() -> Outcome + Send + 'static) -> Self {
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
