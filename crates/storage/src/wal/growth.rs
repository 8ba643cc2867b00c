//! Changing the write-ahead log's list of files. Adding one takes three syncs in a row and two of the folder.
//!
//! The writer does it when it must. Another job does it sooner where it can, so that no write waits. The
//! two share the manifest, and whichever changes it holds its lock until both copies are synced.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tidelog_protocol::{Version, marks};

use super::Manifest;
use super::dead_files::DeadFiles;
use super::manifest::WalFile;
use crate::error::WriteError;
use crate::{Disk, FileName};

/// What to do to the list.
#[derive(Clone, Copy)]
pub struct Change {
    /// A file to add, unless more than `known` have been added by then.
    pub add: Option<NewFile>,
    pub known: usize,
    /// The shared files with lower numbers than this leave the log.
    pub retire_below: u64,
}

#[derive(Clone, Copy)]
pub struct NewFile {
    pub is_shared: bool,
    pub least_bytes: u64,
}

#[derive(Clone)]
pub struct Growth {
    disk: Arc<dyn Disk>,
    wal_bytes: u64,
    listing: Arc<Mutex<Listing>>,
    /// New files that both copies list, for the writer to take. It has a lock of its own that is never held for long.
    ready: Arc<Mutex<Vec<WalFile>>>,
    /// Listed files that have been deleted, cut or replaced under the node, and whether the log has finished with each.
    lost: Arc<Mutex<Vec<(WalFile, bool)>>>,
}

struct Listing {
    manifest: Manifest,
    /// How many files have been made ready.
    added: usize,
    /// New files that a copy on disk may not list yet.
    unsaved: Vec<WalFile>,
    /// Shared files that the manifest has dropped, though a copy on disk may still list them.
    retiring: Vec<WalFile>,
    /// Recycled files that count as lost, and are to be deleted once no copy lists them.
    replaced: Vec<WalFile>,
    dead: DeadFiles,
}

impl Growth {
    pub fn new(disk: Arc<dyn Disk>, wal_bytes: u64, manifest: Manifest) -> Self {
        let dead = DeadFiles::new(manifest.next_shared);
        let listing = Listing {
            manifest,
            added: 0,
            unsaved: Vec::new(),
            retiring: Vec::new(),
            replaced: Vec::new(),
            dead,
        };
        Self {
            disk,
            wal_bytes,
            listing: Arc::new(Mutex::new(listing)),
            ready: Arc::default(),
            lost: Arc::default(),
        }
    }

    /// The files that have been added since the last call.
    pub fn take_ready(&self) -> Vec<WalFile> {
        std::mem::take(&mut lock(&self.ready))
    }

    pub fn is_lost(&self, file: &WalFile) -> bool {
        lock(&self.lost).iter().any(|(lost, _)| lost == file)
    }

    /// The log has no more need of a file that is lost.
    pub fn finish_with(&self, file: &WalFile) {
        lock(&self.lost).iter_mut().for_each(|(lost, is_finished)| *is_finished |= lost == file);
    }

    /// Looks at the listed files, and names those that are lost. It strikes off those that the log has finished with,
    /// and makes the manifest again if a copy is damaged or gone. It blocks.
    pub fn find_lost(&self) -> Result<Vec<FileName>, WriteError> {
        let Listing { manifest, replaced, dead, .. } = &mut *lock(&self.listing);
        dead.tick(&*self.disk)?;
        for file in manifest.files.iter().filter(|file| !self.is_lost(file)) {
            let name = file.name();
            if self.disk.fingerprint(name)? != file.fingerprint || self.disk.size(name)? < file.bytes {
                tracing::warn!(file = %name, "a write-ahead file has gone; the log moves on to others");
                lock(&self.lost).push((*file, false));
            }
        }
        let lost = lock(&self.lost).clone();
        manifest.files.retain(|file| !lost.contains(&(*file, true)));
        let is_stale = lost.iter().any(|(_, is_finished)| *is_finished);
        if is_stale || !manifest.is_saved(&*self.disk)? {
            manifest.revision += 1;
            manifest.save(&*self.disk)?;
        }
        lock(&self.lost).retain(|(file, _)| manifest.files.contains(file));
        for file in replaced.extract_if(.., |file| !manifest.files.contains(file)) {
            if manifest.files.iter().all(|listed| listed.name() != file.name()) {
                self.disk.remove(file.name())?;
                self.disk.sync_folder()?;
            }
        }
        Ok(lost.iter().map(|(file, _)| file.name()).collect())
    }

    /// Adds two recycled files, so that the log can go round in those, and has it leave all the others. It blocks.
    ///
    /// Gives a number from which on no shared file has anything that was written before this call.
    pub fn replace_recycled(&self) -> Result<u64, WriteError> {
        let first_clean = {
            let Listing { manifest, dead, .. } = &mut *lock(&self.listing);
            dead.refuse_below(manifest.next_shared, &*self.disk)?;
            manifest.next_shared
        };
        let old =
            Vec::from_iter(lock(&self.listing).manifest.files.iter().filter(|it| !it.is_shared).copied());
        for _ in 0..2 {
            let (add, known) =
                (Some(NewFile { is_shared: false, least_bytes: 0 }), lock(&self.listing).added);
            self.change(Change { add, known, retire_below: 0 })?;
        }
        let listing = &mut lock(&self.listing);
        for file in old.into_iter().filter(|file| !self.is_lost(file)) {
            listing.replaced.push(file);
            lock(&self.lost).push((file, false));
        }
        Ok(first_clean)
    }

    /// Removes a shared file that nothing needs, unless it is soon to be written over. It blocks.
    pub fn reuse_or_remove(&self, number: u64) -> Result<(), WriteError> {
        let name = FileName::Shared(number);
        let is_kept = self.disk.size(name)? >= self.wal_bytes / 4 && lock(&self.listing).dead.keep(number);
        if is_kept { Ok(()) } else { self.disk.remove(name) }
    }

