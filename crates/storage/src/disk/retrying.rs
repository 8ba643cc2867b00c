//! Outlasting the errors that mean "try again": a signal, a busy network file system, or a machine that is short of descriptors or memory.

use std::io;
use std::time::Duration;

use rustix::io::Errno;

const PASSING: [Errno; 6] =
    [Errno::INTR, Errno::AGAIN, Errno::BUSY, Errno::NFILE, Errno::NOMEM, Errno::NOBUFS];
const PAUSE: Duration = Duration::from_millis(50);
/// About ten seconds. A node that then stops at least gives its own descriptors and memory back.
const MAX_TRIES: u32 = 200;

/// Repeats `call` while its error may pass. Meanwhile the disk is merely slow.
///
/// It must be safe to repeat, which **a sync is not**: one that fails may have dropped its pages, and the next would succeed.
#[allow(clippy::disallowed_methods, reason = "only a real disk has such errors")]
pub fn patiently<T>(mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut tries = 0;
    loop {
        tries += 1;
        match call() {
            Err(error) if Errno::from_io_error(&error).is_some_and(|it| PASSING.contains(&it)) => {
                if tries == MAX_TRIES {
                    // This has no number, so an enclosing call does not wait as long again.
                    return Err(io::Error::new(error.kind(), error));
                }
                std::thread::sleep(if tries == 1 { Duration::ZERO } else { PAUSE });
            }
            result => return result,
        }
    }
}
