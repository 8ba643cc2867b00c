//! The threads that wait for the disk, so that the node's loop never does.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Condvar, Mutex};

use tidelog_storage::{Done, Job, Lane};

use crate::clock::Clock;
use crate::mailbox::Mailbox;
use crate::process;
use crate::stalls::Stalls;

const CHUNK_THREADS: usize = 16;
/// Every byte passes through the loop, so on a small machine those many threads must not take its core.
const CHUNK_NICENESS: i32 = 10;
const READ_THREADS: usize = 3;

/// The store bounds the jobs that it has out, so these queues need no bound of their own.
pub(crate) struct Lanes {
    wal: Sender,
    chunks: Sender,
    write: Sender,
    read: Sender,
    done: Receiver<Done>,
    pub wal_stalls: Stalls,
}

impl Lanes {
    pub fn start<T>(wakes: &Mailbox<T>) -> io::Result<Self> {
        let (mailbox, done) = wakes.sibling();
        let (wal_stalls, clock) = (Stalls::default(), Clock::new());
        let stalls = wal_stalls.clone();
        let timed = move |job: Job| {
            let (began, done) = (clock.instant(), job.run());
            stalls.on_step(clock.instant() - began);
            done
        };
        Ok(Self {
            wal: start_lane("wal", 1, 0, &mailbox, timed)?,
            chunks: start_lane("chunks", CHUNK_THREADS, CHUNK_NICENESS, &mailbox, Job::run)?,
            write: start_lane("write", 1, 0, &mailbox, Job::run)?,
            read: start_lane("read", READ_THREADS, 0, &mailbox, Job::run)?,
            done,
            wal_stalls,
        })
    }

    pub fn submit(&self, job: Job) {
        let lane = match job.lane() {
            Lane::Wal => &self.wal,
            Lane::Chunks => &self.chunks,
            Lane::Write => &self.write,
            Lane::Read => &self.read,
        };
        lane.send(job);
    }

    pub fn finished(&self) -> impl Iterator<Item = Done> {
        self.done.try_iter()
    }
}

fn start_lane(
    name: &str,
    threads: usize,
    niceness: i32,
    mailbox: &Mailbox<Done>,
    run: impl Fn(Job) -> Done + Clone + Send + 'static,
) -> io::Result<Sender> {
    let sender = Sender(Arc::default());
    for _ in 0..threads {
        let (jobs, mailbox, run) = (sender.0.clone(), mailbox.clone(), run.clone());
        std::thread::Builder::new().name(name.into()).spawn(move || {
            process::lower_thread_priority(niceness);
            while let Some(job) = jobs.take() {
                mailbox.post(run(job));
            }
        })?;
    }
    Ok(sender)
}

/// One lane's jobs. An idle thread sleeps at once. A channel's would first yield several times, and one that has yielded its core
/// is not asleep, so the next job cannot wake it ahead of others.
#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    has_news: Condvar,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    is_closed: bool,
}

const NO_PANIC: &str = "nothing panics under this lock";

impl Queue {
    /// Waits for a job, unless there will be no more.
    fn take(&self) -> Option<Job> {
        let state = self.state.lock().expect(NO_PANIC);
        self.has_news
            .wait_while(state, |it| it.jobs.is_empty() && !it.is_closed)
            .expect(NO_PANIC)
            .jobs
            .pop_front()
    }
}

/// The lane's threads end once this is dropped, and they have run all its jobs.
struct Sender(Arc<Queue>);

impl Sender {
    fn send(&self, job: Job) {
        self.0.state.lock().expect(NO_PANIC).jobs.push_back(job);
        self.0.has_news.notify_one();
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.0.state.lock().expect(NO_PANIC).is_closed = true;
        self.0.has_news.notify_all();
    }
}
