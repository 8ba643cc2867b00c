//! The cluster under test: node processes of our own, or somebody else's that we only watch.

mod accounts;
mod ceiling;
pub mod folder;
mod scratch;
mod sockets;
pub mod store;
mod traffic;

use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result, bail, ensure};
use tidelog_local::{Cluster, NodeSpec, Signal};

pub use accounts::{Footprint, Statement, Usage};
pub use ceiling::disk_ceiling;
pub use scratch::{clear_up_and_exit, folder_for_run};

use crate::workload::{Action, Workload};
use accounts::{Accounts, Process};
use scratch::Scratch;

/// Clients are given at most this many addresses, and learn the rest.
const MAX_SEEDS: usize = 16;

/// Where the nodes come from.
#[derive(Clone, Debug, Default)]
pub struct Hosting {
    /// A running cluster. Without one, the other fields say how to start ours.
    pub cluster: Option<String>,
    pub dir: PathBuf,
    pub keep: bool,
    /// The cores of each node in turn, if they are pinned.
    pub cores: Vec<Vec<usize>>,
    pub flags: Vec<String>,
}

#[derive(Debug)]
pub struct Nodes {
    pub seeds: String,
    pub accounts: Accounts,
    /// The URL of their object store, if they are ours and have one.
    pub store: Option<String>,
    has_network_faults: bool,
    hosting: Hosting,
    zones: Option<usize>,
    /// The processes must be gone before their folders go, so the order of these matters.
    ours: Option<(Mutex<Cluster>, Scratch)>,
}

impl Nodes {
    /// Blocks until the cluster is ready.
    pub fn start(workload: &Workload, hosting: &Hosting, program: &Path) -> Result<Self> {
        let mut actions = workload.events.iter().map(|event| event.action);
        let mut nodes = Self {
            seeds: hosting.cluster.clone().unwrap_or_default(),
            has_network_faults: actions.clone().any(Action::is_on_network),
            accounts: Accounts::default(),
            hosting: hosting.clone(),
            zones: workload.cluster.zones,
            store: None,
            ours: None,
        };
        nodes
            .hosting
            .flags
            .extend(workload.cluster.autoscale.map(|it| format!("--node-rate={}", it.node_rate)));
        if let Some(cluster) = &hosting.cluster {
            ensure!(
                workload.cluster.autoscale.is_none(),
                "[cluster]'s autoscale needs nodes of our own: leave out --cluster"
            );
            if let Some(action) = actions.find(|a| !a.is_reshard() && !a.is_on_fleet() && *a != Action::Drain)
            {
                bail!("`{action}` events need nodes of our own: leave out --cluster");
            }
            Process::neighbours(cluster).into_iter().for_each(|process| nodes.accounts.open(process));
            return Ok(nodes);
        }
        let scratch = Scratch::new(&hosting.dir, hosting.keep)?;
        nodes.store = workload
            .cluster
            .object_store
            .as_deref()
            .map(|store| store::url(store, scratch.path()))
            .transpose()?;
        nodes.ours = Some((Mutex::new(Cluster::new(program, scratch.path())?), scratch));
        nodes.add(workload.cluster.nodes)?;
        nodes
            .cluster()
            .up_with(&Vec::from_iter(nodes.store.iter().map(|url| format!("--object-store={url}"))))?;
        nodes.seeds = nodes.addresses().into_iter().take(MAX_SEEDS).collect::<Vec<_>>().join(",");
        Ok(nodes)
    }

    pub fn are_ours(&self) -> bool {
        self.ours.is_some()
    }

