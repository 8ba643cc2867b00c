//! Work that takes requests, packed up so that whoever runs the node can do it elsewhere.

use std::fmt;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;

use crate::Bucket;

/// Some requests to one store and the work between them, which come to a `T`.
pub struct Work<T> {
    url: Arc<str>,
    blocks: bool,
    work: Box<dyn FnOnce(Arc<dyn Bucket>) -> BoxFuture<'static, T> + Send>,
}

/// The jobs that have yet to be taken, and the store that the next is for.
pub(crate) struct Jobs<T> {
    pub url: Arc<str>,
    pub ready: Vec<Work<T>>,
}

impl<T: 'static> Work<T> {
    /// The store that it is for.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Whether it reads the disk or computes for long between requests, so that it needs a thread to itself.
    /// No reader is waiting for such a job.
    pub fn blocks(&self) -> bool {
        self.blocks
    }

    /// Does the work.
    pub fn run(self, bucket: Arc<dyn Bucket>) -> BoxFuture<'static, T> {
        (self.work)(bucket)
    }

    /// Sends it to a store that is not the cluster's, or not yet.
    pub(crate) fn aim_at(&mut self, url: &str) {
        self.url = url.into();
    }

    pub(crate) fn map<U>(self, wrap: impl FnOnce(T) -> U + Send + 'static) -> Work<U> {
        let Self { url, blocks, work } = self;
        Work { url, blocks, work: Box::new(|bucket| work(bucket).map(wrap).boxed()) }
    }
}

impl<T: 'static> Jobs<T> {
    pub fn new(url: Arc<str>) -> Self {
        Self { url, ready: Vec::new() }
    }

    pub fn spawn<F>(&mut self, work: impl FnOnce(Arc<dyn Bucket>) -> F + Send + 'static) -> &mut Work<T>
    where
        F: Future<Output = T> + Send + 'static,
    {
        let work = Box::new(|bucket| work(bucket).boxed());
        self.ready.push_mut(Work { url: self.url.clone(), blocks: false, work })
    }

    pub fn spawn_blocking<F>(
        &mut self,
        work: impl FnOnce(Arc<dyn Bucket>) -> F + Send + 'static,
    ) -> &mut Work<T>
    where
        F: Future<Output = T> + Send + 'static,
    {
        let job = self.spawn(work);
        job.blocks = true;
        job
    }

    /// Lets a `part` start jobs that come to a type of its own, which `wrap` makes a `T` of.
    pub fn lend<U: 'static, R>(
        &mut self,
        wrap: impl Fn(U) -> T + Copy + Send + 'static,
        part: impl FnOnce(&mut Jobs<U>) -> R,
    ) -> R {
        let mut its = Jobs::new(self.url.clone());
        let result = part(&mut its);
        self.ready.extend(its.ready.into_iter().map(|job| job.map(wrap)));
        result
    }
}

impl<T> fmt::Debug for Work<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Work").field(&self.url).finish()
    }
}
