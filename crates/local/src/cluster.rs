//! The nodes under one folder, and what can be done to them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use crate::process::{self, Lifetime, Process};
use crate::{NodeSpec, Ports};

const MANIFEST: &str = "cluster.json";
/// Up to this many nodes all bootstrap the cluster. Of more, three do, and the rest join through them.
const MAX_BOOTSTRAP_NODES: usize = 5;
/// How long a node gets to obey SIGTERM.
const STOP_PATIENCE: Duration = Duration::from_secs(10);

/// A cluster on this machine. Nodes are numbered from 0, in the order that they were added.
#[derive(Debug)]
pub struct Cluster {
    program: PathBuf,
    dir: PathBuf,
    lifetime: Lifetime,
    ports: Ports,
    kafka_ports: Ports,
    credentials: Option<PathBuf>,
    manifest: Manifest,
    processes: BTreeMap<usize, Process>,
}

/// What is remembered from one command to the next.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Manifest {
    /// Kept so that a cluster whose bootstrap nodes were wiped is never bootstrapped a second time.
    bootstrapped: bool,
    nodes: Vec<NodeSpec>,
}

impl Cluster {
    /// The cluster under `dir`, with no nodes if there is none yet. Its nodes are killed when it is
    /// dropped, and end by themselves if this process dies.
    pub fn new(program: impl AsRef<Path>, dir: impl AsRef<Path>) -> Result<Self> {
        Self::open(program.as_ref(), dir.as_ref(), Lifetime::Attached)
    }

    /// Like [`new`](Self::new), but its nodes run until they are stopped.
    pub fn detached(program: impl AsRef<Path>, dir: impl AsRef<Path>) -> Result<Self> {
        Self::open(program.as_ref(), dir.as_ref(), Lifetime::Detached)
    }

    /// Whether a cluster was ever started under `dir`.
    pub fn exists(dir: &Path) -> bool {
        dir.join(MANIFEST).exists()
    }

    fn open(program: &Path, dir: &Path, lifetime: Lifetime) -> Result<Self> {
        let dir = fs::create_dir_all(dir)
            .and_then(|()| dir.canonicalize())
            .with_context(|| format!("cannot use the folder {}", dir.display()))?;
        let manifest = if Self::exists(&dir) {
            serde_json::from_slice(&fs::read(dir.join(MANIFEST))?)
                .with_context(|| format!("{} is damaged", dir.join(MANIFEST).display()))?
        } else {
            Manifest::default()
        };
        let running = process::running_nodes().context("cannot list this machine's processes")?;
        let found = |(n, node): (usize, &NodeSpec)| Some((n, Process::Found(*running.get(&node.dir)?)));
        let processes = manifest.nodes.iter().enumerate().filter_map(found).collect();
        Ok(Self {
            program: program.into(),
            dir,
            lifetime,
            ports: Ports::default(),
            kafka_ports: Ports::default(),
            credentials: None,
            manifest,
            processes,
        })
    }

    /// Where new nodes get their ports. Replace it to choose them yourself.
    pub fn ports(&mut self) -> &mut Ports {
        &mut self.ports
    }

    /// The file that its commands show to nodes which run with `--identity`.
    pub fn use_credentials(&mut self, path: PathBuf) {
        self.credentials = Some(path);
    }

    /// Adds nodes without starting them, and returns them so that they can be adjusted first.
    pub fn add_nodes(&mut self, count: usize) -> Result<&mut [NodeSpec]> {
        let first = self.nodes().len();
        for n in first..first + count {
            self.manifest.nodes.push(NodeSpec {
                dir: self.dir.join(format!("node-{n}")),
                listen: self.ports.take()?,
                http: self.ports.take()?,
                kafka: None,
                zone: None,
                cpus: Vec::new(),
                flags: Vec::new(),
            });
        }
        Ok(&mut self.manifest.nodes[first..])
    }

    /// Gives a Kafka listener, on a free port, to each node that has none.
    pub fn listen_for_kafka(&mut self) -> Result<()> {
        let taken: Vec<_> = self.nodes().iter().flat_map(NodeSpec::addresses).cloned().collect();
        for node in &mut self.manifest.nodes {
            while node.kafka.is_none() {
                node.kafka = Some(self.kafka_ports.take()?).filter(|address| !taken.contains(address));
            }
        }
        Ok(())
    }

    /// Deals the nodes that have no zone out over `count` zones, in turn.
    pub fn spread_over_zones(&mut self, count: usize) {
        for (node, zone) in self.manifest.nodes.iter_mut().zip((0..count).cycle()) {
            node.zone.get_or_insert(crate::zone_name(zone));
        }
    }

    /// Every node, running or not.
    pub fn nodes(&self) -> &[NodeSpec] {
        &self.manifest.nodes
    }

    /// Every node, to adjust before its next start.
    pub fn nodes_mut(&mut self) -> &mut [NodeSpec] {
        &mut self.manifest.nodes
    }

    /// The number of the node that the cluster knows by `address`.
    pub fn node_at(&self, address: &str) -> Option<usize> {
        self.nodes().iter().position(|node| node.address() == address)
    }

    /// Every node's address, as `--cluster` takes them.
    pub fn addresses(&self) -> String {
        join_addresses(self.nodes())
    }

