//! `tidelog cluster up | down`

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tidelog_local::{Cluster, Ports};

use super::init;
use crate::output;

/// Restarted nodes usually catch up within this. Repair can take far longer, and is not waited for.
const HEALTH_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Start a cluster, and return when it is ready. Run it again to restart stopped nodes, or to add some
    Up(Up),
    /// Stop every node. Their data stays, and `up` brings it back
    Down {
        /// The folder that was given to `up`
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(Debug, clap::Args)]
struct Up {
    /// How many nodes there should be at least [default: as many as there are, or 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// The folder for the nodes' data and logs
    #[arg(long)]
    dir: PathBuf,
    /// Node N listens on this port plus 2N, and serves HTTP on the next [default: free ports]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Spread the nodes over this many zones
    #[arg(long)]
    zones: Option<usize>,
    #[command(flatten)]
    store: init::Store,
    /// More flags for each new node
    #[arg(last = true)]
    node_flags: Vec<String>,
}

pub fn run(Args { action, json }: Args) -> Result<()> {
    match action {
        Action::Up(args) => print(&mut up(args)?, json),
        Action::Down { dir } => {
            ensure!(
                Cluster::exists(&dir),
                "there is no cluster in {}: give the --dir of `cluster up`",
                dir.display()
            );
            open(&dir)?.kill_all()?;
            if json { output::line(json!({"outcome": "done"})) } else { output::line("Stopped every node.") }
        }
    }
}

fn open(dir: &Path) -> Result<Cluster> {
    Cluster::detached(std::env::current_exe()?, dir)
}

fn up(args: Up) -> Result<Cluster> {
    let flags = args.store.flags()?;
    let mut cluster = open(&args.dir)?;
    let existing = cluster.nodes().len();
    let wanted = args.nodes.map_or(if existing == 0 { 3 } else { existing }, usize::from);
    if let Some(base) = args.base_port {
        let ports = u16::try_from(usize::from(base) + 2 * wanted.max(existing));
        ensure!(ports.is_ok(), "so many nodes do not fit above port {base}: give a lower --base-port");
        *cluster.ports() = Ports::counting_from(base + 2 * existing as u16);
    }
    for node in cluster.add_nodes(wanted.saturating_sub(existing))? {
        node.flags.clone_from(&args.node_flags);
    }
    cluster.listen_for_kafka()?;
    cluster.spread_over_zones(args.zones.unwrap_or(0));
    match cluster.up_with(&flags) {
        Ok(said) if flags.contains(&"--restore".into()) => output::note(said.trim_end()),
        Ok(_) => {}
        Err(error) if existing == 0 => return cluster.kill_all().and(Err(error)),
        Err(error) => return Err(error),
    }
    if let Err(unhealthy) = cluster.wait_until_healthy(HEALTH_PATIENCE) {
        output::note(format_args!("The cluster is up, but {unhealthy}"));
    }
    Ok(cluster)
}

fn print(cluster: &mut Cluster, json: bool) -> Result<()> {
    let pids: Vec<_> = (0..cluster.nodes().len()).map(|n| cluster.pid(n)).collect();
    let nodes = cluster.nodes().iter().zip(pids);
    if json {
        let nodes = nodes.enumerate().map(|(n, (node, pid))| {
            let (listen, http, kafka, dir) = (&node.listen, &node.http, &node.kafka, &node.dir);
            let (argv, log) = (cluster.argv(n), node.log_path());
            json!({"listen": listen, "http": http, "kafka": kafka, "dir": dir, "pid": pid, "argv": argv, "log": log})
        });
        return output::line(json!({"cluster": cluster.addresses(), "nodes": nodes.collect::<Value>()}));
    }
    let rows = nodes.map(|(node, pid)| {
        let (kafka, pid) = (output::list(&node.kafka), output::list(pid));
        format!("{}\t{}\t{kafka}\t{pid}\t{}", node.listen, node.url(), node.log_path().display())
    });
    output::table("NODE\tHTTP\tKAFKA\tPID\tLOG", rows)?;
    let (seeds, first) = (cluster.seeds(), &cluster.nodes()[0]);
    output::line(format_args!(
        "\nThe cluster is ready, and its dashboard is at {}. To use it:",
        first.url()
    ))?;
    output::line(format_args!("  export TIDELOG_CLUSTER={seeds}"))?;
    first.kafka.iter().try_for_each(|kafka| output::line(format_args!("  export KAFKA_BROKER={kafka}")))
}
