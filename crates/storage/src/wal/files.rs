//! Which file the write-ahead log goes on in.
//!
//! There are two kinds. A *recycled* file is written over once the log has no more need of it. A *shared* file is
//! written once and then retired from the log, so that partitions can [leave their chunks in it](crate::segment::Stub).
//! The log uses shared files while most of what it writes could be left there.

use std::sync::Arc;

use tidelog_protocol::{FastMap, Version, marks};

use super::Manifest;
use super::growth::{Change, Growth, NewFile};
use super::manifest::WalFile;
use crate::error::WriteError;
use crate::{Disk, FileName, Options};

/// Where the next write goes if it fits.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub file: WalFile,
    pub at: u64,
}

pub struct Files {
    growth: Growth,
    /// The cluster version in the manifest.
    version: Version,
    /// Those that it has taken up, in the order in which they were added.
    files: Vec<WalFile>,
    /// How many of them came from `growth`.
    known: usize,
    pub head: Head,
    /// The list has been seen to since the head came to its file.
    is_tended: bool,
    /// The newest write in each file.
    newest_writes: FastMap<FileName, u64>,
    /// As the last durable write has it.
    oldest_needed: u64,
    /// Shared files are used in order, and none with a lower number than this may be begun.
    next_shared: u64,
    /// Those below this are retired as soon as they are free.
    urgent_below: u64,
}

impl Files {
    pub fn new(
        disk: Arc<dyn Disk>,
        options: &Options,
        manifest: Manifest,
        head: Head,
        newest_writes: FastMap<FileName, u64>,
        oldest_needed: u64,
    ) -> Self {
        let (version, files) = (manifest.version, manifest.files.clone());
        let begun = files.iter().filter(|file| file.is_shared && newest_writes.contains_key(&file.name()));
        let next_shared = begun.map(|file| file.number + 1).max().unwrap_or(0);
        let growth = Growth::new(disk, options.wal_bytes, manifest);
        Self {
            growth,
            version,
            files,
            known: 0,
            head,
            is_tended: false,
            newest_writes,
            oldest_needed,
            next_shared,
            urgent_below: 0,
        }
    }

    /// What the log can go round in without adding a file.
    pub fn recycled_bytes(&self) -> u64 {
        self.files.iter().filter(|file| !file.is_shared).map(|file| file.bytes).sum()
    }

    pub fn growth(&self) -> Growth {
        self.growth.clone()
    }

    pub fn has(&self, name: FileName) -> bool {
        self.files.iter().any(|file| file.name() == name)
    }

    /// Sees that the manifest turns away builds that do not speak `version`.
    pub fn require(&mut self, version: Version) -> Result<(), WriteError> {
        if version > self.version {
            self.growth.save_version(version)?;
            self.version = version;
        }
        Ok(())
    }

    /// Whether a write of this size can be made without adding a file.
    pub fn has_room(&mut self, bytes: u64) -> bool {
        self.head.at + bytes <= self.head.file.bytes || self.free_file(bytes).is_some()
    }

    /// Moves the head to where a write of this size fits.
    pub fn make_room(&mut self, bytes: u64, is_shared: bool) -> Result<(), WriteError> {
        if self.growth.is_lost(&self.head.file) {
            self.head.at = self.head.file.bytes;
        }
        while self.head.at + bytes > self.head.file.bytes {
            // One that was added ahead of this write may be too small for it.
            let Some(file) = self.free_file(bytes) else {
                let add = Some(NewFile { is_shared, least_bytes: bytes });
                self.growth.change(Change { add, known: self.known, retire_below: 0 })?;
                continue;
            };
            if file.is_shared {
                self.next_shared = file.number + 1;
            } else if self.newest_writes.contains_key(&file.name()) {
                marks::reached("storage: write-ahead file recycled");
            }
            (self.head, self.is_tended) = (Head { file, at: 0 }, false);
        }
        Ok(())
    }

    /// Has the next write go to another file. It skips shared files below `first_clean`, and gives a number above all
    /// that have been written to.
    pub fn leave_head(&mut self, first_clean: u64) -> u64 {
        self.next_shared = self.next_shared.max(first_clean);
        if self.head.file.is_shared {
            self.head.at = self.head.file.bytes;
        }
        self.urgent_below = self.next_shared;
        self.next_shared
    }

    pub fn on_written(&mut self, write: u64, bytes: u64, oldest_needed: u64) {
        self.head.at += bytes;
        self.newest_writes.insert(self.head.file.name(), write);
        self.oldest_needed = oldest_needed;
        let is_finished = |file: &&WalFile| self.growth.is_lost(file) && self.is_free(file);
        for file in Vec::from_iter(self.files.iter().filter(is_finished).copied()) {
            self.files.retain(|other| *other != file);
            self.newest_writes.remove(&file.name());
            self.growth.finish_with(&file);
        }
    }

    /// The work of making the next file ready, if that is wanted, and of retiring shared files. It is given at most
    /// once for each file, unless some are to be erased.
    pub fn tend(
        &mut self,
        wants_shared: bool,
        grows_ahead: bool,
    ) -> Option<impl FnOnce() -> Result<Vec<WalFile>, WriteError> + use<>> {
        let oldest = self.files.iter().find(|file| file.is_shared);
        let is_urgent = oldest.is_some_and(|file| file.number < self.urgent_below && self.is_free(file));
        if self.is_tended && !is_urgent {
            return None;
        }
        let (next, is_half_full) = (self.free_file(0), self.head.at >= self.head.file.bytes / 2);
        let adds = match wants_shared {
            _ if self.is_tended => false,
            true => next.is_none_or(|file| !file.is_shared),
            // The file may never be used, so otherwise it is left until it is needed.
            false => grows_ahead && is_half_full && next.is_none(),
        };
        let is_finished = |file: &&WalFile| file.number < self.next_shared && self.is_free(file);
        let finished = self.files.iter().filter(|file| file.is_shared).take_while(is_finished);
        let retire_below = finished.last().map_or(0, |file| file.number + 1);
        if !adds && (retire_below == 0 || !is_half_full && !is_urgent) {
            return None;
        }
        for file in self.files.extract_if(.., |file| file.is_shared && file.number < retire_below) {
            self.newest_writes.remove(&file.name());
        }
        if adds {
            marks::reached("storage: write-ahead log grown ahead of need");
        }
        self.is_tended |= adds || is_half_full;
        let add = adds.then_some(NewFile { is_shared: wants_shared, least_bytes: 0 });
        let (growth, change) = (self.growth.clone(), Change { add, known: self.known, retire_below });
        Some(move || growth.change(change))
    }

    /// The next shared file if there is one, or else the recycled one that has been free the longest.
    fn free_file(&mut self, needed_bytes: u64) -> Option<WalFile> {
        let ready = self.growth.take_ready();
        self.known += ready.len();
        self.files.extend(ready);
        let large =
            || self.files.iter().filter(|file| file.bytes >= needed_bytes && !self.growth.is_lost(file));
        let shared = large().find(|file| file.is_shared && file.number >= self.next_shared);
        let recycled = large().filter(|file| !file.is_shared && self.is_free(file));
        shared.or_else(|| recycled.min_by_key(|file| self.newest_write(file))).copied()
    }

    fn is_free(&self, file: &WalFile) -> bool {
        *file != self.head.file && self.newest_write(file) < self.oldest_needed
    }

    fn newest_write(&self, file: &WalFile) -> u64 {
        self.newest_writes.get(&file.name()).copied().unwrap_or(0)
    }
}
