//! From a URL to a store.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use object_store::aws::AmazonS3Builder;
use object_store::aws::AmazonS3ConfigKey::{Client, S3Express};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use tidelog_tiering::Bucket;

use crate::listing::Lister;
use crate::{Counters, DEADLINE, Store};

/// The store at `url`, which must be used within a tokio runtime. If the URL is of no use, every request says why.
/// This blocks.
pub fn open(url: &str, counters: Arc<Counters>) -> Arc<dyn Bucket> {
    open_with(url, counters, AmazonS3Builder::from_env())
}

/// The same store, for files that are not a cluster's.
pub fn open_plain(url: &str) -> Result<Arc<dyn ObjectStore>, String> {
    store_at(url, Arc::default(), AmazonS3Builder::from_env()).objects
}

pub(crate) fn open_with(url: &str, counters: Arc<Counters>, settings: AmazonS3Builder) -> Arc<dyn Bucket> {
    Arc::new(store_at(url, counters, settings))
}

fn store_at(url: &str, counters: Arc<Counters>, settings: AmazonS3Builder) -> Store {
    let mut lister = None;
    let dir = url.strip_prefix("file://").map(PathBuf::from).filter(|dir| dir.is_absolute());
    let objects = match (&dir, url.strip_prefix("s3://")) {
        (Some(dir), _) => folder(dir),
        (_, Some(place)) if !place.is_empty() && !place.starts_with('/') => {
            s3(place, settings).map(|(objects, its)| {
                lister = Some(its);
                objects
            })
        }
        _ => Err("its URL must be s3://BUCKET/PREFIX or file:///DIR".into()),
    };
    Store { objects, dir, lister, counters, deadline: DEADLINE }
}

fn folder(dir: &Path) -> Result<Arc<dyn ObjectStore>, String> {
    let path = object_store::path::Path::from_absolute_path(dir).map_err(|error| error.to_string())?;
    Ok(Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), path)))
}

fn s3(place: &str, settings: AmazonS3Builder) -> Result<(Arc<dyn ObjectStore>, Lister), String> {
    // It fails only if this has been done before.
    #[allow(deprecated, reason = "ring has no post-quantum key exchange; see journal/security.md")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    let is_directory_bucket =
        bucket.ends_with("--x-s3") || settings.get_config_value(&S3Express).is_some_and(|it| it == "true");
    let store = settings
        .with_bucket_name(bucket)
        // Only an endpoint that is given as http:// is plain.
        .with_config(Client(ClientConfigKey::AllowHttp), "true")
        .with_config(Client(ClientConfigKey::ConnectTimeout), format!("{}s", DEADLINE.as_secs() / 4))
        // Each request has a deadline of its own, by its size.
        .with_config(Client(ClientConfigKey::Timeout), "1h")
        // Every object has checksums, and is read back. Hashing it for the signature would double an upload's cost.
        .with_unsigned_payload(true)
        .with_retry(RetryConfig { max_retries: 2, retry_timeout: DEADLINE / 2, ..RetryConfig::default() })
        .build()
        .map_err(|error| error.to_string())?;
    let lister = Lister::new(store.clone(), &prefix.into(), is_directory_bucket);
    Ok((Arc::new(PrefixStore::new(store, prefix)), lister))
}
