//! A cluster of real node processes on this machine, for `tidelog cluster`, benchmarks and tests.
//!
//! It drives the `tidelog` program from outside, as a script would, and knows nothing of its insides.
//!
//! ```no_run
//! # fn main() -> anyhow::Result<()> {
//! use tidelog_local::Cluster;
//!
//! let mut cluster = Cluster::new("target/release/tidelog", "/tmp/example")?;
//! cluster.add_nodes(3)?;
//! cluster.up()?;
//! cluster.kill(0)?;
//! cluster.start(0)?;
//! # Ok(()) }
//! ```
//!
//! ```text
//! DIR/cluster.json    the nodes' addresses and flags
//! DIR/node-0/         a node's data folder
//! DIR/node-0.log      its log, which outlives a wipe of the folder
//! ```

#![allow(clippy::disallowed_methods, reason = "real processes live in real time")]

mod cluster;
mod node;
mod ports;
mod process;
mod readiness;

pub use cluster::Cluster;
pub use node::{EXIT_WITH_STDIN, NodeSpec};
pub use ports::Ports;
pub use rustix::process::Signal;

/// What a local cluster calls its zone with this number.
pub fn zone_name(number: usize) -> String {
    format!("zone-{number}")
}
