//! What a writer can learn of its output: whether there is room, whether the reader is there, and what that has yet to take.
//!
//! Linux lets a process open the other end of its own pipe, through `/proc`, and copy what is there without taking it.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{
    FlockOperation, Mode, OFlags, Timestamps, UTIME_NOW, fchmod, fcntl_lock, flock, fstat, futimens,
};
use rustix::io::{Errno, ioctl_fionread, retry_on_intr};
use rustix::ioctl::{Getter, Opcode, ioctl};
use rustix::param::page_size;
use rustix::pipe::{SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe, tee};

/// A pipe takes this much whole or not at all.
pub const ATOMIC_BYTES: usize = 4096;
const ROOM_CHECK: Duration = Duration::from_millis(50);
/// Nothing wakes a writer that needs more than a page of room, so it looks again: soon at first, and then less often.
const FIRST_ROOM_CHECK: Duration = Duration::from_micros(100);
/// Whoever holds a file's lock for longer is paused, or is another program, such as the one that runs us.
const FILE_LOCK_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Pipe,
    /// Some languages give a child one of these for a pipe.
    Socket,
    /// A file or a terminal. What is written has arrived.
    Other,
}

/// Standard output.
#[derive(Debug)]
pub struct Outlet {
    file: File,
    kind: Kind,
    /// The pipe, opened again, since processes that have inherited one descriptor would share its `flock`.
    own: Option<File>,
    /// A regular file, opened again for reading.
    readable: Option<File>,
}

impl Outlet {
    pub fn new(file: File) -> io::Result<Self> {
        let kind = match file.metadata()?.file_type() {
            it if it.is_fifo() => Kind::Pipe,
            it if it.is_socket() => Kind::Socket,
            _ => Kind::Other,
        };
        let own = (kind == Kind::Pipe).then(|| reopen(&file, OFlags::WRONLY).ok()).flatten();
        let readable = file.metadata()?.is_file().then(|| reopen(&file, OFlags::RDONLY).ok()).flatten();
        Ok(Self { file, kind, own, readable })
    }

    /// A full disk or a kill may have left half a line at the end of a file. One that cannot be read is left as it is.
    fn end_any_half_line(&self) -> io::Result<()> {
        let Some(file) = &self.readable else { return Ok(()) };
        loop {
            let (end, mut last) = (file.metadata()?.len(), *b"\n");
            _ = file.read_exact_at(&mut last, end.saturating_sub(1));
            if last == *b"\n" {
                return Ok(());
            }
            wait_for_any_write(file);
            if file.metadata()?.len() == end {
                // Other members have seen the same half, and only one may end it.
                let since = Instant::now();
                while flock(file, FlockOperation::NonBlockingLockExclusive) == Err(Errno::AGAIN)
                    && since.elapsed() < FILE_LOCK_WAIT
                {
                    std::thread::sleep(FIRST_ROOM_CHECK);
                }
                let is_first = file.metadata().is_ok_and(|it| it.len() == end);
                let outcome = if is_first { self.write_all(b"\n") } else { Ok(()) };
                _ = flock(file, FlockOperation::Unlock);
                return outcome;
            }
        }
    }

    /// Writes short lines, or one long one, so that none of our commands gets into the middle. It gives false, and writes
    /// nothing, if it is told to stop before there is room.
    pub fn write_whole(&self, bytes: &[u8], stops: impl Fn() -> bool) -> io::Result<bool> {
        while self.kind != Kind::Other && !stops() && self.events(ROOM_CHECK).is_empty() {}
        let is_long = bytes.len() > ATOMIC_BYTES;
        let mut pause = FIRST_ROOM_CHECK;
        let outcome = loop {
            if stops() {
                break Ok(false);
            }
            if self.take_turn()
                && let Some(outcome) = self.write_if_it_fits(bytes, is_long).transpose()
            {
                break outcome.map(|()| true);
            }
            std::thread::sleep(pause);
            pause = ROOM_CHECK.min(pause + pause / 2);
        };
        if self.own.is_some() {
            _ = fcntl_lock(&self.file, FlockOperation::Unlock);
        }
        outcome.map_err(|error| match error.kind() {
            io::ErrorKind::ConnectionReset => io::ErrorKind::BrokenPipe.into(),
            _ => error,
        })
    }

