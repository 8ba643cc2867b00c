//! The [runs](Run) that narrow readers of history share, so that a crowd of them unpacks each block about once.
//!
//! A run is made for the second narrow reader that comes to its blocks, and only if that comes soon enough to have found
//! it here. So a lone reader, or readers that are far apart, pay for no run that nobody uses, and push none out.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use tidelog_protocol::PartitionId;

use crate::Cache;
use crate::run::Run;

/// No run takes more than the budget divided by this, or it would push out most of the others.
const LEAST_RUNS: usize = 4;
/// About what a run takes beside its records.
const OVERHEAD_BYTES: usize = 256;

/// A partition, and the checksum of one of its chunks or blocks.
pub type Key = (PartitionId, u64);
/// Whoever comes while it is being made can wait for it. It stays `None` if its blocks could not be read.
pub type SharedRun = Arc<OnceLock<Option<Run>>>;

pub enum Visit {
    /// The reader goes through the blocks by itself.
    Alone,
    /// It is to make the run.
    Second(SharedRun),
    Later(SharedRun),
}

#[derive(Clone)]
pub struct SharedRuns {
    caches: Arc<Mutex<Caches>>,
    budget_bytes: usize,
}

struct Caches {
    runs: Cache<Key, SharedRun>,
    /// What one narrow reader has been through, with the size that its run would have.
    visited: Cache<Key, usize>,
}

impl SharedRuns {
    pub fn new(budget_bytes: usize) -> Self {
        let caches = Caches { runs: Cache::new(budget_bytes), visited: Cache::new(budget_bytes) };
        Self { caches: Arc::new(caches.into()), budget_bytes }
    }

    pub fn visit(&self, key: Key) -> Visit {
        let Caches { runs, visited } = &mut *self.lock();
        if let Some(run) = runs.get(key).filter(|run| !matches!(run.get(), Some(None))) {
            return Visit::Later(run);
        }
        let Some(bytes) = visited.get(key) else { return Visit::Alone };
        let run = SharedRun::default();
        visited.remove(&key);
        runs.insert(key, run.clone(), bytes);
        Visit::Second(run)
    }

    /// Notes that a reader has wanted little of some blocks, whose run would take `bytes`.
    pub fn on_narrow_read(&self, key: Key, bytes: usize) {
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
