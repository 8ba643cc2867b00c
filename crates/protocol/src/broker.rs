//! The nodes as Kafka clients are told of them.

use crate::wire::Forebear;
use crate::{Address, ClusterId, StreamId};

/// One node's view of the cluster's Kafka listeners.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Brokers {
    /// The cluster's name.
    pub cluster: ClusterId,
    /// Those that it descends from by restores, the oldest first.
    pub forebears: Vec<Forebear>,
    /// Every stream that is made from now on has a higher id.
    pub last_stream: StreamId,
    /// The listener of the node whose view this is.
    pub own: Option<Address>,
    /// If it does not, that node may be the one that is cut off.
    pub reaches_most_voters: bool,
    /// Every node that has a listener, whether or not it is up.
    pub all: Vec<Broker>,
}

/// A node that listens for Kafka clients.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Broker {
    /// Where they can dial it.
    pub address: Address,
    /// Where other nodes can.
    pub node: Address,
    /// Its zone, which is empty if it was given none.
    pub zone: String,
    /// Whether they should be sent there.
    pub is_usable: bool,
    /// Whether it answers at all. One that is slow or draining does.
    pub is_up: bool,
    /// Whether the map has it as up, staying and not slow. That is alike on every node.
    pub is_sound_in_map: bool,
    /// Orders the brokers by when they last started or returned, alike on every node.
    pub started_at: u64,
}
