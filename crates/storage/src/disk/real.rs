//! A folder of the real file system.

use std::fs::{self, File, Metadata, OpenOptions, TryLockError};
use std::io::{self, Seek};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

use tidelog_protocol::{FastMap, NodeId, codec};
use twox_hash::XxHash3_64;

use super::drag::Drag;
use super::pages::aligned;
use super::quota::{self, Quota};
use super::retrying::patiently;
use super::run_file::RunFile;
use super::trash::Trash;
use super::{Disk, FileName, PAGE_BYTES, Recalled, Space, Tally, lock, privacy, stamp, unless_missing};
use crate::cache::Cache;
use crate::{Fatal, OpenError, WriteError};

const CACHED_FILES: usize = 256;
const MAX_UNSYNCED_FILES: usize = 256;
/// A node with no more memory than this has none to spare.
const TIGHT_MEMORY_BYTES: usize = 256 << 20;

/// A data folder, locked against other processes for as long as this lives.
pub struct RealDisk {
    path: PathBuf,
    folder: File,
    files: Mutex<Files>,
    quota: Mutex<Quota>,
    drag: Drag,
    trash: Trash,
    may_use_huge_pages: bool,
    run_file: Option<Mutex<RunFile>>,
    /// The node's loop asks this, and must not wait for a write to that file.
    is_run_file_kept: AtomicBool,
}

struct Files {
    cached: Cache<FileName, Arc<File>>,
    /// Kept open until they are synced, because the kernel may forget a failed write-back with the
    /// file's last descriptor.
    unsynced: FastMap<FileName, Arc<File>>,
    /// The shared file that was last written, by a descriptor that bypasses the cache.
    direct: Option<(FileName, Arc<File>)>,
    /// Counts renames and removals. A file that was opened during one may no longer have its name.
    forgotten: u64,
}

