//! The [runs](Run) that narrow readers of history share, so that a crowd of them unpacks each block about once.
//!
//! A run is made for the second narrow reader that comes to its blocks, and only if that comes soon enough to have found
//! it here. So a lone reader, or readers that are far apart, pay for no run that nobody uses, and push none out.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use tidelog_protocol::PartitionId;

use crate::Cache;
use crate::run::Run;
use crate::sorted_copies::SortedCopies;
use crate::stretches::Stretches;

/// A chunk is worth a copy on disk only if its run is over the budget divided by this: 4 KiB.
const SMALL_DIVISOR: usize = 8192;
/// No run takes more than the budget divided by this, or it would push out most of the others.
const LEAST_RUNS: usize = 4;
/// What is known of files may take the budget divided by this, besides: 4 MiB, for half a terabyte or more.
const STRETCHES_DIVISOR: usize = 8;
/// About what a run takes beside its records.
const OVERHEAD_BYTES: usize = 256;

/// A partition, and the checksum of one of its chunks or blocks.
pub type Key = (PartitionId, u64);
/// Whoever comes while it is being made can wait for it. It stays `None` if its blocks could not be read.
pub type SharedRun = Arc<OnceLock<Option<Run>>>;

#[derive(Clone)]
pub struct SharedRuns {
    caches: Arc<Mutex<Caches>>,
    budget_bytes: usize,
    pub copies: Arc<SortedCopies>,
    pub stretches: Stretches,
}

struct Caches {
    runs: Cache<Key, SharedRun>,
    /// What one narrow reader has been through, with the size that its run would have.
    visited: Cache<Key, usize>,
}

impl SharedRuns {
    pub fn new(budget_bytes: usize) -> Self {
        let caches = Caches { runs: Cache::new(budget_bytes), visited: Cache::new(budget_bytes) };
        let stretches = Stretches::new(budget_bytes / STRETCHES_DIVISOR);
        Self { caches: Arc::new(caches.into()), budget_bytes, copies: Arc::default(), stretches }
    }

    /// The run, if it is made or being made.
    pub fn find(&self, key: Key) -> Option<SharedRun> {
        self.lock().runs.get(key).filter(|run| !matches!(run.get(), Some(None)))
    }

    /// The place for a run that is now to be made, if one is.
    pub fn begin(&self, key: Key) -> Option<SharedRun> {
        let Caches { runs, visited } = &mut *self.lock();
        let (bytes, run) = (visited.get(key)?, SharedRun::default());
        visited.remove(&key);
        runs.insert(key, run.clone(), bytes);
        Some(run)
    }

    /// Whether a run of this size is worth copying to the disk, and can be held meanwhile.
    pub fn may_copy(&self, bytes: usize) -> bool {
        (self.budget_bytes / SMALL_DIVISOR..self.budget_bytes / 2).contains(&bytes)
    }

    /// Notes that a reader has wanted little of some blocks, whose run would take `bytes`.
    pub fn on_wasteful_read(&self, key: Key, bytes: usize) {
        let bytes = bytes + OVERHEAD_BYTES;
        if bytes <= self.budget_bytes / LEAST_RUNS {
            self.lock().visited.insert(key, bytes, bytes);
        }
    }

    /// Forgets whatever has not been used since the last time.
    pub fn age(&self) {
        let Caches { runs, visited } = &mut *self.lock();
        runs.age();
        visited.age();
    }

    fn lock(&self) -> MutexGuard<'_, Caches> {
        self.caches.lock().expect("nothing that holds it panics")
    }
}
