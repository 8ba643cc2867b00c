//! One node, as a state machine.
//!
//! A [`Node`] is handed frames, finished disk jobs and the time. It writes frames to a
//! [`Network`](tidelog_protocol::net::Network) and hands back disk jobs. The server runs it on sockets and
//! threads, and the simulator runs the very same code on neither.
//!
//! This crate is wiring. It gets each message to the replica, controller or reader that it is for, and
//! makes the node match its copy of the cluster map. What to *do* is decided in the crates below it.

mod base;
mod bootstrap;
mod budget;
mod cadence;
mod clients;
mod commit_waits;
mod config;
mod coordinator_shards;
mod identity;
mod lateness;
mod links;
mod lookup;
mod map_copy;
mod membership;
mod message;
mod metadata;
mod metrics;
mod node;
mod partitions;
mod peers;
mod reporting;
mod routing;
mod suspicion;
mod tables;
mod wiretap;

pub use config::Config;
pub use identity::DuplicateNode;
pub use metrics::{Counters, Metrics, ReplicaView};
pub use node::Node;
pub use tidelog_consensus::{Group, Purpose};
pub use tidelog_replica::{Phase, Signal, Tuning};
pub use wiretap::{Gist, PeerFrame, describe_peer_frame};