impl RealDisk {
    /// Opens the folder, making it if need be.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, OpenError> {
        let path = path.as_ref();
        let refused = |reason| Fatal::new("use the data folder", path, reason);
        let path = std::path::absolute(path).map_err(refused)?;
        // The lock is on the folder itself, so there is no lock file for anyone to delete or restore.
        let folder = make_folder(&path, privacy::FOLDER_MODE).map_err(refused)?;
        let try_lock = || match folder.try_lock() {
            Err(TryLockError::Error(error)) => Err(error),
            outcome => Ok(outcome.is_ok()),
        };
        if !patiently(try_lock).map_err(refused)? {
            return Err(OpenError::Locked(path));
        }
        patiently(|| privacy::close_old_folder(&path)).map_err(refused)?;
        let files = Files {
            cached: Cache::new(CACHED_FILES),
            unsynced: FastMap::default(),
            direct: None,
            forgotten: 0,
        };
        let trash = patiently(|| Trash::open(&path)).map_err(refused)?;
        Ok(Self {
            path,
            folder,
            files: Mutex::new(files),
            quota: Mutex::default(),
            drag: Drag::default(),
            trash,
            may_use_huge_pages: false,
            run_file: None,
            is_run_file_kept: AtomicBool::new(false),
        })
    }

    /// Lets it write faster, with a little of the memory of a node that may use `memory_bytes`.
    pub fn with_memory(self, memory_bytes: usize) -> Self {
        Self { may_use_huge_pages: memory_bytes > TIGHT_MEMORY_BYTES, ..self }
    }

    /// Has it keep the count of its writes in `run_folder`, which must not be copied or restored with the data.
    pub fn count_writes_in(&mut self, run_folder: &Path) -> io::Result<()> {
        if std::path::absolute(run_folder)?.starts_with(&self.path) {
            return Err(io::Error::other("it is inside the data folder"));
        }
        self.run_file = Some(Mutex::new(RunFile::within(run_folder, &self.path)?));
        Ok(())
    }

    fn change_run_file<T>(&self, change: impl FnOnce(&mut RunFile) -> T) -> Option<T> {
        let mut file = lock(self.run_file.as_ref()?);
        let outcome = change(&mut file);
        self.is_run_file_kept.store(file.is_kept(), Ordering::Release);
        Some(outcome)
    }

    fn path_of(&self, name: FileName) -> PathBuf {
        self.path.join(name.to_string())
    }

    /// Does something to a file that is safe to repeat, and names both if it fails.
    fn attempt<T>(
        &self,
        action: &'static str,
        name: FileName,
        call: impl FnMut() -> io::Result<T>,
    ) -> Result<T, Fatal> {
        patiently(call).map_err(|reason| Fatal::new(action, self.path_of(name), reason))
    }

    /// The same, for what may find no room.
    fn change(
        &self,
        action: &'static str,
        name: FileName,
        call: impl FnMut() -> io::Result<()>,
    ) -> Result<(), WriteError> {
        patiently(call).map_err(|reason| WriteError::new(action, self.path_of(name), reason))
    }

    fn metadata(&self, name: FileName) -> io::Result<Option<Metadata>> {
        let metadata = unless_missing(patiently(|| fs::metadata(self.path_of(name))))?;
        if metadata.is_none() {
            // A file that was deleted behind our back must not live on in the cache.
            self.forget(name);
            lock(&self.quota).count(&self.path, name)?;
        }
        Ok(metadata)
    }

    /// Creating a file can take milliseconds, so the lock that the write-ahead log needs is not held for it.
    fn file(&self, name: FileName, create: bool) -> io::Result<Arc<File>> {
        let mut files = lock(&self.files);
        if let Some(file) = files.cached.get(name).or_else(|| files.unsynced.get(&name).cloned()) {
            return Ok(file);
        }
        let forgotten = files.forgotten;
        drop(files);
        let open = || privacy::file_options().read(true).create(create).open(self.path_of(name));
        let file = Arc::new(patiently(open)?);
        match name {
            FileName::Wal(_) => system::bypass_cache(&file),
            FileName::Shared(_) => system::read_no_further(&file),
            _ => {}
        }
        let mut files = lock(&self.files);
        if files.forgotten == forgotten {
            files.cached.insert(name, file.clone(), 1);
        }
        Ok(file)
    }

    fn file_to_change(&self, name: FileName) -> io::Result<Arc<File>> {
        let file = self.file(name, true)?;
        let mut files = lock(&self.files);
        if files.unsynced.len() < MAX_UNSYNCED_FILES {
            files.unsynced.insert(name, file.clone());
        }
        Ok(file)
    }

    /// Whole pages need not pass through the page cache, which would cost more than all else in writing them.
    /// The cached descriptor cannot be used, since it is read from at any alignment.
    fn write_past_cache(&self, name: FileName, at: u64, bytes: &[u8]) -> io::Result<()> {
        let file = self.direct_file(name)?;
        aligned(bytes, |bytes| file.write_all_at(bytes, at))
    }

    fn direct_file(&self, name: FileName) -> io::Result<Arc<File>> {
        let files = lock(&self.files);
        if let Some((_, file)) = files.direct.as_ref().filter(|(kept, _)| *kept == name) {
            return Ok(file.clone());
        }
        let forgotten = files.forgotten;
        drop(files);
        let file = Arc::new(OpenOptions::new().write(true).open(self.path_of(name))?);
        system::bypass_cache(&file);
        let mut files = lock(&self.files);
        if files.forgotten == forgotten && matches!(name, FileName::Shared(_)) {
            files.direct = Some((name, file.clone()));
        }
        Ok(file)
    }

    /// Makes a file again that has been deleted behind our back, from its descriptor.
    fn undelete(&self, name: FileName) -> io::Result<()> {
        let deleted = self.file(name, false)?;
        let mut copy = privacy::file_options().create(true).truncate(true).open(self.path_of(name))?;
        let copied = (&*deleted)
            .rewind()
            .and_then(|()| io::copy(&mut &*deleted, &mut copy))
            .and_then(|_| copy.sync_data());
        copied.or_else(|error| patiently(|| fs::remove_file(self.path_of(name))).and(Err(error)))
    }

    /// Makes a change to a file, and counts it against the quota if there is one. `growth` is given the file's length
    /// and what it takes up, and says the most that the change adds to that.
    fn charge(
        &self,
        name: FileName,
        growth: impl FnOnce(u64, u64) -> u64,
        change: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        if !lock(&self.quota).is_set() {
            return change();
        }
        let (length, used) = self.metadata(name)?.map_or((0, 0), |file| (file.len(), quota::used_by(&file)));
        let most_bytes = growth(length, used);
        lock(&self.quota).reserve(most_bytes)?;
        let result = change();
        let mut quota = lock(&self.quota);
        quota.release(most_bytes);
        quota.count(&self.path, name).and(result)
    }

    /// Closes a file whose name has changed hands. Closing a removed file is slow, so not under the lock.
    fn forget(&self, name: FileName) {
        let mut files = lock(&self.files);
        let direct = files.direct.take_if(|(kept, _)| *kept == name);
        let last_holders = (files.cached.get(name), files.unsynced.remove(&name), direct);
        files.cached.remove(&name);
        files.forgotten += 1;
        drop(files);
        drop(last_holders);
    }
}

