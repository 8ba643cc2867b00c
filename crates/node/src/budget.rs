//! How a node shares out its memory among the queues that records wait in.
//!
//! The shares overlap, and come to about half. The rest is for caches, clients' buffers and the allocator's
//! own slack, which under a flood is a good third of what is in use.

use tidelog_storage::Options;

/// What does not shrink with the queues: the program, its threads and their buffers.
const FIXED_BYTES: usize = 80 << 20;
const LEAST_WAL_BYTES: u64 = 8 << 20;

/// The limits that follow from [`Config::memory_bytes`](crate::Config::memory_bytes).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget(usize);

impl Budget {
    pub fn new(memory_bytes: usize) -> Self {
        Self(memory_bytes - FIXED_BYTES.min(memory_bytes * 5 / 8))
    }

    /// With this much in all queues, leaders refuse records.
    pub fn to_lead(self) -> usize {
        self.0 / 4
    }

    /// With this much in the store, followers drop records too. By then what was under way has had room.
    pub fn to_follow(self) -> usize {
        self.0 * 3 / 8
    }

    /// Half-filled chunks leave only once they are filled, so however many there are, they count for no more
    /// than this. Otherwise they could stop the node taking records for good.
    pub fn for_half_filled_chunks(self) -> usize {
        self.0 / 8
    }

    /// Beyond this much waiting for one peer, clients' writes for it are refused.
    pub fn relayed_to_one_peer(self) -> usize {
        self.0 / 16
    }

    /// Beyond this, records are not replicated to it either. Raft sends them again when it has caught up.
    pub fn records_for_one_peer(self) -> usize {
        self.0 * 3 / 32
    }

    /// Beyond this much waiting for all peers together, nothing is relayed.
    pub fn for_all_peers(self) -> usize {
        self.0 * 3 / 16
    }

    /// Shrinks storage's caches to fit, and its write-ahead log, all of which a restart may hold in memory.
    pub fn fit(self, storage: Options) -> Options {
        let cache_bytes = storage.cache_bytes.min(self.0 / 12);
        let wal_bytes = storage.wal_bytes.min(LEAST_WAL_BYTES.max(self.0 as u64 / 3));
        Options { cache_bytes, wal_bytes, ..storage }
    }
}
