//! Waiting for a cluster, and saying why when the wait is in vain.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;

use crate::cluster::{Cluster, complaint};

const PATIENCE: Duration = Duration::from_secs(60);
const PATIENCE_PER_NODE: Duration = Duration::from_millis(200);
const PAUSE: Duration = Duration::from_millis(25);

impl Cluster {
    /// What `tidelog status --json` prints.
    pub fn status(&self) -> Result<Value> {
        let output = self.command().args(["status", "--json"]).output()?;
        serde_json::from_slice(&output.stdout).ok().with_context(|| complaint(&output))
    }

    /// Waits until all data has its full count of good replicas.
    pub fn wait_until_healthy(&self, patience: Duration) -> Result<()> {
        let deadline = Instant::now() + patience;
        loop {
            match self.status() {
                Ok(status) if status["healthy"] == true => return Ok(()),
                status if Instant::now() > deadline => bail!("not healthy: {}", status?["problems"]),
                _ => std::thread::sleep(PAUSE),
            }
        }
    }

    /// Otherwise whoever has a node's port could pass for that node, and be bootstrapped in its place.
    pub(crate) fn check_ports(&mut self) -> Result<()> {
        let stopped: Vec<_> = (0..self.nodes().len()).filter(|&n| self.pid(n).is_none()).collect();
        let addresses = stopped.iter().flat_map(|&n| self.nodes()[n].addresses());
        for address in addresses {
            let in_use = TcpStream::connect_timeout(&address.parse()?, PAUSE).is_ok();
            ensure!(
                !in_use,
                "the address {address} is already in use: stop what listens there, or choose other ports"
            );
        }
        Ok(())
    }

    pub(crate) fn wait_until_listening(&mut self) -> Result<()> {
        let mut listening = 0;
        self.wait_for(|cluster| {
            for node in &cluster.nodes()[listening..] {
                TcpStream::connect(&node.listen).with_context(|| format!("{} is silent", node.listen))?;
                listening += 1;
            }
            Ok(())
        })
    }

    pub(crate) fn wait_until_ready(&mut self) -> Result<()> {
        self.wait_for(|cluster| {
            let status = cluster.status()?;
            ensure!(!status["metadata"]["leader"].is_null(), "the metadata group has no leader");
            let nodes = status["nodes"].as_array().into_iter().flatten();
            let up: BTreeSet<_> =
                nodes.filter(|node| node["up"] == true).filter_map(|node| node["address"].as_str()).collect();
            match cluster.nodes().iter().find(|node| !up.contains(node.address())) {
                Some(node) => bail!("{} is not up: see {}", node.address(), node.log_path().display()),
                None => Ok(()),
            }
        })
    }

    /// Repeats `check` until it passes, a node exits, or patience runs out.
    fn wait_for(&mut self, mut check: impl FnMut(&Self) -> Result<()>) -> Result<()> {
        let deadline = Instant::now() + PATIENCE + PATIENCE_PER_NODE * self.nodes().len() as u32;
        loop {
            let checked = check(self);
            if let Some(n) = (0..self.nodes().len()).find(|&n| self.pid(n).is_none()) {
                let node = &self.nodes()[n];
                bail!("node {n} has exited. {} ends:\n{}", node.log_path().display(), node.log_tail(5));
            }
            if checked.is_ok() || Instant::now() > deadline {
                return checked.context("the cluster did not become ready");
            }
            std::thread::sleep(PAUSE);
        }
    }
}
