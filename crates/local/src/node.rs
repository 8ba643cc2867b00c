//! How one node is started.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// A node with this in its environment exits when its standard input closes, so that it cannot outlive
/// a test or benchmark that was killed.
pub const EXIT_WITH_STDIN: &str = "TIDELOG_EXIT_WITH_STDIN";

/// One node's settings. A change takes effect at its next start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSpec {
    /// Its data folder.
    pub dir: PathBuf,
    /// Where it listens for clients and nodes.
    pub listen: String,
    /// Where it serves HTTP.
    pub http: String,
    /// Where it listens for Kafka clients, if anywhere.
    pub kafka: Option<String>,
    /// Its zone. Without one it fails on its own.
    pub zone: Option<String>,
    /// The cores that it may use, or empty for all.
    pub cpus: Vec<usize>,
    /// More flags for `tidelog node`.
    pub flags: Vec<String>,
}

impl NodeSpec {
    /// The address by which the cluster knows it.
    pub fn address(&self) -> &str {
        &self.listen
    }

    /// Everywhere that it listens.
    pub(crate) fn addresses(&self) -> impl Iterator<Item = &String> {
        [&self.listen, &self.http].into_iter().chain(&self.kafka)
    }

    /// Where a browser finds it.
    pub fn url(&self) -> String {
        let is_secured = self.flags.iter().any(|flag| flag.starts_with("--identity"));
        format!("{}://{}", if is_secured { "https" } else { "http" }, self.http)
    }

    /// Where its log goes.
    pub fn log_path(&self) -> PathBuf {
        self.dir.with_extension("log")
    }

    /// The last lines of its log, to explain a failure with.
    pub fn log_tail(&self, lines: usize) -> String {
        let log = std::fs::read(self.log_path()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let all: Vec<&str> = log.lines().collect();
        all[all.len().saturating_sub(lines)..].join("\n")
    }

    pub(crate) fn argv(&self, program: &Path, seeds: &str) -> Vec<String> {
        let (program, dir) = (program.to_string_lossy(), self.dir.to_string_lossy());
        let mut argv = vec![&*program, "node", "--dir", &dir];
        argv.extend(["--listen", &self.listen, "--http", &self.http, "--seeds", seeds]);
        argv.extend(self.kafka.iter().flat_map(|kafka| ["--kafka", kafka]));
        argv.extend(self.zone.iter().flat_map(|zone| ["--zone", zone]));
        argv.into_iter().map(String::from).chain(self.flags.iter().cloned()).collect()
    }
}
