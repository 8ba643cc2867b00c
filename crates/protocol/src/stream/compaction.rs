//! How a topic is compacted. The settings and their defaults are those of Kafka's topic configs.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// When a topic's records go, other than by its retention.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Compaction {
    /// Whether a record may be dropped once its slot has a later one of the same key.
    pub is_on: bool,
    /// How long a record with a null value stays after its key's earlier records have gone.
    pub tombstone_life: Duration,
    /// A partition is left alone for this long after its seal.
    pub min_lag: Duration,
    /// A partition of this age rolls, and is compacted whatever the dirty ratio is.
    pub max_lag: Option<Duration>,
    /// Compaction begins once this share of the sealed bytes has never been compacted.
    pub dirty_ratio: f64,
    /// A partition that has records rolls at this age. So it does in a topic whose records are deleted by offset.
    pub segment_age: Duration,
    /// The same, at this size for each of its slots.
    pub segment_bytes: u64,
}

impl Default for Compaction {
    fn default() -> Self {
        Self {
            is_on: false,
            tombstone_life: Duration::from_hours(24),
            min_lag: Duration::ZERO,
            max_lag: None,
            dirty_ratio: 0.5,
            segment_age: Duration::from_hours(7 * 24),
            segment_bytes: 1 << 30,
        }
    }
}

impl Compaction {
    /// Whether a node that has only the `earlier` settings would go on serving old files for too long.
    pub fn drops_tombstones_sooner_than(&self, earlier: &Self) -> bool {
        self.is_on && (!earlier.is_on || self.tombstone_life < earlier.tombstone_life)
    }
}
