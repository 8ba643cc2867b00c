//! Where a node keeps the count of its writes, which tells a restart of the process from a disk that has gone back.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidelog_storage::RealDisk;

/// Uses the folder that was `chosen`, or else the first usual one that will do.
pub(crate) fn attach(disk: &mut RealDisk, chosen: Option<&Path>) -> Result<()> {
    if let Some(folder) = chosen {
        return disk.count_writes_in(folder).with_context(|| format!("--run-dir {}", folder.display()));
    }
    if !usual().any(|folder| disk.count_writes_in(&folder).is_ok()) {
        tracing::warn!(
            "cannot keep a count of writes, so after any restart this node waits for the others: see --run-dir"
        );
    }
    Ok(())
}

/// A login's own folder is not among them, since it goes when the user logs out.
fn usual() -> impl Iterator<Item = PathBuf> {
    let own = format!("tidelog-run-{}", rustix::process::geteuid().as_raw());
    let shared = ["/dev/shm", "/tmp"].map(Path::new).into_iter().filter(|it| it.is_dir());
    std::iter::once("/run/tidelog".into()).chain(shared.map(move |it| it.join(&own)))
}
