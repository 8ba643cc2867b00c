//! From a URL to a store.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3ConfigKey::{Client, S3Express};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::local::LocalFileSystem;
use object_store::multipart::MultipartStore;
use object_store::path::Path as Prefix;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore};
use tidelog_tiering::Bucket;

use crate::listing::Lister;
use crate::retrying::Retrying;
use crate::{Counters, DEADLINE, Setback, Store, User};

/// The store at `url`, which must be used within a tokio runtime. If the URL is of no use, every request says why.
/// This blocks.
pub fn open(url: &str, counters: Arc<Counters>) -> Arc<dyn Bucket> {
    open_with(url, counters, User::Node, AmazonS3Builder::from_env())
}

/// The same for a command, which waits for minutes where a node would begin its job again.
pub fn open_for_a_command(url: &str) -> Arc<dyn Bucket> {
    open_with(url, Arc::default(), User::Command, AmazonS3Builder::from_env())
}

/// A store for files that are not a cluster's. Its requests have no deadlines.
pub struct Plain {
    /// Its files.
    pub objects: Arc<dyn ObjectStore>,
    /// Set for S3.
    pub uploads: Option<Arc<dyn MultipartStore>>,
    /// Why a request that has not ended is being repeated.
    pub setback: Setback,
}

impl std::fmt::Debug for Plain {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Debug::fmt(&self.objects, out)
    }
}

/// Other programs read such files, so a prefix in S3 is used as it is written.
pub fn open_plain(url: &str) -> Result<Plain, String> {
    let setback = Setback::default();
    match locate(url)? {
        Location::Folder(dir) => Ok(Plain { objects: folder(dir)?, uploads: None, setback }),
        Location::S3 { bucket, prefix } => {
            let folders = Vec::from_iter(prefix.split('/').filter(|it| !it.is_empty()));
            let prefix = Prefix::parse(folders.join("/")).map_err(|error| error.to_string())?;
            let retrying = Retrying { user: User::Export, setback: setback.clone() };
            let store =
                Arc::new(PrefixStore::new(s3(bucket, AmazonS3Builder::from_env(), retrying)?, prefix));
            Ok(Plain { objects: store.clone(), uploads: Some(store), setback })
        }
    }
}

/// Where a cluster's store at `url` really is, if that differs: its prefix is percent-encoded.
pub fn encoded_url(url: &str) -> Option<String> {
    let Ok(Location::S3 { bucket, prefix }) = locate(url) else { return None };
    let encoded = Prefix::from(prefix);
    (Prefix::parse(prefix).ok().as_ref() != Some(&encoded)).then(|| format!("s3://{bucket}/{encoded}"))
}

enum Location<'a> {
    Folder(&'a Path),
    S3 { bucket: &'a str, prefix: &'a str },
}

fn locate(url: &str) -> Result<Location<'_>, String> {
    match (url.strip_prefix("file://").map(Path::new), url.strip_prefix("s3://")) {
        (Some(dir), _) if dir.is_absolute() => Ok(Location::Folder(dir)),
        (_, Some(place)) if !place.is_empty() && !place.starts_with('/') => {
            let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
            Ok(Location::S3 { bucket, prefix })
        }
        _ => Err("its URL must be s3://BUCKET/PREFIX or file:///DIR".into()),
    }
}

pub(crate) fn open_with(
    url: &str,
    counters: Arc<Counters>,
    user: User,
    settings: AmazonS3Builder,
) -> Arc<dyn Bucket> {
    let (mut dir, mut lister) = (None, None);
    let objects = locate(url).and_then(|location| match location {
        Location::Folder(path) => folder(dir.insert(PathBuf::from(path)).as_path()),
        Location::S3 { bucket, prefix } => {
            let is_directory_bucket = bucket.ends_with("--x-s3")
                || settings.get_config_value(&S3Express).is_some_and(|it| it == "true");
            let store = s3(bucket, settings, Retrying { user, setback: Setback::default() })?;
            lister = Some(Lister::new(store.clone(), &prefix.into(), is_directory_bucket));
            Ok(Arc::new(PrefixStore::new(store, prefix)))
        }
    });
    let patience = if dir.is_some() { Duration::ZERO } else { user.patience() };
    Arc::new(Store {
        objects,
        dir,
        lister,
        counters,
        lacks_versions: false.into(),
        deadline: DEADLINE,
        patience,
    })
}

fn folder(dir: &Path) -> Result<Arc<dyn ObjectStore>, String> {
    let path = object_store::path::Path::from_absolute_path(dir).map_err(|error| error.to_string())?;
    Ok(Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), path)))
}

fn s3(bucket: &str, settings: AmazonS3Builder, retrying: Retrying) -> Result<AmazonS3, String> {
    // It fails only if this has been done before.
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    settings
        .with_bucket_name(bucket)
        // Only an endpoint that is given as http:// is plain.
        .with_config(Client(ClientConfigKey::AllowHttp), "true")
        .with_config(Client(ClientConfigKey::ConnectTimeout), format!("{}s", DEADLINE.as_secs() / 4))
        // Each request has a deadline of its own, by its size.
        .with_config(Client(ClientConfigKey::Timeout), "1h")
        // Every object has checksums, and is read back. Hashing it for the signature would double an upload's cost.
        .with_unsigned_payload(true)
        .with_retry(retrying.user.retries())
        .with_http_connector(retrying)
        .build()
        .map_err(|error| error.to_string())
}
