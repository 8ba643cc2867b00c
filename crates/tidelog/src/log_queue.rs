//! A node's log lines on their way to standard error, which may be a pipe that nobody reads.
//!
//! Whoever logs never waits. Lines that find the queue full are dropped, and counted.

use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};

use tidelog_protocol::timing::REQUEST_TIMEOUT;

const MAX_BYTES: usize = 4 << 20;

static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: Vec::new(), dropped: 0, is_writing: false });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    lines: Vec<u8>,
    dropped: u64,
    is_writing: bool,
}

/// Takes a whole line in each write.
pub struct LogQueue;

impl LogQueue {
    pub fn start() -> io::Result<()> {
        std::thread::Builder::new().name("log".into()).spawn(write_for_ever).map(drop)
    }

    /// Gives what is queued a moment to be written, since the process is about to end.
    pub fn drain() {
        let is_busy = |queue: &mut Queue| queue.is_writing || !queue.lines.is_empty();
        drop(CHANGED.wait_timeout_while(queue(), REQUEST_TIMEOUT, is_busy));
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = queue();
        if queue.lines.len() < MAX_BYTES {
            queue.lines.extend_from_slice(line);
            CHANGED.notify_all();
        } else {
            queue.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_for_ever() {
    loop {
        let mut idle = queue();
        idle.is_writing = false;
        CHANGED.notify_all();
        let mut busy =
            CHANGED.wait_while(idle, |it| it.lines.is_empty()).unwrap_or_else(PoisonError::into_inner);
        busy.is_writing = true;
        let (lines, dropped) = (std::mem::take(&mut busy.lines), std::mem::take(&mut busy.dropped));
        drop(busy);
        // One write for each, so that those of several nodes that share a pipe stay whole.
        lines.split_inclusive(|byte| *byte == b'\n').for_each(|line| _ = io::stderr().write_all(line));
        if dropped > 0 {
            tracing::warn!(lines = dropped, "dropped some of the log, which was not being read");
        }
    }
}

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}
