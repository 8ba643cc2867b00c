//! Threads that make the writes to a crowd of clients, so that the loop can get on with the next records.
//!
//! A send costs about as much as all the other work on a record, and a batch interval has one for every active client.
//! Writer threads are lent a socket and some bytes for one system call. All else stays with the loop. They
//! wake it only if it is waiting for them, since waking a thread costs as much as several sends.

use std::io::{self, Write};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};

use mio::Waker;
use tidelog_protocol::net::ConnId;

use super::drill::Socket;
use crate::mailbox::{Mailbox, wake};

/// More would mostly wait for the loop, which makes what they send.
const MAX_WRITER_THREADS: usize = 4;
/// Fewer write jobs than this are not worth waking a thread for.
pub(super) const MIN_WRITE_JOBS: usize = 32;

/// A socket and the bytes for it, while a writer thread has them.
pub(super) struct WriteJob {
    pub conn: ConnId,
    pub socket: Arc<Socket>,
    pub bytes: Vec<u8>,
}

/// A write job's connection, and what the socket did not take. If that was for an error, the loop will meet it too.
type Return = (ConnId, Vec<u8>);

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

    pub(super) fn are_available(&self) -> bool {
        self.limit > 0
    }

    pub(super) fn dispatch(&mut self, mut write_jobs: Vec<WriteJob>) -> io::Result<()> {
        let writer_threads = write_jobs.len().div_ceil(MIN_WRITE_JOBS * 2).min(self.limit);
        while self.queues.len() < writer_threads {
            self.queues.push(start(self.returns.clone(), self.waker.clone())?);
        }
        lock(&self.returns).out += write_jobs.len();
        for (left, writer_thread) in self.queues[..writer_threads].iter().enumerate().rev() {
            let share = write_jobs.split_off(write_jobs.len() * left / (left + 1));
            writer_thread.send(share).expect("a writer thread runs for as long as it can be sent to");
        }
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
            let done: Vec<_> = write_jobs.into_iter().map(write).collect();
            let is_any_unsent = done.iter().any(|(_, unsent)| !unsent.is_empty());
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

fn write(WriteJob { conn, socket, mut bytes }: WriteJob) -> Return {
    bytes.drain(..(&*socket).write(&bytes).unwrap_or(0));
    (conn, bytes)
}

fn lock(returns: &Mutex<Returns>) -> MutexGuard<'_, Returns> {
    returns.lock().expect("nothing panics under this lock")
}