impl Disk for RealDisk {
    fn list(&self) -> Result<Vec<FileName>, Fatal> {
        let files = patiently(|| fs::read_dir(&self.path)?.collect::<io::Result<Vec<_>>>());
        let files = files.map_err(|reason| Fatal::new("list", &self.path, reason))?;
        let mut names: Vec<_> =
            files.iter().filter_map(|file| FileName::parse(file.file_name().to_str()?)).collect();
        names.sort_unstable();
        Ok(names)
    }

    fn size(&self, name: FileName) -> Result<u64, Fatal> {
        Ok(self.attempt("examine", name, || self.metadata(name))?.map_or(0, |file| file.len()))
    }

    fn open_size(&self, name: FileName) -> Result<u64, Fatal> {
        self.attempt("examine", name, || {
            unless_missing(self.file(name, false))?.map_or(Ok(0), |file| Ok(file.metadata()?.len()))
        })
    }

    fn fingerprint(&self, name: FileName) -> Result<u64, Fatal> {
        let Some(metadata) = self.attempt("examine", name, || self.metadata(name))? else {
            return Ok(u64::MAX);
        };
        let birth = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(XxHash3_64::oneshot(&codec::encode(&(metadata.ino(), birth))))
    }

    fn has_other_names(&self, name: FileName) -> Result<bool, Fatal> {
        Ok(self.attempt("examine", name, || self.metadata(name))?.is_some_and(|file| file.nlink() > 1))
    }

    fn stamp(&self, name: FileName) {
        // Without its stamp a file is merely read again at the next start.
        let _ = self.file(name, false).and_then(|file| patiently(|| stamp::apply(&file)));
    }

    fn unstamp(&self, name: FileName) {
        let _ = self.file(name, false).and_then(|file| patiently(|| stamp::remove(&file)));
    }

    fn is_stamped(&self, name: FileName) -> bool {
        fs::metadata(self.path_of(name)).is_ok_and(|file| stamp::is_on(&file))
    }

    fn read(&self, name: FileName, at: u64, bytes: usize) -> Result<Vec<u8>, Fatal> {
        self.attempt("read", name, || {
            let file = match name {
                // The cached descriptor would want an aligned buffer.
                FileName::Wal(_) => File::open(self.path_of(name)).map(Arc::new),
                _ => self.file(name, false),
            };
            unless_missing(file)?.map_or(Ok(Vec::new()), |file| read_up_to(&file, at, bytes))
        })
    }

    fn write(&self, name: FileName, at: u64, bytes: &[u8]) -> Result<(), WriteError> {
        self.change("write", name, || {
            let growth =
                |length: u64, used: u64| (length.max(at + bytes.len() as u64) - used).min(bytes.len() as u64);
            self.charge(name, growth, || {
                let file = self.file_to_change(name)?;
                let is_aligned =
                    at.is_multiple_of(PAGE_BYTES as u64) && bytes.len().is_multiple_of(PAGE_BYTES);
                // A stub's page waits in the cache, so that its file's next sync writes several at once.
                let is_direct = match name {
                    FileName::Segment(_) => bytes.len() > PAGE_BYTES,
                    name => matches!(name, FileName::Shared(_)) && !bytes.is_empty(),
                };
                // A file that has been deleted behind our back can still be written, until it is missed.
                if is_aligned
                    && is_direct
                    && unless_missing(self.write_past_cache(name, at, bytes))?.is_some()
                {
                    return Ok(());
                }
                file.write_all_at(bytes, at)
            })
        })
    }

