//! A real object store behind [`Bucket`]: S3 and its imitators, or a folder. It decides nothing.
//!
//! | URL | is |
//! |---|---|
//! | `s3://bucket/prefix` | set up by the usual `AWS_*` variables |
//! | `file:///dir` | a folder that every node sees |

mod folder;
mod listing;
mod open;
mod retrying;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode};
use tidelog_tiering::{Bucket, Cursor, Error, Listed, Parts};
use tokio::io::AsyncWriteExt;

pub use open::{Plain, encoded_url, open, open_for_a_command, open_plain};
pub use retrying::Setback;
use retrying::User;

/// How long one try of a request may take, and a second more for each [`SLOWEST_BYTES_PER_S`] it carries.
const DEADLINE: Duration = Duration::from_secs(8);
const SLOWEST_BYTES_PER_S: u64 = 1 << 20;
/// The usual size of an upload's parts.
const PART_BYTES: usize = 16 << 20;
/// The most parts that S3 takes for one object.
const MAX_PARTS: u64 = 10_000;
const CONFLICT_TRIES: usize = 3;

/// How long to wait for a request that carries `bytes`.
pub fn deadline_for(bytes: u64) -> Duration {
    DEADLINE + time_to_carry(bytes)
}

fn time_to_carry(bytes: u64) -> Duration {
    Duration::from_secs(bytes / SLOWEST_BYTES_PER_S)
}

/// Totals of all of a process's requests.
#[derive(Debug, Default)]
pub struct Counters {
    /// Requests for an object or a part of one.
    pub gets: AtomicU64,
    /// What they fetched.
    pub fetched_bytes: AtomicU64,
    /// What has been written.
    pub uploaded_bytes: AtomicU64,
    /// Requests of any kind that failed or timed out.
    pub failures: AtomicU64,
}

struct Store {
    /// Why there is none, if the URL is of no use.
    objects: Result<Arc<dyn ObjectStore>, String>,
    /// Set for a store in a folder.
    dir: Option<PathBuf>,
    /// Set for S3.
    lister: Option<listing::Lister>,
    counters: Arc<Counters>,
    /// Only S3 says that. A folder may have snapshots.
    lacks_versions: AtomicBool,
    /// [`DEADLINE`], but in tests.
    deadline: Duration,
    /// How long a request is repeated while its failures may pass.
    patience: Duration,
}

impl Store {
    fn objects(&self) -> Result<&Arc<dyn ObjectStore>, Error> {
        self.objects.as_ref().map_err(|why| Error::Failed(why.clone()))
    }