    /// Makes the change, and gives the shared files that are now out of the log. It blocks, so only a job may call it.
    pub fn change(&self, change: Change) -> Result<Vec<WalFile>, WriteError> {
        let listing = &mut *lock(&self.listing);
        let manifest = &mut listing.manifest;
        let is_retired = |file: &mut WalFile| file.is_shared && file.number < change.retire_below;
        listing.retiring.extend(manifest.files.extract_if(.., is_retired));
        let wanted = change.add.filter(|_| listing.added == change.known);
        let added = wanted.map(|wanted| self.make_file(manifest, &mut listing.dead, wanted)).transpose()?;
        // A file stays listed even if saving fails half way, since one copy may list it already.
        manifest.files.extend(added);
        listing.unsaved.extend(added);
        if !listing.unsaved.is_empty() || !listing.retiring.is_empty() {
            manifest.revision += 1;
            manifest.save(&*self.disk)?;
        }
        listing.added += listing.unsaved.len();
        lock(&self.ready).append(&mut listing.unsaved);
        // The writer asks for none, and would not know what to do with them.
        Ok(if change.retire_below > 0 { std::mem::take(&mut listing.retiring) } else { Vec::new() })
    }

    /// Puts `version` in both copies of the manifest. It blocks too.
    pub fn save_version(&self, version: Version) -> Result<(), WriteError> {
        let manifest = &mut lock(&self.listing).manifest;
        (manifest.version, manifest.revision) = (version, manifest.revision + 1);
        manifest.save(&*self.disk)
    }

    /// Files double in size with the load. Shared ones go further, because they pile up.
    fn make_file(
        &self,
        manifest: &mut Manifest,
        dead: &mut DeadFiles,
        wanted: NewFile,
    ) -> Result<WalFile, WriteError> {
        let counts = |file: &&WalFile| wanted.is_shared || !file.is_shared;
        let capacity: u64 = manifest.files.iter().filter(counts).map(|file| file.bytes).sum();
        let (name, most) = match wanted.is_shared {
            true => (FileName::Shared(manifest.next_shared), self.wal_bytes / 4),
            false => (FileName::Wal(manifest.next_recycled()), self.wal_bytes / 8),
        };
        let least = least_file_bytes(self.wal_bytes).max(wanted.least_bytes);
        if wanted.is_shared
            && least <= most
            && let Some(old) = dead.take(&*self.disk)?
        {
            marks::reached("storage: a dead shared file was reused");
            return rename(&*self.disk, old, name).inspect(|_| manifest.next_shared += 1);
        }
        // The log frees only whole files, so it goes round in little room only if they are small.
        let most = most.min(self.disk.space()?.free_bytes / 16);
        let file = match create(&*self.disk, name, capacity.min(most).max(least)) {
            Err(WriteError::Full) => create(&*self.disk, name, least),
            result => result,
        };
        // Only a write that is waiting is worth the spare. The log must write its checkpoints before it can go round.
        let file = match file {
            Err(WriteError::Full) if wanted.least_bytes > 0 => {
                take_spare(&*self.disk, name, wanted.least_bytes)
            }
            result => result,
        }?;
        manifest.next_shared += u64::from(wanted.is_shared);
        Ok(file)
    }
}

pub fn least_file_bytes(wal_bytes: u64) -> u64 {
    (wal_bytes / 512).max(16 << 10)
}

pub fn create(disk: &dyn Disk, name: FileName, bytes: u64) -> Result<WalFile, WriteError> {
    let bytes = bytes.next_multiple_of(disk.page_bytes() as u64);
    disk.remove(name)?;
    if let Err(error) = disk.resize(name, bytes) {
        disk.remove(name)?;
        return Err(error);
    }
    disk.sync(name)?;
    disk.sync_folder()?;
    Ok(WalFile::new(name, bytes, disk.fingerprint(name)?).expect("it has a write-ahead file's name"))
}

/// Makes a write-ahead file of the room that was set aside, which takes no more.
fn take_spare(disk: &dyn Disk, name: FileName, least_bytes: u64) -> Result<WalFile, WriteError> {
    if disk.size(FileName::Spare)? < least_bytes {
        return Err(WriteError::Full);
    }
    marks::reached("storage: spare room used for the write-ahead log");
    rename(disk, FileName::Spare, name)
}

fn rename(disk: &dyn Disk, old: FileName, name: FileName) -> Result<WalFile, WriteError> {
    let bytes = disk.size(old)?;
    disk.rename(old, name)?;
    disk.sync(name)?;
    disk.sync_folder()?;
    Ok(WalFile::new(name, bytes, disk.fingerprint(name)?).expect("it has a write-ahead file's name"))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The log could never finish with a file that it has not taken up, so no erasure would end.
#[test]
fn a_file_that_there_was_no_room_to_list_is_taken_up_with_the_next() {
    let (disk, node) = (Arc::new(crate::MemoryDisk::new()), tidelog_protocol::NodeId(1));
    let manifest = Manifest { version: Version::NONE, revision: 0, node, files: Vec::new(), next_shared: 0 };
    let growth = Growth::new(disk.clone(), 1 << 20, manifest);
    let change =
        Change { add: Some(NewFile { is_shared: false, least_bytes: 0 }), known: 0, retire_below: 0 };
    disk.set_capacity(Some(least_file_bytes(1 << 20)));
    assert!(matches!(growth.change(change), Err(WriteError::Full)) && growth.take_ready().is_empty());
    disk.set_capacity(None);
    assert!(growth.change(change).is_ok());
    assert_eq!(growth.take_ready(), lock(&growth.listing).manifest.files);
}
