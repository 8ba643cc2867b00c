//! How a benchmark is to be run, and the running of it from start to clean-up.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tidelog_protocol::StreamSettings;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::nodes::{self, Hosting};
use crate::run;
use crate::stage::Options;
use crate::workload::Action;
use crate::{Report, Workload};

const INTERRUPTED: i32 = 130;
/// The coordinator's work is light, and what blocks gets a thread of its own.
const THREADS: usize = 2;

/// All that a workload leaves open.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Plan {
    /// Use a running cluster, instead of starting one here
    #[arg(long, value_name = "A,B,C", conflicts_with_all = ["pin", "node_flags", "dir", "keep", "disk_ceiling"])]
    pub cluster: Option<String>,
    /// Multiply every rate, and partition_rate, by this
    #[arg(long, value_name = "F", value_parser = positive)]
    pub rate_scale: Option<f64>,
    /// Search for the highest rate scale at which delivery p99 stays under MS in every phase
    #[arg(long, value_name = "MS", value_parser = positive)]
    pub find_max_rate: Option<f64>,
    /// Begin each of the search's trials with a ramp of so many seconds, whose waits do not count
    #[arg(long, value_name = "SECONDS", value_parser = positive, requires = "find_max_rate")]
    pub warm_up: Option<f64>,
    /// Give each node so many cores of its own, and keep the generator off them
    #[arg(long, value_name = "CORES", value_parser = clap::value_parser!(u16).range(1..))]
    pub pin: Option<u16>,
    /// First measure what the disk allows for a synced copy on each replica, and report how near the run came
    #[arg(long)]
    pub disk_ceiling: bool,
    /// More flags for each node
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true)]
    pub node_flags: Option<String>,
    /// Where the nodes keep their data [default: a temporary folder]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Leave the nodes' data and logs behind
    #[arg(long)]
    pub keep: bool,
    /// How many worker processes run the producers and readers [default: to suit the load]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub workers: Option<u32>,
    /// Wait here for that many workers to --join from other machines, instead of starting any
    #[arg(long, value_name = "HOST:PORT", requires = "workers")]
    pub listen: Option<String>,
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|number: &f64| number.is_finite() && *number > 0.0)
        .ok_or("give a number above 0")
}

impl Plan {
    /// Runs the workload. On Ctrl-C it clears up and ends the process.
    pub fn run(&self, workload: &Workload, show_progress: bool) -> Result<Report> {
        allow_all_files();
        let hosting = Hosting {
            cluster: self.cluster.clone(),
            dir: self.dir.clone().unwrap_or_else(nodes::folder_for_run),
            keep: self.keep,
            cores: self.pin.map_or(Ok(Vec::new()), |each| set_cores_aside(workload, each.into()))?,
            flags: self
                .node_flags
                .iter()
                .flat_map(|flags| flags.split_whitespace())
                .map(String::from)
                .collect(),
        };
        let copies = workload
            .stream
            .replicas
            .map_or(workload.cluster.nodes.min(StreamSettings::default().replicas.into()), usize::from);
        let ceiling = self.disk_ceiling.then(|| nodes::disk_ceiling(&hosting.dir, copies));
        let ceiling = ceiling.transpose().context("cannot measure the disk")?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
        runtime.block_on(async {
            for kind in [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()] {
                let mut signal = signal(kind)?;
                tokio::spawn(
                    async move { signal.recv().await.map(|()| nodes::clear_up_and_exit(INTERRUPTED)) },
                );
            }
            let listener = match &self.listen {
                Some(at) => {
                    Some(TcpListener::bind(at).await.with_context(|| format!("cannot listen at {at}"))?)
                }
                None => None,
            };
            let program = std::env::current_exe()?;
            let options = Options { program, hosting, workers: self.workers, listener, show_progress };
            let scale = self.rate_scale.unwrap_or(1.0);
            let report = match self.find_max_rate {
                Some(limit_ms) => run::find_max_rate(workload, &options, scale, limit_ms, self.warm_up).await,
                None => run::run(workload, &options, scale).await,
            };
            report.map(|report| report.beside_ceiling(ceiling))
        })
    }
}

/// Takes cores for each node that there will ever be. This thread, and all that it starts, keep the rest.
fn set_cores_aside(workload: &Workload, each: usize) -> Result<Vec<Vec<usize>>> {
    let additions = workload.events.iter().filter(|event| event.action == Action::AddNodes);
    let added: usize = additions.map(|event| event.nodes.unwrap_or(0) * event.count as usize).sum();
    let (needed, allowed) = ((workload.cluster.nodes + added) * each, sched_getaffinity(None)?);
    let cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    ensure!(cores.len() > needed, "--pin {each} needs {} cores, and there are {}", needed + 1, cores.len());
    let mut rest = CpuSet::new();
    cores[needed..].iter().for_each(|&core| rest.set(core));
    sched_setaffinity(None, &rest)?;
    Ok(cores[..needed].chunks(each).map(<[usize]>::to_vec).collect())
}

/// The usual soft limit is 1,024. Children inherit the new one.
pub fn allow_all_files() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
