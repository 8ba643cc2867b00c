//! Adding a file to the write-ahead log, which takes three syncs in a row and two of the folder.
//!
//! The writer does it when it must. On a slow disk another job does it sooner, so that no write waits. The
//! two share the manifest, and whichever adds a file holds its lock until both copies are synced.

use std::sync::{Arc, Mutex, PoisonError};

use super::Manifest;
use super::manifest::WalFile;
use crate::error::WriteError;
use crate::{Disk, FileName};

#[derive(Clone)]
pub struct Growth {
    disk: Arc<dyn Disk>,
    wal_bytes: u64,
    listing: Arc<Mutex<Listing>>,
}

struct Listing {
    manifest: Manifest,
    /// The files that both copies are known to list. Only these may be written to.
    usable: Vec<WalFile>,
}

impl Growth {
    pub fn new(disk: Arc<dyn Disk>, wal_bytes: u64, manifest: Manifest) -> Self {
        let listing = Listing { usable: manifest.files.clone(), manifest };
        Self { disk, wal_bytes, listing: Arc::new(Mutex::new(listing)) }
    }

    /// Whether the file after the first `known` is there already, and large enough. It never blocks.
    pub fn is_ready(&self, known: usize, needed_bytes: u64) -> bool {
        let is_enough = |file: &WalFile| file.bytes >= needed_bytes;
        self.listing.try_lock().is_ok_and(|listing| listing.usable.get(known).is_some_and(is_enough))
    }

    /// Gives the usable file after the first `known`, and makes one of at least `needed_bytes` if there is
    /// none. It blocks, so only a job may call it.
    pub fn file_after(&self, known: usize, needed_bytes: u64) -> Result<WalFile, WriteError> {
        let mut listing = self.listing.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(file) = listing.usable.get(known) {
            return Ok(*file);
        }
        let least = least_file_bytes(self.wal_bytes);
        let capacity: u64 = listing.manifest.files.iter().map(|file| file.bytes).sum();
        let doubling = capacity.min(self.wal_bytes / 8).max(least);
        match listing.add_file(&*self.disk, doubling.max(needed_bytes)) {
            Err(WriteError::Full) => listing.add_file(&*self.disk, least.max(needed_bytes)),
            result => result,
        }
    }
}

impl Listing {
    fn add_file(&mut self, disk: &dyn Disk, bytes: u64) -> Result<WalFile, WriteError> {
        let number = self.manifest.files.iter().map(|file| file.number + 1).max().unwrap_or(0);
        let file = create(disk, number, bytes)?;
        // The file stays listed even if saving fails half way, since one copy may list it already.
        self.manifest.files.push(file);
        self.manifest.revision += 1;
        self.manifest.save(disk)?;
        self.usable.push(file);
        Ok(file)
    }
}

pub fn least_file_bytes(wal_bytes: u64) -> u64 {
    (wal_bytes / 512).max(16 << 10)
}

pub fn create(disk: &dyn Disk, number: u64, bytes: u64) -> Result<WalFile, WriteError> {
    let (name, bytes) = (FileName::Wal(number), bytes.next_multiple_of(disk.page_bytes() as u64));
    disk.remove(name)?;
    if let Err(error) = disk.resize(name, bytes) {
        disk.remove(name)?;
        return Err(error);
    }
    disk.sync(name)?;
    disk.sync_folder()?;
    Ok(WalFile { number, bytes, fingerprint: disk.fingerprint(name)? })
}
