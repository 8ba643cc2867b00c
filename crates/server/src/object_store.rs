//! The threads that wait for the object store. A node that has none starts none.

use std::io;
use std::mem::ManuallyDrop;
use std::num::NonZero;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, LazyLock};

use tidelog_bucket::Counters;
use tidelog_tiering::{Bucket, Done, Job};
use tokio::runtime::{Builder, Handle, Runtime};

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

/// Starts one job in the runtime.
type Launch = Box<dyn FnOnce(&Handle) + Send>;

pub(crate) struct ObjectStore {
    launcher: Option<Sender<Launch>>,
    /// The one that the last job was for. It changes only while `tidelog init` is trying stores.
    bucket: Option<(String, Arc<LazyBucket>)>,
    mailbox: Mailbox<Done>,
    done: Receiver<Done>,
    pub counters: Arc<Counters>,
}

impl ObjectStore {
    pub fn new<T>(wakes: &Mailbox<T>) -> Self {
        let (mailbox, done) = wakes.sibling();
        Self { launcher: None, bucket: None, mailbox, done, counters: Arc::default() }
    }

    pub fn submit(&mut self, job: Job) -> io::Result<()> {
        let (bucket, mailbox, blocks) = (self.bucket_for(job.url()), self.mailbox.clone(), job.blocks());
        let work = async move { mailbox.post(job.run(Arc::clone(&bucket)).await) };
        let launch = move |handle: &Handle| {
            if blocks {
                let own = handle.clone();
                handle.spawn_blocking(move || own.block_on(work));
            } else {
                handle.spawn(work);
            }
        };
        let launcher = self.launcher.take().map_or_else(start_launcher, Ok)?;
        let sent = self.launcher.insert(launcher).send(Box::new(launch));
        sent.map_err(|_| io::Error::other("no thread could be started for the object store"))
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

/// To start a job takes the runtime's locks. On busy processors, one of its threads can wait for a core for seconds while it
/// holds one. So the loop leaves that to a thread of its own priority.
fn start_launcher() -> io::Result<Sender<Launch>> {
    // A node that is stopping must not wait for an upload. The controller gives it to another holder.
    let runtime = ManuallyDrop::new(start_runtime()?);
    let (launcher, launches) = mpsc::channel::<Launch>();
    let launch_all = move || launches.into_iter().for_each(|launch| launch(runtime.handle()));
    std::thread::Builder::new().name("launcher".into()).spawn(launch_all)?;
    Ok(launcher)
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
