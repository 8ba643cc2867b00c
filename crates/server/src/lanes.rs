//! The threads that wait for the disk, so that the node's loop never does.

use std::io;
use std::sync::mpsc::Receiver;

use crossbeam_channel::Sender;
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
    wal: Sender<Job>,
    chunks: Sender<Job>,
    write: Sender<Job>,
    read: Sender<Job>,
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
        lane.send(job).expect("a lane runs for as long as it can be sent to");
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
) -> io::Result<Sender<Job>> {
    let (sender, jobs) = crossbeam_channel::unbounded::<Job>();
    for _ in 0..threads {
        let (jobs, mailbox, run) = (jobs.clone(), mailbox.clone(), run.clone());
        std::thread::Builder::new().name(name.into()).spawn(move || {
            process::lower_thread_priority(niceness);
            for job in jobs {
                mailbox.post(run(job));
            }
        })?;
    }
    Ok(sender)
}
