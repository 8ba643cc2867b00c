//! A disk in memory that can be made to do all that real ones do wrong, the same way for the same seed.

mod folder;
mod image;

use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rand::Rng;
use rand::seq::IndexedRandom;
use tidelog_protocol::{NodeId, Random};

use self::folder::{File, Folder, Link};
pub use self::image::DiskImage;
use super::{Disk, FileName, Recalled, SECTOR_BYTES, Space, Tally};
use crate::{Fatal, WriteError};

/// A data folder for tests and simulations. A clone is a block-level image: nothing tells it from the
/// original. It includes the machine's memory.
#[derive(Default)]
pub struct MemoryDisk(Mutex<Folder>);

impl MemoryDisk {
    /// An empty folder with no limit on its size.
    pub fn new() -> Self {
        Self::default()
    }

    /// Loses power: a random part of what was not synced is kept. The disk works again afterwards.
    pub fn crash(&self, random: &mut Random) {
        let mut folder = self.folder();
        folder.lose_unsynced(random);
        (folder.syncs_fail, folder.changes_until_outage, folder.remembered) = (false, None, None);
    }

    /// From now on its machine remembers what that of `other` does.
    pub fn take_memory_of(&self, other: &Self) {
        let remembered = other.folder().remembered;
        self.folder().remembered = remembered;
        let ends = other.recall_ends();
        self.folder().remembered_ends = ends;
    }

    /// What `cp -r` would make of the folder now: the same bytes in other files.
    #[must_use]
    pub fn copy(&self) -> Self {
        let mut folder = self.folder().clone();
        folder.copies += 1;
        folder.settle_names();
        folder.files.values_mut().for_each(File::sync);
        folder.files.values_mut().for_each(|file| file.is_stamped = false);
        Self(Mutex::new(folder))
    }

    /// Becomes what `other` is now.
    pub fn restore(&self, other: &Self) {
        let folder = other.folder().clone();
        *self.folder() = folder;
    }

    /// Limits the size of all files together.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.folder().capacity_bytes = bytes;
    }

    /// The size of all files together.
    pub fn used_bytes(&self) -> u64 {
        self.folder().used_bytes()
    }

    /// How much has ever been written.
    pub fn written_bytes(&self) -> u64 {
        self.folder().written_bytes
    }

    /// Makes every sync fail until the next crash.
    pub fn fail_syncs(&self) {
        self.folder().syncs_fail = true;
    }

    /// Syncs work again, with no crash. As in Linux, what they failed to save can still be read until it leaves the
    /// cache, and no later sync saves it.
    pub fn mend_syncs(&self) {
        let mut folder = self.folder();
        folder.syncs_fail = false;
        folder.files.values_mut().for_each(File::give_up_writing);
    }

    /// Makes every read of one file fail, as a lack of permission would, until this is called again.
    pub fn fail_reads_of(&self, file: Option<FileName>) {
        self.folder().unreadable = file;
    }

    /// Lets this many more changes and syncs through and fails the rest until the next crash, which can
    /// thereby fall in the middle of a job.
    pub fn fail_after(&self, changes: u64) {
        self.folder().changes_until_outage = Some(changes);
    }

    /// Any one of the files.
    pub fn any_file(&self, random: &mut Random) -> Option<FileName> {
        self.folder().names.keys().copied().collect::<Vec<_>>().choose(random).copied()
    }

    /// Changes a file behind its owner's back, durably.
    pub fn tamper(&self, name: FileName, change: impl FnOnce(&mut Vec<u8>)) {
        if let Some(file) = self.folder().file(name) {
            change(&mut file.bytes);
            file.is_stamped = false;
            file.sync();
        }
    }

    /// Flips one bit of a file.
    pub fn flip(&self, name: FileName, random: &mut Random) {
        self.garble(name, 1, random);
    }

    /// Flips a bit in each of up to `bytes` consecutive bytes, in the part of a file that is in use.
    pub fn garble(&self, name: FileName, bytes: usize, random: &mut Random) {
        self.tamper(name, |file| {
            let at = random.random_range(0..=file.iter().rposition(|byte| *byte != 0).unwrap_or(0));
            file.iter_mut().skip(at).take(bytes).for_each(|byte| *byte ^= 1 << random.random_range(0..8));
        });
    }

    /// Cuts a file short.
    pub fn cut(&self, name: FileName, random: &mut Random) {
        self.tamper(name, |file| file.truncate(random.random_range(0..file.len().max(1))));
    }

    /// Deletes a file, durably.
    pub fn lose(&self, name: FileName) {
        let mut folder = self.folder();
        folder.names.remove(&name);
        folder.settle_names();
    }

    fn folder(&self) -> MutexGuard<'_, Folder> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The folder, if it still has power.
    fn folder_to_change(&self) -> Result<MutexGuard<'_, Folder>, Fatal> {
        let mut folder = self.folder();
        if let Some(left) = &mut folder.changes_until_outage {
            *left = left.checked_sub(1).ok_or_else(|| simulated("change", "loss of power"))?;
        }
        Ok(folder)
    }

    fn folder_to_sync(&self) -> Result<MutexGuard<'_, Folder>, Fatal> {
        let folder = self.folder_to_change()?;
        if folder.syncs_fail { Err(simulated("sync", "failure")) } else { Ok(folder) }
    }
}