    fn resize(&self, name: FileName, bytes: u64) -> Result<(), WriteError> {
        let growth = |length, used| if bytes > length { bytes - used } else { 0 };
        let resize = || set_len_with_room(&*self.file_to_change(name)?, bytes);
        self.change("resize", name, || self.charge(name, growth, resize))
    }

    fn sync(&self, name: FileName) -> Result<(), Fatal> {
        // It is never repeated.
        let sync = || {
            let unsynced = lock(&self.files).unsynced.remove(&name);
            let file = match unsynced.map_or_else(|| self.file(name, true), Ok) {
                // There was no room to create it for its first write either, so it has nothing to sync.
                Err(error)
                    if error.kind() == io::ErrorKind::StorageFull && self.metadata(name)?.is_none() =>
                {
                    return Ok(());
                }
                file => file?,
            };
            self.drag.wait(&self.path);
            file.sync_data()
        };
        sync().map_err(|reason| Fatal::new("sync", self.path_of(name), reason))
    }

    fn rename(&self, from: FileName, to: FileName) -> Result<(), WriteError> {
        self.change("rename", from, || {
            if !self.path_of(from).try_exists()? {
                self.undelete(from)?;
            }
            fs::rename(self.path_of(from), self.path_of(to))?;
            self.forget(from);
            self.forget(to);
            let mut quota = lock(&self.quota);
            quota.count(&self.path, from).and_then(|()| quota.count(&self.path, to))
        })
    }

    fn remove(&self, name: FileName) -> Result<(), WriteError> {
        self.change("remove", name, || {
            // A quota leaves no room for trash.
            let (path, is_urgent) = (self.path_of(name), lock(&self.quota).is_set());
            let remove = || if is_urgent { fs::remove_file(&path) } else { self.trash.remove(&path) };
            let result = self.charge(name, |_, _| 0, remove);
            self.forget(name);
            unless_missing(result).map(drop)
        })
    }

    fn sync_folder(&self) -> Result<(), Fatal> {
        self.folder.sync_all().map_err(|reason| Fatal::new("sync", &self.path, reason))
    }

    fn space(&self) -> Result<Space, Fatal> {
        let stats = patiently(|| Ok(rustix::fs::fstatvfs(&self.folder)?));
        let stats = stats.map_err(|reason| Fatal::new("measure the free space of", &self.path, reason))?;
        let mut quota = lock(&self.quota);
        quota
            .refresh(&self.path)
            .map_err(|reason| Fatal::new("read", self.path.join(quota::FILE), reason))?;
        self.drag.refresh(&self.path);
        let (free_bytes, total_bytes) = match stats.f_blocks {
            // Some file systems have no size, such as a tmpfs without a limit.
            0 => (u64::MAX, u64::MAX),
            blocks => (stats.f_bavail * stats.f_frsize, blocks * stats.f_frsize),
        };
        Ok(quota.cap(Space { free_bytes, total_bytes }))
    }

    fn page_bytes(&self) -> usize {
        PAGE_BYTES
    }

    fn may_use_huge_pages(&self) -> bool {
        self.may_use_huge_pages
    }

    fn recall(&self, node: NodeId) -> Recalled {
        self.change_run_file(|file| file.recall(node)).unwrap_or(Recalled::Nothing)
    }

    fn is_newer_than_tally(&self, name: FileName) -> bool {
        let kept_at = self.run_file.as_ref().and_then(|file| lock(file).written_at());
        let written_at = patiently(|| fs::metadata(self.path_of(name))).and_then(|it| it.modified()).ok();
        kept_at.is_some() && written_at > kept_at
    }

    fn remember(&self, tally: Tally) -> Result<(), Fatal> {
        self.change_run_file(|file| file.remember(tally)).unwrap_or(Ok(()))
    }