    /// The addresses of the first few nodes, which bootstrap the cluster and are everyone's seeds.
    pub fn seeds(&self) -> String {
        let nodes = self.nodes();
        join_addresses(if nodes.len() <= MAX_BOOTSTRAP_NODES { nodes } else { &nodes[..3] })
    }

    /// The command line that starts node `n`.
    pub fn argv(&self, n: usize) -> Vec<String> {
        self.nodes()[n].argv(&self.program, &self.seeds())
    }

    /// The `tidelog` program, pointed at this cluster.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.env("TIDELOG_CLUSTER", self.addresses());
        command.envs(self.credentials.iter().map(|path| ("TIDELOG_CREDENTIALS", path)));
        command
    }

    /// Starts the nodes that are not running, bootstraps the cluster if that was never done, and returns
    /// once every node is up.
    pub fn up(&mut self) -> Result<()> {
        self.up_with(&[]).map(drop)
    }

    /// The same, with more flags for `tidelog init`. It gives what that printed.
    pub fn up_with(&mut self, init_flags: &[String]) -> Result<String> {
        self.check_ports()?;
        self.save()?;
        (0..self.nodes().len()).try_for_each(|n| self.start(n))?;
        self.wait_until_listening()?;
        let mut said = String::new();
        if !self.manifest.bootstrapped || !init_flags.is_empty() {
            let init = self.command().args(["init", "--cluster", &self.seeds()]).args(init_flags).output()?;
            ensure!(init.status.success(), "{}", complaint(&init));
            said = String::from_utf8_lossy(&init.stdout).into();
            self.manifest.bootstrapped = true;
            self.save()?;
        }
        self.wait_until_ready().map(|()| said)
    }

    /// Starts node `n` unless it is running, and does not wait for it.
    pub fn start(&mut self, n: usize) -> Result<()> {
        if self.pid(n).is_none() {
            let process = Process::spawn(&self.argv(n), &self.nodes()[n], self.lifetime)
                .with_context(|| format!("cannot start {}", self.program.display()))?;
            self.processes.insert(n, process);
        }
        Ok(())
    }

    /// The process id of node `n`, if it is running or paused.
    pub fn pid(&mut self, n: usize) -> Option<u32> {
        let process = self.processes.get_mut(&n)?;
        process.is_running().then(|| process.pid())
    }

    /// Signals node `n` if it is running, and does not wait.
    pub fn signal(&mut self, n: usize, signal: Signal) -> Result<()> {
        let Some(process) = self.processes.get_mut(&n) else { return Ok(()) };
        process.signal(signal).with_context(|| format!("cannot signal node {n}"))
    }

    /// Freezes node `n` with SIGSTOP, and waits until it has stopped.
    pub fn pause(&mut self, n: usize) -> Result<()> {
        self.signal(n, Signal::STOP)?;
        while self.pid(n).is_some_and(process::runs_on) {
            std::thread::sleep(Duration::from_micros(500));
        }
        Ok(())
    }

    /// Wakes node `n` with SIGCONT.
    pub fn resume(&mut self, n: usize) -> Result<()> {
        self.signal(n, Signal::CONT)
    }

    /// Ends node `n` with SIGKILL, and waits until it is gone.
    pub fn kill(&mut self, n: usize) -> Result<()> {
        self.end(&[n], Signal::KILL)
    }

    /// Ends node `n` with SIGTERM, which lets it hand over first, and waits until it is gone.
    pub fn stop(&mut self, n: usize) -> Result<()> {
        self.end(&[n], Signal::TERM)
    }

    /// Kills every node at the same moment, and waits until all are gone. That is as safe as any other
    /// way to stop them, and with nobody left to hand over to it is no less graceful.
    pub fn kill_all(&mut self) -> Result<()> {
        self.end(&Vec::from_iter(self.processes.keys().copied()), Signal::KILL)
    }

    fn end(&mut self, nodes: &[usize], signal: Signal) -> Result<()> {
        for &n in nodes {
            self.signal(n, signal)?;
            self.resume(n)?;
        }
        let deadline = Instant::now() + STOP_PATIENCE;
        for &n in nodes {
            while self.pid(n).is_some() {
                if Instant::now() > deadline {
                    self.signal(n, Signal::KILL)?;
                }
                std::thread::sleep(Duration::from_millis(2));
            }
            self.processes.remove(&n);
        }
        Ok(())
    }

    fn save(&self) -> Result<()> {
        let (draft, path) = (self.dir.join("cluster.json.new"), self.dir.join(MANIFEST));
        fs::write(&draft, serde_json::to_vec_pretty(&self.manifest)?)
            .and_then(|()| fs::rename(&draft, &path))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.lifetime == Lifetime::Attached {
            // There is nobody to tell, and a survivor ends anyway when its standard input closes.
            let _ = self.kill_all();
        }
    }
}

/// What a command that failed gave as the reason.
pub(crate) fn complaint(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).trim().trim_start_matches("error: ").into()
}

fn join_addresses(nodes: &[NodeSpec]) -> String {
    nodes.iter().map(NodeSpec::address).collect::<Vec<_>>().join(",")
}
