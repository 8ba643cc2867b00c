//! Opening files on a machine whose other programs may have all its descriptors for a moment.

use std::io;
use std::time::Duration;

use rustix::io::Errno;

const PAUSE: Duration = Duration::from_millis(50);
/// About ten seconds. A node that then stops at least gives its own descriptors back.
const MAX_PAUSES: usize = 200;

/// Calls `open` until the machine has a descriptor for it. Meanwhile the disk is merely slow.
#[allow(clippy::disallowed_methods, reason = "only the real disk has descriptors")]
pub fn patiently<T>(open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    for _ in 0..MAX_PAUSES {
        match open() {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::NFILE) => std::thread::sleep(PAUSE),
            result => return result,
        }
    }
    open()
}
