//! What an operator tells a node.

use std::sync::Arc;
use std::time::Duration;

use tidelog_control::Policy;
use tidelog_protocol::{Address, Cipher};
use tidelog_replica::Tuning;

/// A node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where others can dial it.
    pub advertise: Address,
    /// Nodes through which it can join, or find its way back.
    pub seeds: Vec<Address>,
    /// The nodes that may fail together with it.
    pub zone: String,
    /// Where Kafka clients can dial it, if it listens for them.
    pub kafka: Option<Address>,
    /// Every start is in doubt, whatever proof there is. This survives a disk that was rolled back together with
    /// the machine's memory, at the price of staying down while another member is.
    pub strict_recovery: bool,
    /// No start is in doubt without a sign. Saved records can be lost if the disk ever goes back in time.
    pub trust_disk: bool,
    /// The operator says that the folder was restored from a copy.
    pub suspect_disk: bool,
    /// The memory that it should stay within, by slowing producers down.
    pub memory_bytes: usize,
    /// The records a second that the cluster should have one such node for.
    pub records_per_s: f64,
    /// How long a busy node's writes wait to be sent together. Longer saves CPU and packets, and zero serves each at once.
    pub batch_interval: Duration,
    /// A crowd's interval is as long as fits in this, beside the time to save its writes.
    /// With zero it is never lengthened, not even for a node that is short of time.
    pub batch_budget: Duration,
    /// No interval is shortened below this to fit the budget.
    pub least_batch_interval: Duration,
    /// So many busy connections call for the whole interval. Half as many get half, and under a quarter get none.
    pub connections_for_batching: usize,
    /// How many more peers are as costly as a second hop for every request. It sets the number of cells.
    pub hop_cost: usize,
    /// A map or a snapshot that is larger than this is sent in fragments of this size.
    pub fragment_bytes: usize,
    /// Protects what it sends to other nodes by way of clients. It is needed if clients are not trusted as nodes are.
    pub cipher: Option<Arc<dyn Cipher>>,
    /// How its replicas batch and snapshot.
    pub tuning: Tuning,
    /// How it stores.
    pub storage: tidelog_storage::Options,
    /// How fast it copies and checks files.
    pub archive: tidelog_archive::Options,
    /// How it writes and reads objects.
    pub tiering: tidelog_tiering::Options,
    /// How it compacts topics.
    pub compaction: tidelog_compaction::Options,
    /// How it controls the cluster, when it leads the metadata group.
    pub control: Policy,
}

impl Config {
    /// The defaults.
    pub fn new(advertise: Address, seeds: Vec<Address>) -> Self {
        Self {
            advertise,
            seeds,
            zone: String::new(),
            kafka: None,
            strict_recovery: false,
            trust_disk: false,
            suspect_disk: false,
            memory_bytes: 512 << 20,
            records_per_s: 28_000.0,
            batch_interval: Duration::from_millis(16),
            batch_budget: Duration::from_millis(36),
            least_batch_interval: Duration::MAX,
            connections_for_batching: 160,
            hop_cost: 24,
            cipher: None,
            fragment_bytes: 128 << 10,
            tuning: Tuning::default(),
            storage: tidelog_storage::Options::default(),
            archive: tidelog_archive::Options::default(),
            tiering: tidelog_tiering::Options::default(),
            compaction: tidelog_compaction::Options::default(),
            control: Policy::default(),
        }
    }

    /// Has the interval follow the `wait` from a write to its delivery that the operator wants, while the loops have time.
    pub fn aim_for_wait(&mut self, wait: Duration) {
        // Where the wait is out of reach, a still shorter interval would gain little and cost much.
        (self.batch_budget, self.least_batch_interval) = (wait, wait / 5);
    }

    /// What the map and the groups' limits go by. A node with less is too small for them to matter.
    pub(crate) fn planned_memory_bytes(&self) -> usize {
        self.memory_bytes.max(128 << 20)
    }

    /// Its table of keys is shrunk to fit the memory.
    pub(crate) fn compactor(&self) -> tidelog_compaction::Compactor {
        let key_bytes = self.compaction.key_bytes.min(self.memory_bytes / 16);
        tidelog_compaction::Compactor::new(tidelog_compaction::Options { key_bytes, ..self.compaction })
    }

    /// Its cache is shrunk to fit the memory.
    pub(crate) fn tiering(&self) -> tidelog_tiering::Tiering {
        let cache_bytes = self.tiering.cache_bytes.min(self.memory_bytes / 8 * 3);
        tidelog_tiering::Tiering::new(
            tidelog_tiering::Options { cache_bytes, ..self.tiering },
            tidelog_tiering::Periods {
                catalogue: self.control.catalogue_every,
                ship: self.control.ship_every,
            },
        )
    }
}
