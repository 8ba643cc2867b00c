//! Shared files that nothing needs, which a busy log takes in place of new ones.
//!
//! A sync is quicker in a file that has been written before, since the file system has no extents to mark. Nothing
//! on disk lists these files, so a start simply deletes them.

use crate::error::WriteError;
use crate::{Disk, FileName};

/// Retention frees files in bursts. By default these come to 1 GiB.
const MOST_FILES: usize = 32;
/// A log that has wanted no file for this long is not busy.
const TICKS_TO_KEEP: u32 = 5;

pub struct DeadFiles {
    numbers: Vec<u64>,
    /// An earlier file may have records that are to be erased, or writes with higher numbers than the log's.
    first_allowed: u64,
    ticks_left: u32,
}

impl DeadFiles {
    pub fn new(first_allowed: u64) -> Self {
        Self { numbers: Vec::new(), first_allowed, ticks_left: 0 }
    }

    /// Says whether it has taken the file.
    pub fn keep(&mut self, number: u64) -> bool {
        let is_wanted =
            self.ticks_left > 0 && self.numbers.len() < MOST_FILES && number >= self.first_allowed;
        self.numbers.extend(is_wanted.then_some(number));
        is_wanted
    }

    /// One to write over. A backup may have a link to it, or somebody may have deleted it.
    pub fn take(&mut self, disk: &dyn Disk) -> Result<Option<FileName>, WriteError> {
        self.ticks_left = TICKS_TO_KEEP;
        while let Some(name) = self.numbers.pop().map(FileName::Shared) {
            if disk.size(name)? > 0 && !disk.has_other_names(name)? {
                return Ok(Some(name));
            }
            disk.remove(name)?;
        }
        Ok(None)
    }

    pub fn tick(&mut self, disk: &dyn Disk) -> Result<(), WriteError> {
        self.ticks_left = self.ticks_left.saturating_sub(1);
        if self.ticks_left == 0 { self.remove_all(disk) } else { Ok(()) }
    }

    /// Removes those that it has, and takes none again with a lower number.
    pub fn refuse_below(&mut self, number: u64, disk: &dyn Disk) -> Result<(), WriteError> {
        self.first_allowed = number;
        self.remove_all(disk)
    }

    fn remove_all(&mut self, disk: &dyn Disk) -> Result<(), WriteError> {
        while let Some(number) = self.numbers.last() {
            disk.remove(FileName::Shared(*number))?;
            self.numbers.pop();
        }
        Ok(())
    }
}
