//! The controller's timings and limits. None of them bears on safety.

use std::time::Duration;

/// How patient the controller is. The simulator shortens these.
#[derive(Clone, Debug, PartialEq)]
pub struct Policy {
    /// How often it looks the cluster over.
    pub tick: Duration,
    /// A node that has been silent this long gets no new work. Large clusters, which report less
    /// often, wait longer.
    pub down_after: Duration,
    /// A node that has been down this long loses its open partitions and its votes.
    pub gone_after: Duration,
    /// A node that has been down this long has its sealed files copied from the other holders.
    pub recopy_after: Duration,
    /// A node that has been down this long, and holds nothing, leaves the map.
    pub forget_after: Duration,
    /// A node that its peers have found slow for this long loses its leaderships, its clients and its
    /// open partitions. Large clusters wait longer.
    pub slow_after: Duration,
    /// How long a slow node then gets no new work.
    pub quarantine: Duration,
    /// An intent that has had no outcome for this long is asked for one.
    pub demand_after: Duration,
    /// How long a partition is left alone after a rollback, a transfer of its leadership or an
    /// operator's reshard. Rollbacks in a row double it.
    pub rest: Duration,
    /// Retention spares a partition for this long after its seal, so that producers can still ask it
    /// about unacknowledged records.
    pub linger: Duration,
    /// Partitions are led from these zones, while nodes there are fit and have time. With none, all zones lead.
    pub leader_zones: Vec<String>,
    /// The most intents at once that the controller begins by itself.
    pub max_intents: usize,
    /// A partition rolls once its producer table holds this many sessions.
    pub max_producers: usize,
    /// The most sealed files on their way to one node, or from one node to the object store.
    pub max_copies: usize,
    /// No further file is sent to a node that has this much on its way.
    pub max_copy_bytes: u64,
    /// How often the map is written to the object store, and a store that has failed is tried again.
    pub catalogue_every: Duration,
    /// How often a cut ships the records that have been saved since the last.
    pub ship_every: Duration,
    /// Beside an object store, a partition rolls once its first record is this old, unless its stream has a `roll_age`.
    pub archive_after: Duration,
    /// How long the store's objects are kept once every machine has booted, in case the cluster is a clone.
    pub keep_after_boot: Duration,
    /// How long a released partition's object is kept once compaction has replaced it, in case a backup of the nodes names it.
    pub backup_window: Duration,
    /// How many released partitions leave the map together, as a page.
    pub page_partitions: usize,
    /// What each node is taken to have. The map and idle replicas get parts of it.
    pub memory_bytes: usize,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            tick: Duration::from_millis(250),
            down_after: Duration::from_secs(2),
            gone_after: Duration::from_secs(10),
            recopy_after: Duration::from_secs(30),
            forget_after: Duration::from_secs(3600),
            slow_after: Duration::from_secs(1),
            quarantine: Duration::from_secs(60),
            demand_after: Duration::from_secs(3),
            rest: Duration::from_secs(3),
            linger: Duration::from_secs(10),
            leader_zones: Vec::new(),
            max_intents: 128,
            max_producers: 250_000,
            max_copies: 512,
            max_copy_bytes: 256 << 20,
            catalogue_every: Duration::from_secs(5),
            ship_every: Duration::from_secs(5),
            archive_after: Duration::from_secs(600),
            keep_after_boot: Duration::from_secs(6 * 3600),
            backup_window: Duration::from_hours(7 * 24),
            page_partitions: 4096,
            memory_bytes: usize::MAX,
        }
    }
}
