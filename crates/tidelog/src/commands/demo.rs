//! `tidelog demo`: a fleet's day in under two minutes.

use std::path::PathBuf;

use anyhow::Result;
use tidelog_bench::{Plan, Workload};

use super::bench;
use crate::output;

const DAY: &str = include_str!("../../../../workloads/demo.toml");
/// The rates in the workload suit this many.
const FEWEST_CORES: usize = 2;
/// Beyond this the day would only fill the disk faster.
const MOST_CORES: usize = 16;

const INTRODUCTION: &str = "\
A fleet of 200,000 vans sends readings to five nodes on this machine. The load rises twelvefold and
falls again, and the log splits and merges its partitions to follow. At noon one node is killed.
Every reading is checked on its way out. It takes 100 seconds, and Ctrl-C cleans up.
";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Multiply the load by this [default: to suit this machine]
    #[arg(long, value_name = "F", value_parser = clap::value_parser!(u16).range(1..))]
    rate_scale: Option<u16>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    /// Also write the report, with plots, to this page
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let cores = std::thread::available_parallelism()?.get().clamp(FEWEST_CORES, MOST_CORES);
    let rate_scale = args.rate_scale.map_or((cores / FEWEST_CORES) as f64, f64::from);
    output::note(INTRODUCTION);
    let plan = Plan { rate_scale: Some(rate_scale), ..Plan::default() };
    bench::present(&plan.run(&Workload::parse(DAY, &[])?, true)?, args.json, args.report.as_deref())
}