    /// Whoever waits for room keeps its turn, or short lines would always get in first. But it may have been paused, so nobody
    /// waits for it beside an empty pipe. This lock is of another kind than the one that keeps lines whole.
    fn take_turn(&self) -> bool {
        self.own.is_none()
            || fcntl_lock(&self.file, FlockOperation::NonBlockingLockExclusive) != Err(Errno::AGAIN)
            || ioctl_fionread(&self.file).is_ok_and(|waiting| waiting == 0)
            || self.is_deserted()
    }

    /// A write that has to wait may be cut short by a kill, so a long line is not begun while waiting would make room for it.
    fn write_if_it_fits(&self, bytes: &[u8], is_long: bool) -> io::Result<Option<()>> {
        self.lock(if is_long { FlockOperation::LockExclusive } else { FlockOperation::LockShared });
        let fits = !is_long || self.has_room_for(bytes.len()) || self.is_deserted();
        let outcome = fits.then(|| self.write_on_a_new_line(bytes, is_long)).transpose();
        self.lock(FlockOperation::Unlock);
        outcome
    }

    /// Some lines never fit. A kill takes its victim's locks away, so the output's own mode says that one is unfinished.
    /// Otherwise the next writer's line would be joined to it, and committed.
    fn write_on_a_new_line(&self, bytes: &[u8], is_long: bool) -> io::Result<()> {
        const UNFINISHED: Mode = Mode::SVTX;
        if self.kind == Kind::Other {
            self.end_any_half_line()?;
            return self.write_all(bytes);
        }
        let mode = Mode::from_raw_mode(fstat(&self.file)?.st_mode);
        // Only the output's owner may change that.
        if mode.contains(UNFINISHED) && fchmod(&self.file, mode - UNFINISHED).is_ok() {
            self.write_all(b"\n")?;
        }
        let is_marked = is_long && fchmod(&self.file, mode | UNFINISHED).is_ok();
        let outcome = self.write_all(bytes);
        if is_marked {
            fchmod(&self.file, mode - UNFINISHED)?;
        }
        outcome
    }

