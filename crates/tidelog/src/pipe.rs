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

impl ReadEnd {
    pub fn of(write_end: &File) -> io::Result<Self> {
        let path = format!("/proc/self/fd/{}", write_end.as_raw_fd());
        Ok(Self(
            rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?
                .into(),
        ))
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
    pub fn take_back(&mut self, ours: &[u8], mut write_end: &File) -> io::Result<usize> {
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
}
