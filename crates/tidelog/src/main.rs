//! The `tidelog` program. Each command reads its arguments, calls a library and prints the answer.

#![allow(clippy::disallowed_methods, reason = "a command line lives in real time")]

mod allocator;
mod commands;
mod config_file;
#[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
mod host_names;
mod interrupt;
mod log_queue;
mod logging;
mod output;
mod pipe;
mod place;
mod printer;
mod session;
mod units;
mod usage;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};

use commands::{
    audit, bench, certs, cluster, completions, consume, credential, demo, dump, estimate, export, group,
    init, node, partition, produce, salvage, status, stream, top, upgrade,
};
use usage::Usage;

/// A replicated log that splits and merges its partitions under load, and keeps each key in order.
#[derive(Debug, Parser)]
#[command(name = "tidelog", version, max_term_width = 110)]
enum Command {
    /// Watch a local cluster carry a fleet's day, with every record checked
    Demo(demo::Args),
    /// Write records from standard input
    Produce(produce::Args),
    /// Read records to standard output
    Consume(consume::Args),
    /// Write a stream as Parquet files, by date and hour
    Export(export::Args),
    /// Say how many bytes the records on standard input would be stored in
    Estimate(estimate::Args),
    /// Create, inspect, configure and delete streams
    #[command(alias = "topic")]
    Stream(stream::Args),
    /// Split, merge and roll partitions
    Partition(partition::Args),
    /// Inspect, move and delete consumer groups
    Group(group::Args),
    /// Show the nodes, and whether the cluster is healthy
    Status(status::Args),
    /// Show the keys and clients that send a stream the most
    Top(top::Args),
    /// Start and stop a cluster on this machine
    Cluster(cluster::Args),
    /// Run a node, or drain one
    Node(Box<node::Args>),
    /// Bootstrap a cluster of running nodes, once
    Init(init::Args),
    /// Switch on a new cluster version, once every node runs a build that speaks it
    Upgrade(upgrade::Args),
    /// Put what a stopped node holds into the object store, before a restore
    Salvage(salvage::Args),
    /// Print the records of an orphaned file, or of an object that no cluster serves
    Dump(dump::Args),
    /// Make the certificates and keys of a secured cluster
    Certs(certs::Args),
    /// Create, list, change and revoke clients' credentials
    Credential(credential::Args),
    /// Show who has changed what, and who was refused, in a secured cluster
    Audit(audit::Args),
    /// Run a workload, with faults if it has any, and check every record
    Bench(Box<bench::Args>),
    /// Print completions for a shell
    Completions(completions::Args),
}

impl Command {
    fn run(self) -> Result<()> {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Produce(args) => session::block_on(produce::run(args)),
            Self::Consume(args) => session::block_on(consume::run(args)),
            Self::Export(args) => session::block_on(export::run(args)),
            Self::Estimate(args) => estimate::run(args),
            Self::Stream(args) => session::block_on(stream::run(args)),
            Self::Partition(args) => session::block_on(partition::run(args)),
            Self::Group(args) => session::block_on(group::run(args)),
            Self::Status(args) => session::block_on(status::run(args)),
            Self::Top(args) => session::block_on(top::run(args)),
            Self::Cluster(args) => cluster::run(args),
            Self::Node(args) => node::run(*args),
            Self::Init(args) => session::block_on(init::run(args)),
            Self::Upgrade(args) => session::block_on(upgrade::run(args)),
            Self::Certs(args) => certs::run(args),
            Self::Dump(args) => dump::run(args),
            Self::Salvage(args) => salvage::run(args),
            Self::Credential(args) => session::block_on(credential::run(args)),
            Self::Audit(args) => session::block_on(audit::run(args)),
            Self::Bench(args) => bench::run(*args),
            Self::Completions(args) => completions::run(args, Self::command()),
        }
    }
}

fn main() -> ExitCode {
    allocator::allow_arenas(false);
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    host_names::use_no_plug_ins();
    let outcome = config_file::apply(Command::command()).and_then(|parser| {
        let command = Command::from_arg_matches(&parser.get_matches()).unwrap_or_else(|error| error.exit());
        allocator::allow_arenas(!matches!(command, Command::Node(_)));
        command.run()
    });
    outcome
        .as_ref()
        .err()
        .filter(|error| !output::is_closed(error))
        .into_iter()
        .for_each(logging::last_words);
    log_queue::LogQueue::drain();
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    if error.is::<commands::dump::OpenEnded>() {
        return ExitCode::from(3);
    }
    if error.is::<Usage>() { ExitCode::from(2) } else { ExitCode::FAILURE }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_command_line_is_consistent() {
        Command::command().debug_assert();
    }
}
