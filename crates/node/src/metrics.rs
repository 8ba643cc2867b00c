//! What can be seen of a node from outside: figures for metrics, and a closer view for the simulator.

use std::time::Duration;

use tidelog_consensus::Group;

use tidelog_block::Block;
use tidelog_protocol::{Digest, Offset, Version};
use tidelog_replica::Phase;

/// Counts since the node started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Batches taken from its own clients.
    pub batches: u64,
    /// Records committed in partitions that it led.
    pub records_saved: u64,
    /// Their size.
    pub bytes_saved: u64,
    /// The size of their blocks, after compression.
    pub packed_bytes_saved: u64,
    /// The size of the writes that it has passed to other nodes in bundles.
    pub relayed_plain_bytes: u64,
    /// The size of those bundles.
    pub relayed_packed_bytes: u64,
    /// Writes that it refused because their partition had ended.
    pub redirects: u64,
    /// Writes that it refused because a queue or the disk was full.
    pub busy: u64,
    /// Answers to its own clients that cut their credit, since their writes had queued.
    pub credit_cuts: u64,
    /// Times that it became a partition's leader.
    pub elections_won: u64,
    /// Reports, outcomes and calls that it served as the metadata group's leader.
    pub metadata_requests: u64,
    /// As its network had counted them at the last maintenance.
    pub bytes_across_zones: u64,
}

impl Counters {
    pub(crate) fn count_block(&mut self, block: &Block, as_leader: bool) {
        if as_leader {
            self.records_saved += block.count() as u64;
            self.bytes_saved += block.record_bytes() as u64;
            self.packed_bytes_saved += block.bytes().len() as u64;
        }
    }
}

/// How a node is at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Metrics {
    /// What it has done.
    pub counters: Counters,
    /// What its disk has done.
    pub disk: tidelog_storage::Counters,
    /// Whether it is part of a cluster, has a map, and is not stopping.
    pub is_ready: bool,
    /// Whether its disk has no room for records.
    pub is_disk_full: bool,
    /// Whether it leads the metadata group.
    pub is_controller: bool,
    /// If it does lead that group: how many things keep the cluster from being healthy.
    pub cluster_problems: Option<usize>,
    /// Whether it is short of processor time: its turns take too long, or it is kept waiting between them.
    pub is_overloaded: bool,
    /// How long writes wait to be sent together. It is zero while few connections are in use.
    pub batch_interval: Duration,
    /// How far its map has got.
    pub map_index: u64,
    /// The cluster version that it runs at.
    pub version: Version,
    /// How many nodes the load calls for, by that map.
    pub wanted_nodes: usize,
    /// The open partitions in its map.
    pub open_partitions: usize,
    /// The reshards that its map shows to have begun, since the cluster was bootstrapped.
    pub reshards_begun: u64,
    /// Those of them that have no outcome yet.
    pub pending_reshards: usize,
    /// Its replicas of partitions that are not files yet.
    pub replicas: usize,
    /// The groups that it leads.
    pub leading: usize,
    /// Its groups that know of no leader.
    pub leaderless: usize,
    /// Its groups that are catching up after a start.
    pub recovering: usize,
    /// The sealed files that it holds.
    pub sealed_files: usize,
    /// The files that it has yet to fetch or repair.
    pub lacking_files: usize,
    /// The files that it has yet to check since its start.
    pub unchecked_files: usize,
    /// Whether it cannot use the object store.
    pub is_store_failing: bool,
    /// The objects that it has found missing or damaged.
    pub bad_objects: usize,
    /// The sealed partitions in its map that a restore would not include.
    pub unarchived: usize,
    /// How long ago the oldest of them was sealed.
    pub oldest_unarchived: Duration,
    /// If it leads the metadata group, and there is a store: the age of the oldest record that a restore would lack.
    pub oldest_unarchived_record: Option<Duration>,
    /// In the same case: how far the newest whole cut is behind what has been saved.
    pub cut_age: Option<Duration>,
    /// Its clients' connections.
    pub clients: usize,
    /// The nodes that it is connected to.
    pub peers: usize,
    /// Its readers' subscriptions.
    pub subscriptions: usize,
    /// The memory held by records on their way in, to peers or to disk.
    pub buffered_bytes: usize,
    /// The memory held by its open partitions' tables of keys.
    pub key_table_bytes: usize,
    /// How large those may grow before their leaders refuse new keys.
    pub key_table_limit_bytes: usize,
    /// The memory held by their tables of producers.
    pub producer_table_bytes: usize,
    /// Whether it is having new keys refused.
    pub refuses_new_keys: bool,
}

/// One replica of one Raft group.
#[derive(Clone, Copy)]
pub struct ReplicaView<'a> {
    /// The group.
    pub group: &'a Group,
    /// For a partition: its phase, one past its last record, and its digest.
    pub partition: Option<(&'a Phase, Offset, Digest)>,
    /// For a partition: the size of its records.
    pub bytes: u64,
    /// For a partition: the size of its key table.
    pub key_table_bytes: usize,
}
