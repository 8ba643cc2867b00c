//! Threads that make the writes to a crowd of clients, so that the loop can get on with the next records.
//!
//! A send costs about as much as all the other work on a record, and a batch interval has one for every active client.
//! Writer threads are lent a socket and some bytes for one system call. All else stays with the loop.

use std::io::{self, Write};
use std::sync::{Arc, mpsc};

use tidelog_protocol::net::ConnId;

use super::drill::Socket;
use crate::mailbox::Mailbox;

/// More would mostly wait for the loop, which makes what they send.
const MAX_WRITER_THREADS: usize = 4;
/// Fewer write jobs than this are not worth waking a thread for.
pub(super) const MIN_WRITE_JOBS: usize = 32;

/// A socket and the bytes for it, while a writer thread has them.
pub(super) struct WriteJob {
    pub conn: ConnId,
    pub socket: Arc<Socket>,
    /// On its return, what the socket did not take. If that was for an error, the loop will meet it too.
    pub bytes: Vec<u8>,
}

pub(crate) struct WriterThreads {
    mailbox: Mailbox<Vec<WriteJob>>,
    returned: mpsc::Receiver<Vec<WriteJob>>,
    /// Started when first needed. A connection has at most one write job out, which bounds these queues.
    queues: Vec<mpsc::Sender<Vec<WriteJob>>>,
    limit: usize,
}

impl WriterThreads {
    /// Up to half the machine's cores.
    pub fn new<T>(wakes: &Mailbox<T>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (mailbox, returned) = wakes.sibling();
        Self { mailbox, returned, queues: Vec::new(), limit: (cores / 2).min(MAX_WRITER_THREADS) }
    }

    pub(super) fn are_available(&self) -> bool {
        self.limit > 0
    }

    pub(super) fn dispatch(&mut self, mut write_jobs: Vec<WriteJob>) -> io::Result<()> {
        let writer_threads = write_jobs.len().div_ceil(MIN_WRITE_JOBS * 2).min(self.limit);
        while self.queues.len() < writer_threads {
            self.queues.push(start(self.mailbox.clone())?);
        }
        for (left, writer_thread) in self.queues[..writer_threads].iter().enumerate().rev() {
            let share = write_jobs.split_off(write_jobs.len() * left / (left + 1));
            writer_thread.send(share).expect("a writer thread runs for as long as it can be sent to");
        }
        Ok(())
    }

    pub(super) fn returns(&self) -> Vec<WriteJob> {
        self.returned.try_iter().flatten().collect()
    }
}

fn start(mailbox: Mailbox<Vec<WriteJob>>) -> io::Result<mpsc::Sender<Vec<WriteJob>>> {
    let (sender, queue) = mpsc::channel::<Vec<WriteJob>>();
    std::thread::Builder::new().name("writer_thread".into()).spawn(move || {
        for mut write_jobs in queue {
            for WriteJob { socket, bytes, .. } in &mut write_jobs {
                bytes.drain(..(&**socket).write(bytes).unwrap_or(0));
            }
            mailbox.post(write_jobs);
        }
    })?;
    Ok(sender)
}
