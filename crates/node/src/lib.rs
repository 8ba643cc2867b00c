//! One node, as a state machine.
//!
//! A [`Node`] is handed frames, finished disk jobs and the time. It writes frames to a
//! [`Network`](tidelog_protocol::net::Network) and hands back disk jobs. The server runs it on sockets and
//! threads, and the simulator runs the very same code on neither.
//!
//! The node itself only orders a turn, and gets each message to the part that it is for. Each part owns its state.
//!
//! | part | decides |
//! |---|---|
//! | `transport` | nothing: it dials, shakes hands and fills envelopes |
//! | `health` | whether each peer is up, slow, suspect or down, and whether this node is overloaded |
//! | `routing` | where a message goes next |
//! | `batching` | when it goes |
//! | `admission` | whether there is memory for more records |
//!
//! Those five know nothing of the node or of what it hosts: `partitions`, `metadata`, `groups`, `clients` and its
//! `map_copy`. The hosts are lent a `Context`, and ask things of each other through its effects.

mod admission;
mod batching;
mod bootstrap;
mod brokers;
mod clients;
mod config;
mod context;
mod forwarding;
mod founding;
#[cfg(test)]
mod golden;
mod groups;
mod health;
mod laggards;
mod lobby;
mod lookup;
mod map_copy;
mod membership;
mod message;
mod metadata;
mod metrics;
mod node;
mod partitions;
mod peers;
mod recovery;
mod reporting;
mod routing;
mod shard_state;
mod signals;
#[cfg(test)]
mod testing;
mod transport;
mod version;
mod wall_clock;
mod wiretap;

use std::time::Duration;

pub use admission::Reassurance;
pub use batching::Wait;
pub use config::Config;
pub use health::{Audience, Deputy, HANDSHAKES_PER_TURN, LONG_TURN, ReadBudget};
pub use lobby::Lobby;
pub use metrics::{Counters, Metrics, ReplicaView};
pub use node::{Node, Suspended};
pub use recovery::cut_bounds::CutBounds;
pub use recovery::departure::GivenUp;
pub use recovery::identity::DuplicateNode;
pub use recovery::lost_records::{LostCounts, LostRecords, StreamLoss};
pub use recovery::salvage::{Salvage, SalvageError, SalvageReport};
pub use tidelog_consensus::{Group, Purpose};
pub use tidelog_replica::{Phase, Signal, Tuning, Verdicts};
pub use wiretap::{Gist, PeerFrame, describe_peer_frame};

/// How often a node looks over all that it has. An idle one wakes for nothing else.
const MAINTENANCE_EVERY: Duration = Duration::from_secs(1);
