//! Telling from a file's times alone that nothing has written to it, with no list to keep of what they were.
//!
//! The stamp is a time of modification with a chosen fraction of a second. A write replaces it. A program
//! that puts it back, as `cp -p` does, cannot put back the time of the last change.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

const NANOSECONDS: u32 = 7_450;

/// The seconds come from the file system's own clock, which need not be ours.
pub fn apply(file: &File) -> io::Result<()> {
    // Any change of metadata brings the time of the last change up to now.
    file.set_permissions(file.metadata()?.permissions())?;
    let now_s = file.metadata()?.ctime().unsigned_abs();
    file.set_modified(UNIX_EPOCH + Duration::new(now_s, NANOSECONDS))
}

pub fn remove(file: &File) -> io::Result<()> {
    file.set_modified(UNIX_EPOCH + Duration::from_secs(file.metadata()?.mtime().unsigned_abs()))
}

pub fn is_on(file: &Metadata) -> bool {
    file.mtime_nsec() == i64::from(NANOSECONDS) && file.ctime().abs_diff(file.mtime()) <= 1
}
