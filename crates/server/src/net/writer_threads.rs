//! Threads that encrypt and send what goes to clients, so that the loop can get on with the next records.
//!
//! A send costs about as much as all the other work on a record, and a batch interval has one for every active client.
//! Writer threads are lent a connection's outbox until its socket is full. All else stays with the loop. They
//! wake it only if it is waiting for them, since waking a thread costs as much as several sends.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};

use mio::Waker;
use tidelog_protocol::net::ConnId;

use super::outbox::Outbox;
use super::transport::Transport;
use crate::mailbox::{Mailbox, wake};

/// More would mostly wait for the loop, which makes what they send.
const MAX_WRITER_THREADS: usize = 4;
/// A send costs as much as this many more bytes in it.
const SEND_BYTES: usize = 16 << 10;
/// Less [`work`] than this is not worth waking a thread for.
const LEAST_WORK: usize = 12 * SEND_BYTES;
/// One more thread is woken for each so much.
const WORK_A_THREAD: usize = 64 * SEND_BYTES;

/// A connection and the bytes for it, while a writer thread has them.
pub(super) struct WriteJob {
    pub conn: ConnId,
    pub transport: Transport,
    pub outbox: Outbox,
}

/// What it takes to send `bytes` to one client, counted in bytes.
pub(super) fn work(bytes: usize, has_tls: bool) -> usize {
    SEND_BYTES + if has_tls { 2 * bytes } else { bytes }
}

impl WriteJob {
    pub fn work(&self) -> usize {
        work(self.outbox.len(), self.transport.has_tls())
    }

    pub fn run(mut self) -> Return {
        let is_sent = self.transport.drain(&mut self.outbox).is_ok_and(|sent| !sent.blocked);
        (self.conn, (!is_sent || self.outbox.len() > 0).then(|| Box::new(self.outbox)))
    }
}

/// A write job's connection, and what is left if it did not finish. If that was for an error, the loop will meet it too.
pub(super) type Return = (ConnId, Option<Box<Outbox>>);

#[derive(Default)]
struct Returns {
    done: Vec<Return>,
    /// How many write jobs have yet to be added to those.
    out: usize,
    /// The loop is to be woken for each of them.
    are_awaited: bool,
}

pub(crate) struct WriterThreads {
    waker: Arc<Waker>,
    returns: Arc<Mutex<Returns>>,
    /// Started when first needed. A connection has at most one write job out, which bounds these queues.
    queues: Vec<mpsc::Sender<Vec<WriteJob>>>,
    limit: usize,
}

impl WriterThreads {
    /// Up to half the machine's cores.
    pub fn new<T>(wakes: &Mailbox<T>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            waker: wakes.waker(),
            returns: Arc::default(),
            queues: Vec::new(),
            limit: (cores / 2).min(MAX_WRITER_THREADS),
        }
    }

    pub(super) fn are_worth_waking(&self, work: usize) -> bool {
        self.limit > 0 && work >= LEAST_WORK
    }

    /// Shares the jobs out evenly, by their work.
    pub(super) fn dispatch(&mut self, mut write_jobs: Vec<WriteJob>) -> io::Result<()> {
        let mut work_left: usize = write_jobs.iter().map(WriteJob::work).sum();
        let writer_threads = work_left.div_ceil(WORK_A_THREAD).min(self.limit);
        while self.queues.len() < writer_threads {
            self.queues.push(start(self.returns.clone(), self.waker.clone())?);
        }
        lock(&self.returns).out += write_jobs.len();
        for (left, writer_thread) in self.queues[..writer_threads].iter().enumerate().rev() {
            let (for_the_others, mut first) = (work_left * left / (left + 1), write_jobs.len());
            while work_left > for_the_others {
                first -= 1;
                work_left -= write_jobs[first].work();
            }
            if first < write_jobs.len() {
                let share = write_jobs.split_off(first);
                writer_thread.send(share).expect("a writer thread runs for as long as it can be sent to");
            }
        }
        // These may still be busy when the next jobs come.
        self.queues.rotate_left(writer_threads);
        Ok(())
    }

    pub(super) fn take_returns(&self) -> Vec<Return> {
        std::mem::take(&mut lock(&self.returns).done)
    }

    /// Has the loop woken for every write job that it has yet to take back.
    pub(super) fn await_returns(&self) {
        let mut returns = lock(&self.returns);
        returns.are_awaited = returns.out > 0;
        if !returns.done.is_empty() {
            wake(&self.waker);
        }
    }
}

fn start(returns: Arc<Mutex<Returns>>, waker: Arc<Waker>) -> io::Result<mpsc::Sender<Vec<WriteJob>>> {
    let (sender, queue) = mpsc::channel::<Vec<WriteJob>>();
    std::thread::Builder::new().name("writer_thread".into()).spawn(move || {
        for write_jobs in queue {
            let done: Vec<_> = write_jobs.into_iter().map(WriteJob::run).collect();
            let is_any_unsent = done.iter().any(|(_, unsent)| unsent.is_some());
            let mut returns = lock(&returns);
            let is_awaited = is_any_unsent || returns.are_awaited;
            returns.out -= done.len();
            returns.are_awaited &= returns.out > 0;
            returns.done.extend(done);
            drop(returns);
            if is_awaited {
                wake(&waker);
            }
        }
    })?;
    Ok(sender)
}

fn lock(returns: &Mutex<Returns>) -> MutexGuard<'_, Returns> {
    returns.lock().expect("nothing panics under this lock")
}
