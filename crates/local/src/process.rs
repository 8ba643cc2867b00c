//! Node processes: our own children, and those that someone else started.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_setaffinity};

use crate::{EXIT_WITH_STDIN, NodeSpec};

/// Whether nodes end with the process that started them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lifetime {
    Attached,
    Detached,
}

#[derive(Debug)]
pub(crate) enum Process {
    Child(Child),
    Found(u32),
}

impl Process {
    pub fn spawn(argv: &[String], node: &NodeSpec, lifetime: Lifetime) -> io::Result<Self> {
        let log = File::options().create(true).append(true).open(node.log_path())?;
        let mut command = Command::new(&argv[0]);
        // In a group of its own, so that Ctrl-C reaches only the starter, which then stops it in order.
        command.args(&argv[1..]).stdout(log.try_clone()?).stderr(log).process_group(0);
        match lifetime {
            Lifetime::Attached => command.stdin(Stdio::piped()).env(EXIT_WITH_STDIN, "true"),
            Lifetime::Detached => command.stdin(Stdio::null()),
        };
        spawn_on(&node.cpus, command).map(Self::Child)
    }

    pub fn pid(&self) -> u32 {
        match self {
            Self::Child(child) => child.id(),
            Self::Found(pid) => *pid,
        }
    }

    /// False only once its ports and its folder lock are free again.
    pub fn is_running(&mut self) -> bool {
        match self {
            Self::Child(child) => matches!(child.try_wait(), Ok(None)),
            Self::Found(pid) => fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| {
                // A process shows as a zombie while its other threads are still letting go.
                !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"))
            }),
        }
    }

    /// Does nothing to a process that has ended, whose pid may be another's by now.
    pub fn signal(&mut self, signal: Signal) -> io::Result<()> {
        let Some(pid) = Pid::from_raw(self.pid() as i32).filter(|_| self.is_running()) else { return Ok(()) };
        match kill_process(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

/// Whether none of its threads has stopped. Until one has had a core on which to take SIGSTOP, the others run on. Only Linux says.
pub(crate) fn runs_on(pid: u32) -> bool {
    let is_stopped = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("status")).is_ok_and(|status| status.contains("State:\tT"))
    };
    fs::read_dir(format!("/proc/{pid}/task")).is_ok_and(|threads| !threads.flatten().any(is_stopped))
}

/// A child inherits the cores of the thread that spawns it, so it is pinned from its first instruction.
fn spawn_on(cpus: &[usize], mut command: Command) -> io::Result<Child> {
    if cpus.is_empty() {
        return command.spawn();
    }
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    let spawner = std::thread::spawn(move || {
        sched_setaffinity(None, &set)?;
        command.spawn()
    });
    spawner.join().expect("spawning does not panic")
}

/// The pid of every running node, by its `--dir`. A pid file would not do: scripts restart nodes
/// themselves, and wipe or restore their folders.
pub(crate) fn running_nodes() -> io::Result<BTreeMap<PathBuf, u32>> {
    let node_of = |entry: fs::DirEntry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        let command_line = fs::read(entry.path().join("cmdline")).ok()?;
        match command_line.split(|&byte| byte == 0).collect::<Vec<_>>()[..] {
            [_, b"node", b"--dir", dir, ..] => Some((OsStr::from_bytes(dir).into(), pid)),
            _ => None,
        }
    };
    Ok(fs::read_dir("/proc")?.flatten().filter_map(node_of).collect())
}
