//! The proxy processes, one for each node. A single one would not do: 2,000 readers of history, each
//! connected to nine nodes, would need 36,000 open files in it.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

use super::proxy::Notice;

/// Beyond this, nodes share them.
const MAX_PROCESSES: usize = 32;

#[derive(Debug)]
pub struct Proxies {
    program: PathBuf,
    processes: Vec<Child>,
    /// What a new process has to be told.
    told: Vec<Notice>,
}

impl Proxies {
    pub fn new(program: &Path) -> Self {
        Self { program: program.into(), processes: Vec::new(), told: Vec::new() }
    }

    /// Has connections to `advertised` passed on to the node. Nodes must come in the order of their numbers.
    pub fn front(&mut self, node: usize, advertised: &str, listen: &str) -> Result<()> {
        if node < MAX_PROCESSES {
            let mut command = Command::new(&self.program);
            let process =
                command.args(["bench", "--proxy"]).stdin(Stdio::piped()).process_group(0).spawn()?;
            self.processes.push(process);
            self.told.iter().try_for_each(|notice| tell(&mut self.processes[node], notice))?;
        }
        let notice = Notice::Front { node, advertised: advertised.into(), listen: listen.into() };
        tell(&mut self.processes[node % MAX_PROCESSES], &notice)
    }

    /// Any of them may carry a connection that a node has dialled, so all are told of every node.
    pub fn tell_all(&mut self, notice: Notice) -> Result<()> {
        self.processes.iter_mut().try_for_each(|process| tell(process, &notice))?;
        self.told.push(notice);
        Ok(())
    }
}

fn tell(process: &mut Child, notice: &Notice) -> Result<()> {
    let line = serde_json::to_string(notice)? + "\n";
    process.stdin.as_mut().expect("it was piped").write_all(line.as_bytes()).context("a proxy has died")
}

impl Drop for Proxies {
    fn drop(&mut self) {
        // Waiting closes a process's standard input, which ends it.
        self.processes.iter_mut().for_each(|process| _ = process.wait());
    }
}
