//! A local cluster with one stream, and short ways to ask things of it.

use std::io::Write;
use std::ops::Range;
use std::process::{Child, Output, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidelog_local::Cluster;

/// Only a hang takes this long, however loaded the machine is.
const PATIENCE: Duration = Duration::from_secs(120);
const KEYS: u64 = 1000;

pub struct Site {
    pub cluster: Cluster,
    _dir: TempDir,
}

impl Site {
    /// Starts `nodes` nodes, and makes the stream `vans` with these flags.
    pub fn start(nodes: usize, flags: &str) -> Self {
        let dir = TempDir::new().unwrap();
        let mut cluster = Cluster::new(env!("CARGO_BIN_EXE_tidelog"), dir.path()).unwrap();
        cluster.add_nodes(nodes).unwrap();
        cluster.up().unwrap();
        let site = Self { cluster, _dir: dir };
        site.ok(&format!("stream create vans {flags}"));
        site
    }

    pub fn spawn(&self, command: &str) -> Child {
        let mut tidelog = self.cluster.command();
        tidelog.args(command.split(' ')).args(["--json", "--cluster", &self.cluster.addresses()]);
        tidelog.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    pub fn run(&self, command: &str) -> Output {
        self.spawn(command).wait_with_output().unwrap()
    }

    /// The lines of a command that must succeed.
    #[track_caller]
    pub fn ok(&self, command: &str) -> Vec<Value> {
        let output = self.run(command);
        assert!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
        lines(&output)
    }

    /// Saves these numbers as records.
    pub fn produce(&self, numbers: Range<u64>) {
        let mut producer = self.spawn("produce vans");
        let mut input = producer.stdin.take().unwrap();
        let answers = std::thread::scope(|scope| {
            scope.spawn(|| numbers.clone().for_each(move |number| write_record(&mut input, number)));
            lines(&producer.wait_with_output().unwrap())
        });
        assert_eq!(answers.iter().filter(|answer| answer["outcome"] == "saved").count(), numbers.count());
    }

    /// The numbers up to the stream's end, sorted, and the last checkpoint. Each key's must come in order.
    pub fn consume(&self, checkpoint: Option<&str>) -> (Vec<u64>, String) {
        let from = checkpoint.map_or(String::new(), |token| format!(" --checkpoint {token}"));
        let lines = self.ok(&format!("consume vans --until-end{from}"));
        let mut numbers: Vec<u64> =
            lines.iter().filter_map(|it| it["value"].as_str()?.parse().ok()).collect();
        numbers.sort_by_key(|number| number % KEYS);
        assert!(numbers.is_sorted_by_key(|number| (number % KEYS, *number)), "a key is out of order");
        numbers.sort_unstable();
        (numbers, lines.last().unwrap()["checkpoint"].as_str().unwrap().into())
    }

    /// The stream's partitions in this state.
    pub fn partitions(&self, state: &str) -> Vec<Value> {
        let description = self.ok("stream describe vans --lineage").remove(0);
        description["partitions"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|it| it["state"] == state)
            .cloned()
            .collect()
    }

    /// The nodes at a list of addresses.
    pub fn nodes_at(&self, addresses: &Value) -> Vec<usize> {
        addresses.as_array().unwrap().iter().filter_map(|it| self.cluster.node_at(it.as_str()?)).collect()
    }

    pub fn wipe(&mut self, node: usize) {
        self.cluster.kill(node).unwrap();
        std::fs::remove_dir_all(&self.cluster.nodes()[node].dir).unwrap();
        self.cluster.start(node).unwrap();
    }

    #[track_caller]
    pub fn wait_until_healthy(&self) {
        self.cluster.wait_until_healthy(PATIENCE).unwrap();
    }

    #[track_caller]
    pub fn wait_until(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let start = Instant::now();
        while !holds() {
            assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}: {:?}", self.cluster.status());
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}

pub fn write_record(input: &mut impl Write, number: u64) {
    writeln!(input, "{}", json!({"key": format!("van-{}", number % KEYS), "value": number.to_string()}))
        .unwrap();
}

pub fn lines(output: &Output) -> Vec<Value> {
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}