    /// Whoever shares the output may have made it non-blocking.
    fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match retry_on_intr(|| rustix::io::write(&self.file, bytes)) {
                Err(Errno::AGAIN) => _ = self.events(ROOM_CHECK),
                written => bytes = &bytes[written?..],
            }
        }
        Ok(())
    }

    /// At least as many bytes as wait for the reader, whoever wrote them. `None` if there is no telling.
    pub fn waiting(&self) -> io::Result<Option<u64>> {
        Ok(match self.kind {
            Kind::Pipe => Some(ioctl_fionread(&self.file)?),
            // A socket is emptied when its reader goes, so that is looked for afterwards.
            Kind::Socket => Some(send_queue_bytes(&self.file)?).filter(|_| !self.is_deserted()),
            Kind::Other => Some(0),
        })
    }

    /// All that is in the pipe, where it stays. It fails for a socket, and for another user's pipe.
    pub fn peek(&self) -> io::Result<Vec<u8>> {
        self.own.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        let read_end = reopen(&self.file, OFlags::RDONLY)?;
        let (capacity, (from_copy, to_copy)) = (fcntl_getpipe_size(&read_end)?, pipe()?);
        fcntl_setpipe_size(&to_copy, capacity)?;
        let length = match tee(&read_end, &to_copy, capacity, SpliceFlags::NONBLOCK) {
            Err(Errno::AGAIN) => 0,
            length => length?,
        };
        let mut bytes = vec![0; length];
        File::from(from_copy).read_exact(&mut bytes)?;
        Ok(bytes)
    }

    /// Takes the whole lines out of the pipe, and says how many bytes they were. It does so only if the pipe has nothing but
    /// the end of `ours`, and the kernel says that nobody else can write to it. Nothing more may be printed after a try.
    pub fn take_back(&mut self, ours: &[u8]) -> io::Result<Option<usize>> {
        let has_no_name = std::fs::read_link(path_of(&self.file))?.to_string_lossy().starts_with("pipe:");
        if !has_no_name || !self.is_the_only_writer()? || !ours.ends_with(&self.peek()?) {
            return Ok(None);
        }
        // One read gets it all, so the reader can take nothing from the middle.
        let mut got = vec![0; fcntl_getpipe_size(&self.file)?];
        let mut read_end = reopen(&self.file, OFlags::RDONLY)?;
        let length = read_end.read(&mut got).unwrap_or(0);
        // The reader may have begun a line, and must get the rest.
        let is_begun = ours[..ours.len() - length].last().is_some_and(|byte| *byte != b'\n');
        let rest = if is_begun { got[..length].split_inclusive(|byte| *byte == b'\n').next() } else { None };
        self.file.write_all(rest.unwrap_or_default())?;
        Ok(Some(length - rest.map_or(0, <[u8]>::len)))
    }

    /// It closes every end that it writes through, for a moment. A pipe then hangs up, unless somebody else has one.
    fn is_the_only_writer(&mut self) -> io::Result<bool> {
        let read_end = reopen(&self.file, OFlags::RDONLY)?;
        rustix::stdio::dup2_stdout(File::options().write(true).open("/dev/null")?)?;
        (self.file, self.own) = (read_end, None);
        let is_alone = self.events(Duration::ZERO).contains(PollFlags::HUP);
        self.file = reopen(&self.file, OFlags::WRONLY)?;
        self.own = Some(self.file.try_clone()?);
        Ok(is_alone)
    }

    /// Tries to keep our other commands from writing, or lets them go on, where it cannot tell their bytes from its own.
    /// They would fill all room as soon as it was made, so nothing would show that its own had gone.
    pub fn hold_others(&self, holds: bool) {
        if self.kind != Kind::Other && self.own.is_none() {
            _ = fcntl_lock(
                &self.file,
                if holds { FlockOperation::NonBlockingLockExclusive } else { FlockOperation::Unlock },
            );
        }
    }

    /// Whether nobody can read any more.
    pub fn is_deserted(&self) -> bool {
        self.kind != Kind::Other && self.events(Duration::ZERO).intersects(PollFlags::ERR | PollFlags::HUP)
    }

    /// Whoever can have no lock writes all the same.
    fn lock(&self, operation: FlockOperation) {
        _ = retry_on_intr(|| match (&self.own, operation) {
            _ if self.kind == Kind::Other => Ok(()),
            (Some(own), _) => flock(own, operation),
            // This kind of lock belongs to the process. To share it takes the right to read.
            (None, FlockOperation::Unlock) => fcntl_lock(&self.file, operation),
            (None, _) => fcntl_lock(&self.file, FlockOperation::LockExclusive),
        });
    }

    /// Whether waiting would make no more room for so many bytes. A pipe that is too small is enlarged, if it may be.
    fn has_room_for(&self, bytes: usize) -> bool {
        let (Ok(capacity), Ok(waiting)) = (fcntl_getpipe_size(&self.file), ioctl_fionread(&self.file)) else {
            return true;
        };
        let capacity =
            if capacity < bytes { fcntl_setpipe_size(&self.file, bytes).unwrap_or(0) } else { capacity };
        // Any two neighbouring pages of a pipe hold more than one page's worth, but for the first, which may be half read.
        waiting == 0 || capacity >= bytes + 2 * waiting as usize + 4 * page_size()
    }

    /// Waits up to so long for room, or for an error.
    fn events(&self, wait: Duration) -> PollFlags {
        let mut polled = [PollFd::new(&self.file, PollFlags::OUT)];
        let wait = Timespec { tv_sec: 0, tv_nsec: wait.subsec_nanos().into() };
        retry_on_intr(|| poll(&mut polled, Some(&wait))).map_or(PollFlags::ERR, |_| polled[0].revents())
    }
}

