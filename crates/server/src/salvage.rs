//! Salvaging a stopped node's folder into a real object store, and withdrawing that if the node is started again.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use rand::SeedableRng;
use tidelog_node::{Config, LostRecords, Salvage, SalvageError, SalvageReport};
use tidelog_protocol::Random;
use tidelog_storage::{Disk, FileName, RealDisk};
use tidelog_tiering::Bucket;

/// Uploads what the folder has and its cluster's object store lacks. It gives the store's URL and what went there.
/// `url` names a store for a cluster that had none.
pub fn salvage(dir: &Path, url: Option<&str>, is_old: bool) -> Result<(String, SalvageReport)> {
    let blame = |error: anyhow::Error| anyhow!("{}: {error}", dir.display());
    run(open(dir)?, url, is_old, async |salvage, bucket| salvage.upload(bucket).await).map_err(blame)
}

/// Compares stopped nodes' folders with the cluster that was restored from theirs, and whose store is at `url`.
pub fn lost_records(dirs: &[PathBuf], url: &str) -> Result<LostRecords> {
    let disks = dirs.iter().map(|dir| open(dir)).collect::<Result<_>>()?;
    let (config, bucket) = (Config::new("".into(), Vec::new()), tidelog_bucket::open_for_a_command(url));
    Ok(runtime()?.block_on(LostRecords::find(disks, &*bucket, (&config, &mut Random::from_os_rng())))?)
}

fn open(dir: &Path) -> Result<Arc<dyn Disk>> {
    ensure!(dir.is_dir(), "{} is not a folder: give the --dir that the node ran with", dir.display());
    Ok(Arc::new(RealDisk::open(dir).map_err(|error| anyhow!("{}: {error}", dir.display()))?))
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()
}

/// Readies a folder for a node, if it has been salvaged.
pub(crate) fn withdraw(dir: &Path, disk: Arc<dyn Disk>) -> Result<()> {
    if Salvage::is_marked(&*disk)? {
        let (url, ()) = run(disk, None, false, async |salvage, bucket| salvage.withdraw(bucket).await).map_err(|error| {
            anyhow!(
                "this folder has been salvaged, and a restore must not trust that once the node has run again. \
                 Withdrawing it failed: {error}. Correct that, or if nothing will be restored from the store, delete {}",
                dir.join(FileName::Salvaged.to_string()).display()
            )
        })?;
        tracing::warn!(url, "withdrew this folder's salvage: salvage it again before any restore");
    }
    Ok(())
}

fn run<T>(
    disk: Arc<dyn Disk>,
    url: Option<&str>,
    suspect_disk: bool,
    work: impl AsyncFnOnce(Salvage, &dyn Bucket) -> Result<T, SalvageError>,
) -> Result<(String, T)> {
    let config = Config { suspect_disk, ..Config::new("".into(), Vec::new()) };
    let salvage = Salvage::open(disk, &config, &mut Random::from_os_rng())?;
    let salvage = salvage.aimed_at(url)?;
    let url = salvage.url().to_owned();
    let bucket = tidelog_bucket::open_for_a_command(&url);
    Ok((url, runtime()?.block_on(work(salvage, &*bucket))?))
}
