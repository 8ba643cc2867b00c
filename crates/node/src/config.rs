//! What an operator tells a node.

use tidelog_control::Policy;
use tidelog_protocol::Address;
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
    /// After a start, never settle for a majority's word that nothing was forgotten. This survives a disk
    /// that was rolled back without a trace, at the price of staying down while any member is.
    pub strict_recovery: bool,
    /// The operator says that the folder was restored from a copy.
    pub suspect_disk: bool,
    /// The memory that it should stay within, by slowing producers down.
    pub memory_bytes: usize,
    /// In a cluster of this many nodes or more, it works in rounds. Among fewer, each link fills its packets.
    pub rounds_from_nodes: usize,
    /// In a cluster of more nodes than this, it sends through relays, and not straight to every leader.
    pub relays_beyond_nodes: usize,
    /// How its replicas batch and snapshot.
    pub tuning: Tuning,
    /// How it stores.
    pub storage: tidelog_storage::Options,
    /// How fast it copies and checks files.
    pub archive: tidelog_archive::Options,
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
            strict_recovery: false,
            suspect_disk: false,
            memory_bytes: 512 << 20,
            rounds_from_nodes: 16,
            relays_beyond_nodes: 200,
            tuning: Tuning::default(),
            storage: tidelog_storage::Options::default(),
            archive: tidelog_archive::Options::default(),
            control: Policy::default(),
        }
    }
}