/// A file grows a page at a time during a write. Linux holds its inode's lock meanwhile, and takes that to set its times.
fn wait_for_any_write(file: &File) {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    // Even a refusal comes only once the lock is free.
    _ = futimens(file, &Timestamps { last_access: now, last_modification: now });
}

fn path_of(end: &File) -> String {
    format!("/proc/self/fd/{}", end.as_raw_fd())
}

fn reopen(end: &File, access: OFlags) -> io::Result<File> {
    Ok(rustix::fs::open(path_of(end), access | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?.into())
}

/// For a Unix socket, the memory of all that its reader has not finished, which is more than the bytes.
#[allow(unsafe_code, reason = "this request has no safe wrapper")]
fn send_queue_bytes(socket: &File) -> io::Result<u64> {
    const SIOCOUTQ: Opcode = libc::TIOCOUTQ as Opcode;
    // SAFETY: the kernel writes one `int` for this request, and reads nothing.
    let bytes = unsafe { ioctl(socket, Getter::<SIOCOUTQ, libc::c_int>::new()) }?;
    Ok(bytes.unsigned_abs().into())
}

/// How much of the end of `ours` is lines of which any part is among those `in_pipe`.
pub fn unread_bytes(ours: &[u8], in_pipe: &[u8]) -> usize {
    let is_end = |byte: &u8| *byte == b'\n';
    let mut waiting = in_pipe.split_inclusive(is_end).rev();
    // The reader may have begun the first, and another program may have left a line unfinished before any.
    let is_in = |line: &&[u8]| waiting.any(|other| line.ends_with(other) || other.ends_with(line));
    ours.split_inclusive(is_end).rev().take_while(is_in).map(<[u8]>::len).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight members append `line` so many times each to a file that has `start`. It gives the lengths of the file's lines.
    fn appended_by_members(start: &[u8], line: &[u8], times: usize) -> Vec<usize> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, start).unwrap();
        let together = std::sync::Barrier::new(8);
        std::thread::scope(|members| {
            for _ in 0..8 {
                members.spawn(|| {
                    let outlet = Outlet::new(File::options().append(true).open(&file).unwrap()).unwrap();
                    together.wait();
                    (0..times).for_each(|_| assert!(outlet.write_whole(line, || false).unwrap()));
                });
            }
        });
        std::fs::read_to_string(&file).unwrap().lines().map(str::len).collect()
    }

    #[test]
    fn a_write_that_is_under_way_is_not_taken_for_half_a_line() {
        let line = [vec![b'x'; 100_000], vec![b'\n']].concat();
        assert_eq!(appended_by_members(b"", &line, 20), [100_000; 160]);
    }

    #[test]
    fn only_one_member_ends_a_half_line() {
        for _ in 0..50 {
            assert_eq!(appended_by_members(b"ha", b"whole\n", 1), [2, 5, 5, 5, 5, 5, 5, 5, 5]);
        }
    }

    #[test]
    fn a_half_line_is_ended_in_a_file_that_another_program_keeps_locked() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "ha").unwrap();
        flock(&file, FlockOperation::LockExclusive).unwrap();
        let outlet = Outlet::new(File::options().append(true).open(&file).unwrap()).unwrap();
        assert!(outlet.write_whole(b"whole\n", || false).unwrap());
        assert_eq!(std::fs::read_to_string(&file).unwrap(), "ha\nwhole\n");
    }

    #[test]
    fn our_lines_are_found_among_another_writers() {
        assert_eq!(unread_bytes(b"a1\na2\na3\n", b"b0\nb1\na2\nb2\na3\nb3\n"), 6);
        assert_eq!(unread_bytes(b"a1\na2\n", b"b1\n"), 0);
        assert_eq!(unread_bytes(b"a1\na2\n", b"unfinished a2\n"), 3);
    }

    #[test]
    fn a_line_that_the_reader_has_only_begun_is_unread() {
        assert_eq!(unread_bytes(b"first\nsecond\nthird\n", b"cond\nother\nthird\n"), 13);
    }
}
