//! Setting a log's entries down on the disk for a moment, so that they can be read again without being held in memory.

use std::collections::VecDeque;
use std::sync::Arc;

use tidelog_protocol::codec;

use crate::{Disk, Entry, FileName, Unavailable, WriteError};

/// No draft's number gets this high.
const FIRST_NUMBER: u64 = 1 << 63;

/// Makes spools on a node's disk, from any thread.
#[derive(Clone)]
pub struct Spools(pub(crate) Arc<dyn Disk>);

/// Entries that are written once, and then read once in the same order. Each call blocks, and so does dropping it.
///
/// Nothing is synced or checked, so the reader must know their digest. A start deletes the file.
pub struct Spool {
    disk: Arc<dyn Disk>,
    name: FileName,
    /// The size of each run of entries that has yet to be read.
    runs: VecDeque<usize>,
    written: u64,
    read: u64,
}

impl Spools {
    /// An empty one. No other that is in use may have the same `number`.
    pub fn begin(&self, number: u64) -> Spool {
        let name = FileName::Compacting(number | FIRST_NUMBER);
        Spool { disk: self.0.clone(), name, runs: VecDeque::new(), written: 0, read: 0 }
    }
}

impl Spool {
    /// Adds a run of entries.
    pub fn push(&mut self, entries: &[Entry]) -> Result<(), WriteError> {
        let bytes = codec::encode(entries);
        self.runs.push_back(bytes.len());
        let at = self.written;
        self.written += bytes.len() as u64;
        self.disk.write(self.name, at, &bytes)
    }
}

impl Iterator for Spool {
    type Item = Result<Vec<Entry>, Unavailable>;

    fn next(&mut self) -> Option<Self::Item> {
        let (at, bytes) = (self.read, self.runs.pop_front()?);
        self.read += bytes as u64;
        let read = self.disk.read(self.name, at, bytes).ok();
        Some(read.and_then(|bytes| codec::decode(&bytes).ok()).ok_or(Unavailable))
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        if self.written > 0 {
            _ = self.disk.remove(self.name);
        }
    }
}
