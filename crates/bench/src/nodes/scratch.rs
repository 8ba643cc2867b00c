//! The folder of a run's nodes, which goes when the run ends, however it ends.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result};
use tidelog_local::Cluster;

/// The folder in use, and whether it is to be kept.
static CURRENT: Mutex<Option<(PathBuf, bool)>> = Mutex::new(None);

#[derive(Debug)]
pub struct Scratch(PathBuf);

impl Scratch {
    pub fn new(parent: &Path, keep: bool) -> Result<Self> {
        let make = || tempfile::Builder::new().prefix("tidelog-bench-").tempdir_in(parent);
        let made = fs::create_dir_all(parent).and_then(|()| make());
        let path =
            made.with_context(|| format!("cannot use {}: choose another --dir", parent.display()))?.keep();
        *CURRENT.lock().expect("nothing panics under it") = Some((path.clone(), keep));
        Ok(Self(path))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        dispose(CURRENT.lock().expect("nothing panics under it").take());
    }
}

fn dispose(folder: Option<(PathBuf, bool)>) {
    match folder {
        Some((path, true)) => eprintln!("the nodes' data and logs are in {}", path.display()),
        Some((path, false)) => _ = fs::remove_dir_all(path),
        None => {}
    }
}

/// Ends the process now, whatever its other threads are in the middle of. Workers end when it does.
pub fn clear_up_and_exit(code: i32) -> ! {
    let mut current = CURRENT.lock().expect("nothing panics under it");
    if let Some((path, _)) = &*current {
        _ = Cluster::detached("", path).and_then(|mut cluster| cluster.kill_all());
    }
    dispose(current.take());
    std::process::exit(code)
}

/// Where nodes keep their data unless told otherwise. `/tmp` is often memory, where an fsync is free.
pub fn folder_for_run() -> PathBuf {
    const TMPFS: rustix::fs::FsWord = 0x0102_1994;
    let is_disk = |path: &PathBuf| rustix::fs::statfs(path).is_ok_and(|stats| stats.f_type != TMPFS);
    [std::env::temp_dir(), "/var/tmp".into()].into_iter().find(is_disk).unwrap_or_else(std::env::temp_dir)
}