    fn remember_ends(&self, encoded: &[u8]) -> Result<(), Fatal> {
        self.change_run_file(|file| file.remember_ends(encoded)).unwrap_or(Ok(()))
    }

    fn recall_ends(&self) -> Vec<u8> {
        self.run_file.as_ref().map(|file| lock(file).recall_ends()).unwrap_or_default()
    }

    fn can_remember(&self) -> bool {
        self.is_run_file_kept.load(Ordering::Acquire)
    }

    fn prefetch(&self, name: FileName, bytes: std::ops::Range<u64>) {
        if let Ok(file) = self.file(name, false) {
            system::prefetch(&file, bytes);
        }
    }

    fn evict(&self, name: FileName, bytes: std::ops::Range<u64>) {
        if let Ok(file) = self.file(name, false) {
            system::evict(&file, bytes);
        }
    }
}

/// Opens a folder, after durably making whatever of its path is missing.
/// Its ancestors may be shared with other users, so the umask decides their modes.
fn make_folder(path: &Path, mode: u32) -> io::Result<File> {
    if let Some(parent) = path.parent()
        && !patiently(|| path.try_exists())?
    {
        let parent = make_folder(parent, 0o777)?;
        patiently(|| fs::DirBuilder::new().recursive(true).mode(mode).create(path))?;
        parent.sync_all()?;
    }
    patiently(|| File::open(path))
}

fn read_up_to(file: &File, at: u64, bytes: usize) -> io::Result<Vec<u8>> {
    let (mut buffer, mut filled) = (vec![0; bytes], 0);
    while filled < bytes {
        match file.read_at(&mut buffer[filled..], at + filled as u64) {
            Ok(0) => break,
            Ok(count) => filled += count,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    buffer.truncate(filled);
    Ok(buffer)
}

fn set_len_with_room(file: &File, bytes: u64) -> io::Result<()> {
    let old_bytes = file.metadata()?.len();
    if bytes > old_bytes {
        match rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, bytes) {
            Ok(()) | Err(rustix::io::Errno::OPNOTSUPP) => {}
            // On ext4 a call that fails keeps what it got, which is all the room that there was.
            Err(error) => return file.set_len(old_bytes).and(Err(error.into())),
        }
    }
    file.set_len(bytes)
}

/// These calls are about the cache alone, so a file system that refuses them is used as it is.
#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::num::NonZeroU64;
    use std::ops::Range;

    use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};

    pub fn bypass_cache(file: &File) {
        let _ = fcntl_setfl(file, OFlags::DIRECT);
    }

    pub fn read_no_further(file: &File) {
        let _ = fadvise(file, 0, None, Advice::Random);
    }

    pub fn prefetch(file: &File, bytes: Range<u64>) {
        advise(file, bytes, Advice::WillNeed);
    }

    pub fn evict(file: &File, bytes: Range<u64>) {
        advise(file, bytes, Advice::DontNeed);
    }

    fn advise(file: &File, bytes: Range<u64>, advice: Advice) {
        if let Some(length) = NonZeroU64::new(bytes.end.saturating_sub(bytes.start)) {
            let _ = fadvise(file, bytes.start, Some(length), advice);
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::fs::File;
    use std::ops::Range;

    pub fn bypass_cache(_: &File) {}

    pub fn read_no_further(_: &File) {}

    pub fn prefetch(_: &File, _: Range<u64>) {}

    pub fn evict(_: &File, _: Range<u64>) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[allow(clippy::disallowed_methods, reason = "it needs a second thread, and must not hang")]
    fn the_loop_does_not_wait_for_a_write_to_the_run_file() {
        let (data, run) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let mut disk = RealDisk::open(data.path()).unwrap();
        disk.run_file = Some(Mutex::new(RunFile::within(run.path(), data.path()).unwrap()));
        disk.recall(NodeId(7));
        let (disk, (tell, told)) = (&disk, std::sync::mpsc::channel());
        let answer = std::thread::scope(|scope| {
            disk.change_run_file(|_| {
                scope.spawn(move || tell.send(disk.can_remember()));
                told.recv_timeout(std::time::Duration::from_secs(60))
            })
        });
        assert_eq!(answer, Some(Ok(true)));
    }
}