    fn cluster(&self) -> MutexGuard<'_, Cluster> {
        let (cluster, _) = self.ours.as_ref().expect("events on others' nodes were refused at the start");
        cluster.lock().expect("a panic ends the run")
    }

    /// Starts more nodes, without waiting for them, and gives their numbers.
    pub fn add(&self, count: usize) -> Result<std::ops::Range<usize>> {
        let mut cluster = self.cluster();
        let added = cluster.nodes().len()..cluster.nodes().len() + count;
        cluster.add_nodes(count)?;
        self.zones.inspect(|zones| cluster.spread_over_zones(*zones));
        for n in added.clone() {
            let node = &mut cluster.nodes_mut()[n];
            node.cpus = self.hosting.cores.get(n).cloned().unwrap_or_default();
            node.flags.clone_from(&self.hosting.flags);
            if self.has_network_faults {
                node.flags.push(format!("--network-faults={}", network_faults(node).display()));
            }
        }
        drop(cluster);
        added.clone().try_for_each(|n| self.launch(n))?;
        Ok(added)
    }

    /// Starts a node that is not running.
    pub fn launch(&self, node: usize) -> Result<()> {
        let mut cluster = self.cluster();
        if cluster.pid(node).is_none() {
            cluster.start(node)?;
            let pid = cluster.pid(node).with_context(|| cluster.nodes()[node].log_tail(5))?;
            let NodeSpec { listen, http, .. } = &cluster.nodes()[node];
            let zone = self.zones.map(|zones| node % zones);
            self.accounts.open(Process { zone, ..Process::new(node, pid, listen, http) });
        }
        Ok(())
    }

    /// Kills them all at one moment, and waits until they are gone.
    pub fn kill(&self, nodes: &[usize]) -> Result<()> {
        let mut cluster = self.cluster();
        self.accounts.close(nodes);
        nodes.iter().try_for_each(|&node| cluster.signal(node, Signal::KILL))?;
        nodes.iter().try_for_each(|&node| cluster.kill(node))
    }

    /// Stops the node at `address` gently. Its folder stays until the end, since deleting it would hold up the
    /// other nodes' writes, as taking a machine away would not.
    pub fn scrap(&self, address: &str) -> Result<()> {
        let mut cluster = self.cluster();
        let node = cluster.node_at(address).with_context(|| format!("{address} is not ours"))?;
        self.accounts.close(&[node]);
        cluster.stop(node)
    }

    pub fn signal(&self, nodes: &[usize], signal: Signal) -> Result<()> {
        let mut cluster = self.cluster();
        nodes.iter().try_for_each(|&node| cluster.signal(node, signal))
    }

    /// `fault` is any of `mute`, `deaf` and a delay in milliseconds.
    pub fn impair(&self, nodes: &[usize], fault: &str) -> Result<()> {
        Ok(nodes.iter().try_for_each(|&node| std::fs::write(network_faults(&self.spec(node)), fault))?)
    }

    pub fn spec(&self, node: usize) -> NodeSpec {
        self.cluster().nodes()[node].clone()
    }

    /// By number. Those of somebody else's cluster are the ones that we were given.
    pub fn addresses(&self) -> Vec<String> {
        let list = if self.are_ours() { self.cluster().addresses() } else { self.seeds.clone() };
        list.split(',').map(|address| address.trim().to_owned()).collect()
    }

    pub fn dashboard(&self) -> Option<String> {
        self.accounts.processes().into_iter().next().map(|process| process.http)
    }

    /// It blocks.
    pub fn footprint(&self) -> Footprint {
        let processes = self.accounts.processes();
        let most = |figure: fn(&Process) -> Option<f64>| processes.iter().filter_map(figure).reduce(f64::max);
        let specs = self.are_ours().then(|| self.cluster().nodes().to_vec());
        Footprint {
            rss_mb: most(Process::rss_mb),
            open_files: most(Process::open_files),
            disk_mb: specs.map(|specs| specs.iter().map(|spec| folder::bytes(&spec.dir) as f64 / 1e6).sum()),
        }
    }

    /// Describes the nodes that have exited by themselves since the last call.
    pub fn crashes(&self) -> Vec<String> {
        if !self.are_ours() {
            return Vec::new();
        }
        let mut cluster = self.cluster();
        let running = self.accounts.processes().into_iter().map(|process| process.node);
        let crashed: Vec<usize> = running.filter(|&node| cluster.pid(node).is_none()).collect();
        if !crashed.is_empty() {
            self.accounts.close(&crashed);
        }
        let obituary =
            |&n: &usize| format!("node {n} has exited. Its log ends:\n{}", cluster.nodes()[n].log_tail(8));
        crashed.iter().map(obituary).collect()
    }
}

/// It is beside the node's folder, which a fault may wipe.
fn network_faults(node: &NodeSpec) -> PathBuf {
    node.dir.with_extension("network")
}
