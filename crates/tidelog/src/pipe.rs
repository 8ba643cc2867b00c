//! Finding which of our lines are still in a pipe that we write to, and taking them back.
//!
//! Linux lets a process open the other end of its own pipe, through `/proc`, and copy what is there without taking it.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;

use rustix::fs::{Mode, OFlags};
use rustix::pipe::{SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe, tee};

/// While this is kept, no writer learns that the pipe's reader has gone.
pub struct ReadEnd(File);

/// A lock on a pipe, until it is dropped. None of our commands writes to one while another takes lines back.
pub struct Turn {
    _locked: File,
}

impl Turn {
    /// Any number may write at once. It waits for the moment that taking back needs.
    pub fn to_write(write_end: &File) -> io::Result<Self> {
        let own = reopen(write_end, OFlags::WRONLY)?;
        own.lock_shared().map(|()| Self { _locked: own })
    }

    /// It fails if another is writing, or waiting for room.
    fn to_take_back(end: &File) -> io::Result<Self> {
        let own = reopen(end, OFlags::WRONLY)?;
        own.try_lock()?;
        Ok(Self { _locked: own })
    }
}

/// Processes that have inherited one descriptor would share its locks.
fn reopen(end: &File, access: OFlags) -> io::Result<File> {
    let path = format!("/proc/self/fd/{}", end.as_raw_fd());
    Ok(rustix::fs::open(path, access | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?.into())
}

impl ReadEnd {
    pub fn of(write_end: &File) -> io::Result<Self> {
        reopen(write_end, OFlags::RDONLY).map(Self)
    }

    /// All that is in the pipe, where it stays.
    pub fn peek(&self) -> io::Result<Vec<u8>> {
        let (capacity, (from_copy, to_copy)) = (fcntl_getpipe_size(&self.0)?, pipe()?);
        fcntl_setpipe_size(&to_copy, capacity)?;
        let length = or_nothing(tee(&self.0, &to_copy, capacity, SpliceFlags::NONBLOCK).map_err(Into::into))?;
        let mut bytes = vec![0; length];
        File::from(from_copy).read_exact(&mut bytes)?;
        Ok(bytes)
    }

    /// Takes the whole lines out of the pipe, if it has nothing but the end of `ours`, and says how many bytes they were.
    /// No writer may be waiting for room. It would go on at once, ahead of the rest of a line that the reader has begun.
    pub fn take_back(&mut self, ours: &[u8], mut write_end: impl Write) -> io::Result<usize> {
        let _turn = Turn::to_take_back(&self.0)?;
        if !ours.ends_with(&self.peek()?) {
            return Ok(0);
        }
        // One read gets it all, so the reader can take nothing from the middle.
        let mut got = vec![0; fcntl_getpipe_size(&self.0)?];
        let length = or_nothing(self.0.read(&mut got))?;
        got.truncate(length);
        // The reader may have begun a line, and must get the rest. Or another writer has just come.
        let whole = if ours.ends_with(&got) { unread_bytes(ours, &got) } else { 0 };
        write_end.write_all(&got[..length - whole])?;
        Ok(whole)
    }
}

/// Lets any writer that waits for room go on, and so show itself.
pub fn enlarge(pipe: &File) -> io::Result<()> {
    fcntl_setpipe_size(pipe, 2 * fcntl_getpipe_size(pipe)?)?;
    Ok(())
}

fn or_nothing(length: io::Result<usize>) -> io::Result<usize> {
    length.or_else(|error| if error.kind() == io::ErrorKind::WouldBlock { Ok(0) } else { Err(error) })
}

/// How much of the end of `ours` is whole lines that are among those `in_pipe`.
pub fn unread_bytes(ours: &[u8], in_pipe: &[u8]) -> usize {
    let is_end = |byte: &u8| *byte == b'\n';
    let mut waiting = in_pipe.split_inclusive(is_end).rev();
    let unread = ours.split_inclusive(is_end).rev().take_while(|line| waiting.any(|other| other == *line));
    unread.map(<[u8]>::len).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn our_lines_are_found_among_another_writers() {
        assert_eq!(unread_bytes(b"a1\na2\na3\n", b"1\nb1\na2\nb2\na3\nb3\n"), 6);
        assert_eq!(unread_bytes(b"a1\na2\n", b"b1\n"), 0);
    }

    #[test]
    fn a_line_that_the_reader_has_begun_is_left_for_it() {
        let (mut reader, writer) = pipe().map(|(from, to)| (File::from(from), File::from(to))).unwrap();
        let ours = b"first\nsecond\nthird\n";
        (&writer).write_all(ours).unwrap();
        reader.read_exact(&mut [0; 8]).unwrap();
        assert_eq!(ReadEnd::of(&writer).unwrap().take_back(ours, &writer).unwrap(), 6);
        drop(writer);
        assert_eq!(io::read_to_string(reader).unwrap(), "cond\n");
    }

    /// Runs something just before each write.
    struct Preceded<'a, F>(&'a File, F);

    impl<F: FnMut()> Write for Preceded<'_, F> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.1();
            self.0.write(bytes)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    /// `intrude` begins when the pipe has been emptied, and the rest of the reader's line is not back yet.
    fn expect_no_line_to_be_torn_by(intrude: fn(&File)) {
        let (mut reader, writer) = pipe().map(|(from, to)| (File::from(from), File::from(to))).unwrap();
        let ours = b"first\nsecond\nthird\n";
        (&writer).write_all(ours).unwrap();
        reader.read_exact(&mut [0; 8]).unwrap();
        std::thread::scope(|scope| {
            let (done, is_done) = std::sync::mpsc::channel();
            let begin = || {
                let (done, writer) = (done.clone(), &writer);
                scope.spawn(move || (intrude(writer), done.send(())));
                _ = is_done.recv_timeout(std::time::Duration::from_secs(3));
            };
            ReadEnd::of(&writer).unwrap().take_back(ours, Preceded(&writer, begin)).unwrap();
        });
        drop(writer);
        assert_eq!(io::read_to_string(reader).unwrap(), "cond\nother\n", "a line is torn");
    }

    #[test]
    fn a_member_that_begins_to_write_while_lines_are_taken_back_tears_none() {
        expect_no_line_to_be_torn_by(|mut pipe| {
            let _turn = Turn::to_write(pipe).unwrap();
            pipe.write_all(b"other\n").unwrap();
        });
    }

    /// A pipe has no lock that every writer must take, and nothing can be taken from its end alone.
    #[test]
    #[should_panic(expected = "a line is torn")]
    fn known_issue_another_program_that_writes_while_lines_are_taken_back_tears_one() {
        expect_no_line_to_be_torn_by(|mut pipe| pipe.write_all(b"other\n").unwrap());
    }
}