    async fn request<T>(
        &self,
        name: &str,
        bytes: u64,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Error> {
        self.within(self.patience + self.deadline + time_to_carry(bytes), name, request).await
    }

    async fn within<T>(
        &self,
        deadline: Duration,
        name: &str,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Error> {
        let error = match tokio::time::timeout(deadline, request).await {
            Ok(Ok(answer)) => return Ok(answer),
            Ok(Err(error)) => explain(name, &error),
            Err(_) => Error::Failed(silence(deadline)),
        };
        self.counters.failures.fetch_add(matches!(error, Error::Failed(_)).into(), Ordering::Relaxed);
        Err(error)
    }

    /// Many answers may share a slow link, so one is given up only once nothing more comes of it.
    async fn receive(
        &self,
        name: &str,
        size: u64,
        mut body: impl Stream<Item = object_store::Result<Bytes>> + Unpin,
    ) -> Result<Bytes, Error> {
        let mut bytes = Vec::with_capacity(size.min(2 * PART_BYTES as u64) as usize);
        while let Some(more) = self.within(self.deadline, name, body.try_next()).await? {
            bytes.extend_from_slice(&more);
        }
        Ok(bytes.into())
    }

    async fn write(
        &self,
        name: &str,
        writer: &mut BufWriter,
        part_bytes: u64,
        parts: Parts<'_>,
    ) -> Result<(), Error> {
        // A step may wait for the part before it as well as for its own.
        let (mut bytes, step) = (0, |bytes: u64| bytes.min(2 * part_bytes));
        for part in parts {
            let part = part?;
            bytes += part.len() as u64;
            self.request(name, step(bytes), writer.put(part)).await?;
        }
        let shutdown = async { writer.shutdown().await.map_err(unwrap_io) };
        match self.request(name, step(bytes), shutdown).await {
            // S3 forgets an upload once it is complete, so the first try of that last step may have landed.
            Err(Error::Missing(_)) if self.size(name).await? == Some(bytes) => {}
            outcome => outcome?,
        }
        self.counters.uploaded_bytes.fetch_add(bytes, Ordering::Relaxed);
        Ok(())
    }

    async fn write_file(&self, dir: &std::path::Path, name: &str, parts: Parts<'_>) -> Result<(), Error> {
        let mut upload = self.request(name, 0, folder::Upload::begin(dir, name)).await?;
        for part in parts {
            let part = part?;
            let bytes = part.len() as u64;
            upload = self.request(name, bytes, upload.add(part)).await?;
            self.counters.uploaded_bytes.fetch_add(bytes, Ordering::Relaxed);
        }
        self.request(name, 0, upload.finish()).await
    }
}

#[async_trait]
impl Bucket for Store {
    async fn get(&self, name: &str, span: Option<Range<u64>>) -> Result<Bytes, Error> {
        let (objects, path) = (self.objects()?, Path::from(name));
        self.counters.gets.fetch_add(1, Ordering::Relaxed);
        let options = GetOptions::new().with_range(span.clone().map(GetRange::Bounded));
        let answer = match self.request(name, 0, objects.get_opts(&path, options)).await {
            // Stores refuse a range that begins beyond the end, each in its own words.
            Err(Error::Failed(why))
                if let Some(span) = span
                    && why.to_lowercase().contains("range") =>
            {
                let size = self.request(name, 0, objects.head(&path)).await?.size;
                return if size <= span.start { Ok(Bytes::new()) } else { Err(Error::Failed(why)) };
            }
            answer => answer?,
        };
        let size = answer.range.end - answer.range.start;
        let bytes = match self.dir {
            Some(_) => self.request(name, size, answer.bytes()).await?,
            None => self.receive(name, size, answer.into_stream()).await?,
        };
        self.counters.fetched_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Ok(bytes)
    }

    async fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        match self.request(name, 0, self.objects()?.head(&name.into())).await {
            Err(Error::Missing(_)) => Ok(None),
            found => Ok(Some(found?.size)),
        }
    }

    async fn upload(&self, name: &str, expected_bytes: u64, parts: Parts<'_>) -> Result<(), Error> {
        let objects = self.objects()?;
        if let Some(dir) = &self.dir {
            return self.write_file(dir, name, parts).await;
        }
        let part_bytes = part_bytes(expected_bytes);
        let writer = BufWriter::with_capacity(objects.clone(), name.into(), part_bytes as usize);
        let mut writer = writer.with_max_concurrency(1);
        let written = self.write(name, &mut writer, part_bytes, parts).await;
        if written.is_err() {
            // If this fails too, the parts are left to the bucket's lifecycle rule.
            let _ = tokio::time::timeout(DEADLINE, writer.abort()).await;
        }
        written
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        let (objects, path, size) = (self.objects()?, Path::from(name), bytes.len() as u64);
        if let Some(dir) = &self.dir {
            self.request(name, 0, folder::make_folder_for(dir, name)).await?;
        }
        for _ in 0..CONFLICT_TRIES {
            let put = objects.put_opts(&path, bytes.clone().into(), PutMode::Create.into());
            match self.request(name, size, put).await {
                Err(taken @ Error::Taken(_)) => match self.size(name).await? {
                    // S3's 409 is reported as "exists" too, though it means that nothing was written, and to try again.
                    None => continue,
                    // This request's own first try has landed.
                    Some(found) if found == size && self.get(name, None).await? == bytes => {}
                    Some(_) => return Err(taken),
                },
                answer => {
                    // A bucket whose versioning is suspended gives that id.
                    let has_version = answer?.version.is_some_and(|id| id != "null");
                    self.lacks_versions.store(self.dir.is_none() && !has_version, Ordering::Relaxed);
                }
            }
            self.counters.uploaded_bytes.fetch_add(size, Ordering::Relaxed);
            return Ok(());
        }
        self.counters.failures.fetch_add(1, Ordering::Relaxed);
        Err(Error::Failed(format!("it keeps answering that writing {name} conflicts with another request")))
    }

    fn lacks_versions(&self) -> bool {
        self.lacks_versions.load(Ordering::Relaxed)
    }

    async fn list(&self, folder: &str, from: Cursor) -> Result<Listed, Error> {
        self.objects()?;
        match (&self.dir, &self.lister) {
            (Some(dir), _) => self.request(folder, 0, folder::list(dir, folder, from)).await,
            (_, Some(lister)) => self.request(folder, 0, lister.list(folder, from)).await,
            (None, None) => unreachable!("a store is a folder or S3"),
        }
    }

    async fn delete(&self, names: Vec<String>) -> Result<(), Error> {
        let objects = self.objects()?;
        if let Some(dir) = &self.dir {
            return self.request("", 0, folder::delete(dir, names)).await;
        }
        let deletions = objects.delete_stream(stream::iter(names).map(|name| Ok(name.into())).boxed());
        match self.request("", 0, deletions.try_collect::<Vec<_>>()).await {
            Ok(_) | Err(Error::Missing(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

/// Puts an error in a line that says what to do, where that is clear.
fn explain(name: &str, error: &object_store::Error) -> Error {
    let text = error.to_string();
    let (between, cause) = (|open, close| between(&text, open, close), root_of(error));
    Error::Failed(match (error, between("<Code>", "</Code>")) {
        (_, Some("NoSuchBucket")) => "the bucket does not exist: create it, or check the URL".into(),
        (object_store::Error::NotFound { .. }, _) => return Error::Missing(name.into()),
        (object_store::Error::AlreadyExists { .. }, _) => return Error::Taken(name.into()),
        (
            _,
            Some(code @ ("AccessDenied" | "InvalidAccessKeyId" | "SignatureDoesNotMatch" | "ExpiredToken")),
        ) => {
            format!(
                "it refuses the node's credentials ({code}): check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            )
        }
        (_, Some("NotImplemented")) => {
            "it lacks conditional writes (If-None-Match), or another part of S3".into()
        }
        (_, Some(code)) => format!("it answers {code}: {}", between("<Message>", "</Message>").unwrap_or("")),
        _ if text.contains("/latest/api/token") => {
            "the node has no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for it".into()
        }
        _ => match between("://", "/").filter(|_| text.contains("error sending request")) {
            Some(host) => format!("{host} cannot be reached ({cause}): check AWS_ENDPOINT and AWS_REGION"),
            None => cause.to_string().chars().take(300).collect(),
        },
    })
}

fn between<'a>(text: &'a str, open: &str, close: &str) -> Option<&'a str> {
    Some(text.split_once(open)?.1.split_once(close)?.0)
}

fn root_of(mut error: &dyn std::error::Error) -> &dyn std::error::Error {
    while let Some(deeper) = error.source() {
        error = deeper;
    }
    error
}

fn silence(deadline: Duration) -> String {
    format!("it has not answered for {} s", deadline.as_secs())
}

/// A writer wraps the store's errors in I/O errors.
fn unwrap_io(error: std::io::Error) -> object_store::Error {
    error
        .downcast()
        .unwrap_or_else(|error| object_store::Error::Generic { store: "file", source: Box::new(error) })
}

/// A larger object goes up in parts of this size. They are equal, since some stores demand that.
fn part_bytes(expected_bytes: u64) -> u64 {
    expected_bytes.div_ceil(MAX_PARTS / 2).max(PART_BYTES as u64)
}