fn simulated(action: &'static str, fault: &str) -> Fatal {
    Fatal::new(action, "the data folder", io::Error::other(format!("simulated {fault}")))
}

impl Clone for MemoryDisk {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.folder().clone()))
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> Result<Vec<FileName>, Fatal> {
        Ok(self.folder().names.keys().copied().collect())
    }

    fn size(&self, name: FileName) -> Result<u64, Fatal> {
        Ok(self.folder().file(name).map_or(0, |file| file.bytes.len() as u64))
    }

    fn fingerprint(&self, name: FileName) -> Result<u64, Fatal> {
        let folder = self.folder();
        Ok(folder.inode(name).map_or(u64::MAX, |inode| inode ^ (folder.copies << 40)))
    }

    fn stamp(&self, name: FileName) {
        if let Some(file) = self.folder().file(name) {
            file.is_stamped = true;
        }
    }

    fn unstamp(&self, name: FileName) {
        if let Some(file) = self.folder().file(name) {
            file.is_stamped = false;
        }
    }

    fn is_stamped(&self, name: FileName) -> bool {
        self.folder().file(name).is_some_and(|file| file.is_stamped)
    }

    fn read(&self, name: FileName, at: u64, bytes: usize) -> Result<Vec<u8>, Fatal> {
        let mut folder = self.folder();
        if folder.unreadable == Some(name) {
            return Err(Fatal::new("read", name.to_string(), io::ErrorKind::PermissionDenied.into()));
        }
        let rest = folder.file(name).and_then(|file| file.bytes.get(at as usize..)).unwrap_or_default();
        Ok(rest[..bytes.min(rest.len())].to_vec())
    }

    fn write(&self, name: FileName, at: u64, bytes: &[u8]) -> Result<(), WriteError> {
        let range = at as usize..at as usize + bytes.len();
        let mut folder = self.folder_to_change()?;
        let file = folder.grow(name, range.end)?;
        file.unsync(range.clone());
        file.bytes[range].copy_from_slice(bytes);
        folder.written_bytes += bytes.len() as u64;
        Ok(())
    }

    fn resize(&self, name: FileName, bytes: u64) -> Result<(), WriteError> {
        let mut folder = self.folder_to_change()?;
        let file = folder.grow(name, bytes as usize)?;
        file.unsync(bytes as usize..file.bytes.len());
        file.bytes.truncate(bytes as usize);
        Ok(())
    }

    fn sync(&self, name: FileName) -> Result<(), Fatal> {
        self.folder_to_sync()?.create(name).sync();
        Ok(())
    }

    fn rename(&self, from: FileName, to: FileName) -> Result<(), WriteError> {
        let mut folder = self.folder_to_change()?;
        let inode = folder
            .inode(from)
            .ok_or_else(|| Fatal::new("rename", from.to_string(), io::ErrorKind::NotFound.into()))?;
        folder.link(Link { inode, from: Some(from), to: Some(to) });
        Ok(())
    }

    fn remove(&self, name: FileName) -> Result<(), WriteError> {
        let mut folder = self.folder_to_change()?;
        if let Some(inode) = folder.inode(name) {
            folder.link(Link { inode, from: Some(name), to: None });
        }
        Ok(())
    }

    fn sync_folder(&self) -> Result<(), Fatal> {
        self.folder_to_sync()?.settle_names();
        Ok(())
    }

    fn space(&self) -> Result<Space, Fatal> {
        let folder = self.folder();
        Ok(match folder.capacity_bytes {
            Some(total_bytes) => {
                Space { free_bytes: total_bytes.saturating_sub(folder.used_bytes()), total_bytes }
            }
            None => Space { free_bytes: u64::MAX, total_bytes: u64::MAX },
        })
    }

    fn recall(&self, node: NodeId) -> Recalled {
        let remembered = &mut self.folder().remembered;
        remembered.take_if(|(whom, _)| *whom != node);
        remembered.get_or_insert((node, None)).1.map_or(Recalled::Nothing, Recalled::Tally)
    }

    fn remember(&self, tally: Tally) -> Result<(), Fatal> {
        self.folder().remembered.iter_mut().for_each(|(_, remembered)| *remembered = Some(tally));
        Ok(())
    }

    fn remember_ends(&self, encoded: &[u8]) -> Result<(), Fatal> {
        self.folder().remembered_ends = encoded.into();
        Ok(())
    }

    fn recall_ends(&self) -> Vec<u8> {
        self.folder().remembered_ends.clone()
    }

    fn can_remember(&self) -> bool {
        true
    }

    fn evict(&self, name: FileName, bytes: Range<u64>) {
        if let Some(file) = self.folder().file(name) {
            file.evict(bytes.start as usize..bytes.end as usize);
        }
    }

    fn page_bytes(&self) -> usize {
        SECTOR_BYTES
    }
}
