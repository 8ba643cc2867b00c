//! Salvaging a stopped node's folder into a real object store.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use rand::SeedableRng;
use tidelog_control::Folder;
use tidelog_node::{Config, Salvage, SalvageError};
use tidelog_protocol::Random;
use tidelog_storage::RealDisk;

/// Uploads what the folder has and its cluster's object store lacks. It gives the store's URL and what went there.
pub fn salvage(dir: &Path) -> Result<(String, Folder)> {
    ensure!(dir.is_dir(), "{} is not a folder: give the --dir that the node ran with", dir.display());
    let blame = |error: SalvageError| anyhow!("{}: {error}", dir.display());
    let disk = RealDisk::open(dir).map_err(|error| blame(error.into()))?;
    let config = Config::new("".into(), Vec::new());
    let salvage = Salvage::open(Arc::new(disk), &config, &mut Random::from_os_rng()).map_err(blame)?;
    let url = salvage.url().to_owned();
    let bucket = tidelog_bucket::open(&url, Arc::default());
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    Ok((url, runtime.block_on(salvage.upload(&*bucket)).map_err(blame)?))
}
