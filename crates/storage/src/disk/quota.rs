//! An operator's limit on a data folder: a file named `quota` in it, holding a number of bytes.

use std::path::Path;
use std::{fs, io};

use super::Space;
use super::real::unless_missing;

pub const FILE: &str = "quota";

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
            let files = fs::read_dir(folder)?.filter_map(|file| file.ok()?.metadata().ok());
            self.used_bytes = files.map(|file| file.len()).sum();
        }
        self.limit_bytes = limit_bytes;
        Ok(())
    }

    pub fn is_set(&self) -> bool {
        self.limit_bytes.is_some()
    }

    /// Counts a file's change of size, unless it would grow past the limit.
    pub fn resize(&mut self, old_bytes: u64, new_bytes: u64) -> io::Result<()> {
        let used_bytes = self.used_bytes.saturating_sub(old_bytes) + new_bytes;
        if new_bytes > old_bytes && self.limit_bytes.is_some_and(|limit| used_bytes > limit) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.used_bytes = used_bytes;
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
