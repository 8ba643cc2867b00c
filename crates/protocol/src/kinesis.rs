//! What a stream keeps for the sake of the Kinesis API, so that every node gives its clients the same answers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{KeyHash, Numbered, PartitionId, Timestamp};

/// The part of a [`Stream`](crate::Stream) that only the Kinesis API reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
#[named_in_text]
pub struct KinesisState {
    /// Shards are numbered from this one.
    pub first_partition: PartitionId,
    /// How many partitions the stream began with, which says where Kinesis would have put their edges.
    pub first_count: u32,
    /// Kinesis's hashes have 128 bits. For a hash at which a client has split a shard, these are the lower 64.
    pub edges: BTreeMap<KeyHash, u64>,
    /// The consumers of enhanced fan-out, and when each was registered.
    pub consumers: BTreeMap<String, Timestamp>,
    /// When someone last asked to change its settings, consumers or shards. A request that was signed earlier may be late.
    #[number(1)]
    pub changed_at: Timestamp,
}

/// A change to a [`KinesisState`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KinesisChange {
    /// Adds a consumer, unless the name is taken.
    RegisterConsumer(String),
    /// Removes one.
    DeregisterConsumer(String),
    /// Adds to [`KinesisState::edges`], unless an open partition begins at that hash already.
    SetEdge(KeyHash, u64),
}

impl KinesisChange {
    /// No consumer can be registered by a name that begins so. A gateway removes such a one to settle something for all of a call's attempts.
    pub const STAND_IN: &str = "__tidelog.";
    /// This comes next if the call is refused, and then its operation and a dot.
    pub const REFUSED: &str = "refused.";
}
