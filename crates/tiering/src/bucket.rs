//! All that is asked of an object store.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

/// The most names that one request lists.
pub const LISTING_LENGTH: usize = 1000;
/// One failed request among thousands must not fail them all.
pub(crate) const TRIES: usize = 3;

/// Why a request or a job failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// There is no object of this name.
    #[error("the object {0} is missing")]
    Missing(String),
    /// The object of this name is not what was written.
    #[error("the object {0} is damaged")]
    Damaged(String),
    /// An object of this name exists. It may be the caller's own, if an answer was lost.
    #[error("the object {0} exists already")]
    Taken(String),
    /// Anything else. A write that fails this way may have been made, or may yet be.
    #[error("{0}")]
    Failed(String),
}

impl Error {
    /// The name of the object, if the store works and that object is missing or damaged.
    pub fn bad_object(&self) -> Option<&str> {
        if let Self::Missing(name) | Self::Damaged(name) = self { Some(name) } else { None }
    }
}

/// The bytes of an object, in order. Making each part blocks.
pub type Parts<'a> = &'a mut (dyn Iterator<Item = Result<Bytes, Error>> + Send);

/// Where a listing begins.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Cursor {
    /// Only a listing that begins here, and is followed to its end, has every object.
    #[default]
    Start,
    /// A hint that the names just above this one are wanted. A store that lists in no order may begin anywhere.
    Near(String),
    /// The store's own token for the rest of an earlier listing.
    Token(String),
}

/// Part of a folder. It may be short, or even empty, and still not be the last.
#[derive(Debug, Default)]
pub struct Listed {
    /// Names and sizes, in any order.
    pub objects: Vec<(String, u64)>,
    /// Where the listing goes on, unless this is its end.
    pub next: Option<Cursor>,
}

/// The objects under one URL. Every request has a deadline, and sees every write that ended before it began.
#[async_trait]
pub trait Bucket: Send + Sync {
    /// An object, or some of it. One that ends too soon may give fewer bytes.
    async fn get(&self, name: &str, span: Option<Range<u64>>) -> Result<Bytes, Error>;

    /// The size of an object, or `None` if there is no such object.
    async fn size(&self, name: &str) -> Result<Option<u64>, Error>;

    /// Writes an object of any size, up to twice `expected_bytes`. Nobody sees part of it.
    async fn upload(&self, name: &str, expected_bytes: u64, parts: Parts<'_>) -> Result<(), Error>;

    /// Writes an object, but only if its name is free.
    async fn create(&self, name: &str, bytes: Bytes) -> Result<(), Error>;

    /// Some of the objects in a folder. S3's directory buckets list in no order, so nothing may rest on one.
    async fn list(&self, folder: &str, from: Cursor) -> Result<Listed, Error>;

    /// Deletes those of these objects that exist.
    async fn delete(&self, names: Vec<String>) -> Result<(), Error>;

    /// Whether its answer to the last [`create`](Self::create) has shown that it keeps no versions of what is deleted.
    fn lacks_versions(&self) -> bool {
        false
    }
}

impl dyn Bucket + '_ {
    /// Every name in a folder, in order.
    pub(crate) async fn list_all(&self, folder: &str) -> Result<Vec<String>, Error> {
        Ok(self.list_with_sizes(folder).await?.into_iter().map(|(name, _)| name).collect())
    }

    /// Every name in a folder, in order, with its object's size.
    pub async fn list_with_sizes(&self, folder: &str) -> Result<Vec<(String, u64)>, Error> {
        let (mut all, mut cursor) = (Vec::new(), Some(Cursor::Start));
        while let Some(from) = cursor {
            let Listed { objects, next } = self.list(folder, from).await?;
            all.extend(objects);
            cursor = next;
        }
        all.sort_unstable();
        Ok(all)
    }

    /// Whether a folder has any object.
    pub(crate) async fn has_any(&self, folder: &str) -> Result<bool, Error> {
        let mut from = Cursor::Start;
        loop {
            match self.list(folder, from).await? {
                Listed { objects, next: Some(next) } if objects.is_empty() => from = next,
                Listed { objects, .. } => return Ok(!objects.is_empty()),
            }
        }
    }

    /// Writes an object that is in memory.
    pub(crate) async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.upload(name, bytes.len() as u64, &mut std::iter::once(Ok(bytes))).await
    }
}

/// Makes a request that can safely be repeated, until the store answers it.
pub(crate) async fn retried<T, F: Future<Output = Result<T, Error>>>(
    request: impl Fn() -> F,
) -> Result<T, Error> {
    repeated(TRIES, request).await
}

/// The same, with so many `tries`.
pub(crate) async fn repeated<T, F: Future<Output = Result<T, Error>>>(
    tries: usize,
    request: impl Fn() -> F,
) -> Result<T, Error> {
    for _ in 1..tries {
        match request().await {
            Err(Error::Failed(_)) => {}
            answer => return answer,
        }
    }
    request().await
}
