//! A cluster that cleans up after itself, and shows its logs when a test fails.

use std::ops::{Deref, DerefMut};
use std::path::Path;

use serde_json::Value;
use tempfile::TempDir;
use tidelog_local::Cluster;

use super::run::PROGRAM;
use super::{PATIENCE, Run, eventually};

/// Its helpers speak of the stream `s`.
pub struct TestCluster {
    cluster: Cluster,
    folder: TempDir,
}

impl TestCluster {
    /// Nodes that have not been started.
    pub fn planned(nodes: usize) -> Self {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut cluster = Cluster::new(PROGRAM, folder.path()).unwrap();
        cluster.add_nodes(nodes).unwrap();
        Self { cluster, folder }
    }

    pub fn running(nodes: usize) -> Self {
        let mut cluster = Self::planned(nodes);
        cluster.up().unwrap();
        cluster
    }

    pub fn with_stream(nodes: usize, partitions: usize) -> Self {
        let cluster = Self::running(nodes);
        cluster
            .tidelog(&format!("stream create s --partitions {partitions} --replicas {}", nodes.min(3)))
            .succeeds();
        cluster
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn tidelog(&self, args: &str) -> Run {
        Run::new(self.command(), args).env("TIDELOG_TIMEOUT", "60").env("TIDELOG_RESTORE_AS", "real")
    }

    /// As [`Cluster::up_with`]. A restore is real unless the flags say otherwise.
    pub fn up_with(&mut self, init_flags: &[String]) -> anyhow::Result<String> {
        let has = |flag: &str| init_flags.iter().any(|it| it == flag);
        let real = (has("--restore") && !has("--restore-as")).then(|| "--restore-as=real".into());
        self.cluster.up_with(&Vec::from_iter(init_flags.iter().cloned().chain(real)))
    }

    /// The open partitions, from left to right.
    pub fn open(&self) -> Vec<Value> {
        self.tidelog("stream describe s --json").json()["partitions"].as_array().unwrap().clone()
    }

    /// Splits, merges or rolls, and gives what that printed, whatever the outcome.
    pub fn reshard(&self, args: &str) -> Value {
        let ran = self.tidelog(&format!("partition {args} --json")).run();
        let answer = ran.json().remove(0);
        assert_eq!(ran.code, Some(if answer["outcome"] == "done" { 0 } else { 1 }), "{ran:?}");
        answer
    }

    /// Goes on from backups of all the folders. That takes the name of a node that has written since, which any one may not have.
    pub fn give_up_lost_writes(&self) {
        let mut nodes = self.nodes().iter().cycle();
        eventually("it goes on", || {
            let give_up = format!("node give-up {} --accept-loss", nodes.next()?.address());
            (self.tidelog(&give_up).run().code == Some(0)).then_some(())
        });
    }

    pub fn node_named(&self, address: &Value) -> Option<usize> {
        self.node_at(address.as_str()?)
    }

    pub fn nodes_named(&self, addresses: &Value) -> Vec<usize> {
        addresses.as_array().unwrap().iter().map(|address| self.node_named(address).unwrap()).collect()
    }

    /// The open partition at this place from the left, and the node that leads it.
    pub fn led(&self, place: usize) -> (Value, usize) {
        eventually("the partition has a leader", || {
            let partition = self.open().remove(place);
            self.node_named(&partition["leader"]).map(|leader| (partition, leader))
        })
    }

    #[track_caller]
    /// The checkpoint at the end of a stream.
    pub fn place_at_end(&self, stream: &str) -> tidelog_protocol::Checkpoint {
        let lines = self.tidelog(&format!("consume {stream} --json --from end --until-end")).lines();
        lines.last().unwrap()["checkpoint"].as_str().unwrap().parse().unwrap()
    }

    pub fn expect_healthy(&self) {
        self.wait_until_healthy(PATIENCE).unwrap();
    }

    pub fn log(&self, node: usize) -> String {
        std::fs::read_to_string(self.nodes()[node].log_path()).unwrap_or_default()
    }
}

impl Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for (n, node) in self.nodes().iter().enumerate() {
                eprintln!("--- node {n} at {}\n{}", node.listen, node.log_tail(40));
            }
            self.folder.disable_cleanup(true);
            eprintln!("Its logs and other files are kept in {}", self.folder().display());
        } else if let Some(log) =
            (0..self.nodes().len()).map(|n| self.log(n)).find(|log| log.contains("panicked"))
        {
            panic!("a node has panicked:\n{log}");
        }
    }
}
