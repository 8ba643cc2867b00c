//! All that is asked of an object store.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

/// The most names that one listing gives.
pub(crate) const LISTING_LENGTH: usize = 1000;

/// Why a request or a job failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// There is no object of this name.
    #[error("the object {0} is missing")]
    Missing(String),
    /// The object of this name is not what was written.
    #[error("the object {0} is damaged")]
    Damaged(String),
    /// The name was not free. The object that has it may be the caller's own, if an answer was lost.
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

/// The objects under one URL. Every request has a deadline, and sees every write that ended before it began.
#[async_trait]
pub trait Bucket: Send + Sync {
    /// An object, or some of it. One that ends too soon may give fewer bytes.
    async fn get(&self, name: &str, span: Option<Range<u64>>) -> Result<Bytes, Error>;

    /// Writes an object of any size. Nobody sees part of it.
    async fn upload(&self, name: &str, parts: Parts<'_>) -> Result<(), Error>;

    /// Writes an object, but only if its name is free.
    async fn create(&self, name: &str, bytes: Bytes) -> Result<(), Error>;

    /// The first `limit` names in a folder that are above `after`, in order.
    async fn list(&self, folder: &str, after: &str, limit: usize) -> Result<Vec<String>, Error>;

    /// The same, with the size of each.
    async fn sizes(&self, folder: &str, after: &str, limit: usize) -> Result<Vec<(String, u64)>, Error>;

    /// Deletes those of these objects that exist.
    async fn delete(&self, names: Vec<String>) -> Result<(), Error>;
}

impl dyn Bucket + '_ {
    /// Every name in a folder, in order.
    pub(crate) async fn list_all(&self, folder: &str) -> Result<Vec<String>, Error> {
        let mut names: Vec<String> = Vec::new();
        loop {
            let more = self.list(folder, names.last().map_or("", String::as_str), LISTING_LENGTH).await?;
            let is_last = more.len() < LISTING_LENGTH;
            names.extend(more);
            if is_last {
                return Ok(names);
            }
        }
    }
}
