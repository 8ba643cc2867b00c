//! An operator's limit on a data folder: a file named `quota` in it, holding a number of bytes.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use tidelog_protocol::FastMap;

use super::retrying::patiently;
use super::trash::is_trash;
use super::unless_missing;
use super::{FileName, Space};

pub const FILE: &str = "quota";

/// A file's length, less its holes.
pub fn used_by(file: &fs::Metadata) -> u64 {
    file.len().min(file.blocks() * 512)
}

/// The limit, and how much of it is used. Without a limit nothing is counted.
#[derive(Default)]
pub struct Quota {
    limit_bytes: Option<u64>,
    used_bytes: u64,
    /// Each file's part in that. Several threads may change one file, and what it has grown by must be counted once.
    counted: FastMap<FileName, u64>,
    /// The most that the changes under way may add.
    reserved_bytes: u64,
}

impl Quota {
    /// Reads the limit again. The folder is measured only when the limit has changed.
    pub fn refresh(&mut self, folder: &Path) -> io::Result<()> {
        let text = unless_missing(patiently(|| fs::read_to_string(folder.join(FILE))))?.unwrap_or_default();
        let limit_bytes = text.trim().parse().ok();
        if limit_bytes.is_some() && limit_bytes != self.limit_bytes {
            let files = patiently(|| fs::read_dir(folder))?.flatten().filter(|file| !is_trash(file));
            (self.used_bytes, self.counted) = Default::default();
            for file in files {
                let bytes = file.metadata().map_or(0, |file| used_by(&file));
                self.used_bytes += bytes;
                self.counted
                    .extend(file.file_name().to_str().and_then(FileName::parse).map(|name| (name, bytes)));
            }
        }
        self.limit_bytes = limit_bytes;
        Ok(())
    }

    pub fn is_set(&self) -> bool {
        self.limit_bytes.is_some()
    }

    /// Counts what is about to be written, unless it would pass the limit.
    pub fn reserve(&mut self, bytes: u64) -> io::Result<()> {
        if bytes > 0
            && self.limit_bytes.is_some_and(|limit| self.used_bytes + self.reserved_bytes + bytes > limit)
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.reserved_bytes += bytes;
        Ok(())
    }

    /// The change for which that much was reserved is over.
    pub fn release(&mut self, bytes: u64) {
        self.reserved_bytes -= bytes;
    }

    /// Measures a file that has changed, in place of what it was counted as.
    pub fn count(&mut self, folder: &Path, name: FileName) -> io::Result<()> {
        if self.is_set() {
            let file = unless_missing(patiently(|| fs::metadata(folder.join(name.to_string()))))?;
            self.used_bytes -= self.counted.remove(&name).unwrap_or(0);
            self.used_bytes += file.as_ref().map_or(0, used_by);
            self.counted.extend(file.map(|file| (name, used_by(&file))));
        }
        Ok(())
    }

    /// What the limit leaves of `space`.
    pub fn cap(&self, space: Space) -> Space {
        self.limit_bytes.map_or(space, |limit| Space {
            free_bytes: space.free_bytes.min(limit.saturating_sub(self.used_bytes)),
            total_bytes: space.total_bytes.min(limit),
        })
    }
}
