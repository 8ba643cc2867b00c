//! The floor: what a program gets that only passes the same packets as tidelog does.
//!
//! Records take the same hops in the same batch intervals, are synced on two machines of three, and are pushed to the
//! same readers and acknowledged. Nothing is deduplicated, indexed, checked or resharded, and no failure is survived.
//! So whatever wait this has is the machines' and the design's, and the rest is our code's. `docs/internals/benchmarking.md` has
//! the commands.

#![allow(clippy::disallowed_methods, reason = "this is a shell and nothing else")]

mod layout;
mod load;
mod server;
mod wire;

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use hdrhistogram::Histogram;

#[derive(Parser)]
enum Command {
    /// Serves until it is killed.
    Server(server::Options),
    /// Runs a share of the producers and readers, and prints a histogram of the waits.
    Load(load::Options),
    /// Adds up the files that each `load` has printed.
    Sum { files: Vec<PathBuf> },
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Server(options) => server::run(options).await,
        Command::Load(options) => load::run(options).await,
        Command::Sum { files } => sum(&files),
    }
}

fn sum(files: &[PathBuf]) -> Result<()> {
    let (mut waits_us, mut owed) = (Histogram::<u64>::new(2)?, 0);
    for file in files {
        let result: load::Outcome = serde_json::from_slice(&std::fs::read(file)?)?;
        owed += result.owed;
        result.waits_us.into_iter().try_for_each(|(wait, count)| waits_us.record_n(wait, count))?;
    }
    let [p50, p99] = [0.5, 0.99].map(|quantile| waits_us.value_at_quantile(quantile) as f64 / 1e3);
    println!("delivery p50 / p99: {p50:.0} / {p99:.0} ms, over {} of {owed} deliveries", waits_us.len());
    Ok(())
}
