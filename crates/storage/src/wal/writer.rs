//! The disk's side of the write-ahead log. It travels with the one write that is in flight.

use std::sync::Arc;

use tidelog_protocol::{FastMap, codec, marks};

use super::growth::{Growth, create, least_file_bytes};
use super::manifest::WalFile;
use super::{Batch, Manifest, sectors};
use crate::error::WriteError;
use crate::{Disk, FileName, Options};

/// Buffers that one large write has grown beyond this are not kept.
const KEPT_BUFFER_BYTES: usize = 8 << 20;
/// The file's own, and that of each copy of the manifest.
const SYNCS_TO_ADD_A_FILE: u32 = 3;

/// Where the next write goes if it fits.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub file: WalFile,
    pub at: u64,
}

pub struct Writer {
    disk: Arc<dyn Disk>,
    growth: Growth,
    /// The files that it has taken up, in the order in which they were added.
    files: Vec<WalFile>,
    head: Head,
    has_grown_ahead: bool,
    /// The newest write in each file, by the file's number.
    newest_writes: FastMap<u64, u64>,
    /// As the last durable write has it.
    oldest_needed: u64,
    payload: Vec<u8>,
    sectors: Vec<u8>,
}

impl Writer {
    /// Carries on after the last durable write.
    pub(super) fn resume(
        disk: Arc<dyn Disk>,
        options: &Options,
        manifest: Manifest,
        head: Head,
        newest_writes: FastMap<u64, u64>,
        oldest_needed: u64,
    ) -> Self {
        let (payload, sectors) = Default::default();
        Self {
            files: manifest.files.clone(),
            growth: Growth::new(disk.clone(), options.wal_bytes, manifest),
            disk,
            head,
            has_grown_ahead: false,
            newest_writes,
            oldest_needed,
            payload,
            sectors,
        }
    }

    /// Starts a log whose first write checkpoints everything, in files that nothing refers to until that
    /// write is durable. The files of `manifest` are left for the caller to remove.
    pub fn bootstrap(
        disk: Arc<dyn Disk>,
        options: &Options,
        mut manifest: Manifest,
        write: u64,
        batch: &Batch,
    ) -> Result<Self, WriteError> {
        let number = manifest.files.iter().map(|file| file.number + 1).max().unwrap_or(0);
        let needed =
            sectors::disk_bytes(sectors::PREFIX_BYTES + codec::encode(batch).len(), disk.page_bytes());
        let least = least_file_bytes(options.wal_bytes);
        let file = create(&*disk, number, least + needed as u64)?;
        // A spare, so that the log can go round even if the disk fills at once.
        manifest.files = vec![file, create(&*disk, number + 1, least)?];
        manifest.revision += 1;
        let mut writer =
            Self::resume(disk, options, manifest.clone(), Head { file, at: 0 }, FastMap::default(), write);
        writer.write(write, batch)?;
        manifest.save(&*writer.disk)?;
        Ok(writer)
    }

    /// The size of all its files.
    pub fn capacity_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum()
    }

    pub fn uses(&self, file_number: u64) -> bool {
        self.files.iter().any(|file| file.number == file_number)
    }

    /// How many files' syncs, one after another, it will take to [`write`](Self::write) `batch`.
    pub fn syncs_for(&self, batch: &Batch) -> u32 {
        let payload_bytes = sectors::PREFIX_BYTES + codec::encoded_bytes(batch);
        let bytes = sectors::disk_bytes(payload_bytes, self.disk.page_bytes()) as u64;
        let has_file = || self.free_file(bytes).is_some() || self.growth.is_ready(self.files.len(), bytes);
        if self.head_has_room(bytes) || has_file() { 1 } else { 1 + SYNCS_TO_ADD_A_FILE }
    }

    fn head_has_room(&self, bytes: u64) -> bool {
        self.head.at.next_multiple_of(self.disk.page_bytes() as u64) + bytes <= self.head.file.bytes
    }

    /// Makes `batch` durable, and says how many bytes that took.
    pub fn write(&mut self, write: u64, batch: &Batch) -> Result<u64, WriteError> {
        assert!(batch.oldest_needed <= write, "replay starts at or before the newest write");
        self.payload.clear();
        self.payload.resize(sectors::PREFIX_BYTES, 0);
        codec::encode_into(batch, &mut self.payload);
        let page_bytes = self.disk.page_bytes();
        let bytes = sectors::disk_bytes(self.payload.len(), page_bytes);
        self.head.at = self.head.at.next_multiple_of(page_bytes as u64);
        if !self.head_has_room(bytes as u64) {
            self.head = Head { file: self.next_file(bytes as u64)?, at: 0 };
            self.has_grown_ahead = false;
        }
        assert!(self.head_has_room(bytes as u64), "a write fits in one file");

        if self.sectors.len() < bytes + page_bytes {
            self.sectors = vec![0; bytes * 5 / 4 + page_bytes];
        }
        let misalignment = self.sectors.as_ptr().addr().wrapping_neg() % page_bytes;
        let out = &mut self.sectors[misalignment..][..bytes];
        sectors::spread(write, &mut self.payload, out);
        let name = FileName::Wal(self.head.file.number);
        self.disk.write(name, self.head.at, out)?;
        self.disk.sync(name)?;

        self.head.at += bytes as u64;
        let earlier = self.newest_writes.insert(self.head.file.number, write);
        assert!(earlier < Some(write), "writes are numbered in order");
        self.oldest_needed = batch.oldest_needed;
        if bytes > KEPT_BUFFER_BYTES {
            (self.payload, self.sectors) = Default::default();
        }
        Ok(bytes as u64)
    }

    /// The file that has been free the longest.
    fn free_file(&self, needed_bytes: u64) -> Option<WalFile> {
        let newest_write = |file: &WalFile| self.newest_writes.get(&file.number).copied().unwrap_or(0);
        let is_free = |file: &WalFile| file.bytes >= needed_bytes && newest_write(file) < self.oldest_needed;
        self.files.iter().copied().filter(is_free).min_by_key(newest_write)
    }

    fn next_file(&mut self, needed_bytes: u64) -> Result<WalFile, WriteError> {
        if let Some(file) = self.free_file(needed_bytes) {
            marks::reached("storage: write-ahead file recycled");
            return Ok(file);
        }
        loop {
            // One that was added ahead of this write may be too small for it.
            let file = self.growth.file_after(self.files.len(), needed_bytes)?;
            self.files.push(file);
            if file.bytes >= needed_bytes {
                return Ok(file);
            }
        }
    }

    /// The work of adding a file, if this one is half full and no other is free. It is given once for each file.
    pub fn grow_ahead(&mut self) -> Option<impl FnOnce() -> Result<WalFile, WriteError> + use<>> {
        let is_due = !self.has_grown_ahead && self.head.at >= self.head.file.bytes / 2;
        (is_due && self.free_file(0).is_none()).then(|| {
            self.has_grown_ahead = true;
            let (growth, known) = (self.growth.clone(), self.files.len());
            move || growth.file_after(known, 0)
        })
    }
}
