//! Standard output for commands that print a great many lines.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::ioctl_fionread;
use serde::Serialize;

use crate::interrupt::Interrupt;
use crate::pipe::{ReadEnd, Turn, enlarge, unread_bytes};

/// A pipe takes this much whole or not at all.
const ATOMIC_BYTES: usize = 4096;
const INTERRUPT_CHECK_MS: i64 = 50;

/// Gathers lines, and writes them on another thread so that a slow reader stalls no connection.
///
/// Short lines reach a pipe whole, even if the process is killed or shares the pipe with others.
#[derive(Debug)]
pub struct Printer {
    stdout: Arc<File>,
    is_pipe: bool,
    lines: Vec<u8>,
    written: u64,
    /// The last lines that it has written, if it keeps them: all that may still be in the pipe.
    recent: Option<Vec<u8>>,
}

impl Printer {
    pub fn new() -> io::Result<Self> {
        let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let is_pipe = stdout.metadata()?.file_type().is_fifo();
        Ok(Self { stdout: Arc::new(stdout), is_pipe, lines: Vec::new(), written: 0, recent: None })
    }

    /// From now on it can tell its own lines from others in the pipe.
    pub fn keep_recent_lines(&mut self) {
        self.recent = self.is_pipe.then(Vec::new);
    }

    pub fn json(&mut self, value: &impl Serialize) {
        serde_json::to_writer(&mut self.lines, value).expect("our lines have only strings for keys");
        self.lines.push(b'\n');
    }

    pub fn text(&mut self, line: std::fmt::Arguments<'_>) {
        writeln!(self.lines, "{line}").expect("a vector takes any write");
    }

    /// Where the next line will begin, among all the bytes that it has been given.
    pub fn position(&self) -> u64 {
        self.written + self.lines.len() as u64
    }

    /// How much it has written.
    pub fn written(&self) -> u64 {
        self.written
    }

    /// How much of that is known to have left the pipe, if it writes to one.
    pub fn taken(&self) -> io::Result<u64> {
        Ok(self.written.saturating_sub(self.waiting()?))
    }

    /// The same, where others may write to the pipe too. A line counts once its first byte has left. This looks into the
    /// pipe, if it may.
    pub fn lines_taken(&self) -> io::Result<u64> {
        if let Some(recent) = &self.recent
            && let Ok(in_pipe) = ReadEnd::of(&self.stdout).and_then(|end| end.peek())
        {
            return Ok(self.written - unread_bytes(recent, &in_pipe) as u64);
        }
        self.taken()
    }

    /// Call this some time before [`take_back`](Self::take_back), which leaves a full pipe alone.
    pub fn make_room(&self) {
        _ = enlarge(&self.stdout);
    }

    /// Takes back the lines that are still in the pipe, if it may and nobody else writes to it. They were never written.
    pub fn take_back(&mut self) {
        if let Some(recent) = &mut self.recent
            && events(&self.stdout, 0).contains(PollFlags::OUT)
            && let Ok(bytes) =
                ReadEnd::of(&self.stdout).and_then(|mut end| end.take_back(recent, &*self.stdout))
        {
            recent.truncate(recent.len() - bytes);
            self.written -= bytes as u64;
        }
    }

    /// How much is in the pipe, whoever wrote it.
    fn waiting(&self) -> io::Result<u64> {
        Ok(if self.is_pipe { ioctl_fionread(&*self.stdout)? } else { 0 })
    }

    /// Whether it writes to a pipe that nobody can read any more.
    pub fn is_deserted(&self) -> bool {
        self.is_pipe && events(&self.stdout, 0).contains(PollFlags::ERR)
    }

    /// Returns once every line so far is written. Do not cancel it.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.flush_until(None).await
    }

    /// The same, but it stops between two lines if it is interrupted, and drops the rest.
    pub async fn flush_until(&mut self, interrupt: Option<Interrupt>) -> io::Result<()> {
        if self.lines.is_empty() {
            return Ok(());
        }
        let (stdout, lines, is_pipe) = (self.stdout.clone(), std::mem::take(&mut self.lines), self.is_pipe);
        let write = move || {
            // Whoever may not open the pipe again writes all the same.
            let _turn = is_pipe.then(|| Turn::to_write(&stdout));
            let may_go_on = || interrupt.as_ref().is_none_or(|it| wait_for_room(&stdout, is_pipe, it));
            write_lines(&stdout, &lines, may_go_on).map(|written| (written, lines))
        };
        let written;
        (written, self.lines) = tokio::task::spawn_blocking(write).await??;
        self.written += written as u64;
        let waiting = if self.recent.is_some() { self.waiting()? as usize } else { 0 };
        if let Some(recent) = &mut self.recent {
            recent.extend(&self.lines[..written]);
            let gone = recent[..recent.len().saturating_sub(waiting)].iter().rposition(|byte| *byte == b'\n');
            recent.drain(..gone.map_or(0, |end| end + 1));
        }
        self.lines.clear();
        Ok(())
    }
}

/// Says how many bytes it wrote.
fn write_lines(mut out: &File, all: &[u8], may_go_on: impl Fn() -> bool) -> io::Result<usize> {
    let mut lines = all;
    while !lines.is_empty() && may_go_on() {
        let is_end = |byte: &u8| *byte == b'\n';
        let last_that_fits = lines[..lines.len().min(ATOMIC_BYTES)].iter().rposition(is_end);
        let end = last_that_fits.or_else(|| lines.iter().position(is_end)).unwrap_or(lines.len() - 1);
        out.write_all(&lines[..=end])?;
        lines = &lines[end + 1..];
    }
    Ok(all.len() - lines.len())
}

/// Gives false if it is interrupted first.
fn wait_for_room(out: &File, is_pipe: bool, interrupt: &Interrupt) -> bool {
    while is_pipe && !interrupt.is_raised() && events(out, INTERRUPT_CHECK_MS).is_empty() {}
    !interrupt.is_raised()
}

/// Waits up to so long for room, or for an error.
fn events(out: &File, wait_ms: i64) -> PollFlags {
    let mut polled = [PollFd::new(out, PollFlags::OUT)];
    let wait = Timespec { tv_sec: 0, tv_nsec: (wait_ms * 1_000_000) as _ };
    poll(&mut polled, Some(&wait)).map_or(PollFlags::empty(), |_| polled[0].revents())
}
