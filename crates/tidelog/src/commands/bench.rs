//! `tidelog bench`: runs a workload and checks every record.

use std::fs;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidelog_bench::{Plan, Report, Workload};

use crate::output;
use crate::usage::Usage;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// A workload, such as workloads/day.toml
    #[arg(required_unless_present = "join")]
    file: Option<PathBuf>,
    /// Replace the workload's seed, for new keys and payloads
    #[arg(long)]
    seed: Option<u64>,
    /// Replace a field of the workload, such as fleet.clients=10000 or 'phase.*.seconds=5'
    #[arg(long = "set", value_name = "PATH=VALUE")]
    overrides: Vec<String>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    /// Also write the report, with plots, to this page
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,
    #[command(flatten)]
    plan: Plan,
    /// Be one worker of the benchmark that has --listen at this address
    #[arg(long, value_name = "HOST:PORT", exclusive = true)]
    join: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    let Some(file) = &args.file else {
        let address = args.join.as_deref().expect("it is required unless there is a file");
        return tidelog_bench::join(address, crate::allocator::prepare_heap);
    };
    let text = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    let mut workload = Workload::parse(&text, &args.overrides)
        .map_err(|error| Usage(format!("{} is not a workload: {error:#}", file.display())))?;
    workload.seed = args.seed.unwrap_or(workload.seed);
    let report = args.plan.run(&workload, !args.json || io::stderr().is_terminal())?;
    present(&report, args.json, args.report.as_deref())
}

/// Prints the report, and fails unless the run passed.
pub fn present(report: &Report, json: bool, page: Option<&Path>) -> Result<()> {
    output::line(if json { serde_json::to_string(report)? } else { report.to_string() })?;
    if let Some(page) = page {
        fs::write(page, report.html()).with_context(|| format!("cannot write {}", page.display()))?;
    }
    ensure!(report.passed(), "the run did not pass: see the report's errors, failures and expectations");
    Ok(())
}
