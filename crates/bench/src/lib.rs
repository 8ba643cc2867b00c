//! Runs a workload against real node processes, through the public client, and checks every record.
//!
//! One *coordinator* (`run`) sets the `stage`, plays the `events` and writes the `report`. *Workers*, each
//! a process, run the `fleet`'s producers and the readers, here or on other machines. What is sent and
//! when, the `check` of each record and each `measure` are plain logic with no I/O.
//!
//! It knows nothing of a node's insides but its log lines and two files in its folder.

#![allow(clippy::disallowed_methods, reason = "a benchmark lives in real time")]

mod check;
mod clock;
mod events;
mod fleet;
mod link;
mod measure;
mod nodes;
mod plan;
mod report;
mod run;
mod stage;
mod worker;
mod workload;

use tidelog_client::{Client, ClientOptions, Credentials};

pub use plan::Plan;
pub use report::Report;
pub use worker::join;
pub use workload::Workload;

/// A client with the credentials that this machine has, if it has any. They are never sent to workers.
fn client(cluster: &str, options: ClientOptions) -> anyhow::Result<Client> {
    let credentials = std::env::var_os("TIDELOG_CREDENTIALS").map(Credentials::load).transpose()?;
    Ok(Client::with_options(cluster, ClientOptions { credentials, ..options })?)
}

/// The coordinator and its workers must agree on this.
fn version() -> String {
    format!("{} {}", env!("CARGO_PKG_VERSION"), env!("TIDELOG_COMMIT"))
}
