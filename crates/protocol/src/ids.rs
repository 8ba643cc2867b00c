//! Names for things. None is ever reused.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A record's place in its key's history. Offsets run on from a parent into its children, so
/// `(key, offset)` names a record for good.
pub type Offset = u64;

macro_rules! counted_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

macro_rules! random_id {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "postcard::fixint::le")] pub $int);

        impl $name {
            /// Draws a new id. It is never zero, which Raft reserves for "nobody".
            pub fn random(random: &mut crate::Random) -> Self {
                Self(rand::Rng::random::<$int>(random).max(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{:016x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

counted_id! {
    /// A stream. One that is deleted and made again under the same name has a new id, which is higher.
    StreamId
}

impl StreamId {
    /// From version 3 an id is a count, times this, and a mark of its cluster. Each bit more would lengthen every batch sooner.
    /// No cluster of release 0.2 has made this many streams.
    pub const MARKS: u64 = 1 << 24;
}

counted_id! {
    /// A partition, unique in the cluster. Ids start at 1, and a child's is above its parents'.
    PartitionId
}
counted_id! {
    /// One attempt at a split, merge or roll. Later attempts have higher ids.
    IntentId
}
random_id! {
    /// A cluster, named when it is bootstrapped.
    ClusterId(u64)
}
random_id! {
    /// A node's *incarnation*, born with its data folder. An empty disk is a new node.
    NodeId(u64)
}
random_id! {
    /// One run of a node's process.
    BootId(u64)
}
random_id! {
    /// One producer, until it restarts or gives up on all its records.
    ProducerId(u128)
}

impl ProducerId {
    /// A pool draws an id for so many of its producers, and varies its low bits. A relay then spells it out only once.
    pub const FAMILY_SIZE: u128 = 1 << 16;

    /// The lowest id of its family.
    #[must_use]
    pub fn family(self) -> Self {
        Self(self.0 & !(Self::FAMILY_SIZE - 1))
    }
}
random_id! {
    /// One member of a consumer group. One that has been replaced comes back under a new id.
    MemberId(u64)
}

/// One of the logs that a node may keep. All but [`LogId::Map`] belong to a Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LogId {
    /// The node's own copy of the cluster map.
    Map,
    /// The metadata group.
    Metadata,
    /// One shard of the consumer groups' state.
    CoordinatorShard(u32),
    /// A partition's records.
    Partition(PartitionId),
}

impl From<PartitionId> for LogId {
    fn from(partition: PartitionId) -> Self {
        Self::Partition(partition)
    }
}

/// Where a node can be dialled, as `HOST:PORT`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address(Arc<str>);

impl Address {
    /// The address that a person has written, if it is a host and a port. A URL is not.
    pub fn parse(text: &str) -> Option<Self> {
        let (host, port) = text.trim().rsplit_once(':')?;
        (!host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok()).then(|| text.trim().into())
    }

    /// All but the port.
    pub fn host(&self) -> &str {
        self.0.rsplit_once(':').map_or(&self.0, |(host, _)| host)
    }

    /// The port, or 0 if it has none.
    pub fn port(&self) -> u16 {
        self.0.rsplit_once(':').and_then(|(_, port)| port.parse().ok()).unwrap_or(0)
    }

    /// The address as it was written.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for Address {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A node and where to find it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its incarnation.
    pub id: NodeId,
    /// Its advertised address.
    pub address: Address,
}
