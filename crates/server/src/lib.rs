//! Runs a node for real. It makes no decision about records: it moves bytes, jobs and time.
//!
//! | thread | does |
//! |---|---|
//! | the caller's | the node's loop: every socket of the protocol's port, and the node itself |
//! | `wal`, `chunks`, `write`, `read` | the store's jobs |
//! | `writer_thread` | a crowd of clients' socket writes, which the loop has prepared |
//! | `objects` | requests to the object store, and the encoding and decoding of objects |
//! | `http` | the HTTP port, and the services on it |
//! | `kafka` | the Kafka port, and the service on it |
//! | `old_topics` | after a migration, the reading of topics for their old keys |
//! | `side` | signals and name look-ups |
//! | `identity` | with TLS, a look at the identity file each second |
//!
//! The others reach the loop only through its mailbox. All but the last sleep until there is work.

#![allow(clippy::disallowed_methods, reason = "this is the shell, whose job is the real world")]

mod clock;
mod descriptors;
mod handle;
mod handshake;
mod hang_ups;
mod heap;
mod http;
mod identity_file;
mod impatient;
mod kafka;
mod lanes;
mod mailbox;
mod migration;
mod net;
mod node_loop;
mod object_store;
mod places;
mod process;
mod run_folder;
mod salvage;
mod stalls;
mod startup;
mod workers;

use std::path::PathBuf;

use tidelog_protocol::Address;
use tidelog_security::NodeIdentity;

use handle::NodeHandle;

pub use descriptors::spare_descriptors;
pub use heap::{count_allocation, headroom};
pub use http::{BeginWrite, Routes};
pub use identity_file::IdentityFile;
pub use kafka::KafkaService;
pub use migration::ReadTopic;
pub use salvage::{lost_records, salvage};
pub use startup::run;
pub use tidelog_node::{Config as NodeConfig, Suspended};
pub use tidelog_node::{LostCounts, LostRecords};
pub use workers::prepare_busy_threads_with;

/// How a node is run.
#[derive(Debug)]
pub struct Options {
    /// The data folder. It is made if need be, and locked.
    pub dir: PathBuf,
    /// Where the count of its writes is kept, if not in the usual place.
    pub run_dir: Option<PathBuf>,
    /// Where clients and other nodes connect.
    pub listen: Address,
    /// Where HTTP is served, if anywhere.
    pub http: Option<Address>,
    /// Where Kafka clients connect, if anywhere.
    pub kafka: Option<Address>,
    /// Who may connect.
    pub security: Security,
    /// Where a secured node records changes, refusals and failed logins.
    pub trail: Option<tidelog_trail::Trail>,
    /// For benchmarks: a file that cuts the node off, or slows it, while it holds `mute`, `deaf` or some milliseconds.
    pub network_faults: Option<PathBuf>,
    /// How the node itself behaves.
    pub node: NodeConfig,
}

/// Who may connect, to any of the ports.
#[derive(Debug)]
pub enum Security {
    /// Any program on this machine. The node refuses to listen on any other address.
    LoopbackOnly,
    /// Anyone who can reach it.
    None,
    /// Nodes with a certificate and clients with credentials, all over TLS.
    Tls(IdentityFile),
}

impl Security {
    /// The node's certificate and keys, if it has any.
    pub fn identity(&self) -> Option<&NodeIdentity> {
        self.identity_file().map(|file| &file.identity)
    }

    fn identity_file(&self) -> Option<&IdentityFile> {
        if let Self::Tls(file) = self { Some(file) } else { None }
    }
}
pub use tidelog_storage::{Dumped, FileName, dump, dump_proven};
