//! The threads that wait for the object store. A node that has none starts none.

use std::io;
use std::num::NonZero;
use std::sync::mpsc::Receiver;
use std::sync::{Arc, LazyLock};

use tidelog_bucket::Counters;
use tidelog_tiering::{Bucket, Done, Job};
use tokio::runtime::{Builder, Runtime};

use crate::mailbox::Mailbox;
use crate::process;

/// They decode what readers are waiting for.
const MAX_WORKERS: usize = 4;
/// Enough for every fetch from a folder, and twice over for the jobs that block, which wait for a thread's request in turn.
/// On busy processors a pool adds threads that it does not need, up to its limit, and each keeps some memory.
const MAX_BLOCKING_THREADS: usize = 128;
/// History must not take the core that writes need.
const NICENESS: i32 = 10;

/// Opening a store blocks, so its first job does that.
type LazyBucket = LazyLock<Arc<dyn Bucket>, Box<dyn FnOnce() -> Arc<dyn Bucket> + Send>>;

pub(crate) struct ObjectStore {
    runtime: Option<Runtime>,
    /// The one that the last job was for. It changes only while `tidelog init` is trying stores.
    bucket: Option<(String, Arc<LazyBucket>)>,
    mailbox: Mailbox<Done>,
    done: Receiver<Done>,
    pub counters: Arc<Counters>,
}

impl ObjectStore {
    pub fn new<T>(wakes: &Mailbox<T>) -> Self {
        let (mailbox, done) = wakes.sibling();
        Self { runtime: None, bucket: None, mailbox, done, counters: Arc::default() }
    }

    pub fn submit(&mut self, job: Job) -> io::Result<()> {
        let (bucket, mailbox, blocks) = (self.bucket_for(job.url()), self.mailbox.clone(), job.blocks());
        let work = async move { mailbox.post(job.run(Arc::clone(&bucket)).await) };
        let runtime = self.runtime.take().map_or_else(start_runtime, Ok)?;
        let handle = self.runtime.insert(runtime).handle().clone();
        if blocks {
            handle.clone().spawn_blocking(move || handle.block_on(work));
        } else {
            handle.spawn(work);
        }
        Ok(())
    }

    pub fn finished(&self) -> impl Iterator<Item = Done> {
        self.done.try_iter()
    }

    fn bucket_for(&mut self, url: &str) -> Arc<LazyBucket> {
        self.bucket.take_if(|(last, _)| last != url);
        let open = || {
            let (owned, counters) = (url.to_owned(), self.counters.clone());
            let bucket: LazyBucket = LazyLock::new(Box::new(move || tidelog_bucket::open(&owned, counters)));
            (url.to_owned(), Arc::new(bucket))
        };
        self.bucket.get_or_insert_with(open).1.clone()
    }
}

impl Drop for ObjectStore {
    /// A node that is stopping must not wait for an upload. The controller gives it to another holder.
    fn drop(&mut self) {
        std::mem::forget(self.runtime.take());
    }
}

fn start_runtime() -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(std::thread::available_parallelism().map_or(1, NonZero::get).min(MAX_WORKERS))
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .thread_name("objects")
        .on_thread_start(|| process::lower_thread_priority(NICENESS))
        .enable_all()
        .build()
}
