//! Time lost in steps that took long enough for writers to notice. A mean over thousands of quick ones hides those.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tidelog_node::LONG_TURN;

/// A total that its clones share.
#[derive(Clone, Default)]
pub(crate) struct Stalls(Arc<AtomicU64>);

impl Stalls {
    pub fn on_step(&self, took: Duration) {
        if took >= LONG_TURN {
            self.0.fetch_add(took.as_micros() as u64, Relaxed);
        }
    }

    pub fn total(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }
}
