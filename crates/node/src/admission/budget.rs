//! How a node shares out its memory among the tables that it must keep, and the queues that records wait in.
//!
//! The tables come first, and the queues have shares of what they leave. Those overlap, and come to about half.
//! The rest is for caches, clients' buffers and the allocator's own slack, which under a flood is a good third of
//! what is in use.

use tidelog_protocol::Headroom;
use tidelog_storage::Options;

/// What does not shrink with the queues: the program, its threads and their buffers.
const FIXED_BYTES: usize = 80 << 20;
const LEAST_WAL_BYTES: u64 = 8 << 20;
const COPYING_SLACK_BYTES: usize = 16 << 20;
const LEAST_TABLE_BYTES: usize = 64 << 10;
/// A few of the largest batches.
const LEAST_TRICKLE_BYTES: usize = 8 << 20;
/// Beyond [`Budget::to_trickle`] it may take only this. A producer that is told to slow down soon sends less.
pub(super) const SMALL_BATCH_BYTES: usize = 16 << 10;
/// Half a full entry from each of a partition's replicas.
const LEAST_ALLOWANCE_BYTES: usize = 384 << 10;
/// How much may be queued for a peer, beyond the limit for records, before nothing is.
const OTHER_MESSAGES_BYTES: usize = 24 << 20;

/// The limits that follow from [`Config::memory_bytes`](crate::Config::memory_bytes).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    /// All that is not fixed.
    whole: usize,
    /// What the tables leave of that.
    queues: usize,
}

impl Budget {
    pub fn new(memory_bytes: usize) -> Self {
        let whole = memory_bytes - FIXED_BYTES.min(memory_bytes * 5 / 8);
        Self { whole, queues: whole }
    }

    /// The limits while tables hold this much. Records must flow however large they are.
    pub fn beside_tables(self, table_bytes: usize, headroom: Headroom) -> Self {
        let queues = self.whole.saturating_sub(table_bytes).min(headroom.of_limit(self.whole));
        Self { queues: queues.max(self.whole / 4), ..self }
    }

    /// With this much in the open partitions' key tables, new keys are refused. A reshard needs as much again,
    /// and some slack besides, which a small node feels most.
    pub fn for_keys(self) -> usize {
        (self.whole / 2).saturating_sub(COPYING_SLACK_BYTES).max(self.whole / 4).max(LEAST_TABLE_BYTES)
    }

    /// Beyond this much in their producer tables, partitions roll. They may use half of what keys do not,
    /// since tables of one age all double at once.
    pub fn for_producers(self, key_bytes: usize) -> usize {
        self.for_keys() / 4 + self.for_keys().saturating_sub(key_bytes) / 2
    }

    /// Streams have equal parts of this for their producers, whatever the others have taken.
    pub fn reserve_for_producers(self) -> usize {
        self.for_keys() / 4
    }

    /// Tables of receipts share this, and the largest forget their oldest rows to fit.
    pub fn for_receipts(self) -> usize {
        self.whole / 16
    }

    /// With this much in all queues, leaders refuse records.
    pub(super) fn to_lead(self) -> usize {
        self.queues / 4
    }

    /// Up to this much, a partition with little under way may still take a batch of any size.
    pub(super) fn to_trickle(self) -> usize {
        self.to_follow() + LEAST_TRICKLE_BYTES.max(self.queues / 16)
    }

    /// With this much in the store, followers drop records too. By then what was under way has had room.
    pub(super) fn to_follow(self) -> usize {
        self.queues * 3 / 8
    }

    /// Half-filled chunks leave only once they are filled, so however many there are, they count for no more
    /// than this. Otherwise they could stop the node taking records for good.
    pub(super) fn for_half_filled_chunks(self) -> usize {
        self.queues / 8
    }

    /// What a start has replayed counts for no more than this, so leaders have room at once.
    pub(super) fn for_replayed(self) -> usize {
        self.to_lead() / 2
    }

    /// The [pace](super::Pace) allows the disk's queue this much, however slow the disk is.
    pub(super) fn least_allowance(self) -> usize {
        (self.whole / 32).min(LEAST_ALLOWANCE_BYTES)
    }

    /// It begins with this much.
    pub(super) fn first_allowance(self) -> usize {
        self.least_allowance() * 8
    }

    /// It allows no more than this however quick it is. Memory is the limit long before.
    pub(super) fn most_allowance(self) -> usize {
        self.whole
    }

    /// Whether a client's write may join what waits for one peer, and for all peers together.
    pub fn may_relay(self, one_peers_bytes: usize, all_peers_bytes: usize) -> bool {
        one_peers_bytes < self.queues / 16 && all_peers_bytes < self.queues * 3 / 16
    }

    /// Beyond this much waiting for one peer, a message for it is dropped. Raft sends its records again later.
    pub fn for_one_peer(self, carries_records: bool) -> usize {
        self.queues * 3 / 32 + if carries_records { 0 } else { OTHER_MESSAGES_BYTES }
    }

    /// Shrinks storage's caches to fit, and its write-ahead log, all of which a restart may hold in memory.
    pub fn fit(self, storage: Options) -> Options {
        let cache_bytes = storage.cache_bytes.min(self.queues / 12);
        let wal_bytes = storage.wal_bytes.min(LEAST_WAL_BYTES.max(self.queues as u64 / 3));
        Options { cache_bytes, wal_bytes, ..storage }
    }
}

#[test]
fn a_small_node_has_a_small_write_ahead_log() {
    let wal_mib = |mib: usize| Budget::new(mib << 20).fit(Options::default()).wal_bytes >> 20;
    assert_eq!([512, 128].map(wal_mib), [128, 16]);
}
