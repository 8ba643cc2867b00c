//! A store whose requests are each sent twice at once, as soon as one has failed.
//!
//! A claim is a chain of requests, and begins again if the old cluster adds a catalogue meanwhile. One request that waits out its
//! deadline is enough for that.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::future::{BoxFuture, select};

use crate::bucket::Parts;
use crate::{Bucket, Cursor, Error, Listed};

pub(crate) struct Wary<'a> {
    bucket: &'a dyn Bucket,
    has_failed: AtomicBool,
}

impl<'a> Wary<'a> {
    pub fn of(bucket: &'a dyn Bucket) -> Self {
        Self { bucket, has_failed: AtomicBool::new(false) }
    }

    async fn ask<'b, T>(&self, request: impl Fn() -> BoxFuture<'b, Result<T, Error>>) -> Result<T, Error> {
        if !self.has_failed.load(Relaxed) {
            let answer = request().await;
            self.has_failed.fetch_or(matches!(answer, Err(Error::Failed(_))), Relaxed);
            return answer;
        }
        match select(request(), request()).await.factor_first() {
            (Err(Error::Failed(_)), twin) => twin.await,
            // Its twin may have taken the name.
            (Err(taken @ Error::Taken(_)), twin) => twin.await.or(Err(taken)),
            (answer, _) => answer,
        }
    }
}

#[async_trait]
impl Bucket for Wary<'_> {
    async fn get(&self, name: &str, span: Option<Range<u64>>) -> Result<Bytes, Error> {
        self.ask(|| self.bucket.get(name, span.clone())).await
    }

    async fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        self.ask(|| self.bucket.size(name)).await
    }

    /// Its parts can be read only once.
    async fn upload(&self, name: &str, expected_bytes: u64, parts: Parts<'_>) -> Result<(), Error> {
        self.bucket.upload(name, expected_bytes, parts).await
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.ask(|| self.bucket.create(name, bytes.clone())).await
    }

    async fn list(&self, folder: &str, from: Cursor) -> Result<Listed, Error> {
        self.ask(|| self.bucket.list(folder, from.clone())).await
    }

    /// A twin that came late could delete what has been written since.
    async fn delete(&self, names: Vec<String>) -> Result<(), Error> {
        self.bucket.delete(names).await
    }
}
