//! All that storage asks of a disk: one flat folder of files.
//!
//! A change to a file is durable after [`Disk::sync`], and a file's name after [`Disk::sync_folder`].
//! Until then a crash may keep any part of it, but a sector is only ever old or new.

mod drag;
mod memory;
mod name;
mod pages;
mod privacy;
mod quota;
mod real;
mod retrying;
mod run_file;
mod stamp;
mod trash;

use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

pub use memory::{DiskImage, MemoryDisk};
pub use name::{FileName, Orphaned};
pub use pages::Pages;
pub use real::RealDisk;
pub use retrying::patiently;
use serde::{Deserialize, Serialize};
use tidelog_protocol::NodeId;

use crate::{Fatal, Watermark, WriteError};

/// The most that a disk is trusted to write all or nothing of.
pub const SECTOR_BYTES: usize = 512;
const PAGE_BYTES: usize = 4096;

/// How much room a folder has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// What may still be written.
    pub free_bytes: u64,
    /// What it could hold if it were empty.
    pub total_bytes: u64,
}

/// How far a node's write-ahead log has been synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Its last write.
    pub last: Watermark,
    /// The last that held entries of a group, which the node may have acknowledged.
    pub last_with_entries: Watermark,
}

/// What a machine remembers of a node, outside its folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recalled {
    /// The machine has booted since the node last ran here, or cannot tell.
    Nothing,
    /// Another process is running as that node.
    InUse,
    /// How far it had got.
    Tally(Tally),
}

/// A data folder. A missing file is an answer, not an error: it reads as an empty one.
pub trait Disk: Send + Sync {
    /// The files, in order.
    fn list(&self) -> Result<Vec<FileName>, Fatal>;

    /// The length of a file.
    fn size(&self, file: FileName) -> Result<u64, Fatal>;

    /// The length of the file that a write would go to. One that was deleted behind our back may still be open.
    fn open_size(&self, file: FileName) -> Result<u64, Fatal> {
        self.size(file)
    }

    /// A number that changes if the file is replaced by a copy, or removed.
    fn fingerprint(&self, file: FileName) -> Result<u64, Fatal>;

    /// Whether the file has a hard link elsewhere.
    fn has_other_names(&self, _file: FileName) -> Result<bool, Fatal> {
        Ok(false)
    }

    /// Marks a file in a way that any change to it undoes. So may a crash, and it may not work at all.
    fn stamp(&self, file: FileName);

    /// Undoes that, so that a file which is known to be damaged is read again at the next start.
    fn unstamp(&self, file: FileName);

    /// Whether a file is certainly as it was when it was stamped, as far as the file system knows.
    fn is_stamped(&self, file: FileName) -> bool;

    /// Reads `bytes` bytes, or fewer if the file ends first.
    fn read(&self, file: FileName, at: u64, bytes: usize) -> Result<Vec<u8>, Fatal>;

    /// Writes, creating or lengthening the file as needed.
    fn write(&self, file: FileName, at: u64, bytes: &[u8]) -> Result<(), WriteError>;

    /// Creates, cuts or zero-fills a file to this length, and reserves the room if it can. If there is none,
    /// the file stays as it was.
    fn resize(&self, file: FileName, bytes: u64) -> Result<(), WriteError>;

    /// Makes a file's content durable. A failed sync cannot be retried: the data may be gone already.
    fn sync(&self, file: FileName) -> Result<(), Fatal>;

    /// Renames a file, replacing any that has the new name.
    fn rename(&self, from: FileName, to: FileName) -> Result<(), WriteError>;

    /// Removes a file, if there is one.
    fn remove(&self, file: FileName) -> Result<(), WriteError>;

    /// Makes creations, renames and removals durable.
    fn sync_folder(&self) -> Result<(), Fatal>;

    /// How much room there is now.
    fn space(&self) -> Result<Space, Fatal>;

    /// Writes to the write-ahead log are aligned to this, on disk and in memory. It is a multiple of 512.
    fn page_bytes(&self) -> usize;

    /// Whether those writes may be made from huge pages, which takes a little more memory.
    fn may_use_huge_pages(&self) -> bool {
        false
    }

    /// What the machine remembers of `node`. Call it before [`remember`](Self::remember).
    fn recall(&self, node: NodeId) -> Recalled;

    /// Whether a file is known to have been written since that was last kept.
    fn is_newer_than_tally(&self, _file: FileName) -> bool {
        false
    }

    /// Keeps `tally` outside the folder, until the machine boots.
    fn remember(&self, tally: Tally) -> Result<(), Fatal>;

    /// The same for how far each log goes. Call it before the tally that covers them is kept.
    fn remember_ends(&self, encoded: &[u8]) -> Result<(), Fatal>;

    /// What was last given to that, perhaps torn, and perhaps with more after it.
    fn recall_ends(&self) -> Vec<u8>;

    /// Whether the machine can remember anything.
    fn can_remember(&self) -> bool;

    /// Hints that these bytes are about to be read.
    fn prefetch(&self, _file: FileName, _bytes: Range<u64>) {}

    /// Drops these synced bytes from the cache, so that they are next read from the disk.
    fn evict(&self, _file: FileName, _bytes: Range<u64>) {}
}

/// `None` if there is no such file. No other error says anything about what is on the disk.
fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
