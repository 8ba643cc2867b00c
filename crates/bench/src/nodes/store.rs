//! The run's object store.

use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use tidelog_protocol::{FastMap, PartitionId, Timestamp};

/// The URL for a workload's `object_store`, whose nodes keep their folders in `dir`.
pub fn url(store: &str, dir: &Path) -> Result<String> {
    Ok(match store {
        "file" => format!("file://{}/store", dir.canonicalize()?.display()),
        url => format!("{}/run-{}", url.trim_end_matches('/'), Timestamp::from(SystemTime::now()).0),
    })
}

/// The size of each partition's object. Of several attempts at one, only one counts, since a sweep deletes the others.
pub async fn object_bytes(url: &str) -> Result<FastMap<PartitionId, u64>> {
    let objects = tidelog_bucket::open(url, Default::default()).list_with_sizes("data").await?;
    let partition = |name: &str| Some(PartitionId(name.rsplit('/').next()?.split('-').next()?.parse().ok()?));
    Ok(objects.iter().filter_map(|(name, bytes)| Some((partition(name)?, *bytes))).collect())
}
