//! Work that takes requests, packed up so that whoever runs the node can do it elsewhere.

use std::fmt;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use tidelog_control::{Attempt, MapPage, Object};
use tidelog_protocol::PartitionId;
use tidelog_protocol::wire::{Call, Restored};

use crate::uploads::Failure;
use crate::{Bucket, Error, Name, cataloguer, reads};

/// Some requests to one store, and the work between them.
pub struct Job {
    url: Arc<str>,
    blocks: bool,
    work: Box<dyn FnOnce(Arc<dyn Bucket>) -> BoxFuture<'static, Done> + Send>,
}

/// What came of a [`Job`], for [`Tiering::finish`](crate::Tiering::finish).
pub struct Done(pub(crate) Outcome);

pub(crate) enum Outcome {
    Probed(Result<(), Error>),
    Uploaded(PartitionId, Attempt, Result<Object, Failure>),
    Retried(Name, bool),
    Fetched(Object, reads::Key, Result<reads::Part, Error>),
    PageLoaded(Attempt, Result<Arc<MapPage>, Error>),
    /// Of the cataloguer of this term.
    Led(u64, cataloguer::Outcome),
    Prepared(Call, Result<Option<Restored>, Error>),
}

/// The jobs that have yet to be taken, and the store that the next is for.
#[derive(Default)]
pub(crate) struct Jobs {
    pub url: Arc<str>,
    pub ready: Vec<Job>,
}

impl Job {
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
    pub fn run(self, bucket: Arc<dyn Bucket>) -> BoxFuture<'static, Done> {
        (self.work)(bucket)
    }

    /// Sends it to a store that is not the cluster's, or not yet.
    pub(crate) fn aim_at(&mut self, url: &str) {
        self.url = url.into();
    }
}

impl Jobs {
    pub fn spawn<F>(&mut self, work: impl FnOnce(Arc<dyn Bucket>) -> F + Send + 'static) -> &mut Job
    where
        F: Future<Output = Outcome> + Send + 'static,
    {
        let work = Box::new(|bucket| Box::pin(async { Done(work(bucket).await) }) as BoxFuture<_>);
        self.ready.push_mut(Job { url: self.url.clone(), blocks: false, work })
    }

    pub fn spawn_blocking<F>(&mut self, work: impl FnOnce(Arc<dyn Bucket>) -> F + Send + 'static) -> &mut Job
    where
        F: Future<Output = Outcome> + Send + 'static,
    {
        let job = self.spawn(work);
        job.blocks = true;
        job
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Job").field(&self.url).finish()
    }
}

impl fmt::Debug for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Done")
    }
}
