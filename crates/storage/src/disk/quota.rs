//! An operator's limit on a data folder: a file named `quota` in it, holding a number of bytes.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use super::Space;
use super::trash::is_trash;
use super::unless_missing;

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
}

impl Quota {
    /// Reads the limit again. The folder is measured only when the limit has changed.
    pub fn refresh(&mut self, folder: &Path) -> io::Result<()> {
        let text = unless_missing(fs::read_to_string(folder.join(FILE)))?.unwrap_or_default();
        let limit_bytes = text.trim().parse().ok();
        if limit_bytes.is_some() && limit_bytes != self.limit_bytes {
            let files = fs::read_dir(folder)?.flatten().filter(|file| !is_trash(file));
            let files = files.filter_map(|file| file.metadata().ok());
            self.used_bytes = files.map(|file| used_by(&file)).sum();
        }
        self.limit_bytes = limit_bytes;
        Ok(())
    }

    pub fn is_set(&self) -> bool {
        self.limit_bytes.is_some()
    }

    /// Counts what is about to be written, unless it would pass the limit.
    pub fn reserve(&mut self, bytes: u64) -> io::Result<()> {
        if bytes > 0 && self.limit_bytes.is_some_and(|limit| self.used_bytes + bytes > limit) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.used_bytes += bytes;
        Ok(())
    }

    /// A file was counted as taking up one amount, and takes up another.
    pub fn correct(&mut self, counted_bytes: u64, bytes: u64) {
        self.used_bytes = self.used_bytes.saturating_sub(counted_bytes) + bytes;
    }

    /// What the limit leaves of `space`.
    pub fn cap(&self, space: Space) -> Space {
        self.limit_bytes.map_or(space, |limit| Space {
            free_bytes: space.free_bytes.min(limit.saturating_sub(self.used_bytes)),
            total_bytes: space.total_bytes.min(limit),
        })
    }
}
